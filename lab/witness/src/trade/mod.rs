//! Settlements, repeats, questions and deals, while kernels go back to their backups or an operator does chores.
//!
//! Three kernels have a ledger, and the first two of them an escrow. A fourth has the directory. Unlike a storm's
//! restores, these lose history, and no one reads it first.

mod books;
mod chores;
mod judge;
mod load;
mod restores;
mod upgrade;

use std::{
    cell::{Cell, OnceCell, RefCell},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, anyhow};
use fastrand::Rng;
use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::sleep;

pub use self::{
    books::{Books, Payment},
    judge::judge,
};
use crate::{
    directory::Directory,
    follower::Follower,
    record::{ACCOUNTS, Decided, Entry, OPENING_BALANCE},
    site::{Runner, Site, Url, until},
    storm::Upgrade,
};

const LEDGERS: usize = 3;
const ESCROWS: usize = 2;
const DIRECTORY: usize = LEDGERS;
/// By escrow, the kernel at which its clients ask their questions.
const ASKED_AT: [usize; ESCROWS] = [0, 2];
const CLIENTS: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq, Debug, clap::ValueEnum)]
pub enum Plot {
    /// In each round one to three kernels are restored or moved, among other faults.
    Restores,
    /// The manual's procedures for three copies, in a random order.
    Chores,
}

impl Plot {
    pub fn copies(self) -> &'static [usize] {
        if self == Self::Chores { &[3] } else { &[1, 3] }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub plot: Plot,
    pub copies: usize,
    pub seed: u64,
    pub rounds: usize,
}

impl Options {
    fn is_tight(self) -> bool {
        self.plot == Plot::Restores && self.seed.is_multiple_of(3)
    }

    /// Any of the last three backups may be restored, and some are taken within a recovery. Otherwise rows are pruned.
    fn has_old_backups(self) -> bool {
        self.plot == Plot::Restores && self.seed.is_multiple_of(2)
    }

    /// A restored kernel gets a new incarnation only if it does not serve without.
    fn is_hopeful(self) -> bool {
        self.plot == Plot::Chores || self.seed % 4 == 3
    }
}

/// An escrow, and what its clients hold.
struct Counter {
    escrow: Url,
    desk: Url,
    tellers: Vec<Url>,
    arbiter: Url,
    questions: Url,
    worker: Url,
    /// The questions as the escrow's kernel knows them.
    asker: RefCell<Url>,
}

struct Trade<'a> {
    site: Site,
    program: &'a Path,
    options: Options,
    ledgers: Vec<Url>,
    counters: Vec<Counter>,
    directory: OnceCell<Directory>,
    /// By kernel, each with the time at which it began.
    backups: RefCell<[Vec<(u64, PathBuf)>; LEDGERS + 1]>,
    books: RefCell<Books>,
    /// Nothing is pruned meanwhile, since that would outdate the earlier release's backups.
    is_upgrading: Cell<bool>,
    is_over: Cell<bool>,
}

/// With an `upgrade`, it begins on the earlier release.
pub async fn run(program: &Path, options: Options, upgrade: Option<&Upgrade>) -> Result<Books> {
    let runner = upgrade.map_or(Runner::Faulty(program), |it| Runner::Installed(&it.from));
    let site = Site::start(runner, LEDGERS + 1, options.copies, |config| {
        let limits = &mut config.limits;
        limits.checkpoint_bytes = 300_000;
        if options.is_tight() {
            (limits.peer_outbox_entries, limits.short_outbox_entries, limits.vat_queue_entries) = (12, 2, 8);
        }
    });
    let mut trade = Trade {
        site: site.await?,
        program,
        options,
        ledgers: Vec::new(),
        counters: Vec::new(),
        directory: OnceCell::new(),
        backups: RefCell::default(),
        books: Books { is_tight: options.is_tight(), ..Books::default() }.into(),
        is_upgrading: upgrade.is_some().into(),
        is_over: false.into(),
    };
    trade.furnish(upgrade).await?;
    trade.carry_on(upgrade).await.map_err(|error| anyhow!("{error:#}{}", trade.site.deaths()))?;
    Ok(trade.books.take())
}

