//! Calls that are open on the modules of version 0.6, when each of its vats is upgraded.

use std::{collections::BTreeSet, sync::LazyLock};

use vatkeep_questions::{Questions, QuestionsCalls, Worker, WorkerCalls};
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::Any;
use vatkeep_settlement::Screening;
use vatkeep_testkit::Pending;
use vatkeep_vats as built;

use crate::*;

/// The places that version 0.6 may be unable to read. No call that stays on its code reads them after a wait.
const UNREAD: [&str; 7] = [
    "Bank.maps.sent.",
    "Courier.v1.task.",
    // No record is given it.
    "Escrow.maps.records.v1.code.unknown",
    "History.maps.lines.",
    "Ledger.maps.statement.",
    "Notices.maps.rows.",
    "Screen.maps.agreements.",
];

/// A vat's module of version 0.6, and today's.
fn modules(vat: &str) -> [&'static [u8]; 2] {
    match vat {
        "arbiter" => [include_bytes!("../../../settlement/tests/0.6.0/arbiter.wasm"), built::ARBITER],
        "directory" => [include_bytes!("../../../settlement/tests/0.6.0/directory.wasm"), built::DIRECTORY],
        "escrow" => [include_bytes!("../../../settlement/tests/0.6.0/escrow.wasm"), built::ESCROW],
        "ledger" => [include_bytes!("../../../settlement/tests/0.6.0/ledger.wasm"), built::LEDGER],
        "bank" => [include_bytes!("../0.6.0/bank.wasm"), built::BANK],
        "hub" => [include_bytes!("../0.6.0/hub.wasm"), built::HUB],
        "questions" => [include_bytes!("../0.6.0/questions.wasm"), built::QUESTIONS],
        "screen" => [include_bytes!("../0.6.0/screen.wasm"), built::SCREEN],
        other => panic!("there is no `{other}`"),
    }
}

pub fn sandboxed() -> World {
    static COMPILER: LazyLock<Compiler> = LazyLock::new(|| Compiler::new(None).unwrap());
    World::new().with_vm(|| Box::new(Sandbox::new(COMPILER.clone())))
}

/// The second bank puts each payment to its third account to the worker.
struct Old<'w> {
    scheme: Scheme<'w>,
    arbiter: Remote<'w, Any>,
    worker: Remote<'w, Worker>,
}

impl<'w> Old<'w> {
    fn new(world: &'w World) -> Self {
        let (old, [directory, kernel], kernels) = (|vat| modules(vat)[0], world.kernels(), world.kernels());
        world.deploy::<Any>(directory, "directory", old("directory"), ());
        let escrow = world.deploy::<Escrow>(kernel, "escrow", old("escrow"), ());
        escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
        let hub = world.deploy::<Hub>(kernel, "hub", old("hub"), (escrow.reference(),));
        let ledgers = kernels.map(|it| world.deploy::<Ledger>(it, "ledger", old("ledger"), ("EUR",)));
        let banks = [0, 1, 2].map(|it| {
            ledgers[it].enrol(directory.address_of("directory"), None).wait().unwrap();
            ledgers[it].open_accounts(1, 4, OPENING, None).wait().unwrap();
            let bank = world.deploy::<Bank>(kernels[it], "bank", old("bank"), (ledgers[it].reference(),));
            bank.set_aliases(vec![alias(HOLDERS[it].0, 1, HOLDERS[it].1)]).wait().unwrap();
            hub.admit(NAMES[it], kernels[it].address_of("bank")).wait().unwrap();
            bank.join(kernel.address_of("hub")).wait().unwrap();
            bank
        });
        let tellers = [0, 1, 2].map(|it| connect(escrow, NAMES[it], ledgers[it]));
        let questions = world.deploy::<Questions>(kernels[1], "questions", old("questions"), ());
        world.deploy::<Any>(kernels[1], "screen", old("screen"), (questions.asker().wait().unwrap(),));
        let (hook, credits) = (kernels[1].address_of("screen"), Accounts::range(3, 3));
        ledgers[1].screen(Screening { hook, credits, debits: Accounts(Vec::new()) }).wait().unwrap();
        let centre = Centre { kernel, escrow, hub, tellers };
        Self {
            scheme: Scheme { world, directory, kernels, ledgers, banks, centre },
            arbiter: world.deploy(kernels[2], "arbiter", old("arbiter"), (escrow.desk().wait().unwrap(),)),
            worker: world.remote(questions.worker().wait().unwrap()),
        }
    }

