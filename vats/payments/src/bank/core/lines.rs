//! Commits. Each is a line of the bank's own ledger, also one that a recovery gives back.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, Direction, Ends, Entry, LONGEST, Name, State, Terms, details::parse_reference, feed::Booking,
    paying,
};
use crate::{SLICE_ROWS, bank::Bank, digest};

/// As much of a settlement's line as is needed here.
#[derive(Clone, Copy)]
pub(in crate::bank) struct Booked<'a> {
    pub id: &'a str,
    pub at: Option<Time>,
    /// If a recovery wrote it, perhaps out of its order: the earliest and the latest time that it can first have had.
    pub recovered: Option<(Time, Time)>,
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

    /// What it shares with the lines of its settlement's other legs, and with no others.
    fn digest(&self) -> u64 {
        let Self { id, escrow, other, .. } = self;
        let (ledger, account) = other.unwrap_or_default();
        digest(&format!("{id}\n{}\n{ledger}\n{account}\n{}", escrow.unwrap_or_default(), self.amount < 0))
    }
}

/// Of the lines that can claim one offer's key, the first, if a recovery wrote it: the earliest time that it can have had, and its digest.
pub(super) type Claim = (Time, u64);

/// How many lines have had each digest, if several may. A settlement's legs part if their ledger has two names at its escrow.
#[section]
#[derive(Default)]
pub(super) struct Counts {
    #[map(name = "line_counts")]
    counts: Map<u64, u32>,
    /// By the time of the first.
    #[map(name = "counted_lines")]
    times: Map<(Time, u64), ()>,
}

impl Counts {
    /// Returns how many came before this one, which is at least `known`.
    fn add(&mut self, digest: u64, known: u32) -> u32 {
        let earlier = self.counts.get(&digest);
        earlier.is_none().then(|| self.times.insert(&(now(), digest), &()));
        let earlier = earlier.unwrap_or(0).max(known);
        self.counts.insert(&digest, &(earlier + 1));
        earlier
    }

    /// Each is kept a day longer than its rows, for a leg that is late. Returns whether there was nothing to delete.
    pub fn prune(&mut self, before: Time) -> bool {
        let old = self.times.iter().take_while(|((time, _), ())| *time + 24 * LONGEST < before);
        let old = Vec::from_iter(old.take(page_of(SLICE_ROWS)).map(|it| it.0));
        self.counts.set_many(old.iter().map(|it| (it.1, None::<u32>)));
        self.times.set_many(old.iter().map(|it| (it, None::<()>)));
        old.is_empty()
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
            let claims = line.amount > 0 && line.has_details();
            let may_be_passed = line.recovered.filter(|_| claims && self.has_earlier_keys());
            paid.claim = may_be_passed.map(|(earliest, _)| (earliest, line.digest()));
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
                    paid.offer_bank = Some(open.bank).filter(|it| paid.details.is_some() && *it != paid.bank);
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
                    let shared = line.digest();
                    *last = (shared, if last.0 == shared { last.1 + 1 } else { 0 });
                    let last = *last;
                    booking.earlier_legs = last.1;
                    let alike = digest(line.id) ^ name.2;
                    // A restore may bring such lines in another order, and another one then takes the offer's key.
                    let (shared, count) = match () {
                        () if claims && self.has_earlier_keys() => self.pass(&name, line).unwrap_or(last),
                        () if claims => (alike, self.counts.add(alike, 0)),
                        () if line.legs > Some(2) => (shared, self.counts.add(shared, last.1)),
                        () => last,
                    };
                    plain = Some((shared.wrapping_add(count.into()), line.reference.map(str::to_owned)));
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

    /// Whether the core is older than this code. It then has keys from a bank that gave an offer's to the first line that claimed it,
    /// and to each other line its own digest. A restore can bring that code back, so this is for good.
    fn has_earlier_keys(&self) -> bool {
        self.upgraded != Some(Time(0))
    }

    /// If the line that took the offer's key was surely written after this one, they change places: returns that one's digest.
    fn pass(&mut self, name: &Name, line: &Booked) -> Option<(u64, u32)> {
        let ((earliest, latest), mut entry) = (line.recovered?, self.entries.get(name)?);
        let (_, digest) = entry.claim.replace((earliest, line.digest())).filter(|it| latest < it.0)?;
        self.entries.insert(name, &entry);
        Some((digest, 0))
    }

    fn keep_commit(&mut self, name: &Name, paid: &mut Entry, ends: &mut Ends) {
        // Any settlement can have such a reference, and a bank that has lost nothing has had every true one's details.
        paid.is_given_up = paid.details.is_none() && !self.may_have_lost(paid.terms.deadline);
        ends.add(name, paid, State::Committed, None);
        self.entries.insert(name, paid);
    }
}
