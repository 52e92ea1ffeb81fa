//! Which operations a fault touches, and which a lost disk excuses.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vatkeep_local::Placement;

use super::{Findings, Run, Track};
use crate::{
    history::{self, Decision, Event, Outage},
    plan::{Micros, Operation, micros},
    workload::{Fault, FaultKind, Which, Workload},
};

const SECOND: Micros = 1_000_000;
/// With no fault on its way, a message has arrived by then.
const DELIVERY: Micros = 5 * SECOND;
/// A follower knows the age of its leader's last record to within this.
const NEAR_TIMEOUT: Micros = SECOND;
/// A process has started by then.
const STARTING: Micros = SECOND / 2;
const NEVER: Micros = Micros::MAX / 2;

pub struct Window {
    /// Its place among the file's faults, unless a whole machine went.
    pub fault: Option<usize>,
    /// The machine, if its processes are known to have ended.
    machine: Option<usize>,
    pub from: Micros,
    pub until: Micros,
    kernel: usize,
    /// For a fault on only some of the kernel's links.
    peers: Option<Vec<usize>>,
    restarts: bool,
    hides: Hides,
}

/// How much time a fault can hide from the clock with which its kernel goes on.
#[derive(Clone, Copy, PartialEq)]
enum Hides {
    Nothing,
    /// About the length of a failover to a copy that had stayed up.
    Failover,
    AnyTime,
}

impl Hides {
    fn of(fault: &Fault, workload: &Workload) -> Self {
        let restarts = fault.kind.restarts() || fault.kind == FaultKind::FullDisk;
        let spares_the_copies = fault.peers.is_some()
            || matches!(fault.kind, FaultKind::ClientCut | FaultKind::Move)
            || fault.kind.amends_rosters();
        match fault.copy {
            _ if workload.loses_state(fault) => Self::AnyTime,
            _ if workload.copies == 1 || spares_the_copies => Self::Nothing,
            Which::All if restarts && fault.site.is_none() => Self::AnyTime,
            _ => Self::Failover,
        }
    }

    /// For the outage of a whole machine.
    fn of_outage(has_copies: bool) -> Self {
        if has_copies { Self::Failover } else { Self::AnyTime }
    }
}

impl Window {
    pub fn touches_from(&self) -> Micros {
        self.from - SECOND
    }

    pub fn is_on_path(&self, op: &Operation) -> bool {
        let Some(peers) = &self.peers else { return op.kernels().any(|kernel| kernel == self.kernel) };
        op.links()
            .any(|(a, b)| a == self.kernel && peers.contains(&b) || b == self.kernel && peers.contains(&a))
    }
}

struct Loss {
    /// The start of its first loss. No peer can have heard of one before.
    began: Micros,
    /// A second before the backup or the wipe.
    touches_from: Micros,
    /// What had ended by then is still on its disk.
    intact_until: Micros,
    /// The end of its last loss. What began later cannot have run in the history that was lost.
    gone_by: Micros,
    /// What began after this used its last incarnation alone.
    whole_from: Micros,
}

pub struct Faults {
    pub windows: Vec<Window>,
    lost: BTreeMap<usize, Loss>,
    /// When a kernel may have served from a disk that was rolled back.
    unfenced: Vec<(usize, Range<Micros>)>,
    /// Until when a wiped kernel's ledgers may have been closed.
    closed: Vec<(usize, Micros)>,
    pub recovery: Micros,
    state_loss: bool,
    has_copies: bool,
}

