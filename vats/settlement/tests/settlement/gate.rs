//! What a party may say and do before it has its log and its books, and what its log must have first.

use crate::{beside::*, recovery::*, *};

#[track_caller]
fn assert_unavailable<T: std::fmt::Debug>(answer: Result<T, vatkeep_sdk::Error>) {
    assert_eq!(answer.unwrap_err().data::<Refusal>().map(|it| it.code), Some(Cause::LedgerUnavailable));
}

#[test]
fn no_mandate_is_changed_before_the_log_has_come() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    ledger.revoke_mandate("hub").wait().unwrap();
    ledger.renew_mandate("hub").wait().unwrap();
    world.cut(market.banks[0], market.home);
    restore(&world, &backups);
    let change = ledger.mandate("hub", Terms { limit: 0, ..any_terms() });
    world.run();
    world.heal();
    change.wait().unwrap();
    assert_eq!(ledger.mandates(None, None).wait().unwrap().rows[0].terms.limit, 0);
}

#[test]
fn a_party_that_no_directory_vouches_for_serves_no_reader_and_names_what_to_repeat() {
    let world = World::new();
    let market = Market::native(&world);
    let reader = world.remote(market.escrow.reader().wait().unwrap());
    restore(&world, &back_up(&world, &[market.hub]));
    assert_unavailable(reader.outcomes(None, None, None).wait());
    assert_eq!(reader.follow(None, None, None).wait().unwrap().rows, []);
    ["in their first order", "`split`"].iter().for_each(|it| assert_waits(market.escrow, "directory", it));
    market.escrow.open_without("directory").wait().unwrap();
    assert_eq!(reader.outcomes(None, None, None).wait().unwrap().rows.len(), 1);
}

#[test]
fn a_recovering_party_shows_no_old_balance_and_denies_no_id() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let reader = world.remote(market.ledgers[0].reader().wait().unwrap());
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    let backups = back_up(&world, &[market.hub, market.banks[0]]);
    market.pay("x", 10);
    market.cut_off_the_hub();
    restore(&world, &backups);
    assert_unavailable(reader.balance(1).wait());
    assert_unavailable(reader.summary().wait());
    assert_unavailable(desk.status("x").wait());
    world.heal();
    world.advance(A_WHILE);
    assert_eq!((reader.balance(1).wait().unwrap().balance, desk.status("y").wait()), (990, Ok(None)));
}

#[test]
fn what_was_done_at_a_closed_party_is_replayed_only_in_its_place() {
    let world = World::new();
    let market = Enrolled::new(&world);
    world.cut(market.banks[0], market.home);
    restore(&world, &back_up(&world, &[market.banks[0]]));
    market.ledgers[0].unfreeze(1).wait().unwrap_err();
    let backups = back_up(&world, &[market.banks[0]]);
    world.heal();
    world.advance(A_WHILE);
    market.ledgers[0].freeze(1, None).wait().unwrap();
    restore(&world, &backups);
    assert_eq!(market.ledgers[0].controls(1).wait().unwrap().frozen, Some(Freeze::All));
}

#[test]
fn a_ledger_whose_position_a_shift_took_past_its_limit_opens_by_itself() {
    for sign in [1, -1] {
        let world = World::new();
        let market = Enrolled::new(&world);
        market.ledgers[0].mandate("hub", Terms { limit: 100, ..any_terms() }).wait().unwrap();
        let backups = back_up(&world, &[market.banks[0]]);
        market.pay("in", -90 * sign);
        market.pay("out", 120 * sign);
        market.ledgers[0].shift_position("hub", -90 * sign, Some("wire".to_owned())).wait().unwrap();
        restore(&world, &backups);
        market.assert_nothing_frozen();
    }
}

#[test]
fn money_that_a_restore_puts_back_in_a_closed_account_is_listed_and_can_be_paid_out() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.hub, market.banks[0], market.banks[1]]);
    market.pay("last", OPENING);
    market.ledgers[0].close_account(1).wait().unwrap();
    restore(&world, &backups[1..2]);
    market.assert_nothing_frozen();
    restore(&world, &backups);
    assert_eq!(
        market.ledgers[0].conflicts(None, None).wait().unwrap().rows,
        ["account 1 is closed, but has money"]
    );
    market.pay("last", OPENING);
    assert_eq!(market.settle("more", -1).wait().unwrap().code, Some(Cause::AccountClosed));
}

