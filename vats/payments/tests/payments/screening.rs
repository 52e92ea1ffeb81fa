use vatkeep_questions::{Questions, QuestionsCalls, Worker, WorkerCalls};
use vatkeep_settlement::{Cause, Screening, escrow::WaitUntil};

use crate::*;

impl<'w> Scheme<'w> {
    /// The second bank puts each payment to its first account to the worker that this returns.
    pub fn screen_credits(&self) -> Remote<'w, Worker> {
        let questions =
            self.world.deploy::<Questions>(self.kernels[1], "questions", vatkeep_questions::run, ());
        self.world.deploy::<Screen>(
            self.kernels[1],
            "screen",
            screen::run,
            (questions.asker().wait().unwrap(),),
        );
        self.ledgers[1].screen(self.screening(Accounts(Vec::new()))).wait().unwrap();
        self.world.remote(questions.worker().wait().unwrap())
    }

    fn screening(&self, debits: Accounts) -> Screening {
        Screening { hook: self.kernels[1].address_of("screen"), credits: Accounts::range(1, 1), debits }
    }

    fn swap(&self, id: &str, payee: u64) -> Settlement {
        Settlement::new(
            id,
            vec![Leg::new(self.centre.tellers[0], 1, -10), Leg::new(self.centre.tellers[1], payee, 10)],
        )
    }
}

#[test]
fn a_hook_accepts_declines_or_is_silent_and_holds_up_no_other_payment() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let worker = scheme.screen_credits();
    let all = Vec::from_iter((0..30).map(|it| {
        scheme.centre.escrow.settle(scheme.swap(&it.to_string(), if it % 10 == 9 { 1 } else { 2 }))
    }));
    world.run();
    let outcomes = || all.iter().filter_map(|it| Some(it.poll()?.unwrap().code));
    assert_eq!(Vec::from_iter(outcomes()), [None; 27]);

    // Holds that are open still end.
    scheme.ledgers.iter().for_each(|ledger| _ = ledger.freeze(1, None).wait().unwrap());
    let questions = worker.next().wait().unwrap();
    assert!(
        questions[0].text.contains(
            r#""legs":[{"account":1,"amount":10}],"leg_count":2,"payer":{"ledger":"north","account":1}"#
        ),
        "{questions:?}"
    );
    worker.answer(&questions[0], "accept\n").wait().unwrap();
    worker.answer(&questions[1], "on a list").wait().unwrap();
    world.advance(4 * A_WHILE);
    let codes = Vec::from_iter(outcomes().flatten());
    assert!(matches!(codes[..], [Cause::Screened, Cause::Screened | Cause::TimedOut]), "{codes:?}");
    assert_eq!(scheme.balances(), [720, 1010, 1000]);
}

#[test]
fn no_loss_commits_a_payment_that_its_hook_has_not_accepted() {
    for (lost, accepts) in (1..8).flat_map(|lost| [(lost, false), (lost, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let worker = scheme.screen_credits();
        scheme.centre.escrow.settle(Settlement { wait_until: WaitUntil::Decided, ..scheme.swap("x", 1) });
        let question = worker.next().wait().unwrap().remove(0);
        world.run();
        let backups = scheme.back_up(lost);
        if accepts {
            worker.answer(question, "accept").wait().unwrap();
            world.run();
        }
        scheme.restore(&backups);
        world.advance(4 * A_WHILE);
        assert_eq!(
            scheme.balances(),
            if accepts && LOSSES.contains(&lost) { [990, 1010, 1000] } else { [OPENING; 3] },
            "{lost}"
        );
    }
}

#[test]
fn a_ledger_whose_hook_was_lost_declines() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let backups = scheme.back_up(SOUTH);
    scheme.screen_credits();
    scheme.restore(&backups);
    assert_eq!(fate(scheme.banks[0].pay(order("x", "bo@south", 1)).wait()), "refunded screened");
    scheme.ledgers[1].end_screening().wait().unwrap();
    scheme.pay(0, "y", "bo@south", 1);
}

#[test]
fn an_exchange_commits_only_on_the_agreed_terms() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let screen = world.deploy::<Screen>(scheme.kernels[1], "screen", screen::run, ());
    let dollars = [0, 1].map(|it| open_ledger(&world, scheme.directory, scheme.kernels[it], "USD"));
    let [north_usd, south_usd] =
        [0, 1].map(|it| connect(scheme.centre.escrow, &format!("usd{it}"), dollars[it]));
    for ledger in [scheme.ledgers[1], dollars[1]] {
        ledger.screen(scheme.screening(Accounts::range(1, 1))).wait().unwrap();
    }
    let legs = [("EUR", 100), ("USD", -110)].map(|(it, amount)| Agreed {
        ledger: None,
        currency: Some(it.into()),
        account: 1,
        amount,
    });
    let [north, south, _] = scheme.centre.tellers;
    for (id, euros, account) in
        [("unknown", 100, 1), ("cheap", 1, 1), ("elsewhere", 100, 2), ("fair", 100, 1)]
    {
        if id != "unknown" {
            screen.agree(id, legs.to_vec(), scheme.in_an_hour()).wait().unwrap();
        }
        let legs = vec![
            Leg::new(north, 1, -euros),
            Leg::new(south, account, euros),
            Leg::new(south_usd, 1, -110),
            Leg::new(north_usd, 1, 110),
        ];
        assert_eq!(
            scheme.centre.escrow.settle(Settlement::new(id, legs)).wait().unwrap().code.is_none(),
            id == "fair"
        );
    }
    assert_eq!((scheme.balances(), dollars[1].balance(1).wait().unwrap().balance), ([900, 1100, 1000], 890));
}