impl Faults {
    pub fn new(
        workload: &Workload,
        events: &[Event],
        vanished: &[usize],
        placement: Placement,
        tracks: &[Track],
    ) -> Self {
        let recovery = micros(workload.pass.recovery_s.unwrap_or(0.0));
        let (state_loss, has_copies) = (workload.pass.state_loss, workload.copies > 1);
        let mut faults = Self {
            windows: Vec::new(),
            lost: BTreeMap::new(),
            unfenced: Vec::new(),
            closed: Vec::new(),
            recovery,
            state_loss,
            has_copies,
        };
        for event in events {
            match event {
                Event::Fault { t, hit } if hit.kind != FaultKind::Backup => {
                    let Some(fault) = workload.faults.get(hit.fault).map(|fault| fault.get_ref()) else {
                        continue;
                    };
                    let planned_end = t + micros(fault.for_s.unwrap_or(0.0));
                    let healed = events.iter().filter_map(|event| match event {
                        Event::Heal { t, hit: healed } if healed == hit => Some(*t),
                        _ => None,
                    });
                    let (until, kernel) = (healed.max().unwrap_or(planned_end), hit.kernel);
                    let peers = fault.peers.as_ref().map(|peers| workload.members(peers));
                    // A kernel whose write fails starts again from its disk.
                    let restarts = hit.kind.restarts() || hit.kind == FaultKind::FullDisk;
                    faults.windows.push(Window {
                        fault: Some(hit.fault),
                        machine: None,
                        from: *t,
                        until,
                        kernel,
                        peers,
                        restarts,
                        hides: Hides::of(fault, workload),
                    });
                    if workload.loses_state(fault) {
                        faults.lose(kernel, (*t, until), hit.kind, events);
                    }
                }
                Event::Resumed { machine, t, since, kernels } => {
                    faults.outage(kernels.iter().copied(), *since, *t, true, Some(*machine))
                }
                Event::Reopened { t, kernel } => faults.closed.push((*kernel, *t)),
                _ => {}
            }
        }
        let kernels_on = |machine: usize| {
            // The last is the directory's.
            (0..=workload.kernels)
                .filter(move |kernel| placement.machines_of(*kernel).any(|it| it == machine))
        };
        for Outage { machine, from, until } in outages(events) {
            // Another copy may take over. If a process did restart, its own machine has recorded that.
            faults.outage(kernels_on(machine), from, until, workload.copies > 1, None);
        }
        for machine in vanished {
            let its_own = |track: &&Track| placement.clients_machine(track.op.origin) == *machine;
            let last_sign = tracks.iter().filter(its_own).filter_map(|track| track.sent).max();
            let kernels = kernels_on(*machine);
            if workload.copies == 1 {
                let loss = || Loss {
                    began: last_sign.unwrap_or(0),
                    touches_from: last_sign.unwrap_or(0),
                    intact_until: -NEVER,
                    gone_by: NEVER,
                    whole_from: NEVER,
                };
                faults.lost.extend(kernels.map(|kernel| (kernel, loss())));
            } else if let Some(t) = last_sign {
                faults.outage(kernels, t, t, true, Some(*machine));
            } else {
                // With no history, no one knows when it went. Its kernels may have failed over at any time, but
                // that touches nothing: their operations are still held to the bystanders' limits.
                let unknown = |kernel| Window {
                    fault: None,
                    machine: None,
                    from: NEVER,
                    until: -NEVER,
                    kernel,
                    peers: None,
                    restarts: true,
                    hides: Hides::Failover,
                };
                faults.windows.extend(kernels.map(unknown));
            }
        }
        let unfenced = |window| faults.unfenced_after(window, workload, events, tracks);
        faults.unfenced = faults.windows.iter().filter_map(unfenced).collect();
        faults
    }

    /// Whether `peer` was wiped, and the operation's kernel had by its end gone back to before it was linked to it again.
    pub fn undid_relinking(&self, track: &Track, peer: usize) -> bool {
        self.lost.get(&track.op.origin).zip(self.lost.get(&peer)).is_some_and(|(own, its)| {
            own.intact_until > -NEVER
                && track.ended() >= Some(own.began)
                && (own.intact_until..NEVER).contains(&its.whole_from)
        })
    }

    /// Whether one of its legs is at a kernel that was wiped before it ended, and had not reopened when it began.
    pub fn met_closed_ledger(&self, track: &Track) -> bool {
        self.state_loss
            && self.closed.iter().any(|(kernel, until)| {
                let was_wiped = self.lost.get(kernel).is_some_and(|loss| track.ended() >= Some(loss.began));
                was_wiped && track.op.at <= *until && track.op.legs.iter().any(|leg| leg.kernel == *kernel)
            })
    }

    /// Whether `peer` was wiped before the operation ended, and linked again only after it began.
    pub fn was_wiped_by(&self, track: &Track, peer: usize) -> bool {
        let overlaps = |loss: &Loss| {
            track.ended() >= Some(loss.began) && (track.op.at..NEVER).contains(&loss.whole_from)
        };
        self.lost.get(&peer).is_some_and(overlaps)
    }

    fn outage(
        &mut self,
        kernels: impl Iterator<Item = usize>,
        from: Micros,
        until: Micros,
        restarts: bool,
        machine: Option<usize>,
    ) {
        let hides = Hides::of_outage(self.has_copies);
        self.windows.extend(kernels.map(|kernel| Window {
            fault: None,
            machine,
            from,
            until,
            kernel,
            peers: None,
            restarts,
            hides,
        }));
    }

