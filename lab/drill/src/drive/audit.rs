//! Waits for the network to go quiet, and then copies the vats' records and the kernels' listings into the history.
//! A kernel is read by the machine on which it leads.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};
use vatkeep_client::{Admin, Client, Ref};
use vatkeep_kernel::admin::{Answer, Command, OutboxEntry, Paging, PeerInfo, Status};
use vatkeep_rig::examples::{self, Balance, Recovery, Summary, for_each_row, read};

use super::{
    load::Load,
    recovery,
    rest::{self, Marks},
    scheme,
    setup::{Program, as_operator},
    site::Site,
};
use crate::{
    history::{Decision, Entry, EscrowRecord, Event, LedgerRecord, Notice, PeerTable, Standing, Tables},
    plan::micros,
};

/// A kernel is quiet once it has nothing to do and no count has changed for this long.
const STILL: Duration = Duration::from_millis(150);
const MARKER_LOOKS: u32 = 30;
pub const DRAINED: &str = "drained";
const TABLES: &str = "tables";
const AUDIT: &str = "audit";

fn hosted(site: &Site) -> impl Iterator<Item = usize> {
    (0..site.network.kernels()).filter(|kernel| site.hosts(*kernel))
}

fn has_parties(site: &Site, kernel: usize) -> bool {
    site.directory_kernel != Some(kernel)
}

/// The status of each kernel that leads here, or `None` if a kernel whose only copies are here does not answer.
async fn statuses(site: &Site) -> Option<Vec<Status>> {
    let ask = |kernel| async move {
        let status =
            async { site.network.admin(site.network.leader(kernel).await?).status().await.ok() }.await;
        let may_lead_elsewhere = site.machines_of(kernel).any(|machine| machine != site.machine.place);
        (status.is_some() || may_lead_elsewhere).then_some(status)
    };
    let answers: Option<Vec<_>> = join_all(hosted(site).map(ask)).await.into_iter().collect();
    Some(answers?.into_iter().flatten().collect())
}

fn has_delivered(status: &Status) -> bool {
    status.outbox_entries + status.queued == 0
}

fn is_idle(status: &Status) -> bool {
    has_delivered(status)
        && status.rows.in_flight + status.rows.open_promises + status.rows.suspended_calls == 0
}

/// A bank or a hub always has a call open, which waits for its next row.
fn at_rest(site: &Site) -> fn(&Status) -> bool {
    if site.workload.scheme.is_some() { has_delivered } else { is_idle }
}

/// The counts that fall while garbage is being collected.
fn garbage_counts(status: &Status) -> [u64; 4] {
    [status.rows.objects, status.rows.promises, status.rows.imports, status.rows.exports]
}

/// Waits until each kernel has been seen `quiet`, with no count changing anywhere meanwhile. They need not be quiet
/// at one instant, since the cycle collector's probes pass through outboxes at any time.
async fn until_still(site: &Site, quiet: fn(&Status) -> bool) {
    let (mut last, mut unseen) = (None, BTreeSet::new());
    loop {
        if let Some(statuses) = statuses(site).await {
            let counts = Some(statuses.iter().map(garbage_counts).collect::<Vec<_>>());
            let changed = counts != last;
            if changed {
                (last, unseen) = (counts, statuses.iter().map(|status| status.id).collect());
            }
            unseen.retain(|id| !statuses.iter().any(|status| status.id == *id && quiet(status)));
            if unseen.is_empty() && !changed {
                return;
            }
        }
        sleep(STILL).await;
    }
}

