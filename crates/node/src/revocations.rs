//! `urls.revoked`: what must be known of URLs after a restore. It is outside the store, so no restore takes it back.
//!
//! The leader sends each line to the followers in reach. Each copy also reads what the others have added, and so gets those that it missed.

mod coverage;
mod meeting;
mod recall;
mod sealing;
#[cfg(test)]
mod seeded;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write},
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tokio::{
    task::{AbortHandle, JoinSet},
    time::sleep,
};
use vatkeep_api::{
    admin::{AdminAnswer, AdminRequest},
    operators::Pass,
};
use vatkeep_kernel::{
    Closing, Kernel, ReferenceId, UrlNews,
    admin::{Answer, Command, Paging, UrlId},
};

pub(crate) use self::coverage::list_id;
use self::coverage::{Coverage, whole_list_id};
pub(crate) use self::recall::{Deeds, Memory};
use crate::{
    Dir,
    admin::lists::Era,
    files,
    mailbox::KernelInput,
    shared::{Condition, Shared, lock},
};

pub(crate) const FILE: &str = "urls.revoked";
/// While it is there, no [`Line::Listed`] counts. It is empty, so that it fits on a full disk.
const UNLISTED: &str = "urls.unlisted";
const ASK_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_millis(500);
/// About the most that is read at once.
const PART_BYTES: usize = 8 << 20;

/// Each is true by itself, so they may be merged in any order. One that a crash has torn is no JSON.
///
/// Earlier releases read these too. They pass over a new kind of line or a new field, and any other change loses the line.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Revoked(Vec<UrlId>),
    /// See [`vatkeep_kernel::admin::ENDED`].
    Ended(Vec<UrlId>),
    Shown(String, Vec<UrlId>),
    /// See [`vatkeep_kernel::admin::ENDED_SOURCES`].
    EndedSources(Vec<UrlId>),
    /// See [`vatkeep_kernel::admin::KEPT`].
    Kept(Vec<UrlId>),
    Pinned(Vec<UrlId>),
    /// In hex. See [`Kernel::recall_deeds`].
    Deed(String),
    /// The same, [sealed again](sealing) under the key with this number.
    Sealed(u64, String),
    /// In hex, sealed as a backup is.
    Key(u64, String),
    /// See [`Kernel::recall_doubts_of_sketches`].
    Doubt(u64),
    /// An operator's key, and which change to it lowered its role.
    Lowered(String, u32),
    /// See [`vatkeep_kernel::admin::SETTLED`].
    Settled(String, u32),
    Shared(String, ReferenceId),
    Closing(Closing),
    /// The history that a boot went on from: see [`Kernel::branches`].
    Follows {
        boot: u64,
        ends: Vec<(u64, u64)>,
    },
    /// All the URLs at these places that still worked, or whose keys did, at some time after that boot.
    Live {
        boot: u64,
        places: Range<u64>,
        urls: BTreeSet<UrlId>,
    },
    /// The file accounts for each revocation before this boot, which lists its own. A boot of 0.6 does not.
    Listed(u64),
    /// This boot of a restored store could not read the file of every other copy.
    Unheard(u64),
    /// The store has since been told of what they all list.
    Heard(u64),
    /// Once it had read them, this boot lacked only the lists of these.
    Lacked(u64, Vec<u64>),
    /// This boot confirms nothing that the file with this ID lacks. A restored store `settles` the boots whose lists it
    /// could not read, by suspending its URLs.
    Led {
        boot: u64,
        list: Option<String>,
        settles: Vec<u64>,
        /// The store's boot before this one. An early 0.8 does not say.
        previous: Option<u64>,
    },
    /// The IDs of the files of this boot's copies, as far as it has asked. Its highest `turn` counts.
    Beside {
        boot: u64,
        turn: u64,
        lists: BTreeMap<u64, Option<String>>,
    },
    /// This boot has served. These had ended when it began, as had its previous one, and all that had before that.
    After {
        boot: u64,
        ended: BTreeSet<u64>,
    },
    /// These boots may have confirmed what their file could not take.
    Holed(Vec<u64>),
    /// A process of one of several copies keeps the file with this ID. An early 0.8 has this in place of [`Line::Beside`].
    KeptBy {
        process: u64,
        list: String,
    },
}