    fn lose(&mut self, kernel: usize, (at, until): (Micros, Micros), kind: FaultKind, events: &[Event]) {
        let backups = events.iter().filter_map(|event| match event {
            Event::Fault { t, hit } if hit.kind == FaultKind::Backup && hit.kernel == kernel && *t <= at => {
                Some(*t)
            }
            _ => None,
        });
        let backup = backups.max().filter(|_| kind == FaultKind::RestoreOldDisk).map(|t| t - SECOND);
        let relinks = events.iter().filter_map(|event| match event {
            Event::Relinked { t, kernel: relinked } if *relinked == kernel && *t > at => Some(*t),
            _ => None,
        });
        let loss = self.lost.entry(kernel).or_insert(Loss {
            began: NEVER,
            touches_from: NEVER,
            intact_until: NEVER,
            gone_by: 0,
            whole_from: 0,
        });
        loss.began = loss.began.min(at);
        loss.gone_by = loss.gone_by.max(until);
        loss.touches_from = loss.touches_from.min(backup.unwrap_or(at - SECOND));
        loss.intact_until = loss.intact_until.min(backup.unwrap_or(-NEVER));
        loss.whole_from = loss.whole_from.max(relinks.max().unwrap_or(NEVER));
    }

    /// Whether `kernel` lost state, in a workload that allows that.
    pub fn may_differ(&self, kernel: usize) -> bool {
        self.state_loss && self.lost.contains_key(&kernel)
    }

    pub fn any_may_differ(&self) -> bool {
        self.state_loss && !self.lost.is_empty()
    }

    /// Whether the kernel's only copy went with its machine, in a workload that allows that.
    pub fn is_gone(&self, kernel: usize) -> bool {
        self.state_loss && self.lost.get(&kernel).is_some_and(|loss| loss.gone_by == NEVER)
    }

    /// Whether no one may be able to recover the settlement: its escrow and every ledger that had its end lost it.
    pub fn may_be_forgotten(&self, track: &Track) -> bool {
        let lost_ledgers = track.op.legs.iter().filter(|leg| self.excuses(track, leg.kernel)).count();
        let had_its_end = if track.is_committed() { track.op.legs.len() } else { 2 };
        self.has_lost_its_escrow(track) && lost_ledgers >= had_its_end || self.needs_what_is_gone(track)
    }

    fn has_lost_its_escrow(&self, track: &Track) -> bool {
        self.excuses(track, track.op.hub.unwrap_or(track.op.origin))
    }

    /// Whether lost disks may have undone a payment's outcome. Only the payer's ledger need have had a refund.
    pub fn may_undo(&self, track: &Track, outcome: Decision) -> bool {
        let lost_a_refund = self.has_lost_its_escrow(track) && self.excuses(track, track.op.legs[0].kernel);
        self.may_be_forgotten(track) || outcome == Decision::Refunded && lost_a_refund
    }

    /// Whether a rolled-back kernel may have given an answer at `t` from an old disk, which lacks `forgotten`.
    /// That is N1 of the known issues.
    pub fn may_be_unfenced(&self, forgotten: &Track, kernel: usize, t: Micros) -> bool {
        let is_then = |(its, span): &(usize, Range<Micros>)| *its == kernel && span.contains(&t);
        self.excuses(forgotten, kernel) && self.unfenced.iter().any(is_then)
    }

