//! Giving a pinned URL again, after a restore has lost it.
//!
//! At a pin, the token and its object's [deed](vatkeep_abi::DEED_KEY) are sealed under the store's secret, and the node lists
//! that. A restored store gives each that it has never had a row with no target and no lease, so that it can be revoked like
//! any URL. It then asks the vat for the object, by a call under the empty key, which no client can use.
//!
//! So the kernel's lists and the vat each have a veto. The lists count unless one is lost that could have had its revocation.
//!
//! An object that an earlier version of its vat made has no deed. The vat is asked for one, under the same key. While it
//! cannot answer that, a [sketch](super::sketches) is listed in its place.

use std::collections::BTreeMap;

use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce, aead::Aead};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use vatkeep_abi::{
    Code, DEED_KEY, DEED_MAP, DRAW_DEED_METHOD, NULL_BODY, REF_BODY, REVIVE_GRANT, REVIVE_METHOD,
};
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
/// Among a deed's doubts: no copy could run release 0.7 at its pin. Among a store's: it was restored by an early 0.8, which
/// lacked only lists of that release.
const DOUBT_OF_0_7: u64 = 0;
/// In a URL's [row](sources::had_key), or a vat's: an early 0.8 listed the deed, which names no boot.
const UNDATED: u64 = 0;
/// In a URL's [row](sources::had_key): its deed was listed while a copy could still run release 0.7.
const LISTED_EARLY: u64 = 1;
/// Only a sketch was listed. Once the vat has been given that, the row also counts the doubts that it was told of.
const SKETCHED: u64 = 2;

/// Nothing is left to list.
const DATED: u64 = u64::MAX;

/// What a deed and a sketch are sealed for. An early 0.8 opens only the first.
const PURPOSES: [&str; 2] = ["vatkeep deeds", "vatkeep sketches"];

#[derive(Serialize, Deserialize)]
pub(crate) struct Pinned {
    pub token: Token,
    pub vat: String,
    /// Empty if there is a sketch.
    deed: ByteBuf,
    /// Its source, then that one's, and so on.
    sources: Vec<UrlId>,
    /// [`super::Clients::doubts`] at the pin.
    doubts: Vec<u64>,
    /// It follows the rest, where an early 0.8 neither writes nor reads anything.
    #[serde(skip)]
    annex: Option<Annex>,
}

#[derive(Serialize, Deserialize)]
struct Annex {
    boot: u64,
    sketch: Option<Box<Sketch>>,
}

impl Pinned {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, self.annex.as_ref().expect("it is of this boot")))
            .expect("it is plain data")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (pinned, annex) = postcard::take_from_bytes(bytes).ok()?;
        let annex = (!annex.is_empty()).then(|| postcard::from_bytes(annex)).transpose().ok()?;
        Some(Self { annex, ..pinned })
    }

    /// The one that listed it.
    pub fn boot(&self) -> Option<u64> {
        self.annex.as_ref().map(|annex| annex.boot)
    }

    fn sketch(&self) -> Option<&Sketch> {
        self.annex.as_ref()?.sketch.as_deref()
    }

    pub fn is_sketch(&self) -> bool {
        self.sketch().is_some()
    }

    fn row(&self) -> u64 {
        match &self.annex {
            None => UNDATED,
            Some(Annex { sketch: None, .. }) => DATED,
            Some(_) => SKETCHED,
        }
    }
}

fn is_sketched(row: u64) -> bool {
    (SKETCHED..DATED).contains(&row)
}

/// What the node's lists say of the time since one boot, for the deeds that it listed.
#[derive(Clone, Default)]
pub struct Standing {
    /// Release 0.7 may have run since. It can take a URL back and leave no line, even of its restore.
    pub is_void: bool,
    /// An early 0.8 may have, which lists no doubts of sketches.
    pub are_sketches_void: bool,
    /// The restores that lacked only lists which had ended before that boot began.
    pub excused: Vec<u64>,
    /// Those that have yet to read another copy's list.
    pub undecided: Vec<u64>,
}

/// Whether the lists let a URL be given again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Yes,
    NotYet,
    No,
}

/// Whether each lost URL may still come back. Only one that cannot is given a final answer.
#[derive(Default)]
pub(crate) struct Prospects {
    pub may_return: BTreeMap<Token, bool>,
    /// This boot has been shown the deeds, so any other URL has none.
    pub is_whole: bool,
}

