//! Repeats that are refused, because a module of version 0.4 kept too little to recognise them.

use vatkeep_sdk::record;
use vatkeep_vats::{ARBITER, ESCROW, LEDGER};

use super::{
    upgrade::{LAST_ESCROW, LAST_LEDGER},
    *,
};

const LAST_ARBITER: &[u8] = include_bytes!("../0.4.0/arbiter.wasm");

#[record]
struct Parties {
    buyer: Ref,
}

impl<'w> Market<'w> {
    fn last_arbiter(&self) -> Remote<'w, Any> {
        self.world.deploy(self.hub, "arbiter", LAST_ARBITER, (self.escrow.desk().wait().unwrap(),))
    }

    /// Returns the buyer.
    fn open_deal(&self, arbiter: Remote<'w, Any>, id: &str) -> Result<Remote<'w, Any>, vatkeep_sdk::Error> {
        let parties: Parties = arbiter.call("open", (id, self.swap(id, 250).legs)).wait()?;
        Ok(self.world.remote(parties.buyer))
    }
}

#[test]
fn an_arbiter_of_0_4_is_upgraded_while_a_ruling_waits_and_goes_on_opening_deals() {
    let world = sandboxed();
    let market = Market::built(&world);
    let arbiter = market.last_arbiter();
    let buyer = market.open_deal(arbiter, "x").unwrap();
    world.run();
    world.cut(market.hub, market.banks[1]);
    let released = buyer.call::<()>("release", ());
    world.run();
    world.upgrade(market.hub, "arbiter", ARBITER, ()).unwrap();
    world.heal();
    released.wait().unwrap();
    market.open_deal(arbiter, "y").unwrap().call::<()>("release", ()).wait().unwrap();
    assert_eq!(market.balances(), [500, 1500]);
}

#[test]
fn an_arbiter_that_may_have_lost_a_deal_of_0_4_opens_none_until_those_are_excluded() {
    for is_replaced in [false, true] {
        let world = sandboxed();
        let market = Market::built(&world);
        let mut arbiter = market.last_arbiter();
        let backup = world.backup(market.hub);
        let pay = |arbiter, id| market.open_deal(arbiter, id)?.call::<()>("release", ()).wait();
        pay(arbiter, "x").unwrap();
        if !is_replaced {
            world.restore(market.hub, &backup);
        }
        world.upgrade(market.hub, "arbiter", ARBITER, ()).unwrap();
        market.connect(market.escrow);
        if is_replaced {
            let key: String = arbiter.call("key", ()).wait().unwrap();
            arbiter = world.deploy(market.hub, "heir", ARBITER, (market.escrow.desk().wait().unwrap(),));
            arbiter.call::<()>("replace", (key,)).wait().unwrap();
        } else {
            arbiter.call::<()>("never_restored", ()).wait().unwrap();
        }
        let exclude = |ids: Vec<String>, more| arbiter.call::<()>("exclude", (ids, more)).wait();
        let is_waiting = || pay(arbiter, "x").unwrap_err().message().contains("`exclude`");
        assert!(is_waiting());
        assert!(market.alarms(market.hub).contains(&("unlisted_deals".to_owned(), 1)));
        exclude(vec!["x".to_owned()], false).unwrap_err();
        exclude(statement(market.ledgers[0]).into_iter().filter_map(|line| line.id).collect(), true).unwrap();
        assert!(is_waiting());

        exclude(Vec::new(), false).unwrap();
        assert!(pay(arbiter, "x").unwrap_err().message().contains("there has been a deal"));
        pay(arbiter, "y").unwrap();
        assert_eq!(market.balances(), [500, 1500]);
        assert!(market.alarms(market.hub).iter().all(|(name, _)| name == "unreconciled"));
    }
}

#[test]
fn a_ledger_of_0_4_takes_no_leg_from_an_escrow_that_may_be_a_replacement_with_a_new_name() {
    let world = sandboxed();
    let mut market = Market::with_last_ledgers(&world);
    market.settle("x", 250).wait().unwrap();
    let name = market.escrow.name().wait().unwrap();
    world.wipe(market.hub);
    [market.hub] = world.kernels();
    market.escrow = world.deploy(market.hub, "escrow", ESCROW, ());
    market.tellers = market.ledgers.map(|ledger| ledger.reference().cast());
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    let connect = || market.escrow.connect("east", mandate).wait().unwrap_err();
    assert!(connect().message().contains("Upgrade the ledger"));
    market.settle("x", 250).wait().unwrap_err();
    assert_eq!((market.outcome("x"), market.balances()), (None, [750, 1250]));

    (1..3).for_each(|part| market.upgrade(part));
    assert!(connect().message().contains(&name));
    assert_eq!(market.balances(), [750, 1250]);
}

#[test]
fn half_of_an_exchange_of_0_4_does_not_pass_for_the_whole_while_the_other_ledger_has_yet_to_be_connected() {
    let world = sandboxed();
    let market = Market::direct(&world, LAST_ESCROW, LEDGER);
    let pair = |ledger: Ref<Teller>| [Leg::new(ledger, 1, -5), Leg::new(ledger, 2, 5)];
    let settle = |legs| market.escrow.settle(Settlement::new("x", legs)).wait();
    let backup = world.backup(market.hub);
    settle(market.tellers.map(pair).concat()).unwrap();
    world.restore(market.hub, &backup);
    market.upgrade(0);
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    let teller = market.escrow.connect(NAMES[0], mandate).wait().unwrap();
    assert!(settle(pair(teller).into()).unwrap_err().message().contains("perhaps more"));

    let tellers = market.connect(market.escrow);
    market.escrow.reconciled().wait().unwrap();
    assert!(settle(pair(teller).into()).unwrap_err().message().contains("are not these"));
    assert_eq!(settle(tellers.map(pair).concat()).unwrap().outcome, Outcome::Committed);
}

#[test]
#[should_panic = "paid twice"]
fn known_issue_a_ledger_of_0_4_takes_a_paid_id_from_a_replacement_of_0_4() {
    let world = sandboxed();
    let mut market = Market::direct(&world, LAST_ESCROW, LAST_LEDGER);
    market.settle("x", 250).wait().unwrap();
    world.wipe(market.hub);
    [market.hub] = world.kernels();
    market.escrow = world.deploy(market.hub, "escrow", LAST_ESCROW, ());
    _ = market.settle("x", 250).wait();
    assert_eq!(market.balances(), [750, 1250], "paid twice");
}

#[test]
#[should_panic = "one key"]
fn known_issue_arbiters_of_0_4_from_two_histories_of_a_backup_come_to_one_key() {
    let world = sandboxed();
    let market = Market::built(&world);
    let backup = world.backup(market.hub);
    let [first, second] = [(); 2].map(|()| {
        world.restore(market.hub, &backup);
        let arbiter = market.last_arbiter();
        world.upgrade(market.hub, "arbiter", ARBITER, ()).unwrap();
        arbiter.call::<()>("never_restored", ()).wait().unwrap();
        arbiter.call::<String>("key", ()).wait().unwrap()
    });
    assert_ne!(first, second, "one key");
}
