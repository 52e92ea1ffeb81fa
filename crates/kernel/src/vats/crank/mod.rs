//! Running one crank.
//!
//! A crank only reads the kernel's tables. What it does gathers in a [`Draft`], which is applied if the crank
//! commits and thrown away if not. So there is nothing to undo, and no other input can be undone with it.

mod adoption;
mod apply;
mod aside;
mod code;
mod constants;
mod delivery;
mod draft;
mod entries;
mod ground;
mod handover;
mod host;
mod interpreters;
mod low_space;
mod map_writes;
mod needs;
mod parking;
mod rehearsal;
mod round;
mod stint;
mod surcharge;
mod takeover;
mod throttle;
mod unused_code;

use vatkeep_abi::{
    Code, CodeId, Effect, End, Level, MAX_TEXT_BYTES, Progress, Rejection, SCHEMA_KEY, SCHEMA_MAP,
    TAKE_OVER_KEY, Vm,
};

use self::{
    aside::{Venue, Verdict},
    delivery::{Buffers, trial_fuel},
    draft::{Draft, Ending, too_many_bytes},
    host::Crank,
    parking::Parking,
    rehearsal::REHEARSAL_FUEL,
};
use super::{VatStep, group_end, sent_method, suspend::Joins};
use crate::{
    Lookup, Output, clipped,
    graph::{Way, broken},
    load::OutboxPressure,
    schedule::extra_calls,
    state::{Call, CallId, CodeNo, Message, ObjectId, PairId, ReplyTo, Stage, Suspended, Tail, Task, VatId},
    waits::Probing,
};

pub(crate) use self::draft::Act;
pub(crate) use self::interpreters::read_program_row;
pub(crate) use self::parking::Obstacle;
pub(crate) use self::rehearsal::Rehearsals;
pub use self::round::Crew;
pub(crate) use self::round::{Round, Share};
pub use self::stint::{Stint, Tools};

pub(crate) struct Runner {
    /// Both are taken out while a crank runs.
    vm: Option<Box<dyn Vm>>,
    draft: Option<Box<Draft>>,
    buffers: Buffers,
    pub helpers: round::Helpers,
    /// Each module's hash, and whether the VM has it yet.
    pub codes: Vec<(CodeId, bool)>,
    search: Option<unused_code::Search>,
    pub parking: Parking,
    pub joins: Joins,
    asides: aside::Asides,
    declined: takeover::Declined,
    wakings: surcharge::Wakings,
    /// What clients' calls have met at each outbox.
    pressures: Lookup<PairId, OutboxPressure>,
}

impl Runner {
    pub fn new(vm: Box<dyn Vm>) -> Self {
        Self {
            vm: Some(vm),
            draft: Some(Box::default()),
            buffers: Buffers::default(),
            helpers: Default::default(),
            codes: Vec::new(),
            search: None,
            parking: Parking::default(),
            joins: Joins::default(),
            asides: Default::default(),
            declined: Default::default(),
            wakings: Default::default(),
            pressures: Lookup::default(),
        }
    }

    pub fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        self.wakings.interpreted.extend(interpreters::split(module).map(|_| code));
        self.vm.as_mut().expect("no crank is running").load(code, module)
    }
}

/// A crank that has run, and has changed nothing yet.
struct Ran {
    draft: Box<Draft>,
    /// An error is the end to roll it back with.
    concluded: Result<Ending, End>,
    fuel: u64,
    /// How long another thread took over it.
    elsewhere_ns: u64,
}

#[derive(Clone, Copy)]
enum How {
    Here(Venue),
    Rehearsal,
    Aside,
}

