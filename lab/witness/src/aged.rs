//! Settlements with random IDs, on stores that outgrow their memory, while kernels are killed and lose power.
//!
//! A storm's stores stay small, so only this reaches cold reads, sorted runs and their merges. With an earlier release,
//! that one fills the stores for the first half, and the faults then strike their migration.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::time::sleep;
use vatkeep_faulty::Faults;
use vatkeep_local::{Program, Slot};

use crate::{
    Promise::{Keys, Money, NothingEarly},
    Verdict,
    ids::shaped,
    record::{Answer, Balance, Entry, random_id},
    site::{Runner, Site, Url},
    storm::{Upgrade, lose_power, until_whole, upgrade_examples},
};

/// The escrow is at kernel 0.
const LEDGERS: [usize; 2] = [1, 2];
const ACCOUNTS: u64 = 100_000;
const OPENING: i64 = 1_000_000;
const SETTLEMENTS: u64 = 60_000;
/// Each has a paying leg at one ledger and a receiving leg at the other.
const PAIRS: usize = 5;
const OPEN: usize = 200;

struct Books {
    site: Site,
    escrow: Url,
    /// Each ledger at its home, and at the escrow.
    ledgers: Vec<(Url, Url)>,
    seed: u64,
    /// Each answer, with its key.
    told: RefCell<BTreeMap<u64, (String, Answer)>>,
    /// Several copies have yet to be killed at once, after which the escrow may be unable to measure the outage.
    awaits_blackout: Cell<bool>,
    verdict: RefCell<Verdict>,
}

pub async fn run(program: &Path, copies: usize, seed: u64, earlier: Option<&Upgrade>) -> Result<Verdict> {
    let runner = earlier.map_or(Runner::Faulty(program), |it| Runner::Installed(&it.from));
    let site = Site::start(runner, 3, copies, |config| {
        config.memory_bytes = earlier.is_none().then_some(32 << 20);
    });
    let site = site.await?;
    let [_, escrow, ledger] = Upgrade::first_vats(earlier)?;
    let mut ledgers = Vec::new();
    for kernel in LEDGERS {
        let home = site.deploy(kernel, "ledger", &ledger).await?;
        for first in (0..ACCOUNTS).step_by(2000) {
            site.change(&home, "open_accounts", json!([first, 2000, OPENING])).await?;
        }
        ledgers.push((home.clone(), site.introduce(&home, 0).await?));
    }
    let escrow = site.deploy(0, "escrow", &escrow).await?;
    for (place, (_, ledger)) in ledgers.iter().enumerate() {
        site.change(&escrow, "connect", json!([place.to_string(), ledger.argument()])).await?;
    }
    let (told, verdict) = Default::default();
    let awaits_blackout = Cell::new(earlier.is_some() && copies > 1);
    let books = Books { site, escrow, ledgers, seed, told, awaits_blackout, verdict };
    let done = books.age(earlier.map(|_| program)).await;
    done.map_err(|error| anyhow!("{error:#}{}", books.site.deaths()))?;
    Ok(books.verdict.take())
}

impl Books {
    async fn age(&self, later: Option<&Path>) -> Result<()> {
        let (site, strikes) = (&self.site, Cell::new(0));
        let halfway = if later.is_some() { SETTLEMENTS / 2 } else { 0 };
        let faults = async {
            while (self.told.borrow().len() as u64) < halfway {
                sleep(Duration::from_millis(50)).await;
            }
            if let Some(program) = later {
                self.migrate(program).await?;
                self.awaits_blackout.set(false);
            }
            self.strike(&strikes).await
        };
        let load = stream::iter(0..SETTLEMENTS).map(Ok).try_for_each_concurrent(OPEN, |it| self.settle(it));
        tokio::try_join!(load, faults)?;
        let sizes = (0..3).map(|kernel| site.network.disk_bytes(kernel).map(|bytes| bytes >> 20));
        eprintln!("{} faults, and stores of {:?} MiB", strikes.get(), sizes.collect::<Result<Vec<_>>>()?);
        self.check().await
    }

    /// Its ID, and each leg's ledger, account and amount.
    fn settlement(&self, number: u64) -> (String, Vec<(usize, u64, i64)>) {
        let mut dice = Rng::with_seed(self.seed << 32 | number);
        let id = shaped(&random_id(&mut dice));
        let pair = |_| {
            let amount = dice.i64(-100..100);
            [(0, dice.u64(..ACCOUNTS), amount), (1, dice.u64(..ACCOUNTS), -amount)]
        };
        (id, (0..PAIRS).flat_map(pair).collect())
    }

    fn args(&self, number: u64) -> (String, Value) {
        let (id, legs) = self.settlement(number);
        let leg = |(ledger, account, amount): (usize, u64, i64)| json!({"ledger": self.ledgers[ledger].1.argument(), "account": account, "amount": amount});
        let args = json!([{"id": id, "legs": Vec::from_iter(legs.into_iter().map(leg))}]);
        (id, args)
    }

