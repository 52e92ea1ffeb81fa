//! A stint: one vat's next tasks, run ahead on any thread.
//!
//! Each of its cranks supposes that the earlier ones commit, that no promise settles meanwhile, and that no send is refused. The
//! kernel checks that as it [adopts](super::adoption) them. A stint stops at the first task that is not plain, and leaves that and
//! the rest to the kernel. So it decides nothing, and may be dropped at any point.

mod view;

use std::{collections::VecDeque, ops::Range, sync::Arc};

use smol_str::SmolStr;
use vatkeep_abi::{CodeId, End, Vm};

pub(super) use self::view::Snapshot;
use self::view::{Overlay, View};
use super::{Cause, How, Ran, aside::Venue, delivery::Buffers, draft::Draft, ground::Ground, host::Crank};
use crate::{
    Meter, Storage,
    state::{CodeNo, Kind, ReplyTo, Stage, Task, VatId},
    vats::VatStep,
};

/// A stint numbers what it makes from here, above every lasting ID.
pub(super) const FIRST_PASSING_ID: u64 = 1 << 63;

/// What a thread needs to run a stint. The storage must be at the kernel's own checkpoint.
pub struct Tools<'a> {
    pub vm: &'a mut dyn Vm,
    pub storage: &'a mut dyn Storage,
    pub meter: &'a mut dyn Meter,
}

pub struct Stint(pub(super) Box<Parts>);

pub(super) struct Parts {
    pub snapshot: Option<Arc<Snapshot>>,
    pub expected_ns: u64,
    pub spent_ns: u64,
    /// It runs so many tasks: first those with these numbers, and then those in memory.
    pub tasks: usize,
    pub stored: Range<u64>,
    pub unstored: VecDeque<Task>,
    pub overlay: Overlay,
    pub cranks: Cranks,
    /// The lasting IDs of what its adopted cranks have made.
    pub ids: Vec<u64>,
    pub adopted: usize,
    /// The task that the kernel is running is the stint's next.
    pub is_due: bool,
}

#[derive(Default)]
pub(super) struct Cranks {
    pub vat: VatId,
    code: Option<(CodeNo, CodeId)>,
    long_methods: Vec<(SmolStr, Venue)>,
    buffers: Buffers,
    /// No later one will read what this one writes.
    is_last: bool,
    pub bytes: usize,
    pub ahead: VecDeque<Ahead>,
    #[expect(clippy::vec_box, reason = "drafts are large, and are passed on")]
    pub spent_drafts: Vec<Box<Draft>>,
}

pub(super) struct Ahead {
    pub ran: Ran,
    pub venue: Venue,
    pub ids_drawn: u64,
}

impl Stint {
    /// It has no task yet. It takes the memory of `spare`.
    pub(super) fn new(spare: Option<Self>, vat: VatId, step: &mut VatStep<'_>) -> Self {
        let dice = step.secrets.dice.fork();
        let mut parts = match spare {
            Some(Self(mut parts)) => {
                parts.overlay.dice = dice;
                parts.ids.clear();
                (parts.stored, parts.spent_ns, parts.adopted, parts.is_due, parts.cranks.bytes) =
                    Default::default();
                parts
            }
            None => {
                let (snapshot, expected_ns, spent_ns, tasks, stored, unstored, cranks, ids, adopted, is_due) =
                    Default::default();
                let overlay = Overlay::new(&step.log.backing().hasher, dice);
                Box::new(Parts {
                    snapshot,
                    expected_ns,
                    spent_ns,
                    tasks,
                    stored,
                    unstored,
                    overlay,
                    cranks,
                    ids,
                    adopted,
                    is_due,
                })
            }
        };
        let (Parts { overlay, cranks, .. }, row) = (&mut *parts, &step.vats[vat].row);
        (overlay.name, overlay.root) = (row.name.as_str().into(), row.root);
        (cranks.vat, cranks.code) = (vat, Some((row.code, step.runner.codes[row.code.0 as usize].0)));
        step.runner.asides.long_methods(vat).clone_into(&mut cranks.long_methods);
        Self(parts)
    }

    pub fn vat(&self) -> u32 {
        self.0.cranks.vat.0
    }

    /// The VM that runs it must have this module.
    pub fn code(&self) -> CodeId {
        self.0.cranks.code.expect("it has a vat").1
    }

    pub fn expected_ns(&self) -> u64 {
        self.0.expected_ns
    }

