//! Commits. Each is a line of the bank's own ledger, also one that a recovery gives back.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, Direction, Ends, Entry, LONGEST, Name, State, Terms, details::parse_reference, feed::Booking,
    paying,
};
use crate::{bank::Bank, digest};

/// As much of a settlement's line as is needed here.
#[derive(Clone, Copy)]
pub(in crate::bank) struct Booked<'a> {
    pub id: &'a str,
    pub at: Option<Time>,
    pub account: u64,
    pub amount: i64,
    /// The ledger and the account on the other side, if there is just one.
    pub other: Option<(&'a str, u64)>,
    pub reference: Option<&'a str>,
    pub legs: Option<u32>,
    pub escrow: Option<&'a str>,
}

impl Booked<'_> {
    fn direction(&self) -> Direction {
        if self.amount < 0 { Direction::Out } else { Direction::In }
    }

    /// A committed payment that has only what its line says.
    fn entry(&self) -> (Name, Entry) {
        let (bank, other) =
            self.other.map(|(ledger, account)| (ledger.to_owned(), account)).unwrap_or_default();
        let (account, payee) = if self.amount < 0 { (self.account, other) } else { (other, 0) };
        let (hash, deadline) = self.reference.and_then(parse_reference).unwrap_or_default();
        let terms = Terms { account, amount: self.amount.saturating_abs(), hash, deadline };
        let entry = Entry { bank, terms, payee, state: State::Committed, ..Entry::default() };
        (terms.name(self.id, self.direction()), entry)
    }

    fn has_details(&self) -> bool {
        self.legs == Some(2) && self.other.is_some() && self.reference.and_then(parse_reference).is_some()
    }

    /// What tells it from other lines of the account under its ID. `last` is kept from one of its direction to the next.
    fn digest(&self, last: &mut (u64, u32)) -> u64 {
        let Self { id, escrow, other, .. } = self;
        let (ledger, account) = other.unwrap_or_default();
        let shared = digest(&format!(
            "{id}\n{}\n{ledger}\n{account}\n{}",
            escrow.unwrap_or_default(),
            self.amount < 0
        ));
        *last = (shared, if last.0 == shared { last.1 + 1 } else { 0 });
        shared.wrapping_add(last.1.into())
    }
}

impl Bank {
    pub(in crate::bank) fn see_lines<'a>(&self, lines: impl Iterator<Item = Booked<'a>>) {
        let own = self.settlement_account();
        let is_wanted =
            |it: &Booked| Some(it.account) == own && it.amount != 0 || it.amount < 0 && it.has_details();
        let lines = Vec::from_iter(lines.filter(is_wanted));
        if !lines.is_empty() {
            let clearing = self.clearing();
            clearing.update(|it| it.commit(clearing, &lines));
        }
    }

    /// The ledger had pruned lines that the bank lacks, and any offer that it does not know may have had one of those.
    pub(in crate::bank) fn miss_lines(&self) {
        self.clearing().update(|it| it.unsure = now() + LONGEST);
    }
}

impl Clearing {
    fn commit(&mut self, this: Ref<Self>, lines: &[Booked]) {
        let entries = Vec::from_iter(lines.iter().map(Booked::entry));
        self.entries.prefetch(entries.iter().map(|it| &it.0));
        let latest = now() + LONGEST;
        let mut parcel = self.begin_parcel(entries.iter().map(|it| it.1.terms.deadline.min(latest)));
        let (mut ends, mut rows, mut bookings) = (Ends::default(), Vec::new(), Vec::new());
        for (line, (name, mut paid)) in lines.iter().zip(entries) {
            let mut booking =
                Booking { at: line.at.unwrap_or_else(now), earlier_legs: 0, is_withheld: false };
            let mut plain = None;
            match self.entries.get(&name).filter(|_| line.has_details()) {
                Some(mut open) if !open.state.is_end() => {
                    self.make_bare(&mut open, paid.terms.hash);
                    if line.amount < 0
                        && !(open.is_for(&paid.bank, paid.terms.amount) && open.terms.hash == paid.terms.hash)
                    {
                        ends.answer(&name, &mut open, |_| Err(paying::paid_otherwise(&name)));
                    }
                    paid.details = open.details.filter(|_| open.terms.hash == paid.terms.hash);
                    (paid.seat, paid.is_awaited) = (open.seat, open.is_awaited);
                    if paid.details.is_none() || paid.terms.deadline != open.terms.deadline {
                        parcel.add(&name, &[]);
                    }
                    self.keep_commit(&name, &mut paid, &mut ends);
                }
                // The hub's answer came first.
                Some(known @ Entry { state: State::Committed, .. }) if line.amount < 0 => paid = known,
                None if line.has_details() => {
                    parcel.add(&name, &[]);
                    self.keep_commit(&name, &mut paid, &mut ends);
                }
                // Only a bank that breaks the rules can pay under a key that has ended, and its money is shown all the same.
                _ if Some(line.account) == self.account => {
                    let last = if line.amount < 0 { &mut self.plain.1 } else { &mut self.plain.0 };
                    plain = Some((line.digest(last), line.reference.map(str::to_owned)));
                    booking.earlier_legs = last.1;
                }
                _ => {}
            }
            if Some(line.account) == self.account {
                booking.is_withheld = plain.is_none() && paid.awaits_details();
                if booking.is_withheld {
                    self.withheld.insert(&name, &booking.at);
                }
                rows.push((name, paid, plain));
                bookings.push(booking);
            }
        }
        self.append(&rows, &bookings);
        let lacking = self.keep_parcel(parcel);
        self.watch(this, now(), lacking.into());
        self.publish(ends);
    }

    fn keep_commit(&mut self, name: &Name, paid: &mut Entry, ends: &mut Ends) {
        // Any settlement can have such a reference, and a bank that has lost nothing has had every true one's details.
        paid.is_given_up = paid.details.is_none() && !self.may_have_lost(paid.terms.deadline);
        ends.add(name, paid, State::Committed, None);
        self.entries.insert(name, paid);
    }
}
