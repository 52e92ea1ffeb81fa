//! Promises that need an operator or an exact moment, each staged on three kernels of its own.

mod alarms;
mod authority;
mod clocks;
mod copies;
mod disks;
mod edges;
mod floods;
mod fuel;
mod ids;
mod keys;
mod lines;
mod long;
mod machines;
mod market;
mod memory;
mod money;
mod once;
mod operators;
mod promises;
mod refusals;
mod slow;
mod spared;
mod trust;

use std::{
    fmt::Debug,
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow, ensure};
use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream};
use serde_json::{Value, json};
use vatkeep_abi::Effect;
use vatkeep_kernel::admin::{Command, Mode, Paging, RowCounts};
use vatkeep_local::{Program, Slot};
use vatkeep_proxy::Fault;

use crate::{
    Promise, Verdict,
    record::{Answer, Deed, End, Errand, Form, Outcome, Plan},
    site::{Runner, Site, Url, until},
    storm::Upgrade,
};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
/// The directory's kernel, which only the [`ENROLLED`] stories have.
const D: usize = 3;
const ENROLLED: [&str; 11] = [
    "a_leg_in_doubt",
    "jumps_of_the_clock",
    "ids_of_every_shape",
    "a_leg_by_every_route",
    "a_restored_escrow_that_reaches_no_ledger",
    "a_ledger_restored_under_load",
    "a_move_while_a_peer_is_wiped",
    "a_restored_escrow_with_a_full_link",
    "a_restored_escrow",
    "a_ledger_lost_before_its_commit",
    "a_ledger_lost_before_the_decision",
];
const AT_ONCE: usize = 4;
const EVERY_ROW: Paging = Paging { from: 0, limit: 1000 };
const HOUR_MS: u64 = 3_600_000;

/// Its name, and how many copies each of its kernels has.
type Story = (&'static str, usize, fn(&mut Stage) -> LocalBoxFuture<'_, Result<()>>);

macro_rules! stories {
    ($copies:literal; $($module:ident::$name:ident),* $(,)?) => {
        &[$((stringify!($name), $copies, |stage| $module::$name(stage).boxed_local())),*]
    };
}

const LONG: &[Story] = stories![
    1;
    promises::a_cut_past_the_real_deadlines,
    promises::a_cycle_in_a_crowd,
    alarms::a_hold_past_its_time,
    money::a_cut_that_outlasts_the_timeout,
    clocks::jumps_of_the_clock,
    machines::idle_strangers,
    machines::open_settlements_at_a_full_escrow,
    machines::open_settlements_at_a_full_ledger,
    refusals::a_restored_escrow_with_a_full_link,
    refusals::an_escrow_restored_from_before_its_ledgers,
    slow::a_disk_that_is_slow_for_good,
    slow::a_vat_that_is_slow_for_good,
    slow::a_few_loops_before_quick_calls,
];
/// These fill the thread or are timed, so they run one at a time.
const ALONE: [&[Story]; 5] = [
    stories![1; long::a_backlog_of_long_messages, long::a_backlog_through_a_narrow_window],
    stories![1; long::a_call_behind_a_throttled_vat, long::a_call_beside_a_slow_link, long::a_call_behind_many_short_sends],
    stories![1; floods::a_burst, floods::an_overload, floods::repeats_at_a_full_door, floods::a_flood_of_timers_and_drops],
    stories![1; lines::line_order_in_an_overload, lines::turns_and_a_revocation],
    stories![3; copies::failovers, copies::a_follower_that_loses_the_leader, spared::a_spared_follower_takes_over],
];
const WITH_COPIES: &[Story] = stories![
    3;
    operators::a_backup_at_a_busy_leader,
    operators::a_replaced_copy,
    operators::a_new_incarnation_of_three_copies,
    operators::redirects,
    edges::urls_through_failovers,
    edges::leases_through_failovers,
    refusals::a_commit_for_a_retired_ledger,
    trust::a_withdrawn_key,
    alarms::a_leg_in_doubt,
    alarms::a_follower_with_a_full_disk,
    clocks::a_new_leader_with_another_clock,
];
const SHORT: &[Story] = stories![
    1;
    fuel::endless_loops,
    memory::leftovers_in_memory,
    keys::outcomes_that_expire,
    disks::an_incarnation_that_is_proved_old,
    disks::a_rolled_back_sender_and_a_wiped_peer,
    promises::a_cycle_beside_a_cut,
    promises::a_restart,
    promises::a_terminated_vat,
    promises::a_late_trap,
    disks::a_wiped_peer,
    disks::a_retired_peer,
    disks::an_empty_store,
    disks::a_backup,
    disks::a_rolled_back_disk,
    disks::a_copied_store,
    disks::a_new_incarnation_from_a_backup,
    money::a_restored_escrow,
    money::a_ledger_lost_before_its_commit,
    money::a_ledger_lost_before_the_decision,
    once::a_move_while_a_peer_is_wiped,
    once::a_leg_by_every_route,
    once::a_ledger_replaced_at_another_kernel,
    once::a_restored_escrow_that_reaches_no_ledger,
    money::an_answer_at_the_decision,
    once::a_ledger_restored_under_load,
    once::currencies_and_conditions,
    ids::ids_of_every_shape,
    edges::limits_of_the_port,
    edges::limits_of_the_examples,
    trust::what_a_client_holds,
    trust::a_mandates_bounds,
    machines::a_ledger_with_too_few_addresses,
    machines::a_flipped_bit_among_zeros,
    machines::a_repeat_at_a_busy_or_full_kernel,
    machines::a_full_ledger,
    authority::forged_names_and_urls,
    authority::a_giver_that_dies,
];