pub async fn drain(site: &Site, mut faults: JoinSet<()>, mut load: Load) {
    let (workload, time) = (&site.workload, site.workload.time);
    while faults.join_next().await.is_some() {}
    load.ended().await;
    if let Err(error) = recovery::finish(site).await {
        site.trouble(error.context("a recovery could not be followed"));
    }
    until_still(site, has_delivered).await;
    // A machine that does not answer shortly before the drain must end is taken to be gone.
    let due = micros(time.load_s + 0.75 * time.drain_s);
    site.board.meet("delivered", Instant::now() + site.clock.time_until(due)).await;
    let close = |kernel: usize, ledger: usize| async move {
        let station = site.directory(kernel).ledgers[ledger].helper;
        while !read::<bool>(&site.kernels[kernel].client, station, "close", &()).await? {}
        anyhow::Ok(())
    };
    let banks = hosted(site).filter(|kernel| has_parties(site, *kernel));
    let stations = banks.flat_map(|kernel| (0..workload.ledgers()).map(move |ledger| close(kernel, ledger)));
    if let Err(error) = try_join_all(stations).await {
        site.trouble(error.context("a station could not be closed"));
    }
    site.board.meet("closed", Instant::now() + Duration::from_secs_f64(time.drain_s)).await;
    load.heard_all().await;
    until_still(site, at_rest(site)).await;
}

/// Returns whether it finished in time. Tables are listed even if the kernels never went quiet.
pub async fn run(site: &Arc<Site>, marks: Option<Marks>, patience: Duration) -> bool {
    site.board.meet(DRAINED, Instant::now() + patience.mul_f64(0.7)).await;
    let (deadline, last_call) = (Instant::now() + patience, Instant::now() + patience.mul_f64(0.7));
    let recorded =
        for_each_kernel(
            site,
            "records",
            deadline,
            |site, kernel, _| async move { records(&site, kernel).await },
        )
        .await;
    site.board.meet("read", last_call).await;
    if let Some(marks) = marks {
        rest::confirm(site, marks, patience).await;
    }
    let mut quiet = timeout_at(last_call, until_still(site, at_rest(site))).await.is_ok();
    site.board.meet("quiet", deadline).await;
    let deadline = deadline.max(Instant::now() + patience.mul_f64(0.3));
    // An audit puts its own entries in outboxes, so every listing comes before any audit.
    let list = |site: Arc<Site>, kernel, admin| async move { list_tables(&site, kernel, admin).await };
    quiet &= for_each_kernel(site, TABLES, deadline, list).await;
    site.board.meet("listed", deadline).await;
    let audit = |_, _, admin: Admin| async move {
        let report = admin.audit(None, true).await?;
        Ok((report.entries_compared, report.differences))
    };
    let audited = for_each_kernel(site, AUDIT, deadline, audit).await;
    for kernel in hosted(site) {
        if let Some(tables) = site.board.get::<Tables>(&key(TABLES, kernel)) {
            let (compared, differences) = site.board.get(&key(AUDIT, kernel)).unwrap_or_default();
            site.record(Event::Tables(Box::new(Tables { compared, differences, ..tables })));
        }
    }
    recorded && quiet && audited
}

fn key(step: &str, kernel: usize) -> String {
    format!("{step} {kernel}")
}

/// Leaves the result for each kernel that has a copy here on the board. The lead may move at any moment, so each of
/// its machines waits until it leads there or another has posted the result.
async fn for_each_kernel<T, F>(
    site: &Arc<Site>,
    step: &str,
    deadline: Instant,
    act: fn(Arc<Site>, usize, Admin) -> F,
) -> bool
where
    T: Serialize,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let mut tasks = JoinSet::new();
    for kernel in hosted(site) {
        let (site, key) = (site.clone(), key(step, kernel));
        tasks.spawn(async move {
            let either = async {
                tokio::select! {
                    elsewhere = site.board.read::<IgnoredAny>(site.machines_of(kernel), &key) => elsewhere.map(drop),
                    here = as_operator(&site, kernel, |error| error.retry, |admin| act(site.clone(), kernel, admin)) => {
                        here.map(|result| site.board.post(&key, &result))
                    }
                }
            };
            let result = timeout_at(deadline, either).await.context("time ran out").and_then(|result| result);
            result
                .map_err(|error| site.trouble(error.context(format!("cannot audit kernel {kernel}"))))
                .is_ok()
        });
    }
    tasks.join_all().await.into_iter().all(|done| done)
}

