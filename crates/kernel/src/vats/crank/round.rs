//! Running the cranks of several vats side by side.
//!
//! While cranks keep a kernel busy, a step that would run one gives its vat a *ticket* instead, and is charged for that. So the
//! scheduler chooses just as it does on one core. A *round* then lends the rows to a [`Crew`], which runs a [`Stint`] for each vat
//! with tickets. Last, the kernel takes the ticketed tasks in order, each in a step of its own, and adopts their cranks.

use std::{mem, sync::Arc};

use super::stint::{Snapshot, Stint, Tools};
use crate::{
    limits::{ROUND_BYTES, STINT_BYTES},
    state::{Chore, Maps, ObjectId, Task, VatId},
    vats::{VatPart, VatStep},
};

/// The threads that help a kernel. It has none of its own.
pub trait Crew {
    /// How many could run stints now, with the kernel's.
    fn threads(&mut self) -> usize;

    /// Runs stints on about so many threads, in any order, and leaves them all there again. The kernel's own thread has `own` for that.
    /// The kernel runs the tasks of any that is left as it was.
    fn run(&mut self, stints: &mut Vec<Stint>, threads: usize, own: Tools<'_>);

    /// Has about so many other threads do these, if they have time.
    fn offer(&mut self, chores: Vec<Chore>, helpers: usize);

    /// The kernel has taken the next crank of the vat's stint.
    fn adopted(&mut self, _vat: u32) {}

    /// It will take no more of them.
    fn ended(&mut self, _vat: u32) {}

    /// Lets go of its threads and modules, until the next round.
    fn rest(&mut self) {}

    /// A simulated crew lowers what a round may read and write, so that small rows pass it.
    fn most_bytes(&self) -> usize {
        usize::MAX
    }

    /// A simulated crew costs nothing, so it is used for every crank, however quiet the kernel.
    fn is_free(&self) -> bool {
        false
    }
}

/// The demand for help is judged this often. It is the time of the cranks that could run beside the busiest vat's, as a share of one core.
const WINDOW_US: u64 = 10_000;
const BUSY_PERCENT: u64 = 16;
const STILL_BUSY_PERCENT: u64 = 8;
/// Rounds make each crank dearer by about a third, so the other vats must also have this share of the busiest one's time, over
/// about so many windows. journal/the-busiest-bank.md has the figures.
const LEAST_BESIDE_PERCENT: u64 = 66;
const REMEMBERED_WINDOWS: u64 = 8;
const REST_US: u64 = 2_000_000;
/// About what the kernel's thread spends to queue a task and adopt its crank. A shorter crank is better run at once.
const ADOPTION_NS: u64 = 2500;
/// Less work than this is not worth another thread.
const LEAST_WORK_NS: u64 = 80_000;
/// About what it takes to write, log or evict a row.
const ROW_NS: u64 = 250;
/// A round is due once it would take this long.
const ROUND_NS: u64 = 500_000;
const MOST_TICKETS: u64 = 1024;
/// So many stints are kept for their memory, if their cranks had no more bytes than this.
const SPARE_STINTS: (usize, usize) = (64, 128 << 10);

/// The next round.
#[derive(Default)]
pub(crate) struct Round {
    /// Tickets are being given, to vats whose cranks take at least this long.
    pub least_ns: Option<u64>,
    threads: u64,
    /// Those with tickets, in the order of their first.
    vats: Vec<VatId>,
    tickets: u64,
    all_ns: u64,
    longest_ns: u64,
    pub is_due: bool,
    /// A crowd has kept one of its calls waiting at the door.
    pub has_crowd: bool,
    /// What all tickets since the boot have been charged.
    pub charged_ns: u64,
}

/// One vat's part in rounds.
#[derive(Default)]
pub(crate) struct Share {
    pub tickets: u64,
    /// What its adopted cranks have lately cost the kernel's thread.
    adopting_ns: u64,
    pub(super) stint: Option<Stint>,
    /// The start of the last window in which it ran, and its time there.
    demand: (u64, u64),
}

#[derive(Default)]
pub(crate) struct Helpers {
    pub(super) crew: Option<Box<dyn Crew>>,
    is_free: bool,
    is_busy: bool,
    last_help_us: Option<u64>,
    window_began_us: u64,
    /// Of all vats in this window, and of the busiest.
    demand_ns: (u64, u64),
    balance: Balance,
    stints: Vec<Stint>,
    spare: Vec<Stint>,
}

/// Fading sums of the time of each window's busiest vat, and of the others'.
#[derive(Default)]
struct Balance {
    busiest_ns: u64,
    others_ns: u64,
}

impl Balance {
    /// Returns whether enough can run beside the busiest to pay for rounds.
    fn add(&mut self, busiest_ns: u64, others_ns: u64) -> bool {
        for (sum, ns) in [(&mut self.busiest_ns, busiest_ns), (&mut self.others_ns, others_ns)] {
            *sum = *sum - *sum / REMEMBERED_WINDOWS + ns;
        }
        100 * self.others_ns >= LEAST_BESIDE_PERCENT * self.busiest_ns
    }
}

impl Helpers {
    fn offer_chores(&mut self, maps: &mut Maps, threads: u64) {
        let helpers = (maps.unoffered_rows() as u64 * ROW_NS / LEAST_WORK_NS).min(threads.saturating_sub(1));
        if let Some(crew) = self.crew.as_mut().filter(|_| helpers > 0 || self.is_free) {
            crew.offer(maps.take_chores(), helpers as usize);
        }
    }
}

impl Round {
    /// How many times as long the kernel gathers for, so that each thread has its share.
    pub fn stretch(&self) -> u64 {
        self.threads.saturating_sub(2).clamp(1, 4)
    }

