//! Settlements whose clients hang up once they are saved, so that millions can wait for a ledger that is cut off.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::FutureExt;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::task::unconstrained;
use tokio::time::sleep;
use vatkeep_client::{Client, Code};
use vatkeep_rig::examples::{Decision, Status, Summary, for_each_row};

use super::{Bank, Deal};
use crate::flow::Tally;
use crate::rig::Object;

const RETRY: Duration = Duration::from_millis(20);
/// The timeout of settlements that are to commit.
const A_DAY: Duration = Duration::from_secs(86_400);

/// The bank has one escrow.
pub struct Stranded {
    bank: Arc<Bank>,
    /// With one, every settlement must be refunded. Without, every one must commit.
    timeout: Option<Duration>,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    refused: u64,
    /// Settlements that were refunded at once, and so wait for nothing.
    declined: u64,
    waited: u64,
    newest: Option<Instant>,
    /// The last settlement of each batch that waits, and how many waited up to it.
    marks: Vec<(String, u64)>,
}

impl Bank {
    /// Commits a deal however long that takes. With `eager_repeats`, it asks again with no pause, and counts that.
    pub async fn settle_patiently(
        &self,
        deal: &Deal,
        client: &Client,
        eager_repeats: Option<&AtomicU64>,
    ) -> Result<()> {
        let request = self.request(deal, &self.ids.draw(), Some(A_DAY))?;
        let status: Status = loop {
            let Some(repeats) = eager_repeats else { break client.request(&request).await? };
            match client.attempt(&request).await {
                Err(error) if error.retry => repeats.fetch_add(1, Relaxed),
                reply => break reply?,
            };
            tokio::task::yield_now().await;
        }
        .decode()?;
        ensure!(status.ended_as(Decision::Committed), "a good settlement ended as {status:?}");
        self.expect(deal);
        Ok(())
    }
}

impl Stranded {
    pub fn new(bank: Arc<Bank>, timeout: Option<Duration>) -> Self {
        Self { bank, timeout, book: Mutex::default() }
    }

    pub fn escrow(&self) -> &Object {
        &self.bank.escrows[0].object
    }

    fn book(&self) -> std::sync::MutexGuard<'_, Book> {
        self.book.lock().expect("nothing panics under this lock")
    }

    async fn status(&self, id: &str) -> Result<Option<Status>> {
        self.escrow().ask("status", (id,)).await
    }

    /// Submits `count` swaps, and returns once each has been saved or refused for a full outbox.
    pub async fn fill(&self, count: u64) -> Result<()> {
        let mut swaps = Vec::new();
        for _ in 0..count {
            let id = self.bank.ids.draw();
            let mut rng = SmallRng::seed_from_u64(u64::from_str_radix(&id[..8], 16)?);
            let mut deal = self.bank.draw(&mut rng, 1);
            if self.timeout.is_some() {
                // A refund waits only for its payer's ledger.
                (deal.legs[0].0, deal.legs[1].0) = (0, 1);
            }
            swaps.push((self.bank.request(&deal, &id, Some(self.timeout.unwrap_or(A_DAY)))?, deal, id));
        }
        while let Some((.., last)) = swaps.last() {
            let connection = self.escrow().client.connection().await?;
            let answers: Vec<_> = swaps.iter().map(|(request, ..)| connection.send(request)).collect();
            // A vat takes one client's calls in order, so whatever was refused has been by the time this is answered.
            self.status(last).await?;
            let (mut again, mut waiting) = (Vec::new(), Vec::new());
            for ((request, deal, id), answer) in swaps.into_iter().zip(answers) {
                match unconstrained(answer).now_or_never() {
                    None => waiting.push((deal, id)),
                    Some(Ok(_)) => self.book().declined += 1,
                    Some(Err(error))
                        if error.code == Code::OutboxFull || error.message.contains("OutboxFull") =>
                    {
                        self.book().refused += 1
                    }
                    Some(Err(error)) if error.retry => again.push((request, deal, id)),
                    Some(Err(error)) => return Err(error.into()),
                }
            }
            waiting.iter().filter(|_| self.timeout.is_none()).for_each(|(deal, _)| self.bank.expect(deal));
            if let Some((_, id)) = waiting.last() {
                let book = &mut *self.book();
                book.waited += waiting.len() as u64;
                book.newest = Some(Instant::now());
                book.marks.push((id.clone(), book.waited));
            }
            swaps = again;
            if !swaps.is_empty() {
                sleep(RETRY).await;
            }
        }
        Ok(())
    }

    /// Whether the newest settlement has been decided.
    pub async fn is_decided(&self) -> Result<bool> {
        let Some((last, _)) = self.book().marks.last().cloned() else { return Ok(true) };
        Ok(self.status(&last).await?.is_some_and(|status| status.outcome != Decision::Pending))
    }

    /// Whether all have timed out, and freed their holds at the ledger that is in reach. One whose payer is cut off has no
    /// outcome until the heal.
    pub async fn has_timed_out(&self) -> Result<bool> {
        let Some((newest, timeout)) = self.book().newest.zip(self.timeout) else { return Ok(true) };
        let is_due = newest.elapsed() >= timeout;
        Ok(is_due && self.open_holds(1).await? == 0)
    }

    pub async fn open_holds(&self, ledger: usize) -> Result<u64> {
        Ok(self.bank.ledgers[ledger].object.ask::<Summary>("summary", ()).await?.open_holds)
    }

    /// Settlements end roughly in order, so a few of them show how many have.
    pub async fn tally(&self) -> Result<Tally> {
        let (mut ended, mut open) = (0, self.book().marks.len());
        while ended < open {
            let middle = (ended + open) / 2;
            let id = self.book().marks[middle].0.clone();
            let status = self.status(&id).await?;
            ensure!(status.is_some(), "settlement {id} was taken, and is not known");
            (ended, open) = if status.is_some_and(|status| status.applied) {
                (middle + 1, open)
            } else {
                (ended, middle)
            };
        }
        let book = self.book();
        let answered = book.marks[..ended].last().map_or(0, |(_, count)| *count);
        let refused = book.refused + book.declined;
        Ok(Tally { asked: book.waited + refused, answered, refused, ..Tally::default() })
    }

    /// Once nothing waits: the escrow lists each settlement as ended in the right way, and the ledgers agree.
    pub async fn check(&self) -> Result<()> {
        let right = if self.timeout.is_some() { Decision::Refunded } else { Decision::Committed };
        let check = |status: Status| {
            ensure!(status.ended_as(right), "{status:?} should have been {right:?}");
            Ok(())
        };
        let Object { client, url, .. } = self.escrow();
        let listed = for_each_row(client, *url, "settlements", ().into(), check).await?;
        let taken = Some(self.book()).map_or(0, |book| book.waited + book.declined);
        ensure!(listed == taken, "the escrow lists {listed} of its {taken} settlements");
        self.bank.check().await
    }
}
