//! What a ledger has of one escrow's tries.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::ledger::Record;

use crate::{
    ledger::{
        ConnectionNo, Ledger, Tries, TryName,
        records::{Ended, Held, Kept},
    },
    resync::{Dated, Dates, PAGE_BYTES, PAGE_LEGS, Reported, Said, pack_page, weight},
    wire::End,
};

const TOO_OLD: &str = "it has pruned settlements that this escrow lacks; restore a newer backup";

/// The legs, at all ledgers, of a page's tries. Its escrow may have to judge each.
const PAGE_WIDTH: u64 = crate::wire::MAX_LEGS as u64;

/// With its date, if it has ended.
type Told = (Reported, Option<Dated>);

fn tell(number: u64, kept: Kept) -> Told {
    let (said, dated, share) = match kept {
        Kept::Held(held) => (Said::Held, None, held.share),
        // No escrow takes this tag for its own.
        Kept::Ended(it) if it.is_repeat() => (Said::Ended(it.end, [0; _]), None, it.share),
        Kept::Ended(it) => {
            (it.tag.map_or(Said::Declined, |tag| Said::Ended(it.end, tag)), Some(it.first_ended()), it.share)
        }
    };
    (Reported { number, said, sealed: share.whole().sealed, id: share.id }, dated)
}

fn without_terms((reported, dated): Told) -> Told {
    (Reported { sealed: Bytes::new(), ..reported }, dated)
}

impl Tries {
    /// No more than one crank can end.
    pub fn page_of_holds(&self, connection: ConnectionNo, after: u64) -> Vec<u64> {
        let mut legs = 0;
        let take = |((_, number), Held { share, .. }): (TryName, Held)| {
            let has_room = legs < page_of(PAGE_LEGS);
            legs += weight(share.moves.len(), share.bytes().len());
            has_room.then_some(number)
        };
        self.holds_of(connection, after.saturating_add(1)).sliced().map_while(take).collect()
    }
}

impl Ledger {
    pub(super) fn report_about(&self, connection: ConnectionNo, numbers: &[u64]) -> Result<Bytes> {
        ensure!(numbers.len() <= PAGE_LEGS, "ask about at most {PAGE_LEGS} tries");
        let forgotten = self.tries.last_forgotten(connection);
        let find = |&number: &u64| match self.tries.find((connection, number)) {
            Some(kept) => Some(Ok(without_terms(tell(number, kept)))),
            None => (number <= forgotten).then_some(Err(TOO_OLD)),
        };
        Ok(self.pack_report(connection, numbers.iter().filter_map(find).collect::<Result<_, _>>()?))
    }

    pub(super) fn facts_about(&self, connection: ConnectionNo, numbers: &[u64]) -> Result<Bytes> {
        ensure!(numbers.len() <= PAGE_LEGS, "ask about at most {PAGE_LEGS} tries");
        let find = |&number: &u64| {
            let (fact, is_kept) = self.tries.fact((connection, number))?;
            let (reported, dated) = without_terms(tell(number, Kept::Ended(fact)));
            Some((reported, dated.filter(|_| is_kept)))
        };
        Ok(self.pack_report(connection, numbers.iter().filter_map(find).collect()))
    }

    /// Returns how far it has come, and a page. One that ends for its size has at least one try.
    pub(super) fn report_after(&self, connection: ConnectionNo, after: u64) -> Result<(u64, Bytes)> {
        ensure!(self.tries.last_forgotten(connection) <= after, "{TOO_OLD}");
        Ok(self.kept_after(connection, after))
    }

    /// The same, though it may have pruned some.
    pub(super) fn kept_after(&self, connection: ConnectionNo, after: u64) -> (u64, Bytes) {
        let (mut bytes, mut legs) = (0, 0);
        let take = |(number, kept): (u64, Kept)| {
            let has_room = bytes < PAGE_BYTES && legs < PAGE_WIDTH;
            let (Kept::Held(Held { share, .. }) | Kept::Ended(Ended { share, .. })) = &kept;
            legs += u64::from(share.leg_count());
            has_room.then(|| tell(number, kept)).inspect(|(it, _)| bytes += it.sealed.len())
        };
        let all = self.tries.all_from((connection, after.saturating_add(1)));
        let page = Vec::from_iter(all.take(PAGE_LEGS).sliced().map_while(take));
        (page.last().map_or(after, |it| it.0.number), self.pack_report(connection, page))
    }

    fn pack_report(&self, connection: ConnectionNo, page: Vec<Told>) -> Bytes {
        let dates = Dates::from_iter(page.iter().filter_map(|(it, dated)| Some((it.number, (*dated)?))));
        let mut page = Vec::from_iter(page.into_iter().map(|(it, _)| it));
        for it in page.iter_mut().filter(|it| matches!(it.said, Said::Held)) {
            let name = (connection, it.number);
            let is_screening = self.has_rare_rows && self.tries.unscreened.contains(&name);
            let record = if is_screening { Record::Screening } else { Record::Held };
            if record.reported(|| self.is_open() && self.has_lost_key(name)) == Record::Screening {
                it.said = Said::Unscreened;
            }
        }
        let unpaid = page.iter().filter(|it| matches!(it.said, Said::Ended(End::Refunded | End::Dropped, _)));
        let explain = |it: &Reported| Some((it.number, self.tries.grounds((connection, it.number))?));
        pack_page(&page, &dates, &unpaid.filter_map(explain).collect())
    }
}
