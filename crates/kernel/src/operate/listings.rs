//! Paged listings. Each page reads a bounded number of rows, so none stalls cranks.

use std::collections::{BTreeSet, VecDeque};

use vatkeep_wire::{Entry, KernelId, Payload, Question, Reference, Target, record};

use super::{refuse, survey::Survey};
use crate::{
    admin::{Action, AdminError, Break, CallInfo, DeadLetter, OutboxEntry, Page, Paging, PromiseInfo},
    state::{
        Borrower, BreakKind, CallId, Decider, Expiry, PromiseId, ReplyTo, Report, Stage, Suspended, VatId,
    },
};

pub(super) const MAX_PAGE_ROWS: usize = 1000;
/// How many rows a filtered listing may pass over for each page.
const MAX_READ_ROWS: usize = 4000;
const MAX_PAGE_BYTES: usize = 4 << 20;

/// A page being filled.
struct Filling<T> {
    page: Page<T>,
    limit: usize,
    read: usize,
    bytes: usize,
}

impl<T> Filling<T> {
    fn new(paging: Paging) -> Self {
        let limit = (paging.limit as usize).clamp(1, MAX_PAGE_ROWS);
        Self { page: Page { rows: Vec::new(), next: None }, limit, read: 0, bytes: 0 }
    }

    /// Adds the row at `position`, if it has one to show. Returns false once the page is full.
    fn offer(&mut self, position: u64, row: impl FnOnce() -> Option<T>) -> bool {
        if self.page.rows.len() == self.limit || self.read == MAX_READ_ROWS || self.bytes > MAX_PAGE_BYTES {
            self.page.next = Some(position);
            return false;
        }
        self.read += 1;
        self.page.rows.extend(row());
        true
    }
}

fn describe_entry(number: u64, bytes: &[u8]) -> (OutboxEntry, Option<Target>, Option<Payload<'_>>) {
    let entry = Entry::decode(bytes).expect("we encoded it");
    let kind = entry.kind().to_owned();
    let (method, target, value) = match entry {
        Entry::Call { target, method, args, .. } => (Some(method), Some(target), Some(args)),
        Entry::CallGrant { method, args, .. } => (Some(method), None, Some(args)),
        Entry::Failed { method, .. } => (Some(method), None, None),
        Entry::Resolve { outcome: Ok(value), .. } => (None, None, Some(value)),
        _ => (None, None, None),
    };
    (
        OutboxEntry {
            number,
            kind,
            method: method.map(|it| crate::without_secrets(it, "")),
            bytes: bytes.len() as u64,
        },
        target,
        value,
    )
}

/// It leaves out the tag, which is the authority to use the object.
fn describe_reference(reference: &Reference, own: KernelId, peer: KernelId) -> String {
    let (kind, number, home) = match reference {
        Reference::Mine(export) => ("object", export.number, own),
        Reference::Yours(export) => ("object", export.number, peer),
        Reference::Third { name, .. } => ("object", name.number, name.home),
        Reference::Promise(passed) => ("promise", passed.origin.number, passed.origin.home),
        Reference::Dormant { origin, .. } => ("promise", origin.number, origin.home),
    };
    format!("{kind} {number} of kernel {home}")
}

fn describe_target(target: Target, own: KernelId, peer: KernelId) -> String {
    match target {
        Target::Object(export) => describe_reference(&Reference::Yours(export), own, peer),
        Target::Promise(Question::Result(number)) => format!("promise {number} of kernel {own}"),
        Target::Promise(Question::Passed(number)) => format!("promise {number} of kernel {peer}"),
    }
}

/// A suspended call keeps its arguments as CBOR, so text is matched whole by matching its encoding.
fn was_given(text: &str) -> impl Fn(&Suspended) -> bool {
    let mut encoded = Vec::new();
    ciborium::into_writer(text, &mut encoded).expect("text is CBOR");
    let finder = memchr::memmem::Finder::new(&encoded).into_owned();
    move |call| finder.find(&call.state.body).is_some()
}

