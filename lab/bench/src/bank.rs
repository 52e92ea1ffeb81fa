//! The example escrow and ledger vats, swaps on them, and what every balance must then be.

mod by_name;
mod cores;
mod elsewhere;
mod file;
mod protocols;
mod stranded;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
pub use by_name::Scheme;
pub use cores::Cores;
pub use protocols::{Protocol, Protocols};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp, Zipf};
pub use stranded::Stranded;
use tokio::sync::mpsc;
use vatkeep_client::{Bytes, Json, Ref, Request};
use vatkeep_rig::examples::{
    Balance, Decision, Leg, Settlement, Status, Summary, connect_all, for_each_row, open_accounts,
};

use crate::rig::{NewIds, Object, Rig};
use crate::waits::{ms_since, pieces, together, until};

const OPENING_BALANCE: i64 = 1_000_000_000_000;

/// An escrow, and legs that are each a ledger, an account and an amount.
pub struct Deal {
    escrow: usize,
    legs: Vec<(usize, u64, i64)>,
}

pub type Draw = fn(&Bank, &mut SmallRng) -> Deal;

pub const ANY_SWAP: Draw = |bank, rng| bank.draw(rng, 1);

/// What to do when the kernel is busy.
#[derive(Clone, Copy, PartialEq)]
pub enum Busy {
    Retry,
    GiveUp,
}

struct Escrow {
    object: Object,
    /// The ledgers on other kernels, each with its reference here.
    ledgers: Vec<(usize, Ref)>,
}

struct Ledger {
    object: Object,
    /// How far each account should be from its opening balance.
    changes: Vec<AtomicI64>,
    legs: AtomicU64,
}

impl Ledger {
    async fn open(object: Object, accounts: u64) -> Result<Self> {
        open_accounts(&object.client, object.url, accounts, OPENING_BALANCE).await?;
        Ok(Self {
            object,
            changes: (0..accounts).map(|_| AtomicI64::new(0)).collect(),
            legs: AtomicU64::new(0),
        })
    }
}

pub struct Bank {
    escrows: Vec<Escrow>,
    ledgers: Vec<Ledger>,
    accounts: Zipf<f64>,
    memo: Option<Bytes>,
    ids: Arc<NewIds>,
    has_receipts: bool,
}

impl Bank {
    /// Each escrow needs two ledgers on kernels other than its own.
    pub async fn open(
        rig: &Rig,
        escrow_kernels: impl Iterator<Item = usize>,
        ledger_kernels: impl Iterator<Item = usize>,
        accounts_each: u64,
        memo_bytes: usize,
    ) -> Result<Arc<Self>> {
        let hold_swaps = rig.programs.hold_swaps;
        let module = |example| if hold_swaps { vatkeep_vats::HOLDS } else { example };
        let mut roots = Vec::new();
        for kernel in ledger_kernels {
            roots.push(rig.deploy(kernel, "ledger", module(vatkeep_vats::LEDGER)).await?);
        }
        let ledgers =
            together(roots.len(), roots.into_iter().map(|root| Ledger::open(root, accounts_each))).await?;

        let mut escrows = Vec::new();
        for kernel in escrow_kernels {
            let object = rig.deploy(kernel, "escrow", module(vatkeep_vats::ESCROW)).await?;
            let mut escrow = Escrow { object, ledgers: Vec::new() };
            for (index, ledger) in ledgers.iter().enumerate().filter(|(_, l)| l.object.kernel != kernel) {
                escrow.ledgers.push((index, rig.introduce(&ledger.object, kernel).await?));
            }
            let named: Vec<_> =
                escrow.ledgers.iter().map(|(index, url)| (format!("root {index}"), *url)).collect();
            connect_all(&escrow.object.client, escrow.object.url, &named).await?;
            escrows.push(escrow);
        }
        let memo = (memo_bytes > 0).then(|| Bytes((0..memo_bytes).map(|_| rand::random()).collect()));
        Ok(Arc::new(Self {
            escrows,
            ledgers,
            accounts: Zipf::new(accounts_each as f64, 0.99)?,
            memo,
            ids: rig.ids.clone(),
            has_receipts: hold_swaps,
        }))
    }

    /// A settlement of `pairs` payments between two ledgers. With one pair it is a swap.
    pub fn draw(&self, rng: &mut SmallRng, pairs: usize) -> Deal {
        let escrow = rng.random_range(0..self.escrows.len());
        self.draw_among(rng, pairs, escrow, 0..self.escrows[escrow].ledgers.len())
    }

