//! Answers that a bank, a hub or a screen has given stand through a lost disk, and its work through a lost call.

use vatkeep_sdk::Code;
use vatkeep_settlement::Screening;
use vatkeep_testkit::admin::Command;

use crate::{requests::request, *};

fn ids(page: Page<Payment, String>) -> Vec<String> {
    page.rows.into_iter().map(|it| it.id).collect()
}

#[test]
fn a_queue_comes_back_in_its_order() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.queue("old", "bo@south", 1100, 0);
    let backups = scheme.back_up(NORTH);
    for (id, priority) in [("first", 0), ("second", 0), ("cancelled", 0), ("urgent", 9)] {
        assert_eq!(scheme.queue(id, "bo@south", 1100, priority), "queued");
    }
    scheme.banks[0].cancel(1, "cancelled").wait().unwrap();
    for _ in 0..2 {
        scheme.restore(&backups);
        assert_eq!(
            ids(scheme.banks[0].queued(1, None, None).wait().unwrap()),
            ["urgent", "old", "first", "second"]
        );
    }
    scheme.pay(2, "funds", "ann@north", 100);
    assert_eq!(scheme.fates(["urgent", "old", "cancelled"]), ["committed", "queued", "refunded cancelled"]);
}

#[test]
fn a_backup_at_any_step_of_queueing_loses_nothing_and_repeats_nothing() {
    for steps in 0..24 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
        let paying = scheme.banks[0].pay(Order { queue, ..order("x", "bo@south", 1100) });
        (0..steps).for_each(|_| _ = world.step());
        let backups = scheme.back_up(NORTH);
        assert_eq!(fate(paying.wait()), "queued");
        scheme.restore(&backups);
        assert_eq!(ids(scheme.banks[0].queued(1, None, None).wait().unwrap()), ["x"], "{steps}");
    }
}

#[test]
fn without_its_directory_a_bank_pays_but_calls_nothing_queued_or_refused() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.queue("earlier", "bo@south", 1100, 0);
    world.cut(scheme.kernels[0], scheme.directory);
    scheme.pay(0, "plain", "bo@south", 1);
    // A restore would lose the order, and so never give the notice that `queued` has its payer wait for.
    assert_eq!(scheme.queue("funded", "bo@south", 1, 9), "committed");
    assert_eq!(scheme.fates(["funded"]), ["committed"]);
    assert_eq!(scheme.queue("short", "bo@south", 1100, 0), "later: unavailable");
    assert_eq!(scheme.fates(["earlier", "short"]), ["queued", "later: unavailable"]);
    scheme.refuse_norths_queue();
    assert_eq!(scheme.fates(["earlier"]), ["later: unavailable"]);
    assert!(scheme.banks[0].follow(None, None).wait().is_err());
    world.heal();
    assert_eq!(scheme.fates(["earlier", "short"]), ["refused not_allowed"; 2]);
}

impl Scheme<'_> {
    fn refuse_norths_queue(&self) {
        self.centre.hub.expel("north").wait().unwrap();
        let [north, _, west] = self.centre.tellers;
        let legs = vec![Leg::new(west, 2, -OPENING), Leg::new(north, 1, OPENING)];
        self.centre.escrow.settle(Settlement::new("funds", legs)).wait().unwrap();
    }

    fn cancel_calls(&self, kernel: Kernel, method: &str) {
        let calls = self.world.suspended_calls(kernel);
        let calls = Vec::from_iter(calls.into_iter().filter(|it| it.label.contains(method)));
        assert!(!calls.is_empty());
        for call in calls {
            self.world.admin(kernel, Command::CancelCall { id: call.id }).unwrap();
        }
    }
}

#[test]
fn a_refused_payment_stays_refused_unless_it_is_given_again() {
    for is_given_again in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.queue("x", "bo@south", 1100, 0);
        let backups = scheme.back_up(NORTH);
        scheme.refuse_norths_queue();
        assert_eq!(scheme.fates(["x"]), ["refused not_allowed"]);
        scheme.centre.hub.admit("north", scheme.kernels[0].address_of("bank")).wait().unwrap();
        if is_given_again {
            assert_eq!(scheme.queue("x", "bo@south", 9000, 0), "queued");
        }
        scheme.restore(&backups);
        assert_eq!(scheme.fates(["x"]), [if is_given_again { "queued" } else { "refused not_allowed" }]);
        assert_eq!(scheme.balances(), [2000, 1000, 1000]);
    }
}

