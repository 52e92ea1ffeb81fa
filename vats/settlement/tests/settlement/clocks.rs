//! A wall clock that is wrong for a moment.

use std::time::Duration;

use crate::{recovery::*, *};

const DAY: Duration = Duration::from_secs(24 * 3600);
const MONTH_MS: i64 = 30 * DAY.as_millis() as i64;

#[test]
fn a_prune_deletes_no_settlement_on_the_wall_clocks_word() {
    for (is_at_hub, skews) in
        [true, false].into_iter().flat_map(|it| [(it, [0, MONTH_MS]), (it, [-MONTH_MS, 0])])
    {
        let world = World::new();
        let market = Enrolled::new(&world);
        let (hub, banks) = (&[market.hub][..], &market.banks[..]);
        let (skewed, lost) = if is_at_hub { (hub, banks) } else { (banks, hub) };
        let backups = back_up(&world, lost);
        skewed.iter().for_each(|&kernel| world.skew_clock(kernel, skews[0]));
        market.pay("x", 900);
        skewed.iter().for_each(|&kernel| world.skew_clock(kernel, skews[1]));
        market.export();
        skewed.iter().for_each(|&kernel| world.skew_clock(kernel, 0));
        restore(&world, &backups);
        assert_eq!((market.outcome("x"), market.balances()), (Some(Outcome::Committed), [100, 1900]));
        market.pay("next", 1);
    }
}

#[test]
fn a_clock_that_was_behind_does_not_put_off_pruning_for_ever() {
    let world = World::new();
    let market = Market::native(&world);
    world.skew_clock(market.hub, -12 * MONTH_MS);
    market.pay("early", 1);
    world.skew_clock(market.hub, 0);
    market.pay("x", 1);
    for _ in 0..2 {
        world.advance(6 * DAY);
        market.export();
    }
    assert!(market.escrow.status("x").wait().unwrap().unwrap().pruned);
}

#[test]
fn a_payment_under_a_fast_clock_counts_only_for_the_day_in_which_it_was_made() {
    let world = World::new();
    let market = Market::native(&world);
    let day_starts_ms = (u128::from((world.now() + DAY / 2).0) % DAY.as_millis()) as u32;
    let limits = ledger::Limits { payment: None, day: Some(100), day_starts_ms };
    market.ledgers[0].limit_account(1, limits).wait().unwrap();
    world.skew_clock(market.banks[0], MONTH_MS);
    market.pay("first", 100);
    world.skew_clock(market.banks[0], 0);
    let code = |id| market.settle(id, 100).wait().unwrap().code;
    assert_eq!(code("second"), Some(Cause::OverAccountLimit));
    world.advance(DAY);
    assert_eq!([code("third"), code("fourth")], [None, Some(Cause::OverAccountLimit)]);
}

#[test]
fn outcomes_since_a_time_leave_out_earlier_ones_that_followed_a_fast_clock() {
    let world = World::new();
    let market = Market::native(&world);
    world.skew_clock(market.hub, MONTH_MS);
    market.pay("fast", 1);
    world.skew_clock(market.hub, 0);
    market.pay("early", 1);
    world.advance(A_WHILE);
    let filter = Filter { since: Some(world.now()), ledger: None };
    let rows = market.escrow.outcomes(None, None, Some(filter)).wait().unwrap().rows;
    assert_eq!(Vec::from_iter(rows.iter().map(|it| &it.id)), ["fast"]);
}

#[test]
fn a_prune_bars_only_the_items_of_a_dated_file_that_it_forgets() {
    let world = World::new();
    let market = Market::native(&world);
    let date = world.now().0;
    let id = format!("{:08x}-{:04x}-7000-8000-000000000011", date >> 16, date & 0xffff);
    let part = |first| PaymentFile { id: id.clone(), count: Some(2), first, ..market.file([1]) };
    market.escrow.submit_file(part(0)).wait().unwrap();
    world.advance(6 * DAY);
    market.export();
    market.escrow.submit_file(part(1)).wait().unwrap();
    let rows = market.escrow.file_outcomes(&id, Some(1), None).wait().unwrap().rows;
    assert_eq!(rows[0].outcome, Some(Outcome::Committed), "{rows:?}");

    let pay = |item: u32| {
        market
            .escrow
            .settle(Settlement { id_per_payer: true, ..market.swap(&format!("{id}/{item}"), 1) })
            .wait()
    };
    let mut paid = vec![0, 1];
    for item in [5, 3, 4, 7, 2, 6] {
        assert_eq!(pay(item).unwrap().outcome, Outcome::Committed);
        paid.push(item);
        market.prune_all();
        assert!(paid.iter().all(|it| pay(*it).unwrap_err().data::<Refusal>().unwrap().code == Cause::TooOld));
    }
}

