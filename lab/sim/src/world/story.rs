//! The verbs of scenario tests. Each runs the world until its own step is durable, and no further.

use std::{cell::RefCell, rc::Rc};

use vatkeep_abi::{Code, Effect};
use vatkeep_kernel::{Refusal, Reply};

use super::{Setup, Url, World};
use crate::{
    oracle::{Id, Seen, Vat},
    vat::{Crank, Finish, Task},
};

impl World {
    /// A world of `N` kernels with one vat each, and the shipped limits.
    pub fn of<const N: usize>(seed: u64) -> (Self, [Vat; N]) {
        Self::with_setup(seed, Setup::default())
    }

    pub fn with_setup<const N: usize>(seed: u64, setup: Setup) -> (Self, [Vat; N]) {
        let mut world = Self::new(seed, Setup { kernels: N, ..setup });
        let vats = std::array::from_fn(|kernel| world.deploy(kernel));
        (world, vats)
    }

    pub fn deploy(&mut self, kernel: usize) -> Vat {
        let vat = self.order_vat(kernel);
        assert!(self.run_until(60_000, |world| world.roots().iter().any(|(other, _)| *other == vat)));
        vat
    }

    /// Deploys a vat whose every crank burns half of its fuel.
    pub fn deploy_slow(&mut self, kernel: usize) -> Vat {
        self.stage.borrow_mut().mood.slow_vats = true;
        std::iter::repeat_with(|| self.deploy(kernel)).find(|vat| vat.is_slow()).expect("it never ends")
    }

    pub fn expect_missing_grant(&mut self, object: Id) {
        self.stage.borrow_mut().oracle.missing_grants.push(object);
    }

    pub fn root(&self, vat: Vat) -> Url {
        self.roots().iter().find(|(other, _)| *other == vat).expect("the vat is deployed").1
    }

