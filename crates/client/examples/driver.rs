//! This library's driver for `clients/scenarios`.

#![allow(clippy::result_large_err)]

use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use vatkeep_client::{
    Client, Effect, Error, Json, Options, Ref, Trust,
    payments::{Bank, Hub, Screen},
    settlement::{Escrow, Ledger, Leg, MandateTerms, Outcome, Settlement, Status, new_id},
};

struct Line(Client, Vec<Json>);

impl Line {
    fn arg<T: DeserializeOwned>(&self, at: usize) -> T {
        self.1[2 + at].decode().unwrap()
    }

    fn escrow(&self) -> Escrow {
        Escrow(self.0.clone(), self.arg(0))
    }

    fn ledger(&self) -> Ledger {
        Ledger(self.0.clone(), self.arg(0))
    }

    async fn settle(
        &self,
        id: String,
        [payer, payee]: [Ref; 2],
        account: u64,
        amount: i64,
    ) -> Result<Status, Error> {
        let legs = vec![Leg::new(payer, account, -amount), Leg::new(payee, account, amount)];
        self.escrow()
            .settle(&Settlement { id, legs, reference: Some("rent".into()), ..Settlement::default() })
            .await
    }

    async fn load(&self) -> Result<(u64, u128), Error> {
        let (tellers, accounts) = ([self.arg(1), self.arg(2)], self.arg(3));
        let (mut count, mut longest, end) = (0, 0, Instant::now() + Duration::from_millis(self.arg(4)));
        while Instant::now() < end {
            let began = Instant::now();
            let status = self.settle(new_id(), tellers, fastrand::u64(1..=accounts), 1).await?;
            count += u64::from(status.outcome == Outcome::Committed);
            longest = began.elapsed().as_millis().max(longest);
        }
        Ok((count, longest))
    }

    async fn typed(&self) -> Result<Json, Error> {
        let (client, target, kind) = (|| self.0.clone(), self.arg(0), self.arg::<String>(1));
        let (text, maybe) = (|at| self.arg::<String>(at), |at| self.arg::<Option<String>>(at));
        macro_rules! methods {
            ($kind:pat, $vat:expr, $($method:ident $args:tt),*) => {$(
                if matches!(&kind[..], $kind) && text(2) == stringify!($method) {
                    return Json::of(&$vat.$method $args.await?);
                }
            )*};
        }
        methods!(
            "Core",
            vatkeep_client::cores::Core(client(), target),
            terms(),
            pay(&self.arg(3)),
            return_payment(&self.arg(3)),
            follow(maybe(3).as_deref(), self.arg(4), self.arg(5)),
            answer(&self.arg::<Vec<_>>(3)),
            look_up(&text(3))
        );
        methods!(
            "Bank",
            Bank(client(), target),
            join(&text(3)),
            use_core(self.arg(3)),
            core(),
            payer(&self.arg::<Vec<_>>(3), self.arg::<Option<Vec<_>>>(4).as_deref()),
            revoke_given(self.arg(3)),
            set_aliases(&self.arg::<Vec<_>>(3)),
            remove_aliases(&self.arg::<Vec<_>>(3)),
            check_payee(&text(3), maybe(4).as_deref()),
            pay(&self.arg(3)),
            payment(self.arg(3), &text(4), self.arg(5)),
            queued(self.arg(3), maybe(4).as_deref()),
            cancel(self.arg(3), &text(4)),
            return_payment(&self.arg(3)),
            request(&self.arg(3)),
            requests(self.arg(3), maybe(4).as_deref()),
            accept(self.arg(3), &text(4)),
            decline(self.arg(3), &text(4)),
            statement(self.arg(3), self.arg(4), maybe(5).as_deref()),
            balance_at(self.arg(3), self.arg(4)),
            currency(),
            follow(maybe(3).as_deref()),
            window(self.arg(3)),
            window_payments(self.arg(3), self.arg(4))
        );
        methods!(
            "Hub",
            Hub(client(), target),
            admit(&text(3), &text(4)),
            expel(&text(3)),
            close_window(self.arg(3)),
            window(self.arg(3)),
            window_of(&text(3), self.arg::<Option<_>>(4).as_ref())
        );
        methods!("Screen", Screen(client(), target), agree(&text(3), &self.arg::<Vec<_>>(4), self.arg(5)));
        methods!(
            "Escrow",
            self.escrow(),
            status_of(&text(3), &self.arg(4)),
            payee(&text(3)),
            submit_file(&self.arg(3)),
            file(&text(3)),
            file_outcomes(&text(3), self.arg(4)),
            outcomes(maybe(3).as_deref(), &self.arg(4))
        );
        methods!(
            "Ledger",
            self.ledger(),
            freeze(self.arg(3), self.arg(4)),
            unfreeze(self.arg(3)),
            close_account(self.arg(3)),
            limit_account(self.arg(3), self.arg(4)),
            controls(self.arg(3)),
            screen(&self.arg(3)),
            end_screening(),
            conflicts(maybe(3).as_deref()),
            dismiss(&text(3))
        );
        let party = if kind == "Escrow" { self.escrow().recovering() } else { self.ledger().recovering() };
        methods!(
            "Escrow" | "Ledger",
            party,
            recovery(),
            enrol(&text(3), maybe(4).as_deref()),
            recovery_key(),
            open_without(&text(3)),
            gone(&text(3))
        );
        panic!("{kind} has no method {}", text(2))
    }