    #[inline]
    pub fn has_tickets(&self) -> bool {
        !self.vats.is_empty()
    }
}

impl VatPart {
    pub fn set_crew(&mut self, crew: Box<dyn Crew>) {
        self.runner.helpers = Helpers { is_free: crew.is_free(), crew: Some(crew), ..Helpers::default() };
    }

    /// Decides whether the work that follows is done in rounds.
    #[inline]
    pub fn review_demand(&mut self, now_us: u64) {
        let helpers = &mut self.runner.helpers;
        let Some(crew) = &mut helpers.crew else { return };
        let window_us = now_us - helpers.window_began_us;
        if window_us >= WINDOW_US {
            let (all_ns, busiest_ns) = mem::take(&mut helpers.demand_ns);
            let least_percent = if helpers.is_busy { STILL_BUSY_PERCENT } else { BUSY_PERCENT };
            let others_ns = all_ns - busiest_ns;
            let is_spread = helpers.balance.add(busiest_ns, others_ns);
            helpers.is_busy = is_spread && others_ns / 10 >= least_percent * window_us;
            helpers.window_began_us = now_us;
        }
        if helpers.last_help_us.take_if(|last_us| now_us >= *last_us + REST_US).is_some() {
            crew.rest();
            helpers.spare = Vec::new();
        }
        self.vats.round.threads = if helpers.is_busy || helpers.is_free { crew.threads() as u64 } else { 1 };
        if self.vats.round.threads > 1 && !helpers.is_free {
            helpers.last_help_us = Some(now_us);
        }
        self.db.maps.set_help(self.vats.round.threads > 1);
    }

    #[inline]
    pub fn offer_chores(&mut self) {
        self.runner.helpers.offer_chores(&mut self.db.maps, self.vats.round.threads);
    }

    /// The batch has had its last step.
    #[inline]
    pub fn begin_to_log(&mut self) {
        self.db.maps.begin_to_log();
        self.offer_chores();
    }

    /// When the crew's threads and memory are to be let go.
    pub fn rest_at_us(&self) -> Option<u64> {
        self.runner.helpers.last_help_us.map(|last_us| last_us + REST_US)
    }

    /// Begins to give tickets, if the kernel is busy, or stops.
    #[inline]
    pub fn gather(&mut self, may_gather: bool) {
        let least_ns = if self.runner.helpers.is_free { 0 } else { ADOPTION_NS };
        self.vats.round.least_ns = (may_gather && self.vats.round.threads > 1).then_some(least_ns);
    }

