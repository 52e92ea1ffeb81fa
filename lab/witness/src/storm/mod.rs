//! Random load under random faults. A seed fixes what is asked and which faults strike, but not their interleaving.
//!
//! Every kernel has an actor, an escrow and a ledger, and is every other's peer. One more has the directory.

mod compound;
mod faults;
mod load;
mod office;
mod onlooker;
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

use anyhow::{Result, anyhow};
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
    directory::Directory,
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
    /// Three copies, under faults that take several steps or strike several copies.
    Compounds,
    /// Four copies, under those too, and second faults beside a dead machine.
    Four,
}

impl Weather {
    pub fn copies(self) -> usize {
        match self {
            Self::Crashes | Self::Losses | Self::Crowds => 1,
            Self::Copies | Self::Compounds => 3,
            Self::Four => 4,
        }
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
    /// Each kernel's teller as this one knows it.
    tellers: Mutex<Vec<Option<Url>>>,
    lost: AtomicBool,
}

struct Storm {
    site: Site,
    options: Options,
    /// An earlier release has none.
    directory: Option<Directory>,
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
    let site =
        Site::start(runner, KERNELS + usize::from(upgrade.is_none()), options.weather.copies(), |config| {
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
        directory: if upgrade.is_none() { Some(Directory::deploy(&site, KERNELS).await?) } else { None },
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
            takeovers: self.site.takeovers()?,
            calm_ms,
            requests: asked.into_iter().map(|asked| asked.request).collect(),
            lives: lives.into_iter().map(|(_, life)| life).collect(),
            tables,
            differences: std::mem::take(&mut self.differences.lock()),
            complaints: self.site.complaints(false)?,
        })
    }

    /// The homes that clients may use.
    fn living(&self) -> Vec<Arc<Home>> {
        let homes = self.homes.lock();
        let ready = |home: &Home| !home.lost.load(Relaxed) && home.tellers.lock().iter().all(Option::is_some);
        homes.iter().filter(|home| ready(home)).cloned().collect()
    }

    /// Deploys an empty kernel's vats, and introduces them and everyone else's to each other. After a wipe, the
    /// escrow and the ledger take the lost ones' places.
    async fn settle_in(&self, kernel: usize) -> Result<()> {
        let (site, life) = (&self.site, self.homes.lock().len());
        let [actor, escrow, ledger] = &self.vats;
        let ledger = site.deploy(kernel, "ledger", ledger).await?;
        let escrow = site.deploy(kernel, "escrow", escrow).await?;
        if let Some(directory) = &self.directory {
            directory.enrol(site, &ledger, "ledger").await?;
            directory.enrol(site, &escrow, "escrow").await?;
        }
        if life < KERNELS {
            let accounts = json!([kernel as u64 * ACCOUNTS, ACCOUNTS, OPENING_BALANCE]);
            site.get::<u64>(&ledger, "open_accounts", accounts).await?;
        }
        let home = Arc::new(Home {
            life,
            actor: site.deploy(kernel, "actor", actor).await?,
            desk: site.get_url(&escrow, "desk", json!([])).await?,
            escrow,
            ledger,
            tellers: Mutex::new(vec![None; KERNELS]),
            lost: false.into(),
        });
        self.homes.lock().push(home.clone());
        let others: Vec<_> = self.homes.lock().iter().filter(|it| !it.lost.load(Relaxed)).cloned().collect();
        // The new actor must know everyone before anyone can call it.
        let outward = others.iter().map(|other| (&home, other));
        for (taker, giver) in outward.chain(others.iter().map(|other| (other, &home))) {
            site.meet(&taker.actor, &giver.actor).await?;
            let first = giver.actor.kernel as u64 * ACCOUNTS;
            let debit = json!([[first, first + ACCOUNTS - 1]]);
            let teller = if life < KERNELS {
                site.connect(&taker.escrow, &giver.ledger, &json!({"debit": debit, "limit": u32::MAX}))
                    .await?
            } else if taker.life == life {
                site.get_url(&taker.escrow, "teller", json!([giver.actor.kernel.to_string(), debit])).await?
            } else {
                continue;
            };
            taker.tellers.lock()[giver.actor.kernel] = Some(teller);
        }
        Ok(())
    }

    /// Only watches.
    async fn until_recovered(&self, kernel: usize) -> Result<()> {
        for home in self.living() {
            if home.actor.kernel == kernel {
                self.site.until_recovered(&home.escrow).await?;
                self.site.until_recovered(&home.ledger).await?;
            }
        }
        for home in self.living() {
            let tellers = Vec::from_iter(home.tellers.lock().iter().flatten().cloned());
            try_join_all(tellers.iter().map(|teller| self.site.until_served(&home.desk, teller))).await?;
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
            conflicts: match self.directory {
                Some(_) => site.listing(&home.ledger, "conflicts").await?,
                None => Vec::new(),
            },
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
            tables.iter().all(|tables| tables.is_tidy(after_losses)).then_some(())
        };
        let _judged_later = until("quiet", tidy).await;
        try_join_all((0..KERNELS).map(|kernel| self.audit(kernel))).await?;
        try_join_all((0..KERNELS).map(|kernel| self.site.operate(move || self.tables(kernel)))).await
    }

    async fn audit(&self, kernel: usize) -> Result<()> {
        let differences = self.site.audit(kernel).await?;
        self.differences.lock().extend(differences);
        Ok(())
    }

    async fn tables(&self, kernel: usize) -> Result<Tables> {
        let operator = self.site.network.operator(kernel).await?;
        let (status, peers) = (operator.status().await?, operator.peers().await?);
        let peer = |place| peers.iter().find(|peer| peer.id == self.site.network.id(place)).cloned();
        // Each peer's actor and mandate, and the witness of an escrow of 0.5.
        let shared = (KERNELS as u64 - 1) * if self.directory.is_some() { 2 } else { 3 };
        Ok(Tables {
            rows: status.rows,
            peers: (0..KERNELS).map(peer).collect(),
            differences_found: status.counters.table_differences,
            // Three roots, a desk, a witness, a door, two parties with their agents, and a mandate and a teller for each kernel.
            standing_objects: 10 + 2 * KERNELS as u64,
            standing_imports: shared + u64::from(self.directory.is_some()),
            standing_exports: shared,
        })
    }
}
