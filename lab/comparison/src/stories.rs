//! Draws a script: short stories, after each of which the network is whole and quiet.

use std::time::Duration;

use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::script::{Step::*, *};

const STORIES: u64 = 24;
const MOMENT: Duration = Duration::from_secs(5);
const RECOVERY: Duration = Duration::from_secs(40);
/// No story's faults last so long.
const PATIENT_MS: u64 = 400_000;
const ESCROWS: [Vat; 2] = [Vat::Escrow, Vat::Spare];
/// One on each kernel that has money.
const PARTIES: [Vat; 4] = [Vat::Escrow, Vat::Ledger(0), Vat::Ledger(1), Vat::Ledger(2)];

struct Author {
    random: Rng,
    steps: Vec<Step>,
    story: u64,
    ids: u64,
    /// Every call that may move money.
    sent: Vec<Call>,
}

pub fn script(seed: u64) -> Vec<Step> {
    let mut author = Author { random: Rng::with_seed(seed), steps: vec![], story: 0, ids: 0, sent: vec![] };
    author.steps.extend(PARTIES.into_iter().chain([Vat::Directory]).map(BackUp).chain([End]));
    let stories: [fn(&mut Author); 12] = [
        Author::one_by_one,
        Author::one_by_one,
        Author::burst,
        Author::run_on_an_account,
        Author::controls,
        Author::repeats,
        Author::cut,
        Author::deal,
        Author::ordinary_payments,
        Author::fault_under_load,
        Author::restore,
        Author::upkeep,
    ];
    for story in 1..=STORIES {
        author.story = story;
        author.pick(&stories)(&mut author);
        author.steps.push(End);
    }
    author.steps
}

fn call(to: Vat, method: &'static str, args: Json) -> Call {
    Call { to, method, args }
}

fn leg(bank: usize, account: u64, amount: i64) -> Json {
    json!({"ledger": {"$teller": bank}, "account": account, "amount": amount})
}

