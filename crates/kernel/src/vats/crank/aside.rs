//! Long cranks run aside, on another thread, while the kernel takes other steps.
//!
//! Nothing interrupts a step, so one crank that held the thread for 50 ms would defeat any scheduler. A crank on the
//! thread therefore gets only a little of its fuel. If it needs more, it is dropped and run aside, with a draft that lasts
//! from turn to turn, and so are its method's next cranks. Its vat is parked
//! meanwhile, and only a vat's own cranks change its objects, so what the crank reads of them stays as it was. A promise
//! may settle, though. If the crank saw that one pending, it is dropped. So each crank is still as if it had run in the
//! step that commits it. A run that takes too many turns is dropped too. Either way the crank is then run on the
//! kernel's thread, where nothing can come between.
//!
//! A crank that misses row after row also runs aside, where it goes on from each miss and does not begin again.
//!
//! A *batch* declares many items, or asks the host so often that it would spend its time aside waiting for answers. It gets more fuel on the thread first.

use smol_str::SmolStr;
use vatkeep_abi::{CodeId, End, Progress};

use super::{Cause, How, Obstacle, draft::Draft};
use crate::{
    ErrandKind, Lookup,
    schedule::Source,
    state::{PromiseId, ReplyTo, VatId},
    vats::VatStep,
    waits::Tries,
};

/// A crank is long if it burns this much fuel, besides what it takes to read its delivery.
const LONG_FUEL: u64 = 2_000_000;
const FUEL_PER_DELIVERED_BYTE: u64 = 16;
/// A batch burns less than this for each question, which is about what one takes aside on a busy machine.
const FUEL_PER_QUESTION: u64 = 32_000;
/// Or this for each item that it declares.
const FUEL_PER_ITEM: u64 = 256_000;
const BATCH_FUEL: u64 = 40_000_000;
/// Each time that a long crank burns this much, one more of its method's runs aside. A short crank takes about as long
/// there, so a method that is seldom long loses no more than its long cranks cost.
const FUEL_PER_CRANK_ASIDE: u64 = 500_000;
/// A crank that commits more changes than this holds the thread to apply them, so it gains little by running aside.
const MANY_CHANGES: usize = 256;
/// Aside, each question waits for two threads to be run. On a busy machine this many take far longer than the crank.
const MANY_QUESTIONS: usize = 1024;
/// On a machine that is short of cores, so do this many. The method then comes back for a while, once a run has taken this
/// many times its own work, and this much more.
const SOME_QUESTIONS: usize = 32;
const STARVED_FACTOR: u64 = 10;
const STARVED_US: u64 = 500_000;
const STARVED_STAY_US: u64 = 60_000_000;
/// A short crank that has taken this long aside has cost more than a trial would.
const SLOW_SHORT_US: u64 = 20_000;
/// A run is given up once it has taken both this many turns and this long since it last waited for a row.
const MOST_TURNS: u64 = 64;
const LONGEST_US: u64 = 1_000_000;
/// A crank runs aside once its task has been put off for this many different rows.
const COLD_TRIES: u32 = 256;
/// For each vat.
const MAX_LONG_METHODS: usize = 16;
const IDLE_US: u64 = 2000;

/// Where a crank runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Venue {
    /// On the kernel's thread, unless it turns out to be long.
    Trial,
    /// The same, with the fuel for a batch.
    Batch,
    /// There to its end. So do its method's next, until this `steady_us` at least.
    Here { until_us: u64 },
    /// So do this many of its method's.
    Aside { cranks: u64 },
}

impl Venue {
    #[inline]
    pub fn of(method: &str, long_methods: &[(SmolStr, Self)]) -> Self {
        long_methods.iter().find(|(name, _)| name == method).map_or(Self::Trial, |(_, venue)| *venue)
    }

    /// The most that a crank may burn there, if it is on trial.
    pub fn trial_fuel(self, delivered_bytes: u64) -> Option<u64> {
        let fuel = match self {
            Self::Trial => LONG_FUEL,
            Self::Batch => BATCH_FUEL,
            Self::Here { .. } | Self::Aside { .. } => return None,
        };
        Some(fuel + FUEL_PER_DELIVERED_BYTE * delivered_bytes)
    }
}

/// How a run ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Commits,
    Fails,
    /// It failed, perhaps only because a row looked absent.
    Cold,
    /// Its trial had too little fuel.
    NeedsMore,
}

struct Run {
    draft: Box<Draft>,
    began_us: u64,
    has_waited_for_rows: bool,
    /// When its last turn was, unless that missed a row.
    last_turn_us: Option<u64>,
    /// How many such turns have answered a question, and the time from each such turn to the next.
    turns: u64,
    turns_us: u64,
    /// How often the task had been put off when this run began. A run that is dropped has made no headway.
    earlier_tries: Tries,
}