    /// From the rollback of a single copy until its next incarnation, if faults kept away for its first second every
    /// peer that is sure to have seen what it lost.
    fn unfenced_after(
        &self,
        rollback: &Window,
        workload: &Workload,
        events: &[Event],
        tracks: &[Track],
    ) -> Option<(usize, Range<Micros>)> {
        let kind_of = |window: &Window| window.fault.map(|fault| workload.faults[fault].get_ref().kind);
        if self.has_copies || kind_of(rollback) != Some(FaultKind::RestoreOldDisk) {
            return None;
        }
        let kernel = rollback.kernel;
        let backup = events.iter().filter_map(|event| match event {
            Event::Heal { t, hit } | Event::Fault { t, hit } if hit.kind == FaultKind::Backup => {
                Some(*t).filter(|t| hit.kernel == kernel && *t <= rollback.from)
            }
            _ => None,
        });
        let backup = backup.max()?;
        let was_lost = |track: &&Track| {
            let is_between = backup < track.op.at && track.ended() < Some(rollback.from);
            is_between && track.is_committed() && self.knows_its_hub(workload, track)
        };
        let saw = |track: &Track| {
            let peers = track
                .op
                .links()
                .filter_map(|(a, b)| (a == kernel).then_some(b).or((b == kernel).then_some(a)));
            Vec::from_iter(peers.filter(|peer| *peer != kernel && !self.excuses(track, *peer)))
        };
        let witnesses = BTreeSet::from_iter(tracks.iter().filter(was_lost).flat_map(saw));
        let hides = |window: &Window, peer: usize| {
            let kind = kind_of(window);
            let reaches = |other| window.peers.as_ref().is_none_or(|peers| peers.contains(&other));
            let is_between = match kind {
                Some(FaultKind::ClientCut | FaultKind::Move | FaultKind::SlowDisk) => false,
                _ if window.kernel == kernel => kind.is_some_and(FaultKind::hits_links) && reaches(peer),
                _ => window.kernel == peer && reaches(kernel),
            };
            is_between
                && window.from <= rollback.until + STARTING + SECOND
                && rollback.until <= window.until + STARTING
        };
        let is_hidden = |peer: usize| self.windows.iter().any(|window| hides(window, peer));
        let relinks = events.iter().filter_map(|event| match event {
            Event::Relinked { t, kernel: its } if *its == kernel && *t > rollback.from => Some(*t),
            _ => None,
        });
        let is_any_hidden = workload.links_of(kernel).any(|(peer, _)| is_hidden(peer));
        (is_any_hidden && witnesses.into_iter().all(is_hidden))
            .then(|| (kernel, rollback.until..relinks.min().unwrap_or(NEVER)))
    }

    /// Whether a payment is sure to have gone through the hub of the plan. A move takes a while.
    pub fn knows_its_hub(&self, workload: &Workload, track: &Track) -> bool {
        let is_move = |fault: usize| workload.faults[fault].get_ref().kind == FaultKind::Move;
        !self.disturbances(track, track.op.origin).any(|window| window.fault.is_some_and(is_move))
    }

    pub fn needs_what_is_gone(&self, track: &Track) -> bool {
        track.op.kernels().any(|kernel| self.is_gone(kernel))
    }

    /// Whether it is a settlement whose escrow may have been unable to tell if its `deadline` had passed. A restart of the
    /// process hides no time, and nor does a hand-over, such as follows a preferred copy's return.
    pub fn may_have_hidden_deadline(&self, track: &Track, deadline: Micros) -> bool {
        let is_near = track.ended().unwrap_or(NEVER) + NEAR_TIMEOUT >= deadline;
        let windows = Vec::from_iter(self.disturbances(track, track.op.origin));
        let hides_it = |window: &&Window| match window.hides {
            Hides::Nothing => false,
            Hides::Failover => is_near && track.op.at <= window.until || is_one_of_two(window, &windows),
            Hides::AnyTime => true,
        };
        track.op.kind.is_settlement() && windows.iter().any(hides_it)
    }

    /// Whether `kernel` may have lost its part of this operation, in a workload that allows that.
    pub fn excuses(&self, track: &Track, kernel: usize) -> bool {
        let loss = self.lost.get(&kernel).filter(|_| self.state_loss);
        loss.is_some_and(|loss| {
            track.ended().unwrap_or(NEVER) > loss.intact_until && track.op.at <= loss.whole_from
        })
    }

    /// Like [`Faults::excuses`], for a one-way message. It may be on its way after its operation has ended, and for
    /// long if a fault held it up. A receiver that keeps nothing loses the record of its arrival too.
    pub fn excuses_message(&self, track: &Track, kernel: usize) -> bool {
        let Some(loss) = self.lost.get(&kernel).filter(|_| self.state_loss) else { return false };
        let holds_up = |window: &Window| {
            window.from <= loss.touches_from && loss.touches_from < window.until + self.recovery + DELIVERY
        };
        let was_on_its_way = track.ended().is_none_or(|ended| ended + DELIVERY > loss.touches_from)
            || self.on_path(&track.op).any(holds_up);
        let has_no_record = kernel == track.op.legs[0].kernel && loss.intact_until == -NEVER;
        track.op.at <= loss.whole_from && (was_on_its_way || has_no_record)
    }

