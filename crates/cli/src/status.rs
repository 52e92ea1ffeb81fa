//! `status` and `audit`: the kernel as a whole.

use anyhow::Result;
use vatkeep_kernel::admin::{JobInfo, Mode, Status};

use crate::Exit;
use crate::check::Survey;
use crate::console::Console;
use crate::output::{count, fields, printable, size, span, with_progress};
use crate::peer::{self, Peer, State};

pub async fn status(operator: &Console) -> Result<()> {
    let survey = Survey::take(operator, true).await?;
    let node = &survey.node;
    let mut lines =
        vec![("kernel", format!("{} ({})", node.name, node.id)), ("clients", node.client_address.clone())];
    lines.extend(node.copies.iter().map(|info| ("copy", crate::copies::role(info))));
    let copies = node.copies.iter().flat_map(|info| &info.copies);
    lines.extend(
        copies.filter_map(|it| Some(("refill", format!("copy {}: {}", it.number, it.filling.as_ref()?)))),
    );
    lines.extend(node.backup.clone().map(|progress| ("backup", progress)));
    let leading = survey.leader.as_deref().unwrap_or(&survey);
    lines.extend(leading.kernel.iter().flat_map(|status| describe(status, &leading.peers)));
    let verdict = survey.verdict("Nothing is stuck.");
    operator.output.either(&survey, format_args!("{verdict}\n\n{}", fields(&lines)))
}

fn describe(status: &Status, peers: &[Peer]) -> Vec<(&'static str, String)> {
    let Status { rows, counters, .. } = status;
    let connected = peers.iter().filter(|peer| peer.state == State::Connected).count();
    let mut lines = vec![
        ("incarnation", status.incarnation.to_string()),
        ("vats", format!("{}, with {} deliveries queued", status.vats, status.queued)),
        ("peers", format!("{}, of which {connected} connected", peers.len())),
        ("outboxes", format!("{} ({})", count(status.outbox_entries, "entry"), size(status.outbox_bytes))),
        (
            "promises",
            format!("{} open, {} suspended", rows.open_promises, count(rows.suspended_calls, "call")),
        ),
        (
            "objects",
            format!(
                "{}; {} imported, {} exported, {}",
                rows.objects,
                rows.imports,
                rows.exports,
                count(rows.urls, "URL")
            ),
        ),
        ("dead letters", rows.dead_letters.to_string()),
        ("cranks", format!("{} since boot, {} rolled back", counters.cranks, counters.cranks_rolled_back)),
    ];
    lines.extend(status.thread.iter().map(|thread| ("thread", thread.to_string())));
    if let Some(drain_s) = status.drain_s {
        let (inbound, drain) = (status.inbound_entries, span(drain_s.ceil() as u64));
        lines.push(("backlog", format!("{inbound} entries inbound; drains in about {drain}")));
    }
    lines.extend(status.jobs.iter().map(|job| ("job", progress(job))));
    lines
}

/// The progress of each job that is clearing up after an ended incarnation or a retired peer, and the kernel's mode.
async fn clearing(operator: &Console) -> Result<(Vec<String>, Mode)> {
    const KINDS: [&str; 2] = ["clearing incarnation", "deleting dead letters"];
    let Status { jobs, mode, .. } = operator.admin.status().await?;
    let jobs = jobs.iter().filter(|job| KINDS.iter().any(|kind| job.what.starts_with(kind)));
    Ok((jobs.map(progress).collect(), mode))
}

/// Waits for those jobs, so that the dead letters and breaks that they make are all listed. A kernel that is not running
/// gets no further with them, so there they are [`Exit::Unfinished`].
pub async fn wait_until_cleared(operator: &Console) -> Result<Exit> {
    let cleared = async {
        loop {
            match clearing(operator).await? {
                (jobs, _) if jobs.is_empty() => return Ok(Exit::Success),
                (_, Mode::Running) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
                _ => break,
            }
        }
        eprintln!(
            "The lists of dead letters and breaks are not complete until this kernel serves; see `vatkeep status`."
        );
        Ok(Exit::Unfinished)
    };
    with_progress(cleared, async || clearing(operator).await.unwrap_or_default().0.join("; ")).await
}

fn progress(job: &JobInfo) -> String {
    format!("{}: {} rows done", job.what, job.rows_done)
}

#[derive(clap::Args)]
pub struct Audit {
    /// Only this peer's tables
    peer: Option<String>,
    /// Do not recount local references
    #[arg(long)]
    tables_only: bool,
}

impl Audit {
    pub async fn run(self, operator: &Console) -> Result<Exit> {
        let peer = match &self.peer {
            Some(name) => Some(peer::find(operator, name).await?.id),
            None => None,
        };
        let describe = async || {
            let jobs = operator.admin.status().await.map(|status| status.jobs).unwrap_or_default();
            let peers = peer::peers(operator).await.unwrap_or_default();
            let away = peers.iter().filter(|it| it.state <= State::Away && peer.is_none_or(|id| id == it.id));
            let away = away.take(5).map(|it| format!("waiting for {}", it.name));
            jobs.iter().map(progress).chain(away).collect::<Vec<_>>().join("; ")
        };
        let report = with_progress(operator.admin.audit(peer, !self.tables_only), describe).await?;
        let mut lines: Vec<_> = report.differences.iter().map(|difference| printable(difference)).collect();
        lines.extend(report.unfinished.iter().map(|part| format!("Unfinished: {part}.")));
        lines.push(format!(
            "{}. Compared {} with {}, and recounted {}.",
            count(report.difference_count, "difference"),
            count(report.entries_compared, "entry"),
            count(report.peers, "peer"),
            count(report.rows_recounted, "row")
        ));
        operator.output.either(&report, lines.join("\n"))?;
        Ok(match report.difference_count {
            0 if report.unfinished.is_empty() => Exit::Success,
            0 => Exit::Unfinished,
            _ => Exit::Failure,
        })
    }
}
