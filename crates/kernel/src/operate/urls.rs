//! Listing URLs, and finding one by its ID. No token leaves here.

use vatkeep_wire::Token;

use super::{listings::MAX_PAGE_ROWS, survey::Survey};
use crate::{
    admin::{Page, Paging, UrlId, UrlInfo},
    state::{Kind, Slot, Url},
};

impl crate::Kernel {
    /// The pinned URLs that have been revoked since the last call, which the node remembers outside the store.
    pub fn take_revoked_pins(&self) -> Vec<UrlId> {
        self.clients.revoked_pins.take()
    }

    /// For a store that may be from before that URL was revoked. It may wait for the disk.
    pub fn recall_revocation(&mut self, id: UrlId) {
        if let Some(token) = self.survey().find_url(id)
            && self.with_clients(|clients| clients.revoke_url(token)).is_ok()
        {
            self.record_action(format!("revoke {id} again, after a restore"));
        }
    }
}

impl Survey<'_> {
    pub(super) fn find_url(&mut self, id: UrlId) -> Option<Token> {
        let mut found = None;
        self.clients.rows().urls.scan(&UrlId::first_at(id.place())?, |&token, _| {
            found = Some(token).filter(|&token| UrlId::of(token) == id);
            found.is_none() && UrlId::of(token).place() == id.place()
        });
        found
    }

    /// A page goes past its limit to finish a place.
    pub(super) fn list_urls(&mut self, paging: Paging) -> Page<UrlInfo> {
        let limit = (paging.limit as usize).clamp(1, MAX_PAGE_ROWS);
        let (mut urls, mut next) = (Vec::<(UrlId, Url)>::new(), None);
        if let Some(first) = UrlId::first_at(paging.from) {
            self.clients.rows().urls.scan(&first, |&token, url| {
                let id = UrlId::of(token);
                if urls.len() >= limit && urls[urls.len() - 1].0.place() != id.place() {
                    next = Some(id.place());
                } else {
                    urls.push((id, *url));
                }
                next.is_none()
            });
        }
        Page { rows: urls.into_iter().map(|(id, url)| self.describe_url(id, url)).collect(), next }
    }

    fn describe_url(&mut self, id: UrlId, Url { target, lease }: Url) -> UrlInfo {
        let (kind, vat, peer) = match target {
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
        UrlInfo { id, kind: kind.into(), local: target.map(Slot::number), vat, peer, lease_s }
    }
}