    /// Whether the message may have run in a history that `kernel` lost. If not, its sender is owed the news of its failure.
    pub fn may_have_run_unseen(&self, track: &Track, kernel: usize) -> bool {
        self.excuses_message(track, kernel) && track.op.at <= self.lost[&kernel].gone_by
    }

    /// Whether `kernel` may have lost what was durable on it at `t`, in a workload that allows that.
    pub fn may_have_lost(&self, kernel: usize, t: Micros) -> bool {
        self.state_loss && self.lost.get(&kernel).is_some_and(|loss| t > loss.intact_until)
    }

    pub fn excuses_any(&self, track: &Track) -> bool {
        track.op.kernels().any(|kernel| self.excuses(track, kernel))
    }

    pub fn needs_lost_kernel(&self, track: &Track) -> bool {
        let reaches = |loss: &Loss| track.ended().unwrap_or(NEVER) >= loss.touches_from;
        track.op.kernels().any(|kernel| self.lost.get(&kernel).is_some_and(reaches))
    }

    pub fn restarted_during(&self, track: &Track, kernel: usize) -> bool {
        let during = |window: &Window| {
            let overlaps =
                window.from <= track.ended().unwrap_or(NEVER) && track.op.at <= window.until + SECOND;
            overlaps || window.from == NEVER
        };
        self.windows.iter().any(|window| window.kernel == kernel && window.restarts && during(window))
    }

    /// Whether a fault may have made one of the kernel's three copies take over from another.
    pub fn disturbed_during(&self, track: &Track, kernel: usize) -> bool {
        self.disturbances(track, kernel).next().is_some()
    }

    fn disturbances(&self, track: &Track, kernel: usize) -> impl Iterator<Item = &Window> {
        let ended = track.ended().unwrap_or(NEVER);
        self.windows.iter().filter(move |it| {
            it.kernel == kernel && it.from <= ended && track.op.at <= it.until + self.recovery + SECOND
        })
    }

    /// Whether the kernel's disk was full at any time from just before `t` on.
    pub fn is_full_after(&self, workload: &Workload, kernel: usize, t: Micros) -> bool {
        let later = self.windows.iter().filter(|it| it.kernel == kernel && t <= it.until + DELIVERY);
        later.filter_map(|it| it.fault).any(|it| workload.faults[it].get_ref().kind == FaultKind::FullDisk)
    }

    pub fn on_path<'a>(&'a self, op: &'a Operation) -> impl Iterator<Item = &'a Window> {
        self.windows.iter().filter(|window| window.is_on_path(op))
    }

    pub fn touches(&self, track: &Track, wait_start: Micros) -> bool {
        let op = &track.op;
        let starts_near =
            |window: &Window| (window.touches_from()..=window.until + self.recovery).contains(&wait_start);
        let spans =
            |window: &Window| op.release.is_some_and(|end| op.at <= window.until && window.from <= end);
        self.on_path(op).any(|window| starts_near(window) || spans(window))
            || op
                .kernels()
                .any(|kernel| self.lost.get(&kernel).is_some_and(|loss| wait_start >= loss.touches_from))
    }
}

/// With two copies down at once, one that has restarted may lead before it has heard from a leader.
fn is_one_of_two(window: &Window, all: &[&Window]) -> bool {
    let is_beside = |other: &&Window| {
        // A machine's outage is recorded both by its operator and by the machine.
        let is_another = other.fault != window.fault
            || other.machine.zip(window.machine).is_some_and(|(one, two)| one != two);
        is_another && other.restarts && other.from <= window.until && window.from <= other.until
    };
    window.restarts && all.iter().any(is_beside)
}

pub fn outages(events: &[Event]) -> impl Iterator<Item = Outage> {
    events.iter().filter_map(|event| match event {
        Event::Outage(outage) => Some(*outage),
        _ => None,
    })
}

/// A run that left out one of the file's faults shows nothing about it.
pub fn check(run: &Run, findings: &mut Findings) {
    if !run.is_unbroken() || run.waives(history::FAULTS) {
        return;
    }
    for (index, fault) in run.workload.faults.iter().map(|fault| fault.get_ref()).enumerate() {
        for kernel in run.workload.members(&fault.target) {
            let is_it = |event: &Event| matches!(event, Event::Fault { hit, .. } if (hit.fault, hit.kernel) == (index, kernel));
            let example = || format!("{:?} of kernel {kernel} at {} s", fault.kind, fault.at_s);
            findings.require(run.others.iter().any(is_it), 0, "a planned fault never struck", example);
        }
    }
}
