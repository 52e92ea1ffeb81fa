//! Whether this copy can do its job. One that cannot is not sound, and says why.
//!
//! A leader is judged beside the others, never alone: what holds up all three is no reason to hand over.

use super::{Running, racing::Race};
use crate::{
    Trouble,
    core::{BEATS_PER_TICK, Context},
    measures::Patience,
    members::quorum,
};

/// A disk that finishes no sync for this long has hung. Two followers keep a kernel going meanwhile.
const HUNG_BEATS: u64 = 40 * BEATS_PER_TICK;
/// The same, at the least, if the kernel has stopped too, and so is probably waiting to read that disk.
const LEAST_HUNG_BEATS: u64 = 4;
/// Where commits are usually held up, one now and then takes this many times as long. So much is excused, up to a limit.
const STALL_PER_HOLD_UP: u64 = 8;
const MOST_COMMON_BEATS: u64 = 10 * BEATS_PER_TICK;
/// As `HUNG_BEATS`, at the least, for a checkpoint or other background work that gets no further. Its syncs are far larger.
const LEAST_HUNG_JOB_BEATS: u64 = 200 * BEATS_PER_TICK;
/// When a kernel that has stopped makes the leader try the disks, and when it is stuck whatever they do.
const PROBE_BEATS: u64 = 2;
const LEAST_STUCK_BEATS: u64 = 60 * BEATS_PER_TICK;
/// A store that fails is opened again at once, and looks well until its next write. So it is doubted for this long.
const PROBATION_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct Health {
    /// Beats since the last sync in which this copy had entries to sync.
    waited_beats: u64,
    /// Those that count. For a leader that is its [lag](super::racing) behind enough others to commit without it.
    stalled_beats: u64,
    /// The same behind the quickest. One that is slower may be waiting for this very disk.
    outpaced_beats: u64,
    has_hung: bool,
    /// How far the background job has got, and for how long it has stood there.
    job: (Option<(u64, u64)>, u64),
    job_patience: Patience,
    disk_patience: Patience,
    /// For how long each has been in hand, and the longer of the two.
    in_hand: [(Option<u64>, u64); 2],
    stuck_beats: u64,
    has_probed: bool,
    /// The longest that it has been held up, by its disk or its kernel, in a spell that would cost a leader its place.
    spell_beats: Option<u64>,
    kernel_patience: Patience,
    /// As the others were last told.
    told: Option<Trouble>,
}

impl Health {
    pub fn synced(&mut self) {
        let beats = std::mem::take(&mut self.stalled_beats);
        if beats < super::LEASE_TICKS as u64 * BEATS_PER_TICK {
            self.disk_patience.learn(beats);
        }
        (self.has_hung, self.waited_beats, self.outpaced_beats) = (false, 0, 0);
    }

    pub fn is_watching_kernel(&self) -> bool {
        self.stuck_beats > 0
    }

    pub fn may_soon_hang(&self) -> bool {
        self.stalled_beats.min(self.stuck_beats) > 0 && !self.has_hung
    }

    pub fn fade(&mut self, tick: u64) {
        self.disk_patience.fade(tick);
        self.kernel_patience.fade(tick);
        self.job_patience.fade(tick);
    }
}

impl Running {
    pub(super) fn disk_has_hung(&self) -> bool {
        self.health.has_hung
    }

    pub(super) fn trouble(&self, context: &Context) -> Option<Trouble> {
        let failed_lately = context.failure.filter(|&(tick, _)| context.tick < tick + PROBATION_TICKS);
        if self.damaged {
            Some(Trouble::Damaged)
        } else if self.disk_has_hung()
            || self.health.job.1 >= self.health.job_patience.beats(LEAST_HUNG_JOB_BEATS)
        {
            Some(Trouble::Hung)
        } else if self.store().is_space_low() || context.awaits_room() {
            Some(Trouble::Full)
        } else if let Some((_, trouble)) = failed_lately {
            Some(trouble)
        } else if self.health.stuck_beats >= self.most_stuck_beats(context) {
            Some(Trouble::Stuck)
        } else if context.has_certificate_expired {
            Some(Trouble::Expired)
        } else {
            (context.tick < context.unfit_until_tick).then_some(Trouble::Unfit)
        }
    }

    /// For a leader whose kernel has stopped too.
    fn least_hung_beats(&self, context: &Context) -> u64 {
        let common_beats = STALL_PER_HOLD_UP * self.heirs_hold_up_us(context) / context.beat_us();
        let excused_beats = self.excused_beats(context).max(common_beats.min(MOST_COMMON_BEATS));
        self.health.disk_patience.beats(LEAST_HUNG_BEATS.max(excused_beats))
    }

    fn most_stuck_beats(&self, context: &Context) -> u64 {
        self.health.kernel_patience.beats(LEAST_STUCK_BEATS).max(self.forborne_beats(context))
    }

