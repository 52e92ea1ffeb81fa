//! Summaries of the kernel, its peers and its vats. None of them reads more than a few rows.

use vatkeep_wire::KernelId;

use crate::{
    Kernel,
    admin::{Blocked, Counters, PeerInfo, RowCounts, Status, VatInfo},
    graph::Quarry,
    peers::{Pair, Peer},
    vats::VatStep,
};

/// The drain rate is measured over at least this long.
const RATE_WINDOW_US: u64 = 500_000;

/// How fast streams have been moving, from the readings that status requests take.
#[derive(Default)]
pub(crate) struct DrainRate {
    at_us: u64,
    drained: u64,
    per_s: f64,
}

impl Kernel {
    /// What [`Kernel::set_roster_amendments`] last stored.
    pub fn roster_amendments(&mut self) -> Option<&[u8]> {
        self.db.roster.get(&0).map(|bytes| &bytes[..])
    }

    pub fn set_roster_amendments(&mut self, bytes: Vec<u8>) {
        self.db.roster.put(0, bytes.into());
    }

    pub fn status(&mut self) -> Status {
        let db = &self.db;
        let rows = RowCounts {
            objects: self.graph.objects().len(),
            promises: self.graph.promises().len(),
            open_promises: self.vats.open_promises,
            suspended_calls: self.vats.rows().suspended.len(),
            trapped_calls: self.vats.trapped_calls,
            imports: db.imports.len(),
            exports: db.exports.len(),
            in_flight: db.answers.len() + db.passed.len() + db.pins.len() + db.claims.len(),
            map_entries: self.vats.rows().maps.len(),
            timers: self.timers.len(),
            urls: self.clients.rows().urls.len(),
            outcomes: self.clients.rows().keys.len() + self.clients.rows().outcomes.len(),
            dead_letters: db.dead_letters.len(),
            suspects: self.graph.suspect_count(Quarry::Garbage),
        };
        let connected = || self.peers.pairs.iter().filter(|pair| pair.link.is_some());
        let inbound_entries: u64 = connected().map(Pair::inbound_entries).sum();
        let backlog = inbound_entries + connected().map(|pair| pair.outbox().entries).sum::<u64>();
        let per_s = self.drain_rate();
        Status {
            id: self.history.id(),
            incarnation: self.history.incarnation(),
            mode: self.history.mode(),
            vats: self.vats.by_name.len() as u64,
            rows,
            queued: self.vats.all.iter().map(|vat| vat.queue().entries).sum(),
            outbox_entries: self.peers.outbox.entries,
            outbox_bytes: self.peers.outbox.bytes,
            outbox_percent: Some(self.policy().outboxes_percent()),
            inbound_entries,
            drain_s: (backlog > 0 && per_s > 0.0).then(|| backlog as f64 / per_s),
            jobs: self.describe_jobs().into_iter().chain(self.describe_canvass()).collect(),
            counters: Counters {
                steps_put_off: self.waits.steps_put_off,
                rows_logged: self.log.backing().rows_logged.get(),
                row_look_ups: self.log.backing().look_ups.get(),
                ..self.counters
            },
            alarms: [VatStep::of(self).describe_alarms(), self.alarms_for_old_code()].concat(),
            time: self.scheduler.time,
            late: self.scheduler.is_late(),
            blocked: self.explain_waits(),
        }
    }

    /// Entries acknowledged or taken each second. It is sampled as outboxes are trimmed, too.
    pub(crate) fn drain_rate(&mut self) -> f64 {
        let (rate, at_us, drained) =
            (&mut self.audits.drain_rate, self.clock.now.steady_us, self.peers.drained);
        if at_us >= rate.at_us + RATE_WINDOW_US {
            *rate = DrainRate {
                at_us,
                drained,
                per_s: (drained - rate.drained) as f64 * 1e6 / (at_us - rate.at_us) as f64,
            };
        }
        rate.per_s
    }

    pub fn peers(&mut self) -> Vec<PeerInfo> {
        let mut peers =
            Vec::from_iter(self.peers.by_id.iter().map(|(id, peer)| self.describe_peer(*id, peer)));
        peers.sort_unstable_by_key(|peer| peer.id);
        peers
    }

    fn describe_peer(&self, id: KernelId, peer: &Peer) -> PeerInfo {
        let sum = |figure: fn(&Pair) -> u64| peer.pairs().map(|pair| figure(&self.peers[pair])).sum();
        let live = peer.live.map(|pair| &self.peers[pair]);
        let of_live = |figure: fn(&Pair) -> u64| live.map_or(0, figure);
        PeerInfo {
            id,
            incarnation: self.history.members().latest(id),
            connected: live.is_some_and(|pair| pair.link.is_some()),
            retired: self.history.members().is_retired(id),
            want: self.want_if_member(id),
            sent: of_live(|pair| pair.row.sent),
            acknowledged: of_live(|pair| pair.row.acknowledged),
            received: of_live(|pair| pair.row.received),
            outbox_entries: sum(|pair| pair.outbox().entries),
            outbox_bytes: sum(|pair| pair.outbox().bytes),
            outbox_percent: peer.pairs().map(|pair| self.policy().outbox_percent(pair)).max().unwrap_or(0),
            oldest_entry_ms: peer.pairs().filter_map(|pair| self.policy().oldest_entry_ms(pair)).max(),
            imports: sum(|pair| pair.row.imports.rows),
            exports: sum(|pair| pair.row.exports.rows),
            import_digest: format!("{:016x}", of_live(|pair| pair.row.imports.sum)),
            export_digest: format!("{:016x}", of_live(|pair| pair.row.exports.sum)),
            awaited: sum(|pair| pair.row.awaited),
            reconciled: live.is_some_and(|pair| pair.checks.reconciled),
        }
    }

    pub(super) fn list_vats(&self) -> Vec<VatInfo> {
        let describe = |(name, id): (&String, &crate::state::VatId)| {
            let vat = &self.vats[*id];
            VatInfo {
                name: name.clone(),
                code: hex::encode(self.vats.code_of(*id).0),
                root: vat.row.root.0,
                queued: vat.queue().entries,
                cranks: vat.cranks,
                rolled_back: vat.rolled_back,
                slow: vat.is_slow(),
                stopped: vat.is_stopped(),
            }
        };
        self.vats.by_name.iter().map(describe).collect()
    }

    fn explain_waits(&mut self) -> Vec<Blocked> {
        let line = |what: &str, waits_for: &str| Blocked { what: what.into(), waits_for: waits_for.into() };
        let cure = if self.policy().must_drain() {
            "an outbox to drain, or room on the disk"
        } else {
            "a checkpoint"
        };
        let stalled = self.is_stalled().then(|| line("the whole kernel", cure));
        let withheld = (self.vats.rows().withheld.len() > 0)
            .then(|| line("a call with a long value", "room on the disk, or in an outbox"));
        stalled.into_iter().chain(withheld).chain(self.waits.explain(&self.vats, &self.peers)).collect()
    }
}