/// The second bank's own money is in ledgers of its own, which one hook screens.
fn exchange<'w>(
    scheme: &Scheme<'w>,
    screened: &[Remote<'w, Ledger>],
    ledger: Option<String>,
) -> Result<(), Error> {
    let screen = scheme.world.deploy::<Screen>(scheme.kernels[1], "screen", screen::run, ());
    screened.iter().for_each(|it| it.screen(scheme.screening(Accounts::range(1, 1))).wait().unwrap());
    let leg = |ledger: Option<String>, currency: &str, amount| Agreed {
        ledger,
        currency: Some(currency.into()),
        account: 1,
        amount,
    };
    screen.agree("x", vec![leg(ledger, "EUR", 500), leg(None, "USD", -550)], scheme.in_an_hour()).wait()
}

#[test]
fn an_agreed_leg_cannot_be_paid_at_another_ledger_of_its_currency() {
    for (is_named, is_honest) in [(false, false), (true, false), (true, true)] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let own = world.deploy::<Ledger>(scheme.kernels[1], "own", settlement::ledger::run, ("EUR",));
        own.open_accounts(1, 1, 0, None).wait().unwrap();
        let dollars = open_ledger(&world, scheme.directory, scheme.kernels[1], "USD");
        let [euros, usd] =
            [("own", own), ("usd", dollars)].map(|(name, it)| connect(scheme.centre.escrow, name, it));
        let (south, address) = (scheme.centre.tellers[1], scheme.kernels[1].address_of("own"));
        let agreed = exchange(&scheme, &[own, dollars, scheme.ledgers[1]], is_named.then_some(address));
        assert_eq!(agreed.is_ok(), is_named, "{agreed:?}");
        let legs = [
            (south, 2, -500),
            (if is_honest { euros } else { south }, 1, 500),
            (usd, 1, -550),
            (usd, 2, 550),
        ];
        let legs = legs.map(|(ledger, account, amount)| Leg::new(ledger, account, amount)).to_vec();
        let status = scheme.centre.escrow.settle(Settlement::new("x", legs)).wait().unwrap();
        assert_eq!(status.code, (!is_honest).then_some(Cause::Screened));
    }
}

#[test]
fn an_agreement_stands_once_another_ledger_of_its_currency_is_screened() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let dollars = open_ledger(&world, scheme.directory, scheme.kernels[1], "USD");
    let (south, usd) = (scheme.centre.tellers[1], connect(scheme.centre.escrow, "usd", dollars));
    exchange(&scheme, &[dollars, scheme.ledgers[1]], None).unwrap();
    let own = world.deploy::<Ledger>(scheme.kernels[1], "own", settlement::ledger::run, ("EUR",));
    own.screen(scheme.screening(Accounts::range(1, 1))).wait().unwrap();
    world.run();
    let legs = [(south, 2, -500), (south, 1, 500), (usd, 1, -550), (usd, 2, 550)];
    let legs = legs.map(|(ledger, account, amount)| Leg::new(ledger, account, amount)).to_vec();
    assert_eq!(scheme.centre.escrow.settle(Settlement::new("x", legs)).wait().unwrap().code, None);
}

/// Version 0.7 stored its agreements as 0.6 did, and sent the memos that the repeat sends here.
#[test]
fn an_agreement_that_was_stored_with_no_ledger_goes_by_its_memo() {
    let world = crate::left_by_0_6::sandboxed();
    let scheme = Scheme::new(&world);
    let (kernel, until) = (scheme.kernels[1], scheme.in_an_hour());
    let screen = world.deploy::<Screen>(kernel, "screen", &include_bytes!("../0.6.0/screen.wasm")[..], ());
    let legs = vec![Agreed { ledger: None, currency: Some("EUR".into()), account: 1, amount: 10 }];
    screen.agree("x", &legs, until).wait().unwrap();
    world.upgrade(kernel, "screen", vatkeep_vats::SCREEN, ()).unwrap();
    scheme.ledgers[1].screen(scheme.screening(Accounts(Vec::new()))).wait().unwrap();
    screen.agree("x", &legs, until).wait().unwrap();
    let own = world.deploy::<Ledger>(kernel, "own", settlement::ledger::run, ("EUR",));
    own.screen(scheme.screening(Accounts(Vec::new()))).wait().unwrap();
    assert_eq!(scheme.centre.escrow.settle(scheme.swap("x", 1)).wait().unwrap().code, None);
}

