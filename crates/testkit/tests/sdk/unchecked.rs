//! Where the SDK does not know the reader's type, an untagged variant can still be read as another.

use vatkeep_sdk::{Restart, TakeOver, abi, prelude::*};
use vatkeep_testkit::{Kernel, Remote, World, admin::Command};

vat!(Till);

#[record]
#[serde(untagged)]
pub enum Sum {
    Euros(u64),
    Cents(u64),
}

#[object]
pub struct Till {}

impl Vat for Till {
    const TAKE_OVER: Option<TakeOver> = Some(|_| Ok(Some(Restart::new("echo", (Sum::Cents(5),)))));

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }

    fn cancel(_: Ref<Self>, _: Cancelled) -> Result<Reply> {
        Ok(Reply::new(&Sum::Cents(5)))
    }
}

#[methods]
impl Till {
    pub async fn echo(_this: Ref<Self>, sum: Sum) -> Sum {
        sum
    }

    pub async fn echo_by_name(this: Ref<Self>) -> Result<Sum> {
        this.call("echo", (Sum::Cents(5),)).await
    }

    pub fn labelled(&self) -> (&'static str, Sum) {
        ("tip", Sum::Cents(5))
    }

    pub async fn slow(_this: Ref<Self>) -> Sum {
        sleep(Duration::from_secs(3600)).await;
        unreachable!("it is cancelled or taken over")
    }
}

fn till(world: &World) -> (Kernel, Remote<'_, Till>) {
    let [kernel] = world.kernels();
    (kernel, world.deploy::<Till>(kernel, "till", run, ()))
}

#[track_caller]
fn assert_not_euros(sum: Result<Sum>) {
    assert!(!matches!(sum, Ok(Sum::Euros(_))), "cents were read as euros");
}

#[test]
#[should_panic = "cents were read as euros"]
fn known_issue_a_call_by_name_changes_a_variant() {
    assert_not_euros(till(&World::new()).1.echo_by_name().wait());
}

#[test]
#[should_panic = "cents were read as euros"]
fn known_issue_a_result_that_borrows_changes_a_variant() {
    let labelled = till(&World::new()).1.call::<(String, Sum)>("labelled", ()).wait();
    assert_not_euros(labelled.map(|(_, sum)| sum));
}

#[test]
#[should_panic = "cents were read as euros"]
fn known_issue_a_cancelled_calls_reply_changes_a_variant() {
    let world = World::new();
    let (kernel, till) = till(&world);
    let open = till.slow();
    world.run();
    world.admin(kernel, Command::CancelCall { id: world.suspended_calls(kernel)[0].id }).unwrap();
    assert_not_euros(open.wait());
}

#[test]
#[should_panic = "cents were read as euros"]
fn known_issue_a_restart_changes_a_variant() {
    fn new_code(delivery: abi::Delivery<'_>, host: &mut dyn abi::Host) -> abi::End {
        std::hint::black_box(run(delivery, host))
    }
    let world = World::new();
    let (kernel, till) = till(&world);
    let open = till.slow();
    world.run();
    world.upgrade(kernel, "till", new_code, ()).unwrap();
    assert_not_euros(open.wait());
}
