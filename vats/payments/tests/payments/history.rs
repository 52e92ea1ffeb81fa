//! A bank's copy of its ledger's statement.

use crate::*;

#[test]
fn a_past_balance_is_that_after_the_last_line_up_to_then_whatever_the_clock_said_before() {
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
        assert_eq!(bank.balance_at(1, time).wait(), Ok(until.last().map_or(0, |it| it.balance.unwrap())));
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
    assert!(lines.iter().map(|it| OPENING - it.balance.unwrap()).eq(0..14), "{lines:?}");
    let times = || lines.iter().map(|it| it.at);
    for (since, before) in times().flat_map(|since| times().map(move |before| (since, before))) {
        let (mut after, mut some) = (None, vec![]);
        while read_on(Some(Period { since, before }), &mut after, &mut some) {}
        assert!(some.iter().eq(lines.iter().filter(|it| (since..before).contains(&it.at))));
    }
}

#[test]
fn a_restore_changes_neither_yesterdays_balance_nor_todays_limit() {
    // Only the bank and the hub had the line's time.
    let unknown = (NORTH | HUB, Err("error: time_unknown".into()), "later: busy");
    for (lost, yesterday, today) in [(NORTH, Ok(700), "committed"), unknown] {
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
        assert_eq!(bank.balance_at(9, evening).wait().map_err(code), yesterday);
        assert_eq!(pay("tuesday"), today);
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

#[test]
fn a_slow_clock_changes_no_balance_that_has_been_given() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, kernel) = (scheme.banks[0], scheme.kernels[0]);
    world.advance(2 * HOUR);
    let noon = world.now();
    assert_eq!(bank.balance_at(1, noon).wait(), Ok(OPENING));
    world.advance(HOUR / 2);
    world.skew_clock(kernel, -(HOUR.as_millis() as i64));
    scheme.pay(0, "slow", "bo@south", 1);
    assert_eq!(bank.balance_at(1, noon).wait(), Ok(OPENING));
    assert_eq!(bank.balance_at(1, world.now()).wait().map_err(code), Err("later: busy".into()));
    assert_eq!(bank.balance_at(1, world.now() + HOUR).wait(), Ok(OPENING - 1));

    world.skew_clock(kernel, -5000);
    let later = world.now();
    assert_eq!(bank.balance_at(1, later).wait(), Ok(OPENING - 1));
    scheme.pay(0, "a little slow", "bo@south", 1);
    assert_eq!(bank.balance_at(1, later).wait(), Ok(OPENING - 1));
}

#[test]
fn a_restore_shows_no_balance_that_an_account_never_had() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    let first = scheme.centre;
    scheme.move_to_a_spare_hub();
    let (bank, centres, mut given) = (scheme.banks[0], [first, scheme.centre], Vec::new());
    scheme.ledgers[0].open_accounts(8, 2, 0, None).wait().unwrap();
    let backups = scheme.back_up(NORTH);
    let mut settle = |centre: usize, account: u64, amount: i64| {
        let Centre { escrow, tellers, .. } = centres[centre];
        let legs = vec![Leg::new(tellers[0], account, amount), Leg::new(tellers[1], 1, -amount)];
        assert!(escrow.settle(Settlement::new(given.len().to_string(), legs)).wait().unwrap().applied);
        let time = world.now();
        given.push((account, time, bank.balance_at(account, time).wait().unwrap()));
        world.advance(A_WHILE);
    };
    // Whichever book comes first, it has a debit whose funds are in the other.
    for (centre, account, amount) in [(0, 8, 500), (1, 8, -500), (1, 9, 400), (0, 9, -400), (0, 8, 7)] {
        settle(centre, account, amount);
    }
    scheme.restore(&backups);
    settle(1, 9, 30);

    let balances = |account| {
        let lines = bank.statement(account, None, None, None).wait().unwrap().rows;
        Vec::from_iter(lines.iter().map(|it| it.balance))
    };
    assert_eq!(balances(8), [Some(0), None, None, None]);
    assert_eq!(balances(9), [Some(0), None, None, Some(30)]);
    assert_eq!(Vec::from_iter(given.iter().map(|it| it.2)), [500, 0, 400, 0, 7, 30]);
    for (account, time, balance) in given {
        assert_eq!(bank.balance_at(account, time).wait(), Ok(balance));
    }
}

#[test]
fn a_balance_is_refused_for_the_span_in_which_a_restore_has_lost_a_lines_time() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    let before = world.now();
    world.advance(A_WHILE);
    scheme.pay(0, "kept", "bo@south", 1);
    let backups = scheme.back_up(NORTH);
    world.skew_clock(scheme.kernels[0], -5000);
    scheme.pay(0, "lost", "bo@south", 20);
    world.skew_clock(scheme.kernels[0], 0);
    world.advance(HOUR);
    let within = world.now();
    world.advance(HOUR);
    scheme.restore(&backups);

    let lines = bank.statement(1, None, None, None).wait().unwrap().rows;
    assert_eq!(Vec::from_iter(lines.iter().map(|it| it.between.is_some())), [false, false, true]);
    let at = |account, time| bank.balance_at(account, time).wait().map_err(code);
    assert_eq!(at(1, within), Err("error: time_unknown".into()));
    assert_eq!([at(1, before), at(1, world.now()), at(2, within)], [OPENING, OPENING - 21, OPENING].map(Ok));
}

