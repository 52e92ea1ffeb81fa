//! A numbered list that only grows, and that a back office can follow, export and prune: a ledger's statement, or an
//! escrow's outcomes.
//!
//! Rows are numbered from 1 with no gaps. A restore takes rows back, and their numbers are used again, so a cursor
//! names its row's history as well as its number. It is accepted only if that history is this one.

use std::fmt::Write;

use vatkeep_sdk::{Stored, prelude::*};

use crate::{Page, page_rows};

/// Below the 30 s for which a promise stays open, and below the patience of most HTTP clients and proxies.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// A place in a listing. Pass back what the last page gave as `next`.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(untagged, expecting = "the `next` of an earlier page")]
pub enum Cursor {
    /// Names no history, so it is accepted only while there has been no restore.
    Number(u64),
    Text(String),
}

/// Whose rows a reader shows. A webhook's key is made from this.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Source {
    pub address: String,
    /// If the vat has run version 0.6: a worker before 0.8 gives rows up to this time the keys of 0.6.
    pub upgraded: Option<Time>,
    /// When it left 0.6, if it then skipped 0.7. A worker of 0.6 may have outlasted that, and a cursor does not show which worker
    /// saved it. So `upgraded` has one of 0.7 go on with the keys of 0.6 too, and a later one changes keys as it takes over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_0_6: Option<Time>,
    /// If it has run 0.6: no row so far has a later time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest: Option<Time>,
}

impl Source {
    pub fn here(upgraded: Option<Time>, has_skipped_0_7: bool, latest: Time) -> Self {
        let left_0_6 = upgraded.filter(|_| has_skipped_0_7);
        let upgraded = left_0_6.map_or(upgraded, |_| Some(Time::NEVER));
        Self { address: vatkeep_sdk::address(), upgraded, left_0_6, latest: upgraded.map(|_| latest) }
    }
}

/// The data of the error that refuses a cursor from a history that was lost.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Parted {
    /// The last row that both histories are known to have. The follower must undo those after it.
    pub last_shared: u64,
    /// Where to follow on from.
    pub resume: Cursor,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Pruned {
    /// Every row up to this number is gone.
    pub through: u64,
    /// Whether that is all that was asked for. If not, repeat the call.
    pub done: bool,
}

/// A page for the vat beside a ledger or an escrow.
#[record]
#[derive(Debug)]
pub struct Packed {
    pub rows: Bytes,
    /// How many of the feed's rows it has gone through.
    pub count: u64,
    pub next: Cursor,
    pub more: bool,
}

impl Packed {
    /// That vat reads a page in each of its kernel's groups, so a page must hold the legs of a full one. A crank copies it several
    /// times, and one whose memory grows past a megabyte costs a new instance.
    pub(crate) fn has_room(rows: &[u8], legs: u64) -> bool {
        legs < 4000 && rows.len() < 108 << 10
    }
}

/// A row's time, and how far that is behind an earlier row's because the clock was set back. Their sum never falls,
/// so rows can be searched by it.
#[record]
#[derive(Clone, Copy, PartialEq, Default)]
pub(crate) struct Stamp(pub Time, u64);

pub(crate) trait Row: Stored {
    fn stamp(&self) -> Stamp;
    /// What is kept of the last row that was pruned.
    fn only(stamp: Stamp) -> Self;
}

/// Wherever a feed's rows are kept.
pub(crate) trait Stamps {
    /// For a row that is kept, or for the number at which [`Feed::note_pruned`] has left one.
    fn stamp(&self, number: u64) -> Option<Stamp>;
}

impl<R: Row> Stamps for Map<u64, R> {
    fn stamp(&self, number: u64) -> Option<Stamp> {
        self.get(&number).map(|row| row.stamp())
    }
}

/// No row has this number, so that is kept here.
const LAST_PRUNED: u64 = 0;

/// The mark of a history that wrote rows, and how many there were before its first.
type Branch = (u64, u64);

/// All but the rows, which are in a map beside it.
#[record(compact)]
#[derive(Default)]
pub(crate) struct Feed {
    tip: Tip,
    /// Those before the newest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    branches: Vec<Branch>,
    /// All who follow wait on this one promise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    news: Option<(Promise<()>, Resolver<()>)>,
}

