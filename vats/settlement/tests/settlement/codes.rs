//! A refund and a refusal each have a code, which a client's program can act on.

use std::time::Duration;

use vatkeep_sdk::abi::{Delivery, End, Host};

use super::*;

fn refusal(answer: Pending<'_, Status>) -> (Cause, bool) {
    let Refusal { code, repeat } = answer.wait().unwrap_err().data().unwrap();
    (code, repeat)
}

#[test]
fn a_refund_has_its_code_in_its_status_and_in_the_outcomes() {
    let world = World::new();
    let market = Market::native(&world);
    let terms = Terms { credit: Some(Accounts::range(2, 9)), limit: 500, ..any_terms() };
    market.ledgers[1].mandate("hub", terms).wait().unwrap();
    market.ledgers[1].open_accounts(4, 1, i64::MAX, None).wait().unwrap();
    let check = |answer: Pending<'_, Status>, code| {
        let status = answer.wait().unwrap();
        let listed = market.escrow.outcomes(None, None, None).wait().unwrap().rows.pop().unwrap();
        assert_eq!((status.outcome, status.code, listed.code), (Outcome::Refunded, Some(code), Some(code)));
    };
    for (payee, amount, code) in [
        ((0, 2), 5000, Cause::InsufficientFunds),
        ((1, 9), 5, Cause::NoAccount),
        ((1, 4), 5, Cause::Overflow),
        ((1, 2), 501, Cause::OverLimit),
        ((1, 1), 5, Cause::NotAllowed),
    ] {
        check(market.exchange(&format!("{code:?}"), &[(0, 1, -amount), (payee.0, payee.1, amount)]), code);
    }
    market.spare(escrow::run).settle("again", 5000).wait().unwrap();
    check(market.settle("again", 5), Cause::RefundedBefore);
    let deal =
        market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("deal", 5) });
    world.advance(Duration::from_secs(3601));
    check(deal, Cause::ConditionFailed);
    world.cut(market.hub, market.banks[1]);
    let late = market.settle("late", 5);
    world.advance(Duration::from_secs(61));
    world.heal();
    check(late, Cause::TimedOut);

    let failing = |delivery: Delivery<'_>, host: &mut dyn Host| match delivery {
        Delivery::Call { method: "exchange", .. } => End::OutOfMemory,
        _ => ledger::run(delivery, host),
    };
    world.upgrade(market.banks[1], "ledger", failing, ()).unwrap();
    assert_eq!(refusal(market.settle("failed", 5)), (Cause::Declined, true));
    assert_eq!(market.outcome("failed"), None);
}

#[test]
fn a_refusal_says_whether_to_repeat() {
    let world = World::new();
    let market = Market::native(&world);
    let spare = market.spare(escrow::run);
    market.settle("paid", 5).wait().unwrap();
    assert_eq!(refusal(spare.settle("paid", 6)), (Cause::IdUsed, false));
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("open", 5) });
    world.run();
    assert_eq!(refusal(spare.settle("open", 5)), (Cause::UnderWay, true));

    let narrow = market.escrow.teller(NAMES[0], Accounts::range(2, 3)).wait().unwrap();
    assert_eq!(refusal(Market { tellers: [narrow; 2], ..market }.settle("x", 5)), (Cause::NotAllowed, false));
    market.ledgers[1].mandate("hub", Terms { debit: Accounts::range(3, 3), ..any_terms() }).wait().unwrap();
    assert_eq!(refusal(market.settle("x", -5)), (Cause::NotAllowed, false));
    market.ledgers[1].revoke_mandate("hub").wait().unwrap();
    assert_eq!(refusal(market.settle("x", -5)), (Cause::NotAllowed, false));

    for restore in [World::resume_from, World::restore] {
        restore(&world, market.banks[0], &world.backup(market.banks[0]));
        world.advance(Duration::from_secs(2));
        assert_eq!(refusal(market.exchange("x", &[(0, 1, -5), (0, 2, 5)])), (Cause::LedgerUnavailable, true));
    }
}

#[test]
fn a_true_repeat_is_to_be_sent_again_while_a_restored_payee_lacks_its_leg() {
    let world = World::new();
    let market = recovery::Enrolled::new(&world);
    let spare = market.spare();
    let backup = world.backup(market.banks[1]);
    market.settle("paid", 5).wait().unwrap();
    world.crash(market.hub);
    world.restore(market.banks[1], &backup);
    world.advance(recovery::A_WHILE);
    assert_eq!(refusal(spare.settle("paid", 5)), (Cause::UnderWay, true));
    world.restart(market.hub);
    world.advance(recovery::A_WHILE);
    assert_eq!(spare.settle("paid", 5).wait().unwrap().outcome, Outcome::Committed);
}

#[test]
fn each_optional_field_of_a_settlement_takes_null() {
    #[vatkeep_sdk::record]
    #[derive(Default)]
    struct Nulls {
        id: String,
        legs: Vec<Leg>,
        timeout_ms: Option<u8>,
        when: Option<u8>,
        note: Option<u8>,
        wait_until: Option<u8>,
        reference: Option<u8>,
        may_wait: Option<u8>,
        when_from: Option<u8>,
        id_per_payer: Option<u8>,
    }
    let world = World::new();
    let market = Market::native(&world);
    let terms = Nulls { id: "x".into(), legs: market.swap("x", 1).legs, ..Nulls::default() };
    let answer = market.escrow.call::<Status>("settle", (terms,));
    assert_eq!(answer.wait().map(|it| it.outcome), Ok(Outcome::Committed));
}