    fn kernels(&self) -> [Kernel; 5] {
        let [north, south, west] = self.scheme.kernels;
        [north, south, west, self.scheme.centre.kernel, self.scheme.directory]
    }

    fn open_calls(&self) -> Vec<vatkeep_testkit::admin::CallInfo> {
        self.kernels().into_iter().flat_map(|it| self.scheme.world.suspended_calls(it)).collect()
    }

    fn upgrade(&self) {
        self.upgrade_from(0);
    }

    fn upgrade_from(&self, first: usize) {
        let vats =
            ["ledger bank", "ledger bank screen questions", "ledger bank arbiter", "escrow hub", "directory"];
        for (kernel, vats) in self.kernels().into_iter().zip(vats).skip(first) {
            vats.split(' ').for_each(|it| self.scheme.world.upgrade(kernel, it, modules(it)[1], ()).unwrap());
        }
    }

    /// Each can be repeated.
    fn call_everything(&self, until: Time) -> Vec<Pending<'w, Any>> {
        let Scheme { banks, ledgers, centre: Centre { escrow, hub, tellers, .. }, .. } = self.scheme;
        let legs = |payee| vec![Leg::new(tellers[0], 1, -1), Leg::new(tellers[1], payee, 1)];
        let queue = Some(Queueing { deadline: until, priority: 0 });
        vec![
            banks[2].call("follow", ()),
            escrow.call("settle", (Settlement::new("plain", legs(1)),)),
            escrow.call("settle", (Settlement::new("screened", legs(3)),)),
            escrow.call("connect", ("spare", ledgers[2].reference())),
            escrow.call("pay_by_name", (true,)),
            ledgers[0].call("freeze", (4,)),
            ledgers[0].call("mandate", ("spare", Terms { debit: Accounts::all(), credit: None, limit: 1 })),
            ledgers[0].call("end_screening", ()),
            banks[0].call("pay", (order("paid", "bo@south", 1),)),
            banks[0].call("pay", (Order { queue, ..order("queued", "bo@south", 1) },)),
            banks[0].call("accept", (1, "request~south~yes")),
            banks[0].call("decline", (1, "request~south~no")),
            banks[0].call("set_aliases", (vec![alias("al", 2, "Al")],)),
            banks[0].call("check_payee", ("cy@west",)),
            banks[0].call("statement", (1,)),
            banks[0].call("window", ()),
            banks[1].call("request", (requests::request("open", 1, until),)),
            banks[1]
                .call("return_payment", (Return { payment: "x".into(), account: 1, ..Return::default() },)),
            hub.call("close_window", (1,)),
        ]
    }

    fn split_off(&self, annex: Remote<'w, Ledger>) {
        connect(self.scheme.centre.escrow, "annex", annex);
        self.scheme.centre.escrow.split("north", vec![(100, "annex".to_owned())]).wait().unwrap();
    }

    /// The first bank pays from a split-off account, and is then restored and upgraded.
    fn pay_from_an_annex_and_forget_it(&self) -> (Remote<'w, Ledger>, Order) {
        let (scheme, [kernel]) = (&self.scheme, self.scheme.world.kernels());
        let annex = open_ledger(scheme.world, scheme.directory, kernel, "EUR");
        annex.open_accounts(100, 1, OPENING, None).wait().unwrap();
        self.split_off(annex);
        let (backups, rent) = (scheme.back_up(NORTH), Order { account: 100, ..order_to("x", "south", 1, 5) });
        assert_eq!(fate(scheme.banks[0].pay(&rent).wait()), "committed");
        scheme.restore(&backups);
        self.upgrade();
        (annex, rent)
    }

    fn accept_for_a_while(&self) {
        for _ in 0..10 {
            let questions = self.worker.next();
            self.scheme.world.advance(A_WHILE / 10);
            for question in questions.poll().into_iter().flatten().flatten() {
                self.worker.answer(question, "accept");
            }
        }
    }
}

