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
        }
    }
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
    for is_by_pay in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
        scheme.ledgers[1].freeze(1, None).wait().unwrap();
        let row = Order { may_wait: true, ..order(BY_ALIAS, "bo@south", 300) };
        assert_eq!(
            fate(if is_by_pay { bank.pay(row) } else { bank.pay_row(row, None) }.wait()),
            "refunded frozen"
        );
        scheme.ledgers[1].unfreeze(1).wait().unwrap();
        scheme.restore(&backups);
        assert_eq!(bank.payroll_payers("march").wait().unwrap(), [1], "{is_by_pay}");
        let other = Order { account: 2, ..order_to(BY_NUMBER, "south", 1, 300) };
        assert_eq!(bank.pay_row(other, None).wait().unwrap().outcome, Outcome::Refunded);
    }
}
