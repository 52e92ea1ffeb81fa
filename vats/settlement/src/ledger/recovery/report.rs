//! What a ledger has of one escrow's tries.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::ledger::Record;

use crate::{
    ledger::{
        ConnectionNo, Ledger, Tries, TryName,
        tries::{Ended, Held, first_ended},
    },
    packing::unpack,
    resync::{Dates, PAGE_BYTES, PAGE_LEGS, Reported, Said, pack_page, weight},
};

const TOO_OLD: &str = "it has pruned settlements that this escrow lacks; restore a newer backup";

type Rows = Map<TryName, Bytes>;

fn rows_of(rows: &Rows, connection: ConnectionNo, from: u64) -> impl Iterator<Item = (TryName, Bytes)> {
    rows.iter_from(&(connection, from)).take_while(move |(name, _)| name.0 == connection)
}

fn held(((_, number), row): (TryName, Bytes)) -> Reported {
    let Held { share, .. } = unpack(&row);
    Reported { number, said: Said::Held, id: share.id, sealed: share.sealed }
}

fn ended(((_, number), row): (TryName, Bytes)) -> Reported {
    let Ended { share, end, tag, .. } = unpack(&row);
    let said = tag.map_or(Said::Declined, |tag| Said::Ended(end, tag));
    Reported { number, said, id: share.id, sealed: share.sealed }
}

impl Tries {
    pub fn holds_of(&self, connection: ConnectionNo, from: u64) -> impl Iterator<Item = (TryName, Bytes)> {
        rows_of(&self.held, connection, from)
    }

    /// No more than one crank can end.
    pub fn page_of_holds(&self, connection: ConnectionNo, after: u64) -> Vec<u64> {
        let mut legs = 0;
        let take = |((_, number), row): (TryName, Bytes)| {
            let has_room = legs < PAGE_LEGS;
            legs += weight(unpack::<Held>(&row).share.moves.len(), row.len());
            has_room.then_some(number)
        };
        self.holds_of(connection, after.saturating_add(1)).map_while(take).collect()
    }

    /// A map is read only forwards, and to store this would cost every batch a write. So it is found by halving.
    pub fn last_try(&self, connection: ConnectionNo) -> u64 {
        let mut last = self.forgotten.get(&connection).unwrap_or(0);
        for rows in [&self.ended, &self.held] {
            let (mut from, mut most) = (last.saturating_add(1), u64::MAX);
            while last < most {
                match rows_of(rows, connection, from).next() {
                    Some(((_, number), _)) => last = number,
                    None => most = from - 1,
                }
                from = most - (most - last) / 2;
            }
        }
        last
    }
}

impl Ledger {
    pub(super) fn report_about(&self, connection: ConnectionNo, numbers: &[u64]) -> Result<Bytes> {
        ensure!(numbers.len() <= PAGE_LEGS, "ask about at most {PAGE_LEGS} tries");
        let forgotten = self.tries.forgotten.get(&connection).unwrap_or(0);
        let find = |&number: &u64| {
            let row = |rows: &Rows| rows.get(&(connection, number)).map(|row| ((connection, number), row));
            match row(&self.tries.held).map(held).or_else(|| row(&self.tries.ended).map(ended)) {
                Some(found) => Some(Ok(Reported { sealed: Bytes::new(), ..found })),
                None => (number <= forgotten).then_some(Err(TOO_OLD)),
            }
        };
        Ok(self.pack_report(connection, numbers.iter().filter_map(find).collect::<Result<_, _>>()?))
    }

    pub(super) fn facts_about(&self, connection: ConnectionNo, numbers: &[u64]) -> Result<Bytes> {
        ensure!(numbers.len() <= PAGE_LEGS, "ask about at most {PAGE_LEGS} tries");
        let find = |name: TryName| {
            Some(ended((name, self.tries.ended.get(&name).or_else(|| self.tries.deal_facts.get(&name))?)))
        };
        let found = numbers.iter().filter_map(|&number| find((connection, number)));
        Ok(self.pack_report(connection, found.map(|it| Reported { sealed: Bytes::new(), ..it }).collect()))
    }

    /// Returns how far it has come, and a page. One that ends for its size has at least one try.
    pub(super) fn report_after(&self, connection: ConnectionNo, after: u64) -> Result<(u64, Bytes)> {
        ensure!(self.tries.forgotten.get(&connection).unwrap_or(0) <= after, "{TOO_OLD}");
        let (from, mut bytes) = (after.saturating_add(1), 0);
        let mut holds = self.tries.holds_of(connection, from).peekable();
        let mut ends = rows_of(&self.tries.ended, connection, from).peekable();
        let next = || {
            let hold = holds.next_if(|(name, _)| ends.peek().is_none_or(|(next, _)| name < next));
            let found = hold.map(held).or_else(|| ends.next().map(ended)).filter(|_| bytes < PAGE_BYTES);
            found.inspect(|it| bytes += it.sealed.len())
        };
        let page = Vec::from_iter(std::iter::from_fn(next).take(PAGE_LEGS));
        Ok((page.last().map_or(after, |it| it.number), self.pack_report(connection, page)))
    }

    fn pack_report(&self, connection: ConnectionNo, mut page: Vec<Reported>) -> Bytes {
        for it in page.iter_mut().filter(|it| matches!(it.said, Said::Held)) {
            let name = (connection, it.number);
            let is_screening = self.has_rare_rows && self.tries.unscreened.contains(&name);
            let record = if is_screening { Record::Screening } else { Record::Held };
            if record.reported(|| self.is_open() && self.has_lost_key(name)) == Record::Screening {
                it.said = Said::Unscreened;
            }
        }
        let date =
            |it: &Reported| Some((it.number, first_ended(&self.tries.ended.get(&(connection, it.number))?)));
        pack_page(&page, &Dates::from_iter(page.iter().filter_map(date)))
    }
}
