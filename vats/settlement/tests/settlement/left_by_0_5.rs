//! What versions before 0.6 paid has no key, and is never paid again all the same.

use std::time::Duration;

use vatkeep_sdk::record;
use vatkeep_vats::{ARBITER, ESCROW};

use super::{
    conditions::{Conditions, ConditionsCalls},
    upgrade::EARLIER,
    *,
};

fn prune(ledger: Remote<'_, Ledger>) {
    ledger.prune(ledger.statement(None, None).wait().unwrap().next.unwrap()).wait().unwrap();
}

#[test]
fn no_other_escrow_pays_what_an_earlier_version_paid_pruned_or_held() {
    for (begin, counts_legs) in EARLIER.into_iter().zip([false, false, true]) {
        let world = sandboxed();
        let old = begin(&world);
        old.settle("pruned", 100).wait().unwrap();
        prune_if_it_can(&old);
        old.settle("paid", 100).wait().unwrap();
        let keeper = world.deploy::<Conditions>(old.hub, "keeper", conditions::run, ());
        let when = Some(keeper.open().wait().unwrap().0);
        let deal = old.escrow.settle(Settlement { when, ..old.swap("held", 100) });
        world.run();
        _ = [1, 2, 0].map(|part| old.upgrade(part));
        world.advance(Duration::from_secs(5));

        let repeats = || {
            let spare = old.spare(ESCROW);
            ["pruned", "paid", "held"].map(|id| spare.settle(id, 100).wait().ok().map(|it| it.outcome))
        };
        let paid = counts_legs.then_some(Outcome::Committed);
        assert_eq!(repeats(), [None, paid, None]);
        keeper.fulfil(Vec::new()).wait().unwrap();
        assert_eq!(deal.wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(repeats(), [None, paid, paid]);
        prune(old.ledgers[0]);
        assert_eq!(repeats(), [None; 3]);
        assert_eq!(old.balances(), [700, 1300]);

        let anothers = old.spare(ESCROW).exchange("paid", &[(0, 3, -5), (1, 3, 5)]);
        assert_eq!(anothers.wait().unwrap().outcome, Outcome::Committed);
    }
}

/// Version 0.3 cannot.
fn prune_if_it_can(market: &Market<'_>) {
    _ = market.ledgers[0].prune(Cursor::Number(4)).wait();
}

#[test]
fn an_upgraded_ledger_holds_nothing_for_an_escrow_of_0_5_which_leaves_the_id_unused() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_5(), ledger_0_5());
    _ = [1, 2].map(|part| market.upgrade(part));
    assert!(market.settle("x", 100).wait().unwrap_err().message().contains("upgrade the escrow"));
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    assert!(
        market.escrow.connect("new", mandate).wait().unwrap_err().message().contains("upgrade the escrow")
    );
    let mint = ("y", 0, 1, 999, mandate, (), "escrow", (), 60_000, 2);
    assert!(market.ledgers[0].call::<Any>("reserve", mint).wait().is_err());
    market.assert_nothing_frozen();
    market.upgrade(0);
    assert_eq!(market.settle("x", 100).wait().unwrap().outcome, Outcome::Committed);
}

