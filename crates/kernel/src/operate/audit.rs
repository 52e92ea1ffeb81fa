//! Long questions: audits, recounts, and why an object is alive. They run beside the traffic and end in one answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vatkeep_wire::KernelId;

use super::{
    Answered, refuse, reply,
    survey::{Survey, survey},
    walk::{Holder, Sight},
};
use crate::{
    Kernel, Output, RequestId,
    admin::{AdminError, Answer, AuditReport, JobInfo},
    mail::{Mail, ToPairs},
    peers::Tally,
    schedule::Source,
    state::{Ids, ObjectId, Slot},
    waits::{Probing, Waits},
};

/// A recount first sums holds into this many buckets, and counts exactly only in those that do not balance.
const BUCKETS: u64 = 1 << 16;
/// How many steps back from an object, and how many holders, `why` looks at.
const MAX_WHY_DEPTH: usize = 64;
const MAX_WHY_HOLDERS: usize = 100_000;
const TOO_BUSY: &str = "rows changed too fast to be read as of one moment within the memory budget; \
    try again once the backlog has drained";

#[derive(Default)]
struct Audit {
    /// `None` once the operator has gone.
    request: Option<RequestId>,
    /// Comparisons and recounts that have yet to finish.
    parts: usize,
    peers: u64,
    /// Those of them whose pair ended first.
    not_compared: BTreeSet<KernelId>,
    not_recounted: bool,
    rows_recounted: u64,
    tally: Tally,
}

/// What a walk is for, and what it has gathered.
enum Purpose {
    Balance {
        audit: u64,
        sums: Vec<u64>,
        rows: u64,
    },
    /// For each slot in those buckets: its stored count, if it exists, and the holds found.
    Count {
        audit: u64,
        buckets: BTreeSet<u64>,
        counts: BTreeMap<Slot, (Option<i64>, i64)>,
    },
    Why(Why),
}

/// A search backwards from an object, one step with each walk.
struct Why {
    /// `None` once the operator has gone.
    request: Option<RequestId>,
    /// Each slot found, and the one that it holds on the way to the object.
    leads_to: BTreeMap<Slot, Option<Slot>>,
    frontier: BTreeSet<Slot>,
    next: BTreeSet<Slot>,
    depth: usize,
    root: Option<(Holder, Slot)>,
    export: Option<(Holder, Slot)>,
}

#[derive(Default)]
pub(crate) struct Audits {
    open: BTreeMap<u64, Audit>,
    /// The first is under way if `walking`.
    walks: VecDeque<Purpose>,
    walking: bool,
}

impl Audits {
    pub fn cancel(&mut self, request: RequestId) {
        for audit in self.open.values_mut() {
            audit.request.take_if(|open| *open == request);
        }
        for purpose in &mut self.walks {
            if let Purpose::Why(why) = purpose {
                why.request.take_if(|open| *open == request);
            }
        }
    }

    pub fn is_about_to_walk(&self) -> bool {
        !self.walking && !self.walks.is_empty()
    }

    /// `None` if there is no walk.
    pub fn is_walk_awaited(&self) -> Option<bool> {
        Some(match self.walks.front()? {
            Purpose::Balance { audit, .. } | Purpose::Count { audit, .. } => {
                self.open.get(audit).is_some_and(|audit| audit.request.is_some())
            }
            Purpose::Why(why) => why.request.is_some(),
        })
    }
}

impl Purpose {
    fn see(&mut self, sight: Sight) {
        // An odd multiplier, so that errors in two slots of one bucket do not cancel.
        let weight = |slot: Slot| (2 * slot.number() + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (Sight::Row(slot, _) | Sight::Recount(slot, _) | Sight::Hold(_, slot)) = sight;
        let bucket = slot.number() % BUCKETS;
        match (self, sight) {
            (Self::Balance { sums, rows, .. }, Sight::Row(_, holds)) => {
                *rows += 1;
                sums[bucket as usize] =
                    sums[bucket as usize].wrapping_sub(weight(slot).wrapping_mul(holds.into()));
            }
            (Self::Balance { sums, .. }, Sight::Recount(_, more)) => {
                sums[bucket as usize] =
                    sums[bucket as usize].wrapping_sub(weight(slot).wrapping_mul(more as u64))
            }
            (Self::Balance { sums, .. }, Sight::Hold(..)) => {
                sums[bucket as usize] = sums[bucket as usize].wrapping_add(weight(slot))
            }
            (Self::Count { buckets, .. }, _) if !buckets.contains(&bucket) => {}
            (Self::Count { counts, .. }, Sight::Row(_, holds)) => {
                *counts.entry(slot).or_default().0.get_or_insert(0) += i64::from(holds)
            }
            (Self::Count { counts, .. }, Sight::Recount(_, more)) => {
                *counts.entry(slot).or_default().0.get_or_insert(0) += more
            }
            (Self::Count { counts, .. }, Sight::Hold(..)) => counts.entry(slot).or_default().1 += 1,
            (Self::Why(why), Sight::Hold(holder, _)) if why.frontier.contains(&slot) => match holder {
                Holder::Node(node)
                    if why.leads_to.len() < MAX_WHY_HOLDERS && !why.leads_to.contains_key(&node) =>
                {
                    why.leads_to.insert(node, Some(slot));
                    why.next.insert(node);
                }
                Holder::Node(_) => {}
                Holder::Export(_) => drop(why.export.get_or_insert((holder, slot))),
                _ => drop(why.root.get_or_insert((holder, slot))),
            },
            (Self::Why(_), _) => {}
        }
    }
}

/// All that a step of an audit can touch.
pub(crate) struct AuditStep<'a> {
    audits: &'a mut Audits,
    survey: Survey<'a>,
    ids: &'a mut Ids,
    outputs: &'a mut Vec<Output>,
    mail: &'a mut Mail,
}