#[derive(Default)]
pub(crate) struct Revocations {
    unsaved: Mutex<Vec<u8>>,
    saving: tokio::sync::Mutex<()>,
    /// How many writes have been asked for, and how many of those are durable, or else [`UNLISTED`] is.
    asked: AtomicU64,
    saved: AtomicU64,
    /// How much of each other copy's file has been merged.
    offsets: Mutex<HashMap<u64, (Era, usize)>>,
    /// See [`UrlNews::wants_deeds`].
    is_offer_due: AtomicBool,
    census: Mutex<Option<AbortHandle>>,
    /// The running kernel's earlier boots.
    history: Mutex<Vec<u64>>,
    seal: Mutex<Option<sealing::Seal>>,
}

impl Revocations {
    /// A number for all the lines so far, for [`Self::has_saved`].
    pub fn asked(&self) -> u64 {
        self.asked.load(SeqCst)
    }

    pub fn has_saved(&self, asked: u64) -> bool {
        self.saved.load(SeqCst) >= asked
    }
}

fn encode(lines: impl IntoIterator<Item = Line>) -> String {
    lines.into_iter().map(|line| format!("\n{}", serde_json::json!(line))).collect()
}

/// Each with the offset of its end. It stops where the file ends now: after one that is added meanwhile, the newline
/// between the two would be counted twice.
fn read(dir: &Dir, mut offset: usize) -> Result<impl Iterator<Item = io::Result<(Vec<u8>, usize)>>> {
    let path = dir.path().join(FILE);
    let mut file = files::exists(&path)?.then(|| File::open(&path)).transpose()?;
    let Some(rest) = length(dir).checked_sub(offset) else { bail!("{FILE} has been replaced") };
    file.as_mut().map(|file| file.seek(SeekFrom::Start(offset as u64))).transpose()?;
    Ok(file.into_iter().flat_map(move |file| BufReader::new(file.take(rest as u64)).split(b'\n')).map(
        move |line| {
            let line = line?;
            offset += line.len() + 1;
            Ok((line, offset - 1))
        },
    ))
}

fn length(dir: &Dir) -> usize {
    dir.path().join(FILE).metadata().map_or(0, |it| it.len() as usize)
}

fn for_each(dir: &Dir, mut take: impl FnMut(Line)) -> Result<()> {
    for line in read(dir, 0)? {
        serde_json::from_slice(&line?.0).into_iter().for_each(&mut take);
    }
    Ok(())
}

/// The next part of the file, up to the end of a whole line. What is torn is blanked.
fn part(dir: &Dir, offset: usize) -> Result<String> {
    let mut text = String::new();
    for line in read(dir, offset)? {
        let (line, end) = line?;
        if serde_json::from_slice::<Line>(&line).is_ok() {
            text += &"\n".repeat(end - line.len() - offset - text.len());
            text += str::from_utf8(&line)?;
        }
        if text.len() > PART_BYTES {
            break;
        }
    }
    Ok(text)
}

fn append(dir: &Dir, lines: &[u8]) -> Result<()> {
    let path = dir.path().join(FILE);
    let mut file = File::options().append(true).create(true).open(&path)?;
    file.write_all(lines).and_then(|()| file.sync_all())?;
    files::sync_parent(&path)
}

