//! A kernel's directory, which only its owner can enter.
//!
//! ```text
//! kernel.toml       the [`Config`]
//! roster.toml       the [`Roster`], unless the config names another file
//! roster.history    the roster's [`History`]; `roster.lock` guards it
//! roster.charter    the signed statements of its network, if that has governors
//! roster.moved      its last change of address, until a member has heard of it
//! roster.editing    locked by each command that is [`Editing`](crate::Editing)
//! roster.restored   while a store that may be old boots, since the keys that it admits are in doubt
//! key.pem           the private key
//! key.next.pem      the key that will replace it, during a rotation
//! backup.keys       opens the backups from before each rotation
//! backup.recipients seals backups for the other copies' keys
//! operators.toml    the operators' [`Passes`](crate::Passes)
//! urls.revoked      the URLs that no restore may revive or unpin; `urls.unlisted` says that it may lack a line
//! *.unrecorded      actions that wait for the kernel's record
//! archive.key       encrypts the archive; `archive.credentials` opens its bucket
//! archive.end       the last piece that was sent there; `archive.unset` says that no archive is wanted any more
//! archive.behind    since when the archive lacks work, while that is over 2 s
//! store/            the log and checkpoints
//! cache/            compiled modules; safe to delete
//! new-incarnation   if present, the next start begins an incarnation and then removes it; with copies, it names the one to end
//!                   and it says whether it was asked for on a store that holds something
//! one-copy          if present, its operator has accepted a single copy on a network that spans machines
//! first-run         if present, an empty store is expected; the first start removes it
//! incarnation       the last incarnation that any copy has run, so that the next is later even if the clock has gone back
//! admin.sock        the operator's socket
//! ```

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use vatkeep_store::{Options, RealDisk, Store};
use vatkeep_wire::Incarnation;

use crate::{Config, History, Key, PublicKey, Roster, boot, files};

/// Ends a request for a new incarnation that an empty store does not satisfy.
const NEEDS_STORE: &str = "on its store\n";

#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Dir(PathBuf);

/// No kernel runs in the directory while this is held, other than its holder's.
pub struct DirLock {
    directory: File,
}

impl Drop for DirLock {
    /// Closing is not enough: a child that another thread is starting shares the file until it has begun.
    fn drop(&mut self) {
        let _ = self.directory.unlock();
    }
}

impl Dir {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Makes a directory whose first run begins an incarnation, unless a store has been put there by then. The
    /// roster is the caller's to write, at [`Dir::roster_path`].
    pub fn init(path: impl Into<PathBuf>, config: &Config, key: &Key) -> Result<Self> {
        let dir = Self::new(path);
        config.check()?;
        if files::exists(&dir.config_path())? {
            bail!("{} already holds a kernel", dir.0.display());
        }
        if let Some(part) = dir.part_of_a_kernel()? {
            bail!(
                "{} already holds a kernel's {part}; put its kernel.toml back, or use another directory",
                dir.0.display()
            );
        }
        let made = DirBuilder::new().recursive(true).mode(0o700).create(dir.store_path());
        made.with_context(|| format!("cannot make {}", dir.0.display()))?;
        key.save(&dir.key_path())?;
        files::write_file(&dir.first_run_path(), b"", 0o600)?;
        config.save(&dir.config_path())?;
        Ok(dir)
    }

    /// Something that cannot be made again, if the directory has any.
    fn part_of_a_kernel(&self) -> Result<Option<&'static str>> {
        for part in ["key.pem", "key.next.pem", "roster.toml", "roster.history", "store/state", "store/rows"]
        {
            if files::exists(&self.0.join(part))? {
                return Ok(Some(part));
            }
        }
        Ok(None)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn config_path(&self) -> PathBuf {
        self.0.join("kernel.toml")
    }

    pub fn roster_path(&self, config: &Config) -> PathBuf {
        self.0.join(&config.roster)
    }

    pub(crate) fn roster_restored_path(&self) -> PathBuf {
        self.0.join("roster.restored")
    }

    pub(crate) fn roster_history_path(&self) -> PathBuf {
        self.0.join("roster.history")
    }

    pub(crate) fn editing_path(&self) -> PathBuf {
        self.0.join("roster.editing")
    }

    pub fn key_path(&self) -> PathBuf {
        self.0.join("key.pem")
    }

    pub fn next_key_path(&self) -> PathBuf {
        self.0.join("key.next.pem")
    }

    pub fn store_path(&self) -> PathBuf {
        self.0.join("store")
    }

    pub fn admin_socket(&self) -> PathBuf {
        self.0.join("admin.sock")
    }

    fn marker_path(&self) -> PathBuf {
        self.0.join("new-incarnation")
    }

    fn first_run_path(&self) -> PathBuf {
        self.0.join("first-run")
    }

    fn incarnation_path(&self) -> PathBuf {
        self.0.join("incarnation")
    }

    pub fn config(&self) -> Result<Config> {
        if !files::exists(&self.config_path())? {
            match self.part_of_a_kernel()? {
                Some(part) => bail!("{} holds a kernel's {part}, but not its kernel.toml", self.0.display()),
                None => bail!("{} holds no kernel; make one with `vatkeep init`", self.0.display()),
            }
        }
        Config::load(&self.config_path())
    }

