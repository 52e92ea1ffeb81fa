//! What one tenure has confirmed and when, how much of that the archive lacks, and why. Its lock is never held across I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::{Arc, atomic::AtomicUsize},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use vatkeep_store::Store;

use super::{Shared, dating::Dating};
use crate::{
    Time,
    layout::{Head, Lulls, Moment},
};

/// How long it stays an alarm that some points cannot be restored.
const LOSS_ALARM_LIFE: Duration = Duration::from_secs(3600);
/// In milliseconds. No other copy takes the lead and confirms an entry sooner than this after it was written.
const LEAST_LULL: u64 = 300;
/// An archive that has not answered a start's first round of requests by then is not waited for.
const FIRST_PATIENCE: Duration = Duration::from_millis(1500);
/// For each later step towards restoring the start, which is at most five requests in a row.
const STEP_PATIENCE: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Job {
    Log,
    Start,
    Rows,
    Upkeep,
}

pub(super) struct Tenure {
    pub shared: Arc<Shared>,
    pub store: Store,
    pub incarnation: u64,
    pub is_first: bool,
    /// How many searches in a row have failed.
    pub failed_searches: Mutex<u32>,
    /// The most streams that a search has read.
    pub searched: AtomicUsize,
    term: u64,
    began: Instant,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    dating: Dating,
    /// The archive's age when the tenure began, as far as is known.
    first_age: u64,
    latest: Moment,
    looked_at: Instant,
    /// Each with the look before it, at which none of its entries had been confirmed.
    unsent: VecDeque<(Moment, Instant)>,
    /// Of the unsent moments.
    lulls: Lulls,
    /// The log's last entry at each look that found unconfirmed ones new, with the date of the look before.
    unconfirmed: VecDeque<(u64, Time)>,
    /// While the archive has no whole base for this log: since when it has lacked work, and the rows that it has got.
    baseless: Option<(Instant, u64)>,
    troubles: BTreeMap<Job, String>,
    loss: Option<(Instant, String)>,
    /// Until the archive can restore this tenure: when it is given up, unless it has got further by then.
    awaited_until: Option<Instant>,
    has_ended: bool,
    is_sent: bool,
}

impl Tenure {
    pub fn begin(
        shared: Arc<Shared>,
        store: Store,
        term: u64,
        incarnation: u64,
        is_first: bool,
    ) -> Arc<Self> {
        store.keep_for_archive(Some(0));
        let state = Mutex::new(State {
            dating: Dating::default(),
            first_age: 1,
            latest: Moment { at: (shared.tuning.clock)(), index: 0 },
            looked_at: Instant::now(),
            unsent: VecDeque::new(),
            lulls: Lulls::new(),
            unconfirmed: VecDeque::new(),
            baseless: None,
            troubles: BTreeMap::new(),
            loss: None,
            awaited_until: Some(Instant::now() + FIRST_PATIENCE),
            has_ended: false,
            is_sent: false,
        });
        Arc::new(Self {
            shared,
            store,
            incarnation,
            is_first,
            failed_searches: Mutex::new(0),
            searched: AtomicUsize::new(0),
            term,
            began: Instant::now(),
            state,
            changed: Condvar::new(),
        })
    }

    pub fn keep_time(&self) {
        while self.pause(self.shared.tuning.tick) {
            self.look(&mut self.state.lock());
        }
    }

    fn look(&self, state: &mut State) {
        let (now, index) = (Instant::now(), self.store.confirmed());
        // A copy may take in the next leader's entries before its kernel hears that it was deposed.
        if state.has_ended || self.store.term_at(index) != Some(self.term) {
            return;
        }
        let latest =
            Moment { at: state.dating.date((self.shared.tuning.clock)(), self.began.elapsed()), index };
        let last = self.store.last().index;
        if last > state.unconfirmed.back().map_or(state.latest.index, |it| it.0) {
            state.unconfirmed.push_back((last, state.latest.at));
        }
        if index > state.latest.index {
            let since = state.unconfirmed.front().map(|it| it.1).filter(|at| at.0 + LEAST_LULL < latest.at.0);
            state.lulls.extend(since.map(|since| (latest.at, since)));
            while state.unconfirmed.pop_front_if(|it| it.0 <= index).is_some() {}
            state.unsent.push_back((latest, state.looked_at));
        }
        (state.latest, state.looked_at) = (latest, now);
        let base = self.store.log_base().index;
        while state.unsent.get(1).is_some_and(|(moment, _)| moment.index < base) {
            state.lulls.remove(&state.unsent[1].0.at);
            state.unsent.remove(1);
        }
    }

    /// The archive's [age](crate::layout::Piece::age), which is at least one that a piece has `reached`.
    pub fn age(&self, reached: u64) -> u64 {
        let (first_age, elapsed) =
            (&mut self.state.lock().first_age, self.began.elapsed().as_millis() as u64);
        *first_age = (reached + 1).saturating_sub(elapsed).max(*first_age);
        *first_age + elapsed
    }