    /// The same at one escrow, and between two of these of its ledgers.
    pub fn draw_among(&self, rng: &mut SmallRng, pairs: usize, escrow: usize, ledgers: Range<usize>) -> Deal {
        let choices = ledgers.len();
        let payer = rng.random_range(0..choices);
        let payee = (payer + rng.random_range(1..choices)) % choices;
        let mut legs = Vec::with_capacity(2 * pairs);
        for _ in 0..pairs {
            let amount = rng.random_range(1..=1000);
            for (ledger, amount) in [(payer, -amount), (payee, amount)] {
                legs.push((ledgers.start + ledger, rng.sample(self.accounts) as u64 - 1, amount));
            }
        }
        Deal { escrow, legs }
    }

    /// Settles under an idempotency key. Returns false if the kernel refused it, and so changed nothing.
    pub async fn settle(&self, deal: &Deal, busy: Busy) -> Result<bool> {
        let Some(status) = self.submit(deal, busy).await? else { return Ok(false) };
        ensure!(status.outcome == Decision::Committed, "a good settlement ended as {status:?}");
        self.expect(deal);
        Ok(true)
    }

    /// Commits `count` swaps, `window` at a time.
    pub async fn settle_many(self: &Arc<Self>, count: u64, window: u64) -> Result<()> {
        self.settle_drawn(count, window, ANY_SWAP).await
    }

    pub async fn settle_drawn(self: &Arc<Self>, count: u64, window: u64, draw: Draw) -> Result<()> {
        let clients = pieces(count, count.div_ceil(window)).map(|(first, count)| {
            let (bank, mut rng) = (self.clone(), SmallRng::seed_from_u64(self.swaps() + first));
            async move {
                for _ in 0..count {
                    ensure!(bank.settle(&draw(&bank, &mut rng), Busy::Retry).await?, "a kernel stayed busy");
                }
                Ok(())
            }
        });
        together(window as usize, clients).await.map(drop)
    }

    /// How many have been committed, if there was nothing but swaps.
    pub fn swaps(&self) -> u64 {
        self.ledgers.iter().map(|ledger| ledger.legs.load(Relaxed)).sum::<u64>() / 2
    }

    pub fn first_escrow(&self) -> &Object {
        &self.escrows[0].object
    }

    /// Each party, the method that lists its rows, and how many it has before any swap.
    pub fn feeds(&self) -> impl Iterator<Item = (&Object, &'static str, u64)> {
        let escrows = self.escrows.iter().map(|escrow| (&escrow.object, "outcomes", 0));
        escrows.chain(
            self.ledgers.iter().map(|ledger| (&ledger.object, "statement", ledger.changes.len() as u64)),
        )
    }

    /// The escrows, and then the ledgers.
    pub fn parties(&self) -> impl Iterator<Item = &Object> {
        self.escrows.iter().map(|it| &it.object).chain(self.ledgers.iter().map(|it| &it.object))
    }

    /// Counts a deal as committed.
    pub fn expect(&self, deal: &Deal) {
        for &(choice, account, amount) in &deal.legs {
            let ledger = &self.ledgers[self.escrows[deal.escrow].ledgers[choice].0];
            ledger.changes[account as usize].fetch_add(amount, Relaxed);
            ledger.legs.fetch_add(1, Relaxed);
        }
    }

    /// Settles a swap whose payer cannot pay, which must release the other leg.
    pub async fn refund(&self) -> Result<()> {
        let legs = vec![(0, 0, 2 * OPENING_BALANCE), (1, 0, -2 * OPENING_BALANCE)];
        match self.submit(&Deal { escrow: 0, legs }, Busy::GiveUp).await? {
            Some(status) if status.outcome == Decision::Refunded => Ok(()),
            other => bail!("an overdraft ended as {other:?}"),
        }
    }

    pub fn request(&self, deal: &Deal, id: &str, timeout: Option<Duration>) -> Result<Request> {
        let Escrow { object, ledgers } = &self.escrows[deal.escrow];
        let leg = |&(choice, account, amount): &(usize, u64, i64)| Leg {
            ledger: ledgers[choice].1,
            account,
            amount,
            memo: self.memo.clone(),
        };
        let timeout_ms = timeout.map(|timeout| timeout.as_millis() as u64);
        let legs = deal.legs.iter().map(leg).collect();
        let args = Json::of(&(Settlement { id, legs, timeout_ms, note: None },))?;
        Ok(Request::call(object.url, "settle", args, Some(id.into())))
    }

