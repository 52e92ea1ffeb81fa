//! A payroll pays each account once, whenever its bank is restored.

use vatkeep_questions::WorkerCalls;

use crate::*;

const BY_ALIAS: &str = "march/000000000000000a";
const BY_NUMBER: &str = "march/000000000000000b";

#[test]
fn a_row_that_is_pending_in_a_restore_is_not_paid_again_under_another_spelling() {
    for (account, amount) in [(1, 300), (1, 301), (2, 300)] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (worker, backups) = (scheme.screen_credits(), scheme.back_up(NORTH));
        scheme.banks[0].pay_row(order(BY_ALIAS, "bo@south", 300), None);
        worker.next().wait().unwrap();
        world.restore(scheme.kernels[0], &backups[0].1);
        world.advance(Duration::from_secs(2));
        let respelt = Order { account, ..order_to(BY_NUMBER, "south", 1, amount) };
        scheme.banks[0].pay_row(&respelt, None);
        world.advance(Duration::from_secs(1));
        for question in worker.next().wait().unwrap() {
            worker.answer(question, "accept").wait().unwrap();
        }
        assert_eq!(scheme.balances(), [700, 1300, 1000]);
        assert_eq!(scheme.banks[0].pay_row(respelt, None).wait().unwrap().id, BY_ALIAS);
    }
}

#[test]
fn a_backup_or_a_restore_at_any_step_of_a_row_pays_its_payee_once() {
    for (steps, is_backup) in (0..60).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let mut backups = scheme.back_up(NORTH);
        scheme.banks[0].pay_row(order(BY_ALIAS, "bo@south", 300), None);
        (0..steps).for_each(|_| _ = world.step());
        if is_backup {
            backups = scheme.back_up(NORTH);
            world.run();
        }
        scheme.restore(&backups);
        let respelt = order_to(BY_NUMBER, "south", 1, 300);
        assert_eq!(fate(scheme.banks[0].pay_row(respelt, None).wait()), "committed", "{steps}");
        assert_eq!(scheme.balances(), [700, 1300, 1000], "{steps}");
    }
}

#[test]
fn a_row_that_was_short_of_funds_leaves_its_payee_to_another_account_after_a_restore() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
    let short = Order { may_wait: true, ..order(BY_ALIAS, "bo@south", 5000) };
    assert_eq!(fate(bank.pay_row(short, None).wait()), "later: insufficient_funds");
    world.run();
    scheme.restore(&backups);
    let other = Order { account: 2, ..order_to(BY_NUMBER, "south", 1, 300) };
    assert_eq!(fate(bank.pay_row(other, None).wait()), "committed");
}

#[test]
fn a_failed_row_frees_its_payee_though_a_restore_loses_its_last_note() {
    let mut failed = 0;
    for (steps, is_looked_up) in (0..60).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
        let paying = bank.pay_row(Order { may_wait: true, ..order(BY_ALIAS, "bo@south", 5000) }, None);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.kernels[0], scheme.directory);
        if fate(paying.wait()) == "later: insufficient_funds" {
            scheme.restore(&backups);
            world.heal();
            world.advance(A_WHILE);
            if is_looked_up {
                assert_eq!(bank.payment(1, BY_ALIAS, None).wait().unwrap(), None);
            }
            let other = Order { account: 2, ..order_to(BY_NUMBER, "south", 1, 300) };
            assert_eq!(fate(bank.pay_row(other, None).wait()), "committed");
            failed += 1;
        }
    }
    assert!(failed > 0, "no row failed for want of funds");
}

