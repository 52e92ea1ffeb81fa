//! The one way for a step to wait.
//!
//! A step that cannot go on changes nothing, and gives its [`Reason`]. One table holds each source's reason, wakes the source
//! when that may have gone, and is what operators are shown. A source that is woken too early only gives its reason again.

mod errands;
mod explain;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use crate::{
    Lookup,
    schedule::Source,
    state::{Backing, PairId, VatId},
};

pub(crate) use errands::{Probing, Tries, Waiter};

/// How a step ended.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Step {
    Done,
    /// Its source has nothing to do.
    Idle,
    Blocked(Reason),
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Reason {
    /// An errand is fetching them.
    Rows,
    /// An errand is fetching or compiling it.
    Module,
    /// The vat's crank is running on another thread.
    Aside,
    /// The machine has failed to run the vat: it has no memory or addresses, say, or cannot load the module.
    Host {
        until_us: u64,
    },
    /// The vat owes a delay.
    Throttle {
        until_us: u64,
    },
    /// Its next call is to a vat that has just turned others back.
    Full {
        vat: VatId,
        until_us: u64,
    },
    /// The store cannot take so many bytes more.
    Room {
        bytes: u64,
    },
    /// Nor the peer's next entry, an answer of this size, which may go on to another peer.
    RoomForAnswer {
        bytes: u64,
        onward: Option<PairId>,
    },
    /// Its next call is to a vat that must first run so many tasks.
    Vat {
        vat: VatId,
        tasks: u64,
    },
    /// The peer has yet to acknowledge too many answers.
    Debt,
    /// The peer has yet to refute the rumour of a later incarnation, for which calls by name wait.
    Rumour,
    /// What it has sent would flood a stream, until a peer has run that.
    Pace,
    Checkpoint,
    /// The vat is stopped until its operator upgrades it.
    Operator,
}

impl Reason {
    /// Whether a source with this reason is not even tried, until what it waits for has happened.
    fn parks(self) -> bool {
        matches!(self, Self::Rows | Self::Module | Self::Aside) || self.may_never_end()
    }

    pub fn may_never_end(self) -> bool {
        matches!(self, Self::Host { .. } | Self::Room { .. } | Self::Operator)
    }

    fn until_us(self) -> Option<u64> {
        match self {
            Self::Host { until_us } | Self::Throttle { until_us } | Self::Full { until_us, .. } => {
                Some(until_us)
            }
            _ => None,
        }
    }

    fn is_for_room(self) -> bool {
        matches!(self, Self::Room { .. } | Self::RoomForAnswer { .. })
    }
}

pub(crate) struct Waits {
    backing: Rc<Backing>,
    /// Sources that may have work, and have yet to be asked how much.
    woken: Vec<Source>,
    blocked: BTreeMap<Source, Reason>,
    /// Those of them that wait for a time, and for room.
    timed: BTreeSet<(u64, Source)>,
    for_room: BTreeSet<Source>,
    /// How many more tasks each vat must run before those that wait for it are woken.
    tasks_left: BTreeMap<VatId, u64>,
    errands: errands::Errands,
    pub steps_put_off: u64,
    /// The rest of this step does not probe.
    pub may_block: bool,
    /// For each peer, the last entry whose rows were probed ahead of its turn.
    pub probed: Lookup<PairId, u64>,
}

impl Waits {
    pub fn new(backing: &Rc<Backing>) -> Self {
        let (woken, blocked, timed, for_room, tasks_left, errands, steps_put_off, may_block, probed) =
            Default::default();
        Self {
            backing: backing.clone(),
            woken,
            blocked,
            timed,
            for_room,
            tasks_left,
            errands,
            steps_put_off,
            may_block,
            probed,
        }
    }

    /// The source takes turns until one of its steps finds nothing to do.
    #[inline]
    pub fn wake(&mut self, source: Source) {
        if self.woken.last() != Some(&source) {
            self.woken.push(source);
        }
    }

    pub fn next_woken(&mut self) -> Option<Source> {
        self.woken.pop()
    }

    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    /// How a step ended that can wait only for rows.
    pub fn step(&self, source: Source, has_worked: bool) -> Step {
        match has_worked {
            true => Step::Done,
            false if self.is_waiting(source) => Step::Blocked(Reason::Rows),
            false => Step::Idle,
        }
    }

    /// The source has taken this step.
    #[inline]
    pub fn note(&mut self, source: Source, step: Step) {
        match step {
            Step::Blocked(reason) => self.block(source, reason),
            _ if self.blocked.get(&source).is_some_and(|reason| !reason.parks()) => self.forget(source),
            _ => {}
        }
    }

    pub fn block(&mut self, source: Source, reason: Reason) {
        self.forget(source);
        self.blocked.insert(source, reason);
        self.timed.extend(reason.until_us().map(|until_us| (until_us, source)));
        self.for_room.extend(reason.is_for_room().then_some(source));
        if let Reason::Vat { vat, tasks } = reason {
            self.tasks_left.entry(vat).or_insert(tasks);
        }
    }

    pub fn unblock(&mut self, source: Source) {
        self.forget(source);
        self.wake(source);
    }

    fn forget(&mut self, source: Source) {
        let Some(reason) = self.blocked.remove(&source) else { return };
        reason.until_us().map(|until_us| self.timed.remove(&(until_us, source)));
        self.for_room.remove(&source);
    }

    pub fn blocked(&self) -> impl Iterator<Item = (Source, Reason)> {
        self.blocked.iter().map(|(source, reason)| (*source, *reason))
    }

    /// Why the vat's first task is not to be tried.
    #[inline]
    pub fn parked(&self, vat: VatId) -> Option<Reason> {
        self.blocked.get(&Source::Vat(vat)).copied().filter(|reason| reason.parks())
    }

    pub fn next_due_us(&self) -> Option<u64> {
        self.timed.first().map(|(until_us, _)| *until_us)
    }

    pub fn unblock_due(&mut self, now_us: u64) {
        while let Some(&(_, source)) = self.timed.first().filter(|(until_us, _)| *until_us <= now_us) {
            self.unblock(source);
        }
    }

    #[inline]
    pub fn any_for_room(&self) -> bool {
        !self.for_room.is_empty()
    }

    pub fn for_room(&self) -> impl Iterator<Item = (Source, Reason)> {
        self.for_room.iter().map(|source| (*source, self.blocked[source]))
    }

    /// The vat has got past a task.
    #[inline]
    pub fn note_task(&mut self, vat: VatId) {
        match self.tasks_left.get_mut(&vat) {
            Some(left @ 2..) => *left -= 1,
            Some(_) => self.let_sources_go(vat),
            None => {}
        }
    }

    pub fn let_sources_go(&mut self, vat: VatId) {
        if self.tasks_left.remove(&vat).is_some() {
            let held = self
                .blocked()
                .filter(|(_, reason)| matches!(*reason, Reason::Vat { vat: other, .. } if other == vat));
            Vec::from_iter(held).into_iter().for_each(|(source, _)| self.unblock(source));
        }
    }
}
