//! Throttling a vat that floods a queue which others share. It then owes a delay, and runs nothing until that has passed.

use super::draft::Draft;
use crate::{
    limits::{CROWDED_OUTBOX_BYTES, CROWDED_OUTBOX_ENTRIES, CROWDED_VAT_ENTRIES},
    load::tuning::{
        BYTES_PER_DELAY_US, DELAY_FACTOR, DELAY_PER_ENTRY_US, LONG_QUEUE_SHARE, LONGEST_DELAY_US,
        LONGEST_QUEUE_DELAY_US, SEQUEL_ENTRIES,
    },
    mail::ToPairs,
    policy::{Policy, Queue},
    state::{Load, PairId, VatId},
    vats::VatStep,
};

impl VatStep<'_> {
    /// Records overdrafts, and throttles a vat that floods a queue which others share.
    pub(super) fn account_for_sends(&mut self, draft: &Draft) {
        for &(queue, load) in &draft.queued {
            let delay_each_us = match queue {
                Queue::Outbox(pair) => {
                    if !self.policy().outbox_has_room(pair, load, draft.queued_in_outboxes) {
                        self.mail.post(ToPairs::Overdraw(pair, draft.vat, load));
                    }
                    self.delay_each_us(draft, pair, load)
                }
                Queue::Vat(vat)
                    if vat != draft.vat && self.vats[vat].queue().entries > CROWDED_VAT_ENTRIES =>
                {
                    (2 * self.vats[vat].usual.ns / 1000).min(DELAY_PER_ENTRY_US)
                }
                Queue::Vat(_) | Queue::Promise => 0,
            };
            if delay_each_us > 0 {
                self.throttle(draft.vat, delay_each_us * load.entries);
            }
        }
    }

    /// The delay for each entry of `load`, which the crank adds to this outbox.
    fn delay_each_us(&self, draft: &Draft, pair: PairId, load: Load) -> u64 {
        let (pair, bytes_us) = (&self.peers[pair], load.bytes / load.entries.max(1) / BYTES_PER_DELAY_US);
        let is_crowded = !pair.outbox().fits(CROWDED_OUTBOX_ENTRIES, CROWDED_OUTBOX_BYTES);
        // Long messages can outrun the checkpoints, link or no link, and the whole kernel would then stall.
        let are_long = bytes_us > DELAY_PER_ENTRY_US;
        let could_stall = are_long && self.log.checkpoints_are_behind();
        // A few sends that finish a call are the backlog's own sequel. A delay would only queue its answers in the vat.
        let is_sequel = draft.finishing && load.entries <= SEQUEL_ENTRIES;
        if !(could_stall || is_crowded && (are_long || pair.link.is_some() && !is_sequel)) {
            return 0;
        }
        // Promises wait in the vat's queue, and must settle in time whatever becomes of this outbox.
        let each_us = bytes_us.max(DELAY_PER_ENTRY_US);
        let queue_us = (each_us * load.entries).saturating_mul(self.vats[draft.vat].queue().entries);
        match queue_us {
            ..=LONGEST_QUEUE_DELAY_US => each_us,
            _ if could_stall => each_us / LONG_QUEUE_SHARE,
            _ => 0,
        }
    }

    pub(super) fn is_peer_swamped(&mut self, pair: PairId) -> bool {
        let Self { limits, clock, log, waits, vats, peers, runner, .. } = self;
        Policy { limits, clock, log, waits, vats, peers }
            .is_peer_swamped(pair, runner.pressures.entry(pair).or_default())
    }

    /// A crank that `ran_away` has passed a limit on fuel, memory or bytes.
    #[inline]
    pub(super) fn charge_crank(&mut self, vat: VatId, cost_ns: u64, extra_calls: u64, ran_away: bool) {
        let delay_ns = if ran_away { DELAY_FACTOR * cost_ns } else { 0 };
        if ran_away {
            self.throttle(
                vat,
                (delay_ns / 1000).min(LONGEST_DELAY_US / self.vats[vat].queue().entries.max(1)),
            );
        }
        self.note_demand(vat, cost_ns);
        self.vats[vat].spent_ns += cost_ns;
        self.vats[vat].note_crank(cost_ns + delay_ns, extra_calls);
        self.vats.extra_calls_charged += extra_calls;
    }
}
