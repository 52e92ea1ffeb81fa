//! Version 2 of the peer protocol, which release 0.5 speaks. It says some things by way of other fields:
//!
//! | Version 3 | Version 2 |
//! |---|---|
//! | The frame `Retired` | A goodbye with set words |
//! | [`Entry::Canvass`] | A claim of [`NOTHING`]. It names no one, and only the last is answered. |
//! | [`Entry::Canvassed`] | The refusal of that claim |
//! | `has_met` of [`Reference::Third`] | An odd pin |
//! | [`Lane::Hasty`] | The top bit of the trace's ID |
//! | [`Reference::Dormant`] and [`Entry::Open`] | Nothing. The promise is relayed at once, under a [`shared_alias`]. |
//! | [`Entry::CallGrant`] | A call to [`NOTHING`], since that release has no grants |
//!
//! Every entry of version 2 also decodes as one of version 3, so an outbox that release 0.5 stored is sent as it is.
//! That loses only canvasses and traces, which each boot begins again, and `has_met`, which only widens an allowance.

use crate::{
    Canvass, Entry, Export, Incarnation, Protocol, Reference, ReplyTo, Retirement, Tag, Target, record,
    trace::{Lane, Trace},
};

/// No object has this name.
pub const NOTHING: Export = Export { number: 0, tag: Tag([0; 16]) };
/// [`write`] makes entries at most this many times as long.
pub const MOST_GROWTH: usize = 8;

const RETIRED: &str = "the peer was retired by incarnation ";
const HASTY: u64 = 1 << 63;

/// The pin for a new number. Any pin may come to be read in version 2.
pub fn pin(number: u64, has_met: bool) -> u64 {
    2 * number + u64::from(has_met)
}

/// The ID for a new trace, with room to add a member's place. Any trace may come to be relayed in version 2.
pub fn trace_id(lane: Lane, random: u64) -> u64 {
    random >> 2 | if lane == Lane::Hasty { HASTY } else { 0 }
}

/// The alias that all relays of one origin share, which bounds their number. It lets the first of them decide the rest.
/// Other aliases are even, since a liar chooses the origin of what it passes.
pub fn shared_alias(origin: Tag) -> Tag {
    Tag((u128::from_le_bytes(origin.0) | 1).to_le_bytes())
}

pub fn own_alias(name: Tag) -> Tag {
    Tag((u128::from_le_bytes(name.0) & !1).to_le_bytes())
}

pub fn goodbye(retirement: Retirement) -> String {
    format!("{RETIRED}{}", retirement.by)
}

pub fn retirement_in(goodbye: &str) -> Option<Retirement> {
    Some(Retirement { by: Incarnation(goodbye.strip_prefix(RETIRED)?.parse().ok()?) })
}

/// Whether the answer to canvass number `answered` is also that to `question`.
pub fn answers(protocol: Protocol, answered: u64, question: u64) -> bool {
    question == answered || protocol == Protocol::V2 && question < answered
}

/// What an entry of version 2 means, or `None` if it is not one. `is_canvass` says whether our own entry of some number
/// is an open canvass.
pub fn read(mut entry: Entry<'_>, is_canvass: impl FnOnce(u64) -> bool) -> Option<Entry<'_>> {
    for reference in refs_of(&mut entry) {
        match reference {
            Reference::Third { has_met: true, .. } | Reference::Dormant { .. } => return None,
            Reference::Third { pin, has_met, .. } => *has_met = *pin % 2 == 1,
            _ => {}
        }
    }
    match lane_of(&mut entry) {
        Some((_, Lane::Hasty)) => return None,
        Some((id, lane)) if id & HASTY != 0 => *lane = Lane::Hasty,
        _ => {}
    }
    Some(match entry {
        Entry::Canvass(_) | Entry::Canvassed { .. } | Entry::Open { .. } | Entry::CallGrant { .. } => {
            return None;
        }
        Entry::Claim(NOTHING) => Entry::Canvass(Canvass::Own { retired: Vec::new() }),
        Entry::Claimed { claim, .. } if is_canvass(claim) => {
            Entry::Canvassed { question: claim, heard: Vec::new() }
        }
        other => other,
    })
}

/// A batch's entries in version 2. They must be whole, and the caller's own.
pub fn write(mut entries: &[u8]) -> Vec<u8> {
    let mut written = Vec::with_capacity(entries.len());
    while let Ok(bytes) = record::take_sized(&mut entries) {
        let entry = written_as(Entry::decode(bytes).expect("we encoded it"));
        record::write_sized(&mut written, |out| record::append(out, &entry));
    }
    written
}

fn written_as(mut entry: Entry<'_>) -> Entry<'_> {
    for reference in refs_of(&mut entry) {
        if let Reference::Third { has_met, .. } = reference {
            *has_met = false;
        }
    }
    if let Some((_, lane)) = lane_of(&mut entry) {
        *lane = Lane::Patient;
    }
    match entry {
        Entry::CallGrant { method, args, result, .. } => Entry::Call {
            target: Target::Object(NOTHING),
            method,
            args,
            reply: ReplyTo::Result(result),
            hops: 0,
        },
        Entry::Canvass(_) => Entry::Claim(NOTHING),
        Entry::Canvassed { question, .. } => Entry::Claimed { claim: question, found: false },
        other => other,
    }
}

fn refs_of<'a>(entry: &'a mut Entry<'_>) -> &'a mut [Reference] {
    match entry {
        Entry::Call { args: value, .. }
        | Entry::CallGrant { args: value, .. }
        | Entry::Resolve { outcome: Ok(value), .. } => &mut value.refs,
        Entry::Expired { refs, .. } => refs,
        _ => &mut [],
    }
}

/// The ID and the lane of the trace that the entry begins.
fn lane_of<'a>(entry: &'a mut Entry<'_>) -> Option<(u64, &'a mut Lane)> {
    let (Entry::Trace(trace) | Entry::Relay { trace, .. }) = entry else { return None };
    let Trace::Explore { id, begins, .. } = trace else { return None };
    Some((*id, begins.as_mut()?))
}
