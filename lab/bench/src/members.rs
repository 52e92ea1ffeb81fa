//! Governors admit, suspend, reinstate and expel a member, and are replaced, while others settle. The busiest kernel replaces
//! its key, and one that was down catches up. Each change is timed from its submission until every copy has said that it is in force.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use vatkeep_charter::{Change, Charter, Governors, Member, Motion, PublicKey, Signed};
use vatkeep_client::node::{NodeAnswer, NodeCommand};
use vatkeep_kernel::Limits;
use vatkeep_local::Slot;
use vatkeep_node::{Dir, History, Key, Roster};

use crate::bank::{ANY_SWAP, Bank};
use crate::bystanders::{self, Bystanders};
use crate::report::Report;
use crate::rig::{self, Plan, Rig};
use crate::waits::{s_since, until};

const PROMISED_S: f64 = 5.0;
const ASKED_AT_ONCE: usize = 16;
/// The last kernels have no vats.
const SPARE: usize = 3;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(6..))]
    kernels: u16,
    /// How many of them run an escrow, and how many others a ledger.
    #[arg(long, default_value_t = 10)]
    escrows: usize,
    #[arg(long, default_value_t = 200)]
    ledgers: usize,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

struct Board {
    keys: [Key; 3],
    charter: Charter,
}

fn two_of(keys: &[Key]) -> Governors {
    Governors {
        quorum: 2,
        keys: keys.iter().map(|key| (key.public().to_string(), key.public())).collect(),
        directory: None,
    }
}

impl Board {
    /// Each member but the first is admitted singly, as in a network that has grown.
    fn found(members: &[Member]) -> Result<Self> {
        let keys = [(); 3].map(|()| Key::generate());
        let founding =
            Signed::new(None, 0, Change::Found { governors: two_of(&keys), members: members[..1].into() });
        let mut board =
            Self { charter: Charter::found(founding.signed_by(&keys[0]).signed_by(&keys[1]))?, keys };
        members[1..].iter().try_for_each(|member| board.decide(Motion::Admit(member.clone())))?;
        Ok(board)
    }

    fn decide(&mut self, motion: Motion) -> Result<()> {
        let proposal = self.charter.propose(motion, rand::random())?;
        self.take(proposal.signed_by(&self.keys[0]).signed_by(&self.keys[1]))
    }

    fn take(&mut self, signed: Signed) -> Result<()> {
        Ok(self.charter.take(vec![signed]).refused.pop().map_or(Ok(()), Err)?)
    }
}

struct Trial<'a> {
    rig: Arc<Rig>,
    board: Board,
    bystanders: Bystanders,
    report: &'a mut Report,
    longest_s: f64,
}

