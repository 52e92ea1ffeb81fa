//! What a book says of settlements from before version 0.6 that the ledger is not to apply. They have no numbers, so it goes
//! by its marks, and by whether its store can lack any.

use vatkeep_sdk::prelude::*;

use super::EarlierRows;
use crate::{
    ledger::{Connection, Earlier, Ledger, share::PackedShare, tries::Session},
    resync::Listing,
    wire::{End, Move, Share},
};

impl EarlierRows {
    /// For a connection with this gap. An escrow that has had a try had been upgraded by then.
    pub fn since_at(&self, gap: Option<u64>) -> Time {
        if gap == Some(0) { self.since.get(&0).unwrap_or(Time(0)) } else { Time::NEVER }
    }

    pub fn may_lack(&self, connection: &Connection) -> bool {
        self.since_at(connection.gap) != Time::NEVER
    }
}

impl Ledger {
    /// Why the book cannot go on.
    pub(in crate::ledger) fn lack_of_listed(
        &self,
        connection: &Connection,
        share: &Share,
        listing: Listing,
    ) -> Option<String> {
        let is_unknown = |leg: &Move| self.earlier_leg(connection.escrow, &share.id, leg).is_none();
        match listing {
            _ if !self.earlier.may_lack(connection) || !share.moves.iter().any(is_unknown) => None,
            Listing::Committed => None,
            Listing::Pruned => Some(crate::resync::TOO_OLD_LEDGER.to_owned()),
            Listing::Funded { .. } => Some(format!("it waits for `{}` to be decided", share.id)),
        }
    }

    /// Returns whether it ended a hold.
    pub(in crate::ledger) fn take_listed(
        &mut self,
        session: &mut Session,
        mut share: Share,
        listing: Listing,
    ) -> Result<bool> {
        self.check_marked().and_then(|()| PackedShare::of(&share))?;
        let (escrow, mut holds) = (session.connection.escrow, Vec::new());
        for leg in std::mem::take(&mut share.moves) {
            match self.earlier_leg(escrow, &share.id, &leg) {
                Some(Earlier::Held(hold)) => {
                    holds.push(hold);
                    share.moves.push(leg);
                }
                None if self.earlier.may_lack(&session.connection) => self.recovery.list_conflict(&format!(
                    "the escrow {} has commits that are older than this ledger's first line, which were not applied",
                    self.escrow_names.name(escrow).unwrap_or_default()
                )),
                _ => {}
            }
        }
        match listing {
            Listing::Funded { is_sound } => {
                holds
                    .iter()
                    .for_each(|hold| _ = self.earlier.holds.update(hold, |it| it.is_orphan &= !is_sound));
                Ok(false)
            }
            _ if holds.is_empty() => Ok(false),
            _ => self.put_back_earlier(session, &share, End::Committed),
        }
    }
}
