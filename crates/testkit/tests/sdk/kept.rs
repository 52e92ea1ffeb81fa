//! A call that neither its old code nor its new has finished is kept for the operator.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{World, admin::Command};

macro_rules! bank {
    ($version:ident, $take_over:expr) => {
        mod $version {
            use super::*;

            vat!(Bank);

            #[object]
            pub struct Bank {
                rate: u64,
            }

            impl Vat for Bank {
                const TAKE_OVER: Option<TakeOver> = $take_over;

                fn start(_: Args) -> Result<Ref<Self>> {
                    Ok(Ref::new(Self { rate: 0 }))
                }
            }

            #[methods]
            impl Bank {
                pub fn set_rate(&mut self, rate: u64) {
                    self.rate = rate;
                }

                pub async fn pay(this: Ref<Self>, amount: u64) -> Result<()> {
                    sleep(Duration::from_secs(60)).await;
                    ensure!(amount / this.read(|bank| bank.rate) < 100, "implausible");
                    sleep(Duration::ZERO).await;
                    bail!("declined")
                }
            }
        }
    };
}

bank!(first, None);
bank!(no_amount, Some(|_| Ok(Some(Restart::new("pay", ())))));
bank!(misnamed, Some(|_| Ok(Some(Restart::new("pai", (1,))))));

#[test]
fn a_restart_that_does_not_fit_its_method_is_a_trap() {
    let world = World::new();
    let kernels = world.kernels::<2>();
    let calls =
        kernels.map(|kernel| world.deploy::<Any>(kernel, "bank", first::run, ()).call::<()>("pay", (1,)));
    world.run();
    world.upgrade(kernels[0], "bank", no_amount::run, ()).unwrap();
    world.upgrade(kernels[1], "bank", misnamed::run, ()).unwrap();
    world.run();
    assert_eq!(world.logs().iter().filter(|line| line.contains("could not be taken over")).count(), 2);
    for (call, kernel) in calls.into_iter().zip(kernels) {
        assert_eq!(call.wait().unwrap_err().code(), Some(Code::Trapped));
        assert!(
            world.suspended_calls(kernel)[0].trapped.as_ref().unwrap().contains("could not be taken over")
        );
    }
}

#[test]
fn a_retried_call_that_fails_says_so() {
    let world = World::new();
    let [kernel] = world.kernels();
    let bank = world.deploy::<Any>(kernel, "bank", first::run, ());
    bank.call::<()>("pay", (100,)).wait().unwrap_err();
    let id = world.suspended_calls(kernel)[0].id;
    let retry_at = |rate: u64| {
        bank.call::<()>("set_rate", (rate,)).wait().unwrap();
        world.admin(kernel, Command::RetryCall { id })
    };
    assert!(retry_at(1).unwrap_err().to_string().contains("implausible"));
    retry_at(2).unwrap();
    world.advance(Duration::from_secs(1));
    assert!(world.logs().iter().any(|line| line.contains("declined")));
}
