//! The simulator's vats: native code behind the same [`Vm`] contract as the sandbox.
//!
//! Every body carries a label for each of its references and says what its receiver is to do, so one piece of code
//! serves random runs and scenarios. An object's class is its [`Id`], and its first reference is its vat's root.

mod crank;
mod payload;
mod random;
pub mod till;

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    rc::Rc,
};

pub use crank::{Answer, Crank, Ref};
pub use payload::{Payload, Task};
pub use random::{FIRST_FRIEND, Mood, ROOT_GRANT};
use vatkeep_abi::{
    Code, CodeId, Deadline, Delivery, End, Fault, Handle, Host, Key, MapId, NULL_BODY, Progress, SlowWork,
    Until, Value, ValueBuf, Vm,
};
use vatkeep_kernel::Limits;

use crate::{
    oracle::{self, Decision, Id, Kind, Label, Place, Seen},
    stage::Shared,
};

/// The method of the calls that the oracle knows nothing of.
pub const NONSENSE: &str = "nonsense";

/// What a scenario has a vat do with a call or a wake-up.
pub type Script = Rc<dyn Fn(&mut Crank<'_>) -> Finish>;

/// How a crank ends.
pub enum Finish {
    Return(Answer),
    /// When it wakes, its arguments are `promises` and then `keep`.
    Wait {
        promises: Vec<Ref>,
        until: Until,
        deadline: Option<Deadline>,
        keep: Vec<Ref>,
        then: Task,
    },
    /// Rolls back, with the code of a throw, a trap, or any other end that a program can come to.
    Fail(Code),
}

impl Finish {
    pub const DONE: Self = Self::Return(Answer::Value(Vec::new()));

    pub fn with(reference: Ref) -> Self {
        Self::Return(Answer::Just(reference))
    }

    pub fn wait_for(promises: &[Ref], then: Task) -> Self {
        Self::Wait { promises: promises.to_vec(), until: Until::All, deadline: None, keep: vec![], then }
    }
}

pub struct NativeVm {
    pub stage: Shared,
    pub kernel: usize,
    /// Set once another process has taken over this kernel's history. Nothing that this one does may be heard of.
    pub deposed: Rc<Cell<bool>>,
    /// Where the oracle stood before the last crank, and the call that it began.
    pub last: (usize, Option<Id>),
    /// The modules that it has had compiled, if that is an errand.
    pub compiled: Option<Vec<CodeId>>,
}

impl Vm for NativeVm {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        match self.stage.borrow().sick.contains(&self.kernel) {
            true => Err("the machine is sick".into()),
            false => Ok(()),
        }
    }

    fn prepare(&mut self, code: CodeId, _: &[u8]) -> Option<SlowWork> {
        self.compiled.as_mut().filter(|compiled| !compiled.contains(&code))?.push(code);
        Some(Box::new(|| ()))
    }

    fn run(&mut self, _: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        panic::catch_unwind(AssertUnwindSafe(|| self.crank(fuel, delivery, host))).unwrap_or_else(|cause| {
            if !cause.is::<Fault>() {
                panic::resume_unwind(cause);
            }
            (End::Trap("a row was cold".into()), 1000)
        })
    }

    /// Where errands are slow, it lets other steps run between the start of its draft and the crank.
    fn run_aside(
        &mut self,
        _: u32,
        code: CodeId,
        fuel: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
    ) -> Progress {
        match self.compiled.as_ref().map(|_| self.stage.borrow_mut().rng.u32(..3)) {
            Some(0) => return Progress::Again,
            Some(1) => return Progress::After(Box::new(|| ())),
            _ => {}
        }
        let (end, fuel) = self.run(code, fuel, delivery, host);
        Progress::Ended(end, fuel)
    }

    /// It is out of turn, so it keeps away from the oracle. If any of it were kept, the oracle would soon object.
    fn rehearse(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let Delivery::Call { target, args, .. } = delivery else { panic!("only calls are rehearsed") };
        let (map, first) =
            (MapId { owner: target, number: crank::MAP_NUMBER }, Key { object: None, bytes: &[] });
        _ = host.map_next(map, first, true);
        _ = host.map_set(map, first, Some(args));
        _ = host.call(target, "rehearsed", args);
        (End::Return(args.to_buf()), 1000)
    }

    fn discard(&mut self) {
        if !self.deposed.get() {
            let mut stage = self.stage.borrow_mut();
            stage.say(format_args!("  is dropped, to be run again"));
            stage.oracle.abort(self.kernel, self.last.0);
        }
    }

    fn decline(&mut self) {
        let (mut stage, (savepoint, call)) = (self.stage.borrow_mut(), self.last);
        stage.say(format_args!("  is declined for want of space"));
        stage.oracle.decline(self.kernel, savepoint, call);
        stage.count("calls declined for want of space");
    }
}

