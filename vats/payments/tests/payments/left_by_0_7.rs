//! Banks and hubs of version 0.7, beside today's and through their upgrade.

use vatkeep_vats as built;

use crate::{left_by_0_6::sandboxed, requests::request, *};

pub const BANK: &[u8] = include_bytes!("../0.7.0/bank.wasm");
const LEDGER: &[u8] = include_bytes!("../../../../lab/comparison/0.7.0/ledger.wasm");
pub const ESCROW: &[u8] = include_bytes!("../../../../lab/comparison/0.7.0/escrow.wasm");
pub const HUB_MODULE: &[u8] = include_bytes!("../0.7.0/hub.wasm");

/// Its banks and its hub run version 0.7.
pub fn old_scheme(world: &World) -> Scheme<'_> {
    old_scheme_with(world, settlement::escrow::run)
}

fn old_scheme_with(world: &World, escrow: impl vatkeep_testkit::Program) -> Scheme<'_> {
    let ([directory, kernel], kernels) = (world.kernels(), world.kernels());
    world.deploy::<settlement::Directory>(directory, "directory", settlement::directory::run, ());
    let escrow = world.deploy::<Escrow>(kernel, "escrow", escrow, ());
    escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
    let hub = world.deploy::<Hub>(kernel, "hub", HUB_MODULE, (escrow.reference(),));
    let ledgers = kernels.map(|it| open_ledger(world, directory, it, "EUR"));
    let banks = [0, 1, 2].map(|it| {
        let bank = world.deploy::<Bank>(kernels[it], "bank", BANK, (ledgers[it].reference(),));
        bank.set_aliases(vec![alias(HOLDERS[it].0, 1, HOLDERS[it].1)]).wait().unwrap();
        hub.admit(NAMES[it], kernels[it].address_of("bank")).wait().unwrap();
        bank.join(kernel.address_of("hub")).wait().unwrap();
        bank
    });
    let tellers = [0, 1, 2].map(|it| connect(escrow, NAMES[it], ledgers[it]));
    Scheme { world, directory, kernels, ledgers, banks, centre: Centre { kernel, escrow, hub, tellers } }
}

pub fn upgrade(scheme: &Scheme, bits: usize) {
    for kernel in scheme.some_kernels(bits) {
        let (vat, module) =
            if kernel == scheme.centre.kernel { ("hub", built::HUB) } else { ("bank", built::BANK) };
        scheme.world.upgrade(kernel, vat, module, ()).unwrap();
    }
}

#[test]
fn open_work_outlasts_the_upgrade_of_any_of_the_vats() {
    for upgraded in 1..8 {
        let world = sandboxed();
        let scheme = old_scheme(&world);
        let ([north, south, _], expires) = (scheme.banks, scheme.in_an_hour());
        let row = |id| Order { may_wait: true, ..order_to(id, "south", 1, 10) };
        assert_eq!(scheme.queue("queued", "cy@west", 2000, 0), "queued");
        world.cut(scheme.centre.kernel, scheme.kernels[1]);
        let payments = [
            north.pay(order("plain", "bo@south", 1)),
            north.pay(scheme.row_of_0_6(row(""))),
            north.pay_row(row("april/000000000000000a"), None),
        ];
        let (asking, closing) =
            (south.request(request("x", 100, expires)), scheme.centre.hub.close_window(1));
        let loading = north.set_aliases(vec![alias("al", 2, "Al")]);
        (0..3).for_each(|_| _ = world.step());
        upgrade(&scheme, upgraded);
        world.run();
        world.heal();
        let [plain, taken_over, by_pay_row] = payments.map(|it| fate(it.wait()));
        assert_eq!([plain, by_pay_row], ["committed"; 2], "{upgraded}");
        assert!(matches!(&*taken_over, "committed" | "later: unavailable"), "{upgraded}: {taken_over}");
        world.run();
        assert_eq!(fate(north.pay_row(scheme.row_of_0_6(row("")), None).wait()), "committed");
        assert_eq!(asking.wait().unwrap().state, RequestState::Open);
        assert!(closing.wait().is_ok() && loading.wait().is_ok());
        assert_eq!(fate(north.accept(1, "request~south~x").wait()), "committed");
        assert_eq!(
            fate(north.pay(Order { account: 9, ..order("x", "bo@south", 1) }).wait()),
            "error: no_account"
        );
        assert_eq!(scheme.queue("behind", "bo@south", 5, 0), "queued");
        scheme.pay(1, "funds", "ann@north", 1121);
        assert_eq!(scheme.fates(["queued", "behind"]), ["committed", "queued"], "{upgraded}");
        assert_eq!(scheme.balances(), [0, 0, 3000]);
        let calls = scheme.some_kernels(7).into_iter().flat_map(|it| world.suspended_calls(it));
        assert_eq!(Vec::from_iter(calls.filter(|it| it.trapped.is_some())), []);
    }
}

