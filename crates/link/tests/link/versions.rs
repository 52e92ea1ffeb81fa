use vatkeep_link::{Frame, Link, PREFACE, Pool, Settings, Violation};
use vatkeep_wire::Protocol;

use crate::support::Pair;

#[test]
fn a_link_of_the_first_version_refuses_later_frames_and_is_sent_none() {
    for frame in [Frame::Known { ms: 1 }, Frame::Timed { at_us: 1 }, Frame::Echo { at_us: 1 }] {
        let mut bytes = PREFACE.to_vec();
        frame.encode(&mut bytes);
        let mut link = Link::new(0, Settings::default(), Protocol::V1);
        assert_eq!(link.receive(0, &mut &bytes[..]), Err(Violation::Malformed));
    }
    let mut pair = Pair::speaking(Protocol::V1, 40, Settings::default());
    pair.near.backlog = 100_000;
    pair.run(3000, &mut Pool::default());
    assert_eq!((pair.far.taken, pair.near.link.round_trip_us()), (100_000, None));
}

#[test]
fn both_ends_of_a_newer_link_time_its_round_trip() {
    let mut pair = Pair::new(40);
    pair.near.backlog = 100_000;
    pair.run(3000, &mut Pool::default());
    for link in [&pair.near.link, &pair.far.link] {
        assert_eq!(link.round_trip_us(), Some(40_000));
    }
}