#[test]
#[should_panic = "the line's time is lost"]
fn known_issue_a_bank_that_is_restored_with_its_own_escrow_gives_no_balance_for_the_span_between() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let escrow = world.deploy::<Escrow>(scheme.kernels[0], "escrow", settlement::escrow::run, ());
    escrow.enrol(scheme.directory.address_of("directory"), None).wait().unwrap();
    let legs =
        [(0, -20), (1, 20)].map(|(it, by)| Leg::new(connect(escrow, NAMES[it], scheme.ledgers[it]), 1, by));
    let backups = scheme.back_up(NORTH);
    escrow.settle(Settlement::new("lost", legs.to_vec())).wait().unwrap();
    let noon = world.now() + HOUR;
    world.advance(2 * HOUR);
    scheme.restore(&backups);
    let at = |time| scheme.banks[0].balance_at(1, time).wait().map_err(code);
    assert_eq!(at(world.now()), Ok(OPENING - 20));
    assert_eq!(at(noon), Ok(OPENING - 20), "the line's time is lost");
}

#[test]
fn a_restore_under_a_slow_clock_changes_no_balance_that_was_given_since_the_backup() {
    let unknown = || Err("error: time_unknown".to_owned());
    for (is_enrolled, slows_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, ledger) = (scheme.banks[0], scheme.ledgers[0]);
        if !is_enrolled {
            ledger.gone("directory").wait().unwrap();
        }
        let (backups, at) = (scheme.back_up(NORTH), |time| bank.balance_at(1, time).wait().map_err(code));
        let skew = |hours: i64| world.skew_clock(scheme.kernels[0], hours * HOUR.as_millis() as i64);
        world.advance(3 * HOUR / 2);
        let before = world.now();
        world.advance(HOUR / 4);
        scheme.pay(0, "lost", "bo@south", 20);
        world.advance(HOUR / 4);
        let noon = world.now();
        assert_eq!([before, noon].map(at), [Ok(OPENING), Ok(OPENING - 20)]);
        let restore = || {
            skew(-i64::from(slows_first));
            scheme.restore(&backups);
            _ = ledger.open_without("directory").wait();
            world.advance(A_WHILE);
            skew(-1);
        };
        restore();
        scheme.pay(0, "slow", "bo@south", 1);
        let check = || {
            for (time, given) in [(before, OPENING), (noon, OPENING - 20)] {
                assert!(
                    [Ok(given), unknown()].contains(&at(time)),
                    "{is_enrolled} {slows_first}: {:?}",
                    at(time)
                );
            }
        };
        check();
        if is_enrolled && !slows_first {
            assert_eq!([before, noon].map(at), [Ok(OPENING), Ok(OPENING - 20)]);
        }
        skew(0);
        world.advance(HOUR);
        check();
        assert_eq!(at(world.now()), Ok(OPENING - 21));
        restore();
        check();
    }
}

#[test]
fn a_new_past_balance_waits_for_the_directory() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let at = |time| scheme.banks[0].balance_at(1, time).wait().map_err(code);
    world.advance(HOUR);
    let noon = world.now();
    world.advance(HOUR);
    assert_eq!(at(noon), Ok(OPENING));
    world.cut(scheme.kernels[0], scheme.directory);
    assert_eq!([noon, noon + A_WHILE].map(at), [Ok(OPENING), Ok(OPENING)]);
    for _ in 0..2 {
        assert_eq!(at(noon + HOUR / 2), Err("later: unavailable".into()));
    }
    world.heal();
    assert_eq!(at(noon + HOUR / 2), Ok(OPENING));
}

#[test]
#[should_panic = "a past balance has changed"]
fn known_issue_a_restore_with_no_directory_changes_a_past_balance_if_every_clock_is_set_back() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.ledgers[0].gone("directory").wait().unwrap();
    let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
    world.advance(2 * HOUR);
    let noon = world.now();
    assert_eq!(bank.balance_at(1, noon).wait(), Ok(OPENING));
    let skew = |ms| [scheme.kernels[0], scheme.centre.kernel].map(|kernel| world.skew_clock(kernel, ms));
    skew(-(HOUR.as_millis() as i64));
    scheme.restore(&backups);
    scheme.ledgers[0].open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    scheme.pay(0, "slow", "bo@south", 1);
    world.advance(2 * HOUR);
    let again = bank.balance_at(1, noon).wait();
    assert!(again.is_err() || again == Ok(OPENING), "a past balance has changed");
}
