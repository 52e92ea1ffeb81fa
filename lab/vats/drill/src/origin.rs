//! Where operations start, and where standing references are kept.
//!
//! An error that says `identity:` means that one object was seen as two.

use vatkeep_sdk::{Eventual, prelude::*};
use vatkeep_settlement::{Escrow, Leg, Settlement, Status};

use crate::{
    Failure, Notice, PAGE_ROWS, Station, StationCalls, THROWN,
    parts::{StepCalls, Token},
};

/// Batches of standing references that one call deals with.
const BATCHES_AT_ONCE: usize = 8;
/// One in this many standing references is sent home to be recognised.
const SAMPLE_EVERY: usize = 16;

/// A peer, and a number among its batches.
type BatchKey = (u64, u64);

#[record]
struct Batch {
    home: Ref<Station>,
    tokens: Vec<Ref<Token>>,
}

#[record]
pub struct Standing {
    pub peer: u64,
    pub batch: u64,
    pub held: u64,
    pub error: Option<String>,
}

#[object]
pub struct Origin {
    escrow: Ref<Escrow>,
    kernel: u64,
    place: u64,
    /// The last notice's number, by kernel and ledger.
    numbers: Map<(u64, u64), u64>,
    standing: Map<BatchKey, Batch>,
    /// Messages from cranks that threw, by ID. There should be none.
    leaked: Map<String, ()>,
}

/// Throws if backpressure refused the send, so that the client is told to retry and nothing is left behind.
fn admitted<T: vatkeep_sdk::Data>(promise: Promise<T>) -> Result<Promise<T>> {
    match promise.settled() {
        Some(Err(refusal)) => Err(refusal),
        _ => Ok(promise),
    }
}

/// Takes a leg's payload for a message that goes ahead of its reserve, which then carries the plain bytes.
fn take_payload(settlement: &mut Settlement, leg: usize) -> Option<Bytes> {
    std::mem::replace(&mut settlement.legs[leg].memo, settlement.note.clone())
}

#[tails]
async fn settle(this: Ref<Origin>, settlement: Settlement) -> Result<Eventual<Status>> {
    Escrow::settle(this.read(|origin| origin.escrow), settlement).await
}

#[methods]
impl Origin {
    pub(crate) fn create(escrow: Ref<Escrow>, kernel: u64, place: u64) -> Ref<Self> {
        Ref::new(Self {
            escrow,
            kernel,
            place,
            numbers: Map::new(),
            standing: Map::new(),
            leaked: Map::new(),
        })
    }

    /// The first leg's ledger is reached by `depth` calls, of which only the last is awaited.
    pub async fn pipelined(
        this: Ref<Self>,
        mut settlement: Settlement,
        first: Ref<Station>,
        depth: u32,
    ) -> Result<Eventual<Status>> {
        if depth > 0 {
            let mut step = admitted(first.step(depth - 1, take_payload(&mut settlement, 0)))?;
            for _ in 1..depth {
                step = admitted(step.pipeline().cast().next(&settlement.note))?;
            }
            ensure!(
                step.await? == settlement.legs[0].ledger.cast(),
                "identity: a chain of calls led to another ledger"
            );
        }
        settle(this, settlement).await
    }

    pub async fn long_hold(
        this: Ref<Self>,
        mut settlement: Settlement,
        first: Ref<Station>,
        release: Time,
    ) -> Result<Eventual<Status>> {
        let gate = first.promise(0, release, true, take_payload(&mut settlement, 0));
        settlement.when = Some(admitted(gate)?.cast());
        settle(this, settlement).await
    }

    /// Its `when` is the call that throws, so it commits if that crank does.
    pub async fn throw(
        this: Ref<Self>,
        mut settlement: Settlement,
        second: Ref<Station>,
    ) -> Result<Eventual<Status>> {
        let payload = take_payload(&mut settlement, 1);
        let Leg { account, amount, .. } = settlement.legs[1];
        settlement.when =
            Some(admitted(second.throw(&settlement.id, account, amount, this, payload))?.cast());
        settle(this, settlement).await
    }

    /// Repeats a settlement whose escrow has lost its `when`, with one that has ended as that did.
    pub async fn repeat(
        this: Ref<Self>,
        mut settlement: Settlement,
        is_thrown: bool,
    ) -> Result<Eventual<Status>> {
        let (when, resolver) = Promise::<()>::open();
        if is_thrown {
            resolver.reject(THROWN);
        } else {
            resolver.fulfil(());
        }
        settlement.when = Some(when.cast());
        settle(this, settlement).await
    }

