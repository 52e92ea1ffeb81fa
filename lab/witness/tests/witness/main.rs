//! A small run of the whole check, and proof that its judge can fail.

mod cooked;
mod doctored;

use std::{path::Path, process::Command};

use serde::de::DeserializeOwned;
use vatkeep_witness::{judge::judge, record::Record, trade};

/// Runs the program, which must find nothing broken.
fn witness(args: &[&str]) {
    let output = Command::new(env!("CARGO_BIN_EXE_vatkeep-witness")).args(args).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

fn recorded<T: DeserializeOwned>(args: &[&str], name: &str) -> T {
    let dir = tempfile::tempdir().unwrap();
    witness(&[args, &["--save", dir.path().to_str().unwrap()]].concat());
    serde_json::from_slice(&std::fs::read(dir.path().join(format!("{name}-1.json"))).unwrap()).unwrap()
}

/// Twenty-two strikes include every kind of fault.
fn storm(weather: &str) -> Record {
    recorded(&["storm", weather, "--strikes=22", "--rate=150"], weather)
}

#[test]
fn one_copy_keeps_every_promise_through_crashes_and_a_doctored_record_of_that_is_caught() {
    doctored::catch_all(&storm("crashes"), judge, doctored::ANY_RECORD);
}

#[test]
fn lost_disks_excuse_only_what_they_touched() {
    doctored::catch_all(&storm("losses"), judge, doctored::AFTER_LOSSES);
}

#[test]
fn three_copies_keep_every_promise_while_their_disks_are_lost_and_rolled_back() {
    assert!(storm("copies").lives.iter().all(|life| !life.lost));
}

#[test]
fn what_a_crowded_kernel_refuses_never_runs() {
    let record = storm("crowds");
    let mut tries = record.requests.iter().flat_map(|request| &request.tries);
    assert!(tries.any(|tried| tried.answer.code() == Some("Busy")));
}

#[test]
fn a_calm_trade_has_exact_books_and_cooked_ones_are_caught() {
    let books = recorded(&["trade", "restores", "--copies=1", "--rounds=0"], "restores-of-1");
    doctored::catch_all(&books, trade::judge, cooked::ANY_BOOKS);
}

#[test]
fn the_short_stories_hold() {
    witness(&["stories", "--short"]);
}

#[test]
fn every_test_that_the_guarantees_name_is_in_the_file_that_they_link() {
    let docs = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference");
    let page = std::fs::read_to_string(docs.join("promise-tests.md")).unwrap();
    let links = page.split("[`").skip(1).filter_map(|link| link.split_once(')')?.0.split_once("`]("));
    let links: Vec<_> = links.filter(|(_, file)| file.ends_with(".rs")).collect();
    assert!(!links.is_empty());
    for (test, file) in links {
        let source = std::fs::read_to_string(docs.join(file)).unwrap_or_default();
        assert!(
            source.contains(&format!("fn {test}(")),
            "docs/reference/promise-tests.md links {test} in {file}"
        );
    }
}
