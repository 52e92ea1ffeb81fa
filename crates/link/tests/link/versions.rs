use vatkeep_link::{ConnId, Event, Frame, Gate, Link, Message, PREFACE, Pool, Settings};
use vatkeep_wire::{Incarnation, Protocol, Retirement};

use crate::support::Pair;

#[test]
fn a_retirement_is_said_and_heard_only_by_its_own_frame() {
    let retirement = Retirement { by: Incarnation(7) };
    let words = "the peer was retired by incarnation 7".to_owned();
    let [old, new] = [Frame::Goodbye(words.clone()), Frame::Retired(retirement)].map(|frame| {
        let mut bytes = PREFACE.to_vec();
        frame.encode(&mut bytes);
        bytes
    });
    let link = || Link::new(0, Settings::default(), Protocol::NEWEST);
    let (mut sender, mut gate) = (link(), Gate::<()>::default());
    gate.hold_message(ConnId(1), Message::Retired(retirement));
    sender.offer(gate.next_message().unwrap().1);
    assert_eq!(sender.outbound(), new);
    assert_eq!(link().receive(0, &mut &new[..]), Ok(Some(Event::Retired(retirement))));
    assert_eq!(link().receive(0, &mut &old[..]), Ok(Some(Event::Goodbye(words))));
}

#[test]
fn a_message_now_and_then_soon_takes_only_its_own_packet_and_an_acknowledgement() {
    let (mut pair, pool) = (Pair::new(40), &mut Pool::default());
    let mut writes_for = |messages| {
        let before = pair.near.writes + pair.far.writes;
        for _ in 0..messages {
            pair.near.backlog = 1;
            pair.run(1500, pool);
        }
        pair.near.writes + pair.far.writes - before
    };
    assert!(writes_for(4) > 4 * 2);
    assert_eq!(writes_for(10), 10 * 2);
}

#[test]
fn both_ends_of_a_link_time_its_round_trip() {
    let mut pair = Pair::new(40);
    pair.near.backlog = 100_000;
    pair.run(3000, &mut Pool::default());
    for link in [&pair.near.link, &pair.far.link] {
        assert_eq!(link.round_trip_us(), Some(40_000));
    }
}