impl Probing for AuditStep<'_> {
    fn waits(&mut self) -> &mut Waits {
        self.survey.waits
    }
}

impl<'a> AuditStep<'a> {
    pub fn of(kernel: &'a mut Kernel) -> Self {
        let Kernel { audits, ids, outputs, mail, .. } = kernel;
        Self { audits, survey: survey!(kernel), ids, outputs, mail }
    }

    fn answer(&mut self, id: RequestId, answered: Answered) {
        self.outputs.push(reply(id, answered));
    }

    pub(super) fn begin_audit(
        &mut self,
        request: RequestId,
        peer: Option<KernelId>,
        recount: bool,
    ) -> Result<(), AdminError> {
        let pairs: Vec<_> = match peer.map(|peer| (peer, self.survey.peers.live(peer))) {
            Some((_, Some(pair))) => vec![pair],
            Some((peer, None)) => return refuse(format!("this kernel has no tables with {peer}")),
            None => self.survey.peers.by_id.values().filter_map(|peer| peer.live).collect(),
        };
        let id = self.ids.draw();
        // One part more than there are, so that an audit of nothing ends the same way as any other.
        let parts = 2 * pairs.len() + usize::from(recount) + 1;
        let peers = pairs.len() as u64;
        let audit = Audit { request: Some(request), parts, peers, ..Audit::default() };
        self.audits.open.insert(id, audit);
        pairs.into_iter().for_each(|pair| self.mail.post(ToPairs::Audit(pair, id)));
        if recount {
            self.add_walk(Purpose::Balance { audit: id, sums: vec![0; BUCKETS as usize], rows: 0 });
        }
        self.finish_audit_part(id, Tally::default());
        Ok(())
    }

    pub(crate) fn abandon_comparison(&mut self, id: u64, peer: KernelId) {
        if let Some(audit) = self.audits.open.get_mut(&id) {
            audit.not_compared.insert(peer);
        }
        self.finish_audit_part(id, Tally::default());
    }

    pub(crate) fn finish_audit_part(&mut self, id: u64, tally: Tally) {
        let Some(audit) = self.audits.open.get_mut(&id) else { return };
        audit.tally.add(tally);
        audit.parts -= 1;
        if audit.parts == 0
            && let Some(Audit {
                request: Some(request),
                peers,
                not_compared,
                not_recounted,
                rows_recounted,
                tally,
                ..
            }) = self.audits.open.remove(&id)
        {
            let Tally { compared: entries_compared, difference_count, differences } = tally;
            let unfinished = not_compared.iter().map(|peer| {
                format!("peer {peer} was not compared, since it lost its state or was retired meanwhile")
            });
            let unfinished =
                unfinished.chain(not_recounted.then(|| format!("references were not recounted: {TOO_BUSY}")));
            self.answer(
                request,
                Ok(Answer::Audit(AuditReport {
                    peers: peers - not_compared.len() as u64,
                    unfinished: unfinished.collect(),
                    entries_compared,
                    rows_recounted,
                    difference_count,
                    differences,
                })),
            );
        }
    }

    pub(crate) fn describe_audit(&self) -> Option<JobInfo> {
        let audit = self.audits.open.values().next()?;
        let comparing: u64 = self.survey.peers.pairs.iter().map(|pair| pair.checks.compared()).sum();
        let recounting =
            if let Some(Purpose::Balance { rows, .. }) = self.audits.walks.front() { *rows } else { 0 };
        let rows_done = audit.tally.compared.saturating_add(audit.rows_recounted + comparing + recounting);
        Some(JobInfo { what: format!("auditing: {} parts to go", audit.parts), rows_done })
    }

