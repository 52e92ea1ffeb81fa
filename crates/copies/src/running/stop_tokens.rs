//! While one of three copies is voted out, a voter that stops cleanly leaves a *token* in its store and in its machine's
//! memory. A process that finds both vouches for that store, so the other voter need not wait for the third.
//!
//! The copy may have run elsewhere between. So a token soon lapses, and no third copy votes again while one may be good:
//!
//! 1. The two commit that they will leave no more.
//! 2. The leader waits for longer than a token lasts: from that commit, or from when it met the other's present process.

use vatkeep_store::Position;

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

/// The entry that ended tokens had been committed for at least `age_us` by `at_us`.
#[derive(Clone, Copy)]
pub(super) struct Lapse {
    entry: Position,
    age_us: u64,
    at_us: u64,
}

impl Running {
    /// That entry, while it is in force, and its least age.
    pub(super) fn lapse(&self, context: &Context) -> Option<(Position, u64)> {
        let lapse = self.lapse.filter(|it| self.history.current.tokens == Tokens::Lapsing(it.entry))?;
        Some((lapse.entry, lapse.age_us + context.now_us.saturating_sub(lapse.at_us)))
    }

    /// At each report. The copies pass that age on, or a voter that kept restarting could keep the third out.
    pub(super) fn note_lapse(&mut self, context: &Context, heard: Option<(Position, u64)>) {
        if let Tokens::Lapsing(entry) = self.history.current.tokens {
            let known = [self.lapse(context), heard].into_iter().flatten().filter(|it| it.0 == entry);
            let age_us = known.map(|(_, age_us)| age_us).max().unwrap_or(0);
            self.lapse = Some(Lapse { entry, age_us, at_us: context.now_us });
        }
    }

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

    /// The change for a leader to propose, if the third came back and has long been silent again.
    pub(super) fn allowing_tokens_again(&self, context: &Context) -> Option<Members> {
        let current = &self.history.current;
        let is_absent = current.learners.iter().any(|&copy| self.is_absent(context, copy));
        (is_absent && matches!(current.tokens, Tokens::Lapsing(_)))
            .then(|| self.allowing_tokens(current.clone()))
    }

    /// What a leader may propose now on the way to `next`.
    pub(super) fn outlasting_tokens(&self, context: &Context, next: Members) -> Option<Members> {
        let current = &self.history.current;
        let wait_ticks = context.config.absent_ticks / WAITS;
        let is_old = |copy: &u64| {
            let met_at_tick = self.links.get(copy).and_then(|link| link.met_at_tick);
            *copy == context.config.this || met_at_tick.is_some_and(|tick| context.tick > tick + wait_ticks)
        };
        let has_lapsed =
            self.lapse(context).is_some_and(|(_, age_us)| age_us > wait_ticks * context.config.tick_us);
        let entry = Position { index: self.node.raft.raft_log.last_index() + 1, term: self.node.raft.term };
        match current.tokens {
            _ if next.voters == current.voters => Some(next),
            Tokens::None => Some(next),
            Tokens::Allowed => Some(Members { tokens: Tokens::Lapsing(entry), ..current.clone() }),
            Tokens::Lapsing(_) => (has_lapsed || current.voters.iter().all(is_old))
                .then_some(Members { tokens: Tokens::None, ..next }),
        }
    }
}
