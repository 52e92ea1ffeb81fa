//! An object that asks is woken once, as its commit group ends.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Kernel, Remote, World};

vat!(Courier);

#[object]
#[derive(Default)]
pub struct Courier {
    next: Option<Ref<Courier>>,
    bag: Vec<u64>,
    rounds: Vec<Vec<u64>>,
    is_lame: bool,
}

impl Vat for Courier {
    fn start(mut args: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { next: args.take("next")?, ..Self::default() }))
    }

    fn upgrade(this: Ref<Self>, _: Args) -> Result<()> {
        this.update(|courier| courier.is_lame = false);
        Ok(())
    }
}

const MOST_LETTERS: usize = 20;

#[methods]
impl Courier {
    pub fn post(&mut self, this: Ref<Self>, letters: Vec<u64>) -> Result<()> {
        this.wake_at_group_end();
        ensure!(!letters.is_empty(), "nothing to post");
        self.bag.extend(letters);
        Ok(())
    }

    pub fn rounds(&self) -> Vec<Vec<u64>> {
        self.rounds.clone()
    }

    pub fn trip(&mut self) {
        self.is_lame = true;
    }

    #[on_group_end]
    fn deliver(&mut self, this: Ref<Self>) -> Result<()> {
        assert!(!self.is_lame, "it is lame");
        let letters: Vec<_> = self.bag.drain(..self.bag.len().min(MOST_LETTERS)).collect();
        if !self.bag.is_empty() {
            this.wake_at_group_end();
        }
        self.rounds.push(letters.clone());
        self.next.map_or(Ok(()), |next| next.notify().post(letters))
    }
}

fn chain<const N: usize>(world: &World, kernels: [Kernel; N]) -> [Remote<'_, Courier>; N] {
    let (mut next, mut count) = (None, 0);
    kernels.map(|kernel| {
        count += 1;
        let courier = world.deploy(kernel, &format!("courier{count}"), run, (next,));
        next = Some(courier.reference());
        courier
    })
}

#[test]
fn concurrent_calls_share_a_message_and_one_that_is_rolled_back_asks_for_none() {
    let world = World::new();
    let [last, first] = chain(&world, world.kernels());
    first.post(vec![]).wait().unwrap_err();
    for letter in 0..10 {
        _ = first.post(vec![letter]);
    }
    world.run();
    assert_eq!(first.rounds().wait().unwrap(), [Vec::from_iter(0..10)]);
    assert_eq!(last.rounds().wait(), first.rounds().wait());
    assert_eq!(first.call::<()>("deliver", ()).wait().unwrap_err().code(), Some(Code::NoSuchMethod));
}

#[test]
fn a_lone_call_passes_through_three_local_vats_in_one_record() {
    let world = World::new();
    let [kernel] = world.kernels();
    let [last, _, first] = chain(&world, [kernel; 3]);
    let before = world.status(kernel).counters;
    first.post(vec![7]).wait().unwrap();
    world.run();
    let after = world.status(kernel).counters;
    assert_eq!((after.records - before.records, after.cranks - before.cranks), (1, 6));
    assert_eq!(last.rounds().wait().unwrap(), [[7]]);
}

#[test]
fn a_wake_up_that_asks_again_waits_for_the_next_group_even_across_a_crash() {
    let world = World::new();
    let [kernel] = world.kernels();
    let [courier] = chain(&world, [kernel]);
    let (before, letters) = (world.status(kernel).counters.cranks, Vec::from_iter(0..200));
    _ = courier.post(&letters);
    world.step();
    assert_eq!(world.status(kernel).counters.cranks - before, 2);
    world.crash_and_restart(kernel);
    world.run();
    assert_eq!(courier.rounds().wait().unwrap().concat(), letters);
}

#[test]
fn a_wake_up_that_traps_runs_once_a_second_until_an_upgrade_mends_it() {
    let world = World::new();
    let [kernel] = world.kernels();
    let [courier] = chain(&world, [kernel]);
    courier.trip().wait().unwrap();
    for letter in 0..4 {
        courier.post(vec![letter]).wait().unwrap();
        if letter % 2 == 1 {
            world.crash_and_restart(kernel);
        }
    }
    world.advance(Duration::from_millis(2500));
    let failures = || world.status(kernel).counters.cranks_rolled_back;
    let before = failures();
    world.advance(Duration::from_secs(10));
    assert_eq!(failures() - before, 10);
    assert!(world.logs().last().unwrap().contains("runs again in a second"));

    world
        .upgrade(
            kernel,
            "courier1",
            run as fn(vatkeep_sdk::abi::Delivery<'_>, &mut dyn vatkeep_sdk::abi::Host) -> _,
            (),
        )
        .unwrap();
    world.advance(Duration::from_secs(10));
    assert_eq!(courier.rounds().wait().unwrap(), [[0, 1, 2, 3]]);
}
