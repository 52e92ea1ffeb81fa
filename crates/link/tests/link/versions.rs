use vatkeep_link::{ConnId, Event, Frame, Gate, Link, Message, PREFACE, Pool, Settings, Violation};
use vatkeep_wire::{Incarnation, Protocol, Retirement};

use crate::support::Pair;

#[test]
fn each_version_says_and_hears_a_retirement_only_in_its_own_way() {
    let retirement = Retirement { by: Incarnation(7) };
    let words = "the peer was retired by incarnation 7".to_owned();
    let [old, new] = [Frame::Goodbye(words.clone()), Frame::Retired(retirement)].map(|frame| {
        let mut bytes = PREFACE.to_vec();
        frame.encode(&mut bytes);
        bytes
    });
    let link = |protocol| Link::new(0, Settings::default(), protocol);
    for (protocol, bytes) in [(Protocol::V2, &old), (Protocol::V3, &new)] {
        let (mut sender, mut gate) = (link(protocol), Gate::<()>::default());
        gate.hold_message(ConnId(1), Message::Retired(retirement));
        sender.offer(gate.next_message().unwrap().1);
        assert_eq!(sender.outbound(), bytes);
        assert_eq!(link(protocol).receive(0, &mut &bytes[..]), Ok(Some(Event::Retired(retirement))));
    }
    assert_eq!(link(Protocol::V2).receive(0, &mut &new[..]), Err(Violation::Malformed));
    assert_eq!(link(Protocol::V3).receive(0, &mut &old[..]), Ok(Some(Event::Goodbye(words))));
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
