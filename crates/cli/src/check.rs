//! What is wrong with a kernel, and `check`, which turns that into the exit codes that monitors expect.

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use vatkeep_client::node::{CopiesInfo, CopyRole, NodeInfo};
use vatkeep_client::{Admin, Code};
use vatkeep_kernel::URLS_SUSPENDED;
use vatkeep_kernel::admin::{Mode, PromiseInfo, Status};

use crate::Exit;
use crate::console::Console;
use crate::operator::Global;
use crate::output::{printable, span};
use crate::paging::Pages;
use crate::peer::{Peer, State, peers};

/// Every promise that has no stated deadline should settle within this.
const STALE_S: u64 = 60;
/// A thread batches more as it fills, so at this it still has some room.
const FULL_THREAD_PERCENT: u64 = 90;
/// How many of the oldest promises are looked at.
const OLDEST: u64 = 1000;
/// How many alarms, and how many peers in trouble, are named one by one.
const NAMED: usize = 10;
/// For so long a kernel may be silent before its copies are asked why.
const ANSWER_PATIENCE: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "UPPERCASE")]
pub enum Severity {
    Ok,
    Warning,
    Critical,
}

#[derive(Serialize, derive_more::Display)]
#[display("{severity}: {}", printable(text))]
pub struct Problem {
    severity: Severity,
    text: String,
}

/// One look at a running node.
#[derive(Serialize)]
pub struct Survey {
    pub node: NodeInfo,
    /// `None` on a copy that follows another, or whose kernel is not running.
    pub kernel: Option<Status>,
    /// The worst first.
    pub problems: Vec<Problem>,
    /// At a copy that follows, what the one that leads says, if it was asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leader: Option<Box<Survey>>,
    #[serde(skip)]
    pub peers: Vec<Peer>,
}

/// A kernel answers only once its earlier work is committed, and a leader stays one while its followers' disks hang.
/// Returns its alarms then.
async fn until_commits_stop(admin: &Admin) -> String {
    loop {
        tokio::time::sleep(ANSWER_PATIENCE).await;
        let Ok(NodeInfo { copies: Some(info), alarms, .. }) = admin.leaders_info().await else { continue };
        let followers = info.copies.iter().filter(|copy| copy.voter && copy.number != info.this);
        if followers.clone().filter(|copy| copy.sound).count() < followers.count().div_ceil(2) {
            return alarms.join("; ");
        }
    }
}

impl Survey {
    pub async fn take(operator: &Console, asks_leader: bool) -> Result<Self> {
        let this = operator.admin.clone().following_the_lead(false);
        let mut survey = Self::of(operator, &this, this.info().await?).await?;
        if asks_leader && survey.kernel.is_none() && survey.follows().is_some() {
            match async { Self::of(operator, &operator.admin, this.leaders_info().await?).await }.await {
                Ok(leader) => survey.leader = Some(leader.into()),
                Err(error) => survey.add(Severity::Warning, crate::explain(&error)),
            }
        }
        Ok(survey)
    }

    async fn of(operator: &Console, admin: &Admin, node: NodeInfo) -> Result<Self> {
        let problems = node
            .alarms
            .iter()
            .take(NAMED)
            .map(|alarm| Problem { severity: Severity::Warning, text: alarm.clone() });
        let mut survey =
            Self { problems: problems.collect(), node, kernel: None, leader: None, peers: Vec::new() };
        if let Some(more @ 1..) = survey.node.alarms.len().checked_sub(NAMED) {
            survey
                .add(Severity::Warning, format!("there are {more} more alarms; see `vatkeep status --json`"));
        }
        tokio::select! {
            asked = survey.ask_kernel(operator, admin) => asked?,
            why = until_commits_stop(admin) => {
                survey.add(Severity::Critical, format!("the kernel does not answer, and too few copies are sound: {why}"));
            }
        }
        if let Some(copies) = survey.node.copies.clone() {
            survey.judge_copy(&copies);
        }
        survey.problems.sort_by_key(|problem| std::cmp::Reverse(problem.severity));
        Ok(survey)
    }

    async fn ask_kernel(&mut self, operator: &Console, admin: &Admin) -> Result<()> {
        match admin.status().await {
            Ok(status) => {
                self.peers = peers(operator).await?;
                self.judge_kernel(operator, &status);
                self.judge_peers();
                if status.mode == Mode::Running {
                    // A kernel from before this question refuses it.
                    if let Ok(Some(why)) = operator.admin.hindrance().await {
                        self.add(Severity::Critical, format!("new calls are not run: {why}"));
                    }
                    let fetch = async |paging| Ok(operator.admin.promises(paging).await?);
                    self.judge_promises(&Pages::first(OLDEST).collect(fetch).await?);
                }
                self.kernel = Some(status);
            }
            Err(error) if error.code == Code::NotLeader && self.follows().is_some() => {}
            Err(error) => self.add(Severity::Critical, error.message),
        }
        Ok(())
    }