#[test]
fn a_pending_row_that_came_by_pay_keeps_its_payee_at_any_hub() {
    for is_moved in [false, true] {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let (bank, worker) = (scheme.banks[0], scheme.screen_credits());
        bank.pay_row(order("march/000000000000000c", "cy@west", 1), None).wait().unwrap();
        let backups = scheme.back_up(NORTH);
        bank.pay(Order { may_wait: true, ..order(BY_ALIAS, "bo@south", 300) });
        worker.next().wait().unwrap();
        if is_moved {
            world.restore(scheme.kernels[0], &backups[0].1);
            world.advance(Duration::from_secs(2));
            scheme.move_to_a_spare_hub();
        }
        bank.pay_row(order_to(BY_NUMBER, "south", 1, 300), None);
        world.advance(Duration::from_secs(1));
        for question in worker.next().wait().unwrap() {
            worker.answer(question, "accept").wait().unwrap();
        }
        assert_eq!(scheme.balances(), [699, 1300, 1001]);
    }
}

#[test]
fn a_restore_keeps_an_account_whose_rows_were_all_refunded() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
    scheme.ledgers[1].freeze(1, None).wait().unwrap();
    assert_eq!(fate(bank.pay_row(order(BY_ALIAS, "bo@south", 300), None).wait()), "refunded frozen");
    scheme.ledgers[1].unfreeze(1).wait().unwrap();
    scheme.restore(&backups);
    assert_eq!(bank.payroll_payers("march").wait().unwrap(), [1]);
    let other = Order { account: 2, ..order_to(BY_NUMBER, "south", 1, 300) };
    assert_eq!(bank.pay_row(other, None).wait().unwrap().outcome, Outcome::Refunded);
}

/// A row to `bo` that is stored and never leaves.
fn strand_a_row(scheme: &Scheme, absent: Kernel) {
    scheme.banks[0].pay_row(order("april/000000000000000c", "cy@west", 1), None).wait().unwrap();
    scheme.world.cut(scheme.kernels[0], absent);
    let row = if absent == scheme.directory {
        order(BY_ALIAS, "bo@south", 10)
    } else {
        order_to(BY_ALIAS, "south", 1, 10)
    };
    let row = Order { reference: Some("February".into()), ..row };
    assert_eq!(fate(scheme.banks[0].pay_row(row, None).wait()), "later: unavailable");
    scheme.world.heal();
    scheme.world.advance(A_WHILE);
}

#[test]
fn a_corrected_row_claims_its_new_payee() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ([bank, south, _], worker) = (scheme.banks, scheme.screen_credits());
    south.set_aliases(vec![moved(alias("bo", 2, "Bo"), 1)]).wait().unwrap();
    strand_a_row(&scheme, scheme.directory);
    south.set_aliases(vec![moved(alias("bo", 1, "Bo"), 2)]).wait().unwrap();
    for row in [order(BY_ALIAS, "bo@south", 12), order_to(BY_NUMBER, "south", 1, 12)] {
        bank.pay_row(row, None);
        world.advance(Duration::from_secs(1));
    }
    for question in worker.next().wait().unwrap() {
        worker.answer(question, "accept").wait().unwrap();
    }
    assert_eq!(scheme.balances(), [987, 1012, 1001]);
}

#[test]
fn a_corrected_row_shows_the_terms_that_left() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, worker) = (scheme.banks[0], scheme.screen_credits());
    strand_a_row(&scheme, scheme.directory);
    let row = |month: &str| Order { reference: Some(month.into()), ..order(BY_ALIAS, "bo@south", 10) };
    let shown = || bank.payment(1, BY_ALIAS, None).wait().unwrap().unwrap().reference.unwrap();
    bank.pay_row(row("March"), None);
    let question = worker.next().wait().unwrap().remove(0);
    assert_eq!(shown(), "March");
    assert_eq!(fate(bank.pay_row(row("April"), None).wait()), "later: under_way");
    worker.answer(question, "accept").wait().unwrap();
    assert_eq!((scheme.balances()[1], &shown()[..]), (1010, "March"));
}

#[test]
fn a_row_that_never_left_frees_its_payee() {
    for is_hub in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        strand_a_row(&scheme, if is_hub { scheme.centre.kernel } else { scheme.directory });
        let other = Order { account: 2, ..order_to(BY_NUMBER, "south", 1, 300) };
        assert_eq!(
            fate(scheme.banks[0].pay_row(other, Some(vec![(1, BY_ALIAS.to_owned())])).wait()),
            "committed"
        );
    }
}

