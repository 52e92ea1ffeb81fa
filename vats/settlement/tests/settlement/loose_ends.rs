//! Every recovery ends, whatever its size and whatever an operator does meanwhile.

use std::time::Duration;

use vatkeep_testkit::{Limits, admin::Command};

use crate::{recovery::*, *};

#[test]
fn an_escrow_that_lacks_settlements_of_a_ledger_that_is_gone_waits_for_its_operator() {
    for lacks_them in [true, false] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let before = back_up(&world, &[market.hub]);
        market.pay("x", 100);
        market.exchange("within", &[(1, 1, -5), (1, 2, 5)]).wait().unwrap();
        let after = back_up(&world, &[market.hub]);
        market.exchange("elsewhere", &[(0, 1, -5), (0, 2, 5)]).wait().unwrap();
        world.crash(market.banks[1]);
        market.escrow.gone("west").wait().unwrap();
        restore(&world, if lacks_them { &before } else { &after });
        assert_eq!(recovery(market.escrow).open, !lacks_them);
        if lacks_them {
            assert_waits(market.escrow, "directory", "`west`, which is gone");
            market.escrow.open_without("directory").wait().unwrap();
            world.advance(A_WHILE);
        }
        assert!(market.escrow.status("x").wait().unwrap().unwrap().applied);
        assert_eq!(market.escrow.unfinished(None, None, None).wait().unwrap().rows, []);
    }
}

