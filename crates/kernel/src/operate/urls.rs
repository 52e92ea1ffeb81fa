//! Listing URLs, and finding one by its ID. No token leaves here.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vatkeep_wire::Token;

use super::{Closing, Deed, ReferenceId, listings::MAX_PAGE_ROWS, refuse, survey::Survey};
use crate::{
    admin::{
        AdminError, CLOSED_LOST, ENDED, ENDED_SOURCES, KEPT, Page, Paging, SETTLED, SHOWN, UrlId, UrlInfo,
    },
    clients::sketches::Doubt,
    history::Past,
    state::{Kind, Slot, Url},
};

const IDS_IN_A_LINE: usize = 32;

/// What the node remembers outside the store, for after a restore.
#[derive(Default, PartialEq)]
pub struct UrlNews {
    pub revoked: Vec<UrlId>,
    /// See [`ENDED`].
    pub ended: Vec<UrlId>,
    /// With the operator who saw them.
    pub shown: Vec<(String, Vec<UrlId>)>,
    /// See [`ENDED_SOURCES`].
    pub ended_sources: Vec<UrlId>,
    /// See [`KEPT`].
    pub kept: Vec<UrlId>,
    pub pinned: Vec<UrlId>,
    /// Sealed, for [`crate::Kernel::recall_deeds`].
    pub deeds: Vec<Vec<u8>>,
    /// For [`crate::Kernel::recall_doubts_of_sketches`].
    pub doubts: Vec<u64>,
    /// A vat may now be able to give a lost URL again.
    pub wants_deeds: bool,
    /// See [`SETTLED`].
    pub settled: Vec<(String, u32)>,
    pub shared: Vec<(String, ReferenceId)>,
    pub closings: Vec<Closing>,
}

impl crate::Kernel {
    /// Since the last call. It is asked at every turn, and there is seldom any.
    pub fn take_url_news(&self) -> Option<UrlNews> {
        let has_any = *self.clients.url_news.borrow() != UrlNews::default();
        has_any.then(|| self.clients.url_news.take())
    }

    pub fn are_urls_suspended(&self) -> bool {
        self.clients.are_urls_suspended
    }

    /// Call it before any request.
    pub fn suspend_urls(&mut self, why: &str) {
        self.operator.begin_suspension(self.branches().0);
        self.load_suspension();
        self.record_action(format!("suspend every URL, since {why}"));
    }

    pub(super) fn keep_urls(&mut self) {
        if self.operator.end_suspension() {
            self.load_suspension();
            self.record_action("keep the URLs that a restore suspended".into());
        }
    }

    pub(crate) fn load_suspension(&mut self) {
        let is_suspended = self.operator.has_suspended_urls();
        if is_suspended != self.clients.are_urls_suspended {
            self.peers.set_may_be_closed(if is_suspended {
                self.operator.shared_by_named()
            } else {
                BTreeSet::new()
            });
        }
        self.clients.set_suspended(is_suspended, self.operator.doubts());
        self.clients.set_doubts_of_sketches(self.operator.doubts_of_sketches());
    }

    pub(crate) fn doubt_sketches(&mut self, doubt: Doubt) {
        let number = doubt.number(Past::new(&self.history).mark());
        if self.operator.add_doubt_of_sketches(number) {
            self.load_suspension();
            self.clients.url_news.borrow_mut().doubts.push(number);
        }
    }

    /// For a store that may be from before these. Call it before [`Self::recall_deeds`].
    pub fn recall_doubts_of_sketches(&mut self, doubts: &[u64]) {
        doubts.iter().for_each(|doubt| _ = self.operator.add_doubt_of_sketches(*doubt));
        self.load_suspension();
    }

    /// That boot could not read every list. Now they have been read, and were whole.
    pub fn clear_doubt(&mut self, boot: u64) {
        self.operator.change_doubts(|doubts| doubts.retain(|doubt| *doubt != boot));
        self.load_suspension();
    }

    /// For a store that may be from before these were pinned. Any that it lacks is lost, unless it is `taken_back`.
    /// It may wait for the disk.
    pub fn recall_pins(&mut self, pinned: &BTreeSet<UrlId>, taken_back: &BTreeSet<UrlId>) {
        let mut missing = BTreeSet::new();
        for &id in pinned.difference(taken_back) {
            match self.survey().find_url(id) {
                Some(token) => _ = self.with_clients(|clients| clients.cancel_lease(token)),
                None => _ = missing.insert(id),
            }
        }
        if let count @ 1.. = self.operator.note_lost_urls(missing, taken_back) {
            self.record_action(format!("find that a restore has lost pinned URLs: {count}"));
        }
    }

