//! The checkpoint: a copy-on-write B+tree that changes only in bulk, under [sorted runs](runs) of scattered changes.
//!
//! The file starts with a [`Twin`] header, which points to the root, the runs and the list of free pages. A new
//! version's pages are synced before the header names them, and an old version's pages are reused only once both copies of the
//! header have moved on and nothing reads that version. So opening reads the header and those lists and no more,
//! and every byte served has been checked against a chain of checksums that starts at the header.

mod ahead;
mod block;
mod bookmark;
mod cache;
mod change;
mod check;
mod cursor;
mod draft;
mod filter;
mod merged;
mod ranges;
mod reader;
mod runs;
mod scatter;
mod source;
mod space;
mod survey;
mod trails;
mod zones;

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::reader::{Miss, Reader, SharedView};
use self::{
    block::Pointer,
    runs::Layout,
    space::{Extent, Space},
    zones::{REPORTS_PER_SURVEY, Zones},
};
pub(crate) use self::{check::Progress, draft::Draft, reader::View, source::Pages};
use crate::{
    Disk, Error, Options, Position, Result,
    log::{Cursor, Log},
    pace::Pace,
    twin::{TWIN_BYTES, Twin},
};

pub(crate) const ROWS_FILE: &str = "rows";
/// A long value needs its pages in a row, so fewer free pages together than this are not counted on.
const USABLE_PAGES: u64 = 256;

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
    /// Format 1 has none.
    layout: Option<Pointer>,
    /// The frames from this one until `log_start` are what the rows were made from. Before format 3 that is unknown.
    first_frame: Option<u64>,
    /// Of the log up to `position`.
    pub digest: u64,
    /// See [`crate::Store::is_whole`].
    pub whole_from: u64,
    /// As it was at the opening.
    bookmark: Option<Pointer>,
}

/// A published checkpoint. Its pages stay as they are while it is held.
pub(crate) struct Version {
    pub header: Header,
    /// Counts from when the store was opened.
    number: u64,
    layout: Layout,
    pub pages: Arc<Pages>,
}

pub(crate) type Latest = Arc<Mutex<Arc<Version>>>;

pub(crate) struct Tree {
    pub latest: Latest,
    twin: Twin,
    space: Space,
    /// Oldest first.
    retired: Vec<Retired>,
    bookmark: Option<Pointer>,
}

/// A version that has been replaced, and may still be read.
struct Retired {
    version: Weak<Version>,
    unused: Space,
    /// Pages that it uses, and no later version that is still read does.
    held: Vec<Extent>,
}

impl Header {
    pub fn first_frame(&self) -> u64 {
        self.first_frame.unwrap_or(self.log_start.number)
    }

    fn first_page(&self) -> u64 {
        TWIN_BYTES.div_ceil(self.page_bytes.into())
    }

    fn free_list_extent(&self) -> Option<Extent> {
        self.free_list.map(|list| draft::extent(list, self.page_bytes.into()))
    }
}

impl Version {
    pub fn has_merges(&self) -> bool {
        self.layout.has_work()
    }

    /// How far merges have fallen behind, in runs.
    pub fn arrears(&self) -> usize {
        self.layout.arrears()
    }

    /// Dead rows would pile up without bound if merges went on waiting for a gap between checkpoints.
    pub fn is_overdue(&self) -> bool {
        self.layout.is_overdue()
    }

    /// Whether a merge of some table into the tree would free more than this.
    pub fn could_free(&self, bytes: u64) -> bool {
        self.layout.most_dead_bytes() > bytes
    }