#[record(packed)]
#[derive(Default)]
struct Tip {
    last: u64,
    pruned: u64,
    latest: Time,
    /// The newest branch, once there is one.
    has_branch: bool,
    writer: u64,
    branched_after: u64,
}

/// A cursor, taken apart: `NUMBER-TIME`, `.BEHIND` if the row's stamp has that, and `-MARK.START` for each branch up to
/// that row. Then come its [`source`], unless it is from before version 0.7, and perhaps [`FILTERED`].
struct Place {
    number: u64,
    stamp: Stamp,
    branches: Vec<Branch>,
}

/// Both are written as branches that start after every row, since a restore may bring back a module of 0.6 to read them.
const FILTERED: &str = "-0.999999999999999998";
const SOURCE_START: &str = ".999999999999999999";
const FOREIGN: &str = "this cursor is from another vat's pages";

/// Tells this vat's cursors from another's.
fn source() -> String {
    let hash = siphasher::sip::SipHasher24::new().hash(vatkeep_sdk::address().as_bytes());
    format!("-{}{SOURCE_START}", hash as u32)
}

impl Cursor {
    /// For a page that may have passed over rows.
    pub(crate) fn filtered(self) -> Self {
        if let Self::Text(text) = self { Self::Text(text + FILTERED) } else { self }
    }

    pub(crate) fn is_filtered(&self) -> bool {
        matches!(self, Self::Text(text) if text.ends_with(FILTERED))
    }
}

impl Place {
    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let (number, time) = (parts.next()?.parse().ok()?, parts.next()?);
        let (at, behind) = time.split_once('.').unwrap_or((time, "0"));
        let stamp = Stamp(Time(at.parse().ok()?), behind.parse().ok()?);
        let branch = |part: &str| {
            let (incarnation, start) = part.split_once('.')?;
            Some((incarnation.parse().ok()?, start.parse().ok()?))
        };
        Some(Self { number, stamp, branches: parts.map(branch).collect::<Option<_>>()? })
    }
}

impl Feed {
    /// For rows that were written before there were branches. They count as this incarnation's.
    pub fn of_rows(last: u64) -> Self {
        Self { tip: Tip { last, ..Tip::default() }, ..Self::default() }
    }

    pub fn last(&self) -> u64 {
        self.tip.last
    }

    pub fn pruned(&self) -> u64 {
        self.tip.pruned
    }

    /// No row so far has a later time.
    pub fn horizon(&self) -> Time {
        self.tip.latest.max(now())
    }

    /// Whether the clock is behind a time that it has shown before.
    pub fn is_set_back(&self) -> bool {
        now() < self.tip.latest
    }

    pub fn note_clock(&mut self) {
        self.note_time(now());
    }

    /// For a time that the clock is known to have shown.
    pub fn note_time(&mut self, time: Time) {
        self.tip.latest = self.tip.latest.max(time);
    }

    /// How many rows are known to be from before the first of so many restores.
    pub fn rows_before_restores(&self, restores: usize) -> u64 {
        let mut starts = Vec::from_iter(self.branches().into_iter().map(|(_, start)| start));
        starts.push(self.tip.last);
        starts.len().checked_sub(restores + 1).map_or(0, |nth| starts[nth])
    }

    /// The time of the last row that an earlier incarnation wrote.
    pub fn time_before_restore(&self, rows: &impl Stamps) -> Option<Time> {
        let number = if self.tip.writer == incarnation() { self.tip.branched_after } else { self.tip.last };
        self.stamp_of(rows, number).map(|Stamp(at, _)| at)
    }

    /// Than that of the latest row.
    pub fn is_another_second(&self) -> bool {
        now().0 / 1000 != self.tip.latest.0 / 1000
    }

    fn branches(&self) -> Vec<Branch> {
        let Tip { has_branch, writer, branched_after, .. } = self.tip;
        self.branches.iter().copied().chain(has_branch.then_some((writer, branched_after))).collect()
    }