#[test]
fn a_screen_answers_no_vat_of_another_kernel() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let worker = scheme.screen_credits();
    scheme.ledgers[0].screen(scheme.screening(Accounts::all())).wait().unwrap();
    let status = scheme.centre.escrow.settle(scheme.swap("x", 2)).wait().unwrap();
    assert!(status.reason.is_some_and(|it| it.contains("only the ledgers of its own kernel")));
    assert!(worker.next().poll().is_none());
}

#[test]
fn a_vote_that_finds_no_room_puts_nothing_in_doubt() {
    let limits =
        vatkeep_testkit::Limits { peer_outbox_entries: 16, vat_overdraft_entries: 4, ..Default::default() };
    let world = World::with_limits(limits);
    let scheme = Scheme::new(&world);
    scheme.screen_credits();
    let all = Vec::from_iter((0..90).map(|it| scheme.centre.escrow.settle(scheme.swap(&it.to_string(), 1))));
    let mut busy = 0;
    for answer in all {
        match answer.wait() {
            Ok(status) => assert_eq!(status.in_doubt, [0; 0]),
            Err(error) => {
                assert_eq!(code(error), "later: busy");
                busy += 1;
            }
        }
    }
    assert!(busy > 0);
}

#[test]
fn an_exchange_may_take_most_of_a_limit() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let dollars = open_ledger(&world, scheme.directory, scheme.kernels[1], "USD");
    let (south, usd) = (scheme.centre.tellers[1], connect(scheme.centre.escrow, "usd", dollars));
    dollars.mandate("hub", Terms { debit: Accounts::all(), credit: None, limit: 1000 }).wait().unwrap();
    exchange(&scheme, &[dollars, scheme.ledgers[1]], None).unwrap();
    let legs = [(south, 2, -500), (south, 1, 500), (usd, 1, -550), (usd, 2, 550)];
    let legs = legs.map(|(ledger, account, amount)| Leg::new(ledger, account, amount)).to_vec();
    assert_eq!(scheme.centre.escrow.settle(Settlement::new("x", legs)).wait().unwrap().code, None);
    assert_eq!(scheme.balances(), [1000, 1500, 1000]);
}

#[test]
fn a_proposal_of_a_thousand_legs_is_asked_about() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ([north, south, _], worker) = (scheme.centre.tellers, scheme.screen_credits());
    let legs = (0..999).map(|_| Leg::new(south, 1, 1)).chain([Leg::new(north, 1, -999)]);
    let settling = scheme.centre.escrow.settle(Settlement::new("x", legs.collect()));
    worker.answer(&worker.next().wait().unwrap()[0], "accept").wait().unwrap();
    assert_eq!(settling.wait().unwrap().code, None);
}

#[test]
fn open_questions_hide_no_later_one() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let worker = scheme.screen_credits();
    for id in 0..1100 {
        scheme.centre.escrow.settle(scheme.swap(&id.to_string(), 1));
        world.run();
    }
    let first = worker.next().wait().unwrap();
    let rest = worker.call::<Vec<vatkeep_questions::Question>>("after", (first[999].number,)).wait().unwrap();
    assert!(rest[99].text.contains(r#""id":"1099""#));
}

#[test]
fn a_screen_that_is_deployed_again_after_a_restore_accepts_what_was_agreed() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let dollars = open_ledger(&world, scheme.directory, scheme.kernels[1], "USD");
    let (south, usd) = (scheme.centre.tellers[1], connect(scheme.centre.escrow, "usd", dollars));
    let backups = scheme.back_up(SOUTH);
    exchange(&scheme, &[dollars, scheme.ledgers[1]], None).unwrap();
    scheme.restore(&backups);
    world.advance(4 * A_WHILE);
    world.deploy::<Screen>(scheme.kernels[1], "screen", screen::run, ());
    let legs = [(south, 2, -500), (south, 1, 500), (usd, 1, -550), (usd, 2, 550)];
    let legs = legs.map(|(ledger, account, amount)| Leg::new(ledger, account, amount)).to_vec();
    assert_eq!(scheme.centre.escrow.settle(Settlement::new("x", legs)).wait().unwrap().code, None);
}