/// Every row of one of the drill vat's lists, which are read by place.
async fn list<Row: DeserializeOwned>(client: &Client, target: Ref, method: &str) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    loop {
        let page: Vec<Row> = read(client, target, method, &(rows.len(),)).await?;
        if page.is_empty() {
            return Ok(rows);
        }
        rows.extend(page);
    }
}

type Spans = std::collections::BTreeMap<usize, (u64, u64)>;

/// With the times of those that have no balance.
async fn entries(site: &Site, client: &Client, target: Ref, method: &str) -> Result<(Vec<Entry>, Spans)> {
    #[derive(Deserialize)]
    struct Row {
        /// An opening balance has none.
        id: Option<String>,
        leg: Option<usize>,
        account: u64,
        amount: i64,
        balance: Option<i64>,
        at: Option<u64>,
        between: Option<(u64, u64)>,
    }
    let (mut entries, mut spans) = (Vec::new(), Spans::new());
    let mut openings = if method == "statement" { site.workload.accounts_per_ledger } else { 0 };
    for_each_row(client, target, method, ().into(), |row: Row| {
        match (&row.id, row.leg) {
            _ if openings > 0 => openings -= 1,
            (Some(id), Some(leg)) => {
                let span = row.between.or(row.at.zip(row.at)).filter(|_| row.balance.is_none());
                spans.extend(span.map(|span| (entries.len(), span)));
                entries.push(Entry(site.operation(id)?, leg, row.account, row.amount));
            }
            _ => anyhow::bail!("a row of `{method}` names no leg"),
        }
        Ok(())
    })
    .await?;
    Ok((entries, spans))
}

async fn records(site: &Site, kernel: usize) -> Result<()> {
    if !has_parties(site, kernel) {
        return Ok(());
    }
    let directory = site.directory(kernel);
    let escrows =
        directory.escrows.iter().enumerate().map(|(place, program)| escrow(site, kernel, place, *program));
    let ledgers =
        directory.ledgers.iter().enumerate().map(|(place, program)| ledger(site, kernel, place, *program));
    tokio::try_join!(try_join_all(escrows), try_join_all(ledgers), scheme::audit::records(site, kernel))
        .map(drop)
}

async fn escrow(site: &Site, kernel: usize, escrow: usize, program: Program) -> Result<()> {
    #[derive(Deserialize)]
    struct Batch {
        batch: u64,
        #[serde(flatten)]
        standing: Standing,
    }
    let client = &site.kernels[kernel].client;
    let mut record = EscrowRecord {
        kernel,
        escrow,
        unrecovered: unrecovered(site, client, program.example).await?,
        failed_sends: list(client, program.root, "failed_sends").await?,
        ..EscrowRecord::default()
    };
    for id in read::<Vec<String>>(client, program.helper, "leaks", &()).await? {
        record.notices.push(Notice(site.operation(&id)?, kernel, escrow, 0));
    }
    for_each_row(
        client,
        program.example,
        "settlements",
        ().into(),
        |examples::Status { id, outcome, applied, .. }| {
            let ids = match outcome {
                Decision::Committed => &mut record.committed,
                Decision::Refunded => &mut record.refunded,
                Decision::Pending => &mut record.pending,
            };
            let id = site.operation(&id)?;
            ids.push(id);
            record.unapplied.extend((!applied && !site.programs.hold_swaps).then_some(id));
            Ok(())
        },
    )
    .await?;
    let mut after = None;
    loop {
        let batches: Vec<Batch> = read(client, program.helper, "verify", &(after,)).await?;
        let Some(last) = batches.last() else { break };
        after = Some((last.standing.peer, last.batch));
        record.standing.extend(batches.into_iter().map(|batch| batch.standing));
    }
    site.record(Event::Escrow(Box::new(record)));
    Ok(())
}

