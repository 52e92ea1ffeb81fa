use vatkeep_settlement::{Freeze, Limits};

use crate::*;

#[test]
fn an_accounts_statement_and_past_balances_outlast_a_restore_and_the_ledgers_pruning() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, ledger, mut times) = (scheme.banks[0], scheme.ledgers[0], Vec::new());
    let reader = world.remote(bank.reader().wait().unwrap());
    for (id, amount) in [("a", 1), ("b", 20), ("c", 300)] {
        times.push(world.now());
        world.advance(A_WHILE);
        let backups = scheme.back_up(if id == "c" { NORTH } else { 0 });
        scheme.pay(0, id, "bo@south", amount);
        scheme.restore(&backups);
    }
    for id in ["d", "e"] {
        scheme.pay(1, id, "ann@north", 5);
    }
    let end = ledger.statement(None, None).wait().unwrap().next.unwrap();
    assert!(!ledger.prune(&end).wait().unwrap().done, "the bank has yet to read the last line");
    world.advance(A_WHILE);
    assert!(ledger.prune(&end).wait().unwrap().done);

    times.push(world.now());
    assert_eq!(
        Vec::from_iter(times.iter().map(|time| reader.balance_at(1, time).wait().unwrap())),
        [1000, 999, 979, 689]
    );
    let amounts = |page: &Statement| Vec::from_iter(page.rows.iter().map(|line| line.amount));
    let first = reader.statement(1, None, None, Some(2)).wait().unwrap();
    let rest = reader.statement(1, None, &first.next, None).wait().unwrap();
    assert_eq!((amounts(&first), amounts(&rest), rest.next), (vec![1000, -1], vec![-20, -300, 5, 5], None));
    let period = Period { since: Some(times[1]), before: Some(times[2]) };
    assert_eq!(amounts(&reader.statement(1, Some(period), None, None).wait().unwrap()), [-20]);

    while !bank.prune(times[2]).wait().unwrap() {}
    assert_eq!(reader.balance_at(1, times[1]).wait().map_err(code), Err("error: too_old".into()));
    assert_eq!([1, 2].map(|account| reader.balance_at(account, times[2]).wait().unwrap()), [979, 1000]);
}

#[test]
fn the_cost_of_a_statement_does_not_follow_the_ledgers_size() {
    let [small, large] = [10, 5000].map(|accounts| {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.ledgers[0].open_accounts(4, accounts, 1, None).wait().unwrap();
        scheme.pay(0, "a", "bo@south", 1);
        world.advance(Duration::from_secs(1));
        let before = world.status(scheme.kernels[0]).counters.row_look_ups;
        assert_eq!(scheme.banks[0].statement(1, None, None, None).wait().unwrap().rows.len(), 2);
        world.status(scheme.kernels[0]).counters.row_look_ups - before
    });
    assert!(large < 2 * small, "{small}, {large}");
}

#[test]
fn a_restore_revives_no_reader_and_no_expelled_bank() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, hub) = (scheme.banks[0], scheme.centre.hub);
    let readers = (bank.reader().wait().unwrap(), hub.reader().wait().unwrap());
    let backups = scheme.back_up(NORTH | HUB);
    bank.revoke_given(readers.0).wait().unwrap();
    hub.revoke_given(readers.1).wait().unwrap();
    hub.expel("north").wait().unwrap();
    scheme.restore(&backups);
    assert!(world.remote(readers.0).currency().wait().unwrap_err().message().contains("revoked"));
    assert!(world.remote(readers.1).window(None).wait().unwrap_err().message().contains("revoked"));
    assert_eq!(fate(bank.pay(order("x", "bo@south", 1)).wait()), "error: not_allowed");
}