#[test]
fn a_ledger_that_is_connected_again_after_gone_is_rid_of_its_holds() {
    for is_restored in [false, true] {
        let world = World::new();
        let market = Enrolled::new(&world);
        market
            .escrow
            .settle(Settlement { when: Some(market.condition("when")), ..market.swap("deal", 1000) });
        world.run();
        market.escrow.gone("east").wait().unwrap();
        if is_restored {
            restore(&world, &back_up(&world, &[market.hub]));
        }
        assert_eq!(market.open_holds(0), 1);
        market.connect(market.escrow);
        world.advance(A_WHILE);
        market.pay("deal", 1000);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_backup_with_many_large_holds_recovers() {
    let world = sandboxed();
    let market = Enrolled::of(Market::built(&world));
    let [payer, payee] = market.tellers;
    market.ledgers[0].open_accounts(10, 1, 100_000, None).wait().unwrap();
    market.ledgers[1].open_accounts(10, 999, 0, None).wait().unwrap();
    let mut legs = Vec::from_iter((10..1009).map(|account| Leg::new(payee, account, 1)));
    legs.push(Leg::new(payer, 10, -999));
    world.cut(market.hub, market.banks[0]);
    let settling = Vec::from_iter(
        (0..100).map(|id| market.escrow.settle(Settlement::new(id.to_string(), legs.clone()))),
    );
    world.run();
    let backups = back_up(&world, &[market.banks[1]]);
    world.heal();
    assert!(settling.into_iter().all(|it| it.wait().unwrap().outcome == Outcome::Committed));
    restore(&world, &backups);
    assert_eq!(market.ledgers[1].balance(10).wait().unwrap().balance, 100);
    assert!(recovery(market.ledgers[1]).open);
}

#[test]
fn many_changes_of_a_wide_mandate_and_long_notes_are_replayed() {
    let world = sandboxed();
    let market = Enrolled::of(Market::built(&world));
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    market.pay("x", 100);
    for limit in 0..400 {
        let ranges = (1..=100).map(|it| (it << 40) + limit % 40 * 2).map(|it| (it, it));
        ledger
            .mandate("hub", Terms { debit: Accounts(ranges.collect()), credit: None, limit })
            .wait()
            .unwrap();
    }
    (0..40).for_each(|id| ledger.note(id, vatkeep_sdk::Bytes::from(vec![0; 1 << 20])).wait().unwrap());
    let before = ledger.mandates(None, None).wait();
    restore(&world, &backups);
    assert!(recovery(ledger).open);
    assert_eq!(ledger.mandates(None, None).wait(), before);
}

#[test]
fn a_prune_spares_what_a_ledger_needs_for_its_second_book() {
    let world = World::new();
    let market = Enrolled::new(&world);
    market.escrow.keep_for(0).wait().unwrap();
    let backups = back_up(&world, &[market.hub, market.banks[0]]);
    world.crash(market.banks[1]);
    restore(&world, &backups);
    market.ledgers[0].open_without(market.banks[1].address_of("ledger")).wait().unwrap();
    world.advance(A_WHILE);
    market.exchange("meanwhile", &[(0, 1, -5), (0, 2, 5)]).wait().unwrap();
    world.restart(market.banks[1]);
    let end = market.escrow.outcomes(None, None, None).wait().unwrap().next.unwrap();
    for _ in 0..200 {
        market.escrow.prune(&end).wait().unwrap();
        world.advance(Duration::from_millis(50));
    }
    assert_eq!(recovery(market.ledgers[0]).waits_for, []);
    assert!(market.escrow.status("meanwhile").wait().unwrap().unwrap().pruned);
    market.pay("afterwards", 1);
}

#[test]
fn no_cancel_stops_a_log_or_a_recovery() {
    for (lost, away) in [(0, 2), (1, 2), (1, 0), (0, 1), (2, 1)] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let kernels = [market.hub, market.banks[0], market.home];
        let backups = back_up(&world, &[kernels[lost]]);
        market.pay("x", 100);
        world.crash(kernels[away]);
        restore(&world, &backups);
        cancel_calls(&world, kernels[lost]);
        world.restart(kernels[away]);
        world.advance(A_WHILE);
        market.pay("y", 100);
        assert!(recovery(market.directory).open);
        market.ledgers[0].revoke_mandate("hub").wait().unwrap();
        market.escrow.disconnect("east").wait().unwrap();
        market.assert_nothing_frozen();
    }
}

#[test]
fn an_upgrade_takes_up_a_log_that_a_cancel_stopped_under_0_6() {
    let world = sandboxed();
    let market = Enrolled::of(Market::new(&world, ESCROW_0_6, LEDGER_0_6));
    world.crash(market.home);
    _ = (market.ledgers[0].keep_for(1), market.escrow.keep_for(1));
    world.run();
    _ = [market.hub, market.banks[0]].map(|kernel| cancel_calls(&world, kernel));
    world.restart(market.home);
    _ = [0, 1].map(|part| market.upgrade(part));
    market.ledgers[0].revoke_mandate("hub").wait().unwrap();
    market.escrow.disconnect("east").wait().unwrap();
}

#[test]
fn a_call_that_many_settlements_share_is_not_cancelled_but_each_can_be() {
    let world = sandboxed();
    let market = Market::built(&world);
    world.cut(market.hub, market.banks[1]);
    let mut settling = vec![market.settle("0", 1)];
    world.run();
    settling.extend((1..10).map(|id| market.settle(&id.to_string(), 1)));
    world.run();
    let cancel = |call: vatkeep_testkit::admin::CallInfo| {
        world.admin(market.hub, Command::CancelCall { id: call.id }).err()
    };
    let refusals = Vec::from_iter(world.suspended_calls(market.hub).into_iter().filter_map(cancel));
    assert!(matches!(&refusals[..], [it] if it.message().contains("9 settlements")), "{refusals:?}");
    market.escrow.call::<()>("cancel", ("5",)).wait().unwrap();
    world.advance(Duration::from_secs(2));
    assert_eq!(market.open_holds(0), 8);
    world.heal();
    for (id, settling) in settling.into_iter().enumerate() {
        assert_eq!(settling.wait().unwrap().code, [0, 5].contains(&id).then_some(Cause::ByOperator));
    }
    _ = ["6", "unknown"].map(|id| market.escrow.call::<()>("cancel", (id,)).wait().unwrap_err());
    market.assert_nothing_frozen();
}

#[test]
fn unsent_memos_stop_no_listing_and_no_book() {
    let limits = Limits { peer_outbox_bytes: 4 << 20, vat_overdraft_bytes: 4 << 20, ..Limits::default() };
    let world = World::with_limits(limits);
    let market = Enrolled::new(&world);
    let before = back_up(&world, &[market.banks[0]]);
    world.cut(market.hub, market.banks[1]);
    for id in 0..40 {
        let mut settlement = Settlement { timeout_ms: Some(1 << 30), ..market.swap(&id.to_string(), 1) };
        settlement.legs[1].memo = Some(vec![0; 1_500_000].into());
        market.escrow.settle(settlement);
    }
    world.advance(A_WHILE);
    assert!(market.escrow.unfinished(None, None, None).wait().unwrap().next.is_some());
    assert!(market.escrow.settlements(None, None).wait().unwrap().next.is_some());
    for backups in [back_up(&world, &[market.banks[0]]), before] {
        restore(&world, &backups);
        assert!(recovery(market.ledgers[0]).open);
    }
}

#[test]
fn a_backup_that_is_too_old_gives_up_no_newer_one_without_the_operators_word() {
    for (is_escrow, insists) in [(true, false), (true, true), (false, false), (false, true)] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let (kernel, party, others) = match is_escrow {
            true => (
                market.hub,
                world.remote(market.escrow.reference().cast()),
                market.banks.map(|it| it.address_of("ledger")).to_vec(),
            ),
            false => (market.banks[0], market.ledgers[0], vec![market.hub.address_of("escrow")]),
        };
        let old = back_up(&world, &[kernel]);
        market.pay("x", 1);
        let new = back_up(&world, &[kernel]);
        market.prune_all();
        restore(&world, &old);
        assert_waits(party, &others[0], "restore a newer backup");
        for other in others.iter().filter(|_| insists) {
            party.open_without(other).wait().unwrap();
            world.advance(A_WHILE);
        }
        assert_eq!(recovery(party).open, insists);
        restore(&world, &new);
        assert_eq!(recovery(party).waits_for.is_empty(), !insists);
    }
}

