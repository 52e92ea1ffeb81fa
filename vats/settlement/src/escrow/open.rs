//! The tries that have yet to finish, a bit for each. The newest word is in the root, so most never cost a row.

use vatkeep_sdk::prelude::*;

use super::Escrow;
use crate::{Page, SLICE_ROWS, Side, wire::Unended};

#[record(packed)]
#[derive(Default)]
pub(super) struct Newest {
    word: u64,
    bits: u64,
}

const BITS: u64 = u64::BITS as u64;

/// The tries that have yet to finish.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct OpenTries {
    newest: Newest,
    /// The tries that have yet to finish, 64 to a row, but for the `newest`.
    #[map(name = "open")]
    words: Map<u64, u64>,
}

impl OpenTries {
    pub fn add(&mut self, number: u64) {
        let word = number / BITS;
        if word > self.newest.word {
            if self.newest.bits != 0 {
                self.words.insert(&self.newest.word, &self.newest.bits);
            }
            self.newest = Newest { word, bits: 0 };
        }
        self.change_word(word, |bits| bits | 1 << (number % BITS));
    }

    /// `numbers` are in order.
    pub fn remove(&mut self, numbers: &[u64]) {
        for neighbours in numbers.chunk_by(|one, other| one / BITS == other / BITS) {
            let finished = neighbours.iter().fold(0, |bits, number| bits | 1 << (number % BITS));
            self.change_word(neighbours[0] / BITS, |bits| bits & !finished);
        }
    }

    fn change_word(&mut self, word: u64, change: impl Fn(u64) -> u64) {
        if word == self.newest.word {
            self.newest.bits = change(self.newest.bits);
            return;
        }
        match change(self.words.get(&word).unwrap_or(0)) {
            0 => _ = self.words.remove(&word),
            bits => self.words.insert(&word, &bits),
        }
    }

    /// In order, from this number on.
    pub fn from(&self, from: u64) -> impl Iterator<Item = u64> {
        let words = self.words.iter_from(&(from / BITS)).chain([(self.newest.word, self.newest.bits)]);
        let numbers = |(word, bits): (u64, u64)| {
            (0..BITS).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| word * BITS + bit)
        };
        words.flat_map(numbers).filter(move |number| *number >= from)
    }
}

impl Escrow {
    pub(super) fn list_unended(&self, ledger: &str, after: Option<u64>) -> Page<Unended, u64> {
        let open = self.open.from(after.map_or(0, |after| after.saturating_add(1)));
        Page::of(open.map(|number| (number, ())), Some(SLICE_ROWS), |&number, ()| {
            let attempt = self.attempt(number).filter(|it| it.leg_count == 2)?;
            let account = attempt.payer().filter(|it| it.ledger == ledger)?.account;
            let mut parts = attempt.terms.parts.iter();
            let (part, credit) =
                parts.find_map(|part| Some((part, part.moves.iter().find(|it| it.amount > 0)?)))?;
            let payee = Side { ledger: part.name().clone(), account: credit.account };
            let (id, reference) = (attempt.id.to_string(), attempt.terms.reference.clone());
            Some(Unended { id, account, payee, amount: credit.amount, reference })
        })
    }
}
