use vatkeep_link::{Event, Frame, Link, Message, PREFACE, Settings, Violation};
use vatkeep_wire::{Ack, Protocol};

use crate::support::{MARK, batch, greeting, offer};

fn bytes_of(frames: &[Frame]) -> Vec<u8> {
    let mut bytes = PREFACE.to_vec();
    frames.iter().for_each(|frame| frame.encode(&mut bytes));
    bytes
}

fn events_of<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Result<Vec<Event>, Violation> {
    let (mut link, mut events) = (Link::new(0, Settings::default(), Protocol::NEWEST), Vec::new());
    for mut piece in pieces {
        while let Some(event) = link.receive(0, &mut piece)? {
            events.push(event);
        }
    }
    Ok(events)
}

fn after_greeting(frame: Frame) -> Result<Vec<Event>, Violation> {
    events_of([&bytes_of(&[Frame::Greeting(greeting(1000)), frame])[..]])
}

fn conversation() -> Vec<u8> {
    bytes_of(&[
        Frame::Ping,
        Frame::Greeting(greeting(1000)),
        Frame::Batch { batch: batch(1, 3, 50), backlog: 9 },
        Frame::Credit { limit: 5000 },
        Frame::Need { limit: 100_000 },
        Frame::Forfeit { bytes: 10 },
        Frame::Ack(Ack { received: 4, mark: MARK }),
        Frame::Goodbye("done".into()),
    ])
}

#[test]
fn frames_may_be_split_at_any_byte() {
    let bytes = conversation();
    let whole = events_of([&bytes[..]]).unwrap();
    assert_eq!(whole.len(), 4);
    for at in 0..bytes.len() {
        assert_eq!(events_of([&bytes[..at], &bytes[at..]]).as_ref(), Ok(&whole));
        assert_eq!(events_of(bytes.chunks(at + 1)).as_ref(), Ok(&whole));
    }
}

#[test]
fn no_changed_byte_makes_a_link_panic() {
    let bytes = conversation();
    let mut refused = 0;
    for at in 0..bytes.len() {
        for value in 0..=255 {
            let mut changed = bytes.clone();
            changed[at] = value;
            refused += u32::from(events_of([&changed[..]]).is_err());
        }
    }
    assert!(refused > 10_000);
}

#[test]
fn another_protocol_or_version_is_named_as_such() {
    assert_eq!(events_of([&b"GET / HTTP/1.1\r\n"[..]]), Err(Violation::Preface));
    assert_eq!(events_of([&b"vatkp\n\x09\x00"[..]]), Err(Violation::Version(9)));
}

#[test]
fn an_oversized_frame_is_refused_by_its_length_alone() {
    assert_eq!(events_of([&PREFACE[..], &(1u32 << 20).to_le_bytes()]), Err(Violation::Overdrawn));
}

#[test]
fn a_peer_cannot_spend_or_ask_for_more_than_it_may() {
    let base = Settings::default().base_window_bytes;
    assert!(after_greeting(Frame::Batch { batch: batch(1, 1, base), backlog: 0 }).is_ok());
    for frame in [
        Frame::Batch { batch: batch(1, 1, base + 1), backlog: 0 },
        Frame::Forfeit { bytes: u64::MAX },
        Frame::Need { limit: u64::MAX },
    ] {
        assert_eq!(after_greeting(frame), Err(Violation::Overdrawn));
    }
}

#[test]
fn nothing_comes_before_the_greeting_and_there_is_only_one() {
    let early = bytes_of(&[Frame::Batch { batch: batch(1, 1, 10), backlog: 0 }]);
    assert_eq!(events_of([&early[..]]), Err(Violation::OutOfTurn));
    assert_eq!(after_greeting(Frame::Greeting(greeting(1000))), Err(Violation::OutOfTurn));
}

#[test]
fn a_flood_of_pings_from_a_peer_that_never_reads_takes_no_memory() {
    let mut link = Link::new(0, Settings::default(), Protocol::NEWEST);
    link.receive(0, &mut &bytes_of(&vec![Frame::Ping; 10_000])[..]).unwrap();
    assert!(link.outbound().len() < 20);
}

#[test]
fn a_small_acknowledgement_waits_for_company_and_a_large_one_does_not() {
    let mut link = Link::new(0, Settings::default(), Protocol::NEWEST);
    let ack = |received| Ack { received, mark: MARK };
    offer(&mut link, Message::Ack(ack(1)));
    offer(&mut link, Message::Ack(ack(2)));
    assert_eq!(link.outbound(), PREFACE);
    offer(&mut link, Message::Credit { limit: 9 });
    offer(&mut link, Message::Ack(ack(100)));
    assert_eq!(
        link.outbound(),
        bytes_of(&[Frame::Ack(ack(2)), Frame::Credit { limit: 9 }, Frame::Ack(ack(100))])
    );
}