    pub fn runs(&self) -> usize {
        self.layout.all_runs().count()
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
                    layout: None,
                    first_frame: None,
                    digest: 0,
                    whole_from: 0,
                    bookmark: None,
                };
                twin.save(crate::SHARED_FORMAT, &header)?;
                header
            }
        };
        let mut space = Space::new(header.first_page());
        if let Some(list) = header.free_list {
            space = list.read_value(&*file)?;
            space.take_exactly(header.free_list_extent().expect("there is a list"));
        }
        let layout = match header.layout {
            Some(layout) => Layout::read(&*file, layout)?,
            None => Layout { unmigrated_from: header.root.map(|_| Vec::new()), ..Layout::default() },
        };
        // A search costs about as much as surveying a page does.
        let zones = Zones::new(options.merge_bytes / header.page_bytes as usize / REPORTS_PER_SURVEY);
        let pages = Pages::new(file, options.cache_bytes, zones);
        let bookmark = header.bookmark;
        let latest = Arc::new(Mutex::new(Arc::new(Version { header, number: 0, layout, pages })));
        Ok(Self { latest, twin, space, retired: Vec::new(), bookmark })
    }

    pub fn version(&self) -> Arc<Version> {
        self.latest.lock().clone()
    }

    pub fn file_bytes(&self) -> u64 {
        self.space.end() * u64::from(self.version().header.page_bytes)
    }

    /// What any draft could write without lengthening the file.
    pub fn free_bytes(&self) -> Result<u64> {
        let version = self.version();
        let within = self.space.free_in_lots_of(USABLE_PAGES) * u64::from(version.header.page_bytes);
        Ok(within + version.pages.file.size()?.saturating_sub(self.file_bytes()))
    }

    /// What else a draft could write without lengthening the file, if its values are short.
    pub fn scattered_free_bytes(&self) -> u64 {
        let pages = self.space.free_while_sparse().saturating_sub(self.space.free_in_lots_of(USABLE_PAGES));
        pages * u64::from(self.version().header.page_bytes)
    }

    pub fn live_bytes(&self) -> u64 {
        let free_bytes = self.space.free_in_lots_of(1) * u64::from(self.version().header.page_bytes);
        self.file_bytes().saturating_sub(free_bytes)
    }

    pub fn has_old_versions(&self) -> bool {
        !self.retired.is_empty()
    }

    /// Frees the pages of versions that are no longer read, and shrinks the file. No draft may exist.
    pub fn tidy(&mut self, pace: &Pace) -> Result<()> {
        self.drop_bookmark()?;
        if self.retired.iter().any(|retired| retired.version.strong_count() == 0) {
            self.free_unread();
        }
        let version = self.version();
        let file = &version.pages.file;
        // Shrinking by less would give up space that the next checkpoint needs, perhaps on a full disk.
        if file.size()? > 2 * self.file_bytes() + (1 << 26) {
            pace.shrink(&**file, self.file_bytes() + (1 << 26))?;
        }
        Ok(())
    }

    /// Starts from the latest version's rows. Only one draft may exist at a time.
    pub fn draft(&mut self, pace: Pace) -> Result<Draft> {
        self.tidy(&pace)?;
        let version = self.version();
        let mut draft = Draft::new(&version, self.space.clone(), pace);
        draft.freed.extend(version.header.free_list_extent());
        version.header.layout.into_iter().for_each(|layout| draft.free(layout));
        Ok(draft)
    }

    /// An old version that is read for long holds only its own pages, and not all that have been freed since.
    fn free_unread(&mut self) {
        let (mut read, mut unread) = (Vec::<Retired>::new(), Vec::new());
        for retired in self.retired.drain(..) {
            match read.last_mut() {
                _ if retired.version.strong_count() > 0 => read.push(retired),
                Some(older) => {
                    let (newer, shared) = older.unused.split(&retired.held);
                    unread.extend(newer);
                    older.held.extend(shared);
                }
                None => unread.extend(retired.held),
            }
        }
        self.retired = read;
        self.space.give(unread);
    }

    /// Starts from no rows.
    pub fn empty_draft(&mut self) -> Result<Draft> {
        self.tidy(&Pace::flat_out())?;
        Ok(self.draft_from_nothing(self.space.clone()))
    }

    fn draft_from_nothing(&self, space: Space) -> Draft {
        let mut draft = Draft::new(&self.version(), space, Pace::flat_out());
        (draft.root, draft.layout, draft.first_frame, draft.whole_from) = (None, Layout::default(), None, 0);
        draft.source.pages.zones.clear();
        draft.source.pages.lend_to_zones();
        draft.freed = self.space_once_unread(&self.space, &[]).used(self.version().header.first_page());
        draft
    }

    fn space_once_unread(&self, space: &Space, freed: &[Extent]) -> Space {
        let mut space = space.clone();
        space.give(self.retired.iter().flat_map(|retired| &retired.held).chain(freed).copied());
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
        draft.end_stretches();
        let mut layout = std::mem::take(&mut draft.layout);
        for run in
            layout.tables.values_mut().flat_map(|table| &mut table.runs).filter(|run| run.list.is_none())
        {
            run.list = Some(draft.write_value(&*run.pieces)?);
        }
        let written_layout = Some(draft.write_value(&layout)?);
        draft.layout = layout;
        let free_list = Some(draft.write_value(&self.space_once_unread(&draft.space, &draft.freed))?);
        draft.flush()?;
        let version = self.version();
        version.pages.file.sync()?;
        Ok(Header {
            position,
            log_start,
            members,
            page_bytes: version.header.page_bytes,
            root: draft.root,
            free_list,
            layout: written_layout,
            first_frame: draft.first_frame,
            digest: draft.digest,
            whole_from: draft.whole_from,
            bookmark: None,
        })
    }

    /// Saves the header of a sealed draft. If this fails, either version may be the one on disk.
    pub fn save(&self, header: &Header) -> Result<()> {
        self.twin.save(crate::SHARED_FORMAT, header)
    }

    /// Shows readers a draft whose header has been saved, at one moment with what `meanwhile` does. Returns how
    /// many bytes the draft wrote.
    pub fn publish(&mut self, draft: Draft, header: Header, meanwhile: impl FnOnce()) -> u64 {
        let unused = self.space_once_unread(&self.space, &[]);
        (self.space, self.bookmark) = (draft.space, None);
        self.space.give([]);
        let (pages, page_bytes) = (self.version().pages.clone(), u64::from(header.page_bytes));
        let mut latest = self.latest.lock();
        let number = latest.number + 1;
        meanwhile();
        let old = std::mem::replace(
            &mut *latest,
            Arc::new(Version { header, number, layout: draft.layout, pages: pages.clone() }),
        );
        drop(latest);
        for page in draft.freed.iter().flat_map(|&(first, count)| first..first + count) {
            pages.cache.lock().remove(page * page_bytes);
        }
        self.retired.push(Retired { version: Arc::downgrade(&old), unused, held: draft.freed });
        draft.written_bytes
    }
}
