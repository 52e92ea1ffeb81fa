//! A bank's copy of its ledger's statement.

use crate::*;

#[test]
fn each_line_counts_at_its_own_time_whatever_the_clock_said_before() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let hours = [0, 700, 0, 0, -700, 0, 3, 0, 0, 0, 0, 800];
    for (nth, skew) in hours.into_iter().enumerate() {
        world.advance(HOUR);
        world.skew_clock(scheme.kernels[0], skew * HOUR.as_millis() as i64);
        scheme.pay(0, &nth.to_string(), "bo@south", nth as i64 + 1);
    }
    let bank = scheme.banks[0];
    let lines = bank.statement(1, None, None, None).wait().unwrap().rows;
    assert_eq!(lines.len(), hours.len() + 1);
    for time in lines.iter().flat_map(|it| [Time(it.at.unwrap().0 - 1), it.at.unwrap()]) {
        let until = Vec::from_iter(lines.iter().filter(|it| it.at <= Some(time)).cloned());
        assert_eq!(bank.balance_at(1, time).wait(), Ok(until.iter().map(|it| it.amount).sum()));
        let period = Period { since: None, before: Some(Time(time.0 + 1)) };
        assert_eq!(bank.statement(1, Some(period), None, None).wait().unwrap().rows, until);
    }
}

#[test]
fn every_period_of_a_statement_is_in_the_ledgers_order_and_its_cursor_skips_nothing() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let read_on = |period, after: &mut Option<String>, lines: &mut Vec<Line>| {
        let page = scheme.banks[0].statement(1, period, &*after, Some(1)).wait().unwrap();
        *after = page.next;
        lines.extend(page.rows);
        page.more
    };
    let (mut cursor, mut lines) = (None, vec![]);
    for (nth, skew) in [0, 8, 0, 0, 700, 2, 2, -700, 0, -1, -2, 800, 0].into_iter().enumerate() {
        world.advance(HOUR);
        world.skew_clock(scheme.kernels[0], skew * HOUR.as_millis() as i64);
        scheme.pay(0, &nth.to_string(), "bo@south", 1);
        read_on(None, &mut cursor, &mut lines);
    }
    assert!(!read_on(None, &mut cursor, &mut lines));
    assert!(lines.iter().map(|it| OPENING - it.balance).eq(0..14), "{lines:?}");
    let times = || lines.iter().map(|it| it.at);
    for (since, before) in times().flat_map(|since| times().map(move |before| (since, before))) {
        let (mut after, mut some) = (None, vec![]);
        while read_on(Some(Period { since, before }), &mut after, &mut some) {}
        assert!(some.iter().eq(lines.iter().filter(|it| (since..before).contains(&it.at))));
    }
}

#[test]
fn a_restore_changes_neither_yesterdays_balance_nor_todays_limit() {
    for lost in [NORTH, NORTH | HUB] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, ledger, backups) = (scheme.banks[0], scheme.ledgers[0], scheme.back_up(lost));
        ledger.open_accounts(9, 1, OPENING, None).wait().unwrap();
        let limits = settlement::ledger::Limits { day: Some(400), ..Default::default() };
        ledger.limit_account(9, limits).wait().unwrap();
        let pay = |id| fate(bank.pay(Order { account: 9, ..order(id, "bo@south", 300) }).wait());
        assert_eq!(pay("monday"), "committed");
        let evening = world.now() + HOUR;
        world.advance(24 * HOUR);
        scheme.restore(&backups);
        assert_eq!(bank.balance_at(9, evening).wait(), Ok(700));
        assert_eq!(pay("tuesday"), "committed");
    }
}

#[test]
fn a_statements_cursor_from_a_lost_history_or_another_account_is_refused() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[1];
    scheme.pay(0, "kept", "bo@south", 1);
    let backups = scheme.back_up(SOUTH);
    ["a", "b", "c"].iter().for_each(|id| scheme.pay(0, id, "bo@south", 1));
    let [shared, lost] = [2, 3].map(|lines| bank.statement(1, None, None, Some(lines)).wait().unwrap().next);
    world.advance(A_WHILE);
    scheme.restore(&backups);
    let rest = |account, after| {
        bank.statement(account, None, after, None).wait().map(|it| it.rows.len()).map_err(code)
    };
    assert_eq!(rest(1, &shared), Ok(3));
    let after_lost = rest(1, &lost);
    assert!(after_lost == Ok(2) || after_lost == Err("error: bad_cursor".into()), "{after_lost:?}");
    assert_eq!(rest(2, &shared), Err("error: bad_cursor".into()));
}

#[test]
fn a_statements_cursor_skips_no_line_if_a_restore_reorders_those_around_its_own() {
    let mut refused = 0;
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let centres = [(); 3].map(|()| {
            scheme.move_to_a_spare_hub();
            scheme.centre
        });
        let backups = scheme.back_up(SOUTH);
        for nth in order {
            let Centre { escrow, tellers, .. } = centres[nth];
            let legs = vec![Leg::new(tellers[0], 1, -1), Leg::new(tellers[1], 1, 1)];
            assert!(escrow.settle(Settlement::new(nth.to_string(), legs)).wait().unwrap().applied);
        }
        let first = scheme.banks[1].statement(1, None, None, Some(3)).wait().unwrap();
        scheme.restore(&backups);
        match scheme.banks[1].statement(1, None, first.next, None).wait() {
            Ok(rest) => assert_eq!(rest.rows[0].id, Some(order[2].to_string()), "a line was skipped"),
            Err(error) => {
                assert_eq!(code(error), "error: bad_cursor");
                refused += 1;
            }
        }
    }
    assert!(refused > 0);
}
