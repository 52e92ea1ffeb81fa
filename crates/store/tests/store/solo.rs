use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use vatkeep_store::{Disk, Error, Event, Options, RealDisk, SimDisk, Solo, Store, Tenure};

use crate::model::*;

struct Node {
    events: mpsc::Receiver<Event>,
    _solo: Solo,
}

impl Node {
    fn start(disk: impl Disk + 'static) -> Self {
        let (sender, events) = mpsc::channel();
        let solo =
            Solo::start(Arc::new(disk), Options::tiny(), Arc::new(move |event| _ = sender.send(event)));
        Self { events, _solo: solo.unwrap() }
    }

    fn tenure(&self) -> Tenure {
        self.events
            .iter()
            .find_map(|event| if let Event::Lead(tenure) = event { Some(tenure) } else { None })
            .unwrap()
    }

    /// False if the tenure ends first.
    fn confirms(&self, wanted: u64) -> bool {
        let verdict = self.events.iter().find_map(|event| match event {
            Event::Durable { ticket, .. } if ticket >= wanted => Some(true),
            Event::Stopped { .. } => Some(false),
            _ => None,
        });
        verdict.unwrap()
    }
}

#[test]
fn records_survive_a_restart_on_a_real_disk_that_only_one_store_can_open() {
    let directory = tempfile::tempdir().unwrap();
    let node = Node::start(RealDisk::open(directory.path()).unwrap());
    let mut tenure = node.tenure();
    for number in 0..5000 {
        assert_eq!(tenure.log.append(put(&key(1, number), &[1; 50], number % 500 == 0)), number + 1);
    }
    assert!(node.confirms(tenure.log.barrier()));
    assert!(RealDisk::open(directory.path()).err().unwrap().to_string().contains("already open"));
    drop((node, tenure));

    let node = Node::start(RealDisk::open(directory.path()).unwrap());
    assert_eq!(recovered(&node.tenure().store).unwrap().len(), 5000);
}

#[test]
fn a_failed_write_ends_the_tenure_unconfirmed_and_another_begins_unaided() {
    let disk = SimDisk::new(1);
    let node = Node::start(disk.clone());
    let mut old = node.tenure();
    assert!(node.confirms(old.log.append(put(b"saved", b"", false))));
    disk.crash();
    assert!(!node.confirms(old.log.append(put(b"lost", b"", false))));

    let mut new = node.tenure();
    old.log.append(put(b"too late", b"", false));
    assert!(node.confirms(new.log.append(put(b"saved too", b"", false))));
    assert_eq!(recovered(&new.store).unwrap().into_keys().collect::<Vec<_>>(), [&b"saved"[..], b"saved too"]);
}

#[test]
fn no_kernel_boots_while_another_program_leaves_the_log_no_room() {
    let disk = SimDisk::new(1);
    let node = Node::start(disk.clone());
    let mut tenure = node.tenure();
    assert!(node.confirms(tenure.log.append(put(b"saved", b"", false))));
    disk.set_full(true);
    let long = put(b"long", &[1; 20_000], false);
    assert!(!node.confirms(tenure.log.append(long.clone())));

    // A kernel that knows of the shortage may do without that record, so one is tried if a short one would fit.
    let mut boots = 0;
    while let Ok(event) = node.events.recv_timeout(Duration::from_secs(1)) {
        if let Event::Lead(mut tenure) = event {
            boots += 1;
            assert_eq!((boots, tenure.is_space_low), (1, true));
            tenure.log.append(long.clone());
        }
    }
    disk.set_full(false);
    let mut tenure = node.tenure();
    assert!(node.confirms(tenure.log.append(long)));
    assert_eq!(recovered(&tenure.store).unwrap().len(), 2);
}

#[test]
fn a_full_disk_is_reported_before_the_log_runs_out_though_the_checkpoints_thread_never_runs() {
    let (disk, (sender, events)) = (SimDisk::new(1), mpsc::channel());
    let starved = Arc::new(parking_lot::Mutex::new(()));
    let its_starved = starved.clone();
    let report = move |event| {
        let is_from_that_thread = matches!(event, Event::Checkpointed);
        _ = sender.send(event);
        drop(is_from_that_thread.then(|| its_starved.lock()));
    };
    let solo = Solo::start(Arc::new(disk.clone()), Options::tiny(), Arc::new(report));
    let node = Node { events, _solo: solo.unwrap() };
    let _starving = starved.lock();
    let mut tenure = node.tenure();
    tenure.log.append(put(b"first", b"", true));
    assert!(node.events.iter().any(|event| matches!(event, Event::Checkpointed)));

    disk.set_full(true);
    let news = (0..).find_map(|number| {
        tenure.log.append(put(&key(1, number), &[1; 100], false));
        let event = node.events.recv_timeout(Duration::from_secs(60)).expect("a write failed first");
        Some(event).filter(|event| !matches!(event, Event::Durable { .. }))
    });
    assert!(matches!(news, Some(Event::SpaceLow(true))));
    assert!(node.confirms(tenure.log.append(put(b"already under way", &[1; 100], false))));
}

