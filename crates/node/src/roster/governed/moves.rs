//! `roster.moved`: the digest of this copy's last change of address, until a member has heard of it.
//!
//! A copy that is restored, stopped or cut off may sign it without knowing of earlier ones, which then outnumber it.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use vatkeep_charter::{Charter, Digest};

use crate::{Dir, files, shared::Shared};

fn path(dir: &Dir) -> PathBuf {
    dir.path().join("roster.moved")
}

pub fn remember(dir: &Dir, digest: Digest) -> Result<()> {
    files::write_file(&path(dir), format!("{digest}\n").as_bytes(), 0o644)
}

impl Shared {
    /// This copy has heard all of a member's charter since it had the `earlier` one. Signs its move again if that lost. This blocks.
    pub(super) fn confirm_move(self: &Arc<Self>, earlier: &Charter) -> Option<()> {
        let digest: Digest = std::fs::read_to_string(path(&self.dir)).ok()?.parse().ok()?;
        let charter = earlier.find(digest).and(self.roster.charter())?;
        if let Some(addresses) = charter.overtaken_move(digest) {
            let (key, addresses) = (&self.members().key, Some(addresses.to_vec()));
            let again = charter.revise(self.config.id, key, addresses, [].into(), &[]).ok()?;
            let digest = again.statement.digest();
            self.take_statements(|| None, vec![again]);
            return remember(&self.dir, digest).ok();
        }
        (!self.roster.is_in_doubt()).then(|| std::fs::remove_file(path(&self.dir)).ok())?
    }
}
