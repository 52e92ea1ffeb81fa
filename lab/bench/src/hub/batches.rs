//! A played escrow and ledger that send what the shipped ones do. Each try has messages of its own, as it nearly always
//! would among the 625 pairs of an escrow and a ledger that a member has with the hub.

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use serde_bytes::ByteBuf;
use serde_json::json;
use tokio::sync::oneshot;
use vatkeep_settlement::wire::{self, End, Id, Item, Move, Objection, Objections, Reason, Share};
use vatkeep_settlement::{Cause, Side};
use vatkeep_wire::{Export, Reference};

use super::member::{FIRST_REF, Member, Objects, Outcome, Pair, Value};
use super::played::{Books, Ended, HubLeg, Protocol};
use super::{HUB, ledger_name};

/// Those of a swap's terms, which no ledger can read.
const SEALED_BYTES: usize = 64;
const TIMEOUT_MS: u64 = 8000;

#[derive(Default)]
pub struct Batches {
    books: Books,
    /// The last try of each of its escrows.
    numbers: HashMap<usize, u64>,
    /// By the hub's escrow, the ledger and the try.
    holds: HashMap<(String, usize, u64), Move>,
}

impl Objects for Batches {
    fn serve(&mut self, pair: &mut Pair, object: u64, method: &str, _: Value) -> Result<Value> {
        ensure!(method == "address", "the hub called `{method}`");
        Ok(Value::of(&format!("{}/ledger-{}", pair.id, object - super::played::FIRST_LEDGER)))
    }

    fn serve_grant(&mut self, from: &str, vat: &str, method: &str, args: Value) -> Result<Value> {
        if method == "join" {
            return Ok(Value::of(&json!({ "predates_keys": false, "has_tries": false })));
        }
        ensure!(method == "exchange", "the hub called `{method}`");
        let ledger: usize = vat.trim_start_matches("ledger-").parse()?;
        let (_, batch): (String, ByteBuf) = args.read()?;
        for item in wire::items(&batch) {
            match item.ok().context("the hub sent a malformed batch")? {
                Item::Reserve { number, share, .. } => {
                    self.holds.insert((from.into(), ledger, number), share.moves[0]);
                    self.books.open_holds += 1;
                }
                Item::End { number, end, .. } => match self.holds.remove(&(from.into(), ledger, number)) {
                    Some(held) => self.books.end((ledger, held.account, held.amount), end == End::Committed),
                    None => ensure!(end != End::Committed, "the hub committed what it had not reserved"),
                },
                _ => bail!("the hub asked about an earlier try"),
            }
        }
        Ok(Value::of(&()))
    }
}

fn call(
    pair: &mut Pair,
    escrow: usize,
    place: usize,
    method: &str,
    args: Value,
) -> oneshot::Receiver<Outcome> {
    pair.call_grant([&format!("escrow-{escrow}"), &format!("ledger-{place}"), wire::GRANT], method, args)
}

impl Protocol for Batches {
    fn books(&self) -> &Books {
        &self.books
    }

    async fn connect(member: &Member<Self>, escrow: usize, place: usize, root: Export) -> Result<()> {
        let identity = member.crank(|pair, _| u64::from_le_bytes(pair.id.0)) ^ escrow as u64;
        let args = (FIRST_REF, ledger_name(HUB, place), format!("{identity:016x}"), identity, false);
        let join = |pair: &mut Pair| {
            call(pair, escrow, place, "join", Value::of(&args).with([Reference::Yours(root)]))
        };
        member.insist_on(join).await.map(drop)
    }

    async fn settle(member: &Member<Self>, leg: HubLeg<'_>) -> Result<Ended> {
        let HubLeg { op, id, place, memo, note, .. } = leg;
        let (own, other) = (op.legs[place], op.legs[1 - place]);
        let exchange = |pair: &mut Pair, item: &Item<'_>| {
            let args = Value::of(&(ledger_name(HUB, own.ledger), wire::pack(item)));
            call(pair, op.escrow, own.ledger, "exchange", args)
        };
        let side = || Side { ledger: ledger_name(other.kernel, other.ledger), account: other.account };
        let share = Share {
            id: Id::of(id),
            moves: vec![Move { leg: place as u32, account: own.account, amount: own.amount }],
            leg_count: 2,
            named: None,
            payer: (other.amount < 0).then(side),
            payee: (own.amount < 0).then(side),
            reference: None,
            sealed: rand::random::<[u8; SEALED_BYTES]>().to_vec().into(),
        };
        let (number, vote) = member.crank(|pair, own| {
            let number = own.numbers.entry(op.escrow).or_default();
            *number += 1;
            (
                *number,
                exchange(
                    pair,
                    &Item::Reserve {
                        may_wait: false,
                        number: *number,
                        share,
                        timeout_ms: Some(TIMEOUT_MS),
                        is_firm: false,
                        memo,
                    },
                ),
            )
        });
        if let Err(refusal) = vote.await? {
            if refusal.code.is_backpressure() {
                return Ok(Ended::Refused);
            }
            let packed: ByteBuf = ciborium::from_reader(&refusal.data[..]).context(refusal.clone())?;
            return match postcard::from_bytes::<Objections>(&packed)?.pop() {
                Some((_, Objection::Declined(Reason { code: Cause::NoAccount, .. }))) => Ok(Ended::Declined),
                _ => bail!(refusal),
            };
        }
        let end = if op.kind.calls_for_refund() { End::Refunded } else { End::Committed };
        let item = Item::End { number, end, tag: rand::random(), share: None, note };
        member.insist_on(|pair| exchange(pair, &item)).await?;
        Ok(if end == End::Committed { Ended::Committed(std::time::Instant::now()) } else { Ended::Released })
    }
}