#[test]
fn payments_that_come_together_end_alike_beside_any_vat_of_0_7() {
    for upgraded in (1..8).step_by(2).chain([HUB]) {
        let world = sandboxed();
        let scheme = if upgraded == 7 { old_scheme_with(&world, ESCROW) } else { old_scheme(&world) };
        upgrade(&scheme, upgraded);
        scheme.end_medley(scheme.begin_medley());
    }
}

#[test]
fn look_alikes_that_0_7_gave_to_two_accounts_can_be_loaded_again_among_a_thousand() {
    let world = sandboxed();
    let scheme = old_scheme(&world);
    let mut rows = vec![alias("weiß", 1, "First"), alias("weiss", 2, "Second")];
    scheme.banks[1].set_aliases(&rows).wait().unwrap();
    upgrade(&scheme, 7);
    rows.extend((2..1000).map(|nth| alias(&format!("{} {nth}", "Straße".repeat(19)), nth, &"N".repeat(140))));
    scheme.banks[1].set_aliases(&rows).wait().unwrap();
    let move_on = |row: &Alias| moved(Alias { account: row.account + 1, ..row.clone() }, row.account);
    scheme.banks[1].set_aliases(Vec::from_iter(rows[2..].iter().map(move_on))).wait().unwrap();
    let paid = ["weiß", "weiss"].map(|it| scheme.banks[0].pay(order(it, &format!("{it}@south"), 1)).wait());
    assert_eq!(paid.map(fate), ["error: no_alias"; 2]);
}

/// An account, a time, and its balance then.
type Given = (u64, Time, i64);

/// Version 0.7 restores a bank whose accounts 8 and 9 have paid through two escrows, and is then upgraded.
/// Returns the bank, its ledger, and each balance that it gave before that.
fn restore_under_0_7(world: &World, prunes: bool) -> (Remote<'_, Bank>, Remote<'_, Ledger>, Vec<Given>) {
    let (mut scheme, [kernel]) = (Scheme::new(world), world.kernels());
    let ledger = world.deploy::<Ledger>(kernel, "ledger", LEDGER, ("EUR",));
    ledger.enrol(scheme.directory.address_of("directory"), None).wait().unwrap();
    ledger.open_accounts(8, 2, 0, None).wait().unwrap();
    let bank = world.deploy::<Bank>(kernel, "bank", BANK, (ledger.reference(),));
    let first = scheme.centre;
    scheme.move_to_a_spare_hub();
    let centres = [first, scheme.centre].map(|it| (it, connect(it.escrow, "east", ledger)));
    let legs = vec![
        Leg::new(centres[0].1, 8, 0),
        Leg::new(first.tellers[1], 1, -1),
        Leg::new(first.tellers[1], 2, 1),
    ];
    assert!(first.escrow.settle(Settlement::new("kept", legs)).wait().unwrap().applied);
    let (backup, mut given) = (world.backup(kernel), Vec::new());
    // Whichever book comes first, it has a debit whose funds are in the other.
    for (centre, account, amount) in [(0, 8, 500), (1, 8, -500), (1, 9, 400), (0, 9, -400), (0, 8, 7)] {
        let (Centre { escrow, tellers, .. }, own) = centres[centre];
        let legs = vec![Leg::new(own, account, amount), Leg::new(tellers[1], 1, -amount)];
        assert!(escrow.settle(Settlement::new(given.len().to_string(), legs)).wait().unwrap().applied);
        world.advance(A_WHILE);
        given.push((account, world.now(), bank.balance_at(account, world.now()).wait().unwrap()));
        world.advance(A_WHILE);
    }
    scheme.restore(&[(kernel, backup)]);
    assert!(
        given.iter().all(|&(account, time, balance)| bank.balance_at(account, time).wait() == Ok(balance))
    );
    if prunes {
        world.advance(A_WHILE);
        prune(ledger);
    }
    world.upgrade(kernel, "ledger", built::LEDGER, ()).unwrap();
    world.upgrade(kernel, "bank", built::BANK, ()).unwrap();
    (bank, ledger, given)
}