    pub fn note_incarnation(&mut self) {
        let current = incarnation();
        if !self.tip.has_branch {
            (self.tip.has_branch, self.tip.writer) = (true, current);
        } else if self.tip.writer != current {
            self.branches = self.branches();
            (self.tip.writer, self.tip.branched_after) = (current, self.tip.last);
        }
    }

    /// Returns the new row's number.
    pub fn append<R: Row>(&mut self, rows: &mut Map<u64, R>, row: impl FnOnce(Stamp) -> R) -> u64 {
        let row = row(self.advance(now(), 1));
        rows.insert(&self.tip.last, &row);
        self.tip.last
    }

    /// Numbers so many more rows, which the caller is to keep with this stamp.
    pub fn advance(&mut self, at: Time, count: u64) -> Stamp {
        self.note_incarnation();
        (self.tip.last, self.tip.latest) = (self.tip.last + count, self.tip.latest.max(at));
        self.wake();
        Stamp(at, self.tip.latest.0 - at.0)
    }

    /// Ends the wait of all who follow.
    pub fn wake(&mut self) {
        if let Some((_, resolver)) = self.news.take() {
            resolver.fulfil(());
        }
    }

    fn stamp_of(&self, rows: &impl Stamps, number: u64) -> Option<Stamp> {
        let key = (number > 0).then_some(if number == self.tip.pruned { LAST_PRUNED } else { number })?;
        rows.stamp(key)
    }

    fn cursor(&self, rows: &impl Stamps, number: u64) -> Cursor {
        let Stamp(Time(at), behind) = self.stamp_of(rows, number).unwrap_or_default();
        let mut text = format!("{number}-{at}");
        if behind > 0 {
            _ = write!(text, ".{behind}");
        }
        for (incarnation, start) in self.branches().into_iter().take_while(|(_, start)| *start < number) {
            _ = write!(text, "-{incarnation}.{start}");
        }
        Cursor::Text(text + &source())
    }

    /// The cursor after which the oldest row that is kept comes.
    pub fn oldest(&self, rows: &impl Stamps) -> Cursor {
        self.cursor(rows, self.tip.pruned)
    }

    /// The last row before any that was written at `time` or later.
    pub fn before(&self, rows: &impl Stamps, time: Time) -> u64 {
        let (mut low, mut high) = (self.tip.pruned, self.tip.last);
        while low < high {
            let middle = high - (high - low) / 2;
            let Stamp(at, behind) = rows.stamp(middle).expect("rows have no gaps");
            (low, high) = if at.0 + behind < time.0 { (middle, high) } else { (low, middle - 1) };
        }
        low
    }

    /// The number of the cursor's row, if that row is in this history.
    fn locate(&self, rows: &impl Stamps, cursor: &Cursor) -> Result<u64> {
        const UNKNOWN: &str = "this cursor may be from a history that was lost, and where the two part is unknown; \
                               read again from the start";
        let mut own = self.branches();
        if self.tip.writer != incarnation() {
            own.push((incarnation(), self.tip.last));
        }
        let Place { number, stamp: Stamp(at, behind), branches } = match *cursor {
            Cursor::Text(ref text) if text.contains(SOURCE_START) && !text.contains(&source()) => {
                bail!("{FOREIGN}")
            }
            Cursor::Text(ref text) => Place::parse(text).ok_or("this cursor is not the `next` of a page")?,
            Cursor::Number(number) => {
                // A history that wrote no row before its backup has left no branch.
                let is_only_history = own.len() == 1 && !vatkeep_sdk::kernel_may_have_lost_state();
                ensure!(number == 0 || is_only_history && number <= self.tip.last, "{UNKNOWN}");
                return Ok(number);
            }
        };
        let common = branches.iter().zip(&own).take_while(|(theirs, ours)| theirs == ours).count();
        let end = |branches: &[Branch]| branches.get(common).map_or(number, |&(_, start)| start);
        let shared = number.min(end(&branches)).min(end(&own));
        // A disk that is rolled back underneath its kernel keeps its mark. The rows that it then writes are younger.
        // So is the row that a clock was set back from, but the cursor has that row's time.
        let differs =
            |Stamp(own, _)| if shared == number { own != at } else { own > at && own.0 - at.0 != behind };
        let replaced = self.stamp_of(rows, shared).filter(|stamp| at != Time(0) && differs(*stamp));
        ensure!(shared <= self.tip.last, "{UNKNOWN}");
        let shared = match replaced {
            None => shared,
            // A clock that was set back explains that too, so only the rows that are no younger count as shared.
            Some(Stamp(own, _)) if shared < number && own.0 <= at.0.saturating_add(behind) => {
                let older = self.before(rows, Time(at.0.saturating_add(1))).min(shared);
                ensure!(self.stamp_of(rows, older).is_none_or(|Stamp(own, _)| own <= at), "{UNKNOWN}");
                older
            }
            Some(_) => bail!("{UNKNOWN}"),
        };
        if shared == number {
            return Ok(number);
        }
        ensure!(vatkeep_sdk::kernel_may_have_lost_state(), "{FOREIGN}");
        let message = format!(
            "this cursor is from a history that was lost in a restore; the two part after number {shared}"
        );
        let parted = Parted { last_shared: shared, resume: self.cursor(rows, shared) };
        Err(Error::new(message).with_data(&parted))
    }

