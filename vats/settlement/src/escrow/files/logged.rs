//! Files in the escrow's log. Ledgers keep only the items that have begun, so the log has them all, and the refusals, which
//! no ledger keeps. A file that it gives back is gone through again, and each item that had an outcome finds that.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{CHUNK_ITEMS, File, Header, Payment, PaymentFile, paying::Ending};
use crate::{
    Escrow,
    cause::Reason,
    escrow::Act,
    packing::{pack, unpack},
    party::{Party, Role, id_of},
};

const ACT_ITEMS: usize = 24 * CHUNK_ITEMS;

/// A teller's gift ID, and how often one with that had been revoked. The teller itself may be lost.
type Print = (u64, u32);

#[derive(Serialize, Deserialize)]
pub(crate) enum FileAct {
    /// One that `is_new` replaces any file of its ID, which had been pruned.
    Sent {
        payer: (String, u64),
        ledgers: Vec<String>,
        count: u32,
        timeout_ms: u64,
        tellers: Vec<Print>,
        pass: u32,
        is_new: bool,
    },
    Items(u32, Vec<Payment>),
    /// In this pass.
    Refused(u32, Reason, Vec<u32>),
}

/// How a file was last sent.
#[record(compact)]
#[derive(Clone, Default)]
pub(super) struct Sending {
    /// The payer's, and then the payees'.
    tellers: Vec<Print>,
    /// How often it has been sent to have its refused items tried again.
    pass: u32,
    /// Only the log had this sending, so the file's own references to tellers do not count.
    is_replayed: bool,
    /// This store has yet to end the pass before.
    is_behind: bool,
}

impl File {
    fn sending(&self) -> Sending {
        self.sending.get(&0).unwrap_or_default()
    }

    /// Those in a chunk.
    pub(super) fn replayed_refusals(&self, (first, last): (u32, u32)) -> Vec<(u32, Bytes)> {
        if self.refusals.iter().next().is_none() {
            return Vec::new();
        }
        let pass = self.sending().pass;
        let rows = self.refusals.iter_from(&(pass, first));
        rows.map_while(|(key, reason)| (key <= (pass, last)).then_some((key.1, reason))).collect()
    }

    /// Begins the pass that the log has, if the one before is done. Returns whether it did.
    pub(super) fn catch_up(&mut self) -> bool {
        let sending = self.sending();
        if !sending.is_behind || !self.status.done {
            return false;
        }
        self.sending.insert(&0, &Sending { is_behind: false, ..sending });
        self.begin_anew()
    }
}

impl Escrow {
    fn print(&self, print: u64) -> Print {
        (print, self.party().read(|party| party.revocations_of(print)))
    }

    /// For a file that the log has given back: whether each of its tellers still works.
    pub(super) fn replayed_tellers(&self, file: Ref<File>) -> Option<impl Fn(usize) -> bool> {
        let Sending { tellers, is_replayed, .. } = file.read(File::sending);
        is_replayed.then_some(move |place: usize| self.print(tellers[place].0) == tellers[place])
    }

    pub(super) fn log_sending(
        &self,
        file: Ref<File>,
        given: &PaymentFile,
        header: Header,
        is_new: bool,
        is_anew: bool,
    ) {
        let tellers = [&given.payer.ledger].into_iter().chain(&given.ledgers);
        let tellers = Vec::from_iter(tellers.map(|it| self.print(id_of(it.object().unwrap_or(*it)))));
        let before = file.read(File::sending);
        let (pass, has_changed) = (before.pass + u32::from(is_anew), is_anew || tellers != before.tellers);
        let sending = Sending { tellers: tellers.clone(), pass, is_replayed: false, ..before };
        file.update(|file| file.sending.insert(&0, &sending));
        if has_changed {
            let Header { payer, ledgers, count, timeout_ms } = header;
            let sent = FileAct::Sent { payer, ledgers, count, timeout_ms, tellers, pass, is_new };
            self.log(&Act::File(given.id.clone(), sent));
        }
    }

    pub(super) fn log_items(&self, id: &str, first: u32, items: &[Payment]) {
        for (first, items) in (first..).step_by(ACT_ITEMS).zip(items.chunks(ACT_ITEMS)) {
            self.log(&Act::File(id.to_owned(), FileAct::Items(first, items.to_vec())));
        }
    }

    pub(super) fn log_refusals(&self, file: Ref<File>, ends: &[(u32, Ending)]) {
        let refusals = Vec::from_iter(ends.iter().filter_map(|(item, end)| Some((*item, end.refusal()?))));
        for alike in refusals.chunk_by(|one, other| one.1 == other.1) {
            let (id, pass) = file.read(|file| (file.status.id.clone(), file.sending().pass));
            let items = alike.iter().map(|(item, _)| *item).collect();
            self.log(&Act::File(id, FileAct::Refused(pass, alike[0].1.clone(), items)));
        }
    }

    /// While a ledger has yet to report, an item that would be refused may have been paid.
    pub(super) fn may_end(&self, end: &Ending) -> bool {
        end.refusal().is_none() || self.party().read(Party::is_whole)
    }

    /// Returns about how many rows that took. Items that follow none in this store are left to be sent again.
    pub(in crate::escrow) fn replay_file(&mut self, id: &str, act: FileAct) -> usize {
        let (this, known) = (self.this(), self.files.by_id.get(id));
        match (act, known) {
            (FileAct::Sent { payer, ledgers, count, timeout_ms, tellers, pass, is_new }, _) => {
                let header = Header { payer, ledgers, count, timeout_ms };
                let is_same =
                    |file: &Ref<File>| !is_new && file.read(|it| it.header.get(&0)) == Some(header.clone());
                let file =
                    known.filter(is_same).unwrap_or_else(|| self.open_file(id, &header, self.witness.cast()));
                file.update(|it| {
                    let before = it.sending();
                    let is_behind = before.is_behind || pass > before.pass;
                    it.sending.insert(
                        &0,
                        &Sending { tellers: tellers.clone(), pass, is_replayed: true, is_behind },
                    );
                    if it.catch_up() {
                        it.go_on(this, file);
                    }
                });
                1
            }
            (FileAct::Items(first, items), Some(file)) => {
                file.update(|it| _ = it.receive(first, &items).map(|()| it.go_on(this, file)));
                items.len().div_ceil(CHUNK_ITEMS)
            }
            (FileAct::Refused(pass, reason, items), Some(file)) => {
                let reason = pack(&reason);
                file.update(|it| items.iter().for_each(|item| it.refusals.insert(&(pass, *item), &reason)));
                items.len()
            }
            (_, None) => 1,
        }
    }
}

pub(super) fn replayed_refusal(refusals: &[(u32, Bytes)], item: u32) -> Option<Ending> {
    refusals.iter().find(|(its, _)| *its == item).map(|(_, reason)| Ending::Refused(unpack(reason)))
}