    pub async fn handoff(
        this: Ref<Self>,
        mut settlement: Settlement,
        first: Ref<Station>,
        second: Ref<Station>,
    ) -> Result<Eventual<Status>> {
        let number = settlement.legs[0].account;
        let account = first.account(number, take_payload(&mut settlement, 0)).await?;
        let payload = take_payload(&mut settlement, 1);
        let once = second.take(&settlement.id, account, payload);
        let twice = second.take_again(&settlement.id, account, number, &settlement.note);
        join_all(&[once, twice]).await.into_iter().collect::<Result<()>>()?;
        settle(this, settlement).await
    }

    pub async fn open_promise(
        _this: Ref<Self>,
        id: u64,
        target: Ref<Station>,
        release: Time,
        payload: Bytes,
    ) -> Result<u64> {
        let value = target.promise(id, release, false, Some(payload)).cast::<u64>().await;
        value.map_err(|error| {
            let failure = Failure::of(id, &error);
            error.with_data(&failure)
        })
    }

    /// Fetches half of the references, and drops them in the crank that asks for them again with as many new ones.
    /// Returns how many the target recognised.
    pub async fn churn(
        this: Ref<Self>,
        id: u64,
        target: Ref<Station>,
        count: u32,
        payload: Bytes,
        note: Bytes,
    ) -> Result<u64> {
        target.fetch(id, count / 2, payload).await?;
        tail!(Self::churn_again(this, id, target, count, note))
    }

    async fn churn_again(
        _this: Ref<Self>,
        id: u64,
        target: Ref<Station>,
        count: u32,
        note: Bytes,
    ) -> Result<u64> {
        let tokens = target.fetch_again(id, count, &note).await?;
        target.compare(id, tokens, note).await
    }

    /// Returns the message's number among those from this vat to that ledger.
    pub fn notice(&mut self, id: u64, target: Ref<Station>, at: (u64, u64), payload: Bytes) -> Result<u64> {
        let number = self.numbers.get(&at).unwrap_or(0) + 1;
        self.numbers.insert(&at, &number);
        target.notify_as(id).hear(Notice(id, self.kernel, self.place, number), payload)?;
        Ok(number)
    }

    pub fn leak(&mut self, id: String, _export: Ref<Token>) {
        self.leaked.insert(&id, &());
    }

    pub fn leaks(&self) -> Vec<String> {
        self.leaked.iter().take(PAGE_ROWS).map(|(id, ())| id).collect()
    }

    /// Keeps `count` new objects of `home`, in place of any under the same key.
    pub async fn stock(this: Ref<Self>, key: BatchKey, home: Ref<Station>, count: u32) -> Result<()> {
        let batch = Batch { home, tokens: home.lend(count).await? };
        this.update(|origin| origin.standing.insert(&key, &batch));
        Ok(())
    }

    /// Lets go of a share of each of a few batches. Returns the last one's key, or nothing at the end.
    pub fn let_go(&mut self, after: Option<BatchKey>, percent: f64) -> Option<BatchKey> {
        let batches: Vec<_> = self.standing.iter_after(after.as_ref()).take(BATCHES_AT_ONCE).collect();
        let last = batches.last().map(|(key, _)| *key);
        for (key, mut batch) in batches {
            batch.tokens.truncate((batch.tokens.len() as f64 * (1.0 - percent / 100.0) + 0.5) as usize);
            self.standing.insert(&key, &batch);
        }
        last
    }

    /// Counts a few batches, and sends a sample of each home. Returns none at the end.
    pub async fn verify(this: Ref<Self>, after: Option<BatchKey>) -> Result<Vec<Standing>> {
        type Sample = (BatchKey, usize, Ref<Station>, Vec<Ref<Token>>);
        let samples: Vec<Sample> = this.read(|origin| {
            let sample = |(key, Batch { home, tokens })| {
                (key, tokens.len(), home, tokens.into_iter().step_by(SAMPLE_EVERY).collect())
            };
            origin.standing.iter_after(after.as_ref()).take(BATCHES_AT_ONCE).map(sample).collect()
        });
        let asked: Vec<_> =
            samples.iter().map(|(_, _, home, tokens)| home.recognise(tokens, SAMPLE_EVERY)).collect();
        let standing = |(((peer, batch), held, ..), answer): (Sample, Result<()>)| Standing {
            peer,
            batch,
            held: held as u64,
            error: answer.err().map(|error| error.to_string()),
        };
        Ok(samples.into_iter().zip(join_all(&asked).await).map(standing).collect())
    }
}
