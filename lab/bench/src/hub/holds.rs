//! A played escrow and ledger that send what `lab/vats/holds` does.

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use serde::de::IgnoredAny;
use vatkeep_wire::{Export, Reference, Target};

use super::member::{FIRST_REF, Member, Objects, Pair, Value, own};
use super::played::{Books, Ended, FIRST_ESCROW, FIRST_LEDGER, HubLeg, Protocol};
use crate::waits::POLL;

#[derive(Default)]
pub struct Holds {
    books: Books,
    /// The ledger, account and amount of each hold object.
    holds: HashMap<u64, (usize, u64, i64)>,
}

impl Objects for Holds {
    fn serve(&mut self, pair: &mut Pair, object: u64, method: &str, args: Value) -> Result<Value> {
        match method {
            "reserve" => {
                let ((_, _, account, amount), ..): ((IgnoredAny, u32, _, _), IgnoredAny, IgnoredAny) =
                    args.read()?;
                let hold = pair.new_object();
                self.holds.insert(hold.number, ((object - FIRST_LEDGER) as usize, account, amount));
                self.books.open_holds += 1;
                return Ok(Value::of(&FIRST_REF).with([Reference::Mine(hold)]));
            }
            "end" => {
                let (commits, _): (bool, IgnoredAny) = args.read()?;
                self.books.end(self.holds.remove(&object).context("the hub ended a hold twice")?, commits);
            }
            "receipt" => {}
            _ => bail!("the hub called `{method}`"),
        }
        Ok(Value::of(&()))
    }
}

impl Protocol for Holds {
    fn books(&self) -> &Books {
        &self.books
    }

    async fn connect(_: &Member<Self>, _: usize, _: usize, _: Export) -> Result<()> {
        Ok(())
    }

    async fn settle(member: &Member<Self>, leg: HubLeg<'_>) -> Result<Ended> {
        let HubLeg { op, id, place, ledger, memo, note } = leg;
        let terms = (id, place, op.legs[place].account, op.legs[place].amount);
        let witness = Reference::Mine(own(FIRST_ESCROW + op.escrow as u64));
        let hold =
            match member.call(ledger, "reserve", Value::of(&(terms, FIRST_REF, memo)).with([witness])).await?
            {
                Ok(hold) => hold.imports().next().context("`reserve` gave no hold")?,
                Err(refusal) if refusal.code.is_backpressure() => return Ok(Ended::Refused),
                Err(refusal) if refusal.message.contains("no account") => return Ok(Ended::Declined),
                Err(other) => bail!(other),
            };
        let commits = !op.kind.calls_for_refund();
        member.insist(hold, "end", || Value::of(&(commits, note))).await?;
        let send_receipt =
            |pair: &mut Pair| pair.call(Target::Object(ledger), "receipt", Value::of(&(id, place, note))).1;
        let receipt = member.crank(|pair, _| {
            let receipt = commits.then(|| send_receipt(pair));
            pair.release([hold]);
            receipt
        });
        let Some(mut receipt) = receipt else { return Ok(Ended::Released) };
        let ended = Ended::Committed(std::time::Instant::now());
        while receipt.await?.is_err_and(|refusal| refusal.code.is_backpressure()) {
            tokio::time::sleep(POLL).await;
            receipt = member.crank(|pair, _| send_receipt(pair));
        }
        Ok(ended)
    }
}
