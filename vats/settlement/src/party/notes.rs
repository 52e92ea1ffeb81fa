//! What a party does for its *companion*: the one vat beside it that follows its rows, such as a bank or a hub.
//!
//! It keeps that vat's notes in its own log, so a restore gives them back, and it prunes no row that the vat has yet to read.

use vatkeep_sdk::prelude::*;

use super::{Life, Party, Role, recorded};
use crate::Pruned;

const MAX_NOTE_BYTES: usize = 1 << 20;
const MOST_DROPPED: usize = 1000;
const PAGE_BYTES: usize = 8 << 10;
/// A companion calls at least every 20 s.
const SILENCE: Duration = Duration::from_secs(60);

/// Its ID, and its body. One with no body drops the note that has its ID.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Note(u64, Bytes);

impl Note {
    pub fn life(&self) -> Life {
        let subject = format!("note {:x}", self.0);
        if self.1.is_empty() { Life::Ends(subject) } else { Life::Of(subject) }
    }
}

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
    /// The place after theirs. Those that were dropped leave gaps.
    pub next: u64,
    pub more: bool,
    /// The party has recovered all that it lost.
    pub whole: bool,
    /// How many of its rows are gone.
    pub pruned: u64,
    /// The party's [eras](super::gifts), which hold for the companion's gifts too.
    #[serde(default)]
    pub eras: Vec<u64>,
}

/// A page of notes from the `first` on. The role says whether it is whole, and how many rows are pruned.
pub(crate) fn notes(
    role: &impl Role,
    address: &str,
    first: u64,
    read: u64,
    state: (bool, u64),
) -> Result<Notes> {
    let page = role.party().update(|party| party.serve_companion(address, first, read, state))?;
    super::era(role);
    Ok(Notes { eras: role.party().read(|party| party.eras.clone()), ..page })
}

/// A second note with the same ID is ignored.
pub(crate) async fn note<R: Role>(this: Ref<R>, id: u64, body: &Bytes) -> Result<()> {
    ensure!((1..=MAX_NOTE_BYTES).contains(&body.len()), "a note is 1 to {MAX_NOTE_BYTES} bytes");
    ensure!(
        this.read(R::party).read(Party::is_listening),
        "the vat was restored, and waits for its directory"
    );
    this.read(|role| write(role, Note(id, body.clone())));
    recorded(this).await
}

/// They leave the log in this order.
pub(crate) fn drop_notes(role: &impl Role, ids: &[u64]) -> Result<()> {
    ensure!(ids.len() <= MOST_DROPPED, "drop at most {MOST_DROPPED} notes in one call");
    ids.iter().for_each(|id| write(role, Note(*id, Bytes::new())));
    Ok(())
}

fn write(role: &impl Role, note: Note) {
    if role.party().update(|party| party.keep_note(&note)) {
        role.log(&note.into());
    }
}

impl Party {
    /// Returns whether it was new.
    pub(crate) fn keep_note(&mut self, Note(id, body): &Note) -> bool {
        if body.is_empty() {
            let place = self.note_places.remove(id);
            return place.inspect(|place| self.notes.set_many([(place, None::<Bytes>)])).is_some();
        }
        let is_new = !self.note_places.contains(id) && !self.note_ids.contains(id);
        if is_new {
            self.note_places.insert(id, &self.noted);
            self.notes.insert(&self.noted, body);
            self.noted += 1;
        }
        is_new
    }

    fn serve_companion(
        &mut self,
        address: &str,
        first: u64,
        read: u64,
        (whole, pruned): (bool, u64),
    ) -> Result<Notes> {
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
        let (mut notes, mut next) = (Vec::new(), self.noted.max(first));
        for (place, note) in self.notes.iter_from(&first) {
            if bytes >= PAGE_BYTES {
                next = place;
                break;
            }
            bytes += note.len().max(PAGE_BYTES / crate::SLICE_ROWS);
            notes.push(note);
        }
        Ok(Notes { notes, next, more: next < self.noted, whole, pruned, eras: Vec::new() })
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