    pub fn script(&mut self, script: impl Fn(&mut Crank<'_>) -> Finish + 'static) -> Task {
        self.stage.borrow_mut().add_script(script)
    }

    /// What the vat does from now on when it is told of a break, a send that failed or a group's end. No other may be told of any.
    pub fn on_notice(&mut self, vat: Vat, task: Task) {
        self.stage.borrow_mut().on_notice = Some((vat, task));
    }

    /// Makes a client's call and waits for its reply.
    pub fn call(&mut self, target: Url, args: &[Url], task: Task) -> (Id, Reply) {
        let (id, request) = self.prepare_call(target, args, task, false);
        let reply = self.ask(target.kernel, request);
        self.read_reply(target.kernel, id, reply.clone(), false);
        (id, reply)
    }

    /// Makes a client's call, again and again while backpressure refuses it.
    pub(crate) fn insist(&mut self, target: Url, args: &[Url], task: Task) {
        self.run_until_content(60_000, |world| match world.call(target, args, task).1 {
            Reply::Outcome(Ok(_)) => None,
            Reply::Refused(Refusal::Busy(why)) => Some(format!("backpressure: it does not pass: {why}")),
            Reply::Refused(evicted @ Refusal::Evicted) => Some(evicted.to_string()),
            Reply::Refused(Refusal::InDoubt(why)) => Some(why),
            Reply::Outcome(Err(error)) if error.code.is_backpressure() => Some(error.to_string()),
            other => panic!("a call that must work was answered with {other:?}"),
        });
    }

    /// Runs one crank on a vat's root, and waits until it is durable.
    pub fn crank<T: 'static>(&mut self, vat: Vat, run: impl Fn(&mut Crank<'_>) -> T + 'static) -> T {
        self.crank_with(vat, &[], run)
    }

    pub fn crank_with<T: 'static>(
        &mut self,
        vat: Vat,
        args: &[Url],
        run: impl Fn(&mut Crank<'_>) -> T + 'static,
    ) -> T {
        let result = Rc::new(RefCell::new(None));
        let slot = result.clone();
        let task = self.script(move |vat| {
            *slot.borrow_mut() = Some(run(vat));
            Finish::DONE
        });
        self.insist(self.root(vat), args, task);
        result.take().expect("the crank ran")
    }

    /// Has `holder` keep a reference to the root of `owner`, and returns its ID.
    pub fn introduce(&mut self, owner: Vat, holder: Vat) -> Id {
        let root = self.root(owner);
        if owner.kernel == holder.kernel {
            return self.crank_with(holder, &[root], |vat| vat.keep(vat.args[0]));
        }
        let imported = Rc::new(RefCell::new(None));
        let slot = imported.clone();
        self.order_import(root, holder.kernel, move |_, url| *slot.borrow_mut() = Some(url));
        assert!(self.run_until(60_000, |_| imported.borrow().is_some()), "the reference was not imported");
        let url = imported.take().expect("filled above");
        let id = self.crank_with(holder, &[url], |vat| vat.keep(vat.args[0]));
        self.ask(holder.kernel, vatkeep_kernel::Request::Revoke(url.token));
        id
    }

    /// Has `owner` make an object that only `holder` keeps. `holder` also keeps the root of `owner`.
    pub fn share_object(&mut self, owner: Vat, holder: Vat) -> Id {
        let root = self.introduce(owner, holder);
        let made = Rc::new(RefCell::new(None));
        let slot = made.clone();
        let keep = self.script(move |vat| {
            *slot.borrow_mut() = Some(vat.keep(vat.held[0]));
            Finish::DONE
        });
        let make = self.script(|vat| Finish::with(vat.create(&[])));
        let fetch = self.script(move |vat| {
            let root = vat.get(root);
            Finish::wait_for(&[vat.call(root, "make", &[], make)], keep)
        });
        self.insist(self.root(holder), &[], fetch);
        self.run_until_quiet();
        made.take().expect("the object was kept")
    }

    /// Has a vat make a one-way send to something that it keeps.
    pub fn notify(&mut self, vat: Vat, target: Id, method: &'static str) -> Id {
        self.crank(vat, move |vat| {
            let target = vat.get(target);
            vat.notify(target, method, &[], Task::Nothing)
        })
    }

    /// Has a vat call something that it keeps, pass other things that it keeps, and keep and follow the result.
    pub fn send(&mut self, vat: Vat, target: Id, method: &'static str, args: &[Id], task: Task) -> Id {
        let args = args.to_vec();
        self.crank(vat, move |vat| {
            let (target, args) = (vat.get(target), Vec::from_iter(args.iter().map(|&id| vat.get(id))));
            let result = vat.call(target, method, &args, task);
            vat.follow(result);
            vat.keep(result)
        })
    }

    /// The task of keeping every argument.
    pub fn keeping(&mut self) -> Task {
        self.script(|vat| {
            vat.args.clone().into_iter().for_each(|arg| _ = vat.keep(arg));
            Finish::DONE
        })
    }

    pub fn forget(&mut self, vat: Vat, id: Id) {
        self.crank(vat, move |vat| vat.forget(id));
    }

    /// The methods of the calls that have committed on an object, in order.
    pub fn deliveries(&self, object: Id) -> Vec<&'static str> {
        let stage = self.stage.borrow();
        let ran = stage.oracle.calls().filter_map(|(_, call)| {
            let delivery =
                call.delivery.filter(|delivery| delivery.object == object && delivery.committed)?;
            Some((delivery.stamp.index, call.method))
        });
        let mut ran: Vec<_> = ran.collect();
        ran.sort_unstable();
        ran.into_iter().map(|(_, method)| method).collect()
    }

    /// How a vat or client has seen a promise settle, or a one-way send fail.
    pub fn outcome(&self, id: Id) -> Option<Result<(), (Code, Effect)>> {
        self.stage.borrow().oracle.promise(id).sightings().next().map(|seen| match seen {
            Seen::Rejected(code, effect) => Err((code, effect)),
            Seen::Value(_) | Seen::Object => Ok(()),
        })
    }

    /// The references that watchers have been told are broken.
    pub fn breaks(&self) -> Vec<(Id, Code)> {
        self.stage.borrow().breaks.clone()
    }

    pub fn rows(&mut self, kernel: usize) -> vatkeep_kernel::admin::RowCounts {
        self.status(kernel).expect("the kernel is running").rows
    }
}