async fn ledger(site: &Site, kernel: usize, ledger: usize, program: Program) -> Result<()> {
    let (client, book) = (&site.kernels[kernel].client, program.example);
    let (mut balances, mut held) = (Vec::new(), 0);
    for_each_row(client, book, "balances", ().into(), |row: Balance| {
        balances.push(row.balance);
        held += row.held.unsigned_abs() + row.incoming.unsigned_abs();
        Ok(())
    })
    .await?;
    let mut conflicts = Vec::new();
    if site.directory_kernel.is_some() {
        let note = |conflict| {
            conflicts.push(conflict);
            Ok(())
        };
        for_each_row(client, book, "conflicts", ().into(), note).await?;
    }
    let (statement, recovered) = entries(site, client, book, "statement").await?;
    site.record(Event::Ledger(Box::new(LedgerRecord {
        kernel,
        ledger,
        balances,
        held,
        entries: statement,
        recovered,
        receipts: read::<Summary>(client, book, "summary", &()).await?.receipts,
        holds: entries(site, client, book, "holds").await?.0,
        notices: list(client, program.helper, "notices").await?,
        unrecovered: unrecovered(site, client, book).await?,
        conflicts,
    })));
    Ok(())
}

async fn unrecovered(site: &Site, client: &Client, party: Ref) -> Result<Option<String>> {
    if site.directory_kernel.is_none() {
        return Ok(None);
    }
    let recovery = Recovery::of(client, party).await?;
    Ok((!recovery.is_over()).then(|| format!("{recovery:?}")))
}

async fn owed(admin: &Admin, info: &PeerInfo) -> Result<u64> {
    if !(1..=1000).contains(&info.outbox_entries) {
        return Ok(info.outbox_entries);
    }
    let list = || async {
        let command = Command::Outbox { peer: info.id, paging: Paging { from: 0, limit: 1000 } };
        let Answer::Outbox(page) = admin.kernel(command).await? else { bail!("the outbox was not listed") };
        ensure!(page.next.is_none(), "an outbox has {} entries", info.outbox_entries);
        Ok(page.rows)
    };
    left_behind(list).await
}

/// How many entries an outbox should not have at rest. The cycle collector's probes pass through at any time. So do the markers
/// that each link begins with, since a link may be made again at any time. Those count only if they stay.
async fn left_behind<F: Future<Output = Result<Vec<OutboxEntry>>>>(list: impl Fn() -> F) -> Result<u64> {
    let mut left = list().await?;
    left.retain(|entry| entry.kind != "trace");
    for _ in 0..MARKER_LOOKS {
        if left.is_empty() || left.iter().any(|entry| entry.kind != "reconcile") {
            break;
        }
        sleep(STILL).await;
        let now = list().await?;
        left.retain(|entry| now.contains(entry));
    }
    Ok(left.len() as u64)
}

async fn list_tables(site: &Site, kernel: usize, admin: Admin) -> Result<Tables> {
    let mut tables = Tables { kernel, rows: admin.status().await?.rows, ..Tables::default() };
    for info in admin.peers().await? {
        let peer = (0..site.network.kernels()).find(|peer| site.network.id(*peer) == info.id);
        tables.peers.push(PeerTable {
            peer: peer.with_context(|| format!("it has a peer, {}, that is not in the network", info.id))?,
            outbox: owed(&admin, &info).await?,
            imports: info.imports,
            exports: info.exports,
            import_digest: info.import_digest,
            export_digest: info.export_digest,
        });
    }
    tables.peers.retain(|table| table.imports + table.exports + table.outbox > 0);
    Ok(tables)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Of an outbox that has one entry for so many listings.
    async fn count(kind: &str, listings: u32) -> u64 {
        let (entry, left) =
            (OutboxEntry { number: 7, kind: kind.into(), method: None, bytes: 25 }, Cell::new(listings));
        let list = || {
            let is_there = left.replace(left.get().saturating_sub(1)) > 0;
            std::future::ready(Ok(Vec::from_iter(is_there.then(|| entry.clone()))))
        };
        left_behind(list).await.unwrap()
    }

    #[tokio::test]
    async fn a_links_marker_counts_only_if_it_stays_and_any_other_entry_at_once() {
        assert_eq!(count("reconcile", 2).await, 0);
        assert_eq!(count("reconcile", u32::MAX).await, 1);
        for kind in ["call", "resolution", "drop", "finish"] {
            assert_eq!(count(kind, 1).await, 1);
        }
    }
}