    /// Gives the last key that it used.
    async fn first_answer(&self, number: u64) -> Result<(String, Answer)> {
        let (mut key, args) = self.args(number);
        loop {
            let may_meet_blackout = self.awaits_blackout.get();
            let answer = self.site.ask(0, &self.escrow.call("settle", args.clone(), Some(&key))).await?;
            let is_unmeasured = matches!(&answer, Answer::Error(error) if error.message.contains("could not measure an outage"));
            if !(may_meet_blackout && is_unmeasured) {
                return Ok((key, answer));
            }
            key = random_id(&mut Rng::new());
        }
    }

    /// Settles, and then asks about an earlier settlement, whose rows have long left memory.
    async fn settle(&self, number: u64) -> Result<()> {
        let (key, answer) = self.first_answer(number).await?;
        let commits = answer.result().is_some_and(|it| it["outcome"] == "committed" && it["applied"] == true);
        self.verdict
            .borrow_mut()
            .require(Money, "a funded settlement commits", commits, || format!("{answer:?}"));
        self.told.borrow_mut().insert(number, (key, answer));
        let earlier = fastrand::u64(..=number);
        let Some((key, told)) = self.told.borrow().get(&earlier).cloned() else { return Ok(()) };
        let (id, args) = self.args(earlier);
        let (promise, claim, line) = match number % 3 {
            0 => (Keys, "an old key has its outcome", self.escrow.look_up(&key)),
            1 => (Money, "an old ID has its outcome", self.escrow.call("settle", args, None)),
            _ => (NothingEarly, "an old status is read", self.escrow.call("status", json!([id]), None)),
        };
        let again = self.site.ask(0, &line).await?;
        self.verdict
            .borrow_mut()
            .require(promise, claim, again == told, || format!("{told:?}, then {again:?}"));
        Ok(())
    }

    async fn migrate(&self, program: &Path) -> Result<()> {
        let (site, network) = (&self.site, &self.site.network);
        // Ledgers first.
        for kernel in (0..3).rev() {
            for slot in site.slots(kernel) {
                network.kill(slot);
                network.set_program(slot, Program::new(program, &["kernel"]));
                network.set_args(slot, Faults { power_loss: true, ..Faults::default() }.args());
                network.configure(slot, |config| config.memory_bytes = Some(32 << 20))?;
            }
            for ms in [10, 30, 100, 300] {
                site.slots(kernel).try_for_each(|slot| network.start(slot))?;
                sleep(Duration::from_millis(ms)).await;
                site.slots(kernel).for_each(|slot| network.kill(slot));
            }
            network.start_all().await?;
            upgrade_examples(site, kernel, [kernel == 0, kernel != 0]).await?;
        }
        Ok(())
    }

    async fn strike(&self, strikes: &Cell<u64>) -> Result<()> {
        let (site, mut dice) = (&self.site, Rng::with_seed(!self.seed));
        while (self.told.borrow().len() as u64) < SETTLEMENTS {
            sleep(Duration::from_millis(dice.u64(..2500))).await;
            let kernel = dice.usize(..3);
            until_whole(site, kernel).await?;
            let slot = Slot { kernel, copy: dice.usize(..site.network.copies()) };
            match dice.u8(..4) {
                0 if site.network.copies() > 1 => site.network.wipe(slot)?,
                0 | 1 => site.network.kill(slot),
                _ => drop(lose_power(site, slot).await?),
            }
            site.restart(slot).await?;
            strikes.set(strikes.get() + 1);
        }
        Ok(())
    }

    async fn check(&self) -> Result<()> {
        let (site, mut legs) = (&self.site, BTreeMap::new());
        let mut balances = [vec![OPENING; ACCOUNTS as usize], vec![OPENING; ACCOUNTS as usize]];
        for (id, asked) in (0..SETTLEMENTS).map(|number| self.settlement(number)) {
            for (place, leg @ (ledger, account, amount)) in asked.into_iter().enumerate() {
                balances[ledger][account as usize] += amount;
                legs.insert((id.clone(), place), leg);
            }
        }
        for (ledger, (home, _)) in self.ledgers.iter().enumerate() {
            let shown: Vec<Balance> = site.listing(home, "balances").await?;
            let statement: Vec<Entry> = site.listing(home, "statement").await?;
            let mut verdict = self.verdict.borrow_mut();
            for (account, wanted) in balances[ledger].iter().enumerate() {
                let shown = shown.get(account).context("an account is missing")?;
                let right = (shown.account, shown.balance, shown.held) == (account as u64, *wanted, 0);
                verdict.require(Money, "a balance is its committed legs", right, || format!("{shown:?}"));
            }
            for entry in statement {
                let Some(leg) = entry.id.clone().zip(entry.leg) else { continue };
                let once = legs.remove(&leg) == Some((ledger, entry.account, entry.amount));
                verdict.require(Money, "a committed leg is entered once", once, || format!("{entry:?}"));
            }
        }
        let example = || format!("{} are not, such as {:?}", legs.len(), legs.first_key_value());
        self.verdict.borrow_mut().require(Money, "every committed leg is entered", legs.is_empty(), example);
        Ok(())
    }
}
