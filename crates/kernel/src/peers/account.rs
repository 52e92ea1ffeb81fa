//! What a member's entries leave here that no limit on sends refuses, and what happens to it past its bounds.
//!
//! | It leaves | Past the bound |
//! |---|---|
//! | Answers in its own outbox | Two of its entries are taken for each of ours that it acknowledges, and one once that has doubled the share. At twice the share in bytes, no long answer is made for it |
//! | Claims for a third kernel that is away | Its calls that would add more are refused |
//! | Flushes in a vat's queue | Its next flush waits for that vat |
//! | A row for each of its incarnations | It must wait to be met again |
//!
//! None of these waits can go round in a ring. An entry is acknowledged once it is taken, so between two kernels that both
//! hold each other to the first rule, each entry that one takes pays for one that the other takes. The second lets their
//! windows widen. A vat's queue depends on no stream, and no stream waits for a third kernel. Accounts are not stored:
//! each boot begins them again.

use std::collections::BTreeMap;

use vatkeep_wire::{Entry, KernelId, Payload, Reference};

use super::{PairStep, Peer};
use crate::{
    graph::Way,
    schedule::Source,
    state::{Load, PairId},
    waits::Reason,
};

/// The shares of an outbox's limits that a member's answers, and what it has caused for kernels that are away, may take.
pub(crate) const ANSWERS_SHARE: u64 = 4;
const ONWARD_SHARE: u64 = 8;
/// However low the limits are, a pair's whole table can be handed over.
const LEAST_ONWARD: u64 = 1 << 16;
/// Its share on a full disk.
const LOW_SPACE_ONWARD: u64 = 1 << 10;
/// How many entries it may be ahead of its acknowledgements, once its answers are past their share.
const SLACK: u64 = 64;
/// A member may begin so many incarnations, and one more for each gap in our uptime.
const INCARNATIONS: u64 = 256;
const INCARNATION_GAP_MS: u64 = 600_000;

#[derive(Default)]
pub(super) struct Account {
    /// At most so much of its outbox is not calls.
    answers: Load,
    /// How many entries we had taken, and it had acknowledged, when that passed its share.
    overdrawn_at: Option<(u64, u64)>,
    /// Entries that it has caused for each kernel since that one's link went down.
    onward: BTreeMap<KernelId, u64>,
    incarnations: u64,
}

impl PairStep<'_> {
    fn account(&mut self, pair: PairId) -> &mut Account {
        let place = self.peers[pair].peer_place;
        &mut self.peers.by_id[place].account
    }

    pub(super) fn charge_answer(&mut self, pair: PairId, bytes: u64) {
        let answers = &mut self.account(pair).answers;
        *answers = *answers + Load { entries: 1, bytes };
    }

    /// An entry of `source` has caused one for `onward`.
    pub(super) fn charge_onward(&mut self, source: PairId, onward: PairId) {
        let third = self.peers[onward].row.peer;
        if self.peers.link(third).is_none() {
            *self.account(source).onward.entry(third).or_default() += 1;
        }
    }

    /// The kernel has connected or been retired.
    pub(super) fn settle_onward(&mut self, third: KernelId) {
        self.peers.by_id.values_mut().for_each(|source| _ = source.account.onward.remove(&third));
    }

    /// Returns whether the member may begin another incarnation now.
    pub fn charge_incarnation(&mut self, member: KernelId) -> bool {
        let most = INCARNATIONS + self.clock.uptime_ms() / INCARNATION_GAP_MS;
        let account = &mut self.peers.by_id.entry(member).or_default().account;
        if account.incarnations >= most {
            return false;
        }
        (account.incarnations, account.overdrawn_at) = (account.incarnations + 1, None);
        true
    }

    /// Whether its entries wait for its acknowledgements.
    pub(super) fn is_overdrawn(&mut self, pair: PairId) -> bool {
        self.account(pair).overdrawn_at.is_some()
    }

    pub(super) fn note_repayment(&mut self, pair: PairId) {
        if self.is_overdrawn(pair) {
            self.waits.wake(Source::Peer(pair));
        }
    }

    /// Why the pair's next entry must wait. Its rows are at hand.
    pub(super) fn past_its_bounds(&mut self, pair: PairId, entry: &Entry<'_>) -> Option<Reason> {
        if self.owes_acknowledgements(pair) {
            return Some(Reason::Debt);
        }
        let Entry::Call { method: "", target, .. } = *entry else { return None };
        let Ok(Way::Vat(vat, _)) = self.target_of(pair, target).map(|slot| self.way(slot)) else {
            return None;
        };
        self.policy().holds_back_flush(vat)
    }

    fn owes_acknowledgements(&mut self, id: PairId) -> bool {
        let (pair, limits) = (&self.peers[id], self.limits);
        let (outbox, received) = (pair.outbox(), pair.row.received);
        let acknowledged = pair.heard.map_or(pair.row.acknowledged, |heard| heard.received);
        let most = (limits.peer_outbox_entries / ANSWERS_SHARE, limits.peer_outbox_bytes / ANSWERS_SHARE);
        let Account { answers, overdrawn_at, .. } = self.account(id);
        *answers =
            Load { entries: answers.entries.min(outbox.entries), bytes: answers.bytes.min(outbox.bytes) };
        if answers.fits(most.0, most.1) {
            *overdrawn_at = None;
            return false;
        }
        let (received_then, acknowledged_then) = *overdrawn_at.get_or_insert((received, acknowledged));
        let repaid = acknowledged - acknowledged_then;
        received - received_then >= SLACK + repaid + repaid.min(most.0)
    }

    /// A home for which it has caused nothing may only have yet to be dialled.
    pub(super) fn has_handed_over_too_much(&mut self, pair: PairId, value: &Payload<'_>) -> bool {
        let most = (self.limits.peer_outbox_entries / ONWARD_SHARE).max(LEAST_ONWARD);
        if self.policy().is_space_low() {
            let is_unlinked = |it: &&Reference| matches!(it, Reference::Third { name, .. } if self.peers.link(name.home).is_none());
            let claims = value.refs.iter().filter(is_unlinked).count() as u64;
            return claims > 0 && self.account(pair).onward.values().sum::<u64>() + claims > LOW_SPACE_ONWARD;
        }
        let onward = &self.account(pair).onward;
        let is_away =
            |it: &Reference| matches!(it, Reference::Third { name, .. } if onward.contains_key(&name.home));
        value.refs.iter().any(is_away) && onward.values().sum::<u64>() >= most
    }
}

impl Peer {
    /// At most so much of its outbox is answers.
    pub fn answer_bytes(&self) -> u64 {
        self.account.answers.bytes
    }
}
