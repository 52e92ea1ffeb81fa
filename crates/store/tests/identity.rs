//! Alone in its program, because a child process shares every open store's lock for a moment.

use std::{process::Command, sync::Arc, time::Duration};

use vatkeep_store::{Options, RealDisk, Store};

/// A store in `first`, with shell commands run beside it.
struct Shelf(tempfile::TempDir);

impl Shelf {
    fn new() -> Self {
        let shelf = Self(tempfile::tempdir().unwrap());
        shelf.write("first", 1);
        shelf
    }

    fn open(&self, name: &str) -> Store {
        Store::open(Arc::new(RealDisk::open(self.0.path().join(name)).unwrap()), Options::tiny()).unwrap()
    }

    fn write(&self, name: &str, byte: u8) {
        let store = self.open(name);
        store.append_record(vec![0, byte]);
        store.sync().unwrap();
    }

    fn written(&self, name: &str) -> Vec<u8> {
        self.open(name).recover().1.map(|record| record.unwrap()[1]).collect()
    }

    fn run(&self, command: &str) {
        // File times come from a clock that ticks every few milliseconds.
        std::thread::sleep(Duration::from_millis(20));
        assert!(Command::new("sh").args(["-c", command]).current_dir(&self.0).status().unwrap().success());
    }
}

#[test]
fn only_copying_makes_a_copy_whatever_happens_to_modes_owners_and_links() {
    for command in
        ["chmod -R g+r first", "chown -R $(id -u) first", "cp -al first other", "cp -a first other"]
    {
        let shelf = Shelf::new();
        shelf.run(command);
        assert!(!shelf.open("first").is_copied(), "{command}");
    }
    for command in ["cp -a old/. first", "cp -p old/* first", "tar -C old -c . | tar -C first -x"] {
        let shelf = Shelf::new();
        shelf.run("cp -a first old");
        shelf.write("first", 2);
        shelf.run(&format!("{command} && chmod -R g+r first"));
        assert!((0..2).all(|_| shelf.open("first").is_copied()), "{command}");
    }

    let shelf = Shelf::new();
    shelf.run("cp -al first links");
    assert!(shelf.open("links").is_copied());
    shelf.write("links", 2);
    assert!(!shelf.open("first").is_copied());
    shelf.write("first", 3);
    assert_eq!([shelf.written("links"), shelf.written("first")], [[1, 2], [1, 3]]);
}