    async fn submit(&self, deal: &Deal, busy: Busy) -> Result<Option<Status>> {
        let (object, id) = (&self.escrows[deal.escrow].object, self.ids.draw());
        let request = self.request(deal, &id, None)?;
        let reply = match busy {
            Busy::Retry => object.client.request(&request).await,
            Busy::GiveUp => match object.client.attempt(&request).await {
                // A leader that its machine holds up is rightly replaced, and the key makes a repeat safe.
                Err(error) if !error.is_outcome() && !error.is_backpressure() => {
                    object.client.request(&request).await
                }
                reply => reply,
            },
        };
        let status: Status = match reply {
            Err(error) if error.is_backpressure() => return Ok(None),
            reply => reply?.decode()?,
        };
        ensure!(status.id == id && status.applied, "settlement {id} was answered with {status:?}");
        Ok(Some(status))
    }

    /// Swaps that arrive at random, `per_s` a second, whatever became of earlier ones.
    pub fn arrivals(self: &Arc<Self>, per_s: f64, busy: Busy) -> Result<Arrivals> {
        let bank = self.clone();
        self.arrivals_by(per_s, ANY_SWAP, move |deal| {
            let bank = bank.clone();
            async move { bank.settle(&deal, busy).await }
        })
    }

    /// The same, for any way to settle. That returns false if it was refused.
    pub fn arrivals_by<F: Future<Output = Result<bool>> + Send + 'static>(
        self: &Arc<Self>,
        per_s: f64,
        draw: Draw,
        settle: impl Fn(Deal) -> F + Send + 'static,
    ) -> Result<Arrivals> {
        let (gaps, bank, runtime) = (Exp::new(per_s)?, self.clone(), tokio::runtime::Handle::current());
        let (results, received) = mpsc::unbounded_channel();
        let stopped = Arc::new(AtomicBool::new(false));
        let stop = stopped.clone();
        // Tokio's timers would make each arrival up to a millisecond late.
        std::thread::spawn(move || {
            let (mut rng, mut due) = (SmallRng::seed_from_u64(per_s.to_bits()), Instant::now());
            while !stop.load(Relaxed) && !results.is_closed() {
                let (settling, results) = (settle(draw(&bank, &mut rng)), results.clone());
                due += Duration::from_secs_f64(rng.sample(gaps));
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                runtime.spawn(async move {
                    let wait = |settled| (due, if settled { ms_since(due) } else { f64::INFINITY });
                    _ = results.send(settling.await.map(wait));
                });
            }
        });
        Ok(Arrivals { stopped, received })
    }

    /// Once every settlement has been answered: each account has moved by just what was committed, no hold is
    /// open, and each leg has had one receipt if any are sent.
    pub async fn check(&self) -> Result<()> {
        for Ledger { object, changes, legs } in &self.ledgers {
            let legs = legs.load(Relaxed);
            let summary = async || object.ask::<Summary>("summary", ()).await;
            let due = if self.has_receipts { legs } else { 0 };
            until("every receipt has arrived", async || Ok(summary().await?.receipts >= due)).await?;
            let summary = summary().await?;
            ensure!(
                summary.open_holds == 0 && (due..=legs).contains(&summary.receipts),
                "{legs} legs left {summary:?}"
            );

            let check = |row: Balance| {
                let expected = OPENING_BALANCE + changes[row.account].load(Relaxed);
                ensure!(row.balance == expected && row.held == 0, "{row:?} should have {expected}");
                Ok(())
            };
            let seen = for_each_row(&object.client, object.url, "balances", ().into(), check).await? as usize;
            ensure!(seen == changes.len(), "a ledger lists {seen} of its {} accounts", changes.len());
        }
        Ok(())
    }
}

pub struct Arrivals {
    stopped: Arc<AtomicBool>,
    received: mpsc::UnboundedReceiver<Result<(Instant, f64)>>,
}

impl Arrivals {
    /// Waits for those that are under way. Returns when each swap was due, and its wait in milliseconds.
    pub async fn stop(mut self) -> Result<Vec<(Instant, f64)>> {
        self.stopped.store(true, Relaxed);
        let mut swaps = Vec::new();
        while let Some(swap) = self.received.recv().await {
            swaps.push(swap?);
        }
        Ok(swaps)
    }
}
