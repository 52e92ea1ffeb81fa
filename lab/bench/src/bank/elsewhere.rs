//! Settlements that a client in another process makes, and that the bank's books count all the same.

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use serde_json::json;
use vatkeep_rig::examples::{Decision, Status};

use super::Bank;

impl Bank {
    /// A swap at one of `kernel`'s escrows. `call` gets the escrow's token and the terms as JSON, in which each ledger is
    /// a token too, and returns the status as JSON.
    pub async fn settle_elsewhere(
        &self,
        rng: &mut SmallRng,
        kernel: usize,
        call: impl AsyncFnOnce(String) -> Result<String>,
    ) -> Result<()> {
        let mut deals = std::iter::repeat_with(|| self.draw(rng, 1));
        let deal =
            deals.find(|deal| self.escrows[deal.escrow].object.kernel == kernel).expect("they never end");
        let (escrow, id) = (&self.escrows[deal.escrow], self.ids.draw());
        let leg = |&(choice, account, amount): &(usize, u64, i64)| json!({ "ledger": escrow.ledgers[choice].1.0.to_string(), "account": account, "amount": amount });
        let terms = json!({ "id": id, "legs": deal.legs.iter().map(leg).collect::<Vec<_>>() });
        let status: Status =
            serde_json::from_str(&call(json!([escrow.object.url.0.to_string(), terms]).to_string()).await?)?;
        ensure!(status.id == id && status.ended_as(Decision::Committed), "{id} ended as {status:?}");
        self.expect(&deal);
        Ok(())
    }
}