/// Upgrades every vat while one kernel is cut off. Returns the calls that were open, and the places that those cannot read.
fn upgrade_without(absent: usize, restored: Option<usize>) -> [Vec<String>; 2] {
    let world = sandboxed();
    let old = Old::new(&world);
    let (scheme, kernels, until) = (&old.scheme, old.kernels(), old.scheme.in_an_hour());
    scheme.pay(0, "x", "bo@south", 10);
    for id in ["yes", "no"] {
        scheme.banks[1].request(requests::request(id, 1, until)).wait().unwrap();
    }
    let mut calls = Vec::<Pending<Any>>::new();
    for party in [scheme.ledgers[1].call::<Ref>("reader", ()), scheme.centre.escrow.call("reader", ())] {
        let reader = world.remote(party.wait().unwrap());
        let page: settlement::Page<Any, settlement::Cursor> = reader.call("follow", ()).wait().unwrap();
        calls.push(reader.call("follow", (page.next,)));
    }
    let legs = [(0, -1), (1, 1)].map(|(it, amount)| Leg::new(scheme.centre.tellers[it], 2, amount));
    calls.push(old.arbiter.call("open", ("deal", legs.to_vec())));
    while !old.open_calls().iter().any(|it| it.label.contains("seek")) {
        assert!(world.step());
    }
    kernels.iter().filter(|it| **it != kernels[absent]).for_each(|it| world.cut(*it, kernels[absent]));
    restored.inspect(|it| world.restore(kernels[*it], &world.backup(kernels[*it])));
    calls.extend(old.call_everything(until));
    calls.push(old.arbiter.call("open", ("another", legs.to_vec())));
    world.run();
    let open = old.open_calls().into_iter().map(|it| it.label).collect();
    old.upgrade();
    world.heal();
    let check = |calls: Vec<Pending<Any>>, is_first: bool| {
        old.accept_for_a_while();
        for (nth, error) in calls.into_iter().map(|it| it.wait().err()).enumerate() {
            let is_cut_off = error.as_ref().is_some_and(|it| it.message().contains("the directory lacks it"));
            assert!(
                error.is_none() || is_first && (is_cut_off || restored.is_some()),
                "{absent}, {restored:?}: call {nth} got {error:?}"
            );
        }
    };
    check(calls, true);
    check(old.call_everything(until), false);
    assert_eq!(Vec::from_iter(old.open_calls().into_iter().filter(|it| it.trapped.is_some())), []);
    assert_eq!(scheme.balances(), [OPENING - 5, OPENING + 4, OPENING]);
    [
        open,
        world
            .logs()
            .iter()
            .filter_map(|it| Some(it.split_once("open calls cannot read `")?.1.split_once('`')?.0.to_owned()))
            .collect(),
    ]
}

#[test]
fn lines_that_0_6_filed_under_a_fast_clocks_time_count_at_their_own() {
    let world = sandboxed();
    let old = Old::new(&world);
    let (scheme, mut times) = (&old.scheme, Vec::new());
    let mut pay = |hours: i64| {
        world.advance(HOUR);
        world.skew_clock(scheme.kernels[0], hours * HOUR.as_millis() as i64);
        scheme.pay(0, &times.len().to_string(), "bo@south", 1);
        world.skew_clock(scheme.kernels[0], 0);
        world.advance(A_WHILE);
        times.push(world.now());
    };
    [0, 700, 0, 0, 800, 0].into_iter().for_each(&mut pay);
    old.upgrade();
    pay(0);

    let bank = scheme.banks[0];
    let paid = times.iter().map(|time| OPENING - bank.balance_at(1, time).wait().unwrap());
    assert_eq!(Vec::from_iter(paid), [1, 1, 3, 4, 4, 6, 7]);
    let ids = |period| {
        let lines = bank.statement(1, period, None, None).wait().unwrap().rows;
        String::from_iter(lines.into_iter().filter_map(|it| it.id))
    };
    assert_eq!(ids(None), "0123456");
    assert_eq!(ids(Some(Period { since: Some(times[1]), before: Some(times[5]) })), "235");
    assert_eq!(fate(bank.payment(1, "3", None).wait().map(Option::unwrap)), "committed");
}

#[test]
fn every_open_call_outlasts_the_upgrade() {
    let (mut open, mut unreadable) = (BTreeSet::new(), BTreeSet::new());
    let restores = [(4, Some(0)), (3, Some(0)), (4, Some(3)), (0, Some(3)), (0, Some(4))];
    for (absent, restored) in (0..5).map(|it| (it, None)).chain(restores) {
        let [calls, places] = upgrade_without(absent, restored);
        open.extend(calls);
        unreadable.extend(places);
    }
    for call in
        ["Door.vote", "Agent.seek", "Agent.ask", "Agent.consult", "Hook.screen", "Arbiter.", "call_roll"]
    {
        assert!(open.iter().any(|it| it.contains(call)), "{call} is not among {open:?}");
    }
    unreadable.retain(|place| !UNREAD.iter().any(|it| place.starts_with(it)));
    assert_eq!(unreadable, BTreeSet::new(), "0.6 cannot read these; store what is new in a map");
}

