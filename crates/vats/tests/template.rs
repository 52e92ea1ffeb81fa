//! The template's own code and test are compiled here. The manual's test builds and deploys a made project.

extern crate self as vat_name;

#[path = "../template/tests/counter.rs"]
mod counter;
#[path = "../template/src/lib.rs"]
mod library;

use std::{fs, path::Path};

pub use library::*;
use vatkeep_vats::template::create;

#[test]
fn a_new_project_is_named_after_its_folder_and_finds_the_sdk() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("my-shop");
    assert!(create(&dir, None).unwrap().contains("release/my_shop.wasm"));

    let manifest: toml::Table = fs::read_to_string(dir.join("Cargo.toml")).unwrap().parse().unwrap();
    assert_eq!(manifest["package"]["name"].as_str(), Some("my-shop"));
    for source in [&manifest["dependencies"]["vatkeep-sdk"], &manifest["dev-dependencies"]["vatkeep-testkit"]]
    {
        assert!(Path::new(source["path"].as_str().unwrap()).join("Cargo.toml").is_file());
    }
    assert!(fs::read_to_string(dir.join("tests/counter.rs")).unwrap().contains("use my_shop::"));
}

#[test]
fn a_bad_name_a_used_folder_or_a_wrong_checkout_writes_nothing() {
    let scratch = tempfile::tempdir().unwrap();
    let used = scratch.path().join("used");
    fs::create_dir(&used).unwrap();
    fs::write(used.join("Cargo.toml"), "mine").unwrap();

    assert!(create(&used, None).unwrap_err().to_string().ends_with("is not empty"));
    for name in ["My Shop", "9lives", "loop", "test", "vatkeep-sdk"] {
        assert!(
            create(&scratch.path().join(name), None).unwrap_err().to_string().contains("cannot name a vat")
        );
    }
    assert!(
        create(&scratch.path().join("shop"), Some(&used)).unwrap_err().to_string().contains("not a checkout")
    );
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(used.join("Cargo.toml")).unwrap(), "mine");
}