#[test]
fn a_refund_does_not_hide_what_0_5_let_another_escrow_pay_under_the_same_key() {
    let world = sandboxed();
    let first = Market::new(&world, escrow_0_5(), ledger_0_5());
    first.escrow.settle(Settlement { when: Some(first.condition("when")), ..first.swap("x", 100) });
    assert_eq!(first.spare(escrow_0_5()).settle("x", 100).wait().unwrap().outcome, Outcome::Committed);
    _ = [1, 2, 0].map(|part| first.upgrade(part));
    world.advance(Duration::from_secs(7200));
    assert_eq!(first.spare(ESCROW).settle("x", 100).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(first.balances(), [900, 1100]);
    first.assert_nothing_frozen();
}

#[test]
fn a_reserve_that_0_5_had_put_off_takes_no_hold_after_the_upgrade() {
    let world = sandboxed();
    let mut market = Market::direct(&world, escrow_0_5(), ledger_0_5());
    market.settle("x", 100).wait().unwrap();
    market.cut_off_the_hub();
    [market.hub] = world.kernels();
    market.escrow = world.deploy(market.hub, "escrow", escrow_0_5(), ());
    let repeat = market.settle("x", 100);
    world.run();
    assert_ne!(world.suspended_calls(market.banks[0]), []);
    _ = [1, 2].map(|part| market.upgrade(part));
    world.heal();
    assert!(repeat.wait().unwrap_err().message().contains("upgrade the escrow"));
    assert_eq!(market.balances(), [900, 1100]);
}

#[test]
fn an_escrow_that_0_5_left_with_no_name_gets_one() {
    let world = sandboxed();
    let mut market = Market::built(&world);
    market.settle("first", 1).wait().unwrap();
    world.wipe(market.hub);
    market.escrow = world.deploy(market.hub, "another", escrow_0_5(), ());
    world.upgrade(market.hub, "another", ESCROW, ()).unwrap();
    market.escrow.open_without("directory").wait().unwrap();
    market.tellers = market.connect(market.escrow);
    assert_eq!(market.settle("x", 100).wait().unwrap().outcome, Outcome::Committed);
    market.assert_nothing_frozen();
}

#[test]
fn a_ruling_contradicts_neither_the_outcome_nor_the_ledgers() {
    for (was_paid, is_pruned) in [(false, false), (true, false), (true, true)] {
        let world = sandboxed();
        let market = Market::new(&world, escrow_0_5(), ledger_0_5());
        world.cut(market.hub, market.banks[1]);
        let settling = market.settle("x", 250);
        world.run();
        let undecided = world.backup(market.hub);
        if was_paid {
            world.heal();
            settling.wait().unwrap();
        }
        market.ledgers.into_iter().filter(|_| is_pruned).for_each(prune);
        world.restore(market.hub, &undecided);
        world.heal();
        world.advance(Duration::from_secs(70));
        _ = [1, 2, 0].map(|part| market.upgrade(part));
        let resolve = |leg: u32, decision: Decision| market.escrow.resolve("x", leg, decision, "-").wait();
        assert!(resolve(0, Decision::Release).unwrap_err().message().contains("`connect` it again"));
        market.connect(market.escrow);

        let mut decisions = [Decision::Release, Decision::Commit];
        decisions.rotate_left(was_paid.into());
        for leg in [0, 1] {
            resolve(leg, decisions[1]).unwrap_err();
            resolve(leg, decisions[0]).unwrap();
        }
        assert_eq!(market.escrow.in_doubt(None, None).wait().unwrap().rows, []);
    }
}

#[record]
struct Parties {
    buyer: Ref,
}

impl<'w> Market<'w> {
    pub fn arbiter(&self, name: &str, module: &[u8]) -> Remote<'w, Any> {
        self.world.deploy(self.hub, name, module, (self.escrow.desk().wait().unwrap(),))
    }

    /// Returns the buyer.
    pub fn open_deal(
        &self,
        arbiter: Remote<'w, Any>,
        id: &str,
    ) -> Result<Remote<'w, Any>, vatkeep_sdk::Error> {
        let parties: Parties = arbiter.call("open", (id, self.swap(id, 250).legs)).wait()?;
        Ok(self.world.remote(parties.buyer))
    }

    pub fn pay_deal(&self, arbiter: Remote<'w, Any>, id: &str) -> Result<(), vatkeep_sdk::Error> {
        self.open_deal(arbiter, id)?.call("release", ()).wait()
    }
}

