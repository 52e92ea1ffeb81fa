//! Short stories on real kernels. The oracle watches each of them, so a test also fails if a call runs twice or out
//! of order, a mark is wrong, an object has two IDs, or anything leaves before it is durable.

mod backlogs;
mod backpressure;
mod backups;
mod barrier;
mod batches;
mod bystanders;
mod claims;
mod clocks;
mod cold;
mod copies;
mod cores;
mod cycles;
mod deadlocks;
mod disks;
mod dormant;
mod drawn;
mod embargoes;
mod expiry;
mod false_traces;
mod fingerprints;
mod floods;
mod grants;
mod group_end;
mod handoff;
mod incarnations;
mod keys;
mod large_rows;
mod large_steps;
mod muster;
mod nonsense;
mod one_way;
mod open_promises;
mod overload;
mod overtaking;
mod prior_art;
mod sick_hosts;
mod small_disks;
mod tables;
mod twins;

use vatkeep_abi::{Code, Effect};
use vatkeep_kernel::{
    Limits,
    admin::{Answer as Reply, Command, DeadLetter, Paging},
};
use vatkeep_sim::{Answer, Finish, Id, Setup, Task, Vat, World};

const STATE_LOST: Code = Code::PeerRestarted { state_lost: true };
const EVERYTHING: Paging = Paging { from: 0, limit: 1000 };
const DAY_S: u64 = 86_400;

fn rejected(code: Code, effect: Effect) -> Option<Result<(), (Code, Effect)>> {
    Some(Err((code, effect)))
}

const FULFILLED: Option<Result<(), (Code, Effect)>> = Some(Ok(()));

fn with_limits<const N: usize>(change: impl FnOnce(&mut Limits)) -> (World, [Vat; N]) {
    let mut setup = Setup::default();
    change(&mut setup.limits);
    World::with_setup(1, setup)
}

/// The sizes that a real kernel's store has, with a salt that repeats.
fn real_store() -> vatkeep_store::Options {
    vatkeep_store::Options { salt: 1, ..Default::default() }
}

/// For a story that is too long to trace, and too large for a tiny store.
fn large(limits: Limits) -> Setup {
    Setup { trace: false, limits, store: real_store(), ..Setup::default() }
}

/// Has a vat open a promise, and keep it and its resolver.
fn open(world: &mut World, vat: Vat, deadline_s: Option<u64>) -> Id {
    world.crank(vat, move |vat| {
        let deadline = deadline_s.map(|seconds| vat.in_s(seconds));
        let (promise, resolver) = vat.open(deadline);
        vat.keep(resolver);
        vat.keep(promise)
    })
}

/// Has `caller` make a call whose result `decider` leaves open. Returns the call and the open promise.
fn await_open_promise(world: &mut World, caller: Vat, decider: Vat, deadline_s: Option<u64>) -> (Id, Id) {
    let root = world.introduce(decider, caller);
    let promise = open(world, decider, deadline_s);
    let follow = world.script(move |vat| Finish::with(vat.get(promise)));
    let call = world.send(caller, root, "await", &[], follow);
    world.run_until_quiet();
    (call, promise)
}

/// Fulfils a promise with something that the vat keeps, or with nothing. Returns whether that was in time.
fn fulfil(world: &mut World, vat: Vat, promise: Id, with: Option<Id>) -> bool {
    world.crank(vat, move |vat| {
        let answer = with.map_or(Answer::Value(vec![]), |id| Answer::Just(vat.get(id)));
        let resolver = vat.resolver(promise);
        vat.resolve(resolver, Some(answer))
    })
}

/// Has `giver` send `taker` something to keep. It does not wait for that to arrive.
fn give(world: &mut World, giver: Vat, taker_root: Id, what: Id) {
    let keep = world.keeping();
    world.crank(giver, move |vat| {
        let (taker, what) = (vat.get(taker_root), vat.get(what));
        vat.notify(taker, "take", &[what], keep);
    });
}

fn create(world: &mut World, vat: Vat) -> Id {
    world.crank(vat, |vat| {
        let object = vat.create(&[]);
        vat.keep(object)
    })
}

fn ping(world: &mut World, vat: Vat, target: Id) -> Option<Result<(), (Code, Effect)>> {
    let call = world.send(vat, target, "ping", &[], Task::Nothing);
    world.run_until(60_000, |world| world.outcome(call).is_some());
    world.outcome(call)
}

fn dead_letters(world: &mut World, kernel: usize) -> Vec<DeadLetter> {
    let Reply::DeadLetters(page) =
        world.admin(kernel, Command::DeadLetters { export: true, paging: EVERYTHING })
    else {
        panic!("no list of dead letters")
    };
    page.rows
}

/// It never answers, so nothing that a lost peer held is let go while any kernel has it for a member.
fn retire_rogue(world: &mut World) {
    (0..world.rogue()).for_each(|kernel| world.order_retirement(kernel, world.rogue()));
}
