//! Which copy should lead. Each reports the service that it would give, and the leader sets its own beside theirs.
//!
//! Only the copies' own measurements count, so nothing that a peer or a client does or says can move the lead.

use std::cmp::Reverse;

use super::Running;
use crate::{
    core::Context,
    link::Link,
    measures::{Delays, Losses, Packets, Times},
    members::PAIR,
    service::{MARGIN_PPM, MARGIN_US, Reason, Service},
};

/// How to read the times of syncs and round trips, and a link's record at a tick.
type Reading = (fn(&Times) -> Option<u64>, fn(&Delays, u64) -> u64, fn(&Losses, u64) -> u64);
const LATEST: Reading = (Times::latest_us, Delays::usual_us, Losses::usual_ppm);
const USUAL: Reading = (Times::usual_us, Delays::usual_us, Losses::usual_ppm);
const BAD: Reading = (Times::bad_us, Delays::bad_us, Losses::bad_ppm);

/// A preferred copy that is passed over has a trial of so many ticks in each so many, since it may have become quicker.
const RETRIAL_TICKS: (u64, u64) = (40, 400);

impl Running {
    pub fn count_packets(&mut self, context: &Context, to: u64, packets: Packets) {
        self.links.entry(to).and_modify(|link| link.losses.add(packets, context.tick));
    }

    fn reachable_voters(&self, context: &Context) -> impl Iterator<Item = (u64, &Link)> {
        let (links, tick) = (self.links.iter().map(|(&copy, link)| (copy, link)), context.tick);
        links
            .filter(move |(copy, link)| self.history.current.voters.contains(copy) && link.is_reachable(tick))
    }

    /// To the furthest of the nearest voters that a commit needs.
    pub(super) fn round_trip_us(&self, context: &Context, measure: fn(&Times) -> Option<u64>) -> Option<u64> {
        let mut times =
            Vec::from_iter(self.reachable_voters(context).filter_map(|(_, link)| measure(&link.round_trips)));
        times.sort_unstable();
        times.into_iter().take(self.history.current.helpers()).next_back()
    }

    /// This copy's, to be set beside `rival`'s. The link to a third that is being filled, or loses packets, says nothing.
    fn service(&self, context: &Context, rival: u64, (time, delay, loss): Reading) -> Option<Service> {
        let is_witness = |link: &Link| {
            link.is_sound(context.tick) && link.outlook().is_none_or(|it| it.loss_ppm <= MARGIN_PPM)
        };
        let thirds = self.reachable_voters(context).filter(|(copy, link)| *copy != rival && is_witness(link));
        Some(Service {
            distance_us: self.round_trip_us(context, Times::least_us)?,
            commit_us: self.round_trip_us(context, time)? + time(&context.syncs).unwrap_or(0),
            delay_us: thirds.map(|(_, link)| delay(&link.delays, context.tick)).max().unwrap_or(0),
            loss_ppm: self.site_loss_ppm(context, loss),
        })
    }

    /// With only one link there is no telling which end loses them.
    fn site_loss_ppm(&self, context: &Context, loss: fn(&Losses, u64) -> u64) -> u64 {
        let shares =
            Vec::from_iter(self.reachable_voters(context).map(|(_, link)| loss(&link.losses, context.tick)));
        shares.iter().copied().min().filter(|_| shares.len() > 1).unwrap_or(0)
    }

    /// What this copy tells that one.
    pub(super) fn offer(&self, context: &Context, to: u64) -> Option<Service> {
        Some(self.restraint.temper(self.service(context, to, BAD)?))
    }

    pub(super) fn is_preferred(&self, context: &Context) -> bool {
        context.config.is_preferred && self.yielded_in_term != Some(self.last_term_led)
    }

    /// Of an heir. The greater is the better. Its distance counts once more, since that outlasts the rest.
    pub(super) fn merit(&self, copy: u64) -> impl Ord + use<> {
        let link = &self.links[&copy];
        let offer = link.offer().map(|offer| offer.excused_if(link.is_preferred()));
        let grade = offer.map_or(u64::MAX, |offer| (offer.total_us() + offer.distance_us) / MARGIN_US);
        let matched = self.node.raft.prs().get(copy).map(|it| it.matched);
        (Reverse(grade), link.is_preferred(), matched)
    }

    fn remember_worst(&mut self, tick: u64) {
        for link in self.links.values_mut() {
            let is_sound = link.is_sound(tick);
            let offer = link.offer().filter(|_| is_sound).unwrap_or_default();
            let jitter_us = link.vitals().filter(|_| is_sound).map_or(0, |vitals| vitals.jitter_us);
            link.worst.add(offer, jitter_us, tick);
        }
    }

    /// For how long the steadiest heir's machine has lately held up its commits, as a rule, at its worst.
    pub(super) fn heirs_hold_up_us(&self, context: &Context) -> u64 {
        let links = self.heirs(context).filter_map(|copy| self.links.get(&copy));
        let sound = links.filter(|link| link.is_sound(context.tick));
        let hold_up_us = |link: &Link| {
            let distance_us = link.offer().map_or(0, |offer| offer.distance_us);
            link.worst.service().commit_us.saturating_sub(distance_us).max(link.worst.jitter_us())
        };
        sound.map(hold_up_us).min().unwrap_or(0)
    }