impl Author {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())]
    }

    fn bank(&mut self) -> usize {
        self.random.usize(..BANKS.len())
    }

    fn now_ms(&self) -> u64 {
        EPOCH_MS + self.story * STORY.as_millis() as u64
    }

    /// Half are dated.
    fn id(&mut self) -> String {
        self.ids += 1;
        let (now, number) = (self.now_ms(), self.ids);
        match self.random.bool() {
            true => format!("{:08x}-{:04x}-7000-8000-{number:012x}", now >> 16, now & 0xffff),
            false => format!("pay-{number}"),
        }
    }

    fn remember(&mut self, call: Call) -> Call {
        self.sent.push(call.clone());
        call
    }

    fn ask(&mut self, to: Vat, method: &'static str, args: Json) {
        self.steps.push(Ask(call(to, method, args)));
    }

    /// The payer's account differs from every payee's.
    fn terms(&mut self, payer: u64, payees: &[u64], amount: i64) -> Json {
        let from = self.bank();
        let mut legs = vec![leg(from, payer, -amount * payees.len() as i64)];
        for &payee in payees {
            let bank = self.bank();
            let is_payer = (bank, payee) == (from, payer);
            legs.push(leg((bank + usize::from(is_payer)) % BANKS.len(), payee, amount));
        }
        self.random.shuffle(&mut legs);
        let reference = self.random.bool().then(|| format!("invoice {}", self.ids));
        let id_per_payer = self.random.u8(..4) == 0;
        json!({"id": self.id(), "legs": legs, "reference": reference, "id_per_payer": id_per_payer})
    }

    fn sure_terms(&mut self, timeout_ms: u64) -> Json {
        let (payer, amount) = (self.pick(&AMPLE), self.random.i64(1..50));
        let payees = self.pick(&[&AMPLE[..1], &AMPLE[1..], &AMPLE[..]]);
        let mut terms = self.terms(payer, payees, amount);
        terms["timeout_ms"] = timeout_ms.into();
        terms
    }

    fn settle(&mut self, terms: Json) -> Call {
        let escrow = self.pick(&ESCROWS);
        self.remember(call(escrow, "settle", json!([terms])))
    }

    /// It commits whatever else is going on.
    fn sure_payment(&mut self) -> Call {
        if self.random.u8(..4) == 0 {
            let (payee, amount) = (self.pick(&AMPLE[1..]), self.random.i64(1..50));
            return self.pay(AMPLE[0], payee, amount, json!({}));
        }
        let terms = self.sure_terms(PATIENT_MS);
        self.settle(terms)
    }

    /// It has at most one cause to fail, since the first to be heard is the one that is told.
    fn any_terms(&mut self) -> Json {
        let (ample, scarce) = (self.pick(&AMPLE), self.pick(&SCARCE));
        let (payer, payee) = self.pick(&[
            (ample, scarce),
            (scarce, ample),
            (scarce, ample),
            (ample, SCREENED),
            (ample, MISSING),
            (MISSING, ample),
        ]);
        let amount = self.random.i64(1..SCARCE_FUNDS);
        let mut terms = self.terms(payer, &[payee], amount);
        match self.random.u8(..12) {
            0 => terms["may_wait"] = true.into(),
            1 => terms["legs"][0]["amount"] = 7_777.into(),
            2 => terms["legs"][1]["currency"] = "USD".into(),
            3 => terms = self.terms(AMPLE[0], &AMPLE[1..], SPARE_LIMIT + SPARE_LIMIT / 2),
            _ => {}
        }
        terms
    }

    fn pay(&mut self, account: u64, payee: u64, amount: i64, mut order: Json) -> Call {
        let (from, to) = (self.bank(), BANKS[self.bank()]);
        order["to"] = match self.random.bool() {
            true => format!("holder{payee}@{to}").into(),
            false => json!({"ledger": to, "account": payee}),
        };
        (order["id"], order["account"], order["amount"]) = (self.id().into(), account.into(), amount.into());
        self.remember(call(Vat::Bank(from), "pay", json!([order])))
    }

    fn file(&mut self, payees: &[u64]) -> (Vat, String) {
        let item = |author: &mut Self| json!([author.bank(), author.pick(payees), author.random.i64(1..50)]);
        let items = Vec::from_iter((0..self.random.u32(1..40)).map(|_| item(self)));
        let ledgers = Vec::from_iter((0..BANKS.len()).map(|bank| json!({"$teller": bank})));
        let payer = json!({"ledger": ledgers[self.bank()], "account": AMPLE[0]});
        self.ids += 1;
        let (escrow, id) = (self.pick(&ESCROWS), format!("file-{}", self.ids));
        let file =
            json!({"id": id, "payer": payer, "ledgers": ledgers, "items": items, "timeout_ms": PATIENT_MS});
        self.ask(escrow, "submit_file", json!([file]));
        (escrow, id)
    }

    fn one_by_one(&mut self) {
        for _ in 0..6 {
            let terms = self.any_terms();
            let (id, settling) = (terms["id"].clone(), self.settle(terms));
            self.steps.push(Ask(settling.clone()));
            self.ask(settling.to, "status", json!([id]));
        }
    }

    /// Bad items are among good ones.
    fn burst(&mut self) {
        let (escrow, file) = self.file(&[AMPLE[1], AMPLE[1], SCREENED, MISSING]);
        for _ in 0..self.random.u32(2..60) {
            let (payer, payee, amount) = self.pick(&[
                (AMPLE[0], SCREENED, 10),
                (AMPLE[0], SCREENED, 11),
                (AMPLE[0], MISSING, 10),
                (MISSING, AMPLE[0], 10),
                (AMPLE[0], AMPLE[1], 0),
            ]);
            let call = if self.random.bool() {
                self.sure_payment()
            } else {
                let terms = self.terms(payer, &[payee], amount);
                self.settle(terms)
            };
            self.steps.push(Send(call));
        }
        self.steps.extend([Collect, Pass(RECOVERY)]);
        self.ask(escrow, "file", json!([file]));
        self.ask(escrow, "file_outcomes", json!([file]));
    }

    /// One client's calls take an account's funds in the order sent.
    fn run_on_an_account(&mut self) {
        let (escrow, from, payer) = (self.pick(&ESCROWS), self.bank(), self.pick(&SCARCE));
        for _ in 0..12 {
            let amount = self.random.i64(1..SCARCE_FUNDS / 3);
            let legs = [leg(from, payer, -amount), leg(self.bank(), AMPLE[0], amount)];
            let settling = call(escrow, "settle", json!([{"id": self.id(), "legs": legs}]));
            self.sent.push(settling.clone());
            self.steps.push(Send(settling));
        }
        self.steps.push(Collect);
    }

    fn controls(&mut self) {
        for _ in 0..3 {
            let (ledger, account) = (Vat::Ledger(self.bank()), self.pick(&SCARCE));
            match self.random.u8(..3) {
                0 => {
                    let what = self.pick(&["all", "debits", "credits"]);
                    self.ask(ledger, "freeze", json!([account, what]));
                }
                1 => self.ask(ledger, "unfreeze", json!([account])),
                _ => self.ask(ledger, "limit_account", json!([account, {"payment": 150, "day": 400}])),
            }
        }
        self.one_by_one();
    }

    /// At either escrow, and some on other terms.
    fn repeats(&mut self) {
        for _ in 0..self.sent.len().min(10) {
            let mut repeat = self.sent[self.random.usize(..self.sent.len())].clone();
            let legs = repeat.args[0].get_mut("legs").and_then(Json::as_array_mut);
            if let Some(legs) = legs {
                repeat.to = self.pick(&ESCROWS);
                let factor = self.pick(&[1, 1, 1, 2]);
                for leg in legs {
                    leg["amount"] = leg["amount"].as_i64().map(|amount| amount * factor).into();
                }
            }
            self.steps.push(Ask(repeat));
        }
    }

    /// Some time out behind it, and others do not need the link.
    fn cut(&mut self) {
        let (escrow, ledger) = (self.pick(&ESCROWS), Vat::Ledger(self.random.usize(1..BANKS.len())));
        self.steps.push(Cut(escrow, ledger));
        for _ in 0..12 {
            let timeout_ms = self.pick(&[2_000, PATIENT_MS]);
            let settling = call(escrow, "settle", json!([self.sure_terms(timeout_ms)]));
            self.sent.push(settling.clone());
            self.steps.push(Send(settling));
        }
        self.steps.extend([Pass(4 * MOMENT), Peek, UpgradeNext]);
        if self.random.bool() {
            let crashed = self.pick(&[escrow, ledger]);
            self.steps.push(Crash(crashed));
        }
        self.steps.extend([Heal, Collect]);
    }

    fn deal(&mut self) {
        let mut terms = self.sure_terms(PATIENT_MS);
        let (escrow, id) = (self.pick(&ESCROWS), terms["id"].clone());
        (terms["when"], terms["id_per_payer"]) = (json!({"$when": id}), false.into());
        self.steps.extend([Send(call(escrow, "settle", json!([terms]))), Pass(MOMENT)]);
        self.ask(escrow, "status", json!([id]));
        let crashed = self.pick(&PARTIES);
        self.steps.extend([UpgradeNext, Crash(crashed), Pass(MOMENT), Peek]);
        match self.random.u8(..3) {
            0 => self.ask(escrow, "cancel", json!([id])),
            end => self.ask(escrow.conditions(), "end", json!([id, end == 1])),
        }
        self.steps.push(Collect);
    }

    /// A queue waits for funds, and a payment is returned.
    fn ordinary_payments(&mut self) {
        let deadline = self.now_ms() + PATIENT_MS;
        let (payer, amount) = (self.pick(&SCARCE), self.random.i64(1..2 * SCARCE_FUNDS));
        let name = self.pick(&["Holder 2", "Someone Else"]);
        for extra in [json!({"name": name}), json!({"queue": {"deadline": deadline, "priority": 1}})] {
            let paying = self.pay(payer, AMPLE[1], amount, extra);
            let (bank, id) = (paying.to, paying.args[0]["id"].clone());
            self.steps.extend([Ask(paying), Pass(MOMENT), UpgradeNext, Pass(MOMENT)]);
            self.ask(bank, "payment", json!([payer, id]));
            let Vat::Bank(from) = bank else { unreachable!("only a bank has `pay`") };
            let legs = [leg(from, payer, SCARCE_FUNDS), leg(self.bank(), AMPLE[0], -SCARCE_FUNDS)];
            let funding = json!([{"id": self.id(), "legs": legs}]);
            self.ask(Vat::Escrow, "settle", funding);
            self.steps.push(Pass(4 * MOMENT));
            self.ask(bank, "payment", json!([payer, id]));
            for payees in (0..BANKS.len()).map(Vat::Bank) {
                self.ask(
                    payees,
                    "return_payment",
                    json!([{"payment": id, "account": AMPLE[1], "amount": 1}]),
                );
            }
        }
    }

    fn fault_under_load(&mut self) {
        for _ in 0..self.random.u32(1..30) {
            let call = self.sure_payment();
            self.steps.push(Send(call));
        }
        let (struck, other) = (self.pick(&PARTIES), self.pick(&PARTIES));
        let fault = match self.random.u8(..4) {
            0 => vec![Crash(struck)],
            1 if struck != other => vec![Cut(struck, other), Pass(MOMENT), UpgradeNext, Heal],
            2 => vec![Restore(struck), Pass(RECOVERY)],
            _ => vec![UpgradeNext],
        };
        self.steps.push(Turns(self.random.u32(..24)));
        self.steps.extend(fault);
        self.steps.push(Insist);
    }

    fn restore(&mut self) {
        let lost = if self.random.u8(..6) == 0 { Vat::Directory } else { self.pick(&PARTIES) };
        self.steps.extend([Restore(lost), Pass(RECOVERY)]);
        self.repeats();
    }

    fn upkeep(&mut self) {
        let pruned = self.pick(&[PARTIES[0], PARTIES[1], PARTIES[2], Vat::Spare]);
        if self.random.bool() {
            self.ask(pruned, "keep_for", json!([STORY.as_millis() as u64 * 5 / 2]));
        }
        // A backup from before a counterparty's pruning is no good.
        self.steps.extend([Prune(pruned), Pass(MOMENT)]);
        self.steps.extend(PARTIES.map(BackUp));
        self.repeats();
    }
}
