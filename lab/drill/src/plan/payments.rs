//! Draws the calls to banks. The first leg pays, and its kernel is the origin.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Leg, Micros, Operation, PLAIN_BYTES, Source, micros};
use crate::workload::Kind;

/// How long after a payment, or the first part of its return, the next part is sent at the earliest.
const RETURN_AFTER: Micros = 1_000_000;
/// More than any account of a drill ever has.
const TOO_MUCH: i64 = 1 << 41;

/// What a `return` gives back.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Serialize, Deserialize)]
pub struct Part {
    pub payment: u64,
    pub part: u32,
}

#[derive(Clone, Copy)]
struct Paid {
    at: Micros,
    next: Part,
    legs: [Leg; 2],
}

/// One stream's recent payments, and those that are due a second part, oldest first.
#[derive(Default)]
pub struct Returnable {
    whole: VecDeque<Paid>,
    begun: VecDeque<Paid>,
}

impl Returnable {
    fn take(&mut self, now: Micros) -> Option<Paid> {
        let is_due = |paid: &mut Paid| paid.at + RETURN_AFTER <= now;
        self.begun.pop_front_if(is_due).or_else(|| self.whole.pop_front_if(is_due))
    }

    fn add(&mut self, paid: Paid) {
        while self.whole.pop_front_if(|old| old.at + 2 * RETURN_AFTER < paid.at).is_some() {}
        self.whole.push_back(paid);
    }
}

impl Source<'_> {
    /// A `return` that finds no payment old enough is a `pay`.
    pub(super) fn payment(&mut self, id: u64, at_s: f64, kind: Kind) -> Operation {
        let at = micros(at_s);
        let paid = (kind == Kind::Return).then(|| self.returnable.take(at)).flatten();
        let kind = if kind == Kind::Return && paid.is_none() { Kind::Pay } else { kind };
        let legs = match paid {
            Some(paid) => self.return_legs(paid, at),
            None => self.payment_legs(kind),
        };
        if kind == Kind::Pay {
            self.returnable.add(Paid { at, next: Part { payment: id, part: 1 }, legs });
        }
        let sizes = self.stream.payload.as_ref();
        Operation {
            id,
            stream: self.index,
            kind,
            at,
            origin: legs[0].kernel,
            escrow: 0,
            legs: legs.into(),
            payload: sizes.map_or(PLAIN_BYTES, |sizes| sizes[self.payload.draw(&mut self.rng)].0),
            count: None,
            release: None,
            duplicate: self.rng.f64() * 100.0 < self.workload.client.duplicate_pct,
            hub: Some(self.workload.roles.hub_at(legs[0].kernel, at_s)),
            returns: paid.map(|paid| paid.next),
        }
    }

    fn payment_legs(&mut self, kind: Kind) -> [Leg; 2] {
        let rng = &mut self.rng;
        let (origin, candidates) = &self.origins[self.origin.draw(rng)];
        let target = candidates[self.target.draw_other(rng, candidates.len(), &[])];
        let amount = if kind == Kind::NoFunds { TOO_MUCH } else { rng.i64(1..=1000) };
        let [mut payer, payee] = [(*origin, -amount), (target, amount)].map(|(kernel, amount)| {
            let is_hot = rng.f64() * 100.0 < self.stream.hot_account_pct;
            Leg { kernel, ledger: 0, account: if is_hot { 0 } else { self.account.draw(rng) as u64 }, amount }
        });
        if kind == Kind::NoFunds {
            // The hot account never runs out.
            payer.account = payer.account.max(1);
        }
        [payer, payee]
    }

    /// Each part is for up to the whole payment, so about half of the second parts ask for too much.
    fn return_legs(&mut self, paid: Paid, at: Micros) -> [Leg; 2] {
        if paid.next.part == 1 && self.rng.bool() {
            self.returnable.begun.push_back(Paid { at, next: Part { part: 2, ..paid.next }, ..paid });
        }
        let [payer, payee] = paid.legs;
        let amount = self.rng.i64(1..=payee.amount);
        [Leg { amount: -amount, ..payee }, Leg { amount, ..payer }]
    }
}
