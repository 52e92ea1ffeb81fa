//! Banks that pay each other's IBANs, each with a core that accepts every offer at once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail, ensure};
use tokio::task::JoinHandle;
use vatkeep_client::cores::{Core, Details, Direction, Event, Holder, State, Verdict};
use vatkeep_client::payments::{Order, Payee};

use super::by_name::{Scheme, holder, member};
use super::{Deal, OPENING_BALANCE};
use crate::waits::until;

const ACCOUNT: u64 = 0;
const DEADLINE_MS: u64 = 20_000;

/// What a core has been told: the amount of each open offer, and the sum of the commits.
#[derive(Default)]
struct Told {
    open: HashMap<String, i64>,
    total: i64,
}

type Task = JoinHandle<Result<()>>;

pub struct Cores {
    scheme: Arc<Scheme>,
    cores: Vec<(Core, Arc<Mutex<Told>>, Task)>,
}

fn iban(bank: usize, account: u64) -> String {
    format!("DE00{:08}{account:010}", 10_000_000 + bank)
}

async fn serve(core: Core, told: Arc<Mutex<Told>>) -> Result<()> {
    let (mut cursor, mut answering) = (None, None::<Task>);
    loop {
        let page = core.follow(cursor.as_deref(), Some(1000), false).await?;
        let mut verdicts = Vec::new();
        for row in page.rows {
            let mut told = told.lock().unwrap();
            match (row.event, row.direction) {
                (Event::Offered, _) if row.details.is_some() => {
                    told.open.insert(row.key.clone(), row.amount);
                    verdicts.push(Verdict { key: row.key, ..Verdict::default() });
                }
                (Event::Committed, Direction::Out) => told.total -= row.amount,
                (Event::Committed, _) if told.open.remove(&row.key) == Some(row.amount) => {
                    told.total += row.amount
                }
                _ => bail!("a core was told {row:?}"),
            }
        }
        cursor = Some(page.next);
        if verdicts.is_empty() {
            continue;
        }
        let core = core.clone();
        let earlier = answering.replace(tokio::spawn(async move {
            let states = core.answer(&verdicts).await?;
            ensure!(states.iter().all(|it| *it == State::Accepted), "some offers were {states:?}");
            Ok(())
        }));
        if let Some(earlier) = earlier {
            earlier.await??;
        }
    }
}

impl Cores {
    pub async fn start(scheme: &Arc<Scheme>) -> Result<Arc<Self>> {
        let mut cores = Vec::new();
        for bank in &scheme.banks {
            bank.call::<()>("use_core", (ACCOUNT,)).await?;
            let (core, told) = (Core(bank.client.clone(), bank.call("core", ()).await?), Arc::default());
            cores.push((core.clone(), Arc::clone(&told), tokio::spawn(serve(core, told))));
        }
        Ok(Arc::new(Self { scheme: scheme.clone(), cores }))
    }

    /// Pays a swap's payee, with about as many bytes of details as a customer's usual transfer has.
    pub async fn pay(&self, deal: &Deal) -> Result<()> {
        let [(from, payer, _), (to, payee, amount)] = deal.legs[..] else { unreachable!("it is a swap") };
        let (id, party) =
            (self.scheme.books.ids.draw(), |bank, it| Holder { account: iban(bank, it), name: holder(it) });
        let details = Details {
            payer: party(from, payer),
            payee: party(to, payee),
            end_to_end_id: Some(format!("E2E-{payer}-{amount}")),
            remittance: Some(format!("Invoice {payee} of March, with thanks")),
            ..Details::default()
        };
        let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let order = Order::new(id.clone(), ACCOUNT, Payee::Alias(format!("@{}", member(to))), amount);
        let order = Order { deadline: Some(now_ms + DEADLINE_MS), details: Some(details), ..order };
        let Core(client, core) = &self.cores[from].0;
        let deal = Deal { escrow: deal.escrow, legs: vec![(from, ACCOUNT, -amount), (to, ACCOUNT, amount)] };
        self.scheme.send(client, *core, &id, &order, &deal).await
    }

    /// Once every payment has been answered: each offer has ended, and each core's total is its position.
    pub async fn check(&self) -> Result<()> {
        for ((_, told, serving), ledger) in self.cores.iter().zip(&self.scheme.books.ledgers) {
            let funds: vatkeep_rig::examples::Balance = ledger.object.ask("balance", (ACCOUNT,)).await?;
            let agrees = async || {
                ensure!(!serving.is_finished(), "a core has failed");
                let told = told.lock().unwrap();
                Ok(told.open.is_empty() && told.total == funds.balance - OPENING_BALANCE)
            };
            until("each core's total is its position", agrees).await?;
            serving.abort();
        }
        Ok(())
    }
}
