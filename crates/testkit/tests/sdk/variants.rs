//! Where the SDK does not know the reader's type, it checks a value against its own.

use vatkeep_sdk::{
    Restart, TakeOver, abi,
    prelude::*,
    serde::{Deserialize, Serialize},
};
use vatkeep_testkit::{Kernel, Remote, World, admin::Command};

vat!(Till);

#[derive(Serialize, Deserialize, PartialEq)]
#[serde(crate = "vatkeep_sdk::serde")]
pub struct Reading {
    level: f64,
    sum: Option<Sum>,
}

#[record]
pub struct Gauge(Reading);

#[record]
#[derive(PartialEq)]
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

    pub fn refuse(&self) -> Result<Sum> {
        Err(Error::new("too little").with_data(&[Some(&Sum::Cents(5))]))
    }

    pub async fn measure(this: Ref<Self>) -> bool {
        this.read(|_| Gauge(Reading { level: f64::NAN, sum: None })).0.level.is_nan()
    }

    pub async fn measure_cents(this: Ref<Self>) -> Sum {
        this.read(|_| Gauge(Reading { level: f64::NAN, sum: Some(Sum::Cents(5)) })).0.sum.unwrap()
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
    let error = sum.err().expect("cents were read as euros");
    assert!(error.message().contains("would be read as another value"), "{error}");
}

#[test]
fn a_call_by_name_changes_no_variant() {
    assert_not_euros(till(&World::new()).1.echo_by_name().wait());
}

#[test]
fn a_result_that_borrows_changes_no_variant() {
    let labelled = till(&World::new()).1.call::<(String, Sum)>("labelled", ()).wait();
    assert_not_euros(labelled.map(|(_, sum)| sum));
}

#[test]
fn a_cancelled_calls_reply_changes_no_variant() {
    let world = World::new();
    let (kernel, till) = till(&world);
    let open = till.slow();
    world.run();
    let cancelled = world.admin(kernel, Command::CancelCall { id: world.suspended_calls(kernel)[0].id });
    assert!(format!("{cancelled:?}").contains("would be read as another value"), "{cancelled:?}");
    assert!(open.poll().is_none());
}

#[test]
fn a_restart_changes_no_variant() {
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

#[test]
fn an_errors_data_changes_no_variant() {
    assert_not_euros(till(&World::new()).1.refuse().wait());
}

#[test]
fn a_nan_is_kept_and_hides_no_change_of_variant() {
    let world = World::new();
    let (_, till) = till(&world);
    assert_eq!(till.measure().wait(), Ok(true));
    assert_not_euros(till.measure_cents().wait());
}
