//! Never waiting for the disk or a compiler.
//!
//! Before a step changes anything, it *probes* the rows that it will need . A row that is cold starts an
//! [`Errand`] for another thread, and the step is put off until its errands are done. Only its own source waits. A crank
//! cannot say what it needs, so it probes as it runs, and is dropped if it has missed ([`crate::vats`]).
//!
//! A probe is only a forecast. A step that reads a cold row which it did not probe waits for the disk, and is still right.

use smallvec::SmallVec;
use vatkeep_wire::Token;

use super::Waits;
use crate::{
    ErrandId, Lookup, RequestId,
    clients::Line,
    schedule::Source,
    state::{Misses, PairId},
    timers::Dial,
};

/// A step that has this often missed a row that it had missed before waits for the disk instead. Its rows may be pushed out as fast as they come,
/// or a read may be failing, which only one that waits reports.
const MAX_VAIN_TRIES: u32 = 256;
/// So does one that has been put off this often in a row, though each try got further.
const MAX_TRIES: u32 = 1 << 16;
/// What it misses is remembered from this try on.
const USUAL_TRIES: u32 = 4;

/// What goes on once some errands are done.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub(crate) enum Waiter {
    Source(Source),
    Timers(Dial),
    /// Reading an outbox for its link.
    Outbox(PairId),
    Trim(PairId),
    /// Clients' requests of one line, or those whose line is not known yet.
    Requests(Option<Line>),
    Command(RequestId),
    /// Finding out which epochs a new checkpoint covers.
    Checkpoint,
    /// The kernel's owner, who asks again whether this is a live URL.
    Url(Token),
}

impl From<Source> for Waiter {
    fn from(source: Source) -> Self {
        Self::Source(source)
    }
}

impl Waiter {
    fn is_background(self) -> bool {
        use Source::{Cycles, Jobs, Recount, Released};
        matches!(
            self,
            Self::Source(Cycles | Jobs | Recount | Released) | Self::Timers(Dial::Uptime) | Self::Trim(_)
        )
    }
}

/// How often a step has been put off, and how often for a row that it had missed before.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tries {
    pub all: u32,
    vain: u32,
}

impl Tries {
    pub fn with_headway(self) -> u32 {
        self.all - self.vain
    }
}

#[derive(Default)]
struct Wait {
    errands: usize,
    tries: Tries,
    /// The first miss of each try.
    missed: std::collections::BTreeSet<u64>,
}

#[derive(Default)]
pub(super) struct Errands {
    /// Until it next gets past its step.
    by_waiter: Lookup<Waiter, Wait>,
    by_errand: Lookup<ErrandId, SmallVec<[Waiter; 1]>>,
}

/// Whatever takes steps.
pub(crate) trait Probing: Sized {
    fn waits(&mut self) -> &mut Waits;

    /// Runs something that only reads. Whatever is cold looks absent to it, and is noted as a miss.
    #[inline]
    fn probe<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> T {
        let waits = self.waits();
        let was_probing = waits.misses().is_probing.replace(!waits.may_block);
        let seen = look(self);
        self.waits().misses().is_probing.set(was_probing);
        seen
    }

    /// Starts to fetch what `look` misses, for no one in particular. Returns whether it missed nothing.
    #[inline]
    fn prefetch(&mut self, look: impl FnOnce(&mut Self)) -> bool {
        let before = self.waits().misses().count();
        self.probe(look);
        self.waits().misses().noted.borrow_mut().drain(before..).len() == 0
    }

    /// Whether a step can go ahead, since all that `needs` reads is at hand. If not, `waiter` is told when to try again.
    #[inline]
    fn is_at_hand(&mut self, waiter: impl Into<Waiter>, needs: impl FnOnce(&mut Self)) -> bool {
        let waiter = waiter.into();
        self.waits().begin_try(waiter) && {
            self.probe(needs);
            self.waits().end_try(waiter)
        }
    }
}

impl Waits {
    /// Those that waited for it. Each must be told by [`Self::end_one`].
    pub fn end_errand(&mut self, id: ErrandId) -> SmallVec<[Waiter; 1]> {
        self.misses().running.borrow_mut().remove(&id);
        self.errands.by_errand.remove(&id).unwrap_or_default()
    }

    /// One of its errands is done. Returns whether that was the last.
    pub fn end_one(&mut self, waiter: Waiter) -> bool {
        let wait = self.errands.by_waiter.get_mut(&waiter).expect("a waiter stays until it goes on");
        wait.errands -= 1;
        wait.errands == 0
    }

    #[inline]
    pub fn misses(&self) -> &Misses {
        &self.backing.misses
    }

    #[inline]
    pub fn is_waiting(&self, waiter: impl Into<Waiter>) -> bool {
        !self.errands.by_waiter.is_empty()
            && self.errands.by_waiter.get(&waiter.into()).is_some_and(|wait| wait.errands > 0)
    }

    #[inline]
    pub fn has_waiters(&self) -> bool {
        !self.errands.by_waiter.is_empty()
    }

    /// How often its step has been put off.
    #[inline]
    pub fn tries(&self, waiter: Waiter) -> Tries {
        if self.errands.by_waiter.is_empty() {
            Tries::default()
        } else {
            self.errands.by_waiter.get(&waiter).map(|wait| wait.tries).unwrap_or_default()
        }
    }

    /// A step that missed has got some of its work done all the same.
    pub fn note_headway(&mut self, waiter: impl Into<Waiter>) {
        self.rewind_tries(waiter.into(), Tries::default());
    }

    /// Forgets all but its first `tries`.
    pub fn rewind_tries(&mut self, waiter: Waiter, tries: Tries) {
        let Some(wait) = self.errands.by_waiter.get_mut(&waiter) else { return };
        wait.tries = tries;
        if wait.missed.len() > MAX_TRIES as usize {
            wait.missed.clear();
        }
    }

    /// Begins a step that may miss. Returns false if it is still waiting.
    #[inline]
    pub fn begin_try(&mut self, waiter: Waiter) -> bool {
        let tries = self.tries(waiter);
        self.may_block = tries.vain >= MAX_VAIN_TRIES || tries.all >= MAX_TRIES;
        self.misses().is_background.set(waiter.is_background());
        !self.is_waiting(waiter)
    }

    /// Has it wait for whatever has been missed, if anything has. Otherwise it has got past its step.
    #[inline]
    pub fn end_try(&mut self, waiter: Waiter) -> bool {
        self.misses().is_background.set(false);
        let has_missed = self.misses().any();
        if has_missed {
            self.wait_for_misses(waiter);
        } else if !self.errands.by_waiter.is_empty() && !self.is_waiting(waiter) {
            self.errands.by_waiter.remove(&waiter);
        }
        !has_missed
    }

    #[cold]
    pub fn wait_for_misses(&mut self, waiter: Waiter) {
        let missed = self.misses().noted.take();
        self.steps_put_off += 1;
        let wait = self.errands.by_waiter.entry(waiter).or_default();
        (wait.errands, wait.tries.all) = (wait.errands + missed.len(), wait.tries.all + 1);
        if let Some(first) = missed.first().filter(|_| wait.tries.all >= USUAL_TRIES) {
            wait.tries.vain += u32::from(!wait.missed.insert(first.0));
        }
        missed.into_iter().for_each(|id| self.errands.by_errand.entry(id).or_default().push(waiter));
    }
}