    pub fn note_adoption(&mut self, vat: VatId, spent_ns: u64) {
        let share = &mut self.vats[vat].share;
        if share.stint.is_some() {
            share.adopting_ns = (3 * share.adopting_ns + spent_ns) / 4;
        }
    }
}

impl VatStep<'_> {
    #[inline]
    pub(super) fn note_demand(&mut self, vat: VatId, cost_ns: u64) {
        let (helpers, (window, own_ns)) = (&mut self.runner.helpers, &mut self.vats[vat].share.demand);
        if mem::replace(window, helpers.window_began_us) != helpers.window_began_us {
            *own_ns = 0;
        }
        // A few long cranks, such as those that start vats, are no steady demand.
        let spared_ns = cost_ns.saturating_sub(ADOPTION_NS).min(2 * ROUND_NS);
        *own_ns += spared_ns;
        helpers.demand_ns = (helpers.demand_ns.0 + spared_ns, helpers.demand_ns.1.max(*own_ns));
    }

    /// Has the next round run one more of the vat's tasks. Returns false if all have tickets.
    pub(crate) fn give_ticket(&mut self, id: VatId) -> bool {
        let vat = &self.vats[id];
        if vat.share.tickets >= vat.queue().entries {
            return false;
        }
        let cost_ns = vat.usual.ns + vat.share.adopting_ns;
        self.vats.extra_calls_charged += vat.usual.extra_calls(1);
        let tickets = self.add_tickets(id, 1);
        let round = &mut self.vats.round;
        round.charged_ns += cost_ns;
        round.all_ns += cost_ns;
        round.longest_ns = round.longest_ns.max(tickets * cost_ns);
        round.is_due |= tickets > 1 && tickets * cost_ns >= ROUND_NS
            || round.all_ns >= round.threads * ROUND_NS.max(round.longest_ns)
            || round.tickets >= MOST_TICKETS;
        round.has_crowd |= self.clients.crowd_is_waiting();
        true
    }

    /// They have been paid for. Returns how many the vat has.
    pub(crate) fn add_tickets(&mut self, vat: VatId, tickets: u64) -> u64 {
        if self.vats[vat].share.tickets == 0 {
            self.vats.round.vats.push(vat);
        }
        self.vats.round.tickets += tickets;
        self.vats[vat].share.tickets += tickets;
        self.vats[vat].share.tickets
    }

    /// Runs the ticketed tasks ahead. Returns each vat with its tickets, which it has no longer.
    pub(crate) fn begin_round(&mut self) -> Vec<(VatId, u64)> {
        let (round, all) = (&mut self.vats.round, &mut self.vats.all);
        let ticketed = Vec::from_iter(round.vats.drain(..).map(|id| {
            let vat = &mut all[id.0 as usize];
            (id, mem::take(&mut vat.share.tickets).min(vat.queue().entries))
        }));
        (round.tickets, round.all_ns, round.longest_ns, round.is_due) = Default::default();
        self.run_stints(&ticketed, |step, vat, Stint(stint)| {
            let vat = &mut step.vats[vat];
            stint.stored = vat.row.first_task..vat.row.next_task;
            mem::swap(&mut stint.unstored, &mut vat.unstored);
        });
        for &(vat, _) in &ticketed {
            let vat = &mut self.vats[vat];
            vat.share.stint.iter_mut().for_each(|stint| mem::swap(&mut stint.0.unstored, &mut vat.unstored));
        }
        ticketed
    }

    pub(crate) fn end_round(&mut self) {
        self.vats.round.has_crowd = false;
    }

    /// Runs these wake-ups ahead.
    pub(crate) fn wake_ahead(&mut self, due: &[(VatId, ObjectId)]) {
        if self.vats.round.least_ns.is_none() {
            return;
        }
        let mut due = Vec::from_iter(due.iter().copied().filter(|(vat, _)| self.policy().gathers(*vat)));
        due.truncate(MOST_TICKETS as usize);
        due.sort_by_key(|(vat, _)| *vat);
        let counts =
            Vec::from_iter(due.chunk_by(|one, next| one.0 == next.0).map(|its| (its[0].0, its.len() as u64)));
        self.run_stints(&counts, |_, vat, Stint(stint)| {
            let its = &due[due.partition_point(|(other, _)| *other < vat)..][..stint.tasks];
            stint.unstored.extend(its.iter().map(|(_, object)| Task::GroupEnd(*object)));
        });
    }

    /// Whether the kernel would simply run the vat's tasks in order.
    fn may_run_ahead(&self, id: VatId) -> bool {
        let vat = &self.vats[id];
        self.policy().is_brisk(id)
            && self.runner.codes[vat.row.code.0 as usize].1
            && !(vat.row.terminated
                || vat.overtaking.is_some()
                || vat.runs_items_alone
                || vat.is_swamped()
                || self.runner.asides.has_begun(id))
    }

