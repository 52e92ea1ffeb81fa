//! Following, exporting and pruning.

use std::time::Duration;

use super::*;

fn ids(page: &Page<Decided, Cursor>) -> Vec<&str> {
    page.rows.iter().map(|row| row.id.as_str()).collect()
}

#[test]
fn a_cursor_from_a_lost_history_is_refused_and_says_where_the_two_part() {
    let world = World::new();
    let market = Market::native(&world);
    let (bank, ledger) = (market.banks[1], market.ledgers[1]);
    let end = || ledger.statement(None, None).wait().unwrap().next;
    let open = |first, count| ledger.open_accounts(first, count, 0, None).wait().unwrap();
    let parted = |cursor: &Option<Cursor>| {
        ledger.statement(cursor, None).wait().unwrap_err().data::<Parted>().unwrap()
    };
    let (at_3, backup_3) = (end(), world.backup(bank));
    open(10, 2);
    let (at_5, backup_5) = (end(), world.backup(bank));
    open(20, 3);
    let at_8 = end();

    world.restore(bank, &backup_5);
    // Before the numbers have been used again, and after.
    for _ in 0..2 {
        assert_eq!(parted(&at_8), Parted { last_shared: 5, resume: at_5.clone().unwrap() });
        open(30, 4);
    }
    let unknown = ledger.statement(Some(Cursor::Number(8)), None).wait().unwrap_err();
    assert!(
        unknown.message().contains("where the two part is unknown") && unknown.data::<Parted>().is_none()
    );
    assert_eq!(ledger.statement(&at_5, None).wait().unwrap().rows[0].account, 30);
    assert!(ledger.prune(at_8.clone().unwrap()).wait().is_err());
    let second_history = end();

    world.restore(bank, &backup_3);
    open(40, 9);
    for cursor in [&at_5, &at_8, &second_history] {
        assert_eq!(parted(cursor), Parted { last_shared: 3, resume: at_3.clone().unwrap() });
    }
    let third_history = end();
    world.restore(bank, &backup_5);
    assert_eq!((parted(&third_history).last_shared, parted(&second_history).last_shared), (3, 5));
    assert!(ledger.statement(Some(Cursor::Text("7".into())), None).wait().is_err());
}

#[test]
fn outcomes_are_filtered_by_ledger_and_time() {
    let world = World::new();
    let market = Market::native(&world);
    market.settle("old", 1).wait().unwrap();
    world.advance(Duration::from_secs(60));
    let since = Some(world.now());
    market.settle("first", 2).wait().unwrap();
    for (id, amount) in [("z", 4), ("refunded", 5000), ("a", 8)] {
        world.advance(Duration::from_secs(1));
        market.settle(id, amount).wait().unwrap();
    }

    let filter = Filter { ledger: Some(Label::Connected(NAMES[1].to_owned())), since };
    let page = market.escrow.outcomes(None, None, Some(filter)).wait().unwrap();
    assert_eq!(ids(&page), ["first", "z", "refunded", "a"]);
    assert_eq!([Some(page.rows[0].at), statement(market.ledgers[1])[4].at], [since; 2]);
    assert!(page.rows.iter().all(|row| matches!(row.legs[..], [Posting { leg: 1, account: 2, .. }])));
}

#[test]
fn followers_wait_for_the_next_row_and_get_an_empty_page_if_none_comes() {
    let world = World::new();
    let market = Market::native(&world);
    let ledger = world.remote(market.ledgers[1].reader().wait().unwrap());
    let escrow = world.remote(market.escrow.reader().wait().unwrap());
    let (line, outcome) = (
        ledger.follow(None, None).wait().unwrap().next,
        escrow.follow(None, None, None).wait().unwrap().next,
    );
    let began = world.now();
    assert_eq!(
        ledger.follow(&line, None).wait().unwrap(),
        Page { rows: vec![], next: line.clone(), more: Some(false) }
    );
    assert_eq!(world.now().0 - began.0, 20_000);

    let (lines, outcomes) =
        ([(); 2].map(|()| ledger.follow(&line, None)), escrow.follow(&outcome, None, None));
    world.advance(Duration::from_secs(5));
    assert!(lines[0].poll().is_none() && outcomes.poll().is_none());
    market.settle("x", 5);
    world.run();
    assert!(lines.iter().all(|page| page.poll().unwrap().unwrap().rows[0].amount == 5));
    assert_eq!(ids(&outcomes.poll().unwrap().unwrap()), ["x"]);
}