/// `meanwhile` comes once the restored vats have their directory again.
pub fn check_pinned_readers(scheme: &Scheme, is_skipped: bool, meanwhile: impl FnOnce()) {
    let world = scheme.world;
    let (bank, hub) = (scheme.banks[0], scheme.centre.hub);
    let backups = scheme.back_up(NORTH | HUB);
    let [revoked, kept] = [(); 2].map(|()| {
        (world.remote(bank.reader().wait().unwrap()).pin(), world.remote(hub.reader().wait().unwrap()).pin())
    });
    bank.revoke_given(revoked.0.reference()).wait().unwrap();
    hub.revoke_given(revoked.1.reference()).wait().unwrap();
    world.crash(scheme.directory);
    scheme.restore(&backups);
    if is_skipped {
        scheme.ledgers[0].open_without("directory").wait().unwrap();
        scheme.centre.escrow.open_without("directory").wait().unwrap();
    }
    world.restart(scheme.directory);
    meanwhile();
    world.advance(4 * A_WHILE);
    let answers =
        [revoked, kept].map(|(bank, hub)| [bank.currency().wait().is_ok(), hub.window(None).wait().is_ok()]);
    assert_eq!(answers, [[false; 2], [!is_skipped; 2]]);
}

#[test]
fn a_pinned_reader_from_after_the_backup_is_given_again_unless_it_may_have_been_revoked() {
    for is_skipped in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        check_pinned_readers(&scheme, is_skipped, || ());
        let (bank, hub) = (scheme.banks[0], scheme.centre.hub);
        assert!(bank.currency().wait().is_ok() && hub.window(None).wait().is_ok());
    }
}

#[test]
fn a_reader_that_was_given_before_the_operators_word_outlasts_the_next_restore_unless_it_was_revoked() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, hub) = (scheme.banks[0], scheme.centre.hub);
    let backups = scheme.back_up(NORTH | HUB);
    world.crash(scheme.directory);
    scheme.restore(&backups);
    let [revoked, kept] = [(); 2].map(|()| {
        (world.remote(bank.reader().wait().unwrap()).pin(), world.remote(hub.reader().wait().unwrap()).pin())
    });
    scheme.ledgers[0].open_without("directory").wait().unwrap();
    scheme.centre.escrow.open_without("directory").wait().unwrap();
    world.restart(scheme.directory);
    world.advance(4 * A_WHILE);
    bank.revoke_given(revoked.0.reference()).wait().unwrap();
    hub.revoke_given(revoked.1.reference()).wait().unwrap();
    scheme.restore(&backups);
    world.advance(4 * A_WHILE);
    let answers =
        [revoked, kept].map(|(bank, hub)| [bank.currency().wait().is_ok(), hub.window(None).wait().is_ok()]);
    assert_eq!(answers, [[false; 2], [true; 2]]);
}

#[test]
fn controls_outlast_a_restore() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (ledger, backups) = (scheme.ledgers[0], scheme.back_up(NORTH));
    let pay = |id: &str, account, amount| {
        fate(scheme.banks[0].pay(Order { account, ..order(id, "bo@south", amount) }).wait())
    };
    let receive = |id: &str, account| {
        fate(
            scheme.banks[1]
                .pay(Order { to: Payee::Account { ledger: "north".into(), account }, ..order(id, "", 1) })
                .wait(),
        )
    };
    ledger.limit_account(1, Limits { payment: Some(60), day: Some(100), day_starts_ms: 0 }).wait().unwrap();
    ledger.freeze(2, Some(Freeze::Debits)).wait().unwrap();
    assert!(ledger.close_account(3).wait().is_err());
    assert_eq!([pay("all", 3, OPENING), pay("a", 1, 60)], ["committed"; 2]);
    ledger.close_account(3).wait().unwrap();

    scheme.restore(&backups);
    assert_eq!([pay("b", 1, 41), pay("c", 1, 40)], ["refunded over_account_limit", "committed"]);
    assert_eq!([pay("d", 2, 1), receive("e", 2)], ["refunded frozen", "committed"]);
    assert_eq!([receive("f", 3), pay("all", 3, OPENING)], ["refunded account_closed", "committed"]);
    ledger.freeze(2, Some(Freeze::Credits)).wait().unwrap();
    assert_eq!([pay("g", 2, 1), receive("h", 2)], ["committed", "refunded frozen"]);
    ledger.unfreeze(2).wait().unwrap();
    assert_eq!(receive("i", 2), "committed");

    let day_ms = 24 * HOUR.as_millis() as i64;
    world.skew_clock(scheme.kernels[0], -day_ms);
    assert_eq!(pay("j", 1, 1), "refunded over_account_limit");
    world.skew_clock(scheme.kernels[0], day_ms);
    assert_eq!([pay("k", 1, 61), pay("l", 1, 20)], ["refunded over_account_limit", "committed"]);
    let [north, south, _] = scheme.centre.tellers;
    let halves =
        Settlement::new("m", vec![Leg::new(north, 1, -35), Leg::new(north, 1, -35), Leg::new(south, 1, 70)]);
    assert_eq!(
        scheme.centre.escrow.settle(halves).wait().unwrap().code,
        Some(settlement::Cause::OverAccountLimit)
    );
}

