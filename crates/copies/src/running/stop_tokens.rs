//! While one of three copies is voted out, a voter that stops cleanly leaves a *token* in its store and in its machine's
//! memory. A process that finds both vouches for that store, so the other voter need not wait for the third.
//!
//! The copy may have run elsewhere between. So a token soon lapses, and no third copy votes again while one may be good:
//!
//! 1. The two commit that they will leave no more.
//! 2. The leader waits until it has known the other's present process for longer than a token lasts.

use super::{Running, Stop};
use crate::{
    core::Context,
    members::{Members, PAIR, Pairing, Tokens},
};

/// The time after which a copy is voted out is so many times a token's life, and so many times that wait: 10 s and 15 s.
const LIVES: u64 = 6;
const WAITS: u64 = 4;
/// A program that reads less would take the third copy back at once.
const FORMAT: u32 = 5;

impl Running {
    pub(super) fn may_leave_token(&self, context: &Context) -> bool {
        self.history.tokens() == Tokens::Allowed
            && self.history.pairing() != Pairing::None
            && context.config.wanted.len() > PAIR
    }

    /// This store is just as the last process left it a moment ago, and that had joined.
    pub(super) fn is_as_left(&self, context: &Context) -> bool {
        let config = &context.config;
        let life_us = config.absent_ticks * config.tick_us / LIVES;
        config
            .stop_token
            .is_some_and(|(token, age_us)| self.saved.stop_token == Some(token) && age_us < life_us)
            && matches!(self.saved.stop, Stop::Pledged(pledge) if self.bears_out(&pledge))
    }

    /// For the change that votes a copy out.
    pub(super) fn allowing_tokens(&self, next: Members) -> Members {
        Members {
            tokens: if self.history.format() >= FORMAT { Tokens::Allowed } else { Tokens::None },
            ..next
        }
    }

    /// What a leader may propose now on the way to `next`.
    pub(super) fn outlasting_tokens(&self, context: &Context, next: Members) -> Option<Members> {
        let current = &self.history.current;
        let wait_ticks = context.config.absent_ticks / WAITS;
        let is_old = |copy: &u64| {
            let met_at_tick = self.links.get(copy).and_then(|link| link.met_at_tick);
            *copy == context.config.this || met_at_tick.is_some_and(|tick| context.tick > tick + wait_ticks)
        };
        match current.tokens {
            _ if next.voters == current.voters => Some(next),
            Tokens::None => Some(next),
            Tokens::Allowed => Some(Members { tokens: Tokens::Lapsing, ..current.clone() }),
            Tokens::Lapsing => {
                current.voters.iter().all(is_old).then_some(Members { tokens: Tokens::None, ..next })
            }
        }
    }
}
