//! Giving a pinned URL again, after a restore has lost it.
//!
//! At a pin, the token and its object's [deed](vatkeep_abi::DEED_KEY) are sealed under the store's secret, and the node lists
//! that. A restored store gives each that it has never had a row with no target and no lease, so that it can be revoked like
//! any URL. It then asks the vat for the object, by a call under the empty key, which no client can use.
//!
//! So the kernel's lists and the vat each have a veto. The lists count only if none has been lost since the pin.
//!
//! An object that an earlier version of its vat made has no deed. The vat is asked for one, under the same key.

use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce, aead::Aead};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use vatkeep_abi::{DEED_KEY, DEED_MAP, DRAW_DEED_METHOD, NULL_BODY, REF_BODY, REVIVE_GRANT, REVIVE_METHOD};
use vatkeep_wire::Token;

use super::{ClientStep, sources};
use crate::{
    Refusal,
    admin::UrlId,
    graph::{By, Way},
    mail::{ToKernel, ToVats},
    state::{Call, Message, ObjectId, Outcome, PromiseId, ReplyTo, Slot, Tail, Url, VatId},
};

const NONCE_BYTES: usize = 24;
/// The head of a CBOR array of one.
const ONE_ARGUMENT: u8 = 0x81;
/// Stands among the doubts for every boot that lacked only lists of release 0.7 from before every pin.
pub(crate) const DOUBT_OF_0_7: u64 = 0;
/// In a URL's [row](sources::had_key): its deed was listed while a copy could still run release 0.7.
const LISTED_EARLY: u64 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct Pinned {
    pub token: Token,
    pub vat: String,
    deed: ByteBuf,
    /// Its source, then that one's, and so on.
    sources: Vec<UrlId>,
    /// [`super::Clients::doubts`] at the pin.
    doubts: Vec<u64>,
}