#[test]
fn a_refund_reopens_nothing_though_the_directory_never_heard_of_it() {
    for is_cut in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.queue("bounced", "bo@south", 1100, 0);
        scheme.banks[1].request(request("fee", 10, scheme.in_an_hour())).wait().unwrap();
        world.advance(A_WHILE);
        let backups = scheme.back_up(NORTH);
        scheme.ledgers[1].freeze(1, None).wait().unwrap();
        if is_cut {
            world.cut(scheme.kernels[0], scheme.directory);
        }
        scheme.pay(2, "in", "ann@north", 100);
        assert_eq!(scheme.fates(["bounced"]), ["refunded frozen"]);
        assert_eq!(fate(scheme.banks[0].accept(1, "request~south~fee").wait()), "refunded frozen");
        scheme.pay(0, "out", "cy@west", 100);
        world.restore(scheme.kernels[0], &backups[0].1);
        world.heal();
        let expected = if is_cut { "refunded refunded_before" } else { "refunded frozen" };
        assert_eq!(scheme.fates(["bounced", "request~south~fee"]), [expected; 2]);
        scheme.queue("rent", "cy@west", 10, 0);
        assert_eq!(scheme.fates(["rent"]), ["committed"]);
    }
}

#[test]
fn a_restored_payee_keeps_its_requests_and_tells_of_their_ends() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ([payer, payee, _], backups, expires) = (scheme.banks, scheme.back_up(SOUTH), scheme.in_an_hour());
    let ask = |id, payer: &str| {
        let asking = payee.request(Request { payer: payer.into(), ..request(id, 10, expires) });
        asking.wait().map_or_else(code, |it| format!("{:?}", it.state))
    };
    assert_eq!(
        [ask("a", "ann@north"), ask("b", "ann@north"), ask("c", "al@north")],
        ["Open", "Open", "error: no_alias"]
    );
    scheme.restore(&backups);
    assert_eq!([ask("a", "cy@west"), ask("c", "cy@west")], ["error: id_used", "Open"]);
    payer.accept(1, "request~south~a").wait().unwrap();
    payer.decline(1, "request~south~b").wait().unwrap();
    world.advance(A_WHILE);
    let told = payee.follow(None, None).wait().unwrap().rows.into_iter().map(|it| it.request.unwrap().state);
    assert_eq!(Vec::from_iter(told), [RequestState::Paid, RequestState::Declined]);
}

#[test]
fn an_agreement_outlasts_a_restore() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let Centre { escrow, tellers: [north, south, _], .. } = scheme.centre;
    let screen = world.deploy::<Screen>(scheme.kernels[1], "screen", screen::run, ());
    let (hook, debits) = (scheme.kernels[1].address_of("screen"), Accounts(Vec::new()));
    scheme.ledgers[1].screen(Screening { hook, credits: Accounts::all(), debits }).wait().unwrap();
    let (backups, until) = (scheme.back_up(SOUTH), scheme.in_an_hour());
    let agree = |id, amount, until| {
        screen
            .agree(id, vec![Agreed { ledger: None, currency: Some("EUR".into()), account: 1, amount }], until)
            .wait()
    };
    let terms = |id| Settlement::new(id, vec![Leg::new(north, 1, -5), Leg::new(south, 1, 5)]);
    agree("x", 5, until).unwrap();
    scheme.restore(&backups);
    assert!(agree("x", 6, until).unwrap_err().message().contains("other terms"));
    assert_eq!(escrow.settle(terms("x")).wait().unwrap().code, None);
}

#[test]
fn a_bank_that_is_deployed_again_has_its_queue_and_skips_no_notice() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    scheme.queue("old", "bo@south", 1, 0);
    world.advance(A_WHILE);
    scheme.queue("waiting", "bo@south", 5000, 0);
    let cursor = scheme.banks[0].follow(None, None).wait().unwrap().next;
    assert_eq!(scheme.banks[1].follow(&cursor, None).wait().map_err(code), Err("error: bad_cursor".into()));
    world.admin(scheme.kernels[0], Command::Terminate { vat: "bank".into() }).unwrap();
    assert_eq!(scheme.banks[0].address().wait().unwrap_err().code(), Some(Code::VatTerminated));
    scheme.banks[0] = world.deploy(scheme.kernels[0], "bank", bank::run, (scheme.ledgers[0].reference(),));
    scheme.queue("new", "bo@south", 1, 9);
    assert_eq!(scheme.fates(["old", "waiting", "new"]), ["committed", "queued", "committed"]);
    let told = scheme.banks[0].follow(cursor, None).wait().unwrap().rows;
    assert_eq!(Vec::from_iter(told.into_iter().map(|it| it.payment.unwrap().id)), ["old", "new"]);
}

