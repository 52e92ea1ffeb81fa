//! The listing of undecided holds, one for each leg.

use vatkeep_sdk::prelude::*;

use super::{Ledger, TryName, records::Held};
use crate::{
    Cursor, Page, SLICE_ROWS,
    wire::{Move, Unended},
};

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct OpenHold {
    pub hold: u64,
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub since: Time,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escrow: Option<String>,
    pub escrow_lost: bool,
    /// How many legs its settlement has, if its escrow said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub legs: Option<u32>,
}

/// A try, and the last of its holds that a page had.
fn parse(cursor: &str) -> Option<(TryName, u64)> {
    let mut parts = cursor.split('-');
    Some(((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?), parts.next()?.parse().ok()?))
}

fn as_payment(held: &Held) -> Option<Unended> {
    let share = held.share.whole();
    let &Move { account, amount, .. } = share.debits().next().filter(|_| share.leg_count == 2)?;
    let (id, amount) = (share.id.into(), amount.checked_neg()?);
    Some(Unended { id, account, payee: share.payee?, amount, reference: share.reference })
}

impl Ledger {
    /// Those of escrows before version 0.6 come first.
    pub(super) fn list_holds(
        &self,
        after: Option<Cursor>,
        limit: Option<usize>,
    ) -> Result<Page<OpenHold, Cursor>> {
        let (earlier, after) = match after.unwrap_or(Cursor::Number(0)) {
            Cursor::Number(number) => (number, ((0, 0), 0)),
            Cursor::Text(text) => (u64::MAX, parse(&text).ok_or("this cursor is not the `next` of a page")?),
        };
        let earlier = self.earlier.holds.iter_after(Some(&earlier));
        let earlier = earlier.map(|(number, hold)| (Cursor::Number(number), self.show_hold(number, hold)));
        let later = self.tries.holds_from(after.0).flat_map(|(name, held)| {
            let holds = self.show_try(name, held).filter(move |it| (name, it.hold) > after);
            holds.map(move |it| (Cursor::Text(format!("{}-{}-{}", name.0, name.1, it.hold)), it))
        });
        Ok(Page::of(earlier.chain(later), limit, |_, hold| Some(hold)))
    }

    /// Later holds take no room in a page, so the listing ends however fast they come.
    pub(super) fn list_unended(&mut self, after: Option<TryName>) -> Page<Unended, TryName> {
        if after.is_none() {
            self.tries.last_surveyed.insert(&0, &self.counts.reserved);
        }
        let (last, mut room) = (self.tries.last_surveyed.get(&0).unwrap_or(u64::MAX), page_of(SLICE_ROWS));
        let mut holds =
            self.tries.holds_from(after.unwrap_or_default()).filter(|(name, _)| Some(*name) != after);
        let (mut rows, mut next) = (Vec::new(), None);
        for (name, held) in holds.by_ref().sliced() {
            next = Some(name);
            if held.first <= last {
                rows.extend(as_payment(&held));
                room -= 1;
                if room == 0 {
                    break;
                }
            }
        }
        Page { rows, next: next.filter(|_| holds.next().is_some()), more: None }
    }

    fn show_try(
        &self,
        name: TryName,
        Held { share, since, first, .. }: Held,
    ) -> impl Iterator<Item = OpenHold> {
        let connection = self.connections.get(&self.connections.tie_of(name.0));
        let escrow = connection.and_then(|it| self.escrow_names.name(it.escrow));
        let escrow_lost = self.recovery.is_orphaned(name.0);
        let (legs, id) = (Some(share.whole().leg_count), String::from(share.id));
        (first..).zip(share.moves).map(move |(hold, Move { leg, account, amount })| {
            let (id, escrow) = (id.clone(), escrow.clone());
            OpenHold { hold, id, leg, account, amount, since, escrow, escrow_lost, legs }
        })
    }
}
