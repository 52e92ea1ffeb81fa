//! `urls.revoked`: the IDs of the pinned URLs that have been revoked. It is outside the store, so no restore takes it back.

use std::{fs::File, io::Write, sync::Arc};

use anyhow::Result;
use vatkeep_kernel::{Kernel, admin::UrlId};

use crate::{
    Dir, files,
    shared::{Shared, lock},
};

const FILE: &str = "urls.revoked";

/// Call it at a boot, before any request.
pub(crate) fn recall(dir: &Dir, kernel: &mut Kernel) -> Result<()> {
    let path = dir.path().join(FILE);
    let text = if files::exists(&path)? { files::read_text(&path)? } else { String::new() };
    // A crash may have torn a line.
    text.split_whitespace().filter_map(|id| id.parse().ok()).for_each(|id| kernel.recall_revocation(id));
    Ok(())
}

impl Shared {
    /// At this copy, and at each follower that is in reach, beside the sync of their record.
    pub fn spread_revocations(self: &Arc<Self>, ids: Vec<UrlId>) {
        if !ids.is_empty() {
            let lines: String = ids.iter().map(|id| format!("\n{id}")).collect();
            let copies = lock(&self.figures).copies.upgrade();
            copies.inspect(|copies| copies.send_errand(lines.clone().into()));
            self.save_revocations(lines.into());
        }
    }

    pub fn save_revocations(self: &Arc<Self>, lines: bytes::Bytes) {
        let (shared, path) = (self.clone(), self.dir.path().join(FILE));
        let save = move || {
            let mut file = File::options().append(true).create(true).open(&path)?;
            file.write_all(&lines).and_then(|()| file.sync_all())?;
            files::sync_parent(&path)
        };
        self.side.spawn_blocking(move || {
            if let Err(error) = save() {
                lock(&shared.alarms)
                    .raise(format!("cannot write {FILE}, so a restore may revive a URL: {error:#}"));
            }
        });
    }
}