#[test]
fn a_payment_within_one_kernel_that_0_6_was_screening_gets_a_witness() {
    let world = sandboxed();
    let old = Old::new(&world);
    let Scheme { directory, kernels, ledgers, .. } = old.scheme;
    let escrow = world.deploy::<Escrow>(kernels[1], "escrow", modules("escrow")[0], ());
    escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
    let [_, own] = [0, 1].map(|it| connect(escrow, NAMES[it], ledgers[it]));
    let paying = escrow.settle(Settlement::new("x", vec![Leg::new(own, 1, -10), Leg::new(own, 3, 10)]));
    let question = old.worker.next().wait().unwrap().remove(0);
    world.upgrade(kernels[1], "escrow", built::ESCROW, ()).unwrap();
    let backups = old.scheme.back_up(SOUTH);
    old.worker.answer(question, "accept");
    assert_eq!(paying.wait().unwrap().outcome, settlement::Outcome::Committed);
    old.scheme.restore(&backups);
    assert_eq!(old.scheme.balances()[1], OPENING - 10);
}

#[test]
fn a_follow_that_0_6_began_shows_a_request_that_has_failed() {
    let world = sandboxed();
    let old = Old::new(&world);
    let [payer, payee, _] = old.scheme.banks;
    payee.request(requests::request("x", 1, old.scheme.in_an_hour())).wait().unwrap();
    old.scheme.ledgers[1].freeze(1, None).wait().unwrap();
    let following = payee.follow(None, None);
    world.run();
    old.upgrade();
    assert_eq!(fate(payer.accept(1, "request~south~x").wait()), "refunded frozen");
    let notice = following.wait().unwrap().rows.remove(0);
    assert_eq!(notice.request.unwrap().state, RequestState::Failed);
}

#[test]
fn a_prompt_that_0_6_began_ends_its_request() {
    let world = sandboxed();
    let old = Old::new(&world);
    let [payer, payee, _] = old.scheme.banks;
    payee.request(requests::request("x", 1, old.scheme.in_an_hour())).wait().unwrap();
    payer.decline(1, "request~south~x");
    while old.open_calls().iter().all(|it| it.label != "Counter.prompt") {
        assert!(world.step());
    }
    old.upgrade();
    let following = payee.follow(None, None);
    world.run();
    let notice = following.poll().unwrap().unwrap().rows.remove(0);
    assert_eq!(notice.request.unwrap().state, RequestState::Declined);
}

#[test]
fn a_paid_request_that_0_6_had_lost_in_a_restore_can_be_repeated() {
    let world = sandboxed();
    let old = Old::new(&world);
    let ([payer, payee, _], backups) = (old.scheme.banks, old.scheme.back_up(SOUTH));
    let request = requests::request("x", 1, old.scheme.in_an_hour());
    payee.request(&request).wait().unwrap();
    assert_eq!(fate(payer.accept(1, "request~south~x").wait()), "committed");
    old.scheme.restore(&backups);
    world.upgrade(old.scheme.kernels[1], "bank", bank::run, ()).unwrap();
    let other = Request { payer: "cy@west".into(), ..request.clone() };
    assert_eq!(code(payee.request(other).wait().unwrap_err()), "error: id_used");
    assert_eq!(payee.request(request).wait().map(|it| it.state).map_err(code), Ok(RequestState::Paid));
}

#[test]
fn such_a_request_is_called_paid_once_its_line_is_pruned() {
    let world = sandboxed();
    let old = Old::new(&world);
    let ([payer, payee, _], backups) = (old.scheme.banks, old.scheme.back_up(SOUTH));
    let request = requests::request("x", 1, old.scheme.in_an_hour());
    payee.request(&request).wait().unwrap();
    assert_eq!(fate(payer.accept(1, "request~south~x").wait()), "committed");
    old.scheme.restore(&backups);
    old.scheme.prune_bank(1);
    world.upgrade(old.scheme.kernels[1], "bank", bank::run, ()).unwrap();
    assert_eq!(code(payee.request(request).wait().unwrap_err()), "error: paid_before");
}

