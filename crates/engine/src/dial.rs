//! When to dial. A peer that is wanted and has no connection always has a next dial, however long it has been away.
//!
//! Waits double from a few milliseconds up to a cap that depends on what is at stake, with jitter so that a hub's
//! peers do not return in step. Giving up only raises that cap.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_kernel::Want;
use vatkeep_link::Settings;
use vatkeep_wire::KernelId;

const FIRST_WAIT_MS: u64 = 5;
/// The gap between first dials of peers that are owed nothing. After a failover most of them dial us sooner.
const UNHURRIED_GAP_US: u64 = 2000;
/// The mean gap between a new incarnation's dials to members that it has no business with.
const GREETING_GAP_US: u64 = 250_000;

#[derive(Debug)]
struct Target {
    want: Want,
    /// Calls are refused while it is away, so its return must be found soon.
    is_watched: bool,
    /// A connection is up, or one that we dialled is in its handshake.
    is_engaged: bool,
    attempts: u32,
    last_attempt_us: u64,
    next_us: Option<u64>,
    owed_since_us: Option<u64>,
    has_given_up: bool,
}

impl Default for Target {
    fn default() -> Self {
        Self {
            want: Want::Nothing,
            is_watched: false,
            is_engaged: false,
            attempts: 0,
            last_attempt_us: 0,
            next_us: None,
            owed_since_us: None,
            has_given_up: false,
        }
    }
}

pub(crate) struct Due {
    pub peer: KernelId,
    pub gives_up: bool,
}

pub(crate) struct Dialler {
    settings: Settings,
    /// No peer can dial us, so one that has just started hears from us in time only if we keep dialling.
    pub is_hidden: bool,
    unhurried_at_us: u64,
    random: fastrand::Rng,
    targets: BTreeMap<KernelId, Target>,
    queue: BTreeSet<(u64, KernelId)>,
}

impl Dialler {
    pub fn new(settings: Settings, random: fastrand::Rng) -> Self {
        Self {
            settings,
            is_hidden: false,
            unhurried_at_us: 0,
            random,
            targets: BTreeMap::new(),
            queue: BTreeSet::new(),
        }
    }

    pub fn set_want(&mut self, now_us: u64, peer: KernelId, want: Want, is_connected: bool) {
        let target = self.targets.entry(peer).or_default();
        let before = std::mem::replace(&mut target.want, want);
        target.owed_since_us = (want == Want::Owed && !is_connected).then_some(now_us);
        target.has_given_up = false;
        if want > before {
            let (attempts, last_us) = (target.attempts, target.last_attempt_us);
            let at_us = match attempts {
                0 if want == Want::Table && !is_connected => {
                    let at_us = self.unhurried_at_us.max(now_us);
                    self.unhurried_at_us = at_us + UNHURRIED_GAP_US;
                    at_us
                }
                0 => now_us,
                _ => now_us.max(last_us + self.wait_us(peer, 0)),
            };
            self.schedule(peer, Some(at_us));
        } else if want == Want::Nothing {
            self.schedule(peer, None);
        }
    }

    pub fn set_watched(&mut self, peer: KernelId, is_watched: bool) {
        self.targets.entry(peer).or_default().is_watched = is_watched;
    }

    /// The peer is one of this many that are only to be greeted. Dialled all at once, by several new incarnations, they
    /// would take the time of every kernel on those machines.
    pub fn put_off_greeting(&mut self, now_us: u64, peer: KernelId, members: usize) {
        let wait_us = self.random.u64(..=(members as u64 - 1) * GREETING_GAP_US);
        self.schedule(peer, Some(now_us + wait_us));
    }

    pub fn engage(&mut self, peer: KernelId) {
        self.targets.entry(peer).or_default().is_engaged = true;
        self.schedule(peer, None);
    }

    pub fn connected(&mut self, peer: KernelId) {
        self.engage(peer);
        let target = self.targets.entry(peer).or_default();
        target.owed_since_us = None;
        target.has_given_up = false;
    }

    /// An attempt failed, or the last connection ended. Only one that `worked` resets the backoff, so a peer that
    /// greets and then misbehaves is not dialled in a tight loop.
    pub fn retry(&mut self, now_us: u64, peer: KernelId, worked: bool) {
        let target = self.targets.entry(peer).or_default();
        target.is_engaged = false;
        if worked {
            target.attempts = 0;
        }
        if target.want == Want::Owed {
            target.owed_since_us.get_or_insert(now_us);
        }
        let planned_us = target.next_us.unwrap_or(u64::MAX);
        let at_us = planned_us.min(now_us + self.wait_us(peer, 0));
        self.schedule(peer, Some(at_us));
    }

    pub fn next_due(&mut self, now_us: u64) -> Option<Due> {
        let &(_, peer) = self.queue.first().filter(|(at_us, _)| *at_us <= now_us)?;
        let target = self.targets.get_mut(&peer).expect("queued peers have targets");
        target.attempts = target.attempts.saturating_add(1);
        target.last_attempt_us = now_us;
        let is_overdue =
            target.owed_since_us.is_some_and(|since| now_us - since >= self.settings.give_up_ms * 1000);
        let gives_up = is_overdue && !std::mem::replace(&mut target.has_given_up, true);
        // This one follows an attempt that neither fails nor succeeds, as in a silent cut.
        let at_us = now_us + self.wait_us(peer, self.settings.redial_ms);
        self.schedule(peer, Some(at_us));
        Some(Due { peer, gives_up })
    }

    pub fn wake_at(&self) -> Option<u64> {
        self.queue.first().map(|(at_us, _)| *at_us)
    }

    /// Since when something has been owed with no connection, and whether we have given up.
    pub fn outage(&self, peer: KernelId) -> (Option<u64>, bool) {
        self.targets.get(&peer).map_or((None, false), |target| (target.owed_since_us, target.has_given_up))
    }

    fn wait_us(&mut self, peer: KernelId, least_ms: u64) -> u64 {
        let target = &self.targets[&peer];
        let wait_ms = match target.want {
            Want::Owed if target.has_given_up && !self.is_hidden => self.settings.given_up_redial_ms,
            want if want == Want::Owed || target.is_watched || self.is_hidden => {
                (FIRST_WAIT_MS << target.attempts.min(32)).min(self.settings.redial_ms)
            }
            _ => (FIRST_WAIT_MS << target.attempts.min(32)).min(self.settings.table_redial_ms),
        };
        let wait_us = wait_ms.max(least_ms) * 1000;
        self.random.u64(wait_us / 2..=wait_us)
    }

    pub fn schedule(&mut self, peer: KernelId, at_us: Option<u64>) {
        let target = self.targets.get_mut(&peer).expect("callers make the target");
        let at_us = at_us.filter(|_| target.want != Want::Nothing && !target.is_engaged);
        if let Some(before) = std::mem::replace(&mut target.next_us, at_us) {
            self.queue.remove(&(before, peer));
        }
        self.queue.extend(at_us.map(|at_us| (at_us, peer)));
    }
}