    /// At each beat.
    pub fn choose_leader(&mut self, context: &mut Context, is_tick: bool) {
        if is_tick {
            self.remember_worst(context.tick);
        }
        if let Some(reason) = self.inability(context).filter(|_| self.leads()) {
            self.trial_ticks = 0;
            // If no copy can take over yet, the next beat tries again.
            if self.node.raft.lead_transferee.is_none()
                && let Some(copy) = self.hand_over_now(context, None)
            {
                context.note(format!("handing over to copy {copy}: {reason}"));
            }
        } else if is_tick {
            let rival = self.rival(context);
            let is_slower_now =
                self.sound_heirs(context).any(|copy| self.shortfall(context, copy, LATEST).is_some());
            let needs_trial = is_slower_now
                || matches!(rival, Some((_, Reason::Slower { .. })))
                || self.may_retry_preferred(context);
            self.hold_trial(context, needs_trial);
            let mut restraint = std::mem::take(&mut self.restraint);
            restraint.review(context.tick, || self.service(context, context.config.this, BAD));
            if restraint.weigh(rival.map(|(_, reason)| reason), is_slower_now, context.tick)
                && let Some((copy, reason)) = rival
            {
                context.note(format!("handing over to copy {copy}: {reason}"));
                self.request_hand_over(context, copy);
            }
            self.restraint = restraint;
        }
    }

    /// Why any sound copy would be a better leader than this one.
    fn inability(&self, context: &Context) -> Option<Reason> {
        let config = &context.config;
        let is_unwanted = !config.wanted.contains(&config.this) && config.wanted.len() >= PAIR;
        self.trouble(context).map(Reason::Sick).or(is_unwanted.then_some(Reason::Unwanted))
    }

    /// Those that could take over, if this copy is serving.
    fn sound_heirs(&self, context: &Context) -> impl Iterator<Item = u64> {
        let is_serving = self.tickets.is_some() && self.request.is_none();
        self.heirs(context).filter(move |&copy| is_serving && self.answers_and_is_sound(context, copy))
    }

    fn may_retry_preferred(&self, context: &Context) -> bool {
        let is_passed_over = |copy| self.links[&copy].is_preferred() && !self.would_keep_lead(context, copy);
        context.tick % RETRIAL_TICKS.1 < RETRIAL_TICKS.0
            && !self.is_preferred(context)
            && self.sound_heirs(context).any(is_passed_over)
    }

    /// The best of the copies that should lead rather than this one.
    fn rival(&self, context: &Context) -> Option<(u64, Reason)> {
        let rivals =
            self.sound_heirs(context).filter_map(|copy| Some((copy, self.reason_for(context, copy)?)));
        let urgency = |reason| match reason {
            Reason::Slower { spell_ticks, .. } => Some(Reverse(spell_ticks)),
            _ => None,
        };
        match rivals.max_by_key(|&(copy, reason)| (urgency(reason), self.merit(copy)))? {
            (_, reason @ Reason::Slower { .. }) => {
                Some((self.sound_heirs(context).max_by_key(|&copy| self.merit(copy))?, reason))
            }
            preferred => Some(preferred),
        }
    }

    fn reason_for(&self, context: &Context, copy: u64) -> Option<Reason> {
        let link = &self.links[&copy];
        if let Some((ours, shortfall)) = self.shortfall(context, copy, USUAL) {
            let spell_ticks = link.worst.longest_spell_ticks(ours);
            return Some(Reason::Slower { shortfall, theirs: link.offer()?, spell_ticks });
        }
        let is_wanted = link.is_preferred() && !self.is_preferred(context);
        (is_wanted && self.would_keep_lead(context, copy)).then_some(Reason::Preferred)
    }

    fn margin_us(&self, context: &Context) -> u64 {
        MARGIN_US + 2 * self.successors_jitter_us(context)
    }

    /// This copy's service, and the figures in which that is far worse than the other's.
    fn shortfall(&self, context: &Context, copy: u64, reading: Reading) -> Option<(Service, Service)> {
        let ours = self.service(context, copy, reading)?.excused_if(self.is_preferred(context));
        Some((ours, ours.shortfall(self.links[&copy].offer()?, self.margin_us(context))?))
    }

    /// For a preferred copy.
    fn would_keep_lead(&self, context: &Context, copy: u64) -> bool {
        let both = self.links[&copy].offer().zip(self.service(context, copy, BAD));
        both.is_some_and(|(theirs, ours)| {
            theirs.excused_if(true).shortfall(ours, self.margin_us(context)).is_none()
        })
    }

    /// The operator has just named this copy, so how it did when it last led is no longer held against it.
    pub fn note_preference(&mut self) {
        self.restraint.forget_record();
    }
}