    /// For a restored store that cannot learn of every pin.
    pub fn doubt_lost_urls(&mut self) {
        self.operator.doubt_lost_urls();
    }

    pub(super) fn dismiss_lost_urls(&mut self, seen: u64) -> Result<(), AdminError> {
        if let Some(ids) = self.operator.take_lost_urls(seen)? {
            for &id in &ids {
                self.survey().find_url(id).inspect(|&token| _ = self.with_clients(|it| it.end_url(token)));
            }
            self.clients.url_news.borrow_mut().ended.extend(ids);
            self.record_action(format!("dismiss the pinned URLs that a restore lost: {seen}"));
        }
        Ok(())
    }

    pub(super) fn url_with_id(&mut self, id: UrlId) -> Result<Token, AdminError> {
        let found = self.survey().find_url(id);
        if found.is_none() && self.operator.is_url_lost(id) {
            return refuse(format!("a restore has lost {id}; see `vatkeep url lost`"));
        }
        found.map_or_else(|| refuse(format!("no URL has the ID {id}; see `vatkeep url list`")), Ok)
    }

    pub(super) fn note_any_urls(&mut self, what: &str) {
        let ids = |prefix| {
            Some(Vec::from_iter(what.strip_prefix(prefix)?.split_whitespace().flat_map(str::parse::<UrlId>)))
        };
        ids(SHOWN).into_iter().flatten().for_each(|id| self.clients.mark_shown(id));
        let mut news = self.clients.url_news.borrow_mut();
        news.shown.extend(self.operator.acting.clone().zip(ids(SHOWN)));
        news.ended_sources.extend(ids(ENDED_SOURCES).unwrap_or_default());
        news.ended.extend(ids(ENDED).unwrap_or_default());
        news.kept.extend(ids(KEPT).unwrap_or_default());
        news.closings.extend(what.strip_prefix(CLOSED_LOST).and_then(Closing::parse));
        let settled = what.strip_prefix(SETTLED).and_then(|rest| rest.split_once(' '));
        news.settled.extend(settled.and_then(|(key, changes)| Some((key.into(), changes.parse().ok()?))));
    }

    /// For a store that may be from before they were shown. One that it lacks counts until it is `taken_back`, since
    /// another backup may have it. It may wait for the disk.
    pub fn recall_showing(&mut self, by: &str, mut urls: BTreeSet<UrlId>, taken_back: &BTreeSet<UrlId>) {
        urls.retain(|&id| {
            let is_here = self.survey().find_url(id).inspect(|_| self.clients.mark_shown(id)).is_some();
            is_here || !taken_back.contains(&id)
        });
        for urls in Vec::from_iter(urls).chunks(IDS_IN_A_LINE) {
            let urls = String::from_iter(urls.iter().map(|id| format!("{id} ")));
            self.record(Deed { by: by.into(), what: format!("{SHOWN}{urls}before a restore") });
        }
    }

    /// Revokes every other URL at these places. It may wait for the disk.
    pub fn recall_live_urls(&mut self, places: Range<u64>, live: &BTreeSet<UrlId>) {
        let (Some(first), mut gone) = (UrlId::first_at(places.start), Vec::new()) else { return };
        for keyed in [false, true] {
            self.survey().scan_urls(keyed, first, |token, _| {
                let id = Some(UrlId::of(token)).filter(|id| places.contains(&id.place()));
                gone.extend(id.filter(|id| !live.contains(id)));
                id.is_some()
            });
        }
        gone.into_iter().for_each(|id| self.recall_revocation(id));
    }

    /// For a store that may be from before that URL ended. Its keys keep their outcomes. It may wait for the disk.
    pub fn recall_end(&mut self, id: UrlId) {
        if let Some(token) = self.survey().find_url(id)
            && self.with_clients(|clients| clients.end_url(token))
        {
            self.record_action(format!("end {id} again, after a restore"));
        }
    }