impl Trial<'_> {
    async fn at_every_copy(&self, ask: impl AsyncFn(Slot) -> Result<()>) -> Result<()> {
        let running =
            self.rig.network.slots().into_iter().filter(|slot| self.rig.network.pid(*slot).is_some());
        stream::iter(running)
            .map(async |slot| ask(slot).await)
            .buffer_unordered(ASKED_AT_ONCE)
            .try_collect()
            .await
    }

    /// Does what `vatkeep charter submit` does with the board's latest change.
    async fn submit(&mut self, event: &'static str, kernel: usize) -> Result<()> {
        let (start, network) = (Instant::now(), &self.rig.network);
        tokio::task::block_in_place(|| {
            History::save_charter(&Dir::new(network.dir(kernel)), &self.board.charter)
        })?;
        network.admin(kernel).node(NodeCommand::Reload).await?;
        self.time(event, start).await
    }

    async fn time(&mut self, event: &'static str, start: Instant) -> Result<()> {
        let wanted = NodeAnswer::Charter(Some(self.board.charter.summary().fingerprint.to_string()));
        let has_it = async |slot| {
            self.rig.network.admin(slot).node(NodeCommand::Charter).await.is_ok_and(|it| it == wanted)
        };
        self.at_every_copy(async |slot| {
            until("a copy had the change", async || Ok(has_it(slot).await)).await
        })
        .await?;
        self.longest_s = self.longest_s.max(s_since(start));
        self.report.figure(&format!("{event}_s"), s_since(start));
        self.bystanders.watched(event, start);
        Ok(())
    }

    async fn check(&self, key: PublicKey, is_admitted: bool) -> Result<()> {
        self.at_every_copy(async |slot| {
            let NodeAnswer::Roster(text) = self.rig.network.admin(slot).node(NodeCommand::Roster).await?
            else {
                bail!("{slot} gave no roster");
            };
            let is_own = Dir::new(self.rig.network.dir(slot)).key()?.public() == key;
            ensure!(is_own || text.contains(&key.to_string()) == is_admitted, "{slot} is wrong about {key}");
            Ok(())
        })
        .await?;
        // Writing out every roster is no part of the next change's cost.
        self.bystanders.gap().await;
        Ok(())
    }
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let kernels = usize::from(args.kernels);
    let (busy, [secretary, absent, newcomer]) =
        (args.escrows + args.ledgers, [3, 2, 1].map(|back| kernels - back));
    ensure!(args.escrows > 0 && args.ledgers > 1, "it takes an escrow and two ledgers");
    ensure!(busy + SPARE <= kernels, "--kernels must be {SPARE} more than --escrows and --ledgers together");
    ensure!(rig.rtt_ms == 0, "the charter gives each member its addresses, so this cannot add --rtt-ms");
    let plan = Plan::new(rig, kernels, Limits::default())?;
    let cards = Roster::load(&plan.network.root().join("roster.toml"))?.members;
    let board = Board::found(&cards[..newcomer])?;
    for slot in plan.network.slots() {
        let dir = Dir::new(plan.network.dir(slot));
        Roster::new(vec![cards[slot.kernel].clone()]).save(&dir.path().join("roster.toml"))?;
        plan.network.configure(slot, |config| config.roster = "roster.toml".into())?;
        if slot.kernel != newcomer {
            History::save_charter(&dir, &board.charter)?;
        }
    }
    let rig = plan.start().await?;
    let bank = Bank::open(&rig, 0..args.escrows, args.escrows..busy, 1000, 0).await?;
    let bystanders = Bystanders::start_at(&args.bystanders, &rig, bank.clone(), ANY_SWAP).await?;
    let mut trial = Trial { rig: rig.clone(), board, bystanders, report, longest_s: 0.0 };

    let Member { id, keys, .. } = &cards[newcomer];
    trial.board.decide(Motion::Admit(cards[newcomer].clone()))?;
    History::save_charter(&Dir::new(rig.network.dir(newcomer)), &trial.board.charter)?;
    rig.network.reload(newcomer);
    trial.submit("admit", secretary).await?;
    // Kernels log their marks of a change over the next seconds.
    let start = Instant::now();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    trial.bystanders.watched("marking", start);
    trial.check(keys[0], true).await?;
    let governors = two_of(&[&trial.board.keys[..2], &[Key::generate()]].concat());
    for (event, motion, is_admitted) in [
        ("suspend", Motion::Suspend(*id), false),
        ("appoint", Motion::Appoint(governors), false),
        ("reinstate", Motion::Reinstate(*id), true),
    ] {
        trial.board.decide(motion)?;
        trial.submit(event, secretary).await?;
        trial.check(keys[0], is_admitted).await?;
    }

    [absent, newcomer].into_iter().for_each(|kernel| rig.kill(kernel));
    trial.board.decide(Motion::Expel(*id))?;
    trial.submit("expel", secretary).await?;
    let (old, new) = (Dir::new(rig.network.dir(0)).key()?, Key::generate());
    trial.board.take(trial.board.charter.add_key(cards[0].id, &old, &new)?)?;
    trial.submit("add_key", 0).await?;
    for slot in rig.slots(0) {
        new.save(&Dir::new(rig.network.dir(slot)).key_path())?;
        rig.network.admin(slot).node(NodeCommand::Reload).await?;
    }
    trial.board.take(trial.board.charter.revise(cards[0].id, &new, None, [old.public()].into(), &[])?)?;
    trial.submit("withdraw_key", 0).await?;

    let start = Instant::now();
    rig.slots(absent).try_for_each(|slot| rig.network.start(slot))?;
    trial.time("catch_up", start).await?;
    for (key, is_admitted) in [(keys[0], false), (old.public(), false), (new.public(), true)] {
        trial.check(key, is_admitted).await?;
    }
    let Trial { bystanders, longest_s, .. } = trial;
    report.at_most("spread_s", longest_s, PROMISED_S);
    let charter_bytes = rig.network.dir(absent).join("roster.charter").metadata()?.len();
    report.count("charter_bytes_per_member", charter_bytes / kernels as u64);
    bystanders.finish(report).await?;
    report.count("payments", bank.swaps());
    rig.stop().await
}
