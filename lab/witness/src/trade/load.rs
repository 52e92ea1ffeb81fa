//! A trade's clients, and those who answer their questions.

use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    Counter, ESCROWS, LEDGERS, Payment, Trade,
    books::{Span, name},
};
use crate::{
    record::{ACCOUNTS, Answer, Form, Hold, Leg, Status, now_ms, random_id},
    site::{Url, until},
};

impl Counter {
    fn legs(&self, legs: &[Leg]) -> Value {
        let leg = |leg: &Leg| json!({"ledger": self.tellers[leg.kernel()].argument(), "account": leg.account, "amount": leg.amount});
        legs.iter().map(leg).collect()
    }
}

impl Trade<'_> {
    fn note<T>(&self, id: &str, change: impl FnOnce(&mut Payment) -> T) -> T {
        change(self.books.borrow_mut().payments.entry(name(id).to_owned()).or_default())
    }

    fn begin(&self, dice: &mut Rng, escrow: usize, legs: Vec<Leg>) -> String {
        let id = random_id(dice);
        self.note(&id, |it| *it = Payment { escrow, legs, began_ms: now_ms(), ..Payment::default() });
        id
    }

    fn terms(&self, id: &str) -> (&Counter, Value) {
        let counter = &self.counters[self.note(id, |it| it.escrow)];
        (counter, json!({"id": id, "legs": self.note(id, |it| counter.legs(&it.legs))}))
    }

    async fn timed(&self, url: &Url, method: &str, args: Value) -> Result<(Span, Answer)> {
        let (from_ms, answer) = (now_ms(), self.site.call(url, method, args).await?);
        Ok((from_ms..=now_ms(), answer))
    }

    pub(super) async fn client(&self, number: u64) -> Result<()> {
        let (mut dice, mut plain) = (Rng::with_seed(self.options.seed << 8 | number), Vec::<String>::new());
        while !self.is_over.get() {
            sleep(Duration::from_millis(dice.u64(..150))).await;
            let kind = dice.u8(..14);
            if kind < 4 && !plain.is_empty() {
                let back = dice.usize(..plain.len().min(20));
                self.settle(&mut dice, &plain[plain.len() - 1 - back], Value::Null).await?;
                continue;
            }
            let mut amounts = Vec::from_iter((0..[1, 1, 3][dice.usize(..3)]).map(|_| dice.i64(-500..500)));
            amounts.push(-amounts.iter().sum::<i64>());
            let leg = |amount| Leg { account: dice.u64(..LEDGERS as u64 * ACCOUNTS), amount };
            let (legs, escrow) = (amounts.into_iter().map(leg).collect(), dice.usize(..ESCROWS));
            let (id, counter) = (self.begin(&mut dice, escrow, legs), &self.counters[escrow]);
            match kind {
                4 => self.deal(&mut dice, &counter.arbiter, &id).await?,
                5 => {
                    self.note(&id, |it| it.asked_at = Some(counter.questions.kernel));
                    let asker = counter.asker.borrow().clone();
                    if let Answer::Result(mut asked) =
                        self.site.call(&asker, "ask", json!([id, 3000])).await?
                    {
                        self.settle(&mut dice, &id, asked["answer"].take()).await?;
                    }
                }
                _ => {
                    self.settle(&mut dice, &id, Value::Null).await?;
                    plain.push(id);
                }
            }
        }
        Ok(())
    }

    /// Under a new key.
    async fn settle(&self, dice: &mut Rng, id: &str, when: Value) -> Result<Answer> {
        let ((Counter { desk, .. }, mut terms), key, from_ms) = (self.terms(id), random_id(dice), now_ms());
        let timeout_ms = [20, 2000, 8000, 8000][dice.usize(..4)];
        self.note(id, |it| _ = it.timeout_ms.get_or_insert(timeout_ms));
        terms["timeout_ms"] = timeout_ms.into();
        terms["wait_until"] = if dice.u8(..4) == 0 { "decided" } else { "applied" }.into();
        terms["when"] = when;
        let answer = self.site.ask(desk.kernel, &desk.call("settle", json!([terms]), Some(&key))).await?;
        self.note(id, |it| it.tries.push((from_ms..=now_ms(), answer.clone())));
        if answer.is_outcome() && dice.u8(..10) == 0 {
            let again = self.site.ask(desk.kernel, &desk.look_up(&key)).await?;
            self.note(id, |it| it.look_ups.push((from_ms..=now_ms(), answer.clone(), again)));
        }
        Ok(answer)
    }

    /// One or two of those who may decide it do so at once.
    async fn deal(&self, dice: &mut Rng, arbiter: &Url, id: &str) -> Result<()> {
        let (opening, opened) = self.timed(arbiter, "open", json!([id, self.terms(id).1["legs"]])).await?;
        let Answer::Result(parties) = opened else { return Ok(()) };
        if self.site.call(arbiter, "deal", json!([id])).await?.result().is_none() {
            self.note(id, |it| it.denial = Some(*opening.start()..=now_ms()));
        }
        sleep(Duration::from_millis(dice.u64(..1000))).await;
        let mut rulings = [
            ("committed", arbiter.beside(&parties["buyer"])?, "release", json!([])),
            ("refunded", arbiter.beside(&parties["seller"])?, "refund", json!([])),
            ("committed", arbiter.clone(), "rule", json!([id, "release", ""])),
        ];
        dice.shuffle(&mut rulings);
        let rule = async |(outcome, url, method, args): (&str, Url, &str, Value)| {
            if let (span, Answer::Result(_)) = self.timed(&url, method, args).await? {
                self.note(id, |it| it.rulings.push((span, outcome.into())));
            }
            anyhow::Ok(())
        };
        try_join_all(rulings.into_iter().take(dice.usize(1..=2)).map(rule)).await.map(drop)
    }

    pub(super) async fn worker(&self, Counter { worker, .. }: &Counter) -> Result<()> {
        let (door, next) = (self.site.door(worker.kernel), worker.call("next", json!([]), None));
        while !self.is_over.get() {
            sleep(Duration::from_millis(fastrand::u64(..100))).await;
            let open = door.send(fastrand::usize(..3), Form::Call, &next).await.answer;
            for question in open.result().and_then(Value::as_array).into_iter().flatten() {
                let agrees = fastrand::u8(..3) > 0;
                let method = if agrees { "answer" } else { "refuse" };
                let (span, counts) = self.timed(worker, method, json!([question, ""])).await?;
                if let (Some(id), Answer::Result(Value::Bool(true))) = (question["text"].as_str(), counts) {
                    self.note(id, |it| it.replies.push((span, agrees)));
                }
            }
        }
        Ok(())
    }

    /// Until each escrow has committed a settlement at every ledger.
    pub(super) async fn until_paying(&self) -> Result<()> {
        for escrow in 0..ESCROWS {
            let pay = || async {
                let legs = (0..LEDGERS as u64).map(|kernel| Leg { account: kernel * ACCOUNTS, amount: 0 });
                let id = self.begin(&mut Rng::new(), escrow, legs.collect());
                let answer = self.settle(&mut Rng::new(), &id, Value::Null).await?;
                anyhow::ensure!(answer.result().is_some_and(|it| it["outcome"] == "committed"), "{answer:?}");
                Ok(())
            };
            self.site.operate(pay).await?;
        }
        Ok(())
    }

    /// Does as `lost_when` advises, with a question whose time is up. An arbiter's deal must need no repeat.
    pub(super) async fn repeat_lost_deals(&self, kernel: usize) -> Result<()> {
        let alarms = self.site.network.operator(kernel).await?.status().await?.alarms;
        for id in alarms.into_iter().filter(|it| it.name == "lost_when").flat_map(|it| it.subjects) {
            self.note(&id, |it| it.lost_when = true);
            if self.note(&id, |it| it.asked_at.is_none()) {
                continue;
            }
            let asker = self.terms(&id).0.asker.borrow().clone();
            let asked = self.site.call(&asker, "ask", json!([id, 0])).await?;
            let when = asked.result().with_context(|| format!("{asked:?}"))?["answer"].clone();
            self.settle(&mut Rng::new(), &id, when).await?;
        }
        Ok(())
    }

    /// Refunds the deals whose parties or questions were lost. The judge sees whatever is left.
    pub(super) async fn end_deals(&self) {
        let site = &self.site;
        let nudge = async |url: &Url, method, args| {
            site.door(url.kernel).send(0, Form::Call, &url.call(method, args, None)).await.answer
        };
        let has_ended = || async {
            let mut left = 0;
            for counter in &self.counters {
                for Status { id, .. } in site.listing(&counter.escrow, "unfinished").await.ok()? {
                    nudge(&counter.arbiter, "rule", json!([name(&id), "refund", "its parties have gone"]))
                        .await;
                    let (asker, mut terms) = (counter.asker.borrow().clone(), self.terms(&id).1);
                    terms["when"] = nudge(&asker, "ask", json!([id, 0])).await.result()?["answer"].clone();
                    nudge(&counter.desk, "settle", json!([terms])).await;
                    left += 1;
                }
            }
            for ledger in &self.ledgers {
                left += site.listing::<Hold>(ledger, "holds").await.ok()?.len();
            }
            (left == 0).then_some(())
        };
        let _judged_later = until("every settlement to end", has_ended).await;
    }
}