#[test]
fn a_kernel_that_starts_on_a_full_disk_knows_it_from_the_first() {
    let disk = SimDisk::new(1);
    assert!(!Node::start(disk.clone()).tenure().is_space_low);
    disk.open("reserve").unwrap().truncate(0).unwrap();
    disk.set_full(true);
    assert!(Node::start(disk).tenure().is_space_low);
}

#[test]
fn one_of_several_copies_does_not_run_alone() {
    let disk = SimDisk::new(1);
    open(&disk).unwrap().save_ballot("term 3".into()).unwrap();
    let refusal = Solo::start(Arc::new(disk), Options::tiny(), Arc::new(drop)).err();
    assert_eq!(refusal, Some(Error::OneOfSeveral));
}

#[test]
fn an_idle_store_reports_damage_that_nothing_has_read_and_serves_on() {
    let (disk, (sender, events)) = (SimDisk::new(1), mpsc::channel());
    let store = open(&disk).unwrap();
    (0..500).for_each(|number| _ = store.append_record(put(&key(1, number), &[1; 50], number == 499)));
    settle(&store).unwrap();
    disk.flip_bit_at("rows", 8192 + 10, 0);
    let options = Options { upkeep_us: 10_000, ..Options::tiny() };
    let solo = Solo::start(Arc::new(disk), options, Arc::new(move |event| _ = sender.send(event)));
    let node = Node { events, _solo: solo.unwrap() };
    let mut tenure = node.tenure();
    let Ok(Event::Damage(Some(error))) = node.events.recv() else { panic!("another event came") };
    assert!(error.to_string().contains("`rows` fails a checksum at byte 8192"), "{error}");
    assert!(node.confirms(tenure.log.append(put(b"later", b"", false))));
}

#[test]
fn a_volume_that_comes_back_as_an_old_image_is_refused_and_then_known_for_a_copy() {
    let disk = SimDisk::new(1);
    let node = Node::start(disk.clone());
    let mut tenure = node.tenure();
    assert!(node.confirms(tenure.log.append(put(b"owner", b"alice", false))));
    let old = disk.image();
    assert!(node.confirms(tenure.log.append(put(b"owner", b"bob", false))));
    disk.replace_with(&old);
    assert!(!node.confirms(tenure.log.append(put(b"lost", b"", false))));
    let next = node.events.recv().unwrap();
    assert!(matches!(next, Event::Stopped { why, fatal: false } if why.contains("come back without")));
    drop(node);
    assert!(Node::start(disk).tenure().copied);
}

#[test]
fn a_removed_file_fails_one_of_several_copies_and_is_reported_by_an_only_one() {
    for (name, is_one_of_several) in [("rows", true), ("state", true), ("log.0", true), ("rows", false)] {
        let directory = tempfile::tempdir().unwrap();
        let store =
            Store::open(Arc::new(RealDisk::open(directory.path()).unwrap()), Options::tiny()).unwrap();
        if is_one_of_several {
            store.save_ballot("term 1".into()).unwrap();
        }
        store.set_time(0);
        store.maintain().unwrap();
        std::fs::remove_file(directory.path().join(name)).unwrap();
        store.set_time(1_000_000);
        assert!(store.needs_maintenance());
        let (failure, removed) = (store.maintain().err(), Some(Error::Removed(name.into())));
        assert_eq!(
            (failure, store.damage()),
            if is_one_of_several { (removed, None) } else { (None, removed) }
        );
    }
}

#[test]
fn a_directory_that_was_emptied_under_its_process_is_locked_and_opened_afresh() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(directory.path()).unwrap());
    std::fs::read_dir(directory.path())
        .unwrap()
        .for_each(|it| std::fs::remove_file(it.unwrap().path()).unwrap());
    assert!(Store::open(disk.clone(), Options::tiny()).unwrap().is_empty());
    assert!(RealDisk::open(directory.path()).is_err());
}

#[test]
fn a_directory_that_was_removed_under_its_process_is_made_again() {
    let home = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(home.path().join("store")).unwrap());
    std::fs::remove_dir_all(home.path().join("store")).unwrap();
    assert!(Store::open(disk.clone(), Options::tiny()).unwrap().is_empty());
    // With the kernel's directory its key has gone, so it must not pass for sound.
    std::fs::remove_dir_all(home.path()).unwrap();
    assert!(Store::open(disk, Options::tiny()).is_err());
}

#[test]
fn a_seal_that_cannot_be_looked_at_is_not_taken_for_a_broken_one() {
    let directory = tempfile::tempdir().unwrap();
    // A link to itself makes every look fail, though not with `NotFound`.
    std::os::unix::fs::symlink("seal", directory.path().join("seal")).unwrap();
    assert!(RealDisk::open(directory.path()).is_err());
}

#[test]
fn a_backup_that_outlives_its_opening_of_the_store_fails_with_the_disks_error() {
    let disk = SimDisk::new(1);
    filled(&disk, 1, 200);
    let node = Node::start(disk.clone());
    let mut old = node.tenure();
    let failure = Error::from(std::io::Error::other("a read failed"));
    old.log.fail(failure.clone());
    let mut new = node.tenure();
    for number in 0..2000 {
        assert!(node.confirms(new.log.append(put(
            &key(number as u8 % 3, number % 200),
            &[7; 50],
            number % 50 == 0
        ))));
    }
    assert_eq!(old.store.snapshot().next_chunk(1 << 20), Err(failure));
}
