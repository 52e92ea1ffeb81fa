//! A connection's bytes give the same frames however they are split, and never panic a link.
#![no_main]

use vatkeep_link::{Decoder, Frame, Link, PREFACE, Settings, Violation};
use vatkeep_wire::Protocol;

fn decode(bytes: &[u8], piece_bytes: usize) -> (Vec<Frame>, Option<Violation>) {
    let (mut decoder, mut frames) = (Decoder::default(), vec![]);
    for mut piece in bytes.chunks(piece_bytes) {
        loop {
            match decoder.next(&mut piece, 4096) {
                Ok(Some(frame)) => frames.push(frame),
                Ok(None) => break,
                Err(violation) => return (frames, Some(violation)),
            }
        }
    }
    (frames, None)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&piece_bytes, input)) = input.split_first() else { return };
    let bytes = [&PREFACE, input].concat();
    let (frames, violation) = decode(&bytes, bytes.len());
    assert_eq!(decode(&bytes, usize::from(piece_bytes) + 1), (frames.clone(), violation));

    let mut again = PREFACE.to_vec();
    frames.iter().for_each(|frame| frame.encode(&mut again));
    assert_eq!(decode(&again, again.len()), (frames, None));

    let (mut link, mut rest) = (Link::new(0, Settings::default(), Protocol::NEWEST), &bytes[..]);
    while let Ok(Some(_)) = link.receive(0, &mut rest) {}
    link.room_bytes(1 << 20);
});