#[test]
fn a_hub_that_finds_outcomes_pruned_says_so() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let Centre { kernel, escrow, .. } = scheme.centre;
    scheme.pay(0, "x", "bo@south", 700);
    scheme.prune_escrow();
    world.admin(kernel, Command::Terminate { vat: "hub".into() }).unwrap();
    let hub = world.deploy::<Hub>(kernel, "hub", hub::run, (escrow.reference(),));
    hub.close_window(1).wait().unwrap();
    assert!(format!("{:?}", world.status(kernel)).contains("missed_outcomes"));
}

#[test]
fn work_goes_on_after_a_cancel_or_an_upgrade() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (north, centre) = (scheme.kernels[0], scheme.centre.kernel);
    scheme.queue("x", "bo@south", 1100, 0);
    let count = |kernel| {
        world.advance(Duration::from_secs(1));
        world
            .suspended_calls(kernel)
            .iter()
            .filter(|it| ["work", "step"].iter().any(|end| it.label.contains(end)))
            .count()
    };
    assert_eq!([count(north), count(centre)], [2, 1]);
    for (kernel, method) in [(north, "step"), (north, "work"), (centre, "work")] {
        scheme.cancel_calls(kernel, method);
    }
    assert_eq!([count(north), count(centre)], [2, 1]);
    world.upgrade(north, "bank", bank::run, ()).unwrap();
    world.upgrade(centre, "hub", hub::run, ()).unwrap();
    assert_eq!([count(north), count(centre)], [2, 1]);
    scheme.pay(2, "funds", "ann@north", 100);
    assert_eq!(scheme.fates(["x"]), ["committed"]);
    assert_eq!(scheme.centre.hub.close_window(1).wait().unwrap().positions.len(), 3);
}

#[test]
fn a_restored_bank_does_not_call_a_refunded_payment_unknown() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
    assert_eq!(fate(bank.pay(order("x", "bo@south", 5000)).wait()), "refunded insufficient_funds");
    scheme.restore(&backups);
    assert_eq!(bank.payment(1, "x", None).wait().map_err(code), Err("error: refunded_before".into()));
    assert_eq!(bank.payment(1, "y", None).wait(), Ok(None));
}

#[test]
fn an_agreement_that_one_ledger_refuses_is_kept_by_no_other() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let kernel = scheme.kernels[1];
    let screen = world.deploy::<Screen>(kernel, "screen", screen::run, ());
    world.deploy::<Ledger>(kernel, "unscreened", vatkeep_settlement::ledger::run, ());
    let (hook, debits) = (kernel.address_of("screen"), Accounts(Vec::new()));
    scheme.ledgers[1].screen(Screening { hook, credits: Accounts::all(), debits }).wait().unwrap();
    let leg = |vat| Agreed { ledger: Some(kernel.address_of(vat)), currency: None, account: 1, amount: 5 };
    let agree = |legs: Vec<_>| screen.agree("x", legs, scheme.in_an_hour()).wait();
    let refusal = agree(vec![leg("EUR"), leg("unscreened")]).unwrap_err();
    assert!(refusal.message().contains("another hook"), "{refusal}");
    agree(vec![leg("EUR")]).unwrap();
}

#[test]
fn a_restored_bank_calls_no_refunded_payment_refused_and_cancels_none_as_unknown() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    bank.pay(Order { queue, ..order_to("rent", "suoth", 1, 5) }).wait().unwrap();
    assert!(scheme.fates(["rent"])[0].starts_with("refused"));
    for id in ["rent", "fee"] {
        assert_eq!(fate(bank.pay(order(id, "bo@south", 5000)).wait()), "refunded insufficient_funds");
    }
    scheme.restore(&backups);
    assert_eq!(scheme.fates(["rent", "fee"]), ["error: refunded_before"; 2]);
    assert_eq!(["rent", "fee"].map(|id| fate(bank.cancel(1, id).wait())), ["error: refunded_before"; 2]);
}