#[test]
fn an_escrow_that_its_operator_opens_frees_the_holds_whose_terms_are_lost() {
    let world = World::new();
    let (market, others) = (Enrolled::new(&world), world.kernels::<3>());
    let (settlement, ledgers) = wide(&market, &others, 996);
    market.escrow.gone("directory").wait().unwrap();
    let backups = back_up(&world, &[market.hub]);
    market.banks.iter().chain(&others[..2]).for_each(|it| world.cut(market.hub, *it));
    market.escrow.settle(settlement);
    world.run();
    let holds = || ledgers[3].summary().wait().unwrap().open_holds;
    restore(&world, &backups);
    world.heal();
    world.advance(A_WHILE);
    assert!(holds() > 0);
    market.escrow.open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    assert_eq!(holds(), 0);
}

#[test]
fn a_backup_from_within_a_recovery_asks_every_ledger_again() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let first = back_up(&world, &[market.hub, market.banks[1]]);
    let mut second = back_up(&world, &[market.banks[0]]);
    market.pay("x", 10);
    world.cut(market.hub, market.banks[0]);
    restore(&world, &first);
    second.extend(back_up(&world, &[market.hub]));
    world.heal();
    world.advance(A_WHILE);
    restore(&world, &second);
    assert_eq!(market.balances(), [990, 1010]);
}

#[test]
fn no_change_is_answered_before_the_directory_has_it() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let ledger = market.ledgers[0];
    assert!(ledger.shift_position("hub", 5, None).wait().unwrap_err().message().contains("ID"));
    let change = || {
        [
            ledger.open_accounts(9, 1, 50, None).wait().is_ok(),
            ledger.shift_position("hub", 5, Some("wire".to_owned())).wait().is_ok(),
            ledger.mandate("new", any_terms()).wait().is_ok(),
            ledger.renew_mandate("new").wait().is_ok(),
            ledger.keep_for(1 << 40).wait().is_ok(),
            market.escrow.keep_for(1 << 40).wait().is_ok(),
        ]
    };
    world.crash(market.home);
    assert_eq!(change(), [false; 6]);
    world.restart(market.home);
    world.advance(A_WHILE);
    assert_eq!(change(), [true; 6]);
    assert_eq!(ledger.mandates(None, None).wait().unwrap().rows[0].net, 5);
}

#[test]
fn a_ledger_takes_no_book_before_a_late_enrol_has_given_back_its_mandates() {
    let world = World::new();
    let market = Market::native(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    let market = Enrolled::of(market);
    market.escrow.connect("east", ledger.mandate("wider", any_terms()).wait().unwrap()).wait().unwrap();
    market.pay("x", 400);
    let before = ledger.mandates(None, None).wait();
    restore(&world, &backups);
    market.enrol(ledger, None);
    world.advance(A_WHILE);
    assert_eq!(ledger.mandates(None, None).wait(), before);
    market.assert_nothing_frozen();
}

#[test]
fn a_rebuilt_ledger_opens_only_in_the_currency_of_the_lost_one() {
    for (lost, given) in
        [(Some("EUR"), None), (Some("EUR"), Some("EUR")), (Some("EUR"), Some("USD")), (None, Some("USD"))]
    {
        let world = World::new();
        let (market, [bank]) = (Enrolled::new(&world), world.kernels());
        let ledger = world.deploy::<Ledger>(bank, "ledger", ledger::run, (lost,));
        market.enrol(ledger, None);
        market.escrow.connect("south", ledger.mandate("hub", any_terms()).wait().unwrap()).wait().unwrap();
        let key = ledger.recovery_key().wait().unwrap();
        world.wipe(bank);
        let heir = world.deploy::<Ledger>(bank, "ledger", ledger::run, (given,));
        market.enrol(heir, Some(&key));
        world.advance(A_WHILE);
        match (lost, given) {
            (None, _) => assert_waits(heir, &market.hub.address_of("escrow"), "no currency"),
            (_, Some("USD")) => assert_waits(heir, "directory", "a ledger in EUR"),
            _ => assert_eq!(
                (recovery(heir).open, heir.summary().wait().unwrap().currency.as_deref()),
                (true, lost)
            ),
        }
    }
}

#[test]
fn an_escrow_that_says_it_has_recovered_takes_a_payment_at_once() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (kernel, backup) = back_up(&world, &[market.hub]).remove(0);
    market.pay("x", 10);
    world.restore(kernel, &backup);
    let waits = || world.status(kernel).alarms.iter().any(|it| it.name == "waits_for");
    for is_waiting in [false, true] {
        while waits() == is_waiting {
            if !world.step() {
                world.advance(std::time::Duration::from_millis(1));
            }
        }
    }
    // Whatever it has yet to hear from its ledgers is slow to come.
    market.cut_off_the_hub();
    assert_eq!(recovery(market.escrow).waits_for, []);
    let settling = market.settle("y", 10);
    world.run();
    world.heal();
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
}
