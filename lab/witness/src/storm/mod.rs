//! Random load under random faults. A seed fixes what is asked and which faults strike, but not their interleaving.
//!
//! Every kernel has an actor, an escrow and a ledger, and is every other's peer.

mod faults;
mod load;
mod office;
mod plans;
mod upgrade;

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde_json::json;
use vatkeep_proxy::{Ends, Shape};

pub use self::upgrade::Upgrade;
pub(crate) use self::{
    faults::{lose_power, until_whole},
    upgrade::upgrade_examples,
};
use crate::{
    record::{ACCOUNTS, Life, OPENING_BALANCE, Record, Tables, VERSION, now_ms},
    site::{Runner, Site, Url, until},
};

const KERNELS: usize = 4;
const OPEN_PROMISE_MS: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq, Debug, clap::ValueEnum)]
pub enum Weather {
    /// One copy, and no disk is lost.
    Crashes,
    /// One copy, and some kernels begin again from nothing.
    Losses,
    /// Three copies, which lose and roll back one disk at a time.
    Copies,
    /// As `crashes`, with room for only a few requests to wait their turn.
    Crowds,
}

impl Weather {
    pub fn copies(self) -> usize {
        if self == Self::Copies { 3 } else { 1 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub weather: Weather,
    pub seed: u64,
    pub faults: usize,
    pub requests_per_s: u64,
}

/// The URLs at one incarnation of a kernel.
struct Home {
    life: usize,
    actor: Url,
    escrow: Url,
    ledger: Url,
    desk: Url,
    /// Each kernel's teller as this one knows it, with the life that it belongs to.
    tellers: Mutex<Vec<Option<(usize, Url)>>>,
    lost: AtomicBool,
}

struct Storm {
    site: Site,
    options: Options,
    /// The modules of the actor, the escrow and the ledger.
    vats: [Vec<u8>; 3],
    /// By life.
    homes: Mutex<Vec<Arc<Home>>>,
    lost_lives: Mutex<Vec<(usize, Life)>>,
    differences: Mutex<Vec<String>>,
}

/// With an `upgrade`, the weather gives only the number of copies.
pub async fn run(program: &Path, options: Options, upgrade: Option<&Upgrade>) -> Result<Record> {
    let runner = upgrade.map_or(Runner::Faulty(program), |it| Runner::Installed(&it.from));
    let vats = Upgrade::first_vats(upgrade)?;
    // Small limits, so that refusals, checkpoints, sliced jobs and traces all happen within seconds.
    let site = Site::start(runner, KERNELS, options.weather.copies(), |config| {
        config.limits.peer_outbox_entries = if upgrade.is_some() { 20_000 } else { 200 };
        if options.weather == Weather::Crowds {
            config.limits.client_queue_entries = 4;
        }
        config.limits.checkpoint_bytes = 256 << 10;
        config.memory_bytes = upgrade.is_none().then_some(32 << 20);
        config.limits.slice_rows = 16;
        config.limits.suspect_ms = 200;
        config.limits.crank_fuel = 20_000_000;
        config.limits.open_promise_ms = OPEN_PROMISE_MS;
    });
    let site = site.await?;
    site.proxy.shape_all(Shape::half_of(Duration::from_millis(2), Duration::from_millis(6)));
    let storm = Arc::new(Storm {
        site,
        options,
        vats,
        homes: Mutex::default(),
        lost_lives: Mutex::default(),
        differences: Mutex::default(),
    });
    storm.blow(upgrade).await.map_err(|error| anyhow!("{error:#}{}", storm.site.deaths()))
}

impl Storm {
    async fn blow(self: &Arc<Self>, upgrade: Option<&Upgrade>) -> Result<Record> {
        for kernel in 0..KERNELS {
            self.settle_in(kernel).await?;
        }
        let calm = Arc::new(AtomicBool::new(false));
        let load = tokio::spawn(load::run(self.clone(), calm.clone()));
        let has_offices = upgrade.is_none() && self.options.weather != Weather::Losses;
        let offices = has_offices.then(|| tokio::spawn(office::run(self.clone(), calm.clone())));
        let faults = match upgrade {
            Some(upgrade) => upgrade.roll(self).await,
            None => faults::run(self).await,
        };
        let calm_ms = now_ms();
        calm.store(true, Relaxed);
        let faults = faults?;
        let mut asked = load.await?;
        let offices = match offices {
            Some(offices) => offices.await??,
            None => Vec::new(),
        };
        for home in self.living() {
            self.release_undecided(&home).await?;
        }
        let tables = self.go_quiet().await?;
        load::ask_again(self, &mut asked).await;

        let mut lives = std::mem::take(&mut *self.lost_lives.lock());
        for home in self.living() {
            lives.push((home.life, self.read(&home).await?));
        }
        lives.sort_by_key(|(number, _)| *number);
        for (office, (_, life)) in offices.into_iter().zip(&mut lives) {
            office.complete(self, life).await?;
        }
        Ok(Record {
            version: VERSION,
            kernels: KERNELS,
            copies: self.site.network.copies(),
            open_promise_ms: OPEN_PROMISE_MS,
            faults,
            calm_ms,
            requests: asked.into_iter().map(|asked| asked.request).collect(),
            lives: lives.into_iter().map(|(_, life)| life).collect(),
            tables,
            differences: std::mem::take(&mut self.differences.lock()),
        })
    }

    /// The homes that clients may use.
    fn living(&self) -> Vec<Arc<Home>> {
        let homes = self.homes.lock();
        let ready = |home: &Home| !home.lost.load(Relaxed) && home.tellers.lock().iter().all(Option::is_some);
        homes.iter().filter(|home| ready(home)).cloned().collect()
    }

    /// Deploys an empty kernel's vats, and introduces them and everyone else's to each other.
    async fn settle_in(&self, kernel: usize) -> Result<()> {
        let (site, life) = (&self.site, self.homes.lock().len());
        let [actor, escrow, ledger] = &self.vats;
        let ledger = site.deploy(kernel, "ledger", ledger).await?;
        let accounts = json!([life as u64 * ACCOUNTS, ACCOUNTS, OPENING_BALANCE]);
        site.get::<u64>(&ledger, "open_accounts", accounts).await?;
        let escrow = site.deploy(kernel, "escrow", escrow).await?;
        let home = Arc::new(Home {
            life,
            actor: site.deploy(kernel, "actor", actor).await?,
            desk: site.get_url(&escrow, "desk", json!([])).await?,
            escrow,
            ledger,
            tellers: Mutex::new(vec![None; KERNELS]),
            lost: false.into(),
        });
        if life >= KERNELS {
            let noticed = || async {
                let alarms = site.network.status(kernel).await.ok()?.alarms;
                alarms.iter().any(|alarm| alarm.name == "unreconciled").then_some(())
            };
            until("an escrow to notice that it may replace a lost one", noticed).await?;
        }
        self.homes.lock().push(home.clone());
        let others: Vec<_> = self.homes.lock().iter().filter(|it| !it.lost.load(Relaxed)).cloned().collect();
        // The new actor must know everyone before anyone can call it.
        let outward = others.iter().map(|other| (&home, other));
        for (taker, giver) in outward.chain(others.iter().map(|other| (other, &home))) {
            site.meet(&taker.actor, &giver.actor).await?;
            let teller = self.connect(taker, giver).await?;
            taker.tellers.lock()[giver.actor.kernel] = Some((giver.life, teller));
        }
        Ok(())
    }

    async fn connect(&self, taker: &Home, giver: &Home) -> Result<Url> {
        let first = giver.life as u64 * ACCOUNTS;
        let terms = json!({"debit": [[first, first + ACCOUNTS - 1]], "limit": u32::MAX});
        self.site.connect(&taker.escrow, &giver.ledger, &terms).await
    }

    /// Repeats `reconciled` for as long as it asks for that, which it does while a ledger's link is full.
    async fn reconcile(&self, home: &Home) -> Result<()> {
        let once = || async {
            match self.site.change(&home.escrow, "reconciled", json!([])).await {
                Err(error) if error.to_string().contains("call `reconciled` again") => None,
                ended => Some(ended.map(drop)),
            }
        };
        until("room to tell every ledger", once).await?
    }

    /// The manual's steps after a start on a backup or a copy that lacks nothing.
    async fn put_right(&self, kernel: usize) -> Result<()> {
        let homes = self.living();
        let home = homes.iter().find(|home| home.actor.kernel == kernel).expect("it is alive");
        try_join_all(homes.iter().map(|giver| self.connect(home, giver))).await?;
        self.reconcile(home).await?;
        match self.site.change(&home.ledger, "reopen", json!([])).await {
            // It cannot tell that it lacks nothing if it has had no hold, or another kernel was wiped meanwhile.
            Err(refusal) if refusal.to_string().contains("`connect` this ledger again") => {
                self.site.change(&home.ledger, "force_reopen", json!([])).await.map(drop)
            }
            other => other.map(drop),
        }
    }

    /// The manual's last steps for the ledger of a kernel that was wiped, which clients have been trying meanwhile. It
    /// has other accounts than the lost one, so no leg is put back.
    async fn open_heir(&self, kernel: usize) -> Result<()> {
        let homes = self.living();
        let home = homes.iter().find(|home| home.actor.kernel == kernel).expect("it is alive");
        let summary: serde_json::Value = self.site.get(&home.ledger, "summary", json!([])).await?;
        let is_untouched = summary["entries"] == ACCOUNTS && summary["open_holds"] == 0;
        ensure!(is_untouched, "a ledger took legs in a lost one's place before `reopen`: {summary}");
        try_join_all(homes.iter().map(|home| self.reconcile(home))).await?;
        self.site.change(&home.ledger, "reopen", json!([])).await.map(drop)
    }

    /// Releases what a restored escrow had not decided. It has lost nothing, so no such leg was paid.
    async fn release_undecided(&self, home: &Home) -> Result<()> {
        let doubts: Vec<serde_json::Value> = self.site.listing(&home.escrow, "in_doubt").await?;
        for doubt in doubts.iter().filter(|doubt| doubt["decision"].is_null()) {
            let args = json!([doubt["id"], doubt["leg"], "release", crate::record::BY_HAND]);
            self.site.change(&home.escrow, "resolve", args).await?;
        }
        Ok(())
    }

    /// Reads what a kernel holds once nothing more can reach or leave it, and then wipes it.
    async fn lose(&self, kernel: usize) -> Result<()> {
        let home = self.living().into_iter().find(|home| home.actor.kernel == kernel).expect("it is alive");
        let cut = self.site.proxy.refuse(self.site.ends(kernel), Ends::All);
        home.lost.store(true, Relaxed);
        let life = self.read(&home).await?;
        self.lost_lives.lock().push((home.life, life));
        self.site.wipe(kernel).await?;
        drop(cut);
        self.settle_in(kernel).await
    }

    async fn read(&self, home: &Home) -> Result<Life> {
        let site = &self.site;
        Ok(Life {
            kernel: home.actor.kernel,
            lost: home.lost.load(Relaxed),
            diary: site.diary(&home.actor).await?,
            settlements: site.listing(&home.escrow, "settlements").await?,
            statement: site.listing(&home.ledger, "statement").await?,
            balances: site.listing(&home.ledger, "balances").await?,
            holds: site.listing(&home.ledger, "holds").await?,
            holds_in_doubt: site.listing(&home.ledger, "in_doubt").await?,
            mandates: site.listing(&home.ledger, "mandates").await?,
            dead_letters: site.operate(|| site.dead_letters(home.actor.kernel)).await?,
            followed: None,
        })
    }

    /// Drops every coin, and gives the kernels time to collect them. The judge sees the tables either way.
    async fn go_quiet(&self) -> Result<Vec<Tables>> {
        let tidy = || async {
            for home in self.living() {
                self.site.get::<()>(&home.actor, "clear_shelf", json!([])).await.ok()?;
            }
            let tables = try_join_all((0..KERNELS).map(|kernel| self.tables(kernel))).await.ok()?;
            let after_losses = !self.lost_lives.lock().is_empty();
            tables.iter().all(|tables| tables.is_tidy(KERNELS, after_losses)).then_some(())
        };
        let _judged_later = until("quiet", tidy).await;
        try_join_all((0..KERNELS).map(|kernel| self.audit(kernel))).await?;
        try_join_all((0..KERNELS).map(|kernel| self.site.operate(move || self.tables(kernel)))).await
    }

    async fn audit(&self, kernel: usize) -> Result<()> {
        let audit = || async { Ok(self.site.network.operator(kernel).await?.audit(None, true).await?) };
        let report = self.site.operate(audit).await?;
        self.differences.lock().extend(report.differences);
        Ok(())
    }

    async fn tables(&self, kernel: usize) -> Result<Tables> {
        let operator = self.site.network.operator(kernel).await?;
        let (status, peers) = (operator.status().await?, operator.peers().await?);
        let peer = |place| peers.iter().find(|peer| peer.id == self.site.network.id(place)).cloned();
        Ok(Tables {
            rows: status.rows,
            peers: (0..KERNELS).map(peer).collect(),
            differences_found: status.counters.table_differences,
            // Three roots, a desk and the escrow's witness, and then a teller, or a mandate and a teller for each kernel.
            standing_objects: 5 + 2 * KERNELS as u64,
        })
    }
}