    async fn run(&self) -> Result<Json, Error> {
        let (client, text) = (&self.0, |at| self.arg::<String>(at));
        let has = |at| self.arg::<Option<String>>(at).is_some();
        match self.1[1].decode::<String>()?.as_str() {
            "call" if has(3) => client.call_with_key(self.arg(0), &text(1), &self.1[4], &text(3)).await,
            "call" => client.call(self.arg(0), &text(1), &self.1[4]).await,
            "read" => client.read(self.arg(0), &text(1), &self.1[4]).await,
            "outcome" if has(1) => client.await_outcome(self.arg(0), &text(1)).await,
            "outcome" => client.await_promise(self.arg(0)).await,
            "is_pending" if has(1) => {
                Json::of(&client.outcome::<Json>(self.arg(0), &text(1)).await?.is_none())
            }
            "is_pending" => Json::of(&client.promise::<Json>(self.arg(0)).await?.is_none()),
            "pin" => Json::of(&client.pin(self.arg(0)).await?),
            "revoke" => Json::of(&client.revoke(self.arg(0)).await?),
            "restored" => Json::of(&client.restored()),
            "new_id" => Json::of(&new_id()),
            "open_accounts" => {
                Json::of(&self.ledger().open_accounts(self.arg(1), self.arg(2), self.arg(3)).await?)
            }
            "mandate" => {
                let terms = MandateTerms { debit: vec![(1, self.arg(1))], credit: None, limit: self.arg(2) };
                Json::of(&self.ledger().mandate("hub", &terms).await?)
            }
            "balance" => Json::of(&self.ledger().balance(self.arg(1)).await?),
            "statement" => {
                Json::of(&self.ledger().statement(self.arg::<Option<String>>(1).as_deref()).await?)
            }
            "connect" => Json::of(&self.escrow().connect(&text(1), self.arg(2)).await?),
            "teller" => Json::of(&self.escrow().teller(&text(1), &[(1, self.arg(2))]).await?),
            "status" => Json::of(&self.escrow().status(&text(1)).await?),
            "settle" => {
                Json::of(&self.settle(text(1), [self.arg(2), self.arg(3)], self.arg(4), self.arg(5)).await?)
            }
            "typed" => self.typed().await,
            "load" => Json::of(&self.load().await?),
            other => panic!("no operation is called {other}"),
        }
    }

    async fn answer(self) {
        let (value, failure) = match self.run().await {
            Ok(result) => (Some(result), None),
            Err(error) => {
                let kind = match error.effect {
                    _ if error.is_outcome() => "Rejected",
                    Effect::DidNotRun => "Refused",
                    _ => "OutcomeUnknown",
                };
                (error.data, Some((kind, error.code, error.effect, error.message)))
            }
        };
        println!("{}", Json::of(&(&self.1[0], value, failure)).unwrap());
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let timeout = Some(Duration::from_millis(args[1].parse().unwrap()));
    let trust = (!args[2].is_empty()).then(|| Trust::from_pem_file(args[2].as_ref()).unwrap());
    let addresses = Vec::from_iter(args[3..].iter().map(|address| address.parse().unwrap()));
    let client = Client::with_options(&addresses, Options { timeout, trust });
    let traceparent = std::env::var("TRACEPARENT").ok();
    let client = client.with_traceparent(move || traceparent.clone());
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    for line in std::io::stdin().lines() {
        runtime.spawn(Line(client.clone(), serde_json::from_str(&line.unwrap()).unwrap()).answer());
    }
}
