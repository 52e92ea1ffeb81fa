//! When a muster dials the members that the kernel has no business with. Every one of them is dialled, unless it is heard first.
//!
//! Members that share processors and start together would otherwise have a handshake open for every pair, none of which ends
//! in time. So each dial takes one of a few *places*, and keeps it for as long as greetings are taking. One that no machine
//! has taken is no load, and makes way sooner, until such a one proves to be only slow. No member is dialled twice until all
//! have been once. If too many are unheard for repeats to reach them all in time, one whose first turn came to nothing has a second.
//!
//! A dial that stays unanswered for seconds, while no other is answered slowly, has met a paused member and not a queue. It earns
//! several more places, so the time that such members cost grows only with the logarithm of their number.
//!
//! Each kernel goes round the IDs from its own. So all are dialled evenly, and the far half have asked before their turn comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vatkeep_wire::KernelId;

const PLACES: u64 = 16;
/// A kernel whose quickest greeting takes several times this is far from everyone, and has as many times the places.
const NEAR_US: u64 = 50_000;
const MOST_TIMES: u64 = 4;
/// It begins with these, and gains one for each dial that does not fail.
const LEAST_PLACES: u64 = 2;
/// While greetings take this much longer than the quickest, there are fewer places. After a second, followers would begin to relay them.
const SLOW_US: u64 = 200_000;
/// A dial keeps its place for this many typical greetings, since its member may be paused.
const TYPICALS: u64 = 3;
const LEAST_KEPT_US: u64 = 50_000;
const MOST_KEPT_US: u64 = 3_000_000;
const SILENT_US: u64 = 2_000_000;
const PLACES_FOR_SILENCE: u64 = 4;
const FIRST_TYPICAL_US: u64 = 100_000;
/// The time between two dials of one member. After a failure it is this short at first, and doubles.
const AGAIN_US: u64 = 200_000;
const SOON_US: u64 = 10_000;
/// After so many such repeats, the rest are this far apart. Members that are slow to start would be slowed more by them.
const FREE_REPEATS: u32 = 32;
const REPEAT_GAP_US: u64 = 25_000;
/// Dials that fail this close together show that members are still starting. Each of those will ask us.
const CLOSE_DIALS: usize = 16;
/// The rest are then put off by this much for each member, so many times at most.
const PAUSE_US: u64 = 200;
const MOST_PAUSES: u32 = 20;

pub(super) struct Asking {
    undialled: VecDeque<KernelId>,
    have_had_second_turn: BTreeSet<KernelId>,
    /// By when each is to be dialled again, with the wait that would follow a failure.
    dialled: BTreeMap<(u64, KernelId), u64>,
    places: VecDeque<(KernelId, u64)>,
    /// When each first dial began, until it ends.
    open: BTreeMap<KernelId, u64>,
    earned_places: u64,
    /// The first dials since the last slow answer that have yet to last [`SILENT_US`], and the places that the others earned.
    young: VecDeque<(KernelId, u64)>,
    places_for_silence: u64,
    /// `None` once one of those has been answered.
    untaken: Option<BTreeSet<KernelId>>,
    least_us: Option<u64>,
    typical_us: u64,
    kept_us: u64,
    turns: usize,
    /// How many of those there had been at the last failure.
    failed_at: Option<usize>,
    repeats: u32,
    repeat_at_us: u64,
    pause_us: u64,
    pauses: u32,
    paused_until_us: u64,
}

impl Asking {
    pub fn new(us: KernelId, mut members: Vec<KernelId>) -> Self {
        members.sort_unstable_by_key(|member| (*member < us, *member));
        Self {
            pause_us: members.len() as u64 * PAUSE_US,
            undialled: members.into(),
            have_had_second_turn: BTreeSet::new(),
            dialled: BTreeMap::new(),
            places: VecDeque::new(),
            open: BTreeMap::new(),
            earned_places: LEAST_PLACES,
            young: VecDeque::new(),
            places_for_silence: 0,
            untaken: Some(BTreeSet::new()),
            least_us: None,
            typical_us: FIRST_TYPICAL_US,
            kept_us: TYPICALS * FIRST_TYPICAL_US,
            turns: 0,
            failed_at: None,
            repeats: 0,
            repeat_at_us: 0,
            pauses: 0,
            paused_until_us: 0,
        }
    }

    pub fn add(&mut self, member: KernelId) {
        self.undialled.push_back(member);
    }

    pub fn has_dialled_all(&self) -> bool {
        self.undialled.is_empty()
    }

    /// Whether a first dial is taking no longer than the others have.
    pub fn expects_an_answer(&self) -> bool {
        self.places.iter().any(|(member, at_us)| self.open.get(member) == Some(at_us))
    }

