//! What tells one payment with details from another, and the *key* by which a core knows it.
//!
//! A payment is its paying ledger's, account's and ID. A restored bank has only a line from which to give a commit its old key, and
//! a line may call that ledger otherwise than the offer did. So a key is made of the terms, whose hash covers the paying bank's
//! [origin](super::details::Origin). If either bank knows of no origins, the key belongs to the bank that offered those terms first.

use vatkeep_sdk::prelude::*;

use super::{
    Direction,
    details::{Hash, hash_of, parse_hash},
};

/// A payment's ID, and then zero and the paying account if this bank pays it, or else a hash of its terms.
pub(super) type Name = (String, u64, u64);

/// What both banks know of a payment, and its lines show.
#[record(compact)]
#[derive(Clone, Copy, PartialEq, Default)]
pub struct Terms {
    /// The paying one.
    pub(super) account: u64,
    pub(super) amount: i64,
    pub(super) hash: Hash,
    pub(super) deadline: Time,
}

impl Terms {
    pub(super) fn name(&self, id: &str, direction: Direction) -> Name {
        if direction == Direction::Out {
            return (id.to_owned(), 0, self.account);
        }
        let numbers = [self.account, self.amount.cast_unsigned(), self.hash.0, self.hash.1, self.deadline.0];
        let (high, low) = hash_of(numbers.map(u64::to_le_bytes).as_flattened());
        (id.to_owned(), high | 1, low)
    }
}

pub(super) fn direction(name: &Name) -> Direction {
    if name.1 == 0 { Direction::Out } else { Direction::In }
}

pub(super) fn key((id, high, low): &Name, Time(deadline): Time) -> String {
    match high {
        0 => format!("{id}~{low}~out"),
        _ => format!("{id}~{deadline}~{high:016x}{low:016x}"),
    }
}

/// Also returns an offer's deadline.
pub(super) fn parse_key(key: &str) -> Result<(Name, Time)> {
    let parse = || {
        let (rest, last) = key.rsplit_once('~')?;
        let (id, number) = rest.rsplit_once('~').filter(|it| it.0.len() <= crate::MAX_ID_BYTES)?;
        let (id, number) = (id.to_owned(), number.parse().ok()?);
        match last {
            "out" => Some(((id, 0, number), Time(0))),
            _ => parse_hash(last).filter(|it| it.0 != 0).map(|(high, low)| ((id, high, low), Time(number))),
        }
    };
    parse().ok_or_else(|| format!("`{}` is no payment's key", &key[..key.floor_char_boundary(200)]).into())
}
