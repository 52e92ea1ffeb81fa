//! A ledger is closed from a restore until it has been put right, since money that a lost leg spent could be spent again.

use vatkeep_sdk::prelude::*;

use super::{EscrowNo, Ledger};

/// More cannot be noted in the crank of an upgrade.
const MOST_ESCROWS: usize = 1000;

const CLOSED: Alarm = Alarm::new(
    "closed_ledger",
    "The ledger started on a backup or a moved store, or may have taken another's place, and declines every leg. Put back \
     whatever it has lost, as docs/operations.md shows, and then call `reopen`.",
);

const DATA: &str = "closed";

pub(super) fn refusal() -> Error {
    for_now("the ledger was restored or replaced, and its operator has not called `reopen`".to_owned())
}

pub(super) fn for_now(refusal: String) -> Error {
    Error::new(refusal).with_data(&DATA)
}

/// Whether a reserve was declined only for now. A ledger before version 0.5 cannot read one until it is upgraded.
pub(crate) fn is_closed(refusal: &Error) -> bool {
    refusal.data::<String>().is_some_and(|data| data == DATA)
        || found_no_room(refusal)
        || refusal.code() == Some(Code::BadArguments)
}

/// Whether a ledger of version 0.5 put a reserve off, and then met backpressure. It has made no hold.
pub(crate) fn found_no_room(refusal: &Error) -> bool {
    refusal.effect() == Some(Effect::Ran) && refusal.code().is_some_and(Code::is_backpressure)
}

impl Ledger {
    /// For a ledger that has kept no note of its history: a new one, or one of version 0.3.
    pub(super) fn first_open_in() -> u64 {
        if vatkeep_sdk::kernel_may_have_lost_state() { 0 } else { incarnation() }
    }

    /// Code before version 0.5 kept no note of which escrows have greeted it since it closed, so each must do that again.
    pub(super) fn await_every_escrow(&mut self) {
        if !self.is_open() && self.deployed.iter().next().is_none() {
            (1..=self.counts.named_escrows).take(MOST_ESCROWS).for_each(|it| self.note_readiness(it, false));
        }
    }

    pub(super) fn is_open(&self) -> bool {
        self.counts.open_in == incarnation()
    }

    pub(super) fn set_closure_alarm(&self) {
        if self.is_open() { CLOSED.raise_on_restore("ledger") } else { CLOSED.raise("ledger") }
    }

    /// Code before version 0.5 neither said nor noted under which name.
    pub(super) fn was_connected(&self, escrow: &str, alias: &str) -> bool {
        self.escrow_numbers.get(escrow).is_some_and(|escrow| {
            self.predates_keys() && !self.deployed.contains(&0)
                || [alias, ""].iter().any(|&it| self.aliases.contains(&(escrow, it.to_owned())))
        })
    }

    /// Whether the escrow has connected it with version 0.5 or later.
    pub(super) fn is_connected_to(&self, escrow: EscrowNo) -> bool {
        self.aliases
            .iter_after(Some(&(escrow, String::new())))
            .next()
            .is_some_and(|((its, _), ())| its == escrow)
    }

    /// For a ledger that takes the place of one that was lost at another kernel. One that is in use is left open, since any
    /// holder of a mandate can bring this about.
    pub(super) fn close_if_new(&mut self) {
        if self.counts.reserved == 0 && !self.reopened_in.contains(&incarnation()) {
            self.counts.open_in = 0;
            self.set_closure_alarm();
        }
    }

    pub(super) fn note_readiness(&mut self, escrow: EscrowNo, is_ready: bool) {
        if is_ready {
            self.unready.remove(&escrow);
        } else if !self.is_open() {
            self.unready.insert(&escrow, &incarnation());
        }
    }

    /// Those that must be made again before it reopens. Until then an escrow may have payments and refunds that the
    /// ledger lacks, and believes in holds that are lost.
    fn connections_to_renew(&self) -> impl Iterator<Item = (EscrowNo, String)> {
        // A restore that keeps the incarnation has lost nothing that a peer saw, and breaks no witness.
        let is_whole = !self.cut_off_in.contains(&incarnation()) && self.escrows.iter().next().is_some();
        (!self.is_open() && !is_whole)
            .then(|| self.aliases.iter())
            .into_iter()
            .flatten()
            .map(|(connection, ())| connection)
    }

    fn has_lapsed(&self, connection: &(EscrowNo, String)) -> bool {
        !connection.1.is_empty() && self.greeted_in.get(connection) != Some(incarnation())
    }

    pub(super) fn forget_lapsed_connections(&mut self) {
        let lapsed: Vec<_> =
            self.connections_to_renew().take(MOST_ESCROWS).filter(|it| self.has_lapsed(it)).collect();
        lapsed.iter().for_each(|connection| _ = self.aliases.remove(connection));
    }

    pub(super) fn check_escrows_are_ready(&self) -> Result<()> {
        if let Some((escrow, alias)) = self.connections_to_renew().find(|it| self.has_lapsed(it)) {
            bail!(
                "the escrow `{}` may have paid or refunded what this ledger has lost. Have it `connect` this ledger again as \
                 `{alias}`, and put back its legs. If it is gone for good, check the statements and call `force_reopen`",
                self.escrow_name(escrow).unwrap_or_default()
            );
        }
        match self.unready.iter().find(|(_, history)| *history == incarnation() && !self.is_open()) {
            Some((escrow, _)) => bail!(
                "the escrow `{}` cannot list every leg that this ledger may have lost. If this ledger was \
                 upgraded since its `connect`, begin the steps again. Otherwise check the statements, and call its `reconciled`. If it is gone for \
                 good, call `force_reopen`",
                self.escrow_name(escrow).unwrap_or_default()
            ),
            None => Ok(()),
        }
    }
}
