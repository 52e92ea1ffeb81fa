//! The tries that have yet to finish, a bit for each. The newest word is in the root, so most never cost a row.

use vatkeep_sdk::prelude::*;

use super::{Escrow, attempt::Try, tries::Near};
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

    /// With no end, a loop over many cranks would chase the tries that begin meanwhile.
    pub fn between(&self, after: Option<u64>, through: Option<u64>) -> impl Iterator<Item = u64> {
        let numbers = self.from(after.map_or(0, |after| after.saturating_add(1)));
        numbers.take_while(move |number| through.is_none_or(|last| *number <= last))
    }
}

impl Escrow {
    /// A page passes over as many of other ledgers' tries as a crank can, so a listing with no end still outruns new ones.
    pub(super) fn list_unended(
        &self,
        ledger: &str,
        after: Option<u64>,
        through: Option<u64>,
    ) -> Page<Unended, u64> {
        let (mut page, mut near) = (Page { rows: Vec::new(), next: None, more: None }, Near::default());
        let mut open = self.open.between(after, through).peekable();
        for number in open.by_ref().sliced() {
            page.rows.extend(self.tries.get(number, &mut near).and_then(|it| it.as_unended(ledger)));
            page.next = Some(number);
            if page.rows.len() >= SLICE_ROWS {
                break;
            }
        }
        page.next.take_if(|_| open.peek().is_none());
        page
    }
}

impl Try {
    /// If it is a payment from one of that ledger's accounts, under an ID of its own.
    fn as_unended(&self, ledger: &str) -> Option<Unended> {
        let account = self.payer().filter(|it| self.leg_count == 2 && it.ledger == ledger)?.account;
        let mut parts = self.terms.parts.iter();
        let (part, credit) =
            parts.find_map(|part| Some((part, part.moves.iter().find(|it| it.amount > 0)?)))?;
        let payee = Side { ledger: part.name().clone(), account: credit.account };
        let (id, reference) = (self.id.to_string(), self.terms.reference.clone());
        Some(Unended { id, account, payee, amount: credit.amount, reference })
    }
}