pub async fn run(
    program: &Path,
    part_of_name: &str,
    only_short: bool,
) -> Result<Vec<(&'static str, Result<Verdict>)>> {
    let (mut together, mut alone) = (SHORT.to_vec(), Vec::new());
    if !only_short {
        (together, alone) = ([LONG, WITH_COPIES, SHORT].concat(), ALONE.concat());
    }
    let tell = async |(name, copies, story): Story| {
        let last_kernel = if ENROLLED.contains(&name) { D } else { C };
        let mut stage = Stage::set(program, last_kernel + 1, copies).await?;
        story(&mut stage).await.map_err(|error| anyhow!("{error:#}{}", stage.site.deaths()))?;
        Ok(stage.verdict)
    };
    let mut verdicts = Vec::new();
    for (stories, at_once) in [(together, AT_ONCE), (alone, 1)] {
        let chosen = stream::iter(stories.into_iter().filter(|story| story.0.contains(part_of_name)));
        let told = chosen.map(|story| tell(story).map(move |verdict| (story.0, verdict)));
        verdicts.extend(told.buffer_unordered(at_once).collect::<Vec<_>>().await);
    }
    ensure!(!verdicts.is_empty(), "no story's name contains `{part_of_name}`");
    Ok(verdicts)
}

/// The story that begins on an earlier release. Its kernels have no actors.
pub async fn run_upgrade(program: &Path, upgrade: &Upgrade) -> Result<Verdict> {
    let site = Site::start(Runner::Installed(&upgrade.from), D + 1, 1, |_| {}).await?;
    let mut stage = Stage { site, actors: Vec::new(), verdict: Verdict::default(), program: program.into() };
    let told = ids::ids_through_an_upgrade(&mut stage, upgrade).await;
    told.map_err(|error| anyhow!("{error:#}{}", stage.site.deaths()))?;
    Ok(stage.verdict)
}

/// Three kernels whose actors have all met, and talked.
struct Stage {
    site: Site,
    actors: Vec<Url>,
    verdict: Verdict,
    /// This program, which also runs the kernels.
    program: PathBuf,
}

fn plan(id: u64, end: End) -> Plan {
    Plan { id, end, ..Plan::default() }
}

/// A plan that sends `inner`. Its own ID is 1,000 more.
fn sending(to: usize, one_way: bool, inner: Plan) -> Plan {
    let id = inner.id + 1000;
    Plan {
        id,
        errands: vec![Errand { to, one_way, plans: vec![inner], ..Errand::default() }],
        ..Plan::default()
    }
}

/// Leaves a promise open, and does not resolve it within a story.
fn open(deadline_ms: Option<u64>) -> End {
    End::Open { deadline_ms, resolve_ms: HOUR_MS }
}

fn rejection(answer: &Answer) -> Option<(&str, Effect)> {
    if let Answer::Error(error) = answer { Some((&error.code, error.effect)) } else { None }
}

impl Stage {
    async fn set(program: &Path, kernels: usize, copies: usize) -> Result<Self> {
        let site = Site::start(Runner::Faulty(program), kernels, copies, |_| {}).await?;
        let mut stage =
            Self { site, actors: Vec::new(), verdict: Verdict::default(), program: program.into() };
        for kernel in [A, B, C] {
            stage.actors.push(stage.site.deploy_actor(kernel).await?);
        }
        for (from, to) in [A, B, C].into_iter().flat_map(|from| [A, B, C].map(|to| (from, to))) {
            stage.site.meet(&stage.actors[from], &stage.actors[to]).await?;
            stage.act(from, sending(to, false, plan((900 + 3 * from + to) as u64, End::Return))).await?;
        }
        Ok(stage)
    }