#[test]
fn an_account_is_paid_once_under_all_its_ledgers_names() {
    for (is_split, is_at_once) in [(false, false), (false, true), (true, false), (true, true)] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, escrow) = (scheme.banks[0], scheme.centre.escrow);
        if is_split {
            escrow.split("south", vec![(1, "west".to_owned())]).wait().unwrap();
        } else {
            connect(escrow, "ouest", scheme.ledgers[2]);
        }
        let other = order_to(BY_NUMBER, if is_split { "south" } else { "ouest" }, 1, 300);
        bank.pay_row(order(BY_ALIAS, "cy@west", 300), None);
        if !is_at_once {
            world.run();
        }
        bank.pay_row(&other, None);
        assert_eq!(scheme.balances(), [700, 1000, 1300]);
        assert_eq!(fate(bank.pay_row(other, None).wait()), "committed");
        let elsewhere = Order { account: 2, ..order_to("march/000000000000000c", "north", 1, 5) };
        assert_eq!(fate(bank.pay_row(elsewhere, None).wait()), "committed");
        assert_eq!(scheme.balances(), [705, 1000, 1300]);
    }
}

#[test]
fn a_row_is_refused_if_a_spare_hub_lacks_the_name_under_which_its_number_was_paid() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    connect(scheme.centre.escrow, "ouest", scheme.ledgers[2]);
    scheme.banks[0].pay_row(order_to(BY_ALIAS, "ouest", 1, 300), None).wait().unwrap();
    scheme.move_to_a_spare_hub();
    assert_eq!(
        fate(scheme.banks[0].pay_row(order_to(BY_NUMBER, "west", 1, 300), None).wait()),
        "error: no_bank"
    );
}

#[test]
fn a_name_that_has_passed_to_another_ledger_hides_no_row() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    connect(scheme.centre.escrow, "branch", scheme.ledgers[2]);
    scheme.banks[0].pay_row(order_to(BY_ALIAS, "branch", 1, 300), None).wait().unwrap();
    respell_at_a_hub_with_another_branch(&mut scheme);
}

pub fn respell_at_a_hub_with_another_branch(scheme: &mut Scheme) {
    scheme.move_to_a_spare_hub();
    connect(scheme.centre.escrow, "branch", scheme.ledgers[1]);
    _ = scheme.banks[0].pay_row(order_to(BY_NUMBER, "west", 1, 300), None).wait();
    let paid = scheme.balances()[2] - OPENING;
    assert_eq!(paid, 300, "the payee got {paid}");
}

#[test]
fn another_escrow_beside_the_hub_holds_up_no_row() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let other = world.deploy::<Escrow>(scheme.centre.kernel, "other", settlement::escrow::run, ());
    (0..2).for_each(|it| _ = connect(other, NAMES[it], scheme.ledgers[it]));
    for (id, bank) in [("march/000000000000000a", "west"), ("march/000000000000000b", "south")] {
        assert_eq!(fate(scheme.banks[0].pay_row(order_to(id, bank, 1, 10), None).wait()), "committed");
    }
    assert_eq!(scheme.balances(), [980, 1010, 1010]);
}

#[test]
fn a_name_that_has_passed_to_another_ledger_hides_no_pending_row() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    let (bank, worker) = (scheme.banks[0], scheme.screen_credits());
    connect(scheme.centre.escrow, "branch", scheme.ledgers[1]);
    bank.pay_row(order_to(BY_ALIAS, "branch", 1, 300), None);
    worker.next().wait().unwrap();
    scheme.move_to_a_spare_hub();
    connect(scheme.centre.escrow, "branch", scheme.ledgers[2]);
    bank.pay_row(order_to(BY_NUMBER, "south", 1, 300), None);
    world.advance(Duration::from_secs(5));
    for question in worker.next().wait().unwrap() {
        worker.answer(question, "accept").wait().unwrap();
    }
    assert_eq!(scheme.balances(), [700, 1300, 1000]);
}

