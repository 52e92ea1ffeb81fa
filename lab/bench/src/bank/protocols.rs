//! The ways in which a client can have a swap settled, each through mandates as in production.

use std::sync::Arc;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use vatkeep_client::Ref;
use vatkeep_rig::examples::{Decision, Status};

use super::{Bank, Deal};
use crate::rig::{Object, Rig};

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Protocol {
    /// `settle`, answered once every leg is applied.
    Applied,
    /// `settle`, answered at the decision.
    Decided,
    /// Each leg is instructed at its own ledger, and both answers are awaited.
    Matched,
}

impl Protocol {
    pub const ALL: &[(&str, Self)] =
        &[("applied", Self::Applied), ("decided", Self::Decided), ("matched", Self::Matched)];
}

pub struct Protocols {
    bank: Arc<Bank>,
    /// By escrow, and by its choice of ledger.
    tellers: Vec<Vec<Ref>>,
    clerks: Vec<Vec<Object>>,
}

impl Protocols {
    pub async fn connect(rig: &Rig, bank: Arc<Bank>) -> Result<Arc<Self>> {
        let terms = json!({ "debit": [[0, u64::MAX]], "limit": u64::MAX });
        let mut tellers = vec![Vec::new(); bank.escrows.len()];
        let mut clerks = vec![Vec::new(); bank.escrows.len()];
        for (place, escrow) in bank.escrows.iter().enumerate() {
            for &(ledger, _) in &escrow.ledgers {
                let mandate =
                    bank.ledgers[ledger].object.make("mandate", (place.to_string(), &terms)).await?;
                let mandate = rig.introduce(&mandate, escrow.object.kernel).await?;
                tellers[place].push(escrow.object.call("connect", (ledger.to_string(), mandate)).await?);
                let (matcher, at) = (
                    escrow.object.make("matcher", (ledger.to_string(),)).await?,
                    &bank.ledgers[ledger].object,
                );
                let matcher = rig.introduce(&matcher, at.kernel).await?;
                clerks[place].push(at.make("clerk", (place.to_string(), matcher, &terms["debit"])).await?);
            }
        }
        Ok(Arc::new(Self { bank, tellers, clerks }))
    }

    async fn instruct(&self, deal: &Deal) -> Result<()> {
        let (ledgers, id) = (&self.bank.escrows[deal.escrow].ledgers, self.bank.ids.draw());
        let leg = |&(choice, account, amount): &(usize, u64, i64)| json!({ "ledger": ledgers[choice].0.to_string(), "account": account, "amount": amount });
        let legs: Value = deal.legs.iter().map(leg).collect();
        let instruct = async |(place, &(choice, ..)): (usize, &(usize, u64, i64))| {
            let (clerk, terms) =
                (&self.clerks[deal.escrow][choice], json!({ "id": id, "legs": legs, "leg": place }));
            let answer: Value = clerk.client.call_with_key(clerk.url, "instruct", &(terms,), &id).await?;
            ensure!(answer == json!({ "id": id, "outcome": "committed" }), "{id} was answered with {answer}");
            Ok(())
        };
        futures::future::try_join_all(deal.legs.iter().enumerate().map(instruct)).await?;
        self.bank.expect_balances(deal);
        Ok(())
    }

    pub async fn settle(&self, deal: &Deal, protocol: Protocol) -> Result<()> {
        if protocol == Protocol::Matched {
            return self.instruct(deal).await;
        }
        let (escrow, id) = (&self.bank.escrows[deal.escrow].object, self.bank.ids.draw());
        let leg = |&(choice, account, amount): &(usize, u64, i64)| json!({ "ledger": self.tellers[deal.escrow][choice], "account": account, "amount": amount });
        let mut terms = json!({ "id": id, "legs": deal.legs.iter().map(leg).collect::<Value>() });
        if protocol == Protocol::Decided {
            terms["wait_until"] = "decided".into();
        }
        let status: Status = escrow.client.call_with_key(escrow.url, "settle", &(terms,), &id).await?;
        ensure!(
            status.id == id
                && status.outcome == Decision::Committed
                && (status.applied || protocol == Protocol::Decided),
            "settlement {id} was answered with {status:?}"
        );
        self.bank.expect(deal);
        Ok(())
    }
}