#[test]
fn a_pruned_id_cannot_pay_twice_by_any_route() {
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.keep_for(0).wait().unwrap();
    for (id, amount) in [("paid", 250), ("refunded", 5000)] {
        market.settle(id, amount).wait().unwrap();
    }
    let exported = market.escrow.outcomes(None, None, None).wait().unwrap().next.unwrap();
    market.settle("kept", 1).wait().unwrap();
    assert_eq!(market.escrow.prune(&exported).wait(), Ok(Pruned { through: 3, done: true }));
    for ledger in market.ledgers {
        ledger.keep_for(0).wait().unwrap();
        let start = ledger.statement(None, Some(1)).wait().unwrap().next;
        let exported = ledger.statement(None, Some(4)).wait().unwrap().next.unwrap();
        assert_eq!(ledger.prune(&exported).wait(), Ok(Pruned { through: 4, done: true }));
        assert_eq!(
            ledger.statement(Some(exported), None).wait().unwrap().rows,
            ledger.statement(None, None).wait().unwrap().rows
        );
        assert_eq!(
            ledger.statement(start, None).wait().unwrap_err().message(),
            "everything up to number 4 has been pruned"
        );
    }

    assert_eq!(ids(&market.escrow.outcomes(None, None, None).wait().unwrap()), ["kept"]);
    assert_eq!(market.escrow.settlements(None, None).wait().unwrap().rows.len(), 1);
    for (id, outcome) in [("paid", Outcome::Committed), ("refunded", Outcome::Refunded)] {
        let status = market.escrow.status(id).wait().unwrap().unwrap();
        assert_eq!((status.outcome, status.applied, status.pruned), (outcome, true, true));
        assert_eq!(market.settle(id, 250).wait().unwrap_err().data(), Some(status));
    }
    let refusal = market.spare(escrow::run).settle("paid", 250).wait().unwrap_err();
    assert_eq!(refusal.data(), Some(Refusal { code: Cause::IdUsed, repeat: false }));
    assert_eq!(market.balances(), [749, 1251]);
}

#[test]
fn a_settlement_that_is_not_finished_is_kept_and_stops_no_pruning() {
    let world = World::new();
    let market = Market::native(&world);
    let settling = market.commit_one_leg("x", 250);
    world.advance(Duration::from_secs(2));
    market.exchange("later", &[(0, 1, -1), (0, 2, 1)]).wait().unwrap();
    let are_pruned = || {
        market.prune_all();
        ["x", "later"].map(|id| market.escrow.status(id).wait().unwrap().unwrap().pruned)
    };
    assert_eq!(are_pruned(), [false, true]);
    world.heal();
    assert!(settling.wait().unwrap().applied);
    world.advance(Duration::from_secs(2));
    assert_eq!(are_pruned(), [true; 2]);
}

#[test]
fn outcomes_are_exported_and_pruned_a_hundred_at_a_time_unless_more_are_asked_for() {
    let world = World::new();
    let market = Market::native(&world);
    // The market has made one already.
    (1..130).for_each(|number| _ = market.settle(&number.to_string(), 1).wait().unwrap());

    assert_eq!(market.escrow.outcomes(None, None, None).wait().unwrap().rows.len(), 100);
    let all = market.escrow.outcomes(None, Some(1000), None).wait().unwrap().next.unwrap();
    assert_eq!(market.escrow.prune(&all).wait(), Ok(Pruned { through: 100, done: false }));
    assert_eq!(market.escrow.prune(&all).wait(), Ok(Pruned { through: 130, done: true }));
}

#[test]
fn histories_are_told_apart_whatever_was_pruned_and_with_no_new_incarnation() {
    let world = World::new();
    let [kernel] = world.kernels();
    let ledger = world.deploy::<Ledger>(kernel, "ledger", ledger::run, ());
    let open = |first, count| ledger.open_accounts(first, count, 0, None).wait().unwrap();
    let end = || ledger.statement(None, None).wait().unwrap().next;
    let shared = |cursor: &Option<Cursor>| {
        ledger.prune(cursor.clone().unwrap()).wait().unwrap_err();
        ledger.statement(cursor, None).wait().unwrap_err().data::<Parted>().unwrap().last_shared
    };
    open(0, 2);
    let monday = world.backup(kernel);
    open(10, 6);
    let friday = world.backup(kernel);
    ledger.prune(end().unwrap()).wait().unwrap();
    let after_a_prune = end();

    world.resume_from(kernel, &monday);
    assert_eq!(shared(&after_a_prune), 2);
    open(20, 7);
    let by_mistake = end();
    assert_eq!(ledger.statement(None, Some(8)).wait().unwrap().more, Some(true));
    ledger.prune(by_mistake.clone().unwrap()).wait().unwrap();
    assert_eq!(shared(&after_a_prune), 2);
    world.resume_from(kernel, &friday);
    assert_eq!(shared(&by_mistake), 2);
}