#[test]
fn a_row_whose_escrow_was_cut_off_as_it_paid_is_not_paid_again_under_another_name() {
    let mut paid = 0;
    for steps in 0..40 {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        connect(scheme.centre.escrow, "branch", scheme.ledgers[2]);
        scheme.banks[0].pay_row(order_to(BY_ALIAS, "branch", 1, 300), None);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.centre.kernel, scheme.kernels[0]);
        world.advance(2 * A_WHILE);
        if [0, 2].map(|it| scheme.ledgers[it].balance(1).wait().unwrap().balance) == [700, 1300] {
            respell_at_a_hub_with_another_branch(&mut scheme);
            paid += 1;
        }
    }
    assert!(paid > 0, "no row was paid");
}

#[test]
fn a_row_that_comes_by_pay_is_turned_away_for_now() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let row = scheme.row_of_0_6(order("", "bo@south", 300));
    assert_eq!(fate(scheme.banks[0].pay(&row).wait()), "later: unavailable");
    assert_eq!(fate(scheme.banks[0].pay_row(row, None).wait()), "committed");
    assert_eq!(scheme.balances(), [700, 1300, 1000]);
}

#[test]
fn a_name_that_has_passed_to_another_ledger_takes_no_paid_row_along() {
    for is_restored in [false, true] {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
        let row = |id: &str| Order { may_wait: true, ..order_to(id, "branch", 1, 300) };
        let address = bank.address().wait().unwrap();
        let of_0_6 = |account| {
            let id = bank::row_id_of_0_6(&address, "march", account, &row("").to);
            Order { account, ..row(&id) }
        };
        let first = of_0_6(1);
        connect(scheme.centre.escrow, "branch", scheme.ledgers[2]);
        bank.pay_row(&first, None).wait().unwrap();
        scheme.move_to_a_spare_hub();
        connect(scheme.centre.escrow, "branch", scheme.ledgers[1]);
        if is_restored {
            scheme.restore(&backups);
        }
        let answers = [
            bank.pay_row(row(BY_NUMBER), None).wait(),
            bank.pay_row(&first, None).wait(),
            bank.pay_row(of_0_6(2), Some(vec![(1, first.id.clone())])).wait(),
        ];
        assert_eq!(answers.map(fate), ["error: no_bank"; 3]);
        assert_eq!(bank.paid_rows(1, vec![first.id]).wait().unwrap(), [None]);

        let neighbour = order_to("march/000000000000000c", "branch", 2, 5);
        assert_eq!(fate(bank.pay_row(neighbour, None).wait()), "committed");
        assert_eq!(scheme.balances(), [695, 1000, 1300]);
    }
}

#[test]
fn a_paid_row_stands_at_a_spare_hub_that_gives_its_ledgers_name_to_no_other() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    connect(scheme.centre.escrow, "branch", scheme.ledgers[2]);
    let rows = [order_to(BY_ALIAS, "branch", 2, 300), order_to(BY_NUMBER, "south", 1, 300)];
    rows.iter().for_each(|row| _ = bank.pay_row(row, None).wait().unwrap());
    world.run();
    world.crash(scheme.centre.kernel);
    scheme.move_to_a_spare_hub();

    let paid = bank.paid_rows(1, vec![BY_ALIAS.to_owned(), BY_NUMBER.to_owned()]).wait().unwrap();
    assert!(paid.iter().all(Option::is_some), "{paid:?}");
    assert_eq!(rows.map(|row| fate(bank.pay_row(row, None).wait())), ["committed"; 2]);
    assert_eq!(scheme.balances(), [400, 1300, 1000]);
}

#[test]
fn a_payment_whose_id_only_looks_like_a_rows_is_no_row() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    // Times in microseconds have 16 digits.
    for id in ["rent/1798761600000000", "rent/1801440000000000"] {
        let rent = Order { may_wait: true, ..order(id, "bo@south", 300) };
        assert_eq!(fate(scheme.banks[0].pay(rent).wait()), "committed");
    }
    assert_eq!(scheme.balances(), [400, 1600, 1000]);
}