impl NativeVm {
    fn crank(&mut self, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        if self.deposed.get() {
            return (End::Trap("this crank ran in a deposed process".into()), 1);
        }
        let mut stage = self.stage.borrow_mut();
        let (savepoint, breaks) = (stage.oracle.savepoint(self.kernel), stage.breaks.len());
        (self.last, stage.oracle.made) = ((savepoint, None), Default::default());
        if let Some(end) = till::crank(delivery, host) {
            return (
                if stage.sick.contains(&self.kernel) {
                    End::HostFailed("the machine is sick".into())
                } else {
                    end
                },
                2000,
            );
        }
        let mut crank = Crank::new(host, &mut stage, self.kernel);
        let end = match delivery {
            Delivery::Start { args } => crank.start(args),
            Delivery::Call { method: NONSENSE, target, class, args, .. } => crank.humour(target, class, args),
            Delivery::Resume { state, .. } | Delivery::Cancel { state, .. } if state.body.is_empty() => {
                nothing()
            }
            Delivery::Call { target, class, state, method, args } => {
                self.last.1 = Some(Id(Payload::decode(args.body).number));
                crank.enter(target, Id(class), state);
                crank.answer_call(savepoint, method, args)
            }
            Delivery::Resume { state, timed_out, .. } => crank.resume(savepoint, state, Some(timed_out)),
            Delivery::Cancel { state, .. } => crank.resume(savepoint, state, None),
            Delivery::SendFailed { root, label, error, .. } => {
                let id = Id(label as u32);
                crank.stage.say(format_args!("k{} is told that {id:?} failed: {error}", self.kernel));
                crank.see(id, Seen::Rejected(error.code, error.effect));
                crank.take_notice(root)
            }
            Delivery::Broken { watcher, target, error, .. } => {
                crank.hear_of_break(watcher, target, error.code)
            }
            Delivery::GroupEnd { target, class, state } => {
                crank.enter(target, Id(class), state);
                crank.end_group(savepoint)
            }
            Delivery::Upgrade { .. } => nothing(),
            Delivery::TakeOver { .. } => unreachable!("this vat asks for none"),
        };
        // It fails last, so that the kernel has all of the crank to drop.
        if crank.stage.sick.contains(&self.kernel) {
            crank.stage.say(format_args!("  is lost to a failure of the host"));
            crank.stage.breaks.truncate(breaks);
            crank.stage.count("cranks that the host failed");
            return (End::HostFailed("the machine is sick".into()), 2000);
        }
        // Some vats keep running long, so that their calls queue apart.
        let slow = crank.vat.is_slow() && crank.stage.mood.slow_vats;
        let used = if end == End::OutOfFuel {
            fuel
        } else if slow {
            Limits::default().crank_fuel / 2
        } else {
            crank.fuel
        };
        crank.stage.unmetered_fuel += used.min(fuel);
        if slow || matches!(end, End::OutOfFuel | End::OutOfMemory) {
            crank.stage.oracle.slow_vats.insert(crank.vat);
        }
        if used > fuel {
            crank.stage.breaks.truncate(breaks);
            return (End::OutOfFuel, fuel);
        }
        (end, used)
    }
}

fn failure(code: Code) -> End {
    match code {
        Code::Threw => End::Throw { message: "as planned".into(), data: vec![] },
        Code::NoSuchMethod => End::NoSuchMethod("as planned".into()),
        Code::BadArguments => End::BadArguments("as planned".into()),
        Code::Trapped => End::Trap("as planned".into()),
        Code::OutOfFuel => End::OutOfFuel,
        Code::OutOfMemory => End::OutOfMemory,
        _ => panic!("a program cannot fail as {code:?}"),
    }
}

