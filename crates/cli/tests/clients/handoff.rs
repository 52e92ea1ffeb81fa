//! One identity for each object, by whatever route a client's references came.

use vatkeep_client::{Code, Effect, Ref};
use vatkeep_kernel::admin::Command;
use vatkeep_wire::{Name, Tag};

use crate::world::{Object, Probe, World, eventually};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

impl World {
    /// Has the probe at `from` hand what it keeps to the probe at `to`, and let go of it.
    async fn give(&self, from: usize, to: usize) {
        let taker = self.introduce(&self.probes[to], from).await;
        self.probes[from].run("give", (taker.url,)).await;
    }

    /// Makes an object at A, which only B's probe and the returned URL hold.
    async fn object_kept_at_b(&self) -> Object {
        let object = self.probes[A].get("make").await;
        self.probes[A].run("keep", (object.url,)).await;
        self.give(A, B).await;
        object
    }
}

#[tokio::test]
async fn a_reference_passed_on_equals_the_one_from_its_home_and_outlives_the_giver() {
    let world = World::new(3).await;
    let object = world.object_kept_at_b().await;
    world.give(B, C).await;
    world.network.kill(B);

    let c = &world.probes[C];
    let handed = c.get("kept").await;
    assert_eq!((handed.add(1).await, object.add(1).await), (1, 2));
    world.probes[A].run("keep", (object.url,)).await;
    let home = world.introduce(&world.probes[A], C).await;
    assert!(c.answer::<bool>("same", (handed.url, home.get("kept").await.url)).await);
    assert!(home.answer::<bool>("owns", (handed.url,)).await, "sent back, it is the home's own object");

    world.restart(B).await;
    world.assert_tables_agree().await;
}

#[tokio::test]
async fn a_handoff_that_is_the_only_hold_survives_a_crash_of_any_of_the_three() {
    let world = World::new(3).await;
    let taker = world.introduce(&world.probes[C], B).await;
    for victim in [A, B, C] {
        let object = world.object_kept_at_b().await;
        object.add(7).await;
        object.revoke().await;

        world.network.kill(victim);
        let outage = async {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            for kernel in [A, B, C] {
                world.restart(kernel).await;
            }
        };
        tokio::join!(world.probes[B].run("give", (taker.url,)), outage);
        world.assert_tables_agree().await;
        assert_eq!(world.probes[C].get("kept").await.add(1).await, 8);
    }
}

#[tokio::test]
async fn along_a_chain_of_ten_the_last_needs_only_the_home() {
    let world = World::new(10).await;
    let object = world.object_kept_at_b().await;
    object.add(7).await;
    object.revoke().await;
    for from in 1..9 {
        world.give(from, from + 1).await;
    }
    (1..9).for_each(|between| world.network.kill(between));
    assert_eq!(world.probes[9].get("kept").await.add(1).await, 8);
}

#[tokio::test]
async fn an_object_is_collected_once_its_last_holder_lets_go() {
    let world = World::new(3).await;
    world.introduce(&world.probes[B], A).await;
    world.assert_tables_agree().await;
    let before = world.rows(A).await;
    world.object_kept_at_b().await.revoke().await;
    world.give(B, C).await;
    world.assert_tables_agree().await;
    let held = world.rows(A).await;
    assert_eq!((held.objects, held.exports), (before.objects + 1, before.exports + 1));

    world.probes[C].run("keep", (None::<Ref>,)).await;
    eventually("the object was collected", async || world.rows(A).await.objects == before.objects).await;
    assert_eq!(world.rows(A).await.exports, before.exports);
}

#[tokio::test]
async fn a_reference_is_the_same_map_key_by_another_route_and_after_a_restart() {
    let world = World::new(3).await;
    let object = world.object_kept_at_b().await;
    let c = &world.probes[C];
    world.give(B, C).await;
    assert_eq!(c.answer::<u64>("visit", (c.get("kept").await.url,)).await, 1);
    world.restart(C).await;
    assert_eq!(c.answer::<u64>("visit", (world.introduce(&object, C).await.url,)).await, 2);
}

#[tokio::test]
async fn a_forged_name_that_is_passed_on_never_equals_or_reaches_the_real_object() {
    let world = World::new(3).await;
    let name = world.network.admin(A).share(world.probes[A].url).await.unwrap();
    let forged = world.network.admin(B).import(Name { tag: Tag([9; 16]), ..name }).await.unwrap();
    world.probes[B].run("keep", (forged,)).await;
    world.give(B, C).await;

    let (real, forged) = (world.introduce(&world.probes[A], C).await, world.probes[C].get("kept").await);
    assert!(!world.probes[C].answer::<bool>("same", (real.url, forged.url)).await);
    assert_eq!(forged.failure("add", (1,)).await, (Code::NoSuchObject, Effect::DidNotRun));
    assert_eq!(real.add(0).await, 0);
    world.assert_tables_agree().await;
}

#[tokio::test]
async fn a_revoked_url_a_revoked_object_and_a_terminated_vat_are_three_different_errors() {
    let world = World::new(3).await;
    let object = world.object_kept_at_b().await;
    world.give(B, C).await;
    let (first, second) = (world.probes[C].get("kept").await, world.probes[C].get("kept").await);
    let root = world.introduce(&world.probes[A], C).await;

    first.revoke().await;
    assert_eq!(first.failure("add", (1,)).await, (Code::UrlRevoked, Effect::DidNotRun));
    assert_eq!(second.add(1).await, 1, "another URL of the same object still works");

    world.probes[A].run("destroy", (object.url,)).await;
    assert_eq!(second.failure("add", (1,)).await, (Code::Revoked, Effect::DidNotRun));

    world.network.admin(A).kernel(Command::Terminate { vat: "probe".into() }).await.unwrap();
    assert_eq!(root.failure("add", (1,)).await, (Code::VatTerminated, Effect::DidNotRun));
}
