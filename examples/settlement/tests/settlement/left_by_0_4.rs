//! Repeats that cannot be recognised, because a module of version 0.4 kept too little.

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
#[should_panic = "paid twice"]
fn known_issue_a_lost_deal_that_an_arbiter_of_0_4_opened_is_paid_again() {
    let world = sandboxed();
    let market = Market::built(&world);
    let arbiter = market.last_arbiter();
    let backup = world.backup(market.hub);
    let pay = || market.open_deal(arbiter, "x")?.call::<()>("release", ()).wait();
    pay().unwrap();
    world.restore(market.hub, &backup);
    world.upgrade(market.hub, "arbiter", ARBITER, ()).unwrap();
    market.connect(market.escrow);
    _ = pay();
    assert_eq!(market.balances(), [750, 1250], "paid twice");
}

#[test]
#[should_panic = "paid twice"]
fn known_issue_a_ledger_of_0_4_lets_a_replacement_with_a_new_name_pay_an_id_again() {
    let world = sandboxed();
    let mut market = Market::new(&world, ESCROW, LAST_LEDGER);
    market.settle("x", 250).wait().unwrap();
    world.wipe(market.hub);
    [market.hub] = world.kernels();
    market.escrow = world.deploy(market.hub, "escrow", ESCROW, ());
    market.tellers = market.ledgers.map(|ledger| ledger.reference().cast());
    _ = market.settle("x", 250).wait();
    assert_eq!(market.balances(), [750, 1250], "paid twice");
}

#[test]
#[should_panic = "half passes for the whole"]
fn known_issue_half_of_an_exchange_of_0_4_passes_for_the_whole_if_the_other_ledger_was_never_connected() {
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
    assert!(settle(pair(teller).into()).is_err(), "half passes for the whole");
}
