//! Tests a storm's record against the guarantees. It reads nothing else, so a saved record can be judged again.
//!
//! The vats' own records say what happened, and everything that anyone was told must agree with them. A lost disk
//! excuses only what passed through its kernel before that had been introduced again.

mod calls;
mod clients;
mod money;
mod outcomes;
mod reads;
mod references;
mod refusals;

use std::collections::BTreeMap;

use vatkeep_abi::{Code, Effect};

use crate::{
    Promise, Verdict,
    record::{Ask, Compound, Deed, Errand, FaultKind, Line, Outcome, Plan, Record, Request, VERSION},
};

pub fn judge(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    let whole = record.version == VERSION
        && record.tables.len() == record.kernels
        && record.lives.iter().filter(|life| !life.lost).count() == record.kernels
        && record.lives.len() == record.kernels + record.wipes().count()
        && record.requests.iter().all(|request| request.life < record.lives.len())
        && record.requests.iter().any(|request| request.outcome().is_some());
    verdict.require(Promise::Complete, "the record is whole", whole, String::new);
    if whole {
        let facts = Facts::gather(record);
        clients::judge(record, &mut verdict);
        calls::judge(&facts, &mut verdict);
        outcomes::judge(&facts, &mut verdict);
        references::judge(&facts, &mut verdict);
        refusals::judge(&facts, &mut verdict);
        money::judge(record, &mut verdict);
        reads::judge(record, &mut verdict);
        logs(&record.complaints, &mut verdict);
    }
    verdict
}

pub(crate) fn logs(complaints: &[String], verdict: &mut Verdict) {
    let claim = "no log tells of a panic, a violation, a repair or a needless fence";
    verdict.require(Promise::Alarms, claim, complaints.is_empty(), || complaints[0].clone());
}

impl Record {
    fn wipes(&self) -> impl Iterator<Item = &crate::record::Fault> {
        self.faults.iter().filter(|fault| fault.kind == FaultKind::Wipe)
    }

    /// Whether one of these kernels had a full disk at some time in the span, and so could decline new work.
    fn was_full(&self, kernels: impl Fn(usize) -> bool, from_ms: u64, until_ms: u64) -> bool {
        let mut fills = self.faults.iter().filter(|fault| {
            matches!(fault.kind, FaultKind::FullDisk | FaultKind::Compound(Compound::FullDisks))
        });
        fills.any(|fill| kernels(fill.kernel) && fill.from_ms <= until_ms && from_ms <= fill.until_ms)
    }

    /// The wipes and restores from which a kernel had yet to recover at some time in the span.
    fn unrepaired(&self, from_ms: u64, until_ms: u64) -> impl Iterator<Item = &crate::record::Fault> {
        let faults = self.faults.iter().filter(move |fault| fault.from_ms <= until_ms);
        faults.filter(move |fault| fault.put_right_ms.is_some_and(|at_ms| from_ms <= at_ms))
    }

    /// Whether a disk was lost early enough to be the cause of something seen at this time.
    fn any_lost_by(&self, at_ms: u64) -> bool {
        self.wipes().any(|wipe| wipe.from_ms <= at_ms)
    }
}

const DECLINED: Outcome = Outcome::Rejected(Code::QueueFull, Effect::DidNotRun);

/// A planned call, whether or not it was ever sent.
struct Call<'a> {
    plan: &'a Plan,
    kernel: usize,
    request: &'a Request,
    /// The call that sends it, the errand's place in that plan, and the errand. `None` if the client does.
    sender: Option<(u64, usize, &'a Errand)>,
}

/// A line, and where it is.
#[derive(Clone, Copy, Debug)]
struct Seen<'a> {
    life: usize,
    place: usize,
    line: &'a Line,
}

struct Facts<'a> {
    record: &'a Record,
    calls: BTreeMap<u64, Call<'a>>,
    lines: BTreeMap<u64, Vec<Seen<'a>>>,
}

impl<'a> Facts<'a> {
    fn gather(record: &'a Record) -> Self {
        let mut facts = Self { record, calls: BTreeMap::new(), lines: BTreeMap::new() };
        for request in &record.requests {
            if let Ask::Act(plan) = &request.ask {
                facts.add(Call { plan, kernel: record.lives[request.life].kernel, request, sender: None });
            }
        }
        for (life, lived) in record.lives.iter().enumerate() {
            for (place, line) in lived.diary.iter().enumerate() {
                facts.lines.entry(line.id).or_default().push(Seen { life, place, line });
            }
        }
        facts
    }

    fn add(&mut self, call: Call<'a>) {
        for (place, errand) in call.plan.errands.iter().enumerate() {
            for plan in &errand.plans {
                self.add(Call {
                    plan,
                    kernel: errand.to,
                    sender: Some((call.plan.id, place, errand)),
                    ..call
                });
            }
        }
        self.calls.insert(call.plan.id, call);
    }

    fn about(&self, id: u64) -> impl Iterator<Item = Seen<'a>> {
        self.lines.get(&id).into_iter().flatten().copied()
    }

    fn find(&self, id: u64, wanted: impl Fn(&Deed) -> bool) -> Option<Seen<'a>> {
        self.about(id).find(|seen| wanted(&seen.line.deed))
    }

    fn ran(&self, id: u64) -> Option<Seen<'a>> {
        self.find(id, |deed| matches!(deed, Deed::Ran { .. }))
    }

    fn is_lost(&self, seen: Seen) -> bool {
        self.record.lives[seen.life].lost
    }

    /// Whether the kernel was lost, or not yet introduced again, at any time since the call's client began.
    fn lost_during(&self, call: &Call, kernel: usize) -> bool {
        self.record.wipes().any(|wipe| wipe.kernel == kernel && wipe.until_ms >= call.request.began_ms())
    }

    fn has_expiry(&self, id: u64) -> bool {
        self.calls.get(&id).and_then(|call| call.sender?.2.expiry_ms).is_some()
    }

    /// Whether the kernel's disk was full between the start of the call's client and that time.
    fn full_during(&self, call: &Call, kernel: usize, until_ms: u64) -> bool {
        self.record.was_full(|full| full == kernel, call.request.began_ms(), until_ms)
    }

    fn story(&self, call: &Call) -> String {
        let route = call.sender.map(|(id, _, errand)| (id, &errand.via, errand.one_way));
        let lines: Vec<_> =
            self.about(call.plan.id).map(|it| (it.life, it.line.at_ms, it.line.deed)).collect();
        let answer = call.request.outcome().filter(|_| route.is_none());
        let Plan { id, end, .. } = call.plan;
        format!("call {id} ({end:?}) to kernel {} from {route:?}: {lines:?} {answer:?}", call.kernel)
    }
}