    fn expect<T: PartialEq + Debug>(&mut self, promise: Promise, claim: &'static str, got: T, wanted: T) {
        self.verdict.require(promise, claim, got == wanted, || format!("got {got:?}, not {wanted:?}"));
    }

    fn act_line(&self, kernel: usize, plan: &Plan) -> Value {
        self.actors[kernel].call("act", json!([plan]), Some(&plan.id.to_string()))
    }

    /// Waits for the plan's outcome, under a key.
    async fn act(&self, kernel: usize, plan: Plan) -> Result<Answer> {
        self.site.ask(kernel, &self.act_line(kernel, &plan)).await
    }

    /// Waits only until the plan's first crank is durable.
    async fn begin(&self, kernel: usize, plan: Plan) -> Result<()> {
        let line = self.act_line(kernel, &plan);
        tokio::select! {
            ran = self.wait_until_ran(kernel, plan.id) => ran,
            answer = self.site.ask(kernel, &line) => answer.map(drop),
        }
    }

    /// The rows of a kernel's tables.
    async fn rows(&self, kernel: usize) -> Result<RowCounts> {
        Ok(self.site.network.status(kernel).await?.rows)
    }

    /// One try, with no repeat.
    async fn knock(&self, kernel: usize) -> Answer {
        let line = self.actors[kernel].call("last_line", json!([]), None);
        self.site.door(kernel).send(0, Form::Call, &line).await.answer
    }

    async fn deeds(&self, kernel: usize, id: u64) -> Result<Vec<Deed>> {
        let diary = self.site.diary(&self.actors[kernel]).await?;
        Ok(diary.into_iter().filter(|line| line.id == id).map(|line| line.deed).collect())
    }

    async fn wait_for<T>(&self, kernel: usize, id: u64, pick: impl Fn(Deed) -> Option<T>) -> Result<T> {
        let look = || async { self.deeds(kernel, id).await.ok()?.into_iter().find_map(&pick) };
        until(&format!("a line about call {id} at kernel {kernel}"), look).await
    }

    async fn wait_until_ran(&self, kernel: usize, id: u64) -> Result<()> {
        self.wait_for(kernel, id, |deed| matches!(deed, Deed::Ran { .. }).then_some(())).await
    }

    /// What the kernel's actor learns of a call that it sent or was told of.
    async fn outcome(&self, kernel: usize, id: u64) -> Result<Outcome> {
        self.wait_for(kernel, id, |deed| match deed {
            Deed::Heard(outcome) | Deed::Overheard(outcome) | Deed::Failed(outcome) => Some(outcome),
            _ => None,
        })
        .await
    }

    /// Refuses connections between two kernels, and waits until both know.
    async fn part(&self, one: usize, other: usize) -> Result<Fault> {
        let fault = self.site.proxy.refuse(self.site.ends(one), self.site.ends(other));
        for (from, to) in [(one, other), (other, one)] {
            let parted = || async {
                let peers = self.site.network.admin(from).peers().await.ok()?;
                peers.iter().all(|it| it.id != self.site.network.id(to) || !it.connected).then_some(())
            };
            until("a link to close", parted).await?;
        }
        Ok(fault)
    }

    /// An operator's command, and its answer as JSON.
    async fn command(&self, kernel: usize, command: Command) -> Result<Value> {
        Ok(serde_json::to_value(self.site.network.command(kernel, command).await?)?)
    }

    /// Runs the `vatkeep` that lies beside this program, in a copy's directory. Returns its exit code and its output.
    async fn vatkeep(&self, slot: impl Into<Slot>, line: &str) -> Result<(Option<i32>, String)> {
        let output = self.site.vatkeep(&self.program, slot, line).await?;
        Ok((output.status.code(), String::from_utf8([output.stdout, output.stderr].concat())?))
    }

    /// From its next start, the copy's process begins with these shell commands.
    fn start_with(&self, slot: impl Into<Slot>, commands: &str) {
        let script = format!(r#"{commands}; exec "$0" kernel "$@""#);
        let program = Program::new("/bin/sh", &["-c", &script, &self.program.to_string_lossy()]);
        self.site.network.set_program(slot, program);
    }

    async fn wait_for_mode(&self, kernel: usize, wanted: impl Fn(&Mode) -> bool) -> Result<()> {
        let look = || async { wanted(&self.site.network.status(kernel).await.ok()?.mode).then_some(()) };
        until(&format!("kernel {kernel} to change its mode"), look).await
    }
}
