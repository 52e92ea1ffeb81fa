//! The ledgers answer in time, and the escrow reads that too late.

use std::{cell::Cell, rc::Rc, time::Duration};

use vatkeep_sdk::{
    abi::{CodeId, Delivery, End, Host, Vm},
    prelude::Bytes,
};

use super::*;

/// While its flag is set, calls that are to resume stay in their vat's queue.
struct Stalling(Sandbox, Rc<Cell<bool>>);

impl Vm for Stalling {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        self.0.load(code, module)
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        match delivery {
            Delivery::Resume { .. } if self.1.get() => (End::HostFailed("stalled".to_owned()), 0),
            _ => self.0.run(code, fuel, delivery, host),
        }
    }
}

#[test]
fn answers_that_wait_in_the_escrows_queue_past_the_timeout_commit_nothing() {
    // The module of 0.5 shows that the kernel's own timer is not what refunds it.
    for (escrow, ledger, outcome) in [
        (escrow_0_5(), ledger_0_5(), Outcome::Committed),
        (vatkeep_vats::ESCROW, vatkeep_vats::LEDGER, Outcome::Refunded),
    ] {
        let is_stalled = Rc::new(Cell::new(false));
        let shared = is_stalled.clone();
        let world = World::new().with_vm(move || Box::new(Stalling(sandbox(), shared.clone())));
        let market = Market::new(&world, escrow, ledger);
        is_stalled.set(true);
        let settling = market.escrow.settle(Settlement { timeout_ms: Some(1000), ..market.swap("x", 1) });
        world.advance(Duration::from_millis(250));
        world.crash(market.hub);
        world.advance(Duration::from_secs(20));
        is_stalled.set(false);
        world.restart(market.hub);
        assert_eq!(settling.wait().unwrap().outcome, outcome);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_files_item_is_refunded_after_a_long_outage_that_its_kernel_could_not_measure() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    market.escrow.submit_file(PaymentFile { timeout_ms: Some(5000), ..market.file([1; 4]) }).wait().unwrap();
    world.advance(Duration::from_secs(1));
    world.crash(market.hub);
    world.heal();
    world.change_machine(market.hub);
    world.advance(Duration::from_secs(20));
    let before = market.balances();
    world.restart(market.hub);
    assert!(market.follow_file().iter().any(|it| it.code == Some(Cause::TimedOut)));
    assert_eq!(market.balances(), before);
}

/// The hub reboots with two items open, and is down for so long. Returns their codes, and the time from the file to its end.
fn reboot_under_a_file(timeout_s: u64, down_s: u64, skew_ms: i64) -> (Vec<Option<Cause>>, u64) {
    let world = World::new();
    let market = Market::native(&world);
    let began = world.now();
    world.cut(market.hub, market.banks[1]);
    let file = PaymentFile { timeout_ms: Some(1000 * timeout_s), ..market.file([1; 4]) };
    market.escrow.submit_file(file).wait().unwrap();
    world.advance(Duration::from_secs(1));
    world.crash(market.hub);
    world.heal();
    world.change_machine(market.hub);
    world.advance(Duration::from_secs(down_s));
    world.skew_clock(market.hub, skew_ms);
    world.restart(market.hub);
    let codes = market.follow_file().iter().map(|it| it.code).collect();
    assert!(market.tally().1);
    market.assert_nothing_frozen();
    (codes, (world.now().0 - began.0) / 1000)
}

#[test]
fn a_reboot_refunds_no_item_that_has_time_left() {
    let (codes, took_s) = reboot_under_a_file(3600, 20, 0);
    assert_eq!(codes, [None; 4]);
    assert!(took_s < 60, "{took_s}");
}

#[test]
fn a_wall_clock_that_is_ahead_after_a_reboot_times_out_no_item_early() {
    let (codes, took_s) = reboot_under_a_file(100, 2, 7_200_000);
    assert_eq!(codes, [None, Some(Cause::TimedOut), None, Some(Cause::TimedOut)]);
    assert!(took_s >= 100, "{took_s}");
}

#[test]
fn a_hook_that_is_silent_about_a_deal_does_not_time_it_out() {
    let world = World::new();
    let market = Market::native(&world);
    // The hook's kernel is in touch, and takes the question, when its link is cut.
    let screening = Screening {
        hook: market.banks[0].address_of("screen"),
        credits: Accounts::all(),
        debits: Accounts(Vec::new()),
    };
    let keeper = world.deploy::<Any>(market.banks[1], "keeper", conditions::run, ());
    _ = keeper.call::<Any>("exchange", (market.banks[0].address_of("ledger"), "x", Bytes::new())).wait();
    market.ledgers[1].screen(screening).wait().unwrap();
    world.cut(market.banks[0], market.banks[1]);
    let when = Some(market.condition("when"));
    let deal = Settlement { when, timeout_ms: Some(3_600_000), ..market.swap("deal", 1) };
    assert_eq!(market.escrow.settle(deal).wait().unwrap().code, Some(Cause::Screened));
}
