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

    pub(super) fn list_unended(&self, after: Option<TryName>) -> Page<Unended, TryName> {
        let holds = self.tries.holds_from(after.unwrap_or_default()).filter(|(name, _)| Some(*name) != after);
        Page::of(holds, Some(SLICE_ROWS), |_, held| {
            let share = held.share.whole();
            let &Move { account, amount, .. } = share.debits().next().filter(|_| share.leg_count == 2)?;
            let (id, amount) = (share.id.into(), amount.checked_neg()?);
            Some(Unended { id, account, payee: share.payee?, amount, reference: share.reference })
        })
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
