//! A file of payments from one account, through the first escrow.

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use vatkeep_rig::examples::Decision;

use super::{Bank, Deal};

impl Bank {
    /// Submits it in parts, and reads each item's outcome meanwhile. Returns once all are known to have committed.
    pub async fn pay_file(&self, count: usize, part_items: usize) -> Result<()> {
        #[derive(Deserialize)]
        struct Page {
            rows: Vec<Row>,
            next: Option<u32>,
        }
        #[derive(Debug, Deserialize)]
        struct Row {
            item: usize,
            outcome: Option<Decision>,
        }
        let (escrow, id) = (&self.escrows[0], self.ids.draw());
        let ledgers = Vec::from_iter(escrow.ledgers.iter().map(|(_, url)| *url));
        let accounts = self.ledgers[0].changes.len() as u64;
        let submit = async |first: usize| {
            let item = |place| {
                let (ledger, account) =
                    (rand::random_range(0..ledgers.len()), rand::random_range(0..accounts));
                let amount = rand::random_range(1..=1000);
                self.expect(&Deal { escrow: 0, legs: vec![(0, 0, -amount), (ledger, account, amount)] });
                (ledger, account, amount, format!("payslip {place}"))
            };
            let items = Vec::from_iter((first..count.min(first + part_items)).map(item));
            let payer = json!({ "ledger": ledgers[0], "account": 0 });
            let part = json!({ "id": id, "payer": payer, "ledgers": ledgers, "items": items, "count": count, "first": first });
            escrow.object.ask::<IgnoredAny>("submit_file", (part,)).await
        };
        submit(0).await?;
        let rest = async {
            for first in (0..count).step_by(part_items).skip(1) {
                submit(first).await?;
            }
            anyhow::Ok(())
        };
        let outcomes = async {
            let (mut seen, mut after) = (0, None);
            while seen < count {
                let page: Page = escrow.object.ask("file_outcomes", (&id, after)).await?;
                for row in page.rows {
                    ensure!(
                        (row.item, row.outcome) == (seen, Some(Decision::Committed)),
                        "item {seen} has {row:?}"
                    );
                    seen += 1;
                }
                after = page.next;
            }
            Ok(())
        };
        tokio::try_join!(rest, outcomes).map(drop)
    }
}
