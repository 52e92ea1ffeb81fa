//! A planned move of a single copy's store, which waits for no member, and which its vats do not take for a restore.
//!
//! Of all the copies of a store's files, at most one is its *original*: the one that is not [`Store::is_copied`]. A move hands
//! that on. The target makes a *claim*, which names its last record and is good for those very files, once. The source *grants* it
//! only if it is the original and has the same last record, and first becomes a mere copy. So a store that is copied twice has one
//! heir, and any other copy of it, the source included, is a backup.

use std::{fs, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use vatkeep_store::{Disk, Options, RealDisk, Store};

use crate::{Dir, DirLock, boot, files, random};

/// Each is in the store's directory, so that it goes aside with a store that is replaced.
const CLAIMED: &str = "move-claimed";
const GRANTED: &str = "move-granted";
const FINISHED: &str = "move-finished";

const DIGITS: usize = 24;
const CHECK_DIGITS: usize = 8;

/// The store of a stopped kernel, at either end of a move.
pub struct Moving {
    dir: Dir,
    store: Store,
    last_record: String,
    files: u128,
    _stopped: DirLock,
}

impl Moving {
    pub fn open(dir: &Dir) -> Result<Self> {
        let (config, stopped) = (dir.config()?, dir.lock().context("stop the kernel first")?);
        ensure!(config.copies.is_none(), "a kernel with three copies moves by replacing one copy at a time");
        let disk = Arc::new(RealDisk::open(dir.store_path())?);
        let store = Store::open(disk.clone(), Options::for_tools())?;
        let kernel = boot::unless_unreadable(|| boot::stored_kernel(&config, &store))??;
        let origin = kernel.context("the store is empty")?.booted_from();
        let last_record = digest(&format!("{} {origin:032x}", config.id), DIGITS);
        Ok(Self { dir: dir.clone(), store, last_record, files: disk.identity()?.present, _stopped: stopped })
    }

    /// At the target. Until the move is finished it gives the same claim, unless the files are copied again.
    pub fn claim(&self) -> Result<String> {
        ensure!(self.store.is_copied(), "this store is the original; make the claim at its copy");
        if note(&self.dir, CLAIMED)?.is_none() {
            self.write(CLAIMED, &format!("{:032x}", u128::from_le_bytes(random())))?;
        }
        self.open_claim()
    }

    /// At the source. It may be repeated with the same claim.
    pub fn grant(&self, claim: &str) -> Result<String> {
        let claim = claim.trim();
        let body = claim.rsplit_once('-').map_or("", |(body, _)| body);
        ensure!(claim == checked(body), "that is not a whole claim, as `vatkeep move claim` prints it");
        ensure!(
            body.starts_with(&format!("claim-{}-", self.last_record)),
            "the target's store does not end where this one does. With this kernel stopped, copy it again, and make a new claim"
        );
        if self.store.is_copied() {
            match note(&self.dir, GRANTED)? {
                Some(granted) => {
                    ensure!(granted == claim, "this store has already been granted to another claim")
                }
                None => bail!("this store is a copy or a backup, and only the original can grant a move"),
            }
        } else {
            self.dir.mark_unlisted()?;
            self.write(GRANTED, claim)?;
            self.store.set_copied(true)?;
        }
        Ok(grant_of(claim))
    }

    /// At the target.
    pub fn finish(&self, grant: &str) -> Result<()> {
        ensure!(
            grant.trim() == grant_of(&self.open_claim()?),
            "that is not the grant of this store's claim, or the store has been copied since it made the claim"
        );
        // `init` may have made the directory.
        self.dir.cancel_new_incarnation()?;
        remove(&self.dir, GRANTED)?;
        self.store.set_copied(false)?;
        let [claimed, finished] = [CLAIMED, FINISHED].map(|name| self.dir.store_path().join(name));
        fs::rename(claimed, &finished)?;
        files::sync_parent(&finished)
    }

    /// At either end. Returns whether the store is left a backup.
    pub fn cancel(&self) -> Result<bool> {
        ensure!(check_none_is_open(&self.dir).is_err(), "this store has no part in a move");
        remove(&self.dir, CLAIMED)?;
        remove(&self.dir, GRANTED)?;
        Ok(self.store.is_copied())
    }

    fn open_claim(&self) -> Result<String> {
        let nonce = note(&self.dir, CLAIMED)?.context("this store has no open claim")?;
        let target = digest(&format!("{nonce} {}", self.files), DIGITS);
        Ok(checked(&format!("claim-{}-{target}", self.last_record)))
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        files::write_file(&self.dir.store_path().join(name), text.as_bytes(), 0o600)
    }
}

/// Neither end of a move may run by mistake, as a backup would.
pub(crate) fn check_none_is_open(dir: &Dir) -> Result<()> {
    ensure!(
        note(dir, CLAIMED)?.is_none(),
        "this store is the target of a move. Run `vatkeep move finish` with the source's grant, or `vatkeep move cancel`"
    );
    ensure!(
        !is_granted(dir)?,
        "this store has been moved elsewhere. If its target is lost, `vatkeep move cancel` lets it start as a backup"
    );
    Ok(())
}

pub(crate) fn is_granted(dir: &Dir) -> Result<bool> {
    Ok(note(dir, GRANTED)?.is_some())
}

/// Differs after each move that brings the store here.
pub(crate) fn last_move(dir: &Dir) -> Result<String> {
    Ok(note(dir, FINISHED)?.unwrap_or_default())
}

fn note(dir: &Dir, name: &str) -> Result<Option<String>> {
    let path = dir.store_path().join(name);
    files::exists(&path)?.then(|| files::read_text(&path)).transpose()
}

fn remove(dir: &Dir, name: &str) -> Result<()> {
    let path = dir.store_path().join(name);
    if files::exists(&path)? {
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    files::sync_parent(&path)
}

fn digest(text: &str, digits: usize) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..digits].to_owned()
}

/// A claim that was mistyped must not use up the only grant.
fn checked(body: &str) -> String {
    format!("{body}-{}", digest(body, CHECK_DIGITS))
}

/// It guards against mistakes only. Whoever has the store has all of its secrets.
fn grant_of(claim: &str) -> String {
    format!("grant-{}", digest(claim, DIGITS))
}