/// Why a vat is being run, in the kernel's terms.
#[derive(Clone, Copy)]
pub(crate) enum Cause<'a> {
    Start { args: &'a Message },
    Call { target: ObjectId, method: &'a str, args: &'a Message, caller: Option<&'a str>, items: u8 },
    Resume { state: &'a Message, timed_out: bool, label: &'a str },
    SendFailed { label: u64, method: &'a str, error: &'a Rejection },
    Broken { watcher: ObjectId, target: ObjectId, error: &'a Rejection },
    Upgrade { args: &'a Message },
    Cancel { state: &'a Message, label: &'a str },
    TakeOver { state: &'a Message, label: &'a str },
    GroupEnd { target: ObjectId },
}

impl Call {
    pub(crate) fn cause(&self, target: ObjectId) -> Cause<'_> {
        Cause::Call {
            target,
            method: &self.method,
            args: &self.args,
            caller: self.caller_address(),
            items: self.items,
        }
    }
}

impl<'a> Cause<'a> {
    fn message(self) -> Option<&'a Message> {
        match self {
            Self::Start { args } | Self::Call { args, .. } | Self::Upgrade { args } => Some(args),
            Self::Resume { state, .. } | Self::Cancel { state, .. } | Self::TakeOver { state, .. } => {
                Some(state)
            }
            Self::SendFailed { .. } | Self::Broken { .. } | Self::GroupEnd { .. } => None,
        }
    }

    /// What cranks that are alike have in common.
    fn method(self) -> &'a str {
        match self {
            Self::Call { method, .. }
            | Self::Resume { label: method, .. }
            | Self::TakeOver { label: method, .. } => method,
            Self::GroupEnd { .. } => group_end::METHOD,
            _ => "",
        }
    }

    /// What the sender calls it, if the crank is part of a one-way call.
    fn sent_method(self) -> &'a str {
        if let Self::Resume { label, .. } | Self::TakeOver { label, .. } | Self::Cancel { label, .. } = self {
            sent_method(label)
        } else {
            self.method()
        }
    }

    /// Whether the crank finishes something already begun, so that its sends have room beyond the limits.
    fn is_finishing(self) -> bool {
        !matches!(self, Self::Start { .. } | Self::Call { .. } | Self::Upgrade { .. })
    }
}