    /// At each beat. A spell that the leader is allowed to sit out counts too, or patience would fade while they went on.
    pub(super) fn learn_from_spell(&mut self, context: &Context) {
        let is_sick = matches!(self.trouble(context), Some(Trouble::Hung | Trouble::Stuck));
        let least_hung_beats = self.least_hung_beats(context);
        let (leads, health) = (self.leads(), &mut self.health);
        let is_waiting_to_read = health.stalled_beats.min(health.stuck_beats) >= least_hung_beats;
        let beats = health.stalled_beats.max(health.outpaced_beats).max(health.stuck_beats);
        if !is_sick && !is_waiting_to_read && beats < HUNG_BEATS {
            self.forbearance.learn(health.spell_beats.take().unwrap_or(0));
        } else if leads || health.spell_beats.is_some() {
            health.spell_beats = health.spell_beats.max(Some(beats));
        }
    }

    pub(super) fn count_stalls(&mut self, context: &Context, beats: u64) {
        self.watch_work(context, beats);
        if self.wants_sync() {
            // The sync may have only just begun.
            self.health.waited_beats += if self.health.waited_beats == 0 { 1 } else { beats };
        }
        if self.leads() && (self.wants_sync() || self.health.is_watching_kernel()) {
            return self.race_followers(context, beats);
        }
        let (beats, health) = (self.health.waited_beats, &mut self.health);
        (health.stalled_beats, health.outpaced_beats, self.race) = (beats, 0, Race::default());
        health.has_hung |= beats >= HUNG_BEATS;
    }

    fn race_followers(&mut self, context: &Context, beats: u64) {
        if self.health.waited_beats <= 1 && !self.health.is_watching_kernel() {
            self.race = Race::default();
        }
        self.time_followers(context, beats);
        let (forborne_beats, waited_beats) = (self.forborne_beats(context), self.health.waited_beats);
        let (hung_beats, least_hung_beats) =
            (HUNG_BEATS.max(forborne_beats), self.least_hung_beats(context).max(forborne_beats));
        let enough = quorum(self.history.current.voters.len());
        let lag = |followers| self.race.behind(followers, |race, copy| race.lag_behind(copy, waited_beats));
        let proved_lag =
            |followers| self.race.behind(followers, |race, copy| race.proved_lag_behind(copy, waited_beats));
        // A copy whose kernel has yet to start can give no entries, and has no service to lose.
        let counted_lag = if self.tickets.is_some() { proved_lag(1) } else { lag(1) };
        let health = &mut self.health;
        (health.stalled_beats, health.outpaced_beats) = (lag(enough), lag(1));
        health.has_hung |=
            counted_lag >= hung_beats || proved_lag(enough).min(health.stuck_beats) >= least_hung_beats;

        // A kernel that waits for a read writes nothing, so there would be no sync to compare.
        if health.stuck_beats >= PROBE_BEATS && self.tickets.is_some() && !health.has_probed {
            health.has_probed = true;
            self.probe();
        } else if !health.has_hung {
            let (stuck_lag, lag) = (health.stalled_beats.min(health.stuck_beats), health.outpaced_beats);
            self.probe_if_due(stuck_lag, least_hung_beats);
            if !self.syncs_only_probes() {
                self.probe_if_due(lag, hung_beats);
            }
        }
        self.await_followers();
    }

    /// Whether that copy has been spared what ails this leader. A kernel may be stuck only because every disk has stalled.
    pub(super) fn is_outpaced_by(&self, context: &Context, copy: u64) -> bool {
        let health = &self.health;
        match self.trouble(context) {
            Some(Trouble::Stuck) => {
                self.race.lag_behind(copy, health.stuck_beats) >= self.most_stuck_beats(context)
            }
            Some(Trouble::Hung) if health.has_hung => {
                self.race.lag_behind(copy, health.waited_beats) >= self.least_hung_beats(context)
            }
            _ => true,
        }
    }

    /// Counts for how long the background job and the kernel have got no further.
    fn watch_work(&mut self, context: &Context, beats: u64) {
        let job = context.maintaining_since_us.map(|since_us| (since_us, self.store().progress()));
        let health = &mut self.health;
        if job.is_some() && job == health.job.0 {
            health.job.1 += beats;
        } else {
            let (_, waited_beats) = std::mem::replace(&mut health.job, (job, 0));
            health.job_patience.learn(waited_beats.min(2 * LEAST_HUNG_JOB_BEATS));
        }
        for (watched, work) in health.in_hand.iter_mut().zip(context.in_hand.into_iter().flatten()) {
            *watched = (work, if work.is_some() && work == watched.0 { watched.1 + beats } else { 0 });
        }
        let before = std::mem::replace(&mut health.stuck_beats, health.in_hand[0].1.max(health.in_hand[1].1));
        if health.stuck_beats < before {
            // A step that waited for the disk says nothing of how long a healthy one can be.
            health.kernel_patience.learn(if health.has_hung { 0 } else { before });
            health.has_probed = false;
        }
    }

    /// Tells the others of any change at once.
    pub fn check_health(&mut self, context: &mut Context) {
        let trouble = self.trouble(context);
        if std::mem::replace(&mut self.health.told, trouble) != trouble {
            self.report_to_all(context);
        }
        if context.set_trouble(trouble) && matches!(trouble, Some(Trouble::Hung | Trouble::Full)) {
            context.disk_errors += 1;
        }
    }
}