fn merge(dir: &Dir, text: &str) -> Result<()> {
    static MERGING: Mutex<()> = Mutex::new(());
    let _one_at_a_time = lock(&MERGING);
    let lines = || text.split('\n').map(str::as_bytes).filter(|line| !line.is_empty());
    let mut lacking = BTreeSet::from_iter(lines());
    // Most have lately come from the leader.
    for offset in [length(dir).saturating_sub(PART_BYTES), 0] {
        if !lacking.is_empty() {
            read(dir, offset)?.try_for_each(|line| line.map(|(line, _)| _ = lacking.remove(&line[..])))?;
        }
    }
    let new = Vec::from_iter(lines().filter(|line| lacking.remove(line)).flat_map(|line| [b"\n", line]));
    if new.is_empty() { Ok(()) } else { append(dir, &new.concat()) }
}

/// Says in the file what [`UNLISTED`] says, but of the boot that is running, whose lines have all been written.
fn list_holes(dir: &Dir, running: u64) -> Result<()> {
    if !files::exists(&dir.path().join(UNLISTED))? {
        return Ok(());
    }
    let mut boots = Coverage::read(dir)?.boots_listed_in(&list_id(dir)?);
    boots.retain(|boot| *boot != running);
    append(dir, encode([Line::Holed(boots)]).as_bytes())
}

fn name_list(dir: &Dir) -> Result<()> {
    let process = u64::from_le_bytes(crate::key::random());
    append(dir, encode([Line::KeptBy { process, list: list_id(dir)? }]).as_bytes())
}

impl Dir {
    pub(crate) fn list_lower_role(&self, pass: &Pass) -> Result<()> {
        append(self, encode([Line::Lowered(pass.key.clone(), pass.changes)]).as_bytes())
    }

    /// From now on the kernel may confirm what this directory's list does not have.
    pub(crate) fn mark_unlisted(&self) -> Result<()> {
        files::write_file(&self.path().join(UNLISTED), b"", 0o644)
    }

    pub fn pass_on_revocations(&self, to: &Self) -> Result<()> {
        let mut offset = 0;
        while let Some(text) = Some(part(self, offset)?).filter(|text| !text.is_empty()) {
            merge(to, &text)?;
            offset += text.len();
        }
        Ok(())
    }
}

impl Shared {
    /// At this copy, before their record is written, and at each follower that is in reach.
    pub fn spread_revocations(self: &Arc<Self>, news: UrlNews) {
        let UrlNews {
            revoked,
            ended,
            shown,
            ended_sources,
            kept,
            pinned,
            deeds,
            doubts,
            wants_deeds,
            settled,
            shared,
            closings,
        } = news;
        if wants_deeds && !self.office.revocations.is_offer_due.swap(true, SeqCst) {
            self.side.spawn(self.clone().offer_deeds());
        }
        let any = |urls: Vec<UrlId>| Some(urls).filter(|urls| !urls.is_empty());
        self.spread(
            shown
                .into_iter()
                .map(|(to, urls)| Line::Shown(to, urls))
                .chain(any(pinned).map(Line::Pinned))
                .chain(self.lines_of_deeds(deeds))
                .chain(doubts.into_iter().map(Line::Doubt))
                .chain(any(revoked).map(Line::Revoked))
                .chain(any(ended).map(Line::Ended))
                .chain(any(kept).map(Line::Kept))
                .chain(any(ended_sources).map(Line::EndedSources))
                .chain(shared.into_iter().map(|(by, reference)| Line::Shared(by, reference)))
                .chain(closings.into_iter().map(Line::Closing))
                .chain(settled.into_iter().map(|(key, changes)| Line::Settled(key, changes))),
        );
    }

    fn spread(self: &Arc<Self>, lines: impl IntoIterator<Item = Line>) {
        let lines = encode(lines);
        if !lines.is_empty() {
            let copies = lock(&self.figures).copies.upgrade();
            copies.inspect(|copies| copies.send_errand(lines.clone().into()));
            self.save_revocations(lines.as_bytes());
        }
    }

