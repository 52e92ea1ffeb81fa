//! First references: sharing, closing and importing them, and recording where those of a network file came from.

use std::collections::BTreeSet;

use vatkeep_abi::Code;
use vatkeep_wire::{Export, Name, Token};

use super::{Closing, Deed, ReferenceId, refuse};
use crate::{
    ClientValue, Kernel,
    admin::{AdminError, CLOSED, ObjectInfo, Origin, OriginInfo, REOPENED, SHARED, SHARED_LOST, UrlId},
    clients::ClientStep,
    graph::broken,
    state::{Kind, ObjectId, Slot},
};

/// Where the roster's table has what `apply` has given.
const GIVEN: u8 = 1;

fn origin_key(reference: &str) -> [u8; 32] {
    blake3::hash(reference.as_bytes()).into()
}

impl Kernel {
    pub(super) fn share(&mut self, url: Token) -> Result<Name, AdminError> {
        let Slot::Object(id) = ClientStep::of(self).url(url)? else {
            return refuse("only an object can be shared, and this is a promise");
        };
        if let Some(code) = self.breakage(id) {
            return refuse(broken(code).message);
        }
        let name = self.shared_name(id);
        self.check_open(name)?;
        ClientStep::of(self).pin(url)?;
        self.record_action(format!("{SHARED}{}", id.0));
        let sharing = self.operator.acting.clone().zip(self.reference_id(id));
        self.clients.url_news.borrow_mut().shared.extend(sharing);
        Ok(name)
    }

    fn check_open(&self, Name { number, tag, .. }: Name) -> Result<(), AdminError> {
        if self.peers.is_closed(Export { number, tag }) {
            return refuse(
                "that reference was closed, since an operator who lost their rights has it; \
                 `vatkeep ref share --reopen` makes it work again, for them too",
            );
        }
        Ok(())
    }

    fn shared_name(&mut self, id: ObjectId) -> Name {
        let object = self.graph.object(id);
        let (home, incarnation, export) = match (&object.kind, object.born) {
            (&Kind::Import(import), _) => {
                let row = &self.peers[import.pair].row;
                (row.peer, row.incarnation, import.export)
            }
            (_, born) => (
                self.history.id(),
                self.history.incarnation(),
                self.past().export_name(&self.secrets, id, born),
            ),
        };
        Name { home, incarnation, number: export.number, tag: export.tag }
    }

    pub(super) fn origin(
        &mut self,
        reference: &str,
        vat: &str,
        call: &ClientValue,
    ) -> Result<OriginInfo, AdminError> {
        let is_vat_older = self.is_of_an_earlier_release(self.vat_named(vat)?);
        let call = self.hash_arguments(call)?;
        let origin = self.recorded(reference);
        let object = match origin.url.map(|url| ClientStep::of(self).url(url)) {
            Some(Ok(Slot::Object(id))) => {
                Some(self.breakage(id).map_or_else(|| Ok(self.shared_name(id)), Err))
            }
            _ => None,
        };
        Ok(OriginInfo { origin, call, object, is_vat_older })
    }

    pub(super) fn recorded(&mut self, reference: &str) -> Origin {
        self.operator.db.origins.get(&origin_key(reference)).cloned().unwrap_or_default()
    }

    pub(super) fn given(&mut self) -> String {
        self.operator
            .db
            .roster
            .get(&GIVEN)
            .map(|text| String::from_utf8_lossy(text).into())
            .unwrap_or_default()
    }

    pub(super) fn set_given(&mut self, text: &str) {
        self.operator.db.roster.put(GIVEN, text.as_bytes().to_vec().into());
    }

    pub(super) fn identify(&mut self, url: Token) -> Option<ObjectInfo> {
        let Ok(Slot::Object(id)) = ClientStep::of(self).url(url) else { return None };
        let is_broken = self.breakage(id).is_some();
        let vat = match &self.graph.object(id).kind {
            Kind::Local(local) if !is_broken => Some(self.vats[local.vat].row.name.clone()),
            _ => None,
        };
        Some(ObjectInfo { id: id.0, is_broken, vat })
    }

    pub(super) fn url_of(&mut self, id: ObjectId) -> Option<Token> {
        self.graph.objects().get(&id)?;
        Some(self.introduction(id, format!("make a URL for object {}", id.0)))
    }

