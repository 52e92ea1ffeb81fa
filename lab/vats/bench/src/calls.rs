//! Numbered calls from a source to a sink. Each changes the sink's state, and is awaited on its own.

use vatkeep_sdk::prelude::*;

/// Bytes that depend on the call's number, so that an answer to another call cannot pass for its own.
fn payload(number: u64, bytes: u32) -> Bytes {
    let mut payload = number.to_le_bytes().repeat((bytes as usize).div_ceil(8));
    payload.truncate(bytes as usize);
    payload.into()
}

#[object]
#[derive(Default)]
pub struct Sink {
    calls: u64,
    sum: u64,
    last: u64,
}

#[methods]
impl Sink {
    /// Takes calls in any order, and answers with their payload.
    pub fn echo(&mut self, number: u64, payload: Bytes) -> Bytes {
        self.calls += 1;
        self.sum += number;
        payload
    }

    /// Takes calls in rising order only, and answers with their number.
    pub fn take(&mut self, number: u64, bytes: Bytes) -> Result<u64> {
        ensure!(number > self.last, "call {number} came after call {}", self.last);
        ensure!(bytes == payload(number, bytes.len() as u32), "call {number} has another's payload");
        self.calls += 1;
        self.sum += number;
        self.last = number;
        Ok(number)
    }

    /// How many calls have run, and the sum of their numbers.
    pub fn tally(&self) -> (u64, u64) {
        (self.calls, self.sum)
    }
}

#[object]
pub struct Source {
    sink: Ref<Sink>,
    bytes: u32,
    asked: u64,
    answered: u64,
    sum: u64,
    refused: u64,
    wrong: u64,
}

#[methods]
impl Source {
    pub(crate) fn new(sink: Ref<Sink>, bytes: u32) -> Self {
        Self { sink, bytes, asked: 0, answered: 0, sum: 0, refused: 0, wrong: 0 }
    }

    /// Makes one call after another, numbered from `number` + 1, until `until`. Returns the last number.
    pub async fn lane(this: Ref<Self>, sink: Ref<Sink>, bytes: u32, number: u64, until: Time) -> Result<u64> {
        let number = number + 1;
        let sent = payload(number, bytes);
        ensure!(sink.echo(number, sent.clone()).await? == sent, "call {number} got another's answer");
        if now() >= until {
            return Ok(number);
        }
        tail!(Self::lane(this, sink, bytes, number, until))
    }

    /// Makes the next call, and waits for its answer.
    pub async fn ask(this: Ref<Self>) -> Result<()> {
        let (sink, bytes, number) = this.update(|source| {
            source.asked += 1;
            (source.sink, source.bytes, source.asked)
        });
        let answer = sink.take(number, payload(number, bytes)).await;
        this.update(|source| match &answer {
            Ok(answer) if *answer == number => {
                source.answered += 1;
                source.sum += number;
            }
            Err(error) if error.code() == Some(Code::OutboxFull) => source.refused += 1,
            answer => {
                warn!("call {number} ended as {answer:?}");
                source.wrong += 1;
            }
        });
        Ok(())
    }

    /// Starts `count` asks, and returns the tally once they have all been sent or refused.
    pub async fn fill(this: Ref<Self>, count: u32) -> Result<Tally> {
        for _ in 0..count {
            this.notify().ask()?;
        }
        this.tally().await
    }

    pub fn tally(&self) -> Tally {
        let Self { asked, answered, sum, refused, wrong, .. } = *self;
        Tally { asked, answered, sum, refused, wrong }
    }
}

#[record]
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub asked: u64,
    pub answered: u64,
    pub sum: u64,
    pub refused: u64,
    pub wrong: u64,
}