    /// What its cranks took.
    pub fn spent_ns(&self) -> u64 {
        self.0.spent_ns
    }

    /// It does nothing a second time.
    pub fn run(&mut self, Tools { vm, storage, meter }: &mut Tools<'_>) {
        let Parts { snapshot, spent_ns, tasks, stored, unstored, overlay, cranks, .. } = &mut *self.0;
        let Some(snapshot) = snapshot.take() else { return };
        overlay.begin();
        let mut view = View { snapshot: &snapshot, overlay, storage: *storage, is_stumped: false };
        let mut unstored = unstored.iter();
        meter.lap_ns();
        for left in (0..*tasks).rev() {
            cranks.is_last = left == 0;
            let ahead = match stored.next() {
                Some(number) => {
                    view.task((cranks.vat, number)).and_then(|task| cranks.run_task(&task, &mut view, *vm))
                }
                None => unstored.next().and_then(|task| cranks.run_task(task, &mut view, *vm)),
            };
            let Some(ahead) = ahead else { break };
            let Ran { draft, concluded, elsewhere_ns, .. } = &mut cranks.ahead.push_back_mut(ahead).ran;
            cranks.bytes += draft.bytes;
            view.overlay.spare_bytes = view.overlay.spare_bytes.saturating_sub(draft.bytes);
            // A vat that has passed a limit is about to be throttled, or to run aside.
            let goes_on = left > 0
                && draft.alarm_kinds.is_none()
                && !matches!(concluded, Err(End::OutOfFuel | End::OutOfMemory));
            if goes_on && concluded.is_ok() {
                view.lay_over(draft);
            }
            *elsewhere_ns = meter.lap_ns();
            *spent_ns += *elsewhere_ns;
            if !goes_on || *spent_ns > LONGEST_NS {
                break;
            }
        }
        overlay.end();
    }
}

/// A vat's cranks may turn out far longer than its last, and every other vat waits for the round.
const LONGEST_NS: u64 = 2_000_000;

impl Cranks {
    fn run_task(&mut self, task: &Task, view: &mut View<'_>, vm: &mut dyn Vm) -> Option<Ahead> {
        let mut is_live = |object| matches!(view.kind(object), Ok(Kind::Local(_)));
        match *task {
            Task::Call { target, ref call } if !call.method.is_empty() && is_live(target) => {
                self.run_crank(call.cause(target), call.reply, view, vm)
            }
            Task::GroupEnd(target) if is_live(target) => {
                self.run_crank(Cause::GroupEnd { target }, ReplyTo::Nobody, view, vm)
            }
            Task::Resume(id) => {
                let call =
                    view.suspended(id).filter(|call| self.code.is_some_and(|(code, _)| code == call.code))?;
                let Stage::Woken { timed_out } = call.stage else { return None };
                let (state, label, reply) = (call.state.clone(), call.label.clone(), call.reply);
                self.run_crank(Cause::Resume { state: &state, timed_out, label: &label }, reply, view, vm)
            }
            _ => None,
        }
    }

    fn run_crank(
        &mut self,
        cause: Cause<'_>,
        reply: ReplyTo,
        view: &mut View<'_>,
        vm: &mut dyn Vm,
    ) -> Option<Ahead> {
        let (venue, (_, code)) = (Venue::of(cause.method(), &self.long_methods), self.code?);
        if matches!(venue, Venue::Aside { .. }) || view.overlay.spare_bytes == 0 {
            return None;
        }
        let (mut draft, first_new_id) = (self.spent_drafts.pop().unwrap_or_default(), view.overlay.next_id);
        draft.clear();
        draft.begin(self.vat, cause, reply, first_new_id, &view.snapshot.hasher);
        let crank = Crank { ground: view, draft: &mut draft };
        let (end, fuel) = self
            .buffers
            .deliver(crank, cause, How::Here(venue), false, |fuel, delivery, mut host| {
                vm.run(code, fuel, delivery, &mut host)
            })
            .ok()?;
        let concluded = draft.conclude(cause, &end);
        let is_stumped =
            view.is_stumped || concluded.is_ok() && view.check_writes(&mut draft, self.is_last).is_err();
        if is_stumped || matches!(end, End::HostFailed(_)) {
            vm.discard();
            return None;
        }
        let ran = Ran { concluded, draft, fuel, elsewhere_ns: 0 };
        vm.recycle(end);
        Some(Ahead { ran, venue, ids_drawn: view.overlay.next_id - first_new_id })
    }
}