#[test]
fn payments_that_come_together_share_a_days_limit() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.ledgers[0].limit_account(1, Limits { day: Some(100), ..Limits::default() }).wait().unwrap();
    let all = Vec::from_iter((0..10).map(|id| scheme.banks[0].pay(order(&id.to_string(), "bo@south", 30))));
    all.into_iter().for_each(|it| _ = it.wait().unwrap());
    assert_eq!(scheme.balances(), [910, 1090, 1000]);
}

#[test]
fn a_revoked_reader_breaks() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, hub) = (scheme.banks[0], scheme.centre.hub);
    let readers = (bank.reader().wait().unwrap(), hub.reader().wait().unwrap());
    bank.revoke_given(readers.0).wait().unwrap();
    hub.revoke_given(readers.1).wait().unwrap();
    for error in [world.remote(readers.0).window(None).wait(), world.remote(readers.1).window(None).wait()] {
        assert_eq!(error.unwrap_err().code(), Some(vatkeep_sdk::Code::Revoked));
    }
}

#[test]
fn a_reader_that_is_revoked_while_it_waits_is_told_nothing() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let reader = scheme.banks[0].reader().wait().unwrap();
    let following = world.remote(reader).follow(None, None);
    world.run();
    scheme.banks[0].revoke_given(reader).wait().unwrap();
    scheme.queue("x", "bo@south", 1, 0);
    assert!(following.wait().unwrap_err().message().contains("revoked"));
}

#[test]
fn a_cursor_from_before_a_prune_is_refused() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    let [behind, current] = ["x", "y"].map(|id| {
        scheme.queue(id, "bo@south", 1, 0);
        world.advance(A_WHILE);
        bank.follow(None, None).wait().unwrap().next
    });
    let page = bank.statement(1, None, None, Some(1)).wait().unwrap();
    scheme.prune_bank(0);
    let errors =
        [bank.follow(behind, None).wait().err(), bank.statement(1, None, page.next, None).wait().err()];
    assert_eq!(errors.map(|it| it.map(code).unwrap_or_default()), ["error: too_old"; 2]);
    scheme.queue("z", "bo@south", 1, 0);
    for cursor in [current, None] {
        assert_eq!(bank.follow(cursor, None).wait().unwrap().rows.len(), 1);
    }
}

#[test]
fn listed_accounts_keep_their_first_balances_through_a_repeat_and_a_restore() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (ledger, backups) = (scheme.ledgers[0], scheme.back_up(NORTH));
    let open = |rows: &[(u64, Option<i64>)]| ledger.open_listed(rows.to_vec()).wait();
    assert!(open(&[(7, Some(5)), (8, Some(-1))]).is_err());
    let rows = [(7, Some(70)), (9, Some(0)), (1, Some(5)), (2, None), (8, None)];
    let others = vec![(1, Some(OPENING)), (8, None)];
    assert_eq!(open(&rows), Ok(others.clone()));
    let opened = scheme.banks[0].statement(7, None, None, None).wait().unwrap().rows;
    world.advance(HOUR);
    scheme.restore(&backups);
    let again = scheme.banks[0].statement(7, None, None, None).wait().unwrap().rows;
    assert_eq!((again[0].amount, again), (70, opened));
    assert_eq!(open(&rows), Ok(others));
    assert_eq!(ledger.summary().wait().unwrap().total, i128::from(3 * OPENING + 70));
}