impl ClientStep<'_> {
    fn cipher(&self, purpose: &str) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new(&blake3::derive_key(purpose, &self.past.identity().secret).into())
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

    /// The vat of a URL's object. It may wait for the disk.
    pub(crate) fn vat_of(&mut self, token: Token) -> Option<VatId> {
        let target = self.url(token).ok()?;
        self.graph.need_way(target)?;
        if let Way::Vat(vat, _) = self.way(target) { Some(vat) } else { None }
    }

    /// Only a deed from when no copy can run release 0.7 serves with a backup of that.
    pub(crate) fn can_draw_deeds(&self) -> bool {
        self.log.backing().is_upgraded()
    }

    /// Whether its pinned objects have had their deeds drawn, or else their sketches. It serves as its own probe.
    pub(crate) fn has_drawn(&mut self, vat: VatId, only_sketches: bool) -> bool {
        let row = self.db.open_calls.get(&sources::drawn_key(self.vats[vat].row.root));
        row.is_some_and(|row| only_sketches || *row == DATED)
    }

    pub(crate) fn note_drawn(&mut self, vat: VatId, only_sketches: bool) {
        let row = if only_sketches { SKETCHED } else { DATED };
        self.db.open_calls.put(sources::drawn_key(self.vats[vat].row.root), row);
    }

    /// Lists what a pinned URL has, unless that has been done. If it has no deed, that is listed once its vat has answered.
    pub(crate) fn draw_deed(&mut self, token: Token) {
        if let Some(pinned) = self.deed_of(token) {
            let is_due = match self.had(token) {
                None => true,
                Some(UNDATED | LISTED_EARLY) => self.can_draw_deeds(),
                Some(had) => is_sketched(had) && !pinned.is_sketch(),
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
        let (deed, sketch) = match self.vat_db.rows().maps.get(&key).filter(|it| it.slots.is_empty()) {
            Some(deed) => (deed.body.to_vec().into(), None),
            None => (ByteBuf::new(), Some(self.sketch_of(vat, object)?.into())),
        };
        let annex = self.secrets.branches.last().map(|this| Annex { boot: this.id, sketch });
        self.db.open_calls.need(&sources::had_key(token));
        let (vat, mut doubts) = (self.vats[vat].row.name.clone(), self.clients.doubts.clone());
        doubts.retain(|doubt| *doubt != DOUBT_OF_0_7);
        doubts.extend(self.log.backing().is_upgraded().then_some(DOUBT_OF_0_7));
        Some(Pinned { token, vat, deed, sources: self.sources_of(token), doubts, annex })
    }

    /// There is a row if this history has listed that URL, or has been told of it. It knows better than any list what became of it.
    fn had(&mut self, token: Token) -> Option<u64> {
        self.db.open_calls.get(&sources::had_key(token)).copied()
    }

    fn lacks_deed(&mut self, token: Token) -> bool {
        self.had(token).is_none_or(is_sketched)
    }

    pub(super) fn list_deed(&mut self, token: Token) {
        let Some(pinned) = self.deed_of(token) else { return };
        let had = if self.can_draw_deeds() { pinned.row() } else { LISTED_EARLY };
        self.db.open_calls.put(sources::had_key(token), had);
        let mut sealed = [(); 2].map(|()| self.secrets.random_bytes()).concat();
        sealed.truncate(NONCE_BYTES);
        let nonce = XNonce::try_from(&sealed[..]).expect("it has that length");
        let cipher = self.cipher(PURPOSES[usize::from(pinned.is_sketch())]);
        sealed.extend(cipher.encrypt(&nonce, &pinned.encode()[..]).expect("it is not gigabytes"));
        self.clients.url_news.borrow_mut().deeds.push(sealed);
    }

    /// Fails if it is damaged, or of another store.
    pub(crate) fn unseal(&self, sealed: &[u8]) -> Option<Pinned> {
        let (nonce, rest) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        let plain =
            PURPOSES.iter().find_map(|it| self.cipher(it).decrypt(&XNonce::from(*nonce), rest).ok())?;
        Pinned::decode(&plain)
    }

    pub(crate) fn judge_deed(&self, pinned: &Pinned, standing: &Standing) -> Verdict {
        // A copy of 0.7 may have led, and no list would name its boot.
        let can_be_excused = pinned.doubts.contains(&DOUBT_OF_0_7);
        let is_open = |doubt: &&u64| {
            !(pinned.doubts.contains(doubt) || can_be_excused && standing.excused.contains(doubt))
        };
        match &Vec::from_iter(self.clients.doubts.iter().filter(is_open))[..] {
            [] => Verdict::Yes,
            open if open.iter().all(|doubt| standing.undecided.contains(doubt)) => Verdict::NotYet,
            _ => Verdict::No,
        }
    }

    /// Gives it a row if it is lost, and was not taken back.
    pub(crate) fn recall_deed(&mut self, pinned: &Pinned, is_taken_back: bool) {
        let token = pinned.token;
        if self.had(token).is_none() {
            self.db.open_calls.create(sources::had_key(token), pinned.row());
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

    pub(crate) fn is_to_be_revived(&mut self, token: Token) -> bool {
        self.is_lost(token) && !self.is_reviving(token)
    }

    /// What a request at a lost URL is told.
    #[cold]
    pub(super) fn refusal_of_lost(&mut self, token: Token) -> Refusal {
        let Prospects { may_return, is_whole } = &self.clients.prospects;
        if !may_return.get(&token).copied().unwrap_or(!is_whole) && !self.is_reviving(token) {
            return Refusal::UnknownUrl;
        }
        let why = "this kernel was restored, and this URL, or one in the arguments, will work again once its vat has recovered";
        Refusal::Unavailable(why.into())
    }

    pub(super) fn note_lost(&mut self, token: Token, is_lost: bool) {
        self.mail.kernel.push_back(ToKernel::UrlLost(UrlId::of(token), is_lost));
    }

    /// For a deed that the lists allow.
    pub(crate) fn begin_revival(&mut self, pinned: &Pinned, vat: VatId, reviver: ObjectId) {
        let token = pinned.token;
        if !self.is_to_be_revived(token) {
            return;
        }
        let (method, deed, had) = match pinned.sketch() {
            None => (REVIVE_METHOD, pinned.deed.to_vec(), pinned.row()),
            Some(sketch) => {
                let Some(argument) = self.argument_for(vat, sketch) else { return };
                (sketches::METHOD, argument, self.sketch_is_told_all())
            }
        };
        if self.had(token) != Some(had) {
            self.db.open_calls.put(sources::had_key(token), had);
        }
        self.note_lost(token, false);
        let args = Message { body: [&[ONE_ARGUMENT], &deed[..]].concat().into(), slots: Default::default() };
        self.ask_reviver(token, Way::Vat(vat, reviver), method, args);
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
        self.clients.prospects.may_return.insert(token, true);
        // A doubt has come while the vat waited, so it is asked again.
        if is_sketch && self.had(token) != Some(self.sketch_is_told_all()) {
            self.clients.url_news.borrow_mut().wants_deeds = true;
            return self.note_lost(token, true);
        }
        match outcome.as_ref().map(|value| (value.as_reference(), &value.body[..])) {
            Ok((Some(target @ Slot::Object(_)), _)) => {
                self.db.urls.put(token, Url { target: Some(target), lease: None });
                self.graph.hold(target, By::Root);
                (self.had(token) != Some(DATED)).then(|| self.list_deed(token));
            }
            Ok((_, NULL_BODY)) => self.remember_revoked(token),
            other => {
                // Unless the vat itself has said that it cannot, it may once it has been upgraded.
                let has_answered = other.err().is_none_or(|error| error.code == Code::Threw);
                self.clients.prospects.may_return.insert(token, !has_answered);
                return self.note_lost(token, true);
            }
        }
        self.clients.prospects.may_return.remove(&token);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What 3ff6ef27 seals.
    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    struct Early {
        token: Token,
        vat: String,
        deed: ByteBuf,
        sources: Vec<UrlId>,
        doubts: Vec<u64>,
    }

    #[test]
    fn this_release_and_an_early_0_8_read_each_others_deeds() {
        let (vat, deed) = ("ledger".into(), vec![1, 2, 3].into());
        let early = Early { token: Token([7; 16]), vat, deed, sources: vec![UrlId(9)], doubts: vec![0] };
        let mut pinned = Pinned::decode(&postcard::to_stdvec(&early).unwrap()).unwrap();
        assert_eq!((pinned.boot(), pinned.row(), &pinned.deed), (None, UNDATED, &early.deed));
        pinned.annex = Some(Annex { boot: 5, sketch: None });
        assert_eq!(postcard::from_bytes::<Early>(&pinned.encode()).unwrap(), early);
        assert_eq!(Pinned::decode(&pinned.encode()).unwrap().boot(), Some(5));
    }
}