#[test]
fn a_request_whose_alias_moved_under_0_6_can_be_repeated() {
    let world = sandboxed();
    let old = Old::new(&world);
    let ([payer, payee, _], request) = (old.scheme.banks, requests::request("x", 1, old.scheme.in_an_hour()));
    payee.request(&request).wait().unwrap();
    payer.set_aliases(vec![alias("ann", 2, "Ann Archer")]).wait().unwrap();
    old.upgrade();
    assert_eq!(payee.request(&request).wait().map(|it| it.state).map_err(code), Ok(RequestState::Open));
    payer.decline(1, "request~south~x").wait().unwrap();
    assert_eq!(payee.request(request).wait().unwrap().state, RequestState::Declined);
}

/// A payroll's row waits for its screening through the upgrade, and is then sent under another spelling.
fn respell_a_row_of_0_6(is_restored: bool) {
    let world = sandboxed();
    let old = Old::new(&world);
    let [payer, payee, _] = old.scheme.banks;
    payee.set_aliases(vec![alias("di", 3, "Di")]).wait().unwrap();
    let backup = world.backup(old.scheme.kernels[0]);
    payer.pay(order("march/000000000000000a", "di@south", 300));
    old.worker.next().wait().unwrap();
    if is_restored {
        world.restore(old.scheme.kernels[0], &backup);
    }
    world.upgrade(old.scheme.kernels[0], "ledger", built::LEDGER, ()).unwrap();
    world.upgrade(old.scheme.kernels[0], "bank", bank::run, ()).unwrap();
    old.upgrade_from(1);
    world.advance(Duration::from_secs(2));
    payer.pay_row(order_to("march/000000000000000b", "south", 3, 300), None);
    world.advance(Duration::from_secs(1));
    for question in old.worker.next().wait().unwrap() {
        old.worker.answer(question, "accept").wait().unwrap();
    }
    world.run();
    let paid = old.scheme.ledgers[1].balance(3).wait().unwrap().balance - OPENING;
    assert_eq!(paid, 300, "the payee got {paid}");
}

#[test]
fn a_pending_row_of_0_6_is_not_paid_again_under_another_spelling() {
    respell_a_row_of_0_6(false);
}

#[test]
fn a_pending_row_of_0_6_is_not_paid_again_after_a_restore() {
    respell_a_row_of_0_6(true);
}

#[test]
fn an_upgrade_at_any_step_of_a_row_pays_its_payee_once() {
    for steps in (1..40).step_by(3) {
        let world = sandboxed();
        let old = Old::new(&world);
        let (kernel, payer) = (old.scheme.kernels[0], old.scheme.banks[0]);
        old.upgrade_from(1);
        world.upgrade(kernel, "ledger", built::LEDGER, ()).unwrap();
        world.run();
        payer.pay(old.scheme.row_of_0_6(order("", "bo@south", 300)));
        (0..steps).for_each(|_| _ = world.step());
        world.cut(old.scheme.kernels[1], old.scheme.centre.kernel);
        world.run();
        world.upgrade(kernel, "bank", built::BANK, ()).unwrap();
        let respelt = order_to("march/000000000000000b", "south", 1, 300);
        let first = payer.pay_row(&respelt, None);
        world.run();
        world.heal();
        world.advance(A_WHILE);
        let first = fate(first.wait());
        assert!(matches!(&*first, "committed" | "later: under_way"), "{steps}: {first}");
        assert_eq!(fate(payer.pay_row(respelt, None).wait()), "committed", "{steps}");
        assert_eq!(old.scheme.balances(), [700, 1300, 1000], "{steps}");
    }
}