#[test]
fn a_restore_leaves_what_an_account_has_paid_today() {
    for skew in [0, -120_000, 120_000] {
        let world = World::new();
        let market = Enrolled::new(&world);
        world.skew_clock(market.hub, skew);
        let backups = back_up(&world, &[market.banks[0]]);
        market.pay("before", 500);
        world.advance(A_WHILE);
        let day_starts_ms = (u128::from(world.now().0 - 60_000) % DAY.as_millis()) as u32;
        let limits = ledger::Limits { payment: None, day: Some(100), day_starts_ms };
        market.ledgers[0].limit_account(1, limits).wait().unwrap();
        market.pay("after", 10);
        restore(&world, &backups);
        assert_eq!(market.ledgers[0].controls(1).wait().unwrap().paid_today, 10, "{skew}");
    }
}

#[test]
fn a_line_keeps_its_time_through_losses_in_turn() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let [of_escrow, of_payer, of_payee] =
        [market.hub, market.banks[0], market.banks[1]].map(|it| back_up(&world, &[it]));
    market.commit_one_leg("late", 10);
    let unconfirmed = back_up(&world, &[market.hub]);
    world.advance(A_WHILE);
    world.heal();
    world.skew_clock(market.banks[1], 700);
    market.pay("alone", 1);
    (0..20).for_each(|id| _ = market.settle(&id.to_string(), 60));
    world.advance(A_WHILE);
    world.skew_clock(market.banks[1], 0);
    let times =
        || market.ledgers.map(|it| Vec::from_iter(statement(it).into_iter().map(|it| (it.id, it.at))));
    let before = times();
    for backups in [&of_payee, &unconfirmed, &of_payee, &of_escrow, &of_payee, &of_payer] {
        restore(&world, backups);
        assert_eq!(times(), before);
        assert!(market.ledgers.into_iter().flat_map(statement).all(|it| it.between.is_none()));
    }
}

#[test]
fn a_line_says_that_its_time_is_a_guess_if_only_the_lost_disk_had_it() {
    let mut guesses = 0;
    for steps in 0..8 {
        let world = World::new();
        let market = Enrolled::new(&world);
        let backups = back_up(&world, &[market.banks[1]]);
        let kept = statement(market.ledgers[1]).pop().unwrap();
        market.commit_one_leg("late", 10);
        world.advance(A_WHILE);
        world.heal();
        market.cut_after(steps);
        let shown = statement(market.ledgers[1]).pop().unwrap();
        let of_escrow = back_up(&world, &[market.hub]);
        // Neither the ledger's answer to a repeat nor its report may turn a guess into a fact.
        for lost in [&backups, &backups, &of_escrow, &backups] {
            restore(&world, lost);
            world.heal();
            world.advance(A_WHILE);
            let line = statement(market.ledgers[1]).swap_remove(shown.number as usize - 1);
            assert_is_dated_truly(&line, &shown);
            let is_narrow = |(since, until)| Some(since) >= kept.at && until <= world.now();
            assert!(line.between.is_none_or(is_narrow), "{line:?} says less than is known");
            guesses += usize::from(line.between.is_some());
        }
    }
    assert!(guesses > 0);
}

/// For a line that has come back.
#[track_caller]
pub fn assert_is_dated_truly(line: &Entry, first: &Entry) {
    let (since, until) = line.between.unwrap_or((line.at.unwrap(), line.at.unwrap()));
    assert!((since..=until).contains(&first.at.unwrap()), "{first:?} has moved to {line:?}");
}

/// What an account that paid 90 has paid after a restore, if it got its first control under a fast clock.
fn paid_after_a_fast_clock(backup_has_control: bool, is_directory_away: bool, wait: Duration) -> u64 {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (bank, ledger) = (market.banks[0], market.ledgers[0]);
    let without = back_up(&world, &[bank]);
    let day_starts_ms = (u128::from(world.now().0 - 60_000) % DAY.as_millis()) as u32;
    world.skew_clock(bank, 3_600_000);
    ledger.limit_account(1, ledger::Limits { payment: None, day: Some(100), day_starts_ms }).wait().unwrap();
    world.skew_clock(bank, 0);
    let with = back_up(&world, &[bank]);
    if is_directory_away {
        world.cut(bank, market.home);
    }
    market.pay("x", 90);
    world.advance(wait);
    restore(&world, if backup_has_control { &with } else { &without });
    world.heal();
    world.advance(A_WHILE);
    assert!(recovery(ledger).open);
    ledger.controls(1).wait().unwrap().paid_today
}