#[derive(Default)]
pub(super) struct Asides {
    /// For each vat, the methods that have had long cranks, the latest last.
    long_methods: Vec<Vec<(SmolStr, Venue)>>,
    runs: Lookup<VatId, Run>,
    /// The vats whose first task has had its run aside.
    given_up: Lookup<VatId, ()>,
    pub are_barred: bool,
    /// When the kernel counts as idle, unless another crank runs on its thread first.
    pub idle_from_us: u64,
}

impl Asides {
    #[inline]
    pub fn venue(&self, vat: VatId, method: &str) -> Venue {
        if self.are_barred || !self.given_up.is_empty() && self.given_up.contains_key(&vat) {
            return Venue::Here { until_us: 0 };
        }
        Venue::of(method, self.long_methods(vat))
    }

    #[inline]
    pub fn long_methods(&self, vat: VatId) -> &[(SmolStr, Venue)] {
        self.long_methods.get(vat.0 as usize).map_or(&[], |methods| methods)
    }

    /// Whether the vat's first task is running aside, or has been.
    pub fn has_begun(&self, vat: VatId) -> bool {
        self.runs.contains_key(&vat) || self.given_up.contains_key(&vat)
    }

    /// The vat has got past the task at its head.
    #[inline]
    pub fn next_task(&mut self, vat: VatId) {
        if !self.given_up.is_empty() {
            self.given_up.remove(&vat);
        }
    }

    fn forget(&mut self, vat: VatId, method: &str) -> Option<Venue> {
        let methods = self.long_methods.get_mut(vat.0 as usize)?;
        Some(methods.remove(methods.iter().position(|(name, _)| name == method)?).1)
    }

    fn remember(&mut self, vat: VatId, method: &str, venue: Venue) {
        let place = vat.0 as usize;
        self.long_methods.resize_with(self.long_methods.len().max(place + 1), Vec::new);
        let methods = &mut self.long_methods[place];
        if methods.len() == MAX_LONG_METHODS {
            methods.remove(0);
        }
        methods.push((method.into(), venue));
    }
}

