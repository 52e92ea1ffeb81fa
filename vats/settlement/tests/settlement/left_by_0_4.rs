//! Modules before version 0.5 can pay twice. No kernel installs one, and one that still runs finds no partner.

use std::time::Duration;

use vatkeep_testkit::admin::Command;
use vatkeep_vats::{ARBITER, ESCROW};

use super::*;

#[test]
fn no_kernel_deploys_one_or_upgrades_a_vat_to_one() {
    let world = sandboxed();
    let [bank] = world.kernels();
    world.deploy::<Ledger>(bank, "ledger", ledger_0_3(), ());
    for module in WITHDRAWN {
        let deploy =
            Command::Deploy { vat: "new".to_owned(), module: module.to_vec(), args: Default::default() };
        for refusal in [world.admin(bank, deploy).err(), world.upgrade(bank, "ledger", module, ()).err()] {
            assert!(refusal.unwrap().message().contains("from before 0.6"));
        }
    }
}

#[test]
fn an_escrow_and_a_ledger_settle_nothing_while_just_one_of_them_is_of_0_4_and_only_a_refund_uses_up_an_id() {
    for (first, then, why, outcome, repeated) in [
        (&[0][..], &[1, 2][..], "older than", None, Outcome::Committed),
        (&[1, 2], &[0], "upgrade the escrow", Some(Outcome::Refunded), Outcome::Refunded),
    ] {
        let world = sandboxed();
        let market = Market::new(&world, escrow_0_4(), ledger_0_4());
        first.iter().for_each(|&part| market.upgrade(part));
        let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
        let refusal = market.escrow.connect("north", mandate).wait().unwrap_err();
        assert!(refusal.message().contains(why), "{refusal}");
        let answer = market.settle("x", 250).wait();
        assert!(format!("{answer:?}").contains("upgrade"), "{answer:?}");
        assert_eq!(answer.ok().map(|it| it.outcome), outcome);
        assert_eq!(market.balances(), [OPENING; 2]);

        then.iter().for_each(|&part| market.upgrade(part));
        assert_eq!(market.settle("y", 250).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.spare(ESCROW).settle("x", 250).wait().unwrap().outcome, repeated);
        world.advance(Duration::from_secs(1));
        market.assert_nothing_frozen();
    }
}

#[test]
fn half_of_an_exchange_of_0_4_does_not_pass_for_the_whole() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_4(), ledger_0_4());
    let (legs, backup) = ([(0, 1, -5), (0, 2, 5), (1, 1, -5), (1, 2, 5)], world.backup(market.hub));
    market.exchange("x", &legs).wait().unwrap();
    world.restore(market.hub, &backup);
    _ = [1, 2, 0].map(|part| market.upgrade(part));
    market.connect(market.escrow);
    market.escrow.open_without("directory").wait().unwrap();
    for market in [market.spare(ESCROW), market] {
        assert!(market.exchange("x", &legs[..2]).wait().unwrap_err().message().contains("perhaps more"));
        assert_eq!((market.outcome("x"), market.balances()), (None, [995, 1005]));
    }
}

#[test]
fn a_new_deal_does_not_pass_for_an_old_one_at_arbiters_of_0_4_from_two_histories_of_a_backup() {
    let world = sandboxed();
    let mut market = Market::built(&world);
    let backup = world.backup(market.hub);
    let [first, second] = [(); 2].map(|()| {
        world.restore(market.hub, &backup);
        market.tellers = market.connect(market.escrow);
        market.escrow.open_without("directory").wait().unwrap();
        world.advance(recovery::A_WHILE);
        let arbiter = market.arbiter("arbiter", arbiter_0_4());
        world.upgrade(market.hub, "arbiter", ARBITER, ()).unwrap();
        arbiter.call::<()>("exclude", (Vec::<String>::new(),)).wait().unwrap();
        market.pay_deal(arbiter, "x")
    });
    assert_eq!((first, second.is_ok(), market.balances()), (Ok(()), false, [750, 1250]));
}