    /// The file, with every change that this copy knows of.
    pub fn roster(&self) -> Result<Roster> {
        Ok(History::read(self, &self.config()?)?.in_force())
    }

    pub fn key(&self) -> Result<Key> {
        Key::load(&self.key_path())
    }

    pub fn lock(&self) -> Result<DirLock> {
        let directory = File::open(&self.0).with_context(|| format!("cannot open {}", self.0.display()))?;
        match directory.try_lock() {
            Ok(()) => Ok(DirLock { directory }),
            Err(TryLockError::WouldBlock) => {
                bail!(
                    "the store in {} is already open: another process is running this kernel",
                    self.0.display()
                )
            }
            Err(TryLockError::Error(error)) => {
                Err(error).context(format!("cannot lock {}", self.0.display()))
            }
        }
    }

    /// During a rotation. A switch that was cut short may have left the present key in that file too.
    pub fn next_key(&self) -> Result<Option<Key>> {
        let (path, present) = (self.next_key_path(), self.key()?.public());
        let next = files::exists(&path)?.then(|| Key::load(&path)).transpose()?;
        Ok(next.filter(|next| next.public() != present))
    }

    /// The first step of a rotation: makes the next key, unless there is one, for every roster to list.
    pub fn prepare_key(&self) -> Result<PublicKey> {
        if self.next_key()?.is_none() {
            Key::generate().save(&self.next_key_path())?;
        }
        Ok(Key::load(&self.next_key_path())?.public())
    }

    /// The second step: the next key becomes the key, which a running kernel uses from its next reload.
    pub fn switch_key(&self) -> Result<PublicKey> {
        let key = self.next_key()?.context("no next key has been prepared")?;
        let next = key.public();
        if !self.roster()?.member(self.config()?.id).is_some_and(|member| member.keys.contains(&next)) {
            bail!("the roster does not list {next} for this kernel; add it to every member's roster first");
        }
        self.pass_on_backup_keys(self)?;
        key.save(&self.key_path())?;
        fs::remove_file(self.next_key_path())?;
        files::sync_parent(&self.next_key_path())?;
        Ok(next)
    }

    /// The operator's explicit step: the next start begins an incarnation, on what the store holds.
    pub fn new_incarnation(&self) -> Result<()> {
        let (config, _stopped) = (self.config()?, self.lock()?);
        let store = Store::open(Arc::new(RealDisk::open(self.store_path())?), Options::for_tools())?;
        let mut text = String::new();
        // Another copy may begin it, and die before it has told this one.
        if config.copies.is_some() {
            let stored =
                boot::unless_unreadable(|| boot::stored_incarnation(&config, &store))??.unwrap_or_default();
            text = format!("{}\n", stored.max(self.last_incarnation()?));
        }
        if !store.is_empty() {
            text += NEEDS_STORE;
        }
        files::write_file(&self.marker_path(), text.as_bytes(), 0o600)
    }

    pub fn may_have_run(&self) -> Result<bool> {
        Ok(!files::exists(&self.first_run_path())?)
    }

    /// Whether the next start may begin an incarnation.
    pub fn has_pending_incarnation(&self) -> Result<bool> {
        Ok(files::exists(&self.marker_path())? || files::exists(&self.first_run_path())?)
    }

    /// Whether it may begin one with no vats.
    pub(crate) fn may_start_empty(&self) -> Result<bool> {
        match files::exists(&self.marker_path())? {
            true => Ok(!files::read_text(&self.marker_path())?.ends_with(NEEDS_STORE)),
            false => files::exists(&self.first_run_path()),
        }
    }

    /// If an operator has asked for a new incarnation, the latest that is to be ended.
    pub(crate) fn incarnation_to_end(&self) -> Result<Option<Incarnation>> {
        read_incarnation(&self.marker_path(), Incarnation(u64::MAX))
    }

    pub fn last_incarnation(&self) -> Result<Incarnation> {
        Ok(read_incarnation(&self.incarnation_path(), Incarnation(0))?.unwrap_or_default())
    }

    /// Call this once a boot as this incarnation is durable, and before anyone hears of it: with the marker left
    /// behind, the next start would end it.
    pub(crate) fn note_incarnation(&self, incarnation: Incarnation) -> Result<()> {
        if incarnation > self.last_incarnation()? {
            files::write_file(&self.incarnation_path(), format!("{incarnation}\n").as_bytes(), 0o600)?;
        }
        self.cancel_new_incarnation()
    }

    /// From now on an empty store is refused. A directory made for a copy that joins a running kernel needs this.
    pub fn cancel_new_incarnation(&self) -> Result<()> {
        for marker in [self.marker_path(), self.first_run_path()] {
            // A read-only file system refuses to remove even what is not there.
            if files::exists(&marker)? {
                fs::remove_file(&marker).with_context(|| format!("cannot remove {}", marker.display()))?;
                files::sync_parent(&marker)?;
            }
        }
        Ok(())
    }
}

fn read_incarnation(path: &Path, if_blank: Incarnation) -> Result<Option<Incarnation>> {
    let read = || match files::read_text(path)?.trim_end_matches(NEEDS_STORE).trim() {
        "" => Ok(if_blank),
        text => text.parse().map(Incarnation).with_context(|| format!("{} is damaged", path.display())),
    };
    files::exists(path)?.then(read).transpose()
}
