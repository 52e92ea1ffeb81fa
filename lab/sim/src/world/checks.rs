//! What must hold once the faults are over: everything settles, the tables agree, and nothing is left.

use vatkeep_engine::{Engine, Waiting};
use vatkeep_kernel::{
    Request,
    admin::{Answer, AuditReport, Command, Counters, Mode, PeerInfo, RowCounts, Status},
};

use super::{Url, World, kernel_id};
use crate::{
    oracle::{Kind, Label},
    vat::{Finish, Task},
};

/// The contract's bound on settling, and the collector's on cycles.
const PATIENCE_MS: u64 = 60_000;

/// A kernel as it was when it was first seen with these counts of requests, work and rows.
#[derive(Clone, Copy)]
pub struct Quiet {
    traffic: (u64, Counters, RowCounts),
    position: u64,
    outcomes: u64,
}

impl World {
    /// Runs until `complaint` has none, and panics with the last one if that takes too long.
    pub fn run_until_content(
        &mut self,
        most_ms: u64,
        mut complaint: impl FnMut(&mut Self) -> Option<String>,
    ) {
        let (began_ms, mut pause_ms) = (self.now_ms(), 10);
        while let Some(complaint) = complaint(self) {
            assert!(self.now_ms() - began_ms < most_ms, "{complaint} (after {} s)", most_ms / 1000);
            self.run_for_ms(pause_ms);
            pause_ms = (pause_ms * 3 / 2).min(1000);
        }
    }

    /// The first sign of traffic: a request, a delivery, an entry or a job.
    fn first_traffic(&mut self) -> Option<String> {
        self.first_open_request().or_else(|| {
            let complaints = self.all_kernels().filter_map(|kernel| {
                let Some(status) = self.status(kernel) else {
                    return Some(format!("k{kernel} is not running"));
                };
                let has_sent_all = self.has_synced_its_traffic(kernel, &status) && status.outbox_entries == 0;
                let is_idle = has_sent_all && status.queued == 0 && status.mode == Mode::Running;
                (!is_idle).then(|| format!("settling: k{kernel} is still busy: {status:?}"))
            });
            // Every kernel is looked at, so that each is seen as soon as it is quiet.
            complaints.reduce(|first, _| first)
        })
    }

    /// Outcomes expire for as long as they were made, and the log keeps each such record back for a while. So a kernel
    /// that does nothing else need only have synced what it had sealed when it was first seen quiet.
    fn has_synced_its_traffic(&mut self, kernel: usize, status: &Status) -> bool {
        let machine = self.machine_of(kernel);
        let look = |engine: &mut Engine| (engine.is_synced(), engine.waiting_for(0));
        let Some((is_synced, waiting)) = self.peek(machine, look) else { return false };
        let counters = Counters {
            records: 0,
            record_bytes: 0,
            rows_logged: 0,
            row_look_ups: 0,
            steps_put_off: 0,
            ..status.counters
        };
        let traffic = (self.requests_made(), counters, RowCounts { outcomes: 0, timers: 0, ..status.rows });
        let (leader, outcomes) = (self.leader(machine), status.rows.outcomes);
        let quiet = leader.quiet.filter(|quiet| quiet.traffic == traffic);
        let quiet = quiet.unwrap_or(Quiet { traffic, position: leader.position, outcomes });
        leader.quiet = Some(quiet);
        let only_expires = waiting == Waiting::NoOne && status.jobs.is_empty() && outcomes < quiet.outcomes;
        is_synced || only_expires && leader.has_synced(quiet.position)
    }

    /// Runs until no message is on its way. Promises may still be open.
    pub fn run_until_quiet(&mut self) {
        self.run_for_ms(1);
        self.run_until_content(PATIENCE_MS, Self::first_traffic);
    }

    /// What a lost peer held is kept until every member has answered, and the rogue never does. Those holds are all that
    /// retiring a silent rogue may free, so it is done only once nothing else is awaited.
    fn retire_unheard_rogue(&mut self) {
        for kernel in self.all_kernels() {
            let unheard = |engine: &mut Engine| engine.kernel().unheard_members();
            let unheard = self.leader_of(kernel).and_then(|machine| self.peek(machine, unheard));
            if unheard.is_some_and(|unheard| unheard == [kernel_id(self.rogue())]) {
                self.retire_silent_rogue(kernel);
            }
        }
    }

    pub(crate) fn first_unsettled(&mut self) -> Option<String> {
        let open = self.first_traffic();
        let open = open.or_else(|| self.first_with_rows(|rows| rows.open_promises + rows.suspended_calls));
        let open = open.or_else(|| self.stage.borrow().oracle.first_debt());
        open.or_else(|| {
            self.retire_unheard_rogue();
            self.first_with_rows(|rows| rows.in_flight)
        })
    }

