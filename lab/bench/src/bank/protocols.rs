//! The ways in which a client can have a swap settled, each through mandates as in production.

use std::sync::Arc;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use vatkeep_client::Ref;
use vatkeep_rig::examples::{Decision, Status};

use super::{Bank, Deal};
use crate::rig::Rig;

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Protocol {
    /// `settle`, answered once every leg is applied.
    Applied,
    /// `settle`, answered at the decision.
    Decided,
}

impl Protocol {
    pub const ALL: &[(&str, Self)] = &[("applied", Self::Applied), ("decided", Self::Decided)];
}

pub struct Protocols {
    bank: Arc<Bank>,
    /// By escrow, and by its choice of ledger.
    tellers: Vec<Vec<Ref>>,
}

impl Protocols {
    pub async fn connect(rig: &Rig, bank: Arc<Bank>) -> Result<Arc<Self>> {
        let terms = json!({ "debit": [[0, u64::MAX]], "limit": u64::MAX });
        let mut tellers = vec![Vec::new(); bank.escrows.len()];
        for (place, escrow) in bank.escrows.iter().enumerate() {
            for &(ledger, _) in &escrow.ledgers {
                let mandate =
                    bank.ledgers[ledger].object.make("mandate", (place.to_string(), &terms)).await?;
                let mandate = rig.introduce(&mandate, escrow.object.kernel).await?;
                tellers[place].push(escrow.object.call("connect", (ledger.to_string(), mandate)).await?);
            }
        }
        Ok(Arc::new(Self { bank, tellers }))
    }

    pub async fn settle(&self, deal: &Deal, protocol: Protocol) -> Result<()> {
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