    fn follows(&self) -> Option<u64> {
        let copies = self.node.copies.as_ref()?;
        copies.leader.filter(|leader| *leader != copies.this)
    }

    /// The problems, or else `all_clear`. A copy that does not lead says that it speaks only for itself.
    pub fn verdict(&self, all_clear: &str) -> String {
        let mut lines: Vec<_> = self.problems.iter().map(ToString::to_string).collect();
        match (&self.kernel, self.follows()) {
            (Some(_), _) if lines.is_empty() => lines.push(all_clear.into()),
            (None, Some(number)) if let Some(leader) = &self.leader => {
                lines.extend([
                    format!("This copy follows copy {number}, which says:"),
                    leader.verdict(all_clear),
                ]);
            }
            (None, Some(leader)) => {
                lines.push(format!("This copy follows copy {leader}; ask there what is stuck."));
            }
            _ => {}
        }
        lines.extend(self.node.archive_lag_ms.map(|ms| match ms {
            0 => "The archive has all that is confirmed.".into(),
            _ => format!("The archive is {:.1} s behind.", ms.div_ceil(100) as f64 / 10.0),
        }));
        lines.join("\n")
    }

    fn add(&mut self, severity: Severity, text: String) {
        self.problems.push(Problem { severity, text });
    }

    /// A copy that redirects its clients may still be of no use to them, or to the other copies.
    fn judge_copy(&mut self, copies: &CopiesInfo) {
        let this = copies.copies.iter().find(|copy| copy.number == copies.this);
        if let Some(trouble) = this.and_then(|copy| copy.trouble.as_ref()) {
            self.add(Severity::Critical, format!("this copy is not sound: {trouble}"));
        }
        if copies.leader.is_some() && copies.copies.iter().filter(|copy| copy.voter).count() == 1 {
            let text = "calls are confirmed on one disk until the new copies are filled; see `vatkeep copies status`";
            self.add(Severity::Critical, text.into());
        }
        if copies.leader.is_none() && copies.role != CopyRole::Down {
            self.add(Severity::Critical, "no copy is known to lead; see `vatkeep copies status`".into());
        }
    }

    fn judge_kernel(&mut self, operator: &Console, status: &Status) {
        match &status.mode {
            Mode::Running => {}
            Mode::Fenced { by } => {
                // The alarm that the kernel raised says the same, without the peer's name.
                self.problems.retain(|problem| !problem.text.starts_with("fenced:"));
                let (by, next) =
                    (operator.name(*by), "bring the newer store, or run `vatkeep incarnation new`");
                self.add(
                    Severity::Critical,
                    format!("fenced: {by} has seen history that this store lacks; {next}"),
                );
            }
            Mode::Unconfirmed { waiting_for } => {
                let names: Vec<_> = waiting_for.iter().map(|peer| operator.name(*peer)).collect();
                let names = names.join(", ");
                self.add(
                    Severity::Critical,
                    format!(
                        "the store is a copy, and waits to be confirmed by {names}; if one is gone for good or has \
                         lost its disk, run `vatkeep incarnation new`"
                    ),
                );
                for peer in waiting_for.iter().filter(|peer| operator.has_left_the_roster(**peer)).take(NAMED)
                {
                    self.add(
                        Severity::Critical,
                        format!(
                            "{peer} cannot confirm the store, since it has left the roster; unless it was \
                             retired, list it again with `vatkeep member add`"
                        ),
                    );
                }
            }
        }
        if status.are_urls_suspended {
            self.problems.retain(|problem| problem.text != URLS_SUSPENDED);
            self.add(Severity::Critical, URLS_SUSPENDED.into());
        }
        if let Some(text) = crate::lost_urls::warning(status.lost_urls) {
            self.add(Severity::Warning, text);
        }
        if let Some(peer) = status.disputed_by.filter(|_| status.mode == Mode::Running) {
            let name = operator.name(peer);
            let text = format!(
                "if {name} is right that this kernel has been replaced, all that it confirms now will be lost"
            );
            self.add(Severity::Critical, text);
        }
        for alarm in status.alarms.iter().take(NAMED) {
            // An address is a kernel's ID and a vat's name.
            let name = |text: String, peer: &Peer| {
                text.replace(&format!("{}/", peer.id), &format!("{}'s {}/", peer.name, peer.id))
            };
            self.add(Severity::Critical, self.peers.iter().fold(alarm.to_string(), name));
        }
        if let Some(more @ 1..) = status.alarms.len().checked_sub(NAMED) {
            self.add(
                Severity::Critical,
                format!("vats have raised {more} more kinds of alarm; see `vatkeep status --json`"),
            );
        }
        self.judge_fullness("all outboxes together are", status.outbox_percent.unwrap_or(0));
        self.judge_load(status);
        if let Some(text) = operator.unasked_copy() {
            self.add(Severity::Warning, text);
        }
        if !status.to_rebuild.is_empty() {
            let text = format!(
                "these vats were built before 0.7, whose SDK cures wrong answers and lost data: {}; build each again, and run \
                 `vatkeep vat upgrade`",
                status.to_rebuild.join(", ")
            );
            self.add(Severity::Warning, text);
        }
        if status.rows.trapped_calls > 0 {
            let count = status.rows.trapped_calls;
            self.add(
                Severity::Warning,
                format!("{count} suspended calls have trapped; see `vatkeep vat calls --stuck`"),
            );
        }
    }

