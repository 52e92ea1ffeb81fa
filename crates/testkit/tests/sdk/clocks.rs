//! Spans, stated instants and incarnations under wall clocks that jump.

use vatkeep_kernel::admin::Mode;
use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Kernel, Remote, World};

vat!(Sleeper);

const SECOND: Duration = Duration::from_secs(1);
const HOUR_MS: i64 = 3_600_000;

#[object]
#[derive(Default)]
pub struct Sleeper {
    woken: Vec<String>,
    open: Option<Resolver<()>>,
}

impl Vat for Sleeper {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Sleeper {
    pub async fn wait(this: Ref<Self>, how: String, seconds: u64) -> Result<()> {
        let span = Duration::from_secs(seconds);
        let open = |span| {
            let (promise, resolver) = Promise::open_for(span);
            this.update(|sleeper| sleeper.open = Some(resolver));
            promise
        };
        match &how[..] {
            "sleep" => sleep(span).await,
            "timeout" => ensure!(timeout(span, open(10 * span)).await.is_err(), "it settled"),
            "open_for" => ensure!(open(span).await.unwrap_err().code() == Some(Code::Overdue), "not overdue"),
            "moment" => sleep_until(Moment::now() + span).await,
            _ => sleep_until(now() + span).await,
        }
        this.update(|sleeper| sleeper.woken.push(how.clone()));
        Ok(())
    }

    pub fn woken(&self) -> Vec<String> {
        self.woken.clone()
    }

    pub async fn ask(_this: Ref<Self>, other: Ref<Self>) -> Result<Vec<String>> {
        other.woken().await
    }
}

const SPANS: [&str; 4] = ["sleep", "timeout", "open_for", "moment"];

fn waiting<'w>(world: &'w World, how: &str, seconds: u64) -> (Kernel, Remote<'w, Sleeper>) {
    let [kernel] = world.kernels();
    let sleeper = world.deploy::<Sleeper>(kernel, "sleeper", run, ());
    _ = sleeper.wait(how, seconds);
    world.run();
    (kernel, sleeper)
}

fn has_woken(sleeper: Remote<'_, Sleeper>) -> bool {
    !sleeper.woken().wait().unwrap().is_empty()
}

#[test]
fn a_span_lasts_its_length_whichever_way_the_wall_clock_jumps() {
    for (how, skew_ms) in SPANS.into_iter().flat_map(|how| [(how, HOUR_MS), (how, -HOUR_MS)]) {
        let world = World::new();
        let (kernel, sleeper) = waiting(&world, how, 30);
        world.skew_clock(kernel, skew_ms);
        world.advance(29 * SECOND);
        assert!(!has_woken(sleeper), "{how} ended early");
        world.advance(SECOND);
        assert!(has_woken(sleeper), "{how} ended late");
    }
}

#[test]
fn a_stated_instant_follows_the_wall_clock() {
    let world = World::new();
    let (kernel, sleeper) = waiting(&world, "instant", 30);
    world.skew_clock(kernel, -HOUR_MS);
    world.advance(60 * SECOND);
    assert!(!has_woken(sleeper));
    world.skew_clock(kernel, 0);
    world.run();
    assert!(has_woken(sleeper));
}

#[test]
fn a_span_counts_the_time_that_its_kernel_was_down_on_the_same_machine() {
    for how in SPANS {
        let world = World::new();
        let (kernel, sleeper) = waiting(&world, how, 100);
        for skew_ms in [HOUR_MS, -HOUR_MS, 0] {
            world.crash(kernel);
            world.skew_clock(kernel, skew_ms);
            world.advance(33 * SECOND);
            world.restart(kernel);
            world.run();
            assert!(!has_woken(sleeper), "{how} ended early");
        }
        world.advance(SECOND);
        assert!(has_woken(sleeper), "{how} ended late");
    }
}

/// Clones of one machine give their clocks one name, and the other's may be far ahead.
#[test]
fn a_span_stands_still_while_its_store_is_moved_even_if_the_clock_seems_the_same() {
    for how in SPANS {
        let world = World::new();
        let (kernel, sleeper) = waiting(&world, how, 100);
        world.crash(kernel);
        world.advance(1000 * SECOND);
        world.resume_from(kernel, &world.backup(kernel));
        world.run();
        assert!(!has_woken(sleeper), "{how} ended early");
        world.advance(101 * SECOND);
        assert!(has_woken(sleeper), "{how} ended late");
    }
}

#[test]
fn a_span_carries_on_at_another_machine_from_about_where_an_idle_kernel_had_got_to() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let world = World::new();
        let (kernel, sleeper) = waiting(&world, "sleep", 100);
        world.advance(90 * SECOND);
        world.change_machine(kernel);
        world.skew_clock(kernel, skew_ms);
        world.restart(kernel);
        world.advance(9 * SECOND);
        assert!(!has_woken(sleeper));
        world.advance(3 * SECOND);
        assert!(has_woken(sleeper));
    }
}

#[test]
fn an_incarnation_begun_on_a_machine_with_a_slow_clock_stops_and_the_next_comes_later() {
    let world = World::new();
    let [asker_kernel, lost] = world.kernels();
    let asker = world.deploy::<Sleeper>(asker_kernel, "asker", run, ());
    let before = world.deploy::<Sleeper>(lost, "first", run, ());
    asker.ask(before.reference()).wait().unwrap();
    let earlier = world.status(lost).incarnation;
    world.advance(SECOND);

    world.change_machine(lost);
    world.skew_clock(lost, -HOUR_MS);
    world.wipe(lost);
    world.run();
    // For all that it can tell, it was suspended and has been replaced.
    let status = world.status(lost);
    assert!(status.incarnation < earlier && status.mode == Mode::Fenced { by: asker_kernel.id() });

    world.restore(lost, &world.backup(lost));
    assert!(world.status(lost).incarnation > earlier);
    let after = world.deploy::<Sleeper>(lost, "second", run, ());
    asker.ask(after.reference()).wait().unwrap();
}