#[test]
fn a_row_of_0_6_has_the_id_that_its_command_gave() {
    let ids = [order("", "B o@south", 1), order_to("", "south", 2, 1)]
        .map(|it| bank::row_id_of_0_6("03a4e1c8c76b7600/bank", "march", 1, &it.to));
    assert_eq!(ids, ["march/957be4cc1f1eb1a7", "march/e821c3e36c02f6d0"]);
}

#[test]
fn a_new_hub_at_the_old_ones_address_takes_no_paid_row_along() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, Centre { kernel, escrow, .. }) = (scheme.banks[0], scheme.centre);
    let row = order_to(BY_NUMBER, "branch", 1, 300);
    connect(escrow, "branch", scheme.ledgers[2]);
    (0..2).for_each(|_| assert_eq!(fate(bank.pay_row(&row, None).wait()), "committed"));
    world.admin(kernel, vatkeep_testkit::admin::Command::Terminate { vat: "hub".into() }).unwrap();
    let escrow = world.deploy::<Escrow>(kernel, "second", settlement::escrow::run, ());
    let hub = world.deploy::<Hub>(kernel, "hub", hub::run, (escrow.reference(),));
    connect(escrow, "branch", scheme.ledgers[1]);
    hub.admit("north", bank.address().wait().unwrap()).wait().unwrap();
    assert_eq!(fate(bank.pay_row(&row, None).wait()), "error: no_bank");
    assert_eq!(bank.paid_rows(1, vec![row.id]).wait().unwrap(), [None]);
}

fn listed(orders: &[Order]) -> Vec<Order> {
    orders.iter().map(|it| Order { may_wait: true, ..it.clone() }).collect()
}

fn nth_row(nth: u64) -> String {
    format!("march/{nth:016x}")
}

#[test]
fn a_list_pays_its_plainly_new_rows_and_leaves_the_rest_as_they_were() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    scheme.ledgers[2].freeze(3, None).wait().unwrap();
    let rows = listed(&[
        Order { name: Some("Bo Baker".into()), ..order(&nth_row(0), "bo@south", 100) },
        order(&nth_row(1), "cy@west", 200),
        order_to(&nth_row(2), "south", 1, 1),
        order(&nth_row(3), "no one@south", 1),
        Order { name: Some("Cy Cooper".into()), ..order(&nth_row(4), "ann@north", 1) },
        order_to(&nth_row(5), "nowhere", 1, 1),
        order_to(&nth_row(6), "south", 2, 5000),
        order_to(&nth_row(7), "west", 3, 1),
        order_to(&nth_row(8), "west", 2, 0),
    ]);
    let paid = bank.pay_rows(&rows).wait().unwrap();
    assert_eq!(paid, [true, true, false, false, false, false, false, false, false]);
    assert_eq!(bank.pay_rows(&rows).wait().unwrap(), [false; 9]);
    let alone = |nth: usize| bank.pay_row(&rows[nth], None).wait();
    assert_eq!(alone(2).unwrap().id, nth_row(0));
    assert_eq!(
        [1, 3, 4, 5, 6, 7].map(|nth| fate(alone(nth))),
        [
            "committed",
            "error: no_alias",
            "error: name_mismatch",
            "error: no_bank",
            "later: insufficient_funds",
            "refunded frozen"
        ]
    );
    let corrected = Order { amount: 5, ..rows[6].clone() };
    assert_eq!(bank.pay_rows(vec![corrected]).wait().unwrap(), [true]);
    assert_eq!(scheme.balances(), [695, 1100, 1200]);
    let anothers = Order { account: 2, ..order_to(&nth_row(9), "south", 3, 1) };
    assert_eq!(bank.pay_rows(listed(std::slice::from_ref(&anothers))).wait().unwrap(), [false]);
    bank.pay_rows(listed(&[rows[0].clone(), anothers])).wait().unwrap_err();
}