    /// Those that come during one sync share the next.
    pub fn save_revocations(self: &Arc<Self>, lines: &[u8]) {
        let (shared, unsaved) = (self.clone(), &mut *lock(&self.office.revocations.unsaved));
        unsaved.extend(lines);
        self.office.revocations.asked.fetch_add(1, SeqCst);
        if unsaved.len() == lines.len() {
            self.side.spawn(shared.write_revocations());
        }
    }

    /// While it cannot, [`UNLISTED`] stands for the lines, so that a full disk does not stop the kernel.
    async fn write_revocations(self: Arc<Self>) {
        let revocations = &self.office.revocations;
        let _turn = revocations.saving.lock().await;
        let mut lines = Vec::new();
        // An earlier turn may have taken them, as it tried again.
        while !lines.is_empty() || !lock(&revocations.unsaved).is_empty() {
            let asked = {
                let unsaved = &mut *lock(&revocations.unsaved);
                lines.append(unsaved);
                revocations.asked()
            };
            let all = lines.clone();
            let (mailbox, mut written) = (self.mailbox.clone(), Ok(()));
            // The log waits for this, so a leader whose disk hangs here must count as stuck.
            let write = move |dir: &Dir| {
                mailbox.while_reading(|| written = append(dir, &all));
                written
            };
            let written = self.with_dir(write).await;
            if written.is_ok() || self.with_dir(Dir::mark_unlisted).await.is_ok() {
                revocations.saved.store(asked, SeqCst);
                self.mailbox.tell(KernelInput::Listed);
            }
            let Err(error) = written else { return self.alarm(Condition::Revocations, None) };
            let text =
                format!("cannot write {FILE}, so a restore would suspend every URL: {}", error.root_cause());
            self.alarm(Condition::Revocations, Some(text));
            sleep(RETRY_EVERY).await;
        }
    }