#[test]
fn what_0_6_took_after_a_backup_outlasts_a_restore_after_the_upgrade() {
    let world = sandboxed();
    let old = Old::new(&world);
    let (scheme, bank, backups) = (&old.scheme, old.scheme.banks[0], old.scheme.back_up(NORTH));
    let upgrade = || {
        world.upgrade(scheme.kernels[0], "ledger", built::LEDGER, ()).unwrap();
        world.upgrade(scheme.kernels[0], "bank", built::BANK, ()).unwrap();
        world.advance(A_WHILE);
    };
    for nth in 0..120 {
        assert_eq!(scheme.queue(&format!("x{nth}"), "bo@south", 5000, 0), "queued");
    }
    let request = Request { payer: "cy@west".into(), ..requests::request("r", 1, scheme.in_an_hour()) };
    bank.request(&request).wait().unwrap();
    assert_eq!(
        fate(bank.pay(order_to("march/000000000000000a", "south", 9, 1)).wait()),
        "refunded no_account"
    );
    let queue =
        || Vec::from_iter(bank.queued(1, None, Some(200)).wait().unwrap().rows.into_iter().map(|it| it.id));
    let before = queue();
    old.upgrade_from(1);
    upgrade();
    scheme.restore(&backups);
    upgrade();
    let other = bank.request(Request { payer: "bo@south".into(), ..request }).wait().err().map(code);
    assert_eq!(
        (bank.payroll_payers("march").wait().unwrap(), other.as_deref(), queue()),
        (vec![1], Some("error: id_used"), before)
    );
}

#[test]
fn a_name_that_has_passed_to_another_ledger_hides_no_row_of_0_6() {
    let world = sandboxed();
    let mut old = Old::new(&world);
    connect(old.scheme.centre.escrow, "branch", old.scheme.ledgers[2]);
    old.scheme.banks[0].pay(order_to("march/000000000000000a", "branch", 1, 300)).wait().unwrap();
    world.advance(A_WHILE);
    old.upgrade();
    // Another ledger's account of the same number is another payee.
    let other = order_to("march/000000000000000c", "south", 1, 1);
    assert_eq!(fate(old.scheme.banks[0].pay_row(other, None).wait()), "committed");
    payrolls::respell_at_a_hub_with_another_branch(&mut old.scheme);
}

#[test]
fn what_0_6_declined_or_cancelled_stays_ended_after_restores() {
    let world = sandboxed();
    let old = Old::new(&world);
    let (scheme, [payer, payee, _]) = (&old.scheme, old.scheme.banks);
    assert_eq!(scheme.queue("q", "bo@south", 5000, 0), "queued");
    let backups = [scheme.back_up(NORTH), scheme.back_up(SOUTH)];
    let request = requests::request("x", 1, scheme.in_an_hour());
    payee.request(&request).wait().unwrap();
    payer.decline(1, "request~south~x").wait().unwrap();
    assert_eq!(fate(payer.cancel(1, "q").wait()), "refunded cancelled");
    world.run();
    old.upgrade();
    world.advance(A_WHILE);
    for backup in &backups {
        scheme.restore(backup);
        old.upgrade();
        world.advance(A_WHILE);
    }
    let other = Request { payer: "cy@west".into(), ..request.clone() };
    assert_eq!(payee.request(other).wait().err().map(code).as_deref(), Some("error: id_used"));
    assert_eq!(payee.request(request).wait().unwrap().state, RequestState::Declined);
    assert_eq!(fate(payer.decline(1, "request~south~x").wait()), "refunded request_declined");
    assert_eq!(fate(payer.cancel(1, "q").wait()), "refunded cancelled");
}

#[test]
fn what_0_6_paid_from_a_split_off_account_is_called_paid_at_a_spare_hub() {
    assert_eq!(repeat_a_split_off_accounts_order_at_a_spare_hub(true, 5), ["committed"; 2]);
}

#[test]
fn a_spare_hub_with_no_mandate_does_not_disown_what_0_6_paid_from_a_split_off_account() {
    assert_eq!(repeat_a_split_off_accounts_order_at_a_spare_hub(false, 5), ["later: ledger_unavailable"; 2]);
}

#[test]
fn a_split_off_accounts_paid_id_is_not_queued_on_other_terms() {
    assert_eq!(repeat_a_split_off_accounts_order_at_a_spare_hub(true, 6), ["error: paid_before"; 2]);
}

/// Returns the answers to the order, as one for the queue, and then to its cancellation.
fn repeat_a_split_off_accounts_order_at_a_spare_hub(has_mandate: bool, amount: i64) -> [String; 2] {
    let world = sandboxed();
    let mut old = Old::new(&world);
    let (bank, (annex, rent)) = (old.scheme.banks[0], old.pay_from_an_annex_and_forget_it());
    old.scheme.move_to_a_spare_hub();
    old.split_off(annex);
    if has_mandate {
        assert_eq!(fate(bank.pay(Order { amount: 6, ..rent.clone() }).wait()), "error: paid_before");
    } else {
        annex.revoke_mandate("hub").wait().unwrap();
    }
    let queue = Some(Queueing { deadline: old.scheme.in_an_hour(), priority: 0 });
    let queued = fate(bank.pay(Order { queue, amount, ..rent }).wait());
    world.advance(A_WHILE);
    let said = fate(bank.cancel(100, "x").wait());
    assert_eq!(annex.balance(100).wait().unwrap().balance, OPENING - 5);
    [queued, said]
}

