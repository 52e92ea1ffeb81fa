//! Real connections on loopback, which the test reads in place of the readers' threads.

use std::{os::fd::OwnedFd, sync::Arc};

use bytes::Bytes;
use fastrand::Rng;
use rustix::event::epoll::{self, CreateFlags, EventFlags};

use super::Wire;
use crate::{
    outlets::{MODULE, Outlets, RAFT, is_about_wires},
    sockets::connected_pair,
};

/// The two ends of a connection that `from` has dialled.
async fn dial(from: u64, to: u64, epoll: &Arc<OwnedFd>) -> [Arc<Wire>; 2] {
    let [dialled, accepted] = connected_pair().await;
    [(to, dialled), (from, accepted)].map(|(copy, connection)| {
        let wire = Wire::new(copy, *connection.stream, &[], epoll.clone()).unwrap();
        wire.watch().unwrap();
        wire.resume();
        Arc::new(wire)
    })
}

fn new_epoll() -> Arc<OwnedFd> {
    Arc::new(epoll::create(CreateFlags::CLOEXEC).unwrap())
}

/// It reads and resumes only at an event, so one that is lost leaves it waiting.
#[tokio::test]
async fn messages_of_any_length_cross_both_ways_in_order_and_long_ones_show_life() {
    for seed in 0..4 {
        let (mut rng, epoll) = (Rng::with_seed(seed), new_epoll());
        let wires = dial(1, 2, &epoll).await;
        let lengths = [0, 1, 100, 16 << 10, 64 << 10, 200 << 10];
        let mut message = |most| Bytes::from(vec![rng.u8(..); rng.usize(most / 2..=most)]);
        // The last is more than a socket holds.
        let sent = Vec::from_iter(lengths.repeat(10).into_iter().chain([20 << 20]).map(&mut message));
        for wire in &wires {
            for message in &sent {
                wire.queue(RAFT, message.clone());
                rng.bool().then(|| wire.flush());
            }
            wire.flush();
        }
        let (mut heard, mut signs) = ([0; 2], [0; 2]);
        while heard != [sent.len(); 2] {
            let mut events = Vec::with_capacity(2);
            epoll::wait(&epoll, rustix::buffer::spare_capacity(&mut events), None).unwrap();
            for epoll::Event { flags, data, .. } in events {
                let end = usize::from(data.u64() == wires[1].token());
                flags.contains(EventFlags::OUT).then(|| wires[end].resume());
                let read = wires[end].read(|arrivals| {
                    for &(kind, message) in arrivals.messages {
                        assert!(kind == RAFT && message == sent[heard[end]], "seed {seed}");
                        heard[end] += 1;
                    }
                    signs[end] += usize::from(arrivals.is_arriving);
                    Ok(())
                });
                read.unwrap();
            }
        }
        assert!(signs.iter().all(|&count| count >= 70), "seed {seed}: {signs:?}");
        wires[0].cut();
        for wire in &wires {
            while wire.read(|_| Ok(())).is_ok() {}
        }
    }
}

/// All that `from` has written to `to` so far.
fn drain(from: &Wire, to: &Wire) -> Vec<Bytes> {
    from.send(MODULE, Bytes::new());
    let (mut messages, mut is_done) = (Vec::new(), false);
    while !is_done {
        let read = to.read(|arrivals| {
            for &(kind, message) in arrivals.messages {
                is_done |= kind == MODULE;
                messages.extend((kind == RAFT).then(|| Bytes::copy_from_slice(message)));
            }
            Ok(())
        });
        read.unwrap();
    }
    messages
}

/// A former copy 1 has the kernel's key and every riddle so far, but is no longer at that copy's address.
#[tokio::test]
async fn a_pair_shares_one_connection_unless_a_copy_is_old_and_never_writes_to_a_former_copy() {
    for seed in 0..24 {
        let (mut rng, epoll, copies) =
            (Rng::with_seed(seed), new_epoll(), [(); 2].map(|()| Outlets::default()));
        let old = (seed % 4 < 2).then_some(seed as usize % 2);
        // By the copy that dialled it, less one.
        let (mut links, mut is_former, mut riddles) = ([None, None], false, Vec::<Bytes>::new());
        for step in 0..12 {
            let from = if step < 2 { step } else { rng.usize(..2) };
            let numbers = [1 + from as u64, 2 - from as u64];
            let [dialled, accepted] = dial(numbers[0], numbers[1], &epoll).await;
            if from == 0 {
                is_former = step > 0 && rng.bool();
            }
            if from == 0 && is_former {
                riddles.iter().for_each(|riddle| dialled.send(RAFT, riddle.clone()));
            } else {
                copies[from].open_dialled(numbers[0], &dialled);
            }
            copies[1 - from].open_accepted(numbers[1], &accepted);
            links[from] = Some([dialled, accepted]);
            let [Some(first), Some(second)] = &links else { continue };
            for (hearer, [from, to]) in [(0, second), (1, first)] {
                for riddle in drain(from, to).into_iter().filter(|_| old != Some(hearer)) {
                    assert!(is_about_wires(&riddle));
                    copies[hearer].hear(to, &riddle);
                    riddles.push(riddle);
                }
            }

            let message = Bytes::from("for copy 1");
            copies[1].queue(1, message.clone());
            copies[1].flush(1);
            let arrived = [drain(&first[1], &first[0]), drain(&second[0], &second[1])];
            let expected =
                if is_former || old.is_some() { [vec![], vec![message]] } else { [vec![message], vec![]] };
            assert_eq!(arrived, expected, "seed {seed}, step {step}");
        }
    }
}