    /// The archive is a step nearer to restoring this tenure, or it is not the archive that holds things up.
    pub fn note_progress(&self) {
        let state = &mut *self.state.lock();
        state.awaited_until = state.is_awaited().then(|| Instant::now() + STEP_PATIENCE);
    }

    pub fn stop_awaiting(&self) {
        self.state.lock().awaited_until = None;
    }

    pub fn is_awaited(&self) -> bool {
        self.state.lock().is_awaited()
    }

    pub fn leaps(&self) -> Vec<RangeInclusive<Time>> {
        self.state.lock().dating.leaps.clone()
    }

    pub fn lulls(&self, moments: &[Moment]) -> Lulls {
        let lulls = &self.state.lock().lulls;
        moments.iter().filter_map(|it| Some((it.at, *lulls.get(&it.at)?))).collect()
    }

    /// The first moments after `index`, or else the present one.
    pub fn moments_after(&self, index: u64, most: usize) -> Vec<Moment> {
        let state = &mut *self.state.lock();
        self.look(state);
        let later = state.unsent.iter().map(|(moment, _)| *moment).filter(|moment| moment.index > index);
        Some(later.take(most).collect::<Vec<_>>()).filter(|it| !it.is_empty()).unwrap_or(vec![state.latest])
    }

    /// The archive has a piece. Its entries, which follow `after`, stay in the log for the next tenure to compare.
    pub fn note_sent(&self, head: &Head, after: u64) {
        let state = &mut *self.state.lock();
        let since = state.lacking_since().unwrap_or_else(Instant::now);
        state.baseless =
            head.next_base.as_ref().filter(|_| head.base.is_none()).map(|next| (since, next.rows.bytes));
        while let Some((sent, _)) = state.unsent.pop_front_if(|(it, _)| it.index <= head.last().index) {
            state.lulls.remove(&sent.at);
        }
        if !state.has_ended {
            self.store.keep_for_archive(Some(after));
        }
    }

    pub fn note_trouble(&self, job: Job, error: Option<&anyhow::Error>) {
        let troubles = &mut self.state.lock().troubles;
        match error.map(|error| format!("{error:#}")) {
            Some(text) if troubles.insert(job, text.clone()).is_none() => {
                tracing::error!("the archive: {text}")
            }
            None if troubles.remove(&job).is_some() => tracing::info!("the archive works again"),
            _ => {}
        }
    }

    pub fn note_loss(&self, text: String) {
        tracing::error!("the archive {text}");
        self.state.lock().loss = Some((Instant::now(), text));
    }

    pub fn lag_and_alarm(&self) -> Option<(Duration, Option<String>)> {
        let state = &*self.state.lock();
        let unseen_since = (self.store.confirmed() > state.latest.index).then_some(state.looked_at);
        let lag = state.lacking_since().or(unseen_since).map_or(Duration::ZERO, |since| since.elapsed());
        let behind = format!("is {} s behind", lag.as_secs());
        let loss = state.loss.as_ref().filter(|(at, _)| at.elapsed() < LOSS_ALARM_LIFE);
        let alarm = match (state.troubles.first_key_value(), state.baseless) {
            (Some((Job::Log | Job::Start | Job::Rows, why)), _) => {
                Some(format!("{behind}, and cannot be written: {why}"))
            }
            (_, Some((_, bytes))) if lag >= self.shared.tuning.late && state.is_awaited() => Some(format!(
                "needs all the store's rows again, and has {} MiB so far. Nothing is confirmed until it has them; to serve \
                 at once, restart after `vatkeep archive set` with a new place",
                bytes >> 20
            )),
            (_, Some((_, bytes))) if lag >= self.shared.tuning.late => {
                Some(format!("{behind} until it has all the store's rows; it has {} MiB so far", bytes >> 20))
            }
            _ if lag >= self.shared.tuning.late => {
                Some(format!("{behind}: its store is slow or does not answer"))
            }
            (Some((Job::Upkeep, why)), _) => Some(format!("cannot be checked or pruned: {why}")),
            (None, _) => loss.map(|(_, text)| text.clone()),
        };
        (!state.has_ended).then_some((lag, alarm))
    }

    /// Returns whether the tenure goes on.
    pub fn pause(&self, time: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.has_ended, time);
        !state.has_ended
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().has_ended
    }

    pub fn end(&self) {
        let state = &mut *self.state.lock();
        self.look(state);
        state.has_ended = true;
        self.store.keep_for_archive(None);
        self.changed.notify_all();
    }

    pub fn note_all_sent(&self) {
        self.state.lock().is_sent = true;
        self.changed.notify_all();
    }

    pub fn wait_until_sent(&self, patience: Duration) {
        self.changed.wait_while_for(&mut self.state.lock(), |state| !state.is_sent, patience);
    }
}

impl State {
    fn is_awaited(&self) -> bool {
        self.awaited_until.is_some_and(|until| Instant::now() < until)
    }

    fn lacking_since(&self) -> Option<Instant> {
        self.baseless.map(|(since, _)| since).or(self.unsent.front().map(|(_, since)| *since))
    }
}
