use vatkeep_link::{Expired, Frame, Interest, Link, PREFACE, Pool, Settings};
use vatkeep_wire::Protocol;

use crate::support::{Pair, batch, greeting};

/// Sends an entry every 10 ms from the chosen ends, with the cut made after a second. Gives how long the first end
/// to notice took.
fn time_to_notice(senders: [bool; 2], cuts: [bool; 2]) -> u64 {
    let (mut pair, mut pool) = (Pair::new(2), Pool::default());
    while pair.now_ms < 10_000 {
        pair.near.backlog += u64::from(senders[0]);
        pair.far.backlog += u64::from(senders[1]);
        pair.run(10, &mut pool);
        if pair.now_ms == 1000 {
            [pair.near.is_cut, pair.far.is_cut] = cuts;
        }
        if let Some((at_ms, why)) = pair.near.expired.or(pair.far.expired) {
            assert_eq!(why, Expired::Silent);
            return at_ms - 1000;
        }
    }
    panic!("no one noticed")
}

#[test]
fn any_cut_of_a_link_in_use_is_noticed_within_a_second() {
    let some = [[true, false], [false, true], [true, true]];
    for senders in some {
        for cuts in some {
            let ms = time_to_notice(senders, cuts);
            assert!(ms <= 1000, "senders {senders:?}, cuts {cuts:?}: {ms} ms");
        }
    }
}

#[test]
fn a_receiver_that_takes_nothing_is_not_taken_for_dead() {
    let (mut pair, mut pool) = (Pair::new(400), Pool::default());
    (pair.near.backlog, pair.far.is_taking) = (10_000, false);
    pair.run(20_000, &mut pool);
    assert_eq!((pair.near.expired, pair.far.expired), (None, None));
}

#[test]
fn a_quiet_link_that_holds_references_stays_open_on_a_ping_a_minute() {
    let (mut pair, mut pool) = (Pair::new(2), Pool::default());
    pair.run(600_000, &mut pool);
    assert_eq!((pair.near.expired, pair.far.expired), (None, None));
    assert!(pair.near.writes <= 22, "{} writes", pair.near.writes);
}

#[test]
fn a_cut_is_noticed_while_only_a_promise_is_open() {
    let (mut pair, mut pool) = (Pair::new(2), Pool::default());
    pair.near.interest = Interest::Promises;
    pair.run(100, &mut pool);
    pair.far.is_cut = true;
    pair.run(7000, &mut pool);
    assert!(matches!(pair.near.expired, Some((_, Expired::Silent))));
}

#[test]
fn a_link_closes_when_idle_only_if_neither_side_needs_it() {
    for (interest, expected) in [(Interest::Nothing, Some(Expired::Idle)), (Interest::Table, None)] {
        let (mut pair, mut pool) = (Pair::new(2), Pool::default());
        (pair.near.interest, pair.far.interest) = (Interest::Nothing, interest);
        pair.run(400_000, &mut pool);
        assert_eq!(pair.near.expired.map(|(_, why)| why), expected);
    }
}

#[test]
fn a_kernel_that_was_paused_does_not_blame_its_peer() {
    let (mut pair, mut pool) = (Pair::new(2), Pool::default());
    (pair.near.backlog, pair.far.is_taking) = (1, false);
    pair.run(50, &mut pool);
    assert_eq!(pair.near.link.tick(60_000_000, Interest::Promises), Ok(()));
}

#[test]
fn a_frame_that_arrives_slowly_is_answered_meanwhile() {
    let mut bytes = PREFACE.to_vec();
    Frame::Greeting(greeting(1000)).encode(&mut bytes);
    Frame::Batch { batch: batch(1, 1, 30_000), backlog: 0 }.encode(&mut bytes);
    let mut link = Link::new(0, Settings::default(), Protocol::NEWEST);
    for (tick, mut piece) in (1..).zip(bytes.chunks(1000)) {
        link.wrote(link.outbound().len());
        while link.receive(tick * 100_000, &mut piece).unwrap().is_some() {}
        link.tick(tick * 100_000, Interest::Table).unwrap();
        assert!(!link.outbound().is_empty());
    }
}

#[test]
fn a_peer_that_answers_pings_but_never_greets_is_dropped() {
    let mut link = Link::new(0, Settings::default(), Protocol::NEWEST);
    link.receive(0, &mut &PREFACE[..]).unwrap();
    let mut pong = Vec::new();
    Frame::Pong.encode(&mut pong);
    let ended = (1..200).find_map(|tick| {
        link.receive(tick * 100_000, &mut &pong[..]).unwrap();
        link.tick(tick * 100_000, Interest::Table).err()
    });
    assert_eq!(ended, Some(Expired::Handshake));
}

#[test]
fn a_peer_that_is_cut_off_with_a_loan_is_dropped_within_a_second() {
    let (mut pair, mut pool) = (Pair::new(20), Pool::default());
    (pair.near.entry_bytes, pair.near.backlog) = (2 << 20, 1);
    while pool.lent_bytes() < 1 << 20 {
        pair.step(&mut pool);
    }

    (pair.near.is_cut, pair.far.is_cut) = (true, true);
    pair.run(1000, &mut pool);

    assert_eq!(pair.far.expired.map(|(_, why)| why), Some(Expired::Silent));
}

#[test]
fn part_of_a_frame_is_answered_as_it_arrives_however_long_the_tick() {
    let settings = Settings { tick_ms: 60_000, ..Settings::default() };
    let (mut link, mut bytes) = (Link::new(0, settings, Protocol::NEWEST), PREFACE.to_vec());
    Frame::Greeting(greeting(1000)).encode(&mut bytes);
    assert!(link.receive(0, &mut &bytes[..]).unwrap().is_some());
    bytes.clear();
    Frame::Batch { batch: batch(1, 1, 10_000), backlog: 0 }.encode(&mut bytes);

    let mut answers = 0;
    for (mut part, now_ms) in bytes.chunks(100).take(50).zip((10..).step_by(10)) {
        link.wrote(link.outbound().len());
        assert_eq!(link.receive(now_ms * 1000, &mut part), Ok(None));
        answers += u32::from(!link.outbound().is_empty());
    }

    assert_eq!(answers, 4);
}
