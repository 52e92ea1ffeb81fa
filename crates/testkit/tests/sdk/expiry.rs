//! Calls with an expiry.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Kernel, Remote, World};

vat!(Till);

const SECOND: Duration = Duration::from_secs(1);

#[object]
#[derive(Default)]
pub struct Till {
    takings: u64,
    other: Option<Ref<Till>>,
}

impl Vat for Till {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

type Failure = (Option<Code>, Option<Effect>);

#[methods]
impl Till {
    pub fn meet(&mut self, other: Ref<Self>) {
        self.other = Some(other);
    }

    pub fn take(&mut self, this: Ref<Self>, _witness: Ref<Self>) -> Ref<Self> {
        self.takings += 1;
        this
    }

    pub fn takings(&self) -> u64 {
        self.takings
    }

    /// How a call that expires in ten seconds fails, and one that is pipelined to it.
    pub async fn pay(this: Ref<Self>) -> Result<Vec<Option<Failure>>> {
        let other = this.read(|till| till.other).expect("they have met");
        let first = other.with_expiry(10 * SECOND).take(Ref::new(Self::default()));
        let (first, second) = join(first, first.takings()).await;
        Ok([first.err(), second.err()].map(|error| error.map(|error| (error.code(), error.effect()))).into())
    }
}

fn cut_tills(world: &World) -> ([Kernel; 2], [Remote<'_, Till>; 2]) {
    let kernels = world.kernels();
    let [payer, payee] = kernels.map(|kernel| world.deploy::<Till>(kernel, "till", run, ()));
    payer.meet(payee.reference()).wait().unwrap();
    world.run();
    world.cut(kernels[0], kernels[1]);
    (kernels, [payer, payee])
}

fn failed_as(code: Code) -> [Option<Failure>; 2] {
    [code, Code::BadTarget].map(|code| Some((Some(code), Some(Effect::DidNotRun))))
}

#[test]
fn a_cut_that_is_shorter_than_the_expiry_only_delays() {
    let world = World::new();
    let (_, [payer, payee]) = cut_tills(&world);
    let early = payer.pay();
    world.advance(9 * SECOND);
    let late = payer.pay();
    world.run();
    world.heal();
    assert_eq!([early.wait().unwrap(), late.wait().unwrap()], [[None, None]; 2]);
    assert_eq!(payee.takings().wait().unwrap(), 2);
}

#[test]
fn a_call_that_expires_in_the_outbox_does_not_run_and_leaves_nothing_behind() {
    let world = World::new();
    let ([kernel, other], [payer, payee]) = cut_tills(&world);
    let objects = [kernel, other].map(|kernel| world.status(kernel).rows.objects);
    let stale = payer.pay();
    world.advance(5 * SECOND);
    let fresh = payer.pay();
    world.run();
    world.crash(kernel);
    world.advance(6 * SECOND);
    world.restart(kernel);
    world.heal();

    assert_eq!(stale.wait().unwrap(), failed_as(Code::Overdue));
    assert_eq!(fresh.wait().unwrap(), [None, None]);
    assert_eq!(payee.takings().wait().unwrap(), 1);
    world.advance(SECOND);
    assert_eq!([kernel, other].map(|kernel| world.status(kernel).rows.objects), objects);
}

#[test]
fn once_a_cut_has_outlasted_the_expiry_new_calls_are_refused_until_it_heals() {
    let world = World::new();
    let (_, [payer, _]) = cut_tills(&world);
    let stranded = payer.pay();
    world.advance(11 * SECOND);
    assert_eq!(payer.pay().wait().unwrap(), failed_as(Code::OutboxFull));

    world.heal();
    stranded.wait().unwrap();
    world.advance(SECOND);
    assert_eq!(payer.pay().wait().unwrap(), [None, None]);
}