/// Restores a backup that is too old while the hub and the banks are apart, and then the newer one that it asks for.
fn restore_a_newer_backup_after_a_cut(is_escrow: bool) {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (kernel, party, other) = match is_escrow {
        true => {
            (market.hub, world.remote(market.escrow.reference().cast()), market.banks[0].address_of("ledger"))
        }
        false => (market.banks[0], market.ledgers[0], market.hub.address_of("escrow")),
    };
    let old = back_up(&world, &[kernel]);
    market.pay("x", 1);
    let new = back_up(&world, &[kernel]);
    market.prune_all();
    market.banks.iter().for_each(|it| world.cut(market.hub, *it));
    restore(&world, &old);
    world.heal();
    world.advance(A_WHILE);
    assert_waits(party, &other, "restore a newer backup");
    restore(&world, &new);
    assert_eq!(recovery(party).waits_for, []);
}

#[test]
fn a_ledger_takes_a_newer_backup_though_the_escrow_that_pruned_was_away() {
    restore_a_newer_backup_after_a_cut(false);
}

#[test]
fn an_escrow_takes_a_newer_backup_though_the_ledger_that_pruned_was_away() {
    restore_a_newer_backup_after_a_cut(true);
}

#[test]
fn an_escrow_and_the_ledger_beside_it_take_a_backup_of_a_later_epoch_after_two_that_are_too_old() {
    let world = World::new();
    let market = crate::beside::beside(&world);
    let old = back_up(&world, &[market.hub]);
    market.pay("x", 1);
    restore(&world, &back_up(&world, &[market.hub]));
    market.pay("y", 1);
    let new = back_up(&world, &[market.hub]);
    market.prune_all();
    market.pay("z", 1);
    for _ in 0..2 {
        world.cut(market.hub, market.banks[1]);
        restore(&world, &old);
        world.heal();
        world.advance(A_WHILE);
        assert_waits(market.escrow, &market.banks[1].address_of("ledger"), "restore a newer backup");
    }
    let stuck = back_up(&world, &[market.hub]);
    restore(&world, &new);
    market.pay("next", 1);
    assert_eq!(market.balances(), [996, 1004]);
    assert_eq!([market.open_holds(0), market.open_holds(1)], [0, 0]);
    restore(&world, &stuck);
    assert!(!recovery(market.escrow).open && !recovery(market.ledgers[0]).open);
}