    /// Ends what was made with these, however indirectly, unless it was `kept`. It may wait for the disk.
    pub fn recall_ended_sources(&mut self, sources: &BTreeSet<UrlId>, kept: &BTreeSet<UrlId>) {
        let (mut next, mut made) = ((!sources.is_empty()).then_some(0), BTreeMap::<_, Vec<_>>::new());
        while let Some(from) = next {
            let page = self.clients.sources(from, MAX_PAGE_ROWS);
            for (id, source) in page.rows.into_iter().filter(|(id, _)| !kept.contains(id)) {
                made.entry(source).or_default().push(id);
            }
            next = page.next;
        }
        let mut sources = Vec::from_iter(sources.iter().copied());
        while let Some(source) = sources.pop() {
            for id in made.remove(&source).unwrap_or_default() {
                self.recall_end(id);
                sources.push(id);
            }
        }
    }

    /// For a store that may be from before that URL was revoked. It may wait for the disk.
    pub fn recall_revocation(&mut self, id: UrlId) {
        if let Some(token) = self.survey().find_url(id).or_else(|| self.survey().find_url_among(true, id))
            && self.with_clients(|clients| clients.revoke_url(token)).is_ok()
        {
            self.record_action(format!("revoke {id} again, after a restore"));
        }
    }
}

impl Survey<'_> {
    /// Those that have a row, or else those that have keys, whether or not they have lapsed.
    pub(super) fn scan_urls(&mut self, keyed: bool, first: Token, mut take: impl FnMut(Token, Url) -> bool) {
        if keyed {
            let url = Url { target: None, lease: None };
            self.clients.rows().url_keys.scan(&first, |&token, _| take(token, url));
        } else {
            self.clients.rows().urls.scan(&first, |&token, url| take(token, *url));
        }
    }

    pub(super) fn find_url(&mut self, id: UrlId) -> Option<Token> {
        self.find_url_among(false, id)
    }

    fn find_url_among(&mut self, keyed: bool, id: UrlId) -> Option<Token> {
        let mut found = None;
        self.scan_urls(keyed, UrlId::first_at(id.place())?, |token, _| {
            found = Some(token).filter(|&token| UrlId::of(token) == id);
            found.is_none() && UrlId::of(token).place() == id.place()
        });
        found
    }

    pub(super) fn list_urls(&mut self, paging: Paging) -> Page<UrlInfo> {
        let Page { rows, next } = self.page_of_urls(false, paging);
        Page { rows: rows.into_iter().map(|(id, url)| self.describe_url(id, url)).collect(), next }
    }

    pub(super) fn list_keyed_urls(&mut self, paging: Paging) -> Page<UrlId> {
        let Page { rows, next } = self.page_of_urls(true, paging);
        Page { rows: rows.into_iter().map(|(id, _)| id).collect(), next }
    }

    /// A page goes past its limit to finish a place.
    fn page_of_urls(&mut self, keyed: bool, paging: Paging) -> Page<(UrlId, Url)> {
        let limit = (paging.limit as usize).clamp(1, MAX_PAGE_ROWS);
        let (mut urls, mut next) = (Vec::<(UrlId, Url)>::new(), None);
        if let Some(first) = UrlId::first_at(paging.from) {
            self.scan_urls(keyed, first, |token, url| {
                let id = UrlId::of(token);
                if urls.len() >= limit && urls[urls.len() - 1].0.place() != id.place() {
                    next = Some(id.place());
                } else {
                    urls.push((id, url));
                }
                next.is_none()
            });
        }
        Page { rows: urls, next }
    }

    fn describe_url(&mut self, id: UrlId, Url { target, lease }: Url) -> UrlInfo {
        let (kind, vat, peer) = match target {
            None if lease.is_none() => ("lost", None, None),
            None => ("revoked", None, None),
            Some(Slot::Promise(_)) => ("promise", None, None),
            Some(Slot::Object(object)) => {
                match self.graph.objects().get(&object).map(|object| &object.kind) {
                    Some(Kind::Local(local)) if self.vats[local.vat].row.terminated => ("broken", None, None),
                    Some(Kind::Local(local)) => {
                        let row = &self.vats[local.vat].row;
                        (if row.root == object { "root" } else { "object" }, Some(row.name.clone()), None)
                    }
                    Some(Kind::Import(import)) => ("object", None, Some(self.peers[import.pair].row.peer)),
                    Some(Kind::Broken(_)) => ("broken", None, None),
                    _ => ("object", None, None),
                }
            }
        };
        let lease_s =
            target.and(lease).map(|(due_ms, _)| due_ms.saturating_sub(self.clock.uptime_ms()) / 1000);
        let local = target.map(Slot::number);
        UrlInfo { id, kind: kind.into(), local, vat, peer, lease_s, is_recalled: false }
    }
}