#[test]
fn a_window_that_a_restore_of_0_6_misfiled_does_not_list_the_wrong_payments() {
    for skew_ms in [0, -5000] {
        let world = sandboxed();
        let old = Old::new(&world);
        let (scheme, Centre { hub, kernel, .. }) = (&old.scheme, old.scheme.centre);
        let backups = scheme.back_up(HUB);
        (0..120).for_each(|nth| scheme.pay(0, &format!("early{nth}"), "bo@south", 1));
        let window = hub.close_window(1).wait().unwrap();
        world.skew_clock(kernel, skew_ms);
        scheme.pay(0, "late", "bo@south", 700);
        scheme.restore(&backups);
        old.upgrade();
        world.advance(A_WHILE);
        let listed = scheme.banks[1].window_payments(1, None, Some(1000)).wait().map(|it| it.rows.len());
        let placed = hub.window_of("late", None).wait();
        let unknown = "error: not_known".to_owned();
        let expected =
            if skew_ms == 0 { (Ok(120), Ok(Some(2))) } else { (Err(unknown.clone()), Err(unknown)) };
        assert_eq!((listed.map_err(code), placed.map_err(code)), expected);
        assert_eq!(hub.window(Some(1)).wait(), Ok(window));
        assert_eq!(hub.close_window(2).wait().unwrap().positions[1].net, 700);
    }
}

#[test]
fn a_spare_hub_that_lacks_a_split_does_not_disown_what_0_6_paid_from_there() {
    let world = sandboxed();
    let mut old = Old::new(&world);
    let (bank, (annex, rent)) = (old.scheme.banks[0], old.pay_from_an_annex_and_forget_it());
    // The only escrow that the ledger has had knows every split.
    assert_eq!(fate(bank.pay(Order { account: 9, ..rent.clone() }).wait()), "error: no_account");
    old.scheme.move_to_a_spare_hub();
    assert_eq!([bank.pay(&rent), bank.cancel(100, "x")].map(|it| fate(it.wait())), ["later: unavailable"; 2]);
    old.split_off(annex);
    assert_eq!(fate(bank.pay(rent).wait()), "committed");
    assert_eq!(annex.balance(100).wait().unwrap().balance, OPENING - 5);
}

#[test]
fn a_name_that_passed_to_another_ledger_under_0_6_takes_no_paid_row_along() {
    for is_pruned in [false, true] {
        let world = sandboxed();
        let old = Old::new(&world);
        let (scheme, [kernel]) = (&old.scheme, world.kernels());
        let (bank, row) = (scheme.banks[0], scheme.row_of_0_6(order_to("", "branch", 1, 300)));
        connect(scheme.centre.escrow, "branch", scheme.ledgers[2]);
        assert_eq!(fate(bank.pay(&row).wait()), "committed");
        let escrow = world.deploy::<Escrow>(kernel, "escrow", modules("escrow")[0], ());
        escrow.enrol(scheme.directory.address_of("directory"), None).wait().unwrap();
        let hub = world.deploy::<Hub>(kernel, "hub", modules("hub")[0], (escrow.reference(),));
        connect(escrow, "north", scheme.ledgers[0]);
        connect(escrow, "branch", scheme.ledgers[1]);
        hub.admit("north", bank.address().wait().unwrap()).wait().unwrap();
        bank.join(kernel.address_of("hub")).wait().unwrap();
        world.advance(A_WHILE);
        old.upgrade();
        ["escrow", "hub"].iter().for_each(|it| world.upgrade(kernel, it, modules(it)[1], ()).unwrap());
        if is_pruned {
            let neighbour = order_to("march/000000000000000c", "branch", 2, 5);
            assert_eq!(fate(bank.pay_row(neighbour, None).wait()), "committed");
            scheme.prune_bank(0);
        }
        assert_eq!(fate(bank.pay_row(&row, None).wait()), "error: no_bank");
        assert_eq!(bank.paid_rows(1, vec![row.id]).wait().unwrap(), [None]);
    }
}
