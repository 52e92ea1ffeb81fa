//! The checkpoint: a copy-on-write B+tree that changes only in bulk.
//!
//! The file starts with a [`Twin`] header, which points to the root and to the list of free pages. A new version's
//! pages are synced before the header names them, and an old version's pages are reused only once both copies of the
//! header have moved on and nothing reads that version. So opening reads the header and the free list and no more,
//! and every byte served has been checked against a chain of checksums that starts at the header.

mod block;
mod draft;
mod reader;
mod space;

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::reader::Reader;
use self::{
    block::Pointer,
    space::{Extent, Space},
};
pub(crate) use self::{draft::Draft, reader::View};
use crate::{
    Disk, Error, File, Options, Position, Result,
    log::{Cursor, Log},
    pace::Pace,
    twin::{TWIN_BYTES, Twin},
};

pub(crate) const ROWS_FILE: &str = "rows";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The last entry that the rows include.
    pub position: Position,
    /// Where the log goes on.
    pub log_start: Cursor,
    pub members: Bytes,
    page_bytes: u32,
    root: Option<Pointer>,
    /// A [`Space`] in which the pages of the list itself are still free.
    free_list: Option<Pointer>,
}

/// A published checkpoint. Its pages stay as they are while it is held.
pub(crate) struct Version {
    pub header: Header,
    file: Arc<dyn File>,
}

pub(crate) type Latest = Arc<Mutex<Arc<Version>>>;

pub(crate) struct Tree {
    pub latest: Latest,
    twin: Twin,
    space: Space,
    /// Oldest first: a replaced version, and the pages that no later one uses.
    retired: VecDeque<(Weak<Version>, Vec<Extent>)>,
}

impl Header {
    fn first_page(&self) -> u64 {
        TWIN_BYTES.div_ceil(self.page_bytes.into())
    }

    fn free_list_extent(&self) -> Option<Extent> {
        self.free_list.map(|list| draft::extent(list, self.page_bytes.into()))
    }
}

impl Tree {
    pub fn open(disk: &dyn Disk, options: &Options) -> Result<Self> {
        let file = disk.open(ROWS_FILE)?;
        let (twin, header) = Twin::open(file.clone(), ROWS_FILE)?;
        let header = match header {
            Some(saved) => saved.decode()?,
            None if file.size()? > TWIN_BYTES => {
                return Err(Error::Damaged(format!("`{ROWS_FILE}` has no header")));
            }
            None => {
                let header = Header {
                    position: Position::default(),
                    log_start: Log::create(disk, options)?,
                    members: Bytes::new(),
                    page_bytes: options.page_bytes,
                    root: None,
                    free_list: None,
                };
                twin.save(&header)?;
                header
            }
        };
        let mut space = Space::new(header.first_page());
        if let Some(list) = header.free_list {
            space = postcard::from_bytes(&list.read(&*file)?).expect("the list passed its checksum");
            space.take_exactly(header.free_list_extent().expect("there is a list"));
        }
        let latest = Arc::new(Mutex::new(Arc::new(Version { header, file })));
        Ok(Self { latest, twin, space, retired: VecDeque::new() })
    }

    pub fn version(&self) -> Arc<Version> {
        self.latest.lock().clone()
    }

    pub fn file_bytes(&self) -> u64 {
        self.space.end() * u64::from(self.version().header.page_bytes)
    }

    /// Starts from the latest version's rows. Only one draft may exist at a time.
    pub fn draft(&mut self, pace: Pace) -> Result<Draft> {
        while let Some((_, pages)) = self.retired.pop_front_if(|(version, _)| version.strong_count() == 0) {
            self.space.give(pages);
        }
        let Version { header, file } = &*self.version();
        // Shrinking by less would give up space that the next checkpoint needs, perhaps on a full disk.
        if file.size()? > 2 * self.file_bytes() + (1 << 26) {
            file.truncate(self.file_bytes() + (1 << 26))?;
        }
        let mut draft = Draft::new(file.clone(), header.page_bytes, header.root, self.space.clone(), pace);
        draft.freed.extend(header.free_list_extent());
        Ok(draft)
    }

    /// Starts from no rows.
    pub fn empty_draft(&mut self) -> Result<Draft> {
        let mut draft = self.draft(Pace::new(0))?;
        draft.root = None;
        draft.freed = self.space_once_unread(&self.space, &[]).used(self.version().header.first_page());
        Ok(draft)
    }

    fn space_once_unread(&self, space: &Space, freed: &[Extent]) -> Space {
        let mut space = space.clone();
        space.give(self.retired.iter().flat_map(|(_, pages)| pages).chain(freed).copied());
        space
    }

    /// Makes the draft's pages durable. If this fails, the tree is as it was.
    pub fn seal(
        &self,
        draft: &mut Draft,
        position: Position,
        log_start: Cursor,
        members: Bytes,
    ) -> Result<Header> {
        let list = postcard::to_stdvec(&self.space_once_unread(&draft.space, &draft.freed));
        let free_list = Some(draft.write(&list.expect("our types all have a postcard encoding"))?);
        draft.write_run()?;
        let version = self.version();
        version.file.sync()?;
        Ok(Header {
            position,
            log_start,
            members,
            page_bytes: version.header.page_bytes,
            root: draft.root,
            free_list,
        })
    }

    /// Saves the header of a sealed draft. If this fails, either version may be the one on disk.
    pub fn save(&self, header: &Header) -> Result<()> {
        self.twin.save(header)
    }

    /// Shows readers a draft whose header has been saved, at one moment with what `meanwhile` does. Returns how
    /// many bytes the draft wrote.
    pub fn publish(&mut self, draft: Draft, header: Header, meanwhile: impl FnOnce()) -> u64 {
        self.space = draft.space;
        self.space.give([]);
        let mut latest = self.latest.lock();
        meanwhile();
        let next = Arc::new(Version { header, file: latest.file.clone() });
        self.retired.push_back((Arc::downgrade(&std::mem::replace(&mut *latest, next)), draft.freed));
        draft.written_bytes
    }
}