fn nothing() -> End {
    End::Return(ValueBuf { body: NULL_BODY.to_vec(), refs: vec![] })
}

impl Crank<'_> {
    fn start(&mut self, args: Value<'_>) -> End {
        let number = Payload::decode(args.body).number as usize;
        self.vat = self.stage.vats[number].0;
        let id = self.stage.oracle.create(self.vat);
        let handle = crank::sure(self.host.create(id.0, Value { body: NULL_BODY, refs: &[] }));
        self.root = Ref { handle, label: Label::new(id, Kind::Object) };
        self.hold(self.root, &[]);
        if self.stage.mood.is_wide {
            self.grant(ROOT_GRANT, Some(self.root));
            self.stage.oracle.granted.insert(id);
        }
        self.stage.vats[number].1 = Some(id);
        End::Return(ValueBuf::reference(handle))
    }

    fn enter(&mut self, target: Handle, id: Id, state: Value<'_>) {
        self.vat = self.stage.oracle.object(id).vat;
        assert!(self.vat.kernel == self.kernel, "identity: {id:?} of {:?} ran in k{}", self.vat, self.kernel);
        self.this = self.meet(target, Label::new(id, Kind::Object));
        let (record, refs) = self.unpack(state);
        self.stage.oracle.check_read(oracle::Cell { owner: id, place: Place::Record }, Some(record.number));
        self.root = refs[0];
        self.held = refs[1..].to_vec();
    }

    fn answer_call(&mut self, savepoint: usize, method: &str, args: Value<'_>) -> End {
        let (vat, object) = (self.vat, self.this.id());
        let (message, refs) = self.unpack(args);
        let call = Id(message.number);
        if self.stage.oracle.call(call).sender.is_none() {
            self.stage.oracle.made.for_client = Some(call);
            self.stage.oracle.carry(call, refs.iter().map(Ref::id));
        }
        self.stage.say(format_args!("{vat:?} runs {call:?} {method}{refs:?} on {object:?}"));
        assert!(method == self.stage.oracle.call(call).method, "delivery: {call:?} arrived as {method}");
        self.stage.oracle.check_arrival(call, object);
        self.args = refs;
        let finish = self.perform(message.task);
        let committed = !matches!(finish, Finish::Fail(_));
        if !committed {
            self.stage.oracle.abort(self.kernel, savepoint);
        }
        self.stage.oracle.deliver(call, object, committed);
        self.end(call, finish)
    }

    /// With no `timed_out`, an operator has cancelled the call.
    fn resume(&mut self, savepoint: usize, state: Value<'_>, timed_out: Option<bool>) -> End {
        let number = Payload::decode(state.body).number;
        let wait = self.stage.oracle.waiting(number);
        let (call, vat, awaited) = (wait.call, wait.vat, wait.promises.len());
        self.vat = vat;
        let (saved, refs) = self.unpack(state);
        self.stage.say(format_args!("{vat:?} resumes {call:?} with {refs:?}, timed out: {timed_out:?}"));
        (self.root, self.this, self.args) = (refs[0], refs[1], refs[2..].to_vec());
        let finish = timed_out.map_or(Finish::DONE, |timed_out| {
            let mut found = vec![];
            for promise in &refs[2..2 + awaited] {
                let outcome = self.outcome(*promise);
                found.push(outcome.as_ref().map(Result::is_ok));
                self.held.extend(outcome.and_then(Result::ok).unwrap_or_default());
            }
            self.stage.oracle.check_wake(number, timed_out, &found);
            self.perform(saved.task)
        });
        if let Finish::Fail(code) = finish {
            self.stage.oracle.abort(self.kernel, savepoint);
            if self
                .stage
                .oracle
                .keeps(number, matches!(code, Code::Trapped | Code::OutOfFuel | Code::OutOfMemory))
            {
                self.stage.count("suspended calls that trapped");
                return self.end(call, finish);
            }
        }
        self.stage.oracle.end_wait(number);
        self.end(call, finish)
    }

    /// Uses the references in one of the rogue's calls in every way, apart from all that the oracle knows.
    fn humour(&mut self, target: Handle, class: u32, args: Value<'_>) -> End {
        const UNLABELLED: u32 = u32::MAX;
        if class == UNLABELLED {
            crank::sure(self.host.write(target, args));
        }
        match (self.stage.rng.u32(..4), args.refs.first()) {
            (0, Some(&first)) => {
                let mut promises = vec![crank::sure(self.host.call(first, NONSENSE, args))];
                promises.extend(args.refs.iter().filter(|&&held| crank::sure(self.host.is_promise(held))));
                End::Wait {
                    state: ValueBuf::default(),
                    promises,
                    until: Until::All,
                    deadline: None,
                    label: NONSENSE.into(),
                }
            }
            (1, _) => End::Return(args.to_buf()),
            _ => End::Return(ValueBuf::reference(crank::sure(self.host.create(UNLABELLED, args)))),
        }
    }

    fn hear_of_break(&mut self, watcher: Handle, target: Handle, code: Code) -> End {
        // A watcher's record names its target in its body alone, so as not to keep it alive.
        let Task::About(id) = Payload::decode(crank::sure(self.host.read(watcher)).body).task else {
            panic!("watching: an object that watches nothing was told of a break")
        };
        self.stage.say(format_args!("k{} is told that {id:?} ({target:?}) broke: {code:?}", self.kernel));
        assert!(
            self.stage.oracle.may_break(id, Some(self.kernel), code),
            "watching: {id:?} is sound, but broke as {code:?}"
        );
        self.stage.breaks.push((id, code));
        self.stage.count("watchers told of a break");
        self.take_notice(watcher)
    }

    fn end_group(&mut self, savepoint: usize) -> End {
        self.stage.say(format_args!("{:?} is woken as its group ends", self.this));
        let Finish::Fail(code) = self.perform(self.stage.on_notice.map_or(Task::Nothing, |(_, task)| task))
        else {
            return nothing();
        };
        self.stage.oracle.abort(self.kernel, savepoint);
        failure(code)
    }

    fn take_notice(&mut self, object: Handle) -> End {
        if let Some((vat, task)) = self.stage.on_notice {
            let record = crank::sure(self.host.read(object)).to_buf();
            self.vat = vat;
            self.root = self.unpack(record.as_value()).1[0];
            self.perform(task);
        }
        nothing()
    }

    fn perform(&mut self, task: Task) -> Finish {
        match task {
            Task::Nothing | Task::About(_) => Finish::DONE,
            Task::Random(energy) => random::act(self, energy),
            Task::Wander(steps) => random::wander(self, steps),
            Task::Relay(steps) => random::relay(self, steps),
            Task::Census => random::census(self),
            Task::Script(number) => self.stage.scripts[number as usize].clone()(self),
        }
    }

    fn end(&mut self, call: Id, finish: Finish) -> End {
        let vat = self.vat;
        match finish {
            Finish::Return(answer) => {
                let (value, decision) = self.pack_answer(call, &answer);
                self.stage.oracle.note_answer(self.kernel, decision, &value, true);
                self.stage.say(format_args!("  returns {decision:?} {answer:?}"));
                self.stage.oracle.finish(self.kernel, call, decision);
                End::Return(value)
            }
            Finish::Wait { promises, until, deadline, keep, then } => {
                self.stage.say(format_args!("  waits for {until:?} of {promises:?} until {deadline:?}"));
                let awaited = promises.iter().map(Ref::id).collect();
                let due = self.due(deadline);
                let number = self.stage.oracle.wait(call, vat, awaited, until, due);
                let refs = [&[self.root, self.this], &promises[..], &keep[..]].concat();
                let state = Payload::pack(number, then, &refs, 0);
                self.stage.oracle.note_call(&state);
                let promises = promises.iter().map(|promise| promise.handle).collect();
                End::Wait { state, promises, until, deadline, label: "wait".into() }
            }
            Finish::Fail(code) => {
                self.stage.say(format_args!("  fails as {code:?}, and is rolled back"));
                self.stage.oracle.finish(self.kernel, call, Decision::Rejected(code));
                failure(code)
            }
        }
    }
}