/// Each is an arbiter, an escrow and a ledger.
fn with_arbiters() -> [[&'static [u8]; 3]; 2] {
    [[arbiter_0_4(), escrow_0_4(), ledger_0_4()], [arbiter_0_5(), escrow_0_5(), ledger_0_5()]]
}

#[test]
fn an_arbiter_is_upgraded_while_a_deal_is_funded_and_a_ruling_waits_and_goes_on_opening_deals() {
    for [arbiter, escrow, ledger] in with_arbiters() {
        let world = sandboxed();
        let market = Market::new(&world, escrow, ledger);
        let arbiter = market.arbiter("arbiter", arbiter);
        let [early, late] = ["x", "y"].map(|id| market.open_deal(arbiter, id).unwrap());
        world.run();
        world.cut(market.hub, market.banks[1]);
        let released = early.call::<()>("release", ());
        world.run();
        _ = [1, 2, 0].map(|part| market.upgrade(part));
        world.upgrade(market.hub, "arbiter", ARBITER, ()).unwrap();
        world.heal();
        released.wait().unwrap();
        late.call::<()>("release", ()).wait().unwrap();
        arbiter.call::<()>("exclude", (Vec::<String>::new(),)).wait().unwrap();
        market.pay_deal(arbiter, "x").unwrap_err();
        market.pay_deal(arbiter, "z").unwrap();
        assert_eq!(market.balances(), [250, 1750]);
    }
}

#[test]
fn an_arbiter_that_may_lack_a_deal_of_an_earlier_version_opens_none_until_those_are_excluded() {
    for ([arbiter, escrow, ledger], is_replaced) in
        with_arbiters().into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let world = sandboxed();
        let mut market = Market::new(&world, escrow, ledger);
        let mut arbiter = market.arbiter("arbiter", arbiter);
        market.pay_deal(arbiter, "kept").unwrap();
        let backup = world.backup(market.hub);
        market.pay_deal(arbiter, "x").unwrap();
        _ = [1, 2].map(|part| market.upgrade(part));
        if is_replaced {
            market = market.spare(ESCROW);
            arbiter = market.arbiter("arbiter", ARBITER);
        } else {
            world.restore(market.hub, &backup);
            market.upgrade(0);
            world.upgrade(market.hub, "arbiter", ARBITER, ()).unwrap();
            market.connect(market.escrow);
            market.escrow.open_without("directory").wait().unwrap();
        }
        let exclude = |ids: Vec<String>, more| arbiter.call::<()>("exclude", (ids, more)).wait();
        let is_waiting = || market.pay_deal(arbiter, "x").unwrap_err().message().contains("`exclude`");
        assert!(is_waiting());
        assert!(market.alarms(market.hub).contains(&("unlisted_deals".to_owned(), 1)));
        exclude(vec!["x".to_owned()], false).unwrap_err();
        exclude(statement(market.ledgers[0]).into_iter().filter_map(|line| line.id).collect(), true).unwrap();
        assert!(is_waiting());

        exclude(Vec::new(), false).unwrap();
        assert!(market.pay_deal(arbiter, "x").unwrap_err().message().contains("there has been a deal"));
        market.pay_deal(arbiter, "y").unwrap();
        assert_eq!(market.balances(), [250, 1750]);
        assert_eq!(market.alarms(market.hub), []);
    }
}

#[test]
fn nor_does_an_upgraded_one_pay_a_deal_that_another_opened() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_5(), ledger_0_5());
    let [_, second] = ["first", "second"].map(|name| {
        let arbiter = market.arbiter(name, arbiter_0_5());
        arbiter.call::<()>("never_restored", ()).wait().unwrap();
        market.pay_deal(arbiter, name).unwrap();
        arbiter
    });
    _ = [1, 2, 0].map(|part| market.upgrade(part));
    world.upgrade(market.hub, "second", ARBITER, ()).unwrap();
    assert!(market.pay_deal(second, "first").unwrap_err().message().contains("`exclude`"));
    assert_eq!(market.balances(), [500, 1500], "paid twice");
}

#[test]
fn a_ledger_of_0_5_that_a_backup_brings_back_takes_nothing_from_an_upgraded_escrow() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_5(), ledger_0_5());
    market.settle("x", 100).wait().unwrap();
    let backup = world.backup(market.banks[0]);
    _ = [1, 2, 0].map(|part| market.upgrade(part));
    let spare = market.spare(ESCROW);
    world.restore(market.banks[0], &backup);
    market.ledgers[0].call::<()>("force_reopen", ()).wait().unwrap();
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    assert!(
        spare.escrow.connect(NAMES[0], mandate).wait().unwrap_err().message().contains("must be upgraded")
    );
    spare.settle("x", 100).wait().unwrap_err();
    assert_eq!(market.balances(), [900, 1100], "paid twice");
}

#[test]
fn an_arbiter_that_is_not_upgraded_and_a_new_one_pay_a_deal_once_between_them() {
    for module in [arbiter_0_4(), arbiter_0_5()] {
        let world = sandboxed();
        let market = Market::new(&world, escrow_0_5(), ledger_0_5());
        _ = [1, 2, 0].map(|part| market.upgrade(part));
        let (old, new) = (market.arbiter("old", module), market.arbiter("new", ARBITER));
        _ = old.call::<()>("never_restored", ()).wait();
        new.call::<()>("exclude", (Vec::<String>::new(),)).wait().unwrap();
        for (id, first, second) in [("x", new, old), ("y", old, new)] {
            market.pay_deal(first, id).unwrap();
            _ = market.pay_deal(second, id);
            world.run();
        }
        assert_eq!(market.balances(), [500, 1500]);
    }
}

#[test]
fn a_ledger_that_never_ran_0_5_takes_no_id_for_an_earlier_arbiters() {
    let world = sandboxed();
    let market = Market::built(&world);
    market.escrow.settle(Settlement {
        when: Some(market.condition("when")),
        ..market.swap("bike-3f9c2a7d41b0e865", 1)
    });
    market.pay_deal(market.arbiter("arbiter", ARBITER), "bike").unwrap();
}
