//! What a vat is told of its one-way sends.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

vat!(Sender);

#[object]
pub struct Sender {
    failed: Vec<String>,
}

impl Vat for Sender {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { failed: Vec::new() }))
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        this.update(|sender| sender.failed.push(failure.method.clone()));
        Ok(())
    }

    fn cancel(_: Ref<Self>, _: Cancelled) -> Result<Reply> {
        Ok(Reply::new(&Promise::<()>::rejected("cancelled")))
    }
}

#[methods]
impl Sender {
    pub fn send(&self, to: Ref<Self>, method: String) -> Result<()> {
        to.notify().call::<()>(&method, ())
    }

    pub fn take_failed(&mut self) -> Vec<String> {
        std::mem::take(&mut self.failed)
    }

    pub async fn fail_later(_this: Ref<Self>) -> Result<()> {
        sleep(Duration::ZERO).await;
        bail!("too late")
    }

    pub async fn hold(_this: Ref<Self>) {
        sleep(Duration::from_secs(3600)).await;
    }

    pub async fn hand_on(this: Ref<Self>) -> Result<()> {
        sleep(Duration::ZERO).await;
        tail!(Self::fail_later(this))
    }

    pub async fn reject_later(_this: Ref<Self>) -> Promise<()> {
        sleep(Duration::ZERO).await;
        Promise::rejected("too late")
    }
}

#[test]
fn a_failure_after_a_wait_names_the_method_that_was_sent() {
    let world = World::new();
    let [near, far] = world.kernels::<2>().map(|kernel| world.deploy::<Sender>(kernel, "sender", run, ()));
    for method in ["fail_later", "hand_on", "reject_later"] {
        for to in [near, far] {
            near.send(to.reference(), method).wait().unwrap();
            world.advance(Duration::from_secs(1));
            assert_eq!(near.take_failed().wait().unwrap(), [method]);
        }
    }
}

#[test]
fn an_import_stays_broken_after_a_restore_and_a_repeated_deploy_gives_a_fresh_one() {
    let world = World::new();
    let kernels = world.kernels::<2>();
    let deploy = |kernel| world.deploy::<Sender>(kernel, "sender", run, ());
    let [near, far] = kernels.map(deploy);
    let fails = |to: Ref<Sender>| {
        near.send(to, "take_failed").wait().unwrap();
        world.advance(Duration::from_secs(10));
        !near.take_failed().wait().unwrap().is_empty()
    };
    assert!(!fails(far.reference()));
    world.restore(kernels[1], &world.backup(kernels[1]));
    world.advance(Duration::from_secs(10));
    assert!(fails(far.reference()));
    assert!(!fails(deploy(kernels[1]).reference()));
}

#[test]
fn a_cancelled_call_is_reported_under_its_name() {
    let world = World::new();
    let [kernel] = world.kernels();
    let sender = world.deploy::<Sender>(kernel, "sender", run, ());
    sender.send(sender.reference(), "hold").wait().unwrap();
    world.run();
    let id = world.suspended_calls(kernel)[0].id;
    world.admin(kernel, vatkeep_testkit::admin::Command::CancelCall { id }).unwrap();
    world.run();
    assert_eq!(sender.take_failed().wait().unwrap(), ["hold"]);
}
