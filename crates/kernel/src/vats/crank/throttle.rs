//! Throttling a vat that floods a queue which others share. It then owes a delay, and runs nothing until that has passed.

use super::draft::Draft;
use crate::{
    limits::{CROWDED_OUTBOX_BYTES, CROWDED_OUTBOX_ENTRIES, CROWDED_VAT_ENTRIES},
    mail::ToPairs,
    policy::{Policy, Queue},
    state::{Load, PairId, VatId},
    vats::VatStep,
};

/// A vat that passes a crank's limits is throttled for this many times what that cost, so a loop takes a small share of the time.
const DELAY_FACTOR: u64 = 20;
/// But for at most this, shared among the tasks in its queue, whose promises must still settle in time. All the delays ahead of the
/// thousandth add up to 30 s.
const LONGEST_DELAY_US: u64 = 4_000_000;
const SEQUEL_ENTRIES: u64 = 16;
/// The delay for each entry added to a crowded outbox: several times what it takes to drain one.
const DELAY_PER_ENTRY_US: u64 = 20;
const BYTES_PER_DELAY_US: u64 = 64;
/// A vat's queue is long if it would wait over this, were each task to earn the same delay. The vat is then throttled only
/// while checkpoints are behind, and for this share of the time: a full outbox's 4 GiB then earn 17 s.
const LONGEST_QUEUE_DELAY_US: u64 = 2_000_000;
const LONG_QUEUE_SHARE: u64 = 4;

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
