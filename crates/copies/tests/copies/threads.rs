use std::sync::{Arc, mpsc};

use bytes::Bytes;
use vatkeep_copies::{Config, Copies, InHand, Inlet, Post, ReaderSync};
use vatkeep_store::{Event, Options, SimDisk, Store};

use crate::world::{Kernel, numbered};

enum Mail {
    Message(u64, Bytes),
    Event(u64, Event),
    Relief,
}

struct Postbox(mpsc::Sender<Mail>);

impl Post for Postbox {
    fn queue(&self, to: u64, message: Bytes) {
        _ = self.0.send(Mail::Message(to, message));
    }

    fn flush(&self, _: u64) {}

    fn redial(&self, _: u64) {}

    fn errand(&self, _: Bytes) {}

    fn take_packets(&self) -> Vec<(u64, vatkeep_copies::Packets)> {
        Vec::new()
    }

    fn note(&self, _: String) {}

    fn notice(&self, _: Bytes) {}

    fn stand_by(&self, _: Option<(Store, u64)>) {}

    fn work_in_hand(&self) -> InHand {
        [None; 2]
    }

    fn read_clocks(&self) -> Option<vatkeep_store::Clocks> {
        None
    }

    fn has_certificate_expired(&self) -> bool {
        false
    }

    fn before_tick(&self, _: &Inlet) {}

    fn relieve_reader(&self) {
        _ = self.0.send(Mail::Relief);
    }
}

fn deliver(copy: &Option<Copies>, message: &[u8]) {
    copy.iter().filter_map(|copy| copy.inlet().receive([message])).for_each(ReaderSync::run);
}

fn start(disks: &[SimDisk; 3]) -> ([Option<Copies>; 3], mpsc::Receiver<Mail>) {
    let (post, mail) = mpsc::channel();
    let copies = [1, 2, 3].map(|this| {
        let config = Config { may_found: this == 1, message_bytes: 2048, ..Config::new(this, vec![1, 2, 3]) };
        let (events, disk) = (post.clone(), Arc::new(disks[this as usize - 1].clone()));
        let events = Arc::new(move |event| _ = events.send(Mail::Event(this, event)));
        Some(Copies::start(disk, Options::tiny(), config, events, Arc::new(Postbox(post.clone()))).unwrap())
    });
    (copies, mail)
}

#[test]
fn on_threads_copies_that_are_filled_in_a_hurry_have_every_row() {
    let disks = [1, 2, 3].map(SimDisk::new);
    let store = Store::open(Arc::new(disks[0].clone()), Options::tiny()).unwrap();
    (0..2048).for_each(|number| _ = store.append_record(numbered(number, 7)));
    store.commit(store.sync().unwrap());
    while store.log_base() != store.last() {
        store.maintain().unwrap();
    }
    drop(store);
    let (copies, mail) = start(&disks);
    let is_filled = |copy: &Copies| copy.status().checkpoints_received > 0;
    for mail in mail.iter().take_while(|_| !copies[1..].iter().flatten().all(is_filled)) {
        if let Mail::Message(to, bytes) = mail {
            deliver(&copies[to as usize - 1], &bytes);
        }
    }
    drop(copies);
    for disk in disks {
        let store = Store::open(Arc::new(disk.image()), Options::tiny()).unwrap();
        assert_eq!(Kernel::boot(0, &store).unwrap().history, [7; 2048]);
    }
}

#[test]
fn on_threads_a_reader_is_not_relieved_before_its_sync_has_begun() {
    let (copies, mail) = start(&[1, 2, 3].map(SimDisk::new));
    let sync = mail.iter().find_map(|mail| match mail {
        Mail::Message(to, bytes) => copies[to as usize - 1].as_ref()?.inlet().receive([&bytes[..]]),
        _ => None,
    });
    std::thread::sleep(std::time::Duration::from_millis(200));
    assert!(!mail.try_iter().any(|mail| matches!(mail, Mail::Relief)));
    sync.unwrap().run();
}

#[test]
fn on_threads_a_new_leader_has_all_that_the_stopped_one_confirmed() {
    let (mut copies, mail) = start(&[1, 2, 3].map(SimDisk::new));
    let (mut stopped, mut last_ticket) = (None, 0);
    for mail in &mail {
        match mail {
            Mail::Message(to, bytes) => deliver(&copies[to as usize - 1], &bytes),
            Mail::Event(_, Event::Lead(mut tenure)) if stopped.is_none() => {
                (0..97).for_each(|number| _ = tenure.log.stage(numbered(number, 7)));
                tenure.log.append(numbered(97, 7));
                tenure.log.append(numbered(98, 7));
                assert_eq!(tenure.log.append(numbered(99, 7)), 100);
                last_ticket = tenure.log.barrier();
            }
            Mail::Event(_, Event::Lead(tenure)) => {
                return assert_eq!(Kernel::boot(0, &tenure.store).unwrap().history, [7; 100]);
            }
            Mail::Event(copy, Event::Durable { ticket, .. }) if ticket == last_ticket => stopped = Some(copy),
            _ => {}
        }
        if let Some(leader) = stopped
            && copies.iter().flatten().all(|copy| copy.status().alarm.is_none())
        {
            copies[leader as usize - 1] = None;
        }
    }
}
