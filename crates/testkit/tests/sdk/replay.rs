//! A method that takes another path on replay is stopped before it does anything.

use std::cell::Cell;

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

vat!(Till);

thread_local! {
    /// Stands in for whatever a method must not depend on.
    static SWAPPED: Cell<bool> = const { Cell::new(false) };
}

fn order<T>(a: T, b: T) -> [T; 2] {
    if SWAPPED.get() { [b, a] } else { [a, b] }
}

#[object]
pub struct Till {
    cash: u64,
}

impl Vat for Till {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { cash: 0 }))
    }
}

#[methods]
impl Till {
    pub fn add(&mut self, amount: u64) -> u64 {
        self.cash += amount;
        self.cash
    }

    pub fn open(&self) -> Ref<Self> {
        Ref::new(Self { cash: 0 })
    }

    /// Showing an item takes it, as with the lazy formats of iterators.
    pub async fn log_first(this: Ref<Self>) -> (u64, u64) {
        let next = Cell::new(1);
        info!("skipped {}", std::fmt::from_fn(|line| write!(line, "{}", next.replace(2))));
        let next = next.get();
        let cash = this.update(|till| till.add(next));
        sleep(Duration::from_secs(60)).await;
        (cash, next)
    }

    pub fn price(&self, item: u64, _memo: String) -> u64 {
        100 * item
    }

    /// Each item, with its price.
    pub async fn prices(this: Ref<Self>, memo_bytes: usize) -> Result<Vec<(u64, u64)>> {
        _ = this.price(0, "x".repeat(memo_bytes));
        let items = order(1, 2);
        let prices = items.map(|item| this.price(item, String::new()));
        sleep(Duration::from_secs(60)).await;
        Ok(items.into_iter().zip(try_join_all(&prices).await.map_err(|it| it.1)?).collect())
    }

    pub async fn count(this: Ref<Self>, swap: String) -> Result<u64> {
        let (given, made) = (this.open().await?, Ref::new(Self { cash: 0 }));
        let promises = [this.open(), this.open()];
        match swap.as_str() {
            "targets" => _ = order(given, made).map(|till| till.add(1)),
            "arguments" => _ = order(1, 2).map(|amount| made.add(amount)),
            "references" => _ = order(given, this).map(|till| made.call::<()>("any", (till,))),
            "methods" => _ = order("add", "any").map(|method| made.notify().call::<()>(method, (1,))),
            "reads" => _ = order(given, made).map(|till| till.read(|till| till.cash)),
            "objects" => _ = order(1, 2).map(|cash| Ref::new(Self { cash })),
            "captures" => _ = order(1, 2).map(|cash| made.update(|till| till.cash = cash)),
            "fields" => {
                let kept = (order(1, 2), || "no data", String::new());
                drop(kept.2);
                made.update(move |till| assert!(till.add(kept.0[0]) > 0, "{}", (kept.1)()));
            }
            "joins" => _ = join_all(&order(promises[0], promises[1])).await,
            other => bail!("no such swap as {other}"),
        }
        sleep(Duration::from_secs(60)).await;
        Ok(this.update(|till| till.add(1)))
    }
}

#[test]
fn a_replay_that_only_swaps_two_steps_traps_and_can_be_retried() {
    let world = World::new();
    let [kernel] = world.kernels();
    let till = world.deploy::<Till>(kernel, "till", run, ());
    let swaps =
        ["targets", "arguments", "references", "methods", "reads", "objects", "captures", "fields", "joins"];
    for (counted, swap) in (0..).zip(swaps) {
        let counting = till.count(swap);
        world.run();
        SWAPPED.set(true);
        let error = counting.wait().unwrap_err();
        assert!(error.message().contains("took another path on replay"), "{swap}: {error}");
        assert_eq!(till.add(0).wait(), Ok(counted));

        SWAPPED.set(false);
        let id = world.suspended_calls(kernel)[0].id;
        world.admin(kernel, vatkeep_testkit::admin::Command::RetryCall { id }).unwrap();
        world.run();
        assert_eq!(till.add(0).wait(), Ok(counted + 1), "{swap}");
    }
}

#[test]
fn a_replay_that_swaps_arguments_after_long_ones_traps() {
    let replayed = |memo_bytes: usize| {
        let world = World::new();
        SWAPPED.set(false);
        let prices = world.deploy::<Till>(world.kernels::<1>()[0], "till", run, ()).prices(memo_bytes);
        world.run();
        SWAPPED.set(true);
        prices.wait()
    };
    assert!(replayed(60 << 10).unwrap_err().message().contains("took another path on replay"));
    let prices = replayed(64 << 10);
    assert!(prices.is_err(), "the replay went on, and gave {prices:?}");
}

#[test]
fn a_replay_sees_what_formatting_a_log_line_changed() {
    let world = World::new();
    let [kernel] = world.kernels();
    assert_eq!(world.deploy::<Till>(kernel, "till", run, ()).log_first().wait(), Ok((2, 2)));
}