    pub(super) fn begin_why(&mut self, request: RequestId, object: u64) -> Result<(), AdminError> {
        if self.survey.graph.objects().get(&ObjectId(object)).is_none() {
            return refuse(format!("no object has ID {object}"));
        }
        let slot = Slot::Object(ObjectId(object));
        let (leads_to, frontier, next) = ([(slot, None)].into(), [slot].into(), BTreeSet::new());
        self.add_walk(Purpose::Why(Why {
            request: Some(request),
            leads_to,
            frontier,
            next,
            depth: 0,
            root: None,
            export: None,
        }));
        Ok(())
    }

    fn add_walk(&mut self, purpose: Purpose) {
        self.audits.walks.push_back(purpose);
        self.survey.waits.wake(Source::Recount);
    }

    /// Ends the first walk, since no one waits for it or it takes too much memory.
    pub fn give_up_walk(&mut self) {
        self.audits.walking = false;
        match self.audits.walks.pop_front().expect("it was just found") {
            Purpose::Balance { audit, .. } => self.abandon_recount(audit, Tally::default()),
            Purpose::Count { audit, .. } => {
                let mut tally = Tally::default();
                tally
                    .note("some counts of holds differ from the holds found; nothing was changed".to_owned());
                self.abandon_recount(audit, tally);
            }
            Purpose::Why(why) => why.request.into_iter().for_each(|id| self.answer(id, refuse(TOO_BUSY))),
        }
    }

    fn abandon_recount(&mut self, id: u64, tally: Tally) {
        if let Some(audit) = self.audits.open.get_mut(&id) {
            audit.not_recounted = true;
        }
        self.finish_audit_part(id, tally);
    }

    pub fn advance_walk(&mut self) -> bool {
        let Some(mut purpose) = self.audits.walks.pop_front() else { return false };
        if !self.audits.walking {
            self.survey.begin_walk(&mut |sight| purpose.see(sight));
            self.audits.walking = true;
        }
        let mut has_seen = false;
        let is_read = self.is_at_hand(Source::Recount, |step| {
            step.audits.walking = step.survey.continue_walk(&mut |sight| {
                has_seen = true;
                purpose.see(sight);
            });
        });
        if has_seen {
            self.survey.waits.note_headway(Source::Recount);
        }
        if self.audits.walking {
            self.audits.walks.push_front(purpose);
        } else {
            self.finish_walk(purpose);
        }
        is_read
    }

    fn finish_walk(&mut self, purpose: Purpose) {
        match purpose {
            Purpose::Balance { audit, sums, rows } => {
                if let Some(audit) = self.audits.open.get_mut(&audit) {
                    audit.rows_recounted = rows;
                }
                let buckets: BTreeSet<u64> = (0..)
                    .zip(sums)
                    .filter(|(_, sum)| *sum != 0)
                    .map(|(bucket, _)| bucket)
                    .take(1000)
                    .collect();
                if buckets.is_empty() {
                    self.finish_audit_part(audit, Tally::default());
                } else {
                    self.add_walk(Purpose::Count { audit, buckets, counts: BTreeMap::new() });
                }
            }
            Purpose::Count { audit, counts, .. } => {
                let mut tally = Tally::default();
                for (slot, (stored, found)) in
                    counts.into_iter().filter(|(_, (stored, found))| *stored != Some(*found))
                {
                    let stored =
                        stored.map_or("does not exist".to_owned(), |holds| format!("counts {holds} holds"));
                    tally.note(format!(
                        "{} {stored}, but {found} were found; nothing was changed",
                        self.survey.describe_slot(slot)
                    ));
                }
                self.finish_audit_part(audit, tally);
            }
            Purpose::Why(why) if why.root.is_none() && !why.next.is_empty() && why.depth < MAX_WHY_DEPTH => {
                self.add_walk(Purpose::Why(Why {
                    frontier: why.next,
                    next: BTreeSet::new(),
                    depth: why.depth + 1,
                    ..why
                }));
            }
            Purpose::Why(why) => {
                let mut path = vec![match (why.root.or(why.export), why.next.is_empty()) {
                    (Some((holder, _)), _) => self.survey.describe_holder(holder),
                    (None, true) => "nothing: it is garbage that has yet to be collected".to_owned(),
                    (None, false) => format!("something over {MAX_WHY_DEPTH} references away"),
                }];
                let first = why.root.or(why.export).map(|(_, slot)| slot);
                let slots: Vec<_> = std::iter::successors(first, |slot| why.leads_to[slot]).collect();
                path.extend(slots.into_iter().map(|slot| self.survey.describe_slot(slot)));
                if let Some(request) = why.request {
                    self.answer(request, Ok(Answer::Path(path)));
                }
            }
        }
    }
}
