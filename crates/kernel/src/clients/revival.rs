//! Giving a pinned URL again, after a restore has lost it.
//!
//! At a pin, the token and its object's [deed](vatkeep_abi::DEED_KEY) are sealed under the store's secret, and the node lists
//! that. A restored store gives each that it has never had a row with no target and no lease, so that it can be revoked like
//! any URL. It then asks the vat for the object, by a call under the empty key, which no client can use.
//!
//! So the kernel's lists and the vat each have a veto. The lists count only if none has been lost since the pin.
//!
//! An object that an earlier version of its vat made has no deed. The vat is asked for one, under the same key. While it
//! cannot answer that, a [sketch](super::sketches) is listed in its place.

use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce, aead::Aead};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use vatkeep_abi::{DEED_KEY, DEED_MAP, DRAW_DEED_METHOD, NULL_BODY, REF_BODY, REVIVE_GRANT, REVIVE_METHOD};
use vatkeep_wire::Token;

use super::{
    ClientStep,
    sketches::{self, Sketch},
    sources,
};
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
/// Stands among the doubts for every boot that lacked only lists of release 0.7. The node offers no deed
/// that one of those may have followed.
pub(crate) const DOUBT_OF_0_7: u64 = 0;
/// In a URL's [row](sources::had_key): its deed was listed while a copy could still run release 0.7.
const LISTED_EARLY: u64 = 1;
/// Only a sketch was listed. Once the vat has been given that, the row also counts the doubts that it was told of.
const SKETCHED: u64 = 2;

#[derive(Serialize, Deserialize)]
enum Title {
    Deed(ByteBuf),
    Sketch(Box<Sketch>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pinned {
    pub token: Token,
    pub vat: String,
    title: Title,
    /// Its source, then that one's, and so on.
    sources: Vec<UrlId>,
    /// [`super::Clients::doubts`] at the pin.
    doubts: Vec<u64>,
}

impl Pinned {
    pub fn is_sketch(&self) -> bool {
        matches!(self.title, Title::Sketch(_))
    }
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

    /// Whether its pinned objects have had their deeds drawn, or else their sketches. It serves as its own probe.
    pub(crate) fn has_drawn(&mut self, vat: VatId, only_sketches: bool) -> bool {
        let row = self.db.open_calls.get(&sources::drawn_key(self.vats[vat].row.root));
        row.is_some_and(|row| only_sketches || *row != SKETCHED)
    }

    pub(crate) fn note_drawn(&mut self, vat: VatId, only_sketches: bool) {
        let row = if only_sketches { SKETCHED } else { 0 };
        self.db.open_calls.put(sources::drawn_key(self.vats[vat].row.root), row);
    }

    /// Lists what a pinned URL has, unless that has been done. If it has no deed, that is listed once its vat has answered.
    pub(crate) fn draw_deed(&mut self, token: Token) {
        if let Some(pinned) = self.deed_of(token) {
            let is_due = match self.had(token) {
                None => true,
                Some(LISTED_EARLY) => self.can_draw_deeds(),
                Some(had) => had >= SKETCHED && !pinned.is_sketch(),
            };
            is_due.then(|| self.list_deed(token));
        } else if let Some((object, way)) = self.drawer_of(token)
            && self.lacks_deed(token)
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

    /// What to list for a URL, if its object has a deed or a sketch. It serves as its own probe.
    fn deed_of(&mut self, token: Token) -> Option<Pinned> {
        let target = self.url(token).ok()?;
        self.graph.need_way(target)?;
        let Way::Vat(vat, object) = self.way(target) else { return None };
        let key = (object, DEED_MAP, ObjectId(0), Tail::from_slice(DEED_KEY));
        let title = match self.vat_db.rows().maps.get(&key).filter(|it| it.slots.is_empty()) {
            Some(deed) => Title::Deed(deed.body.to_vec().into()),
            None => Title::Sketch(self.sketch_of(vat, object)?.into()),
        };
        self.db.open_calls.need(&sources::had_key(token));
        let (vat, mut doubts) = (self.vats[vat].row.name.clone(), self.clients.doubts.clone());
        doubts.retain(|doubt| *doubt != DOUBT_OF_0_7);
        doubts.extend(self.log.backing().is_upgraded().then_some(DOUBT_OF_0_7));
        Some(Pinned { token, vat, title, sources: self.sources_of(token), doubts })
    }

    /// There is a row if this history has listed that URL, or has been told of it. It knows better than any list what became of it.
    fn had(&mut self, token: Token) -> Option<u64> {
        self.db.open_calls.get(&sources::had_key(token)).copied()
    }

    fn lacks_deed(&mut self, token: Token) -> bool {
        self.had(token).is_none_or(|had| had >= SKETCHED)
    }

    pub(super) fn list_deed(&mut self, token: Token) {
        let Some(pinned) = self.deed_of(token) else { return };
        let had = match pinned.title {
            Title::Sketch(_) => SKETCHED,
            Title::Deed(_) if self.can_draw_deeds() => 0,
            Title::Deed(_) => LISTED_EARLY,
        };
        self.db.open_calls.put(sources::had_key(token), had);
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
        if self.had(token).is_none() {
            self.db.open_calls.create(sources::had_key(token), if pinned.is_sketch() { SKETCHED } else { 0 });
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
        let Pinned { token, title, doubts, .. } = pinned;
        let may_have_been_revoked = self.clients.doubts.iter().any(|doubt| !doubts.contains(doubt));
        if !self.is_lost(token) || self.is_reviving(token) || may_have_been_revoked {
            return false;
        }
        let (method, deed, had) = match title {
            Title::Deed(deed) => (REVIVE_METHOD, deed.into_vec(), 0),
            Title::Sketch(sketch) => {
                let Some(argument) = self.argument_for(vat, &sketch) else { return false };
                (sketches::METHOD, argument, self.sketch_is_told_all())
            }
        };
        if self.had(token) != Some(had) {
            self.db.open_calls.put(sources::had_key(token), had);
        }
        self.note_lost(token, false);
        let args = Message { body: [&[ONE_ARGUMENT], &deed[..]].concat().into(), slots: Default::default() };
        self.ask_reviver(token, Way::Vat(vat, reviver), method, args);
        true
    }

    /// The row of a URL whose vat is given its sketch now.
    fn sketch_is_told_all(&self) -> u64 {
        SKETCHED + self.clients.doubts_of_sketches.len() as u64
    }

    #[cold]
    pub(super) fn end_revival(&mut self, token: Token, outcome: &Outcome) {
        match self.db.open_calls.get_mut(&token) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.db.open_calls.remove(&token),
        }
        if !self.is_lost(token) {
            self.lacks_deed(token).then(|| self.list_deed(token));
            return;
        }
        let is_sketch = self.lacks_deed(token);
        // A doubt has come while the vat waited, so it is asked again.
        if is_sketch && self.had(token) != Some(self.sketch_is_told_all()) {
            self.clients.url_news.borrow_mut().wants_deeds = true;
            return self.note_lost(token, true);
        }
        match outcome.as_ref().map(|value| (value.as_reference(), &value.body[..])) {
            Ok((Some(target @ Slot::Object(_)), _)) => {
                self.db.urls.put(token, Url { target: Some(target), lease: None });
                self.graph.hold(target, By::Root);
                is_sketch.then(|| self.list_deed(token));
            }
            Ok((_, NULL_BODY)) => self.remember_revoked(token),
            _ => self.note_lost(token, true),
        }
    }
}