impl Survey<'_> {
    pub(super) fn list_calls(&mut self, vat: Option<VatId>, stuck: bool, paging: Paging) -> Page<CallInfo> {
        self.list_calls_where(paging, |call, old_code| {
            vat.is_none_or(|vat| vat == call.vat)
                && (!stuck || old_code || matches!(call.stage, Stage::Trapped { .. }))
        })
    }

    /// These came as one-way sends, or have trapped, or have had their results rejected while they wait.
    pub(super) fn find_unawaited(&mut self, text: &str, paging: Paging) -> Page<CallInfo> {
        let was_given = was_given(text);
        let mut page = self.list_calls_where(paging, |call, _| was_given(call));
        page.rows.retain(|info| {
            match self.vat_db.rows().suspended.get(&CallId(info.id)).map(|call| call.reply) {
                Some(ReplyTo::Promise(result)) => self.graph.pending(result).is_none(),
                _ => true,
            }
        });
        page
    }

    /// `is_wanted` is also told whether the call is on old code.
    fn list_calls_where(
        &mut self,
        paging: Paging,
        is_wanted: impl Fn(&Suspended, bool) -> bool,
    ) -> Page<CallInfo> {
        let mut filling = Filling::new(paging);
        let (vats, rows) = (self.vats, self.vat_db.rows());
        rows.suspended.scan(&CallId(paging.from), |id, call| {
            filling.offer(id.0, || {
                let row = &vats[call.vat].row;
                let trapped = if let Stage::Trapped { error, .. } = &call.stage {
                    Some(error.to_string())
                } else {
                    None
                };
                let old_code = call.code != row.code;
                is_wanted(call, old_code).then(|| CallInfo {
                    id: id.0,
                    vat: row.name.clone(),
                    label: call.label.to_string(),
                    old_code,
                    waits_on: call.promises.iter().take(100).map(|promise| promise.0).collect(),
                    deadline: call.deadline.map(|deadline| self.clock.wall_at(deadline)),
                    trapped,
                })
            })
        });
        filling.page
    }

    pub(super) fn list_outbox(
        &mut self,
        peer: KernelId,
        paging: Paging,
    ) -> Result<Page<OutboxEntry>, AdminError> {
        let Some(known) = self.peers.by_id.get(&peer) else {
            return refuse(format!("this kernel has never met {peer}"));
        };
        let mut filling = Filling::new(paging);
        let Some(pair) = known.pairs().next() else { return Ok(filling.page) };
        let from = paging.from.max(self.peers[pair].row.acknowledged + 1);
        let start = (pair, self.peers.chunk_holding(self.pair_db.rows().outbox, pair, from));
        self.pair_db.rows().outbox.scan(&start, |(owner, first), chunk| {
            let mut rest = &chunk.entries[..];
            *owner == pair
                && (*first..).take(chunk.count as usize).all(|number| {
                    let bytes = record::take_sized(&mut rest).expect("a chunk holds whole entries");
                    filling.bytes += bytes.len() / 4;
                    number < from || filling.offer(number, || Some(describe_entry(number, bytes).0))
                })
        });
        for entry in &mut filling.page.rows {
            entry.bytes +=
                self.graph.loans().get(&Borrower::Entry(pair, entry.number)).map_or(0, |loan| loan.bytes);
        }
        Ok(filling.page)
    }

    pub(super) fn list_promises(&mut self, paging: Paging) -> Page<PromiseInfo> {
        let Page { rows, next } = self.open_promises(Filling::new(paging), paging.from);
        Page { rows: rows.into_iter().filter_map(|id| Some(self.describe_promise(id)?.0)).collect(), next }
    }

    fn open_promises(&mut self, mut filling: Filling<PromiseId>, from: u64) -> Page<PromiseId> {
        if self.graph.open_promises == 0 {
            return filling.page;
        }
        let from = self.graph.settled_runs().skip(from);
        self.graph
            .promises()
            .scan(&PromiseId(from), |id, promise| filling.offer(id.0, || promise.stays().then_some(*id)));
        if let Some(next) =
            filling.page.next.filter(|_| filling.page.rows.is_empty() && !self.waits.misses().any())
        {
            self.graph.settled_runs().note(from, next);
        }
        filling.page
    }

    pub(super) fn find_calls(&mut self, text: &str, paging: Paging) -> Page<PromiseInfo> {
        let was_given = was_given(text);
        let open = self.open_promises(Filling { limit: MAX_READ_ROWS, ..Filling::new(paging) }, paging.from);
        let mut page = Page { rows: Vec::new(), next: open.next };
        for id in open.rows {
            if page.rows.len() == (paging.limit as usize).clamp(1, MAX_PAGE_ROWS) {
                return Page { next: Some(id.0), ..page };
            }
            let Some(pending) = self.graph.pending(id) else { continue };
            let is_it = |(_, key): &crate::state::OutcomeKey| {
                key[..] == *vatkeep_requests::plain_key(text).as_bytes()
            };
            let has_key = match pending.report.as_deref() {
                Some(Report::Client(key)) => is_it(key),
                Some(&Report::Batch { open }) => self.vat_db.rows().batches.get(&id).is_some_and(|keys| {
                    crate::state::set_bits(open).any(|place| keys[place].as_ref().is_some_and(is_it))
                }),
                _ => false,
            };
            let has_text = matches!(pending.decider, Decider::Suspended(call)
                if self.vat_db.rows().suspended.get(&call).is_some_and(&was_given));
            if has_key || has_text {
                page.rows.extend(self.describe_promise(id).map(|(info, _)| info));
            }
        }
        page
    }

    pub(super) fn promise_chain(&mut self, id: u64) -> Result<Page<PromiseInfo>, AdminError> {
        let (mut rows, mut queue, mut seen) =
            (Vec::new(), VecDeque::from([PromiseId(id)]), BTreeSet::from([PromiseId(id)]));
        while let Some(next) = queue.pop_front().filter(|_| rows.len() < MAX_PAGE_ROWS) {
            if let Some((info, awaited)) = self.describe_promise(next) {
                rows.push(info);
                queue.extend(awaited.into_iter().filter(|id| seen.insert(*id)));
            }
        }
        if rows.is_empty() {
            refuse(format!("no unsettled promise has ID {id}"))
        } else {
            Ok(Page { rows, next: None })
        }
    }

    /// A pending promise, and the local promises that it waits on.
    fn describe_promise(&mut self, id: PromiseId) -> Option<(PromiseInfo, Vec<PromiseId>)> {
        let pending = self.graph.pending(id)?.clone();
        let age_s = (self.clock.uptime_ms() / 1000).saturating_sub(pending.since_s.into());
        let mut info =
            PromiseInfo { id: id.0, age_s, waits_for: String::new(), vat: None, peer: None, deadline: None };
        let mut awaited = Vec::new();
        info.waits_for = match pending.decider {
            Decider::Queued => "its call's turn in a vat's queue".to_owned(),
            Decider::Behind(target) => {
                awaited.push(target);
                format!("promise {}, which its call was sent to", target.0)
            }
            Decider::Follows(leader) => {
                awaited.push(leader);
                format!("promise {}, which it was resolved to", leader.0)
            }
            Decider::Suspended(call_id) => {
                let (vats, rows) = (self.vats, self.vat_db.rows());
                let call = rows.suspended.get(&call_id)?;
                info.vat = Some(vats[call.vat].row.name.clone());
                info.deadline = call.deadline.map(|deadline| self.clock.wall_at(deadline));
                let label = call.label.to_string();
                awaited.extend(call.promises.iter().take(MAX_PAGE_ROWS));
                awaited.retain(|id| self.graph.pending(*id).is_some());
                let first = awaited
                    .first()
                    .map_or("its deadline or its turn".to_owned(), |id| format!("promise {}", id.0));
                let more = if awaited.len() > 1 {
                    format!(" and {} more", awaited.len() - 1)
                } else {
                    String::new()
                };
                format!("call {} ({label}), which waits for {first}{more}", call_id.0)
            }
            Decider::Open { vat, expiry } => {
                info.vat = Some(self.vats[vat].row.name.clone());
                info.deadline = Some(match expiry {
                    Expiry::Stated(_) | Expiry::Span(_) => self.clock.wall_at(expiry.deadline()?),
                    Expiry::Default { uptime_ms, .. } => vatkeep_abi::Time(
                        self.clock
                            .now
                            .wall
                            .0
                            .saturating_add(uptime_ms.saturating_sub(self.clock.uptime_ms())),
                    ),
                });
                "its vat, which left it open".to_owned()
            }
            Decider::Peer { pair, entry, .. } => {
                let pair = &self.peers[pair];
                info.peer = Some(pair.row.peer);
                let link = if pair.link.is_some() { "connected" } else { "not connected" };
                match entry {
                    0 => format!("the peer that passed it ({link})"),
                    _ if entry > pair.row.acknowledged => {
                        format!("the peer ({link}); its call is entry {entry} in the outbox")
                    }
                    _ => format!("the peer ({link}), which has taken its call"),
                }
            }
            Decider::Dormant(_) => "someone to ask for its outcome".to_owned(),
            Decider::Embargo(_) => "earlier calls to it to drain from their old path".to_owned(),
        };
        Some((info, awaited))
    }

    pub(super) fn list_dead_letters(&mut self, export: bool, paging: Paging) -> Page<DeadLetter> {
        let mut filling = Filling::new(paging);
        self.pair_db.rows().dead_letters.scan(&paging.from, |id, letter| {
            let (row, (entry, target, value)) =
                (&self.peers[letter.pair].row, describe_entry(letter.number, &letter.entry));
            let going = filling.offer(*id, || {
                let (own, value) = (self.history.id(), value.filter(|_| export));
                let refs = value.iter().flat_map(|value| &value.refs);
                Some(DeadLetter {
                    id: *id,
                    at: letter.at,
                    peer: row.peer,
                    incarnation: row.incarnation,
                    entry,
                    error: letter.error(row),
                    // An answer that had only borrowed its body has none.
                    body: value
                        .as_ref()
                        .filter(|value| target.is_some() || !value.body.is_empty())
                        .map(|value| hex::encode(value.body)),
                    target: target.filter(|_| export).map(|target| describe_target(target, own, row.peer)),
                    refs: refs.map(|reference| describe_reference(reference, own, row.peer)).collect(),
                })
            });
            filling.bytes += letter.entry.len();
            going
        });
        filling.page
    }

    pub(super) fn list_breaks_page(&mut self, paging: Paging) -> Page<Break> {
        let mut filling = Filling::new(paging);
        self.pair_db.rows().breaks.scan(&paging.from, |last, breaks| {
            let row = &self.peers[breaks.pair].row;
            let kind = match breaks.kind {
                BreakKind::Import => "import",
                BreakKind::Export => "export",
                BreakKind::Promise => "promise",
            };
            let numbered = (last + 1 - breaks.locals.len() as u64..).zip(&breaks.locals);
            numbered.filter(|(id, _)| *id >= paging.from).all(|(id, &local)| {
                filling.offer(id, || {
                    Some(Break {
                        id,
                        at: breaks.at,
                        peer: row.peer,
                        incarnation: row.incarnation,
                        kind: kind.to_owned(),
                        local,
                    })
                })
            })
        });
        filling.page
    }

    pub(super) fn list_actions(&mut self, paging: Paging) -> Page<Action> {
        let mut filling = Filling::new(paging);
        self.operator_db.rows().actions.scan(&paging.from, |id, action| {
            filling.bytes += action.what.len();
            filling.offer(*id, || Some(action.clone()))
        });
        filling.page
    }
}
