//! Work that version 0.6 began.

use std::time::Duration;

use vatkeep_testkit::admin::Command;

use crate::{beside::beside_in_0_6, conditions::ConditionsCalls, recovery::*, *};

#[test]
fn a_file_and_a_large_deal_that_0_6_began_end_after_either_order_of_upgrades() {
    for order in [[0, 1, 2], [2, 1, 0]] {
        let world = sandboxed();
        let market = Market::new(&world, ESCROW_0_6, LEDGER_0_6);
        market.ledgers[1].mandate("hub", Terms { limit: 1000, ..any_terms() }).wait().unwrap();
        let when = Some(market.condition("when"));
        let deal = market.escrow.settle(Settlement { when, ..market.swap("deal", 600) });
        world.run();
        world.cut(market.hub, market.banks[1]);
        market.escrow.submit_file(market.file([1; 100])).wait().unwrap();
        world.advance(Duration::from_secs(1));
        for part in order {
            market.upgrade(part);
            world.heal();
            market
                .escrow
                .connect(NAMES[0], market.ledgers[0].mandate("hub", any_terms()).wait().unwrap())
                .wait()
                .unwrap();
            assert_eq!(market.settle(&part.to_string(), 1).wait().unwrap().outcome, Outcome::Committed);
        }
        assert_eq!((market.follow_file().len(), market.tally()), (100, ([100, 0, 0], true)));
        world.run();
        world.admin(market.hub, Command::CancelCall { id: world.suspended_calls(market.hub)[0].id }).unwrap();
        assert_eq!(deal.wait().unwrap().code, Some(Cause::ByOperator));
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_ledger_on_a_backup_of_0_6_says_where_a_later_cursor_parts() {
    let world = sandboxed();
    let market = Market::new(&world, ESCROW_0_6, LEDGER_0_6);
    let (bank, ledger) = (market.banks[1], market.ledgers[1]);
    let backup = world.backup(bank);
    (0..3).for_each(|part| market.upgrade(part));
    ledger.open_accounts(10, 2, 0, None).wait().unwrap();
    let cursor = ledger.statement(None, None).wait().unwrap().next;
    world.restore(bank, &backup);
    let error = ledger.statement(cursor, None).wait().unwrap_err();
    let parted = error.data::<Parted>();
    assert_eq!(parted.map(|it| it.last_shared), Some(3), "{}", error.message());
}

#[test]
fn a_refund_of_what_0_6_began_beside_a_ledger_outlasts_a_restore() {
    for is_deal in [true, false] {
        let world = sandboxed();
        let market = beside_in_0_6(&world);
        let keeper = is_deal.then(|| market.offer(market.swap("x", 10), "keeper"));
        assert_eq!(market.is_funded("x"), is_deal);
        world.cut(market.hub, market.banks[1]);
        if !is_deal {
            market.escrow.settle(Settlement { timeout_ms: Some(5000), ..market.swap("x", 10) });
        }
        world.run();
        (0..3).for_each(|part| market.upgrade(part));
        let backups = back_up(&world, &[market.hub]);
        keeper.inspect(|_| market.escrow.cancel("x", None).wait().unwrap());
        world.advance(A_WHILE);
        assert_eq!(market.outcome("x"), Some(Outcome::Pending), "{is_deal}");
        assert_eq!(market.open_holds(0), 0);
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(market.outcome("x"), Some(Outcome::Refunded));
        restore(&world, &backups);
        assert_eq!(market.outcome("x"), Some(Outcome::Refunded));
    }
}

#[test]
fn a_deal_that_0_6_began_and_that_was_funded_after_the_backup_outlasts_a_restore() {
    let world = sandboxed();
    let market = beside_in_0_6(&world);
    market.pay("first", 1);
    world.cut(market.hub, market.banks[1]);
    let _keeper = market.offer(market.swap("x", 10), "keeper");
    world.run();
    (0..3).for_each(|part| market.upgrade(part));
    assert!(!market.is_funded("x"));
    let backups = back_up(&world, &[market.hub]);
    world.heal();
    world.advance(Duration::from_secs(2));
    assert!(market.is_funded("x"));
    restore(&world, &backups);
    world.advance(A_WHILE);
    assert!(market.is_funded("x"), "the deal was dropped: {:?}", market.outcome("x"));
}

#[test]
fn a_deal_that_0_6_funded_and_then_its_end_outlast_a_restore_from_before_it() {
    for (case, is_approved) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        let world = sandboxed();
        let market = beside_in_0_6(&world);
        let backups = back_up(&world, &[market.hub]);
        let upgrade = || {
            (0..3).for_each(|part| market.upgrade(part));
            world.advance(A_WHILE);
        };
        let terms = || if case == 2 { market.inside("x", 10) } else { market.swap("x", [10, -10][case]) };
        market.offer(terms(), "first");
        assert!(market.is_funded("x"));
        market.pay("next", 1);
        upgrade();
        for _ in 0..2 {
            restore(&world, &backups);
            upgrade();
            assert!(market.is_funded("x"), "{case}: {:?}", market.outcome("x"));
            assert!(market.open_holds(0) > 0);
        }
        let keeper = market.offer(terms(), "second");
        if is_approved { keeper.fulfil(Vec::new()).wait() } else { keeper.refuse().wait() }.unwrap();
        world.advance(A_WHILE);
        let end = (Some(if is_approved { Outcome::Committed } else { Outcome::Refunded }), market.balances());
        restore(&world, &backups);
        upgrade();
        assert_eq!((market.outcome("x"), market.balances()), end, "{case}");
        market.assert_nothing_frozen();
    }
}

#[test]
fn many_deals_that_0_6_funded_outlast_a_restore() {
    let world = sandboxed();
    let market = beside_in_0_6(&world);
    let backups = back_up(&world, &[market.hub]);
    let (when, ids) = (Some(market.condition("when")), Vec::from_iter((0..900).map(|it| it.to_string())));
    ids.iter().for_each(|id| _ = market.escrow.settle(Settlement { when, ..market.swap(id, 1) }));
    world.run();
    (0..3).for_each(|part| market.upgrade(part));
    world.advance(A_WHILE);
    restore(&world, &backups);
    (0..3).for_each(|part| market.upgrade(part));
    world.advance(A_WHILE);
    assert!(ids.iter().all(|id| market.is_funded(id)));
}

#[test]
fn a_deal_that_0_6_began_is_first_called_funded_once_the_directory_has_it() {
    let world = sandboxed();
    let market = beside_in_0_6(&world);
    market.pay("first", 1);
    let backups = back_up(&world, &[market.hub]);
    world.cut(market.hub, market.banks[1]);
    market.offer(market.swap("x", 10), "keeper");
    world.run();
    (0..3).for_each(|part| market.upgrade(part));
    assert!(!market.is_funded("x"));
    world.heal();
    world.cut(market.hub, market.home);
    world.advance(Duration::from_secs(2));
    assert!(!market.is_funded("x"));
    world.heal();
    world.advance(A_WHILE);
    assert!(market.is_funded("x"));
    restore(&world, &backups);
    (0..3).for_each(|part| market.upgrade(part));
    world.advance(A_WHILE);
    assert!(market.is_funded("x"));
}

#[test]
fn a_deal_that_both_backups_have_waits_for_its_payers_upgrade() {
    for (was_upgraded, is_approved) in [(true, true), (false, true), (false, false)] {
        let world = sandboxed();
        let market = beside_in_0_6(&world);
        let keeper = market.offer(market.swap("x", -10), "keeper");
        assert!(market.is_funded("x"));
        let backups = back_up(&world, &market.banks);
        (0..2 + usize::from(was_upgraded)).for_each(|part| market.upgrade(part));
        world.advance(A_WHILE);
        backups.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
        (0..2).for_each(|part| market.upgrade(part));
        world.advance(A_WHILE);
        assert_eq!(market.outcome("x"), Some(Outcome::Pending), "{was_upgraded}");
        let is_alarmed = || market.alarms(market.hub).iter().any(|it| it.0 == "unconfirmed_hold");
        if !was_upgraded {
            assert!(is_alarmed());
            market.pay("meanwhile", 1);
        }
        market.upgrade(2);
        world.advance(A_WHILE);
        assert!(market.is_funded("x") && !is_alarmed());
        if is_approved { keeper.fulfil(Vec::new()).wait() } else { keeper.refuse().wait() }.unwrap();
        world.advance(A_WHILE);
        let end = if is_approved { Outcome::Committed } else { Outcome::Refunded };
        assert_eq!(market.outcome("x"), Some(end));
        market.dismiss_joint_losses(&[1]);
        market.assert_nothing_frozen();
    }
}

const A_WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

/// What version 0.6 has kept of a settlement.
#[derive(Clone, Copy, PartialEq)]
enum Left {
    All,
    Terms,
    LedgersTerms,
    Nothing,
}

/// Version 0.6 pays within one kernel, and then between two. A week later all is upgraded, and restored from before the first or the second.
fn restore_after_0_6_paid_inside(world: &World, lacks_it: bool, left: Left) -> Enrolled<'_> {
    let market = beside_in_0_6(world);
    let older = back_up(world, &[market.hub]);
    assert_eq!(market.escrow.settle(market.inside("x", 10)).wait().unwrap().outcome, Outcome::Committed);
    world.run();
    if matches!(left, Left::LedgersTerms | Left::Nothing) {
        market.escrow.keep_for(0).wait().unwrap();
    }
    if left == Left::Nothing {
        let ledger = market.ledgers[0];
        ledger.keep_for(0).wait().unwrap();
        let end = ledger.statement(None, None).wait().unwrap().next.unwrap();
        while !ledger.prune(&end).wait().unwrap().done {}
    }
    if left != Left::All {
        let end = market.escrow.outcomes(None, None, None).wait().unwrap().next.unwrap();
        while !market.escrow.prune(&end).wait().unwrap().done {}
    }
    let newer = back_up(world, &[market.hub]);
    (0..600).for_each(|id| _ = market.settle(&id.to_string(), 1));
    world.advance(A_WEEK);
    (0..3).for_each(|part| market.upgrade(part));
    world.advance(A_WHILE);
    for _ in 0..2 {
        restore(world, if lacks_it { &older } else { &newer });
        (0..2).for_each(|part| market.upgrade(part));
        world.advance(A_WHILE);
    }
    market
}