impl VatStep<'_> {
    #[inline]
    pub(super) fn venue(&self, vat: VatId, cause: Cause<'_>) -> Venue {
        let asides = &self.runner.asides;
        let keeps_missing = self.waits.tries(Source::Vat(vat).into()).with_headway() >= COLD_TRIES
            && matches!(cause, Cause::Call { .. } | Cause::Resume { .. })
            && !(asides.are_barred || asides.given_up.contains_key(&vat));
        if keeps_missing { Venue::Aside { cranks: 1 } } else { asides.venue(vat, cause.method()) }
    }

    /// Begins the crank, or gives it a turn. Once it has ended, returns its draft, end and fuel, and how long it ran.
    #[cold]
    pub(super) fn run_aside(
        &mut self,
        vat: VatId,
        code: CodeId,
        cause: Cause<'_>,
        reply: ReplyTo,
    ) -> Result<(Box<Draft>, End, u64, u64), Obstacle> {
        let (now_us, waiter) = (self.clock.now.steady_us, Source::Vat(vat).into());
        let mut run = self.runner.asides.runs.remove(&vat).unwrap_or_else(|| {
            self.counters.cranks_run_aside += 1;
            let mut draft = self.new_draft(vat, cause, reply);
            draft.is_aside = true;
            self.runner.draft = Some(Box::default());
            Run {
                draft,
                began_us: now_us,
                has_waited_for_rows: false,
                last_turn_us: None,
                turns: 0,
                turns_us: 0,
                earlier_tries: self.waits.tries(waiter),
            }
        });
        run.turns_us += run.last_turn_us.take().map_or(0, |last_us| now_us - last_us);
        if run.turns > MOST_TURNS && run.turns_us > LONGEST_US {
            self.runner.vm.as_mut().expect("no crank is running").abandon(vat.0);
            self.runner.asides.given_up.insert(vat, ());
            return Err(Obstacle::Aside);
        }
        let asked = (run.draft.questions, run.draft.bytes);
        let progress = self.deliver(&mut run.draft, code, cause, How::Aside);
        // A row that never comes must use up its tries, so that a read waits for it and reports why.
        if self.waits.misses().any() {
            (run.has_waited_for_rows, run.turns, run.turns_us) = (true, 0, 0);
        } else {
            run.last_turn_us = Some(now_us);
            run.turns += u64::from(asked != (run.draft.questions, run.draft.bytes));
            self.waits.rewind_tries(waiter, run.earlier_tries);
        }
        match progress {
            Progress::Ended(end, fuel) if self.is_up_to_date(&run.draft) => {
                // Its vat is not to blame for a pause of the machine, or for waiting its turn.
                let took_us = now_us - run.began_us;
                let ran_ns = self.stopwatch.meter.fuel_ns(fuel).min(took_us * 1000);
                if !run.has_waited_for_rows {
                    run.draft.starved_us = took_us.saturating_sub(STARVED_FACTOR * ran_ns / 1000);
                }
                return Ok((run.draft, end, fuel, ran_ns));
            }
            Progress::Ended(..) => {
                self.runner.vm.as_mut().expect("the crank is over").discard();
                self.runner.asides.given_up.insert(vat, ());
                return Err(Obstacle::Aside);
            }
            Progress::Again => {}
            Progress::After(work) => {
                let errand = self.log.backing().errand_id((vat, run.draft.first_new_id, run.began_us));
                self.waits.misses().start(errand, ErrandKind::Crank, work);
            }
        }
        self.runner.asides.runs.insert(vat, run);
        Err(Obstacle::Aside)
    }

    /// Whether such a crank would begin on the kernel's thread, and disturb none of the vat's that is aside.
    pub(crate) fn runs_here(&self, vat: VatId, method: &str) -> bool {
        let asides = &self.runner.asides;
        !asides.has_begun(vat) && !matches!(asides.venue(vat, method), Venue::Aside { .. })
    }

    pub(super) fn is_up_to_date(&mut self, draft: &Draft) -> bool {
        let is_old = |id: &&PromiseId| id.0 < draft.first_new_id;
        let mut resolved = draft.acts.iter().filter_map(|act| act.resolves()).filter(is_old);
        draft.seen_pending.iter().all(|id| self.graph.pending(*id).is_some())
            && resolved.all(|id| self.is_open(*id))
    }

    /// The vat has got past the task, or another of its cranks is about to run.
    #[inline]
    pub(super) fn abandon_aside(&mut self, vat: VatId) {
        if !self.runner.asides.runs.is_empty() && self.runner.asides.runs.remove(&vat).is_some() {
            self.runner.vm.as_mut().expect("no crank is running").abandon(vat.0);
        }
    }

    /// Decides where the method's next cranks run.
    #[inline]
    pub(super) fn note_fuel(&mut self, draft: &Draft, cause: Cause<'_>, fuel: u64, verdict: Verdict) {
        let fuel = fuel.saturating_sub(FUEL_PER_DELIVERED_BYTE * draft.delivered_bytes);
        if fuel < LONG_FUEL && !draft.is_aside {
            self.runner.asides.idle_from_us = self.clock.now.steady_us + IDLE_US;
            return;
        }
        let changes =
            draft.map_writes() + draft.acts.len() + draft.handles.iter().filter(|it| it.1.is_some()).count();
        let commits = verdict == Verdict::Commits;
        let batch_fuel = FUEL_PER_QUESTION * draft.questions as u64 + FUEL_PER_ITEM * u64::from(draft.items);
        let is_batch = verdict != Verdict::Fails && fuel < batch_fuel;
        let is_chatty = commits && (changes > MANY_CHANGES || draft.questions > MANY_QUESTIONS);
        let is_starved = commits && draft.questions > SOME_QUESTIONS && draft.starved_us > STARVED_US;
        let (asides, now_us) = (&mut self.runner.asides, self.clock.now.steady_us);
        let earlier = asides.forget(draft.vat, cause.method());
        let (left, until_us) = match earlier {
            _ if is_starved => (0, now_us + STARVED_STAY_US),
            Some(Venue::Aside { cranks }) if draft.starved_us < SLOW_SHORT_US => (cranks, 0),
            Some(Venue::Here { until_us }) if commits => (0, until_us),
            _ => (0, 0),
        };
        let venue = match if fuel < LONG_FUEL {
            left.saturating_sub(1)
        } else {
            left.max(fuel / FUEL_PER_CRANK_ASIDE)
        } {
            _ if is_chatty || until_us > now_us => Venue::Here { until_us },
            _ if is_batch
                && verdict == Verdict::Cold
                && let Some(here @ Venue::Here { .. }) = earlier =>
            {
                here
            }
            _ if is_batch && (LONG_FUEL..BATCH_FUEL).contains(&fuel) => Venue::Batch,
            0 => return,
            cranks => Venue::Aside { cranks },
        };
        asides.remember(draft.vat, cause.method(), venue);
    }
}
