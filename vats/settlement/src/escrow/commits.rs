//! The commits among the outcomes, as the vat beside the escrow reads them. That stores these bytes, so their layout may never
//! change. Each is packed as a tuple of its outcome's number, its try's, when it was submitted, its ID, the account whose own ID that
//! is, and what it adds to each ledger. One that another escrow had paid is left out.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Label, Outcome, tries::Near};
use crate::{
    Cursor, Side,
    feed::Packed,
    packing::{append, put_bytes, put_count, put_number, put_option, put_side},
};

const OUTCOMES_PER_ITEM: u64 = 16;

fn put_commit<'a>(
    row: &mut Vec<u8>,
    (number, attempt, submitted): (u64, Option<u64>, Option<Time>),
    (id, payer): (&str, Option<Side>),
    shares: impl ExactSizeIterator<Item = (&'a String, i128)>,
) {
    put_number(row, number);
    put_option(row, attempt, put_number);
    put_option(row, submitted, |row, at| put_number(row, at.0));
    put_bytes(row, id.as_bytes());
    put_option(row, payer.as_ref().map(|it| (it.ledger.as_bytes(), it.account)), put_side);
    put_count(row, shares.len());
    for (ledger, amount) in shares {
        put_bytes(row, ledger.as_bytes());
        append(row, &amount);
    }
}

impl Escrow {
    pub(super) fn pack_commits(&self, after: Option<&Cursor>, most: Option<usize>) -> Result<Packed> {
        let (feed, mut near, mut found) = (&self.outcomes.feed, Near::default(), Vec::with_capacity(1));
        let start = feed.start(&self.outcomes, after)?;
        let (mut rows, mut last, mut weight) = (Vec::new(), start, 0);
        let mut outcomes = self.outcomes.from(start + 1);
        let end = feed.last().min(start.saturating_add(most.map_or(u64::MAX, |most| most.max(1) as u64)));
        while last < end && Packed::has_room(&rows, weight) {
            let (settlement, _) = outcomes.next().expect("rows have no gaps");
            if last > start && !near.covers(settlement) && is_spent() {
                break;
            }
            last += 1;
            found.clear();
            if !self.tries.read(settlement, &mut near, &mut found) {
                weight += self.put_earlier(&mut rows, last, settlement);
                continue;
            }
            let attempt = &found[0].attempt;
            weight += u64::from(attempt.leg_count);
            if attempt.outcome() == Outcome::Committed && attempt.owner().is_none() {
                let shares = attempt.terms.parts.iter().map(|part| {
                    let keeper = if self.splits.has_any { &part.ledger } else { part.name() };
                    (keeper, part.moves.iter().map(|it| i128::from(it.amount)).sum())
                });
                let numbers = (last, Some(settlement), Some(attempt.terms.submitted));
                put_commit(&mut rows, numbers, (&String::from(attempt.id.clone()), attempt.payer()), shares);
            }
        }
        vatkeep_sdk::declare_items(weight.div_ceil(OUTCOMES_PER_ITEM) as usize);
        Ok(feed.packed(&self.outcomes, start..last, rows))
    }

    /// For a settlement from before version 0.6. Returns its weight.
    #[cold]
    fn put_earlier(&self, row: &mut Vec<u8>, number: u64, settlement: u64) -> u64 {
        let kept = self.look_up(settlement).expect("a settlement outlasts its outcome's row");
        let names = Vec::from_iter(kept.legs.iter().map(|leg| match &leg.ledger {
            Label::Connected(name) => name.clone(),
            Label::Direct(number) => format!("#{number}"),
        }));
        if kept.status.outcome == Outcome::Committed && kept.settled_by.is_none() && !names.is_empty() {
            let shares = names.iter().zip(&kept.legs).map(|(name, leg)| (name, leg.amount.into()));
            put_commit(row, (number, None, kept.submitted), (&kept.status.id, kept.status.payer), shares);
        }
        OUTCOMES_PER_ITEM + names.len() as u64
    }
}