    pub(super) fn set_origin(&mut self, reference: &str, origin: Origin) {
        if origin.calling.is_some() {
            self.record_action(format!("call for reference {reference}"));
        }
        self.operator.db.origins.put(origin_key(reference), origin);
    }

    pub(super) fn introduce(&mut self, name: Name) -> Result<Token, AdminError> {
        self.check_open(name)?;
        let id = self.with_pairs(|pairs| pairs.take_handoff(name, None, false));
        if let Some(code) = self.breakage(id) {
            return refuse(self.why_not_imported(name, id, code));
        }
        let action = format!("import object {} of kernel {} as object {}", name.number, name.home, id.0);
        Ok(self.introduction(id, action))
    }

    /// This may repeat an import whose answer was lost, and nothing else would tell of the URL that it made.
    fn why_not_imported(&mut self, name: Name, id: ObjectId, code: Code) -> String {
        let why = match code {
            Code::NoSuchObject => format!("kernel {} is not on the roster, or has no such object", name.home),
            code => broken(code).message,
        };
        let Some(&token) = self.clients.rows().introductions.get(&id) else { return why };
        let url = UrlId::of(token);
        format!("{why}; the URL from an earlier import stays pinned until `vatkeep url revoke {url}`")
    }

    /// The object's one URL of this kind. Making that is recorded as `action`, and may wait for the disk.
    fn introduction(&mut self, id: ObjectId, action: String) -> Token {
        if let Some(token) = self.clients.rows().introductions.get(&id) {
            return *token;
        }
        let token = ClientStep::of(self).new_url(id.into(), true);
        ClientStep::of(self).note_introduction(id, token);
        ClientStep::of(self).draw_deed(token);
        self.record_action(action);
        token
    }

    /// Unless the object has gone or broken.
    fn reference_id(&mut self, id: ObjectId) -> Option<ReferenceId> {
        self.graph.objects().get(&id)?;
        let tag = self.breakage(id).is_none().then(|| self.shared_name(id).tag)?;
        Some(ReferenceId::of(Export { number: id.0, tag }))
    }

    fn changes_of(&self, reference: ReferenceId) -> u64 {
        self.peers.closings.get(&reference.0).filter(|it| it.0 == reference).map_or(0, |it| it.1)
    }

    pub(super) fn set_closed(&mut self, id: ObjectId, is_closed: bool) -> Result<(), AdminError> {
        if let Some(reference) = self.reference_id(id) {
            let changes = self.changes_of(reference);
            if let (Kind::Import(_), true) = (&self.graph.object(id).kind, is_closed) {
                let home = self.shared_name(id).home;
                return refuse(format!("object {} is kernel {home}'s, so only its vat can revoke it", id.0));
            } else if (changes % 2 == 1) != is_closed {
                self.store_closing(Closing(reference, changes + 1));
                self.clients.url_news.borrow_mut().closings.push(Closing(reference, changes + 1));
            }
        }
        self.record_closing(id.0, is_closed);
        Ok(())
    }

    fn record_closing(&mut self, number: u64, is_closed: bool) {
        self.record_action(format!("{}{number}", if is_closed { CLOSED } else { REOPENED }));
    }

    fn store_closing(&mut self, closing: Closing) {
        self.peers.set_closings([closing]);
        self.operator.save_closings(&Vec::from_iter(self.peers.closings.values()));
    }

    /// For a store that may be from before that was shared. It may wait for the disk.
    pub fn recall_sharing(
        &mut self,
        by: String,
        reference @ ReferenceId(number, id): ReferenceId,
        closings: &BTreeSet<Closing>,
    ) {
        let changes = closings
            .range(Closing(reference, 0)..=Closing(reference, u64::MAX))
            .next_back()
            .map_or(0, |it| it.1);
        let what = if self.reference_id(ObjectId(number)) == Some(reference) {
            format!("{SHARED}{number} before a restore")
        } else if changes.is_multiple_of(2) {
            format!("{SHARED_LOST}{number} {id} {}", changes + 1)
        } else {
            return;
        };
        self.record(Deed { by, what });
    }

    /// For a store that may be from before that change. It may wait for the disk.
    pub fn recall_closing(&mut self, closing @ Closing(reference, changes): Closing) {
        if self.reference_id(ObjectId(reference.0)) == Some(reference) && self.changes_of(reference) < changes
        {
            self.store_closing(closing);
            self.record_closing(reference.0, changes % 2 == 1);
        }
    }
}