#[test]
fn a_backup_or_a_restore_at_any_step_of_a_list_pays_each_payee_once() {
    for (steps, is_backup) in (0..90).step_by(2).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, mut backups) = (scheme.banks[0], scheme.back_up(NORTH));
        bank.pay_rows(listed(&[order(&nth_row(0), "bo@south", 300), order(&nth_row(1), "cy@west", 200)]));
        (0..steps).for_each(|_| _ = world.step());
        if is_backup {
            backups = scheme.back_up(NORTH);
            world.run();
        }
        scheme.restore(&backups);
        let respelt =
            listed(&[order_to(&nth_row(2), "south", 1, 300), order_to(&nth_row(3), "west", 1, 200)]);
        bank.pay_rows(&respelt).wait().unwrap();
        for row in respelt {
            assert_eq!(fate(bank.pay_row(row, None).wait()), "committed", "{steps}");
        }
        assert_eq!(scheme.balances(), [500, 1300, 1200], "{steps}");
    }
}

#[test]
fn a_listed_row_that_is_pending_in_a_restore_keeps_its_payee_at_a_spare_hub() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    let (bank, worker, backups) = (scheme.banks[0], scheme.screen_credits(), scheme.back_up(NORTH));
    world.cut(scheme.kernels[0], scheme.directory);
    bank.pay_rows(listed(&[order(BY_ALIAS, "bo@south", 300)]));
    world.advance(Duration::from_secs(1));
    assert_eq!(scheme.ledgers[0].balance(1).wait().unwrap().held, 0);
    world.heal();
    worker.next().wait().unwrap();
    world.restore(scheme.kernels[0], &backups[0].1);
    world.advance(Duration::from_secs(2));
    assert_eq!(bank.payment(1, BY_ALIAS, None).wait().unwrap().unwrap().outcome, Outcome::Pending);
    scheme.move_to_a_spare_hub();
    let respelt = order_to(BY_NUMBER, "south", 1, 300);
    bank.pay_rows(listed(std::slice::from_ref(&respelt)));
    bank.pay_row(respelt, None);
    world.advance(Duration::from_secs(1));
    for question in worker.next().wait().unwrap() {
        worker.answer(question, "accept").wait().unwrap();
    }
    assert_eq!(scheme.balances(), [700, 1300, 1000]);
}

#[test]
fn lists_pay_an_account_once_under_all_its_ledgers_names() {
    for steps in [0, 5, 10, 20, 1000] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        connect(scheme.centre.escrow, "sud", scheme.ledgers[1]);
        let list = |nth, ledger| scheme.banks[0].pay_rows(listed(&[order_to(&nth_row(nth), ledger, 1, 100)]));
        let first = list(0, "south");
        (0..steps).for_each(|_| _ = world.step());
        let answers = [first, list(1, "sud"), list(2, "west")].map(|it| it.wait().unwrap()[0]);
        assert!(answers[0] != answers[1] && answers[2], "{steps}: {answers:?}");
        assert_eq!(scheme.balances(), [800, 1100, 1100]);
    }
}

#[test]
fn a_list_does_not_pay_whom_a_row_by_pay_has_only_just_paid() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let row = |nth: u64, account| order_to(&format!("march/{nth:016x}"), "south", account, 1);
    let list = |order| scheme.banks[0].pay_rows(vec![Order { may_wait: true, ..order }]).wait().unwrap();
    assert_eq!(list(row(0, 1)), [true]);
    assert_eq!(fate(scheme.banks[0].pay(row(1, 2)).wait()), "committed");
    assert_eq!(list(row(2, 2)), [false]);
}

