//! When one of three copies is voted out.
//!
//! The two that are left can then crash and rejoin on each other's word, but neither can be done without. So that trade
//! is made only for a copy that both have long missed, and only if both are of a release that gains by it.

use super::Running;
use crate::{core::Context, measures::LAG_TICKS, members::Members};

impl Running {
    pub(super) fn is_absent(&self, context: &Context, copy: u64) -> bool {
        let ticks = context.config.absent_ticks;
        let is_heard = self.links.get(&copy).is_some_and(|link| link.heard_within(ticks, context.tick));
        copy != context.config.this && context.tick - self.opened_at_tick > ticks && !is_heard
    }

    pub(super) fn absent_voter(&self, context: &Context) -> Option<u64> {
        self.history.current.voters.iter().copied().find(|&copy| self.is_absent(context, copy))
    }

    /// The change for a leader to propose, if any.
    pub(super) fn voting_out(&self, context: &Context) -> Option<Members> {
        let absent = self.absent_voter(context)?;
        let next = self.history.current.voting_out(absent, &context.config.wanted)?;
        let partner = next.voters.iter().copied().find(|&copy| copy != context.config.this)?;
        let agrees = self.links.get(&partner)?.past()?.absent == Some(absent);
        (agrees && self.is_within(LAG_TICKS, context, partner)).then(|| self.allowing_tokens(next))
    }
}
