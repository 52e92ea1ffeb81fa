//! How much may wait for peers.

use vatkeep_abi::{Code, Effect, Rejection};

use super::Policy;
use crate::{
    load::tuning::{SCATTER_FACTOR, SHOWN_FULL_US, WARY_SHARE},
    peers::{ANSWERS_SHARE, LEAST_PATIENCE_MS},
    state::{Load, PairId, VatId},
};

impl Policy<'_> {
    /// Whether new work may add `load` to this outbox, and so `total` to all of them.
    pub fn outbox_has_room(&self, id: PairId, load: Load, total: Load) -> bool {
        let fits = self.outbox_fits(id, load, total);
        if !fits {
            self.peers[id].refused_bytes.set(load.bytes / load.entries.max(1));
        }
        fits
    }

    /// It is full if it has no room for one more send like the last that it refused, or has just refused one for its delay.
    pub fn outbox_percent(&self, id: PairId) -> u64 {
        let (pair, most) = (&self.peers[id], self.outbox_limit(id));
        let next = Load { entries: 1, bytes: pair.refused_bytes.get() };
        let cost = Load { entries: self.peers.outbox_cost(id), bytes: 0 };
        let is_behind =
            pair.refused_at_us.get().is_some_and(|at_us| self.clock.now.steady_us < at_us + SHOWN_FULL_US)
                && pair.outbox().entries > 0;
        let is_full = is_behind || !self.outbox_fits(id, next, next) || self.is_overcommitted(id);
        let percent = pair.outbox().percent_of(most.entries, most.bytes);
        percent.max(cost.percent_of(self.drainable_entries(id), most.bytes)).max(100 * u64::from(is_full))
    }

    pub fn outbox_fits(&self, id: PairId, load: Load, total: Load) -> bool {
        let (limits, outbox, most) = (&self.limits, self.peers[id].outbox() + load, self.outbox_limit(id));
        outbox.entries == 1
            || outbox.fits(most.entries, most.bytes)
                && (limits.is_short(outbox)
                    || (self.peers.outbox + total)
                        .fits(limits.kernel_outbox_entries, limits.kernel_outbox_bytes))
    }

    pub fn overdraft_has_room(&self, id: PairId, vat: VatId, load: Load) -> bool {
        let drawn =
            self.peers[id].row.overdrafts.iter().find(|(other, _)| *other == vat).map(|(_, drawn)| *drawn);
        (drawn.unwrap_or_default() + load)
            .fits(self.limits.vat_overdraft_entries, self.limits.vat_overdraft_bytes)
    }

    /// The settings, or what the pair can drain in time if that is less.
    pub fn outbox_limit(&self, id: PairId) -> Load {
        let drainable = self.peers[id].drainable;
        Load {
            entries: self.limits.peer_outbox_entries.min(self.drainable_entries(id)),
            bytes: self
                .limits
                .peer_outbox_bytes
                .min(drainable.by_window)
                .min(drainable.by_line.unwrap_or(u64::MAX)),
        }
    }

    /// An owner who raises the limits past the defaults allows as much more time.
    fn drainable_entries(&self, id: PairId) -> u64 {
        let most = self.most_backlog_entries();
        let default = self.limits.backlog_entries;
        match self.peers[id].drainable.entries_at(self.clock.uptime_s(), default) {
            shown if shown < default => shown.saturating_mul(most) / default,
            _ => most,
        }
    }

    /// Whether new work for this peer could not be settled in time. A short outbox is never refused because of others.
    pub fn is_overcommitted(&self, id: PairId) -> bool {
        let (most, entries) = (self.drainable_entries(id), self.peers.outbox.entries);
        entries + SCATTER_FACTOR * self.peers.surcharges.at_most() > most
            && match self.limits.is_short(self.peers[id].outbox()) {
                true => self.peers.outbox_cost(id) > most,
                false => entries + self.all_surcharges() > most.max(self.entries_drainable_together()),
            }
    }

    /// The pairs' limits, averaged by the time that each one's outbox would now take.
    fn entries_drainable_together(&self) -> u64 {
        let (cost, shares) =
            (0..self.peers.pairs.len() as u32).map(PairId).fold((0.0, 0.0), |(all, shares), id| {
                let cost = self.peers.outbox_cost(id) as f64;
                (all + cost, shares + cost / self.drainable_entries(id) as f64)
            });
        f64::round(cost / shares) as u64
    }

    /// How full all outboxes are together, by whichever limit is nearest.
    pub fn outboxes_percent(&self) -> u64 {
        let (outbox, limits) = (self.peers.outbox, &self.limits);
        let cost = Load { entries: outbox.entries + self.all_surcharges(), bytes: 0 };
        let percent = outbox.percent_of(limits.kernel_outbox_entries, limits.kernel_outbox_bytes);
        percent.max(cost.percent_of(self.most_backlog_entries(), limits.kernel_outbox_bytes))
    }

    fn most_backlog_entries(&self) -> u64 {
        self.limits.backlog_entries.max(self.limits.kernel_outbox_entries)
    }

    fn all_surcharges(&self) -> u64 {
        let each = || self.peers.each_surcharge();
        SCATTER_FACTOR * each().sum::<u64>() - (SCATTER_FACTOR - 1) * each().max().unwrap_or(0)
    }

    /// One short acknowledgement pays for a call whose answer may be long, so holding a peer to its acknowledgements bounds no bytes.
    pub fn owes_too_many_answers(&self, id: PairId) -> bool {
        let (pair, most) = (&self.peers[id], self.most_answer_bytes());
        pair.outbox().bytes > most
            && self.peers.by_id.get(&pair.row.peer).is_some_and(|it| it.answer_bytes() > most)
    }

    #[inline]
    pub fn may_owe_too_many_answers(&self) -> bool {
        self.peers.outbox.bytes > self.most_answer_bytes()
    }

    #[inline]
    fn most_answer_bytes(&self) -> u64 {
        self.limits.peer_outbox_bytes / ANSWERS_SHARE * 2
    }

    pub fn oldest_entry_ms(&self, id: PairId) -> Option<u64> {
        let pair = &self.peers[id];
        (pair.outbox().entries > 0).then(|| self.clock.ms_since(pair.oldest))
    }

    /// Admission for a call that expires after `span_ms`. A cut that is shorter than the span only delays it.
    pub fn refuse_if_late(&self, id: PairId, span_ms: u64, is_crowded: bool) -> Option<Rejection> {
        let pair = &self.peers[id];
        // Our own downtime is no sign of the peer's.
        let waited_ms = self.clock.ms_up_since(pair.silent_since()?);
        let is_wary = pair.longest_wait_ms(self.clock.moment()) > span_ms;
        let patience_ms = if is_wary { span_ms / WARY_SHARE } else { span_ms };
        let is_late = waited_ms > patience_ms.max(LEAST_PATIENCE_MS);
        // The retries that follow a cut may be more than this kernel can run, and the door's queue is every caller's.
        if !(is_late || is_wary && is_crowded) {
            return None;
        }

        if pair.link.is_some() {
            pair.refused_at_us.set(Some(self.clock.now.steady_us));
        }
        let text = match is_late {
            true if pair.link.is_some() => {
                format!("the target's kernel is behind, and an entry has waited {waited_ms} ms for it")
            }
            true => format!("the target's kernel cannot be reached, and has not answered for {waited_ms} ms"),
            false => "the target's kernel has been away, and too many calls have come since".to_owned(),
        };
        Some(Rejection::new(Code::OutboxFull, Effect::DidNotRun, text))
    }
}
