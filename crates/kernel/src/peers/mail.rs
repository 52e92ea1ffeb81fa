//! What the pairs do with their [mail](crate::mail).

use vatkeep_wire::{Entry, Question};

use super::PairStep;
use crate::{
    mail::{FollowUp, ToPairs},
    state::{Message, SequelStage},
};

impl PairStep<'_> {
    #[inline]
    pub(crate) fn take_mail(&mut self, mail: &ToPairs) {
        match *mail {
            ToPairs::Call(ref call) => self.append_call(call),
            ToPairs::CallGrant(ref call) => self.append_grant_call(call),
            ToPairs::Resolve { pair, question, owner, ref outcome } => {
                self.send_value_of(pair, question, Some(owner), outcome)
            }
            ToPairs::Return { pair, number, ref outcome } => {
                if let Some(object) = outcome.as_ref().ok().and_then(Message::as_reference) {
                    self.add_answer(pair, Question::Result(number), object);
                }
                self.send_resolution(pair, Question::Result(number), outcome);
            }
            ToPairs::Owe { pair, number, result } => self.add_answer(pair, Question::Result(number), result),
            ToPairs::Failed { pair, receipt, ref method, ref error } => {
                _ = self.send(pair, &Entry::Failed { receipt, method, error: (**error).clone() })
            }
            ToPairs::Open(import, id) => self.ask_to_open(import.pair, import.export, id),
            ToPairs::Finish(pair, question) => _ = self.send(pair, &Entry::Finish(question)),
            ToPairs::Audit(pair, id) => self.audit_pair(pair, id),
            ToPairs::Decided(pair) => self.pair_mut(pair).row.awaited -= 1,
            ToPairs::MayHaveLeft(pair) => {
                let row = &mut self.pair_mut(pair).row;
                row.left = row.left.max(row.sent + 1);
            }
            ToPairs::Overdraw(pair, vat, load) => self.overdraw(pair, vat, load),
            ToPairs::Surcharge(pair, entries) => {
                self.peers.add_surcharge(pair, entries, self.limits, self.db)
            }
            // Only a peer that has entries waiting is sure to be dialled.
            ToPairs::Dial(pair) if self.peers[pair].outbox().entries == 0 => {
                _ = self.send(pair, &Entry::Ping)
            }
            ToPairs::Dial(_) => {}
            ToPairs::Gone(id, code) => self.announce_gone(id, code),
            ToPairs::DropImport(id, import) => self.drop_import(id, import),
            ToPairs::DropStray(id) => self.forget_stray(id),
            ToPairs::DropRelay(id, ref relay) => self.forget_relay(id, Some(relay)),
            ToPairs::Collector(pair, ref entry) => _ = self.send(pair, entry),
            ToPairs::Meet { party, source } => _ = self.pair_with(party, source),
            ToPairs::Disown(id) => self.disown_promise(id),
            ToPairs::EndSequels => {
                self.send_stored_sequels(SequelStage::Sent);
                if !self.db.sequels.is_empty() {
                    self.follow_up(FollowUp::Sequels);
                }
            }
        }
    }
}
