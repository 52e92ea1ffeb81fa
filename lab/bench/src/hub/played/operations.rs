//! Each operation of `hub.toml`, as far as it touches the hub.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_bytes::Bytes;
use vatkeep_client::{Json, Request};
use vatkeep_drill::plan::{self, Operation, PLAIN_BYTES};
use vatkeep_drill::workload::Kind;
use vatkeep_rig::Ids;
use vatkeep_rig::examples::{Decision, Leg, Settlement, Status, is_backpressure};
use vatkeep_wire::{Reference, Target};

use super::{Cast, Ended, HubLeg, Protocol};
use crate::hub::HUB;
use crate::hub::member::{Outcome, Value, slots};

/// `None` if backpressure refused the call.
fn admitted(outcome: Outcome) -> Result<Option<Value>> {
    match outcome {
        Err(refusal) if refusal.code.is_backpressure() || is_backpressure(&refusal.message) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

impl<P: Protocol> Cast<P> {
    pub(super) async fn perform(&self, op: &Operation) -> Result<Ended> {
        let ended = match op.kind {
            Kind::Churn => self.churn(op).await?,
            _ if op.origin == HUB => self.submit(op).await?,
            _ => self.settle(op).await?,
        };
        let is_refund = op.kind.calls_for_refund();
        let is_right = match ended {
            Ended::Committed(_) => !is_refund,
            Ended::Declined => is_refund && op.legs[1].kernel == HUB,
            Ended::Released => is_refund && op.legs[1].kernel != HUB,
            Ended::Refused | Ended::Done => true,
        };
        ensure!(is_right, "it ended as {ended:?}");
        if let Ended::Committed(_) = ended {
            for leg in op.legs.iter().filter(|leg| leg.kernel == HUB || op.origin == HUB) {
                self.changes[&(leg.kernel, leg.ledger)][leg.account as usize].fetch_add(leg.amount, Relaxed);
                self.ledgers[leg.ledger].legs.fetch_add((leg.kernel == HUB).into(), Relaxed);
            }
        }
        Ok(ended)
    }

    fn noise(&self, bytes: u32) -> &Bytes {
        Bytes::new(&self.noise[rand::random_range(..self.noise.len() - bytes as usize)..][..bytes as usize])
    }

    fn id(&self, op: &Operation) -> String {
        Ids { seed: self.workload.seed }.id(op.id)
    }

    async fn settle(&self, op: &Operation) -> Result<Ended> {
        let place = op.legs.iter().position(|leg| leg.kernel == HUB).context("no leg is at the hub")?;
        let (member, ledger) = (&self.members[op.origin], &self.ledgers[op.legs[place].ledger]);
        let (mut memo, note) = (self.noise(op.payload), self.noise(PLAIN_BYTES));
        if let (Kind::Pipelined, 0, Some(depth @ 1..)) = (op.kind, place, op.count) {
            let first = Value::of(&(depth - 1, std::mem::replace(&mut memo, note)));
            let steps: Vec<_> = member.crank(|pair, _| {
                let first = pair.call(Target::Object(ledger.station), "step", first);
                (1..depth).fold(vec![first], |mut steps, _| {
                    steps.push(pair.call(steps[steps.len() - 1].0, "next", Value::of(&(note,))));
                    steps
                })
            });
            let mut reached = Vec::new();
            for (_, outcome) in steps {
                reached.extend(admitted(outcome.await?)?.iter().flat_map(Value::imports));
            }
            member.crank(|pair, _| pair.release(reached.iter().copied()));
            if reached.len() < depth as usize {
                return Ok(Ended::Refused);
            }
            ensure!(reached.last() == Some(&ledger.root), "a chain of calls led to another ledger");
        }
        P::settle(member, HubLeg { op, id: &self.id(op), place, ledger: ledger.root, memo, note }).await
    }

    async fn churn(&self, op: &Operation) -> Result<Ended> {
        let (member, station) = (&self.members[op.origin], self.ledgers[op.legs[0].ledger].station);
        let (count, note) = (op.count.context("a churn has a count")?, self.noise(PLAIN_BYTES));
        let fetch = Value::of(&(op.id, count / 2, self.noise(op.payload)));
        let Some(half) = admitted(member.call(station, "fetch", fetch).await?)? else {
            return Ok(Ended::Refused);
        };
        member.crank(|pair, _| pair.release(half.imports()));
        let all = member.insist(station, "fetch_again", || Value::of(&(op.id, count, note))).await?;
        let back =
            || Value::of(&(op.id, slots(count as usize), note)).with(all.imports().map(Reference::Yours));
        let recognised: u32 = member.insist(station, "compare", back).await?.read()?;
        member.crank(|pair, _| pair.release(all.imports()));
        ensure!(recognised == count, "the hub recognised {recognised} of its objects");
        Ok(Ended::Done)
    }

    /// A settlement of one of the hub's own clients.
    async fn submit(&self, op: &Operation) -> Result<Ended> {
        let noise = |bytes| vatkeep_client::Bytes(self.noise(bytes).to_vec());
        let leg = |&plan::Leg { kernel, ledger, account, amount }| Leg {
            ledger: self.banks[&kernel][ledger],
            account,
            amount,
            memo: Some(noise(op.payload)),
        };
        let (id, note, began) = (self.id(op), noise(PLAIN_BYTES), Instant::now());
        let timeout_s = self.workload.streams[op.stream].get_ref().deadline_s();
        let (legs, timeout_ms) = (op.legs.iter().map(leg).collect(), Some((timeout_s * 1e3) as u64));
        let args = Json::of(&(Settlement { id: &id, legs, timeout_ms, note: Some(&note) },))?;
        let request = Request::call(self.escrows[op.escrow], "settle", args, Some(id));
        let status: Status = match self.client.request(&request).await {
            Err(error) if error.is_backpressure() || is_backpressure(&error.message) => {
                return Ok(Ended::Refused);
            }
            reply => reply?.decode()?,
        };
        if status.ended_as(Decision::Committed) {
            return Ok(Ended::Committed(Instant::now()));
        }
        let has_cause = began.elapsed().as_secs_f64() >= timeout_s
            || status.reason.as_deref().is_some_and(is_backpressure);
        ensure!(status.ended_as(Decision::Refunded) && has_cause, "it ended as {status:?}");
        Ok(Ended::Refused)
    }
}