    async fn with_dir<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Dir) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let dir = self.dir.clone();
        self.side.spawn_blocking(move || job(&dir)).await?
    }

    pub async fn revocations_from(&self, offset: usize) -> Result<String> {
        self.with_dir(move |dir| part(dir, offset)).await
    }

    pub async fn revocations_id(&self) -> Result<String> {
        self.with_dir(whole_list_id).await
    }

    /// Gives that copy's number, once all of its file has been merged.
    pub async fn fetch_revocations(self: Arc<Self>, copy: u64) -> Option<u64> {
        let era = self.office.stamps.era(copy);
        // After any failure it begins again, since that copy may have another disk and no way to send a notice.
        let merged = lock(&self.office.revocations.offsets).remove(&copy);
        let mut offset = merged.filter(|(its, _)| *its == era).map_or(0, |(_, offset)| offset);
        loop {
            let answer = self.clone().ask_copy(copy, AdminRequest::Revocations(offset), ASK_PATIENCE).await;
            let AdminAnswer::Line(text) = answer? else { return None };
            let is_last = text.len() <= PART_BYTES;
            offset += text.len();
            self.with_dir(move |dir| merge(dir, &text)).await.ok()?;
            if is_last {
                lock(&self.office.revocations.offsets).insert(copy, (era, offset));
                return Some(copy);
            }
        }
    }

    /// Gives those that were read to the end.
    async fn fetch_from_each(self: &Arc<Self>, copies: Vec<u64>) -> Vec<u64> {
        let fetches = JoinSet::from_iter(copies.into_iter().map(|copy| self.clone().fetch_revocations(copy)));
        fetches.join_all().await.into_iter().flatten().collect()
    }

    /// Once in each process of one of several copies.
    pub async fn name_revocations(&self) -> Result<()> {
        self.with_dir(name_list).await
    }

    /// Call it at each boot. If the last one listed no revocations, what is left of the URLs tells which they were.
    /// `settles` is what [`Self::recall_revocations`] gave, if the store was restored.
    pub fn list_earlier_revocations(self: &Arc<Self>, kernel: &Kernel, settles: Vec<u64>) {
        let (shared, (boot, ends)) = (self.clone(), kernel.branches());
        let history = Vec::from_iter(ends.iter().map(|&(its, _)| its));
        let (list, previous) = (list_id(&self.dir).ok(), history.last().copied());
        let lists = self.unmet_copies(list.clone());
        self.spread([
            Line::Led { boot, list, settles, previous },
            Line::Beside { boot, turn: 0, lists: lists.clone() },
        ]);
        // Each boot's own lines have all that it needs.
        lock(&self.office.revocations.seal).take();
        *lock(&self.office.revocations.history) = history.clone();
        let (first, second) = (shared.clone(), shared.clone());
        let census = async move {
            while !shared.is_serving() || shared.take_census(boot, ends.clone()).await.is_err() {
                sleep(RETRY_EVERY).await;
            }
            while shared.is_serving() && shared.hear_the_other_copies(boot, &ends).await.is_err() {
                sleep(RETRY_EVERY).await;
            }
        };
        let all = async move {
            tokio::join!(first.list_ended(boot, history), second.meet_copies(boot, lists), census)
        };
        lock(&self.office.revocations.census)
            .replace(self.side.spawn(all).abort_handle())
            .inspect(AbortHandle::abort);
    }

    async fn take_census(self: &Arc<Self>, boot: u64, ends: Vec<(u64, u64)>) -> Result<()> {
        let save = |line| self.with_dir(|dir| merge(dir, &encode([line])));
        let mut unlisted = ends.last().map(|&(last, _)| last);
        let look = move |dir: &Dir| {
            for_each(dir, |line| {
                _ = unlisted.take_if(|last| matches!(line, Line::Listed(it) if it == *last))
            })?;
            Ok(unlisted.is_some() || files::exists(&dir.path().join(UNLISTED))?)
        };
        if self.with_dir(look).await? {
            save(Line::Follows { boot, ends }).await?;
            let mut next = Some(0);
            while let Some(from) = next {
                let (console, paging) = (self.console(), Paging { from, limit: 1000 });
                let Answer::Urls(page) = console.command("the kernel", Command::Urls { paging }).await?
                else {
                    unreachable!("asked for URLs")
                };
                let Answer::KeyedUrls(keyed) =
                    console.command("the kernel", Command::KeyedUrls { paging }).await?
                else {
                    unreachable!("asked for keyed URLs")
                };
                next = page.next.into_iter().chain(keyed.next).min();
                let (places, mut urls) = (from..next.unwrap_or(u64::MAX), BTreeSet::from_iter(keyed.rows));
                for url in page.rows {
                    if url.kind != "revoked" {
                        urls.insert(url.id);
                    } else {
                        urls.remove(&url.id);
                    }
                }
                urls.retain(|id| places.contains(&id.place()));
                let line = encode([Line::Live { boot, places, urls }]);
                self.with_dir(move |dir| append(dir, line.as_bytes())).await?;
            }
            let _none_is_failing = self.office.revocations.saving.lock().await;
            self.with_dir(move |dir| list_holes(dir, boot)).await?;
            // If it stays, the next boot only takes another census.
            drop(tokio::fs::remove_file(self.dir.path().join(UNLISTED)).await);
        }
        save(Line::Listed(boot)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_is_added_during_a_reading_moves_no_offset_past_the_end() {
        let home = tempfile::tempdir().unwrap();
        let dir = Dir::new(home.path());
        let add = |boot| append(&dir, encode([Line::Listed(boot)]).as_bytes()).unwrap();
        add(1);
        let mut lines = read(&dir, 0).unwrap().map(Result::unwrap);
        let (_, first_end) = lines.find(|(line, _)| !line.is_empty()).unwrap();
        add(2);
        let end = lines.last().map_or(first_end, |(_, end)| end);
        assert_eq!(end + part(&dir, end).unwrap().len(), length(&dir));
    }
}
