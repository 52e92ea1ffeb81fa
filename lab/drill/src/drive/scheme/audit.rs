//! Copies what hubs and banks say after the drain into the history.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::sleep;
use vatkeep_client::Ref;

use super::{CALLS_AT_ONCE, RETRY, Site, close_window, companion, insist};
use crate::history::{BankRecord, Event, Netted, Statement};

const PAGE_ROWS: usize = 1000;

pub async fn records(site: &Site, kernel: usize) -> Result<()> {
    let (workload, roles) = (&site.workload, &site.workload.roles);
    if roles.is_hub(kernel) {
        // For all but the last, this is a repeat.
        for number in workload.windows() {
            close_window(site, kernel, number).await?;
        }
    } else if roles.is_bank(kernel) {
        let bank = (kernel, companion(site, kernel));
        let statements = stream::iter(0..workload.accounts_per_ledger)
            .map(|account| statement(site, bank, account))
            .buffered(CALLS_AT_ONCE)
            .try_collect();
        let (statements, netted) = tokio::try_join!(statements, netted(site, bank))?;
        site.record(Event::Bank(Box::new(BankRecord { kernel, statements, netted })));
    }
    Ok(())
}

/// Every row of a listing whose cursor comes after `args`.
async fn rows<Row: DeserializeOwned>(
    site: &Site,
    bank: (usize, Ref),
    method: &str,
    args: &[Value],
) -> Result<Vec<Row>> {
    #[derive(Deserialize)]
    struct Page<Row> {
        rows: Vec<Row>,
        next: Value,
        more: Option<bool>,
    }
    let (mut rows, mut after) = (Vec::new(), Value::Null);
    loop {
        let page: Page<Row> =
            insist(site, bank, method, &[args, &[after, json!(PAGE_ROWS)]].concat()).await?;
        rows.extend(page.rows);
        if page.next.is_null() || page.more == Some(false) {
            return Ok(rows);
        }
        after = page.next;
    }
}

async fn statement(site: &Site, bank: (usize, Ref), account: u64) -> Result<Statement> {
    #[derive(Deserialize)]
    struct Line {
        /// An opening balance has none.
        id: Option<String>,
        amount: i64,
        balance: Option<i64>,
    }
    let lines: Vec<Line> = rows(site, bank, "statement", &[json!(account), Value::Null]).await?;
    let numbered = |line: &Line| Some(site.operation(line.id.as_ref()?).map(|id| (id, line.amount)));
    Ok(Statement {
        balance: lines.last().and_then(|line| line.balance),
        lines: lines.iter().filter_map(numbered).collect::<Result<_>>()?,
    })
}

async fn netted(site: &Site, bank: (usize, Ref)) -> Result<Vec<Netted>> {
    #[derive(Deserialize)]
    struct Row {
        id: String,
        amount: i64,
    }
    let (windows, mut netted) = (site.workload.windows(), Vec::new());
    while !is_closed(site, bank, *windows.end()).await? {
        sleep(RETRY).await;
    }
    for number in windows {
        let rows: Vec<Row> = rows(site, bank, "window_payments", &[json!(number)]).await?;
        let payments = rows.iter().map(|row| Ok((site.operation(&row.id)?, row.amount)));
        netted.push(Netted { number, payments: payments.collect::<Result<_>>()? });
    }
    Ok(netted)
}

async fn is_closed(site: &Site, bank: (usize, Ref), number: u64) -> Result<bool> {
    #[derive(Deserialize)]
    struct Open {
        number: u64,
    }
    Ok(insist::<Open>(site, bank, "window", &[(); 0]).await?.number > number)
}