    fn judge_load(&mut self, status: &Status) {
        if status.is_overloaded {
            self.add(
                Severity::Critical,
                "calls come faster than the kernel can run them, so some are refused".into(),
            );
        }
        if let Some(thread) =
            status.thread.as_ref().filter(|thread| thread.full_percent() >= FULL_THREAD_PERCENT)
        {
            self.add(
                Severity::Warning,
                format!("the kernel's thread is {thread}; with more load it will refuse calls"),
            );
        }
    }

    fn judge_fullness(&mut self, what: &str, percent: u64) {
        match percent {
            100.. => self.add(Severity::Critical, format!("{what} full, so new work is refused")),
            80.. => self.add(Severity::Warning, format!("{what} {percent}% full")),
            _ => {}
        }
    }

    fn judge_peers(&mut self) {
        let peers = std::mem::take(&mut self.peers);
        let troubled: Vec<_> = peers.iter().filter(|peer| peer.state <= State::Away).collect();
        for peer in troubled.iter().take(NAMED) {
            let severity = if peer.state == State::GivenUp { Severity::Critical } else { Severity::Warning };
            let why = peer.last_error.as_ref().map(|error| format!(" ({error})")).unwrap_or_default();
            self.add(
                severity,
                format!("peer {} is {}{why}; {} wait on it", peer.name, peer.state, peer.owed()),
            );
        }
        if let Some(more @ 1..) = troubled.len().checked_sub(NAMED) {
            self.add(Severity::Warning, format!("{more} more peers are away; see `vatkeep peer list`"));
        }
        for peer in &peers {
            self.judge_fullness(
                &format!("the outbox to {} is", peer.name),
                peer.count(|it| it.outbox_percent),
            );
        }
        self.peers = peers;
    }

    /// A promise that a peer decides may have a deadline that only the peer knows, so age alone says nothing of it.
    fn judge_promises(&mut self, oldest: &[PromiseInfo]) {
        let held_up = |promise: &&PromiseInfo| {
            let away = |peer: &Peer| Some(peer.id) == promise.peer && peer.state <= State::Away;
            promise.age_s > STALE_S && self.peers.iter().any(away)
        };
        if let Some(PromiseInfo { id, age_s, .. }) = oldest.iter().find(held_up) {
            let text = format!("promise {id} has waited {}; see `vatkeep promise show {id}`", span(*age_s));
            self.add(Severity::Warning, text);
        }
    }
}

pub async fn run(global: &Global) -> Result<Exit> {
    let survey = async { Survey::take(&Console::open(global).await?, global.remote.is_set()).await };
    let critical = |text| {
        let problem = Problem { severity: Severity::Critical, text };
        (problem.to_string(), None, None, vec![problem])
    };
    let (text, follows, archive_lag_ms, problems) =
        match tokio::time::timeout(std::time::Duration::from_secs(10), survey).await {
            Ok(Ok(survey)) => {
                let (text, follows) = (survey.verdict("OK"), survey.follows());
                let of_leader = survey.leader.into_iter().flat_map(|leader| leader.problems);
                (
                    text,
                    follows,
                    survey.node.archive_lag_ms,
                    survey.problems.into_iter().chain(of_leader).collect(),
                )
            }
            Ok(Err(error)) => critical(crate::explain(&error)),
            Err(_) => critical("the kernel did not answer within 10 s".into()),
        };
    let severity = problems.iter().map(|problem| problem.severity).max().unwrap_or(Severity::Ok);
    let data = json!({ "severity": severity, "problems": problems, "follows": follows, "archive_lag_ms": archive_lag_ms });
    global.output().either(&data, text)?;
    Ok(match severity {
        Severity::Ok => Exit::Success,
        Severity::Warning => Exit::Failure,
        Severity::Critical => Exit::Critical,
    })
}
