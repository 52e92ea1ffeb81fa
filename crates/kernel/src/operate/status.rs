//! Summaries of the kernel, its peers and its vats. None of them reads more than a few rows.

use vatkeep_wire::KernelId;

use super::survey::Survey;
use crate::{
    admin::{Blocked, Counters, JobInfo, PeerInfo, RowCounts, Status, VatAlarm, VatInfo},
    graph::Quarry,
    peers::{Pair, Peer},
    state::Work,
    vats::VatPart,
};

impl Survey<'_> {
    pub fn status(
        &mut self,
        drained_per_s: f64,
        alarms: Vec<VatAlarm>,
        audit: Option<JobInfo>,
        is_stalled: bool,
    ) -> Status {
        let rows = RowCounts {
            objects: self.graph.objects().len(),
            promises: self.graph.promises().len(),
            open_promises: self.graph.open_promises,
            suspended_calls: self.vat_db.rows().suspended.len(),
            trapped_calls: self.vats.trapped_calls,
            imports: self.pair_db.rows().imports.len(),
            exports: self.pair_db.rows().exports.len(),
            in_flight: self.pair_db.rows().answers.len()
                + self.pair_db.rows().passed.len()
                + self.pair_db.rows().pins.len()
                + self.pair_db.rows().claims.len(),
            map_entries: self.vat_db.rows().maps.len(),
            timers: self.timers.len(),
            urls: self.clients.rows().urls.len(),
            outcomes: self.clients.rows().keys.len() + self.clients.rows().outcomes.len(),
            dead_letters: self.pair_db.rows().dead_letters.len(),
            suspects: self.graph.suspect_count(Quarry::Garbage),
        };
        let connected = || self.peers.pairs.iter().filter(|pair| pair.link.is_some());
        let inbound_entries: u64 = connected().map(Pair::inbound_entries).sum();
        let backlog = inbound_entries + connected().map(|pair| pair.outbox().entries).sum::<u64>();

        Status {
            id: self.history.id(),
            incarnation: self.history.incarnation(),
            is_reincarnated: !self.history.is_first(),
            mode: self.history.mode(),
            vats: self.vats.by_name.len() as u64,
            rows,
            queued: self.vats.all.iter().map(|vat| vat.queue().entries).sum(),
            outbox_entries: self.peers.outbox.entries,
            outbox_bytes: self.peers.outbox.bytes,
            outbox_percent: Some(self.policy().outboxes_percent()),
            inbound_entries,
            drain_s: (backlog > 0 && drained_per_s > 0.0).then(|| backlog as f64 / drained_per_s),
            jobs: self
                .describe_jobs()
                .into_iter()
                .chain(audit)
                .chain(self.peers.describe_canvass())
                .collect(),
            counters: Counters {
                steps_put_off: self.waits.steps_put_off,
                rows_logged: self.log.backing().rows_logged.get(),
                row_look_ups: self.log.backing().look_ups.get(),
                ..*self.counters
            },
            alarms,
            time: self.scheduler.time,
            late: self.scheduler.is_late(),
            blocked: self.explain_waits(is_stalled),
            to_rebuild: Vec::new(),
            are_urls_suspended: false,
            disputed_by: self.history.dispute().map(|(peer, _)| peer),
            thread: self.scheduler.gauge.load.clone(),
            is_overloaded: false,
            lost_urls: Default::default(),
        }
    }

    pub fn peers(&mut self) -> Vec<PeerInfo> {
        let mut peers =
            Vec::from_iter(self.peers.by_id.iter().map(|(id, peer)| self.describe_peer(*id, peer)));
        peers.sort_unstable_by_key(|peer| peer.id);
        peers
    }

    pub fn holders(&mut self, object: crate::state::ObjectId) -> Vec<KernelId> {
        let mut holders = Vec::new();
        for (&id, peer) in self.peers.by_id.iter() {
            if peer.live.is_some_and(|pair| self.pair_db.rows().exports.get(&(pair, object)).is_some()) {
                holders.push(id);
            }
        }
        holders.sort_unstable();
        holders
    }

    fn describe_peer(&self, id: KernelId, peer: &Peer) -> PeerInfo {
        let sum = |figure: fn(&Pair) -> u64| peer.pairs().map(|pair| figure(&self.peers[pair])).sum();
        let live = peer.live.map(|pair| &self.peers[pair]);
        let of_live = |figure: fn(&Pair) -> u64| live.map_or(0, figure);
        let limit = peer.pairs().next().map(|pair| self.policy().outbox_limit(pair));
        PeerInfo {
            id,
            incarnation: self.history.members().latest(id),
            connected: live.is_some_and(|pair| pair.link.is_some()),
            retired: self.history.members().is_retired(id),
            want: self.peers.want_if_member(self.history, id),
            sent: of_live(|pair| pair.row.sent),
            acknowledged: of_live(|pair| pair.row.acknowledged),
            received: of_live(|pair| pair.row.received),
            outbox_entries: sum(|pair| pair.outbox().entries),
            outbox_bytes: sum(|pair| pair.outbox().bytes),
            outbox_percent: peer.pairs().map(|pair| self.policy().outbox_percent(pair)).max().unwrap_or(0),
            outbox_limit_entries: limit.map(|limit| limit.entries),
            outbox_limit_bytes: limit.map(|limit| limit.bytes),
            oldest_entry_ms: peer.pairs().filter_map(|pair| self.policy().oldest_entry_ms(pair)).max(),
            imports: sum(|pair| pair.row.imports.rows),
            exports: sum(|pair| pair.row.exports.rows),
            import_digest: format!("{:016x}", of_live(|pair| pair.row.imports.sum)),
            export_digest: format!("{:016x}", of_live(|pair| pair.row.exports.sum)),
            awaited: sum(|pair| pair.row.awaited),
            reconciled: live.is_some_and(|pair| pair.checks.reconciled),
        }
    }

    fn explain_waits(&mut self, is_stalled: bool) -> Vec<Blocked> {
        let line = |what: &str, waits_for: &str| Blocked { what: what.into(), waits_for: waits_for.into() };
        let cure = if self.policy().must_drain() {
            "an outbox to drain, or room on the disk"
        } else {
            "a checkpoint"
        };
        let stalled = is_stalled.then(|| line("the whole kernel", cure));
        let withheld = (self.vat_db.rows().withheld.len() > 0)
            .then(|| line("a call with a long value", "room on the disk, or in an outbox"));
        stalled.into_iter().chain(withheld).chain(self.waits.explain(self.vats, self.peers)).collect()
    }

    /// The first few jobs, in words.
    fn describe_jobs(&mut self) -> Vec<JobInfo> {
        let mut jobs = Vec::new();
        self.kernel_db.rows().jobs.slice(&0, 32, |_, job| {
            let what = match job.work {
                Work::Maps { owner, .. } => format!("deleting the maps of object {}", owner.0),
                Work::Listeners(promise) => format!("waking the listeners of promise {}", promise.0),
                Work::Watchers(target, _) => format!("telling the watchers of object {}", target.0),
                Work::Restarted(_) => "rejecting promises that were open before the restart".to_owned(),
                Work::Terminate { vat, .. } => format!("clearing terminated vat {}", self.vats[vat].row.name),
                Work::EndPair { pair, step, .. } => {
                    let row = &self.peers[pair].row;
                    format!("clearing incarnation {} of peer {}: {step:?}", row.incarnation, row.peer)
                }
                Work::DeadLetters { through } => format!("deleting dead letters through {through}"),
                Work::Reindex { .. } => "looking for the objects of missing imports".to_owned(),
                Work::UnusedCode => "deleting unused modules".to_owned(),
                Work::CountCalls => "counting the open calls of an earlier version".to_owned(),
            };
            jobs.push(JobInfo { what, rows_done: job.rows_done });
        });
        if self.graph.deferred_count() > 0 {
            jobs.push(JobInfo {
                what: format!("collecting {} released objects", self.graph.deferred_count()),
                rows_done: 0,
            });
        }
        if self.vat_db.rows().consequences.len() > 0 {
            let what = format!(
                "passing on the outcomes or calls of {} promises",
                self.vat_db.rows().consequences.len()
            );
            jobs.push(JobInfo { what, rows_done: 0 });
        }

        jobs
    }
}

pub(super) fn list_vats(vats: &VatPart, routines: &super::Routines) -> Vec<VatInfo> {
    let describe = |(name, id): (&String, &crate::state::VatId)| {
        let vat = &vats[*id];
        VatInfo {
            name: name.clone(),
            code: hex::encode(vats.code_of(*id).0),
            root: vat.row.root.0,
            queued: vat.queue().entries,
            cranks: vat.cranks,
            rolled_back: vat.rolled_back,
            slow: vat.is_slow(),
            stopped: vat.is_stopped(),
            has_evidence: routines.only_reads(vat.row.root, crate::admin::EVIDENCE),
        }
    };
    vats.by_name.iter().map(describe).collect()
}
