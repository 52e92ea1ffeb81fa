//! The part of a book that is from before version 0.6. No number says which of those settlements a ledger has, so it is
//! offered all that are kept, and applies only those since the time that it has named.

use vatkeep_sdk::prelude::*;

use super::Earlier;
use crate::{
    Decision,
    escrow::{
        Escrow, Label,
        recovery::{Place, page},
    },
    packing::{pack, unpack},
    resync::{Booked, Listing, PAGE_LEGS},
    wire::End,
};

/// Whether a ledger may lack what was submitted then. One of version 0.6 names no time, and version 0.3 noted none.
fn may_lack(since: Option<Time>, submitted: Option<Time>) -> bool {
    since.is_none_or(|since| since != Time::NEVER && submitted.is_none_or(|at| at >= since))
}

impl Earlier {
    /// Whether a ledger with this gap may have lost the refunds that it was told of after the upgrade.
    pub fn has_records_after(&self, gap: u64) -> bool {
        self.records.iter_after(Some(&gap)).next().is_some()
    }
}

impl Escrow {
    pub(in crate::escrow) fn forget_record(&mut self, number: u64) {
        let committed =
            self.earlier.numbered(number).filter(|record| record.decision() == Some(Decision::Commit));
        self.earlier.records.remove(&number);
        let Some(record) = committed else { return };
        for (label, share) in self.shares_of(&record) {
            if let Label::Connected(ledger) = label {
                self.earlier.pruned_records.insert(&ledger, &(record.at, pack(&share)));
            }
        }
    }

    pub(in crate::escrow) fn page_of_earlier(
        &self,
        ledger: &str,
        place: Place,
        since: Option<Time>,
    ) -> Result<(Option<Bytes>, Option<Place>)> {
        let (label, mut entries, mut scanned) = (Label::Connected(ledger.to_owned()), Vec::new(), 0);
        let is_lacking = |submitted| place.gap == 0 && may_lack(since, submitted);
        if let Some((_, share)) =
            self.earlier.pruned_records.get(ledger).filter(|it| place.after == 0 && is_lacking(it.0))
        {
            ensure!(since.is_some(), "it has pruned settlements of version 0.5; upgrade this ledger");
            entries.push(Booked::Listed(unpack(&share), Listing::Pruned));
        }
        for (number, _) in self.earlier.records.iter_after(Some(&place.after)) {
            let record = self.earlier.numbered(number).expect("it was just listed");
            let (mut shares, decision) = (self.shares_of(&record), record.decision());
            for (label, share) in &shares {
                scanned += share.moves.len();
                if let (Label::Direct(unplaced), Some(Decision::Commit)) = (label, decision) {
                    ensure!(
                        !is_lacking(record.at),
                        "it cannot tell whether `{}` was paid here; call its `identify` with {unplaced} and that ledger's name",
                        share.id
                    );
                }
            }
            match (shares.remove(&label), decision) {
                (None, _) => {}
                (Some(share), Some(Decision::Commit)) if may_lack(since, record.at) => {
                    entries.push(Booked::Earlier { share, end: End::Committed })
                }
                (Some(share), Some(Decision::Commit)) => {
                    entries.push(Booked::Listed(share, Listing::Committed))
                }
                (Some(share), Some(Decision::Release)) => {
                    entries.push(Booked::Earlier { share: share.clone(), end: End::Dropped });
                    entries.extend(record.is_refunded().then_some(Booked::Keys(number, share)));
                }
                (Some(_), None) if record.closed => {}
                (Some(share), None) => {
                    let Some(deal) = self.earlier.waiting.get(&number).filter(|_| since.is_some()) else {
                        bail!("it waits for `{}` to be decided", share.id)
                    };
                    entries.push(Booked::Listed(
                        share,
                        Listing::Funded { is_sound: deal.history == incarnation() },
                    ));
                }
            }
            if scanned >= PAGE_LEGS {
                return Ok((page(&entries), Some(place.following(number))));
            }
        }
        Ok((page(&entries), Some(self.start_of_book(ledger, place.gap, false))))
    }
}