    /// Leaves a stint of so many tasks with each vat, unless one thread would be as quick. `fill` gives each its tasks.
    fn run_stints(&mut self, counts: &[(VatId, u64)], fill: impl Fn(&mut Self, VatId, &mut Stint)) {
        let runnable = counts.iter().filter(|(vat, tasks)| *tasks > 0 && self.may_run_ahead(*vat));
        let runnable =
            Vec::from_iter(runnable.map(|&(vat, tasks)| (vat, tasks, tasks * self.vats[vat].usual.ns)));
        let (all_ns, longest_ns) =
            runnable.iter().fold((0, 1), |(all, longest), it| (all + it.2, it.2.max(longest)));
        let threads =
            u64::div_ceil(all_ns, longest_ns).min(1 + all_ns.saturating_sub(longest_ns) / LEAST_WORK_NS);
        let threads = threads.min(self.vats.round.threads) as usize;
        if runnable.is_empty()
            || threads < 2 && !self.runner.helpers.is_free
            || !self.policy().may_run_ahead()
        {
            return;
        }
        let (snapshot, mut stints) =
            (Arc::new(Snapshot::take(self)), mem::take(&mut self.runner.helpers.stints));
        let crews_bytes = self.runner.helpers.crew.as_ref().map_or(0, |crew| crew.most_bytes());
        let round_bytes = ROUND_BYTES.min(crews_bytes).min(self.log.backing().budget.most_bytes.get());
        for &(vat, tasks, expected_ns) in &runnable {
            let stint = stints.push_mut(Stint::new(self.runner.helpers.spare.pop(), vat, self));
            (stint.0.snapshot, stint.0.tasks, stint.0.expected_ns) =
                (Some(snapshot.clone()), tasks as usize, expected_ns);
            stint.0.overlay.spare_bytes = STINT_BYTES.min(round_bytes / runnable.len());
            fill(self, vat, stint);
        }
        self.stopwatch.lap_ns();
        let mut storage = self.log.backing().storage.borrow_mut();
        let vm = &mut **self.runner.vm.as_mut().expect("no crank is running");
        let helpers = &mut self.runner.helpers;
        let crew = helpers.crew.as_mut().expect("only a kernel with a crew gives tickets");
        crew.run(&mut stints, threads, Tools { vm, storage: &mut **storage, meter: self.stopwatch });
        drop(storage);
        assert!(stints.len() == runnable.len(), "a crew gives back every stint");
        stints.iter_mut().for_each(|stint| stint.0.snapshot = None);
        Arc::into_inner(snapshot).expect("only stints share it").give_back(self);
        // Where rows are cached decides their order in a record.
        stints.sort_unstable_by_key(Stint::vat);
        for mut stint in stints.drain(..) {
            stint.0.overlay.teach(self);
            let vat = stint.0.cranks.vat;
            self.vats[vat].share.stint = Some(stint);
        }
        self.runner.helpers.stints = stints;
        self.counters.crank_rounds += 1;
        self.stopwatch.lap_ns();
    }

    /// Drops the cranks that have not been adopted.
    pub(crate) fn end_stint(&mut self, vat: VatId) {
        let Some(Stint(mut stint)) = self.vats[vat].share.stint.take() else { return };
        let helpers = &mut self.runner.helpers;
        helpers.crew.iter_mut().for_each(|crew| crew.ended(vat.0));
        helpers.offer_chores(&mut self.db.maps, self.vats.round.threads);
        self.counters.cranks_left_by_stints += (stint.tasks - stint.adopted) as u64;
        if helpers.spare.len() < SPARE_STINTS.0
            && stint.cranks.bytes <= SPARE_STINTS.1
            && stint.adopted == stint.tasks
        {
            stint.unstored.clear();
            helpers.spare.push(Stint(stint));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_need_several_busy_vats_and_not_one_even_window() {
        let mut balance = Balance::default();
        let mut after = |windows, others_ms: u64| {
            Vec::from_iter((0..windows).map(|_| balance.add(5_000_000, others_ms * 1_000_000)))
        };
        assert_eq!([after(50, 2), after(2, 5), after(50, 2)].concat(), [false; 102]);
        assert_eq!(after(50, 4)[10..], [true; 40]);
        assert_eq!(after(1, 0), [true]);
    }
}
