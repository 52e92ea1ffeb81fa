//! How far a draft that began empty has been filled, saved so that it can go on after a restart.
//!
//! The draft's pages are free in the published version. So the header stops naming the bookmark before anything else
//! may write to those.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Draft, Header, Tree, block::Pointer, draft::Extension, space::Space};
use crate::Result;

#[derive(Serialize, Deserialize)]
struct Bookmark {
    /// As an opening would find it. The bookmark's own pages are still free.
    space: Space,
    extension: Extension,
    note: Bytes,
}

impl Tree {
    fn name_bookmark(&mut self, bookmark: Option<Pointer>) -> Result<()> {
        self.save(&Header { bookmark, ..self.version().header.clone() })?;
        self.bookmark = bookmark;
        Ok(())
    }

    pub fn drop_bookmark(&mut self) -> Result<()> {
        if self.bookmark.is_some() { self.name_bookmark(None) } else { Ok(()) }
    }

    pub fn save_bookmark(&mut self, draft: &mut Draft, note: Bytes) -> Result<()> {
        let last = self.bookmark.map(|last| draft.extent(last));
        let space = self.space_once_unread(&draft.space, last.as_slice());
        let bookmark = draft.write_value(&Bookmark { space, extension: draft.extension(), note })?;
        draft.flush()?;
        self.version().pages.file.sync()?;
        self.name_bookmark(Some(bookmark))?;
        draft.space.give(last);
        Ok(())
    }

    /// Frees the pages of the draft's bookmark with those of the version that it replaces.
    pub fn end_bookmarks(&mut self, draft: &mut Draft) {
        self.bookmark.into_iter().for_each(|bookmark| draft.free(bookmark));
    }

    /// For a tree that has just been opened. Returns the draft, and the note that was saved with it.
    pub fn bookmarked_draft(&mut self) -> Result<Option<(Draft, Bytes)>> {
        let Some(pointer) = self.bookmark else { return Ok(None) };
        let Bookmark { space, extension, note } = pointer.read_value(&*self.version().pages.file)?;
        let mut draft = self.draft_from_nothing(space);
        draft.space.take_exactly(draft.extent(pointer));
        draft.go_on_from(extension);
        Ok(Some((draft, note)))
    }
}
