//! `urls.revoked`: what must be known of URLs after a restore. It is outside the store, so no restore takes it back.
//!
//! The leader sends each line to the followers in reach. Each copy also reads what the others have added, and so gets those that it missed.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::{self, BufRead, BufReader, Seek, SeekFrom, Write},
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::{task::AbortHandle, time::sleep};
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_kernel::{
    Closing, Kernel, ReferenceId, UrlNews,
    admin::{Answer, Command, Paging, UrlId},
};

use crate::{
    Dir, files,
    shared::{Shared, lock},
};

const FILE: &str = "urls.revoked";
const ASK_EVERY: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_millis(500);
/// About the most that is read at once.
const PART_BYTES: usize = 8 << 20;

/// Each is true by itself, so they may be merged in any order. One that a crash has torn is no JSON.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Revoked(Vec<UrlId>),
    /// See [`vatkeep_kernel::admin::ENDED`].
    Ended(Vec<UrlId>),
    Shown(String, Vec<UrlId>),
    /// See [`vatkeep_kernel::admin::ENDED_SOURCES`].
    EndedSources(Vec<UrlId>),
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
}

#[derive(Default)]
pub(crate) struct Revocations {
    unsaved: Mutex<Vec<u8>>,
    saving: Mutex<()>,
    census: Mutex<Option<AbortHandle>>,
}

fn encode(lines: impl IntoIterator<Item = Line>) -> String {
    lines.into_iter().map(|line| format!("\n{}", serde_json::json!(line))).collect()
}

/// Each with the offset of its end.
fn read(dir: &Dir, mut offset: usize) -> Result<impl Iterator<Item = io::Result<(Vec<u8>, usize)>>> {
    let path = dir.path().join(FILE);
    let mut file = files::exists(&path)?.then(|| File::open(&path)).transpose()?;
    ensure!(offset <= length(dir), "{FILE} has been replaced");
    file.as_mut().map(|file| file.seek(SeekFrom::Start(offset as u64))).transpose()?;
    Ok(file.into_iter().flat_map(|file| BufReader::new(file).split(b'\n')).map(move |line| {
        let line = line?;
        offset += line.len() + 1;
        Ok((line, offset - 1))
    }))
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

/// Call it at a boot, before any request.
pub(crate) fn recall(dir: &Dir, kernel: &mut Kernel) -> Result<()> {
    let (point, mut later) = (kernel.branches().1.pop(), BTreeSet::new());
    for_each(dir, |line| {
        if let (Line::Follows { boot, ends }, Some((branch, position))) = (line, point)
            && ends.iter().any(|&(its, end)| its == branch && position <= end)
        {
            later.insert(boot);
        }
    })?;
    let (mut shown, mut shared, mut sources) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for_each(dir, |line| match line {
        Line::Revoked(urls) => urls.into_iter().for_each(|id| kernel.recall_revocation(id)),
        Line::Ended(urls) => urls.into_iter().for_each(|id| kernel.recall_end(id)),
        Line::Shown(to, urls) if shown.insert((to.clone(), urls.clone())) => kernel.recall_showing(to, urls),
        Line::Live { boot, places, urls } if later.contains(&boot) => kernel.recall_live_urls(places, &urls),
        Line::EndedSources(urls) => sources.extend(urls),
        Line::Shared(by, reference) if shared.insert((by.clone(), reference)) => {
            kernel.recall_sharing(by, reference)
        }
        Line::Closing(closing) => kernel.recall_closing(closing),
        _ => {}
    })?;
    kernel.recall_ended_sources(&sources);
    Ok(())
}

impl Dir {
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
    /// At this copy, and at each follower that is in reach, beside the sync of their record.
    pub fn spread_revocations(self: &Arc<Self>, news: UrlNews) {
        let UrlNews { revoked, ended, shown, ended_sources, shared, closings } = news;
        let sources = Some(ended_sources).filter(|urls| !urls.is_empty()).map(Line::EndedSources);
        let shared = shared.into_iter().map(|(by, reference)| Line::Shared(by, reference));
        let references = shared.chain(closings.into_iter().map(Line::Closing));
        let revoked = Some(revoked).filter(|urls| !urls.is_empty()).map(Line::Revoked);
        let ended = Some(ended).filter(|urls| !urls.is_empty()).map(Line::Ended);
        self.spread(
            shown
                .into_iter()
                .map(|(to, urls)| Line::Shown(to, urls))
                .chain(revoked)
                .chain(ended)
                .chain(sources)
                .chain(references),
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
        if unsaved.len() > lines.len() {
            return;
        }
        self.side.spawn_blocking(move || {
            let _turn = lock(&shared.office.revocations.saving);
            let lines = std::mem::take(&mut *lock(&shared.office.revocations.unsaved));
            if let Err(error) = append(&shared.dir, &lines) {
                lock(&shared.alarms)
                    .raise(format!("cannot write {FILE}, so a restore may revive a URL: {error:#}"));
            }
        });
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

    pub async fn keep_fetching_revocations(self: Arc<Self>) {
        let mut offsets = HashMap::new();
        loop {
            for copy in self.other_copies() {
                // After any failure it begins again, since that copy may have another disk.
                let offset = offsets.remove(&copy).unwrap_or(0);
                let answer = self.clone().ask_copy(copy, AdminRequest::Revocations(offset), ASK_EVERY).await;
                let Some(AdminAnswer::Line(text)) = answer else { continue };
                let end = offset + text.len();
                if self.with_dir(move |dir| merge(dir, &text)).await.is_ok() {
                    offsets.insert(copy, end);
                }
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// Call it at each boot. If the last one listed no revocations, what is left of the URLs tells which they were.
    pub fn list_earlier_revocations(self: &Arc<Self>, kernel: &Kernel) {
        let (shared, (boot, ends)) = (self.clone(), kernel.branches());
        let census = self.side.spawn(async move {
            while !shared.is_serving() || shared.take_census(boot, ends.clone()).await.is_err() {
                sleep(RETRY_EVERY).await;
            }
        });
        lock(&self.office.revocations.census).replace(census.abort_handle()).inspect(AbortHandle::abort);
    }

    async fn take_census(self: &Arc<Self>, boot: u64, ends: Vec<(u64, u64)>) -> Result<()> {
        let save = |line| self.with_dir(|dir| merge(dir, &encode([line])));
        let mut unlisted = ends.last().map(|&(last, _)| last);
        let look = move |dir: &Dir| {
            for_each(dir, |line| {
                _ = unlisted.take_if(|last| matches!(line, Line::Listed(it) if it == *last))
            })?;
            Ok(unlisted.is_some())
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
                    if url.local.is_some() {
                        urls.insert(url.id);
                    } else {
                        urls.remove(&url.id);
                    }
                }
                urls.retain(|id| places.contains(&id.place()));
                let line = encode([Line::Live { boot, places, urls }]);
                self.with_dir(move |dir| append(dir, line.as_bytes())).await?;
            }
        }
        save(Line::Listed(boot)).await
    }
}