/// Account 3 and a client with tellers use IDs that look like rows' and requests', before and beside the real ones.
#[test]
fn no_one_elses_id_uses_up_a_payroll_or_a_request_or_learns_of_it() {
    for seed in 0..48 {
        let (world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        let scheme = Scheme::new(&world);
        let ([north, south, _], escrow) = (scheme.banks, scheme.centre.escrow);
        world.advance(A_WHILE);
        let backups = scheme.back_up(rng.usize(1..4));
        let (row, asked) = (|name| format!("pay-{name}/{:016x}", seed), |name| format!("bill-{name}"));
        for (name, step) in (0..6).flat_map(|name| (0..3).map(move |step| (name, step))) {
            let leg = |bank: usize, account, amount| Leg::new(scheme.centre.tellers[bank], account, amount);
            let own = Order { account: 3, may_wait: rng.bool(), ..order(&row(name), "bo@south", 1) };
            let full = requests::full(&asked(name));
            let answer = match rng.u8(..5) {
                0 => fate(north.pay(own).wait()),
                1 => fate(north.pay(Order { id: scheme.row_of_0_6(own.clone()).id, ..own }).wait()),
                kind => {
                    let id = if kind == 2 { format!("pay-{name}/{step:016x}") } else { full };
                    let legs =
                        if kind == 4 { [leg(1, 2, 0), leg(1, 1, 0)] } else { [leg(0, 3, -1), leg(1, 1, 1)] };
                    _ = escrow.settle(Settlement::new(id, legs.to_vec())).wait();
                    continue;
                }
            };
            assert!(!answer.contains("paid_before"), "seed {seed}: {answer}");
            if rng.u8(..12) == 0 {
                scheme.restore(&backups);
            }
        }
        scheme.restore(if rng.bool() { &backups } else { &[] });
        for name in 0..6 {
            let paid =
                north.pay_row(order(&format!("pay-{name}/ffffffffffffffff"), "bo@south", 50), None).wait();
            assert_eq!(paid.map(|it| (it.account, it.amount)), Ok((1, 50)), "seed {seed}");
            let request = requests::request(&asked(name), 20, scheme.in_an_hour());
            assert_eq!(
                south.request(request).wait().map(|it| it.state),
                Ok(RequestState::Open),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_payroll_whose_notes_were_skipped_pays_no_one_twice() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    world.advance(A_WHILE);
    let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
    assert_eq!(fate(bank.pay_row(order(BY_ALIAS, "bo@south", 300), None).wait()), "committed");
    world.run();
    world.crash(scheme.directory);
    scheme.restore(&backups);
    scheme.ledgers[0].open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    let respelt = Order { account: 2, ..order_to(BY_NUMBER, "south", 1, 300) };
    assert_eq!(bank.pay_row(respelt, None).wait().unwrap().id, BY_ALIAS);
}

#[test]
fn names_that_are_no_banks_do_not_make_each_list_dearer() {
    let world = World::with_small_limits();
    let scheme = Scheme::new(&world);
    let real = |nth| listed(&[order_to(&nth_row(nth), "south", nth, 1)]);
    for nth in 0..1100 {
        let stray = order(&format!("march/{:016x}", 100 + nth), &format!("someone@{nth:060}"), 1);
        assert_eq!(scheme.banks[0].pay_rows(listed(&[stray])).wait(), Ok(vec![false]));
    }
    assert_eq!(scheme.banks[0].pay_rows(real(1)).wait(), Ok(vec![true]));
}

#[test]
fn rows_to_one_account_number_go_on_at_a_new_hub_once_the_old_one_answers() {
    for steps in 0..40 {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let (bank, backups) = (scheme.banks[0], scheme.back_up(HUB));
        let rows = listed(&[order_to(BY_ALIAS, "south", 1, 5), order_to(BY_NUMBER, "west", 1, 5)]);
        bank.pay_rows(&rows);
        (0..steps).for_each(|_| _ = world.step());
        scheme.restore(&backups);
        scheme.move_to_a_spare_hub();
        world.advance(A_WHILE);
        let fates = Vec::from_iter(rows.iter().map(|row| fate(bank.pay_row(row, None).wait())));
        assert_eq!(fates, ["committed"; 2], "{steps}");
        assert_eq!(scheme.balances(), [990, 1005, 1005]);
    }
}
