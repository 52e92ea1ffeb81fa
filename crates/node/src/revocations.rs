//! `urls.revoked`: the IDs of the pinned URLs that have been revoked. It is outside the store, so no restore takes it back.
//!
//! The leader sends each to the followers in reach. Each copy also reads what the others have added, and so gets those that it missed.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::Write,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use tokio::time::sleep;
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_kernel::{
    Kernel,
    admin::{Answer, Command, Paging, UrlId},
};

use crate::{
    Dir, files,
    relay::Lead,
    shared::{Shared, lock},
};

const FILE: &str = "urls.revoked";
/// A line that says that the file has those in the record of actions, which is all that 0.6 kept.
const HAS_EARLIER: &str = "has-earlier";
const ASK_EVERY: Duration = Duration::from_secs(5);

fn read(dir: &Dir) -> Result<String> {
    let path = dir.path().join(FILE);
    if files::exists(&path)? { files::read_text(&path) } else { Ok(String::new()) }
}

/// A crash may have torn a line.
fn ids(text: &str) -> impl Iterator<Item = UrlId> {
    text.split_whitespace().flat_map(str::parse)
}

fn lines(ids: impl IntoIterator<Item = UrlId>) -> String {
    ids.into_iter().map(|id| format!("\n{id}")).collect()
}

fn append(dir: &Dir, lines: &[u8]) -> Result<()> {
    let path = dir.path().join(FILE);
    let mut file = File::options().append(true).create(true).open(&path)?;
    file.write_all(lines).and_then(|()| file.sync_all())?;
    files::sync_parent(&path)
}

fn merge(dir: &Dir, text: &str) -> Result<()> {
    let mut lacking = BTreeSet::from_iter(ids(text));
    if !lacking.is_empty() {
        ids(&read(dir)?).for_each(|id| _ = lacking.remove(&id));
    }
    if lacking.is_empty() { Ok(()) } else { append(dir, lines(lacking).as_bytes()) }
}

/// Call it at a boot, before any request.
pub(crate) fn recall(dir: &Dir, kernel: &mut Kernel) -> Result<()> {
    ids(&read(dir)?).for_each(|id| kernel.recall_revocation(id));
    Ok(())
}

impl Dir {
    pub fn pass_on_revocations(&self, to: &Self) -> Result<()> {
        merge(to, &read(self)?)
    }
}

impl Shared {
    /// At this copy, and at each follower that is in reach, beside the sync of their record.
    pub fn spread_revocations(self: &Arc<Self>, ids: Vec<UrlId>) {
        if !ids.is_empty() {
            let lines = lines(ids);
            let copies = lock(&self.figures).copies.upgrade();
            copies.inspect(|copies| copies.send_errand(lines.clone().into()));
            self.save_revocations(lines.into());
        }
    }

    pub fn save_revocations(self: &Arc<Self>, lines: bytes::Bytes) {
        let shared = self.clone();
        self.side.spawn_blocking(move || {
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
        let rest = self.with_dir(read).await?.get(offset..).map(Into::into);
        rest.ok_or_else(|| anyhow::anyhow!("{FILE} has been replaced"))
    }

    pub async fn keep_fetching_revocations(self: Arc<Self>) {
        let mut offsets = HashMap::new();
        loop {
            for copy in self.other_copies() {
                // After any failure it begins again, since that copy may have another disk.
                let offset = offsets.remove(&copy).unwrap_or(0);
                let answer = self.clone().ask_copy(copy, AdminRequest::Revocations(offset), ASK_EVERY).await;
                let Some(AdminAnswer::Line(text)) = answer else { continue };
                let unfinished = text.rsplit('\n').next().filter(|last| last.parse::<UrlId>().is_err());
                let end = offset + text.len() - unfinished.map_or(0, str::len);
                if self.with_dir(move |dir| merge(dir, &text)).await.is_ok() {
                    offsets.insert(copy, end);
                }
            }
            sleep(ASK_EVERY).await;
        }
    }

    pub async fn list_earlier_revocations(self: Arc<Self>) {
        while !self.with_dir(read).await.is_ok_and(|text| text.contains(HAS_EARLIER)) {
            match self.relays.lead() {
                Lead::Here if self.copy_recorded_revocations().await.is_ok() => {}
                Lead::Here => sleep(ASK_EVERY).await,
                lead => self.relays.lead_leaves(lead).await,
            }
        }
    }

    async fn copy_recorded_revocations(self: &Arc<Self>) -> Result<()> {
        let (mut revoked, mut next) = (String::new(), Some(0));
        while let Some(from) = next {
            let page = Command::Actions { paging: Paging { from, limit: 1000 } };
            let Answer::Actions(page) = self.console().command("the kernel", page).await? else {
                unreachable!("asked for actions")
            };
            revoked.extend(page.rows.iter().filter_map(|action| action.what.strip_prefix("revoke")));
            next = page.next;
        }
        self.with_dir(move |dir| {
            merge(dir, &revoked).and_then(|()| append(dir, format!("\n{HAS_EARLIER}").as_bytes()))
        })
        .await
    }
}
