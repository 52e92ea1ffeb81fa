//! Every crank ends after a bounded number of tries, and its vat's log tells of just the one that counted.

mod leader;

use leader::{Leader, NULL};
use vatkeep_abi::{
    CodeId, Deadline, Delivery, End, Fault, Handle, Host, Key, Level, MapId, Moment, Progress, ValueBuf, Vm,
};

const LONG_FUEL: u64 = 10_000_000;
const OFFERS: u64 = 2000;

/// Aside, a crank does its work in its first turn, and ends after this many more, in each of which it asks something.
struct Slow {
    turns: u64,
    run: Option<(End, u64)>,
}

fn perform(host: &mut dyn Host, root: Handle, method: &str) -> Result<(), Fault> {
    let map = MapId { owner: root, number: 0 };
    host.log(Level::Info, method);
    if method == "send" {
        let gone = host.create(0, NULL)?;
        host.notify(gone, "lost", NULL, 0)?;
        host.watch(gone, root)?;
        return host.revoke(gone);
    }
    for nth in 0..OFFERS {
        let key = Key { object: None, bytes: &nth.to_be_bytes() };
        if method == "offer" {
            let lapses = Deadline::Steady(Moment(host.moment().0 + 10 * nth));
            let (promise, resolver) = host.open(Some(lapses))?;
            host.map_set(map, key, Some(vatkeep_abi::Value { body: &[], refs: &[promise, resolver] }))?;
        } else if let Some(promise) = host.map_get(map, key)?.map(|value| value.refs[0]) {
            host.outcome(promise)?;
        }
    }
    Ok(())
}

impl Vm for Slow {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let throw = |message: &str| (End::Throw { message: message.into(), data: Vec::new() }, 1);
        match delivery {
            Delivery::Call { method: "count", .. } if fuel < LONG_FUEL => (End::OutOfFuel, fuel),
            Delivery::Call { target, method, .. } => {
                perform(host, target, method).unwrap();
                (End::Return(NULL.to_buf()), if method == "count" { LONG_FUEL } else { 1 })
            }
            Delivery::SendFailed { .. } => throw("no room in send_failed"),
            Delivery::Broken { .. } => throw("no room in on_broken"),
            _ => (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1),
        }
    }

    fn run_aside(
        &mut self,
        _: u32,
        code: CodeId,
        fuel: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
    ) -> Progress {
        let (end, turns) =
            self.run.take().unwrap_or_else(|| (self.run(code, fuel, delivery, host).0, self.turns));
        if turns == 0 {
            return Progress::Ended(end, LONG_FUEL);
        }
        host.random();
        self.run = Some((end, turns - 1));
        Progress::After(Box::new(|| ()))
    }
}

fn leader(turns: u64) -> Leader {
    Leader::new(Slow { turns, run: None }, |checkpoint| checkpoint)
}

#[test]
fn a_long_crank_ends_though_the_promises_that_it_looks_at_keep_settling() {
    let mut leader = leader(3);
    let root = leader.deploy("offers");
    leader.call(root, "offer");

    leader.call(root, "count");

    assert_eq!(leader.kernel.status().counters.cranks_run_aside, 1);
    assert_eq!(leader.logged, ["offer", "count"]);
}

#[test]
fn a_long_crank_ends_though_it_would_take_turn_after_turn_aside() {
    let mut leader = leader(u64::MAX);
    let root = leader.deploy("offers");

    leader.call(root, "count");

    assert_eq!(leader.logged, ["count"]);
}

#[test]
fn a_notice_whose_hook_fails_is_in_the_log() {
    let mut leader = leader(0);
    let root = leader.deploy("hooks");

    leader.call(root, "send");
    leader.turn();

    let is_logged =
        |words: [&str; 2]| leader.logged.iter().any(|line| words.iter().all(|it| line.contains(it)));
    assert!(is_logged(["no room in send_failed", "lost"]), "{:?}", leader.logged);
    assert!(is_logged(["no room in on_broken", "revoked"]), "{:?}", leader.logged);
}
