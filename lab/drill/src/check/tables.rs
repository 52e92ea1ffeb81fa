//! After the drain: both sides of each pair agree, and hold no more than the programs still need.

use std::collections::{BTreeMap, BTreeSet};

use super::{Findings, Run};
use crate::{
    history::{Event, PeerTable, Tables},
    workload::{Kind, REFS_IN_A_BATCH},
};

pub fn check(run: &Run, findings: &mut Findings) {
    let workload = &run.workload;
    // Banks and hubs keep references, objects and open calls of their own.
    let are_counts_known = workload.scheme.is_none();
    // By importer and exporter: the references that programs say they hold from before load.
    let mut standing = BTreeMap::<(usize, usize), u64>::new();
    for record in run.escrows.values() {
        for held in &record.standing {
            *standing.entry((record.kernel, held.peer)).or_default() += held.held;
            let excused = run.faults.may_differ(record.kernel) || run.faults.may_differ(held.peer);
            let example = || format!("kernel {} holds {held:?}", record.kernel);
            findings.require(held.error.is_none() || excused, 4, "a standing reference broke", example);
        }
    }
    if run.is_unbroken() {
        stocked(run, &standing, findings);
    }
    // By ledger kernel and escrow kernel: the test vat's ledger keeps a reference to each escrow that has
    // reserved in it. The shipped ledger keeps one only to each that has reserved for a `when`.
    let has_when = |kind| matches!(kind, Kind::LongHold | Kind::Throw);
    let mut escrows_known = BTreeMap::<(usize, usize), BTreeSet<usize>>::new();
    for op in run
        .tracks
        .iter()
        .map(|track| &track.op)
        .filter(|op| has_when(op.kind) || (op.kind.is_settlement() && run.directory.is_none()))
    {
        for leg in &op.legs {
            escrows_known.entry((leg.kernel, op.origin)).or_default().insert(op.escrow);
        }
    }
    for kernel in run.kernels() {
        let linked = Vec::from_iter(workload.links_of(kernel).map(|(peer, _)| peer));
        let Some(tables) = run.tables.get(&kernel) else {
            let vanished = !run.vanished.is_empty() && run.faults.may_differ(kernel);
            findings.require(vanished, 0, "tables could not be read", || format!("kernel {kernel}"));
            continue;
        };
        let peers: BTreeSet<usize> =
            tables.peers.iter().map(|table| table.peer).chain(linked.iter().copied()).collect();
        for peer in peers {
            let ours = side(tables, peer);
            let Some(theirs) = run.tables.get(&peer).map(|tables| side(tables, kernel)) else { continue };
            let example = || format!("kernel {kernel} has {ours:?}, and kernel {peer} has {theirs:?}");
            let same_digest = ours.imports == 0 || ours.import_digest == theirs.export_digest;
            findings.require(
                ours.imports == theirs.exports && same_digest,
                5,
                "imports and exports differ",
                example,
            );
            findings.require(ours.outbox == 0, 5, "an outbox is not empty", example);
            if are_counts_known && !run.faults.may_differ(kernel) && !run.faults.may_differ(peer) {
                // A linked peer's clients hold each ledger and its program.
                let by_clients = u64::from(linked.contains(&peer)) * 2 * workload.ledgers() as u64;
                let least = by_clients + standing.get(&(kernel, peer)).unwrap_or(&0);
                let most = least
                    + escrows_known.get(&(kernel, peer)).map_or(0, |escrows| escrows.len() as u64)
                    + u64::from(run.directory == Some(peer));
                let example =
                    || format!("kernel {kernel} imports {} from {peer}, not {least} to {most}", ours.imports);
                findings.require(ours.imports >= least, 5, "an import in use is missing", example);
                findings.require(ours.imports <= most, 5, "an import is garbage, or has two IDs", example);
            }
        }
        let example = || format!("kernel {kernel} compared {} of {:?}", tables.compared, tables.rows);
        findings.require(
            tables.compared >= tables.rows.imports + tables.rows.exports,
            5,
            "an audit left entries out",
            example,
        );
        for difference in &tables.differences {
            findings.add(5, "an audit found a difference", || format!("kernel {kernel}: {difference}"));
        }
        let (rows, example) = (tables.rows, || format!("kernel {kernel} has {:?}", tables.rows));
        let open = rows.open_promises + rows.suspended_calls + rows.trapped_calls + rows.in_flight;
        let waits_on_no_one = tables.peers.iter().all(|table| run.tables.contains_key(&table.peer));
        findings.require(
            open == 0 || !waits_on_no_one || !are_counts_known,
            5,
            "calls or promises remain open",
            example,
        );
        if !run.faults.any_may_differ() {
            findings.require(rows.dead_letters == 0, 4, "messages were given up with no disk lost", example);
            findings.require(
                rows.trapped_calls == 0 || are_counts_known,
                5,
                "calls or promises remain open",
                example,
            );
            let baseline = run.others.iter().find_map(|event| match event {
                Event::Baseline { kernel: counted, objects } if *counted == kernel => Some(*objects),
                _ => None,
            });
            let counted = baseline.is_some() || !run.is_unbroken();
            findings.require(counted, 0, "objects were not counted before load", example);
            let lent: u64 = linked.iter().filter_map(|peer| standing.get(&(*peer, kernel))).sum();
            let needed = baseline.map(|objects| objects + rows.imports + lent);
            let example = || format!("{}, and needs {needed:?} objects", example());
            let is_tidy = needed.is_none_or(|needed| rows.objects <= needed) && rows.promises == 0;
            findings.require(is_tidy || !are_counts_known, 5, "garbage remains", example);
        }
    }
}

/// The programs hold as many standing references as the file asks for, less those that its events drop.
fn stocked(run: &Run, standing: &BTreeMap<(usize, usize), u64>, findings: &mut Findings) {
    let workload = &run.workload;
    for kernel in (0..workload.kernels).filter(|kernel| !run.faults.may_differ(*kernel)) {
        let events = workload.events.iter().map(|event| event.get_ref());
        let events: Vec<_> =
            events.filter(|event| workload.members(&event.target).contains(&kernel)).collect();
        let share_kept: f64 = events.iter().map(|event| 1.0 - event.share_pct / 100.0).product();
        for peer in workload.peers[kernel].keys().filter(|peer| !run.faults.may_differ(**peer)) {
            let made = workload.plain_refs(kernel, *peer);
            let (held, due) =
                (standing.get(&(kernel, *peer)).copied().unwrap_or(0), made as f64 * share_kept);
            // Each event rounds each batch.
            let slack = made.div_ceil(REFS_IN_A_BATCH) as f64 * events.len() as f64 / 2.0;
            let example = || format!("kernel {kernel} holds {held} of kernel {peer}'s, not {due:.0}");
            findings.require(
                (held as f64 - due).abs() <= slack,
                4,
                "standing references are miscounted",
                example,
            );
        }
    }
}

fn side(tables: &Tables, peer: usize) -> PeerTable {
    let found = tables.peers.iter().find(|table| table.peer == peer);
    found.cloned().unwrap_or(PeerTable { peer, ..PeerTable::default() })
}