#[test]
fn an_upgrade_changes_no_past_balance_among_the_lines_that_0_7_put_back() {
    let world = sandboxed();
    let (bank, _, given) = restore_under_0_7(&world, false);
    let balances = given.iter().map(|&(account, time, _)| bank.balance_at(account, time).wait().unwrap());
    assert_eq!(Vec::from_iter(balances), [500, 0, 400, 0, 7]);
}

#[test]
fn a_line_that_0_7_put_back_has_no_balance_in_the_banks_statement_whoever_has_pruned_it() {
    for (is_pruned_by_0_7, is_pruned_later) in [(false, false), (true, false), (false, true)] {
        let world = sandboxed();
        let (bank, ledger, _) = restore_under_0_7(&world, is_pruned_by_0_7);
        if is_pruned_later {
            prune(ledger);
        }
        let balances = [8, 9].map(|account| {
            let lines = bank.statement(account, None, None, None).wait().unwrap().rows;
            Vec::from_iter(lines.iter().map(|it| it.balance))
        });
        assert_eq!(balances, [vec![Some(0), Some(0), None, None, None], vec![Some(0), None, None]]);
    }
}

fn prune(ledger: Remote<'_, Ledger>) {
    let last = ledger.statement(None, None).wait().unwrap().next.unwrap();
    assert!(ledger.prune(last).wait().unwrap().done);
}

fn upgrade_the_centre(scheme: &Scheme) {
    scheme.world.upgrade(scheme.centre.kernel, "escrow", built::ESCROW, ()).unwrap();
    upgrade(scheme, HUB);
    scheme.world.advance(A_WHILE);
}

fn nets(scheme: &Scheme) -> Vec<(String, i128)> {
    let positions = scheme.centre.hub.window(None).wait().unwrap().positions;
    positions.into_iter().map(|it| (it.ledger, it.net)).collect()
}

#[test]
fn what_0_7_counted_at_a_split_off_ledgers_member_is_moved_once_both_vats_are_upgraded() {
    let world = sandboxed();
    let scheme = old_scheme_with(&world, ESCROW);
    crate::splits::split_north(&scheme);
    (0..60).for_each(|nth| scheme.pay(1, &format!("rent {nth}"), "di@north", 2));
    scheme.pay(1, "gas", "ann@north", 7);
    upgrade(&scheme, HUB);
    scheme.pay(1, "late", "di@north", 5);
    let hub = scheme.centre.hub;
    assert_eq!(hub.close_window(1).wait().map_err(code), Err("later: unavailable".into()));
    upgrade_the_centre(&scheme);
    assert_eq!(nets(&scheme), [("annex".into(), 125), ("north".into(), 7), ("south".into(), -132)]);
    hub.close_window(1).wait().unwrap();
    let listed = scheme.banks[0].window_payments(1, None, None).wait().unwrap().rows;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| (&it.id[..], it.amount))), [("gas", 7)]);
}

#[test]
fn a_hub_that_recovers_on_0_7_nets_a_split_off_ledgers_legs_at_that_ledger_once_upgraded() {
    for closed in 0..3 {
        let world = sandboxed();
        let scheme = old_scheme_with(&world, ESCROW);
        crate::splits::split_north(&scheme);
        let backups = scheme.back_up(HUB);
        upgrade_the_centre(&scheme);
        for window in 1..=closed {
            scheme.pay(1, &format!("in {window}"), "di@north", 30);
            scheme.centre.hub.close_window(window).wait().unwrap();
        }
        scheme.pay(1, "rent", "di@north", 500);
        let before = nets(&scheme);
        assert_eq!(before[0], ("annex".into(), 500));
        scheme.restore(&backups);
        // Version 0.7 cannot read the whole log, so the escrow recovers only after its upgrade.
        assert!(scheme.centre.hub.window(None).wait().is_err(), "0.7 has counted again");
        upgrade_the_centre(&scheme);
        world.advance(A_WHILE);
        assert_eq!(nets(&scheme), before, "a leg counts at another ledger, with {closed} closed");
    }
}

