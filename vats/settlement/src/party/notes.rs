//! What a party does for its *companion*: the one vat beside it that follows its rows, such as a bank or a hub.
//!
//! It keeps that vat's notes in its own log, so a restore gives them back, and it prunes no row that the vat has yet to read.

use vatkeep_sdk::prelude::*;

use super::{Party, Role, recorded};
use crate::Pruned;

const MAX_NOTE_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 8 << 10;
/// A companion calls at least every 20 s.
const SILENCE: Duration = Duration::from_secs(60);

/// Its ID, and its body.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Note(u64, Bytes);

#[record(compact)]
pub(super) struct Companion {
    address: String,
    /// The last row that it has.
    read: u64,
    seen: Moment,
}

#[record]
#[derive(Debug)]
pub struct Notes {
    pub notes: Vec<Bytes>,
    pub more: bool,
    /// The party has recovered all that it lost.
    pub whole: bool,
    /// How many of its rows are gone.
    pub pruned: u64,
    /// The party's [eras](super::gifts), which hold for the companion's gifts too.
    #[serde(default)]
    pub eras: Vec<u64>,
}

/// For [`Notes::eras`].
pub(crate) fn eras(role: &impl Role) -> Vec<u64> {
    super::era(role);
    role.party().read(|party| party.eras.clone())
}

/// A second note with the same ID is ignored.
pub(crate) async fn note<R: Role>(this: Ref<R>, id: u64, body: &Bytes) -> Result<()> {
    ensure!(body.len() <= MAX_NOTE_BYTES, "a note is at most {MAX_NOTE_BYTES} bytes");
    ensure!(
        this.read(R::party).read(Party::is_listening),
        "the vat was restored, and waits for its directory"
    );
    this.read(|role| {
        let note = Note(id, body.clone());
        if role.party().update(|party| party.keep_note(&note)) {
            role.log(&note.into());
        }
    });
    recorded(this).await
}

impl Party {
    /// Returns whether it was new.
    pub(crate) fn keep_note(&mut self, Note(id, body): &Note) -> bool {
        let is_new = !self.note_ids.contains(id);
        if is_new {
            self.note_ids.insert(id, &());
            self.notes.insert(&self.noted, body);
            self.noted += 1;
        }
        is_new
    }

    /// A page of notes from the `first` on, and whether there are more.
    pub(crate) fn serve_companion(
        &mut self,
        address: &str,
        first: u64,
        read: u64,
    ) -> Result<(Vec<Bytes>, bool)> {
        let own = vatkeep_sdk::address();
        ensure!(super::is_here(address), "deploy the vat on the kernel of {own}");
        let known = self.companion.as_ref();
        if let Some(other) = known.filter(|it| it.address != address) {
            bail!("{own} is followed by {}; call its `unfollow` if that is gone", other.address);
        }
        if known.is_none_or(|it| it.read != read || it.seen + SILENCE / 4 < Moment::now()) {
            self.companion = Some(Companion { address: address.to_owned(), read, seen: Moment::now() });
        }
        ensure!(self.is_sure(), "{own} was restored, and waits for its directory; see its `recovery`");
        let mut bytes = 0;
        let has_room = |note: &Bytes| {
            let has_room = bytes < PAGE_BYTES;
            bytes += note.len().max(PAGE_BYTES / crate::SLICE_ROWS);
            has_room
        };
        let notes = Vec::from_iter(self.notes.iter_from(&first).map(|(_, note)| note).take_while(has_room));
        let more = first.saturating_add(notes.len() as u64) < self.noted;
        Ok((notes, more))
    }

    /// What `prune` answers in place of deleting rows up to `wanted` that the companion lacks.
    pub(crate) fn put_off_pruning(&self, pruned: u64, wanted: u64) -> Result<Option<Pruned>> {
        let Some(Companion { address, seen, .. }) = self.companion.as_ref().filter(|it| it.read < wanted)
        else {
            return Ok(None);
        };
        ensure!(
            Moment::now() < *seen + SILENCE,
            "{address} has yet to read these rows; call `unfollow` if it is gone for good"
        );
        Ok(Some(Pruned { through: pruned, done: false }))
    }

    pub(crate) fn unfollow(&mut self) {
        self.companion = None;
    }
}