#[test]
fn a_cursor_is_refused_after_a_rollback_though_its_row_was_pruned_or_a_restore_followed() {
    for is_pruned in [true, false] {
        let world = World::new();
        let [kernel] = world.kernels();
        let ledger = world.deploy::<Ledger>(kernel, "ledger", ledger::run, ());
        let write = |first: u64, count: u64| {
            world.advance(Duration::from_secs(1));
            ledger.open_accounts(first, count, 1, None).wait().unwrap()
        };
        write(1, 2);
        let snapshot = world.backup(kernel);
        write(10, 4);
        let mut cursor = ledger.statement(None, None).wait().unwrap().next;
        if is_pruned {
            ledger.prune(cursor.clone().unwrap()).wait().unwrap();
            cursor = ledger.statement(&cursor, None).wait().unwrap().next;
        }
        world.roll_back(kernel, &snapshot);
        write(20, if is_pruned { 6 } else { 2 });
        if !is_pruned {
            world.restore(kernel, &world.backup(kernel));
        }
        let refusal = ledger.statement(&cursor, None).wait().unwrap_err();
        assert!(refusal.message().contains("where the two part is unknown"), "{refusal}");
    }
}

#[test]
fn a_cursor_is_told_where_to_resume_though_its_history_set_the_clock_back_past_the_backup() {
    let world = World::new();
    let [kernel] = world.kernels();
    let ledger = world.deploy::<Ledger>(kernel, "ledger", ledger::run, ());
    let write = |account: u64, skew_ms: i64| {
        world.skew_clock(kernel, skew_ms);
        ledger.open_accounts(account, 1, 1, None).wait().unwrap()
    };
    write(1, 0);
    write(2, 5000);
    let backup = world.backup(kernel);
    write(3, 9000);
    write(4, 1000);
    let cursor = ledger.statement(None, None).wait().unwrap().next;
    world.restore(kernel, &backup);
    let refusal = ledger.statement(&cursor, None).wait().unwrap_err();
    assert_eq!(refusal.data::<Parted>().map(|it| it.last_shared), Some(1), "{refusal}");
}

#[test]
fn a_number_is_refused_after_a_restore_to_before_the_first_row() {
    let world = World::new();
    let mut market = Market::native(&world);
    market.escrow = world.deploy::<Escrow>(market.hub, "second", escrow::run, ());
    let backup = world.backup(market.hub);
    let mut settle_and_follow = |ids: [&str; 2]| {
        market.escrow.open_without("directory").wait().unwrap();
        market.tellers = [0, 1].map(|side| {
            let mandate = market.ledgers[side].mandate("hub", any_terms()).wait().unwrap();
            market.escrow.connect(ids[side], mandate).wait().unwrap()
        });
        _ = ids.map(|id| market.settle(id, 1).wait().unwrap());
        let page = market.escrow.outcomes(Some(Cursor::Number(1)), None, None).wait();
        world.restore(market.hub, &backup);
        page
    };
    assert_eq!(settle_and_follow(["a", "b"]).unwrap().rows.len(), 1);
    assert!(settle_and_follow(["c", "d"]).unwrap_err().message().contains("history that was lost"));
}

#[test]
fn a_clock_that_is_set_back_after_the_backup_does_not_hide_where_the_histories_part() {
    let world = World::new();
    let [kernel] = world.kernels();
    let ledger = world.deploy::<Ledger>(kernel, "ledger", ledger::run, ());
    world.skew_clock(kernel, 60_000);
    ledger.open_accounts(1, 2, 1, None).wait().unwrap();
    let backup = world.backup(kernel);
    world.skew_clock(kernel, 0);
    ledger.open_accounts(10, 4, 1, None).wait().unwrap();
    let cursor = ledger.statement(None, None).wait().unwrap().next;
    assert!(ledger.statement(&cursor, None).wait().unwrap().rows.is_empty());

    world.restore(kernel, &backup);
    let refusal = ledger.statement(&cursor, None).wait().unwrap_err();
    assert_eq!(refusal.data::<Parted>().expect("where the histories part").last_shared, 2);
}
