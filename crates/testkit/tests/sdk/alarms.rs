use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Kernel, World, admin::Command};

vat!(Desk);

const LATE: Alarm = Alarm::new("late", "Chase it.");
const LOST: Alarm = Alarm::new("lost", "Look for it.");
const MINUTE: Duration = Duration::from_secs(60);

#[object]
pub struct Desk {}

impl Vat for Desk {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }
}

#[methods]
impl Desk {
    pub fn lend(&self, from: u64, to: u64, minutes: u32) {
        (from..to).for_each(|loan| LATE.raise_after(minutes * MINUTE, loan));
    }

    pub fn lend_until(&self, loan: u64, time: Time) {
        LATE.raise_at(time, loan);
    }

    pub fn give_back(&self, from: u64, to: u64) {
        (from..to).for_each(|loan| LATE.clear(loan));
    }

    pub fn lose(&self, what: String, then_throw: bool) -> Result<()> {
        LOST.raise(what);
        ensure!(!then_throw, "never mind");
        Ok(())
    }

    /// Its wake-up is due in the same millisecond as the alarm, and comes first.
    pub async fn renew(_this: Ref<Self>, loan: u64, at: Time) -> Result<()> {
        sleep_until(at).await;
        LATE.raise_at(at + MINUTE, loan);
        sleep(5 * MINUTE).await;
        Ok(())
    }

    pub fn invent(&self, names: u64) {
        (0..names).for_each(|name| Alarm::new(name.to_string().leak(), "").raise(""));
    }
}

fn alarms(world: &World, kernel: Kernel) -> Vec<String> {
    world.status(kernel).alarms.iter().map(ToString::to_string).collect()
}

#[test]
fn only_what_is_not_cleared_in_time_is_raised_and_it_outlasts_restarts() {
    let world = World::new();
    let [kernel] = world.kernels();
    let desk = world.deploy::<Desk>(kernel, "desk", run, ());
    desk.lend(1000, 2000, 2).wait().unwrap();
    desk.lend_until(7, world.now() + 3 * MINUTE).wait().unwrap();
    world.advance(MINUTE);
    desk.give_back(1005, 2000).wait().unwrap();
    world.crash_and_restart(kernel);
    assert_eq!(alarms(&world, kernel), [""; 0]);

    world.advance(MINUTE + Duration::from_secs(30));
    assert_eq!(
        alarms(&world, kernel),
        ["vat desk has raised late for 1000, 1001, 1002 and 2 more: Chase it."]
    );
    assert_eq!(world.status(kernel).counters.cranks, 0);
    desk.give_back(1000, 1004).wait().unwrap();
    world.advance(MINUTE);
    world.crash_and_restart(kernel);
    assert_eq!(alarms(&world, kernel), ["vat desk has raised late for 1004, 7: Chase it."]);

    desk.give_back(0, 2000).wait().unwrap();
    assert_eq!(alarms(&world, kernel), [""; 0]);
}

#[test]
fn an_alarm_is_part_of_its_crank_and_belongs_to_its_vat() {
    let world = World::new();
    let [kernel] = world.kernels();
    let [ours, theirs] = ["ours", "theirs"].map(|name| world.deploy::<Desk>(kernel, name, run, ()));
    ours.lose("a pen", true).wait().unwrap_err();
    for _ in 0..2 {
        ours.lose("a key", false).wait().unwrap();
    }
    theirs.lend(1, 2, 0).wait().unwrap();
    ours.give_back(1, 2).wait().unwrap();
    world.advance(MINUTE);
    let expected =
        ["vat ours has raised lost for a key: Look for it.", "vat theirs has raised late for 1: Chase it."];
    assert_eq!(alarms(&world, kernel), expected);

    assert_eq!(ours.invent(64).wait().unwrap_err().code(), Some(Code::Trapped));
    assert_eq!(alarms(&world, kernel), expected);
}

#[test]
fn an_alarm_that_is_put_off_as_it_comes_due_waits_for_its_new_time() {
    let world = World::new();
    let [kernel] = world.kernels();
    let desk = world.deploy::<Desk>(kernel, "desk", run, ());
    let at = world.now() + MINUTE;
    let renewal = desk.renew(1, at);
    world.run();
    desk.lend_until(1, at).wait().unwrap();
    world.advance(MINUTE + MINUTE / 2);
    assert_eq!(alarms(&world, kernel), [""; 0]);
    world.advance(MINUTE);
    assert_eq!(alarms(&world, kernel).len(), 1);

    // The replay of `renew` does not set it again.
    desk.give_back(1, 2).wait().unwrap();
    renewal.wait().unwrap();
    world.advance(MINUTE);
    assert_eq!(alarms(&world, kernel), [""; 0]);
}

#[test]
fn a_terminated_vat_leaves_no_alarm_or_timer() {
    let world = World::new();
    let [kernel] = world.kernels();
    let desk = world.deploy::<Desk>(kernel, "desk", run, ());
    desk.lend(0, 500, 0).wait().unwrap();
    world.advance(MINUTE);
    let timers = world.status(kernel).rows.timers;
    desk.lend(500, 1000, 60).wait().unwrap();
    world.admin(kernel, Command::Terminate { vat: "desk".to_owned() }).unwrap();
    assert_eq!(alarms(&world, kernel), [""; 0]);
    world.advance(MINUTE);
    assert!(world.status(kernel).rows.timers < timers + 10);
}