    /// The row after which a page begins. With no cursor, the page begins at the oldest row that is kept.
    pub fn start(&self, rows: &impl Stamps, after: Option<&Cursor>) -> Result<u64> {
        let Some(after) = after else { return Ok(self.tip.pruned) };
        let number = self.locate(rows, after)?;
        ensure!(number >= self.tip.pruned, "everything up to number {} has been pruned", self.tip.pruned);
        Ok(number)
    }

    /// `following` has the rows after `start`. `show` adds what it wants of one, and returns whether there is room for more. `next` is always set, so a
    /// back office can keep it and ask again later.
    pub fn page_of<R, Shown>(
        &self,
        rows: &impl Stamps,
        mut following: impl Iterator<Item = R>,
        start: u64,
        limit: Option<usize>,
        mut show: impl FnMut(u64, R, &mut Vec<Shown>) -> bool,
    ) -> Page<Shown, Cursor> {
        let (mut shown, mut last) = (Vec::new(), start);
        for number in (start + 1..=self.tip.last).take(page_rows(limit)) {
            last = number;
            if !show(number, following.next().expect("rows have no gaps"), &mut shown) || is_spent() {
                break;
            }
        }
        Page { rows: shown, next: Some(self.cursor(rows, last)), more: Some(last < self.tip.last) }
    }

    /// It has gone through the rows after the range's start, up to its end.
    pub fn packed(&self, rows: &impl Stamps, range: std::ops::Range<u64>, packed: Vec<u8>) -> Packed {
        let (count, next) = (range.end - range.start, self.cursor(rows, range.end));
        Packed { rows: packed.into(), count, next, more: range.end < self.tip.last }
    }

    /// What to wait for, if no row comes after `start` yet.
    pub fn news(&mut self, start: u64) -> Option<Promise<()>> {
        if start < self.tip.last {
            return None;
        }
        self.news.take_if(|(promise, _)| promise.settled().is_some());
        Some(self.news.get_or_insert_with(Promise::open).0)
    }

    /// Every row up to this one is gone. Its stamp is kept in `rows`.
    pub fn note_pruned<R: Row>(&mut self, rows: &mut Map<u64, R>, number: u64, stamp: Stamp) {
        self.tip.pruned = number;
        rows.insert(&LAST_PRUNED, &R::only(stamp));
    }
}

/// Waits for [`Feed::news`]. However that ends, the follower gets a page, which may be empty.
pub(crate) async fn wait_for(news: Option<Promise<()>>) {
    if let Some(news) = news {
        _ = timeout(LONGEST_WAIT, news).await;
    }
}

/// For a follower of a restored party that has yet to hear what was revoked. An error would end its loop.
pub(crate) async fn nothing_yet<Row>(after: Cursor) -> Result<Page<Row, Cursor>> {
    sleep(Duration::from_millis(250)).await;
    Ok(Page { rows: Vec::new(), next: Some(after), more: Some(true) })
}