#[test]
fn what_0_6_ended_within_one_kernel_outlasts_a_restore_however_old_it_is() {
    for (lacks_it, left) in [
        (true, Left::All),
        (false, Left::All),
        (true, Left::Terms),
        (true, Left::LedgersTerms),
        (false, Left::LedgersTerms),
    ] {
        let world = sandboxed();
        let market = restore_after_0_6_paid_inside(&world, lacks_it, left);
        if lacks_it && left != Left::All {
            market.escrow.open_without("directory").wait().unwrap();
            world.advance(A_WHILE);
        }
        assert_eq!((market.outcome("x"), market.balances()), (Some(Outcome::Committed), [390, 1600]));
        let outcomes = market.escrow.outcomes(None, Some(1000), None).wait().unwrap().rows;
        assert_eq!(
            outcomes.iter().filter(|it| it.id == "x").count(),
            usize::from(lacks_it || left == Left::All)
        );
        market.assert_nothing_frozen();
    }
}

#[test]
fn many_settlements_that_0_6_ended_within_one_kernel_are_logged_though_they_are_pruned_meanwhile() {
    let world = sandboxed();
    let market = beside_in_0_6(&world);
    let backups = back_up(&world, &[market.hub]);
    (0..350).for_each(|id| _ = market.escrow.settle(market.inside(&id.to_string(), 1)));
    world.advance(A_WEEK);
    world.cut(market.hub, market.home);
    (0..3).for_each(|part| market.upgrade(part));
    let end = market.escrow.outcomes(None, Some(1000), None).wait().unwrap().next.unwrap();
    while !market.escrow.prune(&end).wait().unwrap().done {}
    world.advance(A_WHILE);
    world.heal();
    world.advance(A_WHILE);
    restore(&world, &backups);
    (0..2).for_each(|part| market.upgrade(part));
    world.advance(A_WHILE);
    assert_eq!(market.balances(), [650, 1000]);
    market.assert_nothing_frozen();
}

#[test]
fn a_backup_that_lacks_what_0_6_ended_within_one_kernel_and_pruned_opens_only_on_its_operators_word() {
    for lacks_it in [false, true] {
        let world = sandboxed();
        let market = restore_after_0_6_paid_inside(&world, lacks_it, Left::Nothing);
        let closed = || market.alarms(market.hub).iter().filter(|it| it.0.starts_with("closed_")).count();
        assert_eq!(closed(), if lacks_it { 2 } else { 0 });
        if lacks_it {
            market.escrow.open_without("directory").wait().unwrap();
            world.advance(A_WHILE);
            market.escrow.settle(market.inside("x", 10)).wait().unwrap();
        }
        restore(&world, &back_up(&world, &[market.hub]));
        assert_eq!((closed(), market.outcome("x")), (0, Some(Outcome::Committed)));
    }
}

#[test]
#[should_panic = "it is lost"]
fn known_issue_a_backup_from_before_what_0_6_ended_within_one_kernel_and_pruned_loses_it() {
    let world = sandboxed();
    let market = restore_after_0_6_paid_inside(&world, true, Left::Nothing);
    market.escrow.open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    assert_eq!(market.outcome("x"), Some(Outcome::Committed), "it is lost");
}