#[test]
fn a_restore_counts_what_was_paid_since_a_control_that_a_fast_clock_dated() {
    let (short, long) = (Duration::from_secs(1), DAY / 12);
    for case @ (has_control, is_away, wait) in
        [(true, false, short), (true, true, long), (false, false, long), (false, true, short)]
    {
        assert_eq!(paid_after_a_fast_clock(has_control, is_away, wait), 90, "{case:?}");
    }
}

#[test]
fn a_restore_counts_payments_though_the_directory_never_heard_that_a_clock_was_fast() {
    assert_eq!(paid_after_a_fast_clock(false, true, DAY / 12), 90, "the count is short");
}

#[test]
fn a_restore_counts_what_was_paid_under_a_slow_clock_as_it_was_counted() {
    for began_ms_ago in [60_000, 6 * 3_600_000] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let (bank, ledger) = (market.banks[0], market.ledgers[0]);
        let backups = back_up(&world, &[bank]);
        market.pay("before", 500);
        world.cut(market.hub, market.banks[1]);
        market.settle("held", 1);
        world.advance(Duration::from_secs(1));
        let day_starts_ms = (u128::from(world.now().0 - began_ms_ago) % DAY.as_millis()) as u32;
        ledger
            .limit_account(1, ledger::Limits { payment: None, day: Some(100), day_starts_ms })
            .wait()
            .unwrap();
        world.skew_clock(bank, -120_000);
        world.heal();
        world.advance(A_WHILE);
        market.pay("after", 90);
        world.skew_clock(bank, 0);
        world.advance(A_WHILE);
        for restores in 0..3 {
            assert_eq!(ledger.controls(1).wait().unwrap().paid_today, 91, "{began_ms_ago}, {restores}");
            restore(&world, &backups);
        }
    }
}

#[test]
fn a_restore_counts_a_payment_though_the_directory_never_heard_that_its_clock_was_slow() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (bank, ledger) = (market.banks[0], market.ledgers[0]);
    let backups = back_up(&world, &[bank]);
    let day_starts_ms = (u128::from(world.now().0 - 60_000) % DAY.as_millis()) as u32;
    ledger.limit_account(1, ledger::Limits { payment: None, day: Some(100), day_starts_ms }).wait().unwrap();
    world.cut(bank, market.home);
    world.skew_clock(bank, -120_000);
    market.pay("x", 90);
    world.skew_clock(bank, 0);
    assert_eq!(ledger.controls(1).wait().unwrap().paid_today, 90);
    restore(&world, &backups);
    world.heal();
    world.advance(A_WHILE);
    assert_eq!(ledger.controls(1).wait().unwrap().paid_today, 90, "the count is short");
}

#[test]
fn a_payment_that_may_have_been_yesterdays_counts_for_today_and_causes_no_refund() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (bank, ledger) = (market.banks[0], market.ledgers[0]);
    let day_starts_ms = (u128::from((world.now() + DAY / 24).0) % DAY.as_millis()) as u32;
    ledger.limit_account(1, ledger::Limits { payment: None, day: Some(100), day_starts_ms }).wait().unwrap();
    let backups = back_up(&world, &[bank]);
    world.skew_clock(bank, -120_000);
    market.pay("unsure", 60);
    world.skew_clock(bank, 0);
    world.advance(DAY / 12);
    market.pay("sure", 10);
    restore(&world, &backups);

    let controls = ledger.controls(1).wait().unwrap();
    assert_eq!((controls.paid_today, controls.doubtful), (70, 60));
    market.pay("fits either way", 30);
    assert_eq!(market.settle("never fits", 61).wait().unwrap().code, Some(Cause::OverAccountLimit));
    let refusal = market.settle("may fit", 60).wait().unwrap_err();
    assert!(refusal.data::<Refusal>().unwrap().repeat, "{refusal}");
    world.advance(DAY);
    market.pay("may fit", 60);
    assert_eq!(ledger.controls(1).wait().unwrap().doubtful, 0);
}

#[test]
fn a_restore_drops_no_payment_that_counted_before_its_accounts_day_was_moved() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    let begin_day = || {
        let day_starts_ms = (u128::from(world.now().0) % DAY.as_millis()) as u32;
        ledger
            .limit_account(1, ledger::Limits { payment: None, day: Some(100), day_starts_ms })
            .wait()
            .unwrap()
    };
    begin_day();
    market.pay("x", 90);
    world.advance(A_WHILE);
    assert_eq!(begin_day().paid_today, 90);
    restore(&world, &backups);
    assert_eq!(ledger.controls(1).wait().unwrap().paid_today, 90);
}
