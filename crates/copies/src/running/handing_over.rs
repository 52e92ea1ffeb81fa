//! Passing the lead on purpose.
//!
//! The kernel stops while the lead passes, so it is passed only to a copy that keeps up. Under load a sound copy is
//! often behind for a moment, so a request stands until one does, and the kernel serves meanwhile.

use super::Running;
use crate::core::Context;

/// For how long a request stands.
const REQUEST_TICKS: u64 = 200;

#[derive(Clone, Copy)]
pub(super) struct Request {
    to: u64,
    term: u64,
    until_tick: u64,
}

impl Running {
    /// For the operator. Returns the copy that will lead.
    pub fn hand_over(&mut self, context: &Context, to: Option<u64>) -> Result<u64, String> {
        let raft = &self.node.raft;
        if to == Some(raft.leader_id) && raft.leader_id != raft::INVALID_ID && raft.lead_transferee.is_none()
        {
            self.request = None;
            return Ok(raft.leader_id);
        }
        if !self.leads() {
            return Err(self
                .told_leader
                .map_or("no copy leads".into(), |leader| format!("copy {leader} leads; ask it")));
        }
        let term = raft.term;
        let sound = self.successor(context, to, |copy| self.answers_and_is_sound(context, copy));
        let Some(chosen) = self.hand_over_now(context, to).or(sound) else {
            let who = to.map_or("no other copy is".into(), |to| format!("copy {to} is not"));
            return Err(format!("{who} a voter that answers and is sound"));
        };
        self.yielded_in_term = Some(term);
        self.request_hand_over(context, chosen);
        Ok(chosen)
    }

    pub(super) fn request_hand_over(&mut self, context: &Context, to: u64) {
        self.request =
            Some(Request { to, term: self.node.raft.term, until_tick: context.tick + REQUEST_TICKS });
    }

    /// At each beat.
    pub(super) fn follow_request(&mut self, context: &Context) {
        let (term, leads) = (self.node.raft.term, self.leads());
        self.request.take_if(|request| !leads || request.term != term || context.tick >= request.until_tick);
        if let Some(request) = self.request {
            self.hand_over_now(context, Some(request.to));
        }
    }

    /// This copy must lead. Returns the copy that is taking over, if any can.
    pub(super) fn hand_over_now(&mut self, context: &Context, to: Option<u64>) -> Option<u64> {
        if self.node.raft.lead_transferee.is_none() {
            let chosen = self.successor(context, to, |copy| {
                self.is_within(self.lag_ticks(context, copy), context, copy)
                    && (to.is_some() || self.is_outpaced_by(context, copy))
            })?;
            self.node.transfer_leader(chosen);
        }
        self.node.raft.lead_transferee
    }

    /// How far a copy's distance alone keeps it behind: an entry may wait a round trip for room, and then takes one.
    fn lag_ticks(&self, context: &Context, copy: u64) -> u64 {
        let round_trip_us = self.links.get(&copy).and_then(|link| link.round_trips.least_us());
        2 * round_trip_us.unwrap_or(0) / context.config.tick_us
    }

    /// The other voters that are wanted.
    pub(super) fn heirs(&self, context: &Context) -> impl Iterator<Item = u64> {
        let (config, voters) = (&context.config, self.history.current.voters.iter().copied());
        voters.filter(|copy| *copy != config.this && config.wanted.contains(copy))
    }

    /// The best heir that is able, which must be `to` if that is given.
    fn successor(&self, context: &Context, to: Option<u64>, is_able: impl Fn(u64) -> bool) -> Option<u64> {
        let able = self.heirs(context).filter(|&copy| to.is_none_or(|to| to == copy) && is_able(copy));
        able.max_by_key(|&copy| self.merit(copy))
    }
}
