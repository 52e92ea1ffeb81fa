//! What fills an outbox: one sender's work for one receiver.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use vatkeep_rig::examples::{Summary, open_accounts};

use crate::bank::{Bank, Stranded};
use crate::flow::{Flow, Tally};
use crate::rig::{NewIds, Object, Rig};
use crate::waits::until;

const ACCOUNTS: u64 = 10_000;

#[derive(Clone, Copy, PartialEq, Debug, clap::ValueEnum)]
pub enum Load {
    /// Swaps of the shipped escrow with one ledger cut off. Each times out, and leaves its reserve.
    Refunds,
    /// Swaps with both ledgers cut off, and timeouts so long that all commit. Each leaves two reserves.
    Commits,
    /// Reserves and commits at the shipped ledger, from a vat that sets no timeout.
    Payments,
    /// Awaited calls to an echo vat.
    Echo,
}

impl Load {
    /// The outbox entries that one piece of work leaves.
    pub fn entries(self) -> u64 {
        if matches!(self, Self::Echo | Self::Refunds) { 1 } else { 2 }
    }
}

#[derive(Clone)]
pub enum Pile {
    Settlements(Arc<Stranded>),
    Payments { payer: Object, ledger: Object, ids: Arc<NewIds> },
    Echo(Flow),
}

pub struct Plan<'a> {
    pub load: Load,
    /// Roots of the bench vat.
    pub from: &'a Object,
    pub to: &'a Object,
    /// A kernel that is never cut off, for the other leg of a refund.
    pub healthy: usize,
    pub bytes: u32,
    pub timeout: Duration,
}

impl Pile {
    pub async fn new(rig: &Rig, plan: Plan<'_>) -> Result<Self> {
        let Plan { load, from, to, healthy, bytes, timeout } = plan;
        let settlements = async |other, timeout| {
            let (escrows, ledgers) = ([from.kernel].into_iter(), [to.kernel, other].into_iter());
            let bank = Bank::open(rig, escrows, ledgers, ACCOUNTS, bytes as usize).await?;
            Ok(Self::Settlements(Arc::new(Stranded::new(bank, timeout))))
        };
        match load {
            Load::Refunds => settlements(healthy, Some(timeout)).await,
            Load::Commits => settlements(to.kernel, None).await,
            Load::Payments => {
                let ledger = rig.deploy(to.kernel, "ledger", vatkeep_vats::LEDGER).await?;
                open_accounts(&ledger.client, ledger.url, ACCOUNTS, 0).await?;
                let payer = from.make("payer", (rig.introduce(&ledger, from.kernel).await?, bytes)).await?;
                Ok(Self::Payments { payer, ledger, ids: rig.ids.clone() })
            }
            Load::Echo => Ok(Self::Echo(Flow::new(rig, from, to, bytes).await?)),
        }
    }

    /// Returns once each piece of work has been sent or refused.
    pub async fn fill(&self, count: u64) -> Result<()> {
        match self {
            Self::Settlements(stranded) => stranded.fill(count).await,
            Self::Payments { payer, ids, .. } => {
                let payment = |_| (ids.draw(), rand::random_range(0..ACCOUNTS), rand::random_range(1..=1000));
                let payments: Vec<(String, u64, u32)> = (0..count).map(payment).collect();
                payer.call::<Tally>("fill", (payments,)).await.map(drop)
            }
            Self::Echo(flow) => flow.fill(count).await.map(drop),
        }
    }

    /// For settlements, whether the newest has its outcome.
    pub async fn is_decided(&self) -> Result<bool> {
        if let Self::Settlements(stranded) = self { stranded.is_decided().await } else { Ok(true) }
    }

    pub async fn tally(&self) -> Result<Tally> {
        match self {
            Self::Settlements(stranded) => stranded.tally().await,
            Self::Payments { payer, .. } => Tally::of(payer).await,
            Self::Echo(flow) => flow.tally().await,
        }
    }

    /// Waits until all of it has ended, and checks every answer. Returns how much was not refused.
    pub async fn check(&self) -> Result<u64> {
        until("the backlog has ended", async || Ok(self.tally().await?.waiting() == 0)).await?;
        let tally = self.tally().await?;
        match self {
            Self::Settlements(stranded) => stranded.check().await?,
            Self::Payments { ledger, .. } => {
                let summary: Summary = ledger.ask("summary", ()).await?;
                ensure!(
                    (summary.total, summary.open_holds) == (tally.sum.into(), 0),
                    "{tally:?} left {summary:?}"
                );
            }
            Self::Echo(flow) => drop(flow.check().await?),
        }
        Ok(tally.answered)
    }
}