    fn first_with_rows(&mut self, count: fn(&RowCounts) -> u64) -> Option<String> {
        self.all_kernels().find_map(|kernel| {
            let rows = self.status(kernel)?.rows;
            (count(&rows) > 0).then(|| format!("settling: k{kernel} still has {rows:?}"))
        })
    }

    /// Runs until every promise has settled, and every message has run or been reported.
    pub fn run_until_settled(&mut self) {
        self.run_until_content(PATIENCE_MS, Self::first_unsettled);
    }

    /// What `kernel` holds about `peer`.
    pub fn peer(&mut self, kernel: usize, peer: usize) -> Option<PeerInfo> {
        let peers = self.peek(self.leader_of(kernel)?, |engine| engine.peers())?;
        peers.into_iter().find(|info| info.id == kernel_id(peer))
    }

    fn first_disagreement(&mut self) -> Option<String> {
        for home in self.all_kernels() {
            for holder in self.all_kernels().filter(|&holder| holder != home) {
                let exports = self.peer(home, holder).map(|info| (info.exports, info.export_digest));
                let imports = self.peer(holder, home).map(|info| (info.imports, info.import_digest));
                let [exports, imports] =
                    [exports, imports].map(|table| table.filter(|(count, _)| *count > 0));
                if exports != imports {
                    return Some(format!(
                        "tables: k{home} exports {exports:?} to k{holder}, which imports {imports:?}"
                    ));
                }
            }
        }
        None
    }

    pub fn audit(&mut self, kernel: usize) -> AuditReport {
        match self.admin(kernel, Command::Audit { peer: None, recount: true }) {
            Answer::Audit(report) if report.unfinished.is_empty() => report,
            other => panic!("an audit was answered with {other:?}"),
        }
    }

    /// Compares each pair's tables from outside, and has each kernel audit itself.
    pub fn assert_tables_agree(&mut self) {
        self.run_until_content(PATIENCE_MS, |world| {
            world.first_traffic().or_else(|| world.first_disagreement())
        });
        for kernel in self.all_kernels() {
            let report = self.audit(kernel);
            assert!(report.difference_count == 0, "tables: the audit of k{kernel} found {report:?}");
        }
    }

    /// The root of every vat that a kernel has, including any that an old disk brought back.
    pub(crate) fn actual_roots(&mut self) -> Vec<Url> {
        let mut roots = vec![];
        for kernel in self.all_kernels() {
            let Answer::Vats(vats) = self.admin(kernel, Command::Vats) else { panic!("no list of vats") };
            for vat in vats.into_iter().map(|info| info.name) {
                let number: usize = vat[1..].parse().expect("vats are named by number");
                let Answer::Url(token) =
                    self.admin(kernel, Command::Root { vat, for_key: false, stand_in: false })
                else {
                    panic!("no root")
                };
                let root = self.stage.borrow().vats[number].1.expect("a deployed vat has started");
                roots.push(Url { kernel, token, label: Label::new(root, Kind::Object) });
            }
        }
        roots
    }

    /// Has every root do `task`, and waits for all that follows.
    pub(crate) fn tell_every_root(&mut self, task: Task) {
        for root in self.actual_roots() {
            self.insist(root, &[], task);
        }
        self.run_until_settled();
    }

    /// Has every root and client let go of everything, and demands that only the roots remain.
    pub fn assert_all_is_collected(&mut self) {
        let clear = self.script(|vat| {
            vat.clear(vat.root);
            if vat.is_wide() {
                vat.grant(crate::vat::ROOT_GRANT, None);
            }
            Finish::DONE
        });
        for (kernel, name) in std::mem::take(&mut self.operator.unanswered_imports) {
            self.undo_import(kernel, name);
        }
        for url in self.operator.pinned.clone() {
            self.submit(url.kernel, Request::Revoke(url.token), |_, _, _| {});
        }
        self.run_until_quiet();
        self.tell_every_root(clear);
        self.run_until_collected();
        self.assert_tables_agree();
    }

    /// Runs until nothing but the vats' roots is left, once outcomes and leases have had time to expire.
    fn run_until_collected(&mut self) {
        let limits = self.setup.limits;
        let kept_ms = limits.lease_ms.max(limits.outcome_retention_ms).min(2 * PATIENCE_MS);
        self.run_until_content(kept_ms + PATIENCE_MS, |world| {
            world.all_kernels().find_map(|kernel| {
                let status = world.status(kernel)?;
                let has_lost_state = world.stage.borrow().oracle.has_lost_state();
                let unknown_pins = if has_lost_state { world.operator.lost_imports[kernel] } else { 0 };
                let objects = status.rows.objects.clamp(status.vats, status.vats + unknown_pins);
                let RowCounts { dead_letters, urls, outcomes, timers, .. } = status.rows;
                let start =
                    RowCounts { objects, dead_letters, urls, outcomes, timers, ..RowCounts::default() };
                (status.rows != start)
                    .then(|| format!("garbage: k{kernel} has {} vats and {:?}", status.vats, status.rows))
            })
        });
    }
}