impl Trade<'_> {
    async fn furnish(&mut self, upgrade: Option<&Upgrade>) -> Result<()> {
        let (site, [_, escrow, ledger]) = (&self.site, Upgrade::first_vats(upgrade)?);
        for kernel in 0..LEDGERS {
            let ledger = site.deploy(kernel, "ledger", &ledger).await?;
            site.change(
                &ledger,
                "open_accounts",
                json!([kernel as u64 * ACCOUNTS, ACCOUNTS, OPENING_BALANCE]),
            )
            .await?;
            self.ledgers.push(ledger);
        }
        let arbiter = Upgrade::first_vat(upgrade, "arbiter", vatkeep_vats::ARBITER)?;
        let questions = Upgrade::first_vat(upgrade, "questions", vatkeep_vats::QUESTIONS)?;
        for (kernel, asked_at) in ASKED_AT.into_iter().enumerate() {
            let escrow = site.deploy(kernel, "escrow", &escrow).await?;
            let (tellers, desk) =
                (self.connect(&escrow).await?, site.get_url(&escrow, "desk", json!([])).await?);
            let arbiter = site.deploy_with(kernel, "arbiter", &arbiter, json!([desk.argument()])).await?;
            let questions = site.deploy(asked_at, "questions", &questions).await?;
            let (worker, asker) =
                (site.get_url(&questions, "worker", json!([])).await?, questions.clone().into());
            self.counters.push(Counter { escrow, desk, tellers, arbiter, questions, worker, asker });
        }
        self.introduce_questions().await?;
        self.enrol(&Upgrade::first_vat(upgrade, "directory", vatkeep_vats::DIRECTORY)?).await
    }

    /// Returns a teller for each ledger.
    async fn connect(&self, escrow: &Url) -> Result<Vec<Url>> {
        let (terms, mut tellers) =
            (json!({"debit": [[0, LEDGERS as u64 * ACCOUNTS]], "limit": u32::MAX}), Vec::new());
        for ledger in &self.ledgers {
            tellers.push(self.site.connect(escrow, ledger, &terms).await?);
        }
        Ok(tellers)
    }

    async fn introduce_questions(&self) -> Result<()> {
        for counter in self.counters.iter().filter(|it| it.questions.kernel != it.desk.kernel) {
            counter.asker.replace(self.site.introduce(&counter.questions, counter.desk.kernel).await?);
        }
        Ok(())
    }

    async fn enrol(&self, module: &[u8]) -> Result<()> {
        let directory =
            Directory::of(&self.site, self.site.deploy(DIRECTORY, "directory", module).await?).await?;
        for (party, vat) in self.parties() {
            directory.enrol(&self.site, party, vat).await?;
        }
        self.directory.get_or_init(|| directory);
        Ok(())
    }

    fn directory(&self) -> &Directory {
        self.directory.get().expect("every party has been enrolled")
    }

    fn parties(&self) -> impl Iterator<Item = (&Url, &'static str)> {
        let escrows = self.counters.iter().map(|counter| (&counter.escrow, "escrow"));
        self.ledgers.iter().map(|ledger| (ledger, "ledger")).chain(escrows)
    }

    async fn carry_on(&self, upgrade: Option<&Upgrade>) -> Result<()> {
        let plot = async {
            let mut dice = Rng::with_seed(!self.options.seed);
            if let Some(upgrade) = upgrade {
                self.upgrade(upgrade, &mut dice).await?;
                self.is_upgrading.set(false);
            }
            match self.options.plot {
                Plot::Restores => self.restore_in_rounds(&mut dice).await?,
                Plot::Chores => self.do_chores(&mut dice).await?,
            }
            self.until_more_payments(300).await?;
            self.is_over.set(true);
            anyhow::Ok(())
        };
        let ((), _, _, statements, outcomes) = tokio::try_join!(
            plot,
            try_join_all((0..CLIENTS).map(|number| self.client(number))),
            try_join_all(self.counters.iter().map(|counter| self.worker(counter))),
            try_join_all(self.ledgers.iter().map(|ledger| self.follow(ledger, "statement"))),
            try_join_all(self.counters.iter().map(|counter| self.follow(&counter.escrow, "outcomes"))),
        )?;
        self.end_deals().await;
        self.read_books(statements, outcomes).await
    }

    async fn until_more_payments(&self, count: usize) -> Result<()> {
        let goal = self.books.borrow().payments.len() + count;
        until("more payments", || async { (self.books.borrow().payments.len() >= goal).then_some(()) }).await
    }

    async fn follow<Row: DeserializeOwned>(&self, party: &Url, listing: &str) -> Result<Follower<Row>> {
        let mut follower = Follower::new(party.clone());
        while !self.is_over.get() {
            sleep(Duration::from_millis(200)).await;
            follower.read_or_resume(&self.site, listing).await?;
            if !self.options.has_old_backups() && !self.is_upgrading.get() && fastrand::u8(..20) == 0 {
                self.site.call(party, "prune", json!([follower.cursor])).await?;
            }
        }
        Ok(follower)
    }

    async fn read_books(
        &self,
        statements: Vec<Follower<Entry>>,
        outcomes: Vec<Follower<Decided>>,
    ) -> Result<()> {
        let (site, mut books) = (&self.site, self.books.take());
        for (ledger, mut follower) in self.ledgers.iter().zip(statements) {
            while follower.read_or_resume(site, "statement").await? {}
            let conflicts: Vec<String> = site.listing(ledger, "conflicts").await?;
            for conflict in &conflicts {
                site.change(ledger, "dismiss", json!([conflict])).await?;
            }
            books.ledgers.push(books::Ledger {
                followed: follower.rows,
                statement: site.listing(ledger, "statement").await?,
                balances: site.listing(ledger, "balances").await?,
                holds: site.listing(ledger, "holds").await?,
                mandates: site.listing(ledger, "mandates").await?,
                conflicts,
            });
        }
        for (Counter { escrow, .. }, mut follower) in self.counters.iter().zip(outcomes) {
            while follower.read_or_resume(site, "outcomes").await? {}
            books.escrows.push(books::Escrow {
                followed: follower.rows,
                outcomes: site.listing(escrow, "outcomes").await?,
                settlements: site.listing(escrow, "settlements").await?,
            });
        }
        let calm = self.until_nothing_is_critical(async |_| Ok(())).await;
        books.alarms.extend(calm.err().map(|error| format!("{error:#}")));
        books.alarms.extend(try_join_all((0..=DIRECTORY).map(|kernel| site.audit(kernel))).await?.concat());
        books.complaints = site.complaints(self.options.is_hopeful())?;
        books.takeovers = site.takeovers()?;
        self.books.replace(books);
        Ok(())
    }

    /// Each look at a kernel follows a call of `attend` for it.
    async fn until_nothing_is_critical(&self, attend: impl AsyncFn(usize) -> Result<()>) -> Result<()> {
        for slot in self.site.network.slots() {
            let check = || async {
                attend(slot.kernel).await?;
                let output = self.site.vatkeep(self.program, slot, "check").await?;
                let said = String::from_utf8_lossy(&output.stdout);
                anyhow::ensure!(matches!(output.status.code(), Some(0 | 1)), "{slot}: {said}");
                Ok(())
            };
            self.site.operate(check).await?;
        }
        Ok(())
    }
}