    pub fn next_due(&mut self, now_us: u64, is_connected: impl Fn(KernelId) -> bool) -> Option<KernelId> {
        while self.places.front().is_some_and(|(_, at_us)| at_us + self.kept_us <= now_us) {
            self.places.pop_front();
            // If none is answered, all may be too slow, so each waits longer than the last.
            self.kept_us = MOST_KEPT_US.min(self.kept_us + self.kept_us / 8);
            self.earned_places += 1;
        }
        while self.young.pop_front_if(|(_, at_us)| *at_us + SILENT_US <= now_us).is_some() {
            self.places_for_silence += PLACES_FOR_SILENCE;
        }
        while self.wake_at()? <= now_us {
            let first = self.undialled.pop_front();
            self.turns += usize::from(first.is_some());
            let ((_, member), wait_us) =
                first.map(|it| ((0, it), SOON_US)).or_else(|| self.dialled.pop_first())?;
            self.dialled.insert((now_us + AGAIN_US, member), wait_us);
            if !is_connected(member) && self.places.iter().all(|(other, _)| *other != member) {
                self.open.extend(first.map(|member| (member, now_us)));
                self.young.extend(first.map(|member| (member, now_us)));
                self.places.push_back((member, now_us));
                self.repeats += u32::from(first.is_none());
                if self.repeats > FREE_REPEATS {
                    self.repeat_at_us = now_us + REPEAT_GAP_US;
                }
                return Some(member);
            }
            first.into_iter().for_each(|member| self.give_second_turn(member));
        }
        None
    }

    /// One lost packet or closed connection must not make a member silent.
    fn give_second_turn(&mut self, member: KernelId) {
        let is_crowded = self.undialled.len() + self.dialled.len() > FREE_REPEATS as usize;
        if is_crowded && self.have_had_second_turn.insert(member) {
            self.undialled
                .extend(self.dialled.extract_if(.., |(_, other), _| *other == member).map(|it| it.0.1));
        }
    }

    pub fn wake_at(&self) -> Option<u64> {
        let due_us = match self.undialled.front() {
            Some(_) => self.paused_until_us,
            None => self.dialled.first_key_value()?.0.0.max(self.repeat_at_us),
        };
        let oldest = self.places.front().filter(|_| self.places.len() as u64 >= self.most_places());
        let silent_at_us = self.young.front().map_or(u64::MAX, |(_, at_us)| at_us + SILENT_US);
        Some(due_us.max(oldest.map_or(0, |(_, at_us)| silent_at_us.min(at_us + self.kept_us))))
    }

    fn most_places(&self) -> u64 {
        let least_us = self.least_us.unwrap_or(0);
        let places = PLACES * (least_us / NEAR_US).clamp(1, MOST_TIMES);
        let queued_us = self.typical_us.saturating_sub(least_us);
        (places * SLOW_US / SLOW_US.max(queued_us)).clamp(LEAST_PLACES, self.earned_places)
            + self.places_for_silence
    }

    /// No machine has taken a dial of ours, as a near one would have by now.
    pub fn note_untaken(&mut self, member: KernelId) {
        if let Some(untaken) = &mut self.untaken {
            untaken.insert(member);
            self.places.retain(|(other, _)| *other != member);
            self.earned_places += 1;
        }
        self.give_second_turn(member);
    }

    /// A dial of ours has been answered with a hello.
    pub fn note_answer(&mut self, now_us: u64, member: KernelId) {
        if let Some(began_us) = self.end_dial(member) {
            let took_us = now_us - began_us;
            if took_us > self.least_us.unwrap_or(0) + SLOW_US {
                self.young.clear();
                self.places_for_silence = 0;
            }
            self.untaken.take_if(|untaken| untaken.contains(&member));
            self.least_us = Some(self.least_us.map_or(took_us, |least_us| least_us.min(took_us)));
            // It tends to the median, so that one slow machine does not slow the dials of the rest.
            self.typical_us = took_us.clamp(self.typical_us * 3 / 4, self.typical_us * 4 / 3 + 1000);
            self.kept_us = (TYPICALS * self.typical_us).clamp(LEAST_KEPT_US, MOST_KEPT_US);
            self.earned_places += 1;
        }
    }

    pub fn note_failure(&mut self, now_us: u64, member: KernelId) {
        let planned = self.dialled.extract_if(.., |(_, other), _| *other == member).next();
        self.dialled
            .extend(planned.map(|(_, wait_us)| ((now_us + wait_us, member), AGAIN_US.min(2 * wait_us))));
        if self.open.get(&member).is_some_and(|began_us| now_us < began_us + SILENT_US) {
            self.give_second_turn(member);
        }
        self.earned_places += u64::from(self.pauses == MOST_PAUSES);
        if self.end_dial(member).is_some()
            && self.failed_at.replace(self.turns).is_some_and(|before| self.turns < before + CLOSE_DIALS)
            && self.pauses < MOST_PAUSES
            && self.paused_until_us <= now_us
        {
            (self.pauses, self.paused_until_us) = (self.pauses + 1, now_us + self.pause_us);
            self.earned_places = LEAST_PLACES;
        }
    }

    /// Gives up its place, and returns when it began if it was a first dial.
    fn end_dial(&mut self, member: KernelId) -> Option<u64> {
        self.places.retain(|(other, _)| *other != member);
        self.young.retain(|(other, _)| *other != member);
        self.open.remove(&member)
    }

    /// A dial of it that is open keeps its place.
    pub fn strike_off(&mut self, member: KernelId) {
        self.undialled.retain(|other| *other != member);
        self.dialled.retain(|(_, other), _| *other != member);
    }
}

#[cfg(test)]
mod tests;