#[test]
fn a_window_that_0_7_closed_stands_and_the_next_carries_its_split_off_legs_once_if_it_was_counted_again() {
    for is_restored in [false, true] {
        let world = sandboxed();
        let scheme = old_scheme_with(&world, ESCROW);
        crate::splits::split_north(&scheme);
        let (Centre { kernel, hub, .. }, backups) = (scheme.centre, scheme.back_up(HUB));
        scheme.pay(1, "gas", "di@north", 30);
        let closed = hub.close_window(1).wait().unwrap();
        if is_restored {
            world.restore(kernel, &backups[0].1);
        }
        // A hub of 0.7 counts it again, by the names of today's escrow.
        world.upgrade(kernel, "escrow", built::ESCROW, ()).unwrap();
        world.advance(A_WHILE);
        scheme.pay(1, "rent", "di@north", 500);
        upgrade(&scheme, HUB);
        world.advance(A_WHILE);
        let carried = if is_restored { 30 } else { 0 };
        let mut expected =
            vec![("annex".into(), 500 + carried), ("north".into(), -carried), ("south".into(), -500)];
        expected.retain(|it| it.1 != 0);
        assert_eq!(nets(&scheme), expected);
        assert_eq!(hub.window(Some(1)).wait().unwrap(), closed);
    }
}

#[test]
fn lines_and_payments_from_either_side_of_the_upgrade_are_listed_returned_and_pruned_as_one() {
    let world = sandboxed();
    let scheme = old_scheme(&world);
    let ([north, south, _], hub, ids) = (scheme.banks, scheme.centre.hub, ["before", "just after", "later"]);
    scheme.pay(0, ids[0], "bo@south", 1);
    upgrade(&scheme, NORTH | SOUTH | HUB);
    scheme.pay(0, ids[1], "bo@south", 2);
    world.advance(HOUR);
    scheme.pay(0, ids[2], "bo@south", 4);
    hub.close_window(1).wait().unwrap();

    let first = south.statement(1, None, None, Some(3)).wait().unwrap();
    let lines = [first.rows, south.statement(1, None, first.next, None).wait().unwrap().rows].concat();
    assert!(lines.iter().map(|it| it.amount).eq([OPENING, 1, 2, 4]), "{lines:?}");
    assert_eq!(south.balance_at(1, Time(lines[3].at.unwrap().0 - 1)).wait(), Ok(OPENING + 3));
    assert!(north.window_payments(1, None, None).wait().unwrap().rows.iter().map(|it| &it.id).eq(ids));
    for id in ids {
        assert_eq!(hub.window_of(id, None).wait(), Ok(Some(1)));
        let terms = Return { payment: id.into(), account: 1, ..Return::default() };
        assert_eq!(fate(south.return_payment(terms).wait()), "committed");
    }
    assert_eq!(south.statement(1, None, None, None).wait().unwrap().rows.len(), 7);
    scheme.prune_bank(1);
    while !hub.prune(1).wait().unwrap() {}
    assert_eq!(south.statement(1, None, None, None).wait().unwrap().rows, []);
    assert_eq!(
        ids.map(|id| hub.window_of(id, None).wait().map_err(code)),
        ids.map(|_| Err("error: too_old".into()))
    );
}

#[test]
fn a_pinned_reader_comes_back_at_the_upgrade_unless_it_was_revoked_or_the_log_was_skipped() {
    for is_skipped in [false, true] {
        let world = sandboxed();
        let scheme = old_scheme_with(&world, ESCROW);
        crate::accounts::check_pinned_readers(&scheme, is_skipped, || {
            world.upgrade(scheme.centre.kernel, "escrow", built::ESCROW, ()).unwrap();
            upgrade(&scheme, NORTH | HUB);
        });
    }
}

#[test]
fn a_request_that_0_7_opened_is_not_shown_as_expired_once_it_is_paid_and_pruned() {
    let world = sandboxed();
    let mut scheme = old_scheme(&world);
    scheme.keep_for_an_hour();
    let fee = request(&crate::queues::dated(&world, 200), 7, world.now() + HOUR / 6);
    scheme.banks[1].request(&fee).wait().unwrap();
    upgrade(&scheme, 7);
    world.upgrade(scheme.kernels[2], "bank", built::BANK, ()).unwrap();
    let id = crate::requests::full(&fee.id);
    assert_eq!(fate(scheme.banks[0].accept(1, &id).wait()), "committed");
    scheme.rows_after(6);

    let north = scheme.kernels[0];
    world.admin(north, vatkeep_testkit::admin::Command::Terminate { vat: "bank".into() }).unwrap();
    scheme.banks[0] = world.deploy(north, "bank", built::BANK, (scheme.ledgers[0].reference(),));
    world.advance(HOUR);
    let shown = scheme.banks[0].payment(1, &id, None).wait().map(|it| it.map(|it| it.outcome)).map_err(code);
    assert!(shown == Ok(Some(Outcome::Committed)) || shown == Err("error: paid_before".into()), "{shown:?}");
}