/// The escrow may have many ledgers, and an escrow that has not pruned may be away. Either party's operator may insist.
#[test]
fn a_store_that_is_too_old_for_the_ledger_beside_an_escrow_gives_up_no_newer_one() {
    for seed in seeds(0..24) {
        let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
        let own = crate::beside::beside(&world);
        let (other, idle, [ledger, west]) = (own.spare(), own.spare(), own.ledgers);
        let more = (0..[0, 120][random.usize(..2)]).map(|it| (format!("a{it}"), west.reference().cast()));
        assert_eq!(own.escrow.connect_all(more.collect::<Vec<_>>()).wait(), Ok(Vec::new()));
        let old = back_up(&world, &[own.hub]);
        other.pay("x", 1);
        own.pay("y", 1);
        let new = back_up(&world, &[own.hub]);
        let [hub, here] = [other.hub.address_of("escrow"), own.hub.address_of("ledger")];
        other.escrow.keep_for(0).wait().unwrap();
        let end = other.escrow.outcomes(None, None, None).wait().unwrap().next.unwrap();
        while !other.escrow.prune(&end).wait().unwrap().done {}
        random.bool().then(|| world.cut(own.hub, idle.hub));
        restore(&world, &old);
        world.heal();
        assert_waits(ledger, &hub, "restore a newer backup");
        match seed % 3 {
            0 => {
                restore(&world, &new);
                assert_eq!([recovery(own.escrow).waits_for, recovery(ledger).waits_for], [[], []], "{seed}");
                own.pay("z", 1);
                assert_eq!(own.balances(), [OPENING - 3, OPENING + 3]);
                continue;
            }
            1 => ledger.open_without(&hub).wait().unwrap(),
            _ => {
                assert_waits(own.escrow, &here, "restore a newer backup");
                own.escrow.open_without(&here).wait().unwrap();
            }
        }
        world.advance(A_WHILE);
        assert_eq!([recovery(own.escrow).open, recovery(ledger).open], [true, seed % 3 == 1], "{seed}");
    }
}

#[test]
fn a_closed_ledger_that_has_reported_to_a_restored_escrow_has_given_up_newer_backups() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (old, of_hub) = (back_up(&world, &[market.banks[0]]), back_up(&world, &[market.hub]));
    market.pay("x", 1);
    let new = back_up(&world, &[market.banks[0]]);
    world.cut(market.hub, market.banks[1]);
    restore(&world, &Vec::from_iter(old.into_iter().chain(of_hub)));
    assert!(!recovery(market.ledgers[0]).open);
    restore(&world, &new);
    assert_waits(market.ledgers[0], "directory", "an earlier restore gave up");
}

#[test]
#[should_panic = "earlier restore gave up"]
fn known_issue_an_escrow_that_has_served_another_ledger_refuses_the_newer_backup_that_it_asks_for() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let old = back_up(&world, &[market.hub]);
    market.pay("x", 1);
    let (new, ledger) = (back_up(&world, &[market.hub]), market.ledgers[1]);
    ledger.keep_for(0).wait().unwrap();
    ledger.prune(ledger.statement(None, None).wait().unwrap().next.unwrap()).wait().unwrap();
    world.cut(market.hub, market.banks[1]);
    restore(&world, &old);
    world.heal();
    world.advance(A_WHILE);
    assert_waits(market.escrow, &market.banks[1].address_of("ledger"), "restore a newer backup");
    restore(&world, &new);
    assert_eq!(recovery(market.escrow).waits_for, []);
}

#[test]
fn a_repeat_of_a_payers_own_id_is_not_listed_again_once_the_escrow_has_forgotten_it() {
    let world = World::new();
    let market = Market::native(&world);
    let own = |nth, amount| Settlement {
        id_per_payer: true,
        ..market.swap(&crate::lines::dated(&world, nth), amount)
    };
    let (first, late) = ([own(1, 1), own(2, 2 * OPENING)], [own(3, 1), own(4, 2 * OPENING)]);
    let settle = |both: &[Settlement; 2]| {
        let outcomes = both.clone().map(|it| market.escrow.settle(it).wait().unwrap().outcome);
        assert_eq!(outcomes, [Outcome::Committed, Outcome::Refunded]);
    };
    settle(&first);
    market.escrow.keep_for(0).wait().unwrap();
    let forget = || {
        for _ in 0..2 {
            world.advance(A_WHILE);
            market.export();
        }
        assert!(market.escrow.settlements(None, None).wait().unwrap().rows.is_empty());
    };
    forget();
    settle(&first);
    settle(&late);
    let listed = market.escrow.outcomes(None, None, None).wait().unwrap().rows;
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.id)), late.map(|it| it.id));
    forget();
    assert_eq!(market.balances(), [OPENING - 2, OPENING + 2]);
}