impl ClientStep<'_> {
    fn cipher(&self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new(&blake3::derive_key("vatkeep deeds", &self.past.identity().secret).into())
    }

    pub(crate) fn need_to_pin(&mut self, token: Token) {
        self.need_to_end_url(token);
        if self.deed_of(token).is_none() {
            self.drawer_of(token);
        }
    }

    /// A URL's object, unless that is a root, and whom to ask for its deed. It serves as its own probe.
    fn drawer_of(&mut self, token: Token) -> Option<(Slot, Way)> {
        let target = self.url(token).ok()?;
        self.graph.need_way(target)?;
        let Way::Vat(vat, object) = self.way(target) else { return None };
        let root = Some(self.vats[vat].row.root).filter(|root| *root != object)?;
        let key = crate::vats::grant_key(root, REVIVE_GRANT);
        let Slot::Object(reviver) = *self.vat_db.rows().maps.get(&key)?.slots.first()? else { return None };
        self.graph.need(reviver);
        Some((object.into(), Way::Vat(vat, reviver)))
    }

    /// Only a deed from when no copy can run release 0.7 serves with a backup of that.
    pub(crate) fn can_draw_deeds(&self) -> bool {
        self.log.backing().is_upgraded()
    }

    /// Whether this vat has been asked for the deeds that its pinned objects lack. It serves as its own probe.
    pub(crate) fn has_drawn(&mut self, vat: VatId) -> bool {
        self.db.open_calls.get(&sources::drawn_key(self.vats[vat].row.root)).is_some()
    }

    pub(crate) fn note_drawn(&mut self, vat: VatId) {
        self.db.open_calls.create(sources::drawn_key(self.vats[vat].row.root), 0);
    }

    /// For a pinned URL. Its deed is listed once the vat has answered, or at once if it was listed too early.
    pub(crate) fn draw_deed(&mut self, token: Token) {
        if self.deed_of(token).is_some()
            && self.db.open_calls.get(&sources::had_key(token)) == Some(&LISTED_EARLY)
        {
            self.list_deed(token);
        } else if let Some((object, way)) = self.drawer_of(token)
            && !self.has_had(token)
        {
            let body = [&[ONE_ARGUMENT], REF_BODY].concat().into();
            let args = Message { body, slots: [object].into_iter().collect() };
            self.ask_reviver(token, way, DRAW_DEED_METHOD, args);
        }
    }

    fn ask_reviver(&mut self, token: Token, way: Way, method: &str, args: Message) {
        self.call_began_at(token);
        let result = PromiseId(self.ids.draw());
        let reply = ReplyTo::Promise(result);
        let call = Call { method: method.into(), args, reply, caller: None, sender: None, items: 0 };
        let key = Some((token, Tail::from_slice(&[])));
        self.mail.vats.push_back(ToVats::Call { way, call, result, key });
    }

    /// What to list for a URL, if its object has a deed. It serves as its own probe.
    pub(super) fn deed_of(&mut self, token: Token) -> Option<Pinned> {
        let target = self.url(token).ok()?;
        self.graph.need_way(target)?;
        let Way::Vat(vat, object) = self.way(target) else { return None };
        let key = (object, DEED_MAP, ObjectId(0), Tail::from_slice(DEED_KEY));
        let deed = self.vat_db.rows().maps.get(&key).filter(|it| it.slots.is_empty())?.body.to_vec().into();
        self.db.open_calls.need(&sources::had_key(token));
        let (vat, mut doubts) = (self.vats[vat].row.name.clone(), self.clients.doubts.clone());
        doubts.retain(|doubt| *doubt != DOUBT_OF_0_7);
        doubts.extend(self.log.backing().is_upgraded().then_some(DOUBT_OF_0_7));
        Some(Pinned { token, vat, deed, sources: self.sources_of(token), doubts })
    }

    /// Whether this history has listed that URL's deed, or has been told of it. It knows better than any list what became of it.
    pub(super) fn has_had(&mut self, token: Token) -> bool {
        self.db.open_calls.get(&sources::had_key(token)).is_some()
    }

    pub(super) fn list_deed(&mut self, token: Token) {
        let Some(pinned) = self.deed_of(token) else { return };
        self.db.open_calls.put(sources::had_key(token), if self.can_draw_deeds() { 0 } else { LISTED_EARLY });
        let mut sealed = [(); 2].map(|()| self.secrets.random_bytes()).concat();
        sealed.truncate(NONCE_BYTES);
        let nonce = XNonce::try_from(&sealed[..]).expect("it has that length");
        let plain = postcard::to_stdvec(&pinned).expect("it is plain data");
        sealed.extend(self.cipher().encrypt(&nonce, &plain[..]).expect("it is not gigabytes"));
        self.clients.url_news.borrow_mut().deeds.push(sealed);
    }

    /// Fails if it is damaged, or of another store.
    pub(crate) fn unseal(&self, sealed: &[u8]) -> Option<Pinned> {
        let (nonce, rest) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        postcard::from_bytes(&self.cipher().decrypt(&XNonce::from(*nonce), rest).ok()?).ok()
    }

    /// Gives it a row if it is lost, and was not taken back.
    pub(crate) fn recall_deed(&mut self, pinned: &Pinned, is_taken_back: bool) {
        let token = pinned.token;
        if !self.has_had(token) {
            self.db.open_calls.create(sources::had_key(token), 0);
            if !is_taken_back && self.db.urls.get(&token).is_none() {
                _ = self.take_lapsed(token);
                self.db.urls.create(token, Url::LOST);
                self.note_lost(token, true);
            }
        }
        if self.db.urls.get(&token).is_some() {
            self.recall_sources(token, &pinned.sources);
        }
    }

    pub(super) fn is_lost(&mut self, token: Token) -> bool {
        self.db.urls.get(&token).is_some_and(Url::is_lost)
    }

    fn is_reviving(&mut self, token: Token) -> bool {
        self.db.open_calls.get(&token).is_some()
    }

    /// What a request at a lost URL is told.
    #[cold]
    pub(super) fn refusal_of_lost(&mut self, token: Token) -> Refusal {
        if !self.is_reviving(token) {
            return Refusal::UnknownUrl;
        }
        let why = "this kernel was restored, and this URL, or one in the arguments, will work again once its vat has recovered";
        Refusal::Unavailable(why.into())
    }

    pub(super) fn note_lost(&mut self, token: Token, is_lost: bool) {
        self.mail.kernel.push_back(ToKernel::UrlLost(UrlId::of(token), is_lost));
    }

    /// Returns whether it has asked.
    pub(crate) fn begin_revival(&mut self, pinned: Pinned, vat: VatId, reviver: ObjectId) -> bool {
        let Pinned { token, deed, doubts, .. } = pinned;
        let may_have_been_revoked = self.clients.doubts.iter().any(|doubt| !doubts.contains(doubt));
        if !self.is_lost(token) || self.is_reviving(token) || may_have_been_revoked {
            return false;
        }
        self.note_lost(token, false);
        let args = Message { body: [&[ONE_ARGUMENT], &deed[..]].concat().into(), slots: Default::default() };
        self.ask_reviver(token, Way::Vat(vat, reviver), REVIVE_METHOD, args);
        true
    }

    #[cold]
    pub(super) fn end_revival(&mut self, token: Token, outcome: &Outcome) {
        match self.db.open_calls.get_mut(&token) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.db.open_calls.remove(&token),
        }
        if !self.is_lost(token) {
            if !self.has_had(token) {
                self.list_deed(token);
            }
            return;
        }
        match outcome.as_ref().map(|value| (value.as_reference(), &value.body[..])) {
            Ok((Some(target @ Slot::Object(_)), _)) => {
                self.db.urls.put(token, Url { target: Some(target), lease: None });
                self.graph.hold(target, By::Root);
            }
            Ok((_, NULL_BODY)) => self.remember_revoked(token),
            _ => self.note_lost(token, true),
        }
    }
}