impl VatStep<'_> {
    /// Runs a task for a vat whose queue is empty, or queues it if it cannot run yet.
    pub(crate) fn run_task(&mut self, vat: VatId, task: Task) {
        if let Err(obstacle) = self.try_task(vat, &task) {
            self.postpone(vat, task, obstacle);
        }
    }

    /// After an obstacle, nothing has changed.
    pub(crate) fn try_task(&mut self, vat: VatId, task: &Task) -> Result<(), Obstacle> {
        let (code, terminated) = (self.vats[vat].row.code, self.vats[vat].row.terminated);
        match *task {
            Task::Call { target, ref call } if call.items > 0 => self.try_batch(vat, target, call)?,
            Task::Call { target: expected, ref call } => {
                if let Some(doubt) = self.doubt_queued_call(vat, call) {
                    self.end_stint(vat);
                    self.fail(call.reply, &call.method, doubt);
                    return Ok(());
                }
                let target = match call.grant().filter(|_| !terminated).map(|name| self.grant_of(vat, name)) {
                    None => expected,
                    Some(Ok(target)) => target,
                    Some(Err(error)) => {
                        self.fail(call.reply, &call.method, error);
                        return Ok(());
                    }
                };
                if target != expected {
                    self.end_stint(vat);
                }
                let ran = match (self.breakage(target), call.reply) {
                    (Some(code), _) => Err(broken(code)),
                    (None, ReplyTo::Promise(flush)) if call.method.is_empty() => {
                        self.resolve(flush, Ok(Message::null()));
                        Ok(())
                    }
                    (None, _) => self.crank(vat, code, call.cause(target), call.reply)?,
                };
                if target != expected {
                    let by = |_: &Self| format!("vat {}", call.caller_address().unwrap_or_default());
                    self.note_call(Way::Vat(vat, target), call, by);
                }
                self.note_any_doubt(vat, target, call);
                ran.unwrap_or_else(|error| self.fail(call.reply, &call.method, error));
            }
            Task::Resume(id) => {
                if terminated {
                    self.end_terminated_call(id)
                } else {
                    self.resume_or_withhold(id)?
                }
                self.note_resumed(id);
            }
            Task::Ran => {}
            Task::GroupEnd(object) => self.try_queued_wake_up(vat, object)?,
            _ if terminated => {}
            Task::Offer(id) => self.offer_in_turn(id, vat)?,
            // No one is left to tell if these fail, so the vat's log gets both the notice and the failure.
            Task::SendFailed { label, ref method, ref error } => {
                if let Err(failure) =
                    self.crank(vat, code, Cause::SendFailed { label, method, error }, ReplyTo::Nobody)?
                {
                    let text = format!(
                        "send_failed was rolled back, for {method} with label {label}: {failure}. The send had failed as {error}"
                    );
                    self.log_line(vat, Level::Error, &text);
                }
            }
            Task::Broken { watcher, target, code: why } => {
                let error = &broken(why);
                if self.breakage(watcher).is_none()
                    && let Err(failure) =
                        self.crank(vat, code, Cause::Broken { watcher, target, error }, ReplyTo::Nobody)?
                {
                    let text = format!(
                        "on_broken of object {} was rolled back: {failure}. Object {} had broken as {error}",
                        watcher.0, target.0
                    );
                    self.log_line(vat, Level::Error, &text);
                }
            }
        }
        Ok(())
    }

    /// An operator who retries a trapped call is told of the obstacle instead.
    fn resume_or_withhold(&mut self, id: CallId) -> Result<(), Obstacle> {
        match self.resume(id) {
            Err(Obstacle::NoRoom(want))
                if self
                    .db
                    .suspended
                    .get(&id)
                    .is_some_and(|call| matches!(call.stage, Stage::Woken { .. })) =>
            {
                self.withhold(want, id);
                Ok(())
            }
            resumed => resumed,
        }
    }

    fn resume(&mut self, id: CallId) -> Result<(), Obstacle> {
        let Some(call) = self.db.suspended.get(&id) else { return Ok(()) };
        let (Stage::Woken { timed_out } | Stage::Trapped { timed_out, .. }) = call.stage else {
            unreachable!("only a call that has woken is resumed")
        };
        let Suspended { vat, code, reply, .. } = *call;
        let is_retry = matches!(call.stage, Stage::Trapped { .. });
        let (state, label) = (call.state.clone(), call.label.clone());
        let taken_over = if code == self.vats[vat].row.code { None } else { self.offer_to_resume(id, vat)? };
        let ran = match taken_over {
            Some(ran) => ran,
            None => {
                self.crank(vat, code, Cause::Resume { state: &state, timed_out, label: &label }, reply)?
            }
        };
        let call = self.take_suspended(id);
        let Err(error) = ran else { return Ok(()) };
        let is_trap = matches!(error.code, Code::Trapped | Code::OutOfFuel | Code::OutOfMemory);
        if !is_trap && matches!(reply, ReplyTo::Nobody) {
            self.log_line(
                vat,
                Level::Error,
                &format!("{label} failed, and has no caller to tell: {}", error.message),
            );
        }
        let trap = (is_trap || is_retry).then(|| error.message.clone());
        self.fail(reply, sent_method(&label), Rejection { effect: Effect::Ran, ..error });
        if let Some(trap) = trap {
            self.keep_trapped(id, call.expect("a crank that trapped changed nothing"), timed_out, trap);
        }
        Ok(())
    }

    /// Runs one crank and, if it commits, applies it and answers `reply`. Otherwise nothing has changed, and the error
    /// is the vat's verdict only if it is a rejection.
    pub(crate) fn crank(
        &mut self,
        vat: VatId,
        code: CodeNo,
        cause: Cause<'_>,
        reply: ReplyTo,
    ) -> Result<Result<(), Rejection>, Obstacle> {
        let id = self.loaded_code(code)?;
        let venue = self.venue(vat, cause);
        // Only a crank that the kernel's own VM has just run has an `end`.
        let (Ran { mut draft, concluded, fuel, elsewhere_ns }, end) = match self.adopt(vat, venue) {
            Some(ran) => (ran, None),
            None => self.run_at(venue, vat, id, cause, reply).map(|(ran, end)| (ran, Some(end)))?,
        };
        let cost_ns = self.stopwatch.lap_ns().max(elsewhere_ns);
        let (is_adopted, would_commit) = (end.is_none(), concluded.is_ok());
        let is_out_of_fuel = matches!(concluded, Err(End::OutOfFuel));
        let is_out_of_memory = matches!(concluded, Err(End::OutOfMemory));
        self.probe(|step| step.need_to_end(&mut draft, concluded.as_ref().ok(), reply));
        let unsendable = self.probe(|step| step.unsendable(&draft, concluded.as_ref().ok()?, reply));
        let limit = self.limits.crank_bytes;
        let concluded = match concluded { _ if draft.bytes > limit => Err(End::Trap(too_many_bytes(limit).0)),
            Ok(_) if draft.is_upgrade && self.skips(&mut draft, SCHEMA_KEY) => Err(End::Trap(
                "the new code does not check that it can read what this vat has stored; build it with SDK 0.4 or later".to_owned(),
            )),
            Ok(_) if draft.is_upgrade && self.skips(&mut draft, TAKE_OVER_KEY) => Err(End::Trap(
                "this vat takes over open calls, which the new code cannot; build it with SDK 0.5 or later".to_owned(),
            )),
            _ => concluded,
        };
        let used_up = trial_fuel(self.limits, venue, draft.delivered_bytes).filter(|_| is_out_of_fuel);
        let (needs_more, is_cold) = (used_up.is_some(), self.waits.misses().any());
        let verdict = match concluded {
            Ok(_) => Verdict::Commits,
            Err(_) if needs_more => Verdict::NeedsMore,
            Err(_) if is_cold => Verdict::Cold,
            Err(_) => Verdict::Fails,
        };
        self.note_fuel(&draft, cause, used_up.unwrap_or(fuel), verdict);
        let is_judged = !is_cold && (unsendable.is_some() || self.policy().is_short_of_room());
        let bulk = concluded
            .as_ref()
            .ok()
            .filter(|_| is_judged)
            .map(|ending| self.measure(&draft, cause, (reply, ending), unsendable));
        let obstacle = match (&end, &bulk, cause) {
            _ if is_cold => Some(Obstacle::Cold),
            _ if needs_more => Some(Obstacle::Aside),
            (Some(End::HostFailed(why)), ..) => Some(Obstacle::Host(why.clone())),
            (_, Some(bulk), Cause::Resume { .. } | Cause::TakeOver { .. }) => {
                self.policy().want_of_room(bulk).map(Obstacle::NoRoom)
            }
            // Its whole vat waits with a notice, so that never waits for a peer.
            (_, Some(bulk), Cause::SendFailed { .. } | Cause::Broken { .. } | Cause::GroupEnd { .. }) => {
                self.policy().want_of_store(bulk).map(Obstacle::NoRoom)
            }
            _ => None,
        };
        if let Some(obstacle) = obstacle {
            if !is_adopted {
                self.runner.vm.as_mut().expect("the crank is over").discard();
            }
            self.keep_draft(draft);
            return Err(obstacle);
        }
        self.counters.cranks += 1;
        if let (Some(spans_objects), Cause::Call { method, .. }) = (draft.offer, cause) {
            self.vats[vat].note_offer(super::Offer {
                code,
                class: draft.class,
                method: method.into(),
                spans_objects,
            });
        }
        // Even if it is rolled back, which may be for want of one of these.
        draft.seen_pending.iter().for_each(|id| self.want_outcome(*id));
        let ran_away = is_out_of_fuel || is_out_of_memory || draft.bytes > self.limits.crank_bytes;
        let extra_calls = if concluded.is_ok() { extra_calls(draft.items, draft.map_writes()) } else { 0 };
        self.charge_crank(vat, cost_ns, extra_calls, ran_away);
        if let Cause::Call { .. } = cause {
            self.vats.extra_calls_answered += extra_calls;
        }

        let result = match concluded {
            Ok(_)
                if let (Some(bulk), Cause::Call { .. }) = (&bulk, cause)
                    && let Some(error) = self.policy().refuse_first_crank(bulk) =>
            {
                self.runner.vm.as_mut().expect("the crank is over").decline();
                self.counters.cranks_rolled_back += 1;
                Err(error)
            }
            Ok(ending) => {
                if let Cause::Resume { label, .. } = cause {
                    self.runner.wakings.note(vat, label, fuel);
                }
                let surcharge = match &ending {
                    Ending::Wait { .. } if draft.items > 0 => surcharge::of_batch(cost_ns),
                    Ending::Wait { label, .. } => {
                        let rows = surcharge::rows_of_others(&draft, cause);
                        self.runner.wakings.entries(vat, id, label, fuel, rows)
                    }
                    _ => 0,
                };
                if let Some(end) = end {
                    self.runner.vm.as_mut().expect("the crank is over").recycle(end);
                }
                self.write_log(&mut draft);
                bulk.inspect(|bulk| self.log.room.note_rows(bulk.added_bytes, bulk.freed_bytes));
                let method = if let ReplyTo::OneWay { .. } = reply { cause.sent_method() } else { "" };
                self.apply(&mut draft, code, ending, reply, method);
                if surcharge > 0 {
                    self.add_surcharges(&draft, surcharge);
                }
                Ok(())
            }
            Err(end) => {
                self.write_log(&mut draft);
                Err(self.roll_back(vat, end, draft.refusal))
            }
        };
        if is_adopted {
            self.note_adopted(draft, result.is_ok() == would_commit)
        } else {
            self.keep_draft(draft)
        }
        Ok(result)
    }

    #[inline]
    fn run_at(
        &mut self,
        venue: Venue,
        vat: VatId,
        code: CodeId,
        cause: Cause<'_>,
        reply: ReplyTo,
    ) -> Result<(Ran, End), Obstacle> {
        let (mut draft, end, fuel, elsewhere_ns) = if let Venue::Aside { .. } = venue {
            self.run_aside(vat, code, cause, reply)?
        } else {
            self.abandon_aside(vat);
            let mut draft = self.new_draft(vat, cause, reply);
            let (end, fuel) = self.run_here(&mut draft, code, cause, How::Here(venue));
            (draft, end, fuel, 0)
        };
        Ok((Ran { concluded: draft.conclude(cause, &end), draft, fuel, elsewhere_ns }, end))
    }

    /// Whether the vat has saved this entry, and this crank has not replaced it.
    fn skips(&mut self, draft: &mut Draft, name: &[u8]) -> bool {
        let key = self.hidden_key(draft.vat, name);
        draft.maps.find(&key).is_none() && self.db.maps.get(&key).is_some()
    }

    pub(crate) fn hidden_key(&self, vat: VatId, name: &[u8]) -> crate::state::MapKey {
        (self.vats[vat].row.root, SCHEMA_MAP, ObjectId::default(), Tail::from_slice(name))
    }

    fn new_draft(&mut self, vat: VatId, cause: Cause<'_>, reply: ReplyTo) -> Box<Draft> {
        let mut draft = self.runner.draft.take().expect("cranks do not nest");
        draft.begin(vat, cause, reply, self.ids.last() + 1, &self.log.backing().hasher);
        draft
    }

    fn keep_draft(&mut self, mut draft: Box<Draft>) {
        draft.clear();
        self.runner.draft = Some(draft);
    }

    #[inline]
    fn run_here(&mut self, draft: &mut Draft, code: CodeId, cause: Cause<'_>, how: How) -> (End, u64) {
        let Progress::Ended(end, fuel) = self.deliver(draft, code, cause, how) else {
            unreachable!("only a crank that runs aside has turns")
        };
        (end, fuel)
    }

    /// An operator's command needs its answer in the step that runs its crank.
    pub(crate) fn bar_asides(&mut self, are_barred: bool) {
        self.runner.asides.are_barred = are_barred;
    }

    fn deliver(&mut self, draft: &mut Draft, code: CodeId, cause: Cause<'_>, how: How) -> Progress {
        let (vat, mut buffers) = (draft.vat, std::mem::take(&mut self.runner.buffers));
        let is_old = code != self.runner.codes[self.vats[vat].row.code.0 as usize].0;
        let mut vm = self.runner.vm.take().expect("cranks do not nest");
        let crank = Crank { ground: self, draft };
        let ran = buffers.deliver(crank, cause, how, is_old, |fuel, delivery, Crank { ground, draft }| {
            ground.probe(|ground| {
                let host = &mut Crank { ground, draft };
                let (end, fuel) = match how {
                    How::Here(_) => vm.run(code, fuel, delivery, host),
                    How::Rehearsal => vm.rehearse(code, fuel.min(REHEARSAL_FUEL), delivery, host),
                    How::Aside => return vm.run_aside(vat.0, code, fuel, delivery, host),
                };
                Progress::Ended(end, fuel)
            })
        });
        let ran = ran.expect("outside a probe, the kernel waits for a row");
        (self.runner.vm, self.runner.buffers) = (Some(vm), buffers);
        ran
    }

    /// The error for a crank that did not commit.
    fn roll_back(&mut self, vat: VatId, end: End, refusal: Option<Code>) -> Rejection {
        self.counters.cranks_rolled_back += 1;
        self.vats[vat].rolled_back += 1;
        let (code, message, data) = match end {
            End::Throw { data, .. } if data.len() > MAX_TEXT_BYTES => {
                (Code::Trapped, format!("an error's data is over {MAX_TEXT_BYTES} bytes"), Vec::new())
            }
            End::Throw { message, data } => (refusal.unwrap_or(Code::Threw), message, data),
            End::NoSuchMethod(message) => (Code::NoSuchMethod, message, Vec::new()),
            End::BadArguments(message) => (Code::BadArguments, message, Vec::new()),
            End::Trap(message) => (Code::Trapped, message, Vec::new()),
            End::OutOfFuel => (Code::OutOfFuel, "the crank ran out of fuel".to_owned(), Vec::new()),
            End::OutOfMemory => (Code::OutOfMemory, "the crank ran out of memory".to_owned(), Vec::new()),
            End::Return(_) | End::Wait { .. } => unreachable!("these commit"),
            End::HostFailed(_) => unreachable!("this is no verdict"),
        };
        let message = clipped(&message).to_owned();
        if matches!(code, Code::Trapped | Code::OutOfFuel | Code::OutOfMemory) {
            self.counters.cranks_trapped += 1;
            self.log_line(vat, Level::Error, &message);
        }
        Rejection { code, effect: Effect::DidNotRun, message, data }
    }

    #[inline]
    fn write_log(&mut self, draft: &mut Draft) {
        draft.log_lines.drain(..).for_each(|(level, text)| self.log_line(draft.vat, level, &text));
    }

    pub(crate) fn log_line(&mut self, vat: VatId, level: Level, text: &str) {
        self.outputs.push(Output::Log {
            vat: self.vats[vat].row.name.clone(),
            level,
            text: clipped(text).to_owned(),
        });
    }
}
