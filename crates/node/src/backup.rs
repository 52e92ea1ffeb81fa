//! Backup files. One holds the kernel's secrets, so it is encrypted; it appears whole or not at all.

mod keys;

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Write},
    os::fd::AsRawFd,
    path::Path,
    sync::Arc,
    time::Duration,
};

use age::pq::Recipient;
use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, open};
use tempfile::NamedTempFile;
use tokio::sync::mpsc;
use vatkeep_api::{
    Code, Error,
    admin::{AdminAnswer, AdminRequest, Socket},
};
use vatkeep_kernel::admin::{Answer, Command, Mode::Fenced};
use vatkeep_store::{Disk, Options, PacedFile, RealDisk, Store};

pub(crate) use self::keys::recipient;
use crate::{
    Dir, History, Key, PublicKey,
    admin::send_part,
    boot, files,
    shared::{Shared, lock},
};

const PART_BYTES: usize = 256 << 10;
const FENCED: &str =
    "this store is fenced, so it lacks confirmed work; back up the newer one, or copy this one's files";
pub(crate) const UNSAVED_KEY: &str = "no backup is made until the new key is saved, since only that will open it; at each \
                                      copy that has a new key.pem, keep it off the machine, and run \
                                      `vatkeep key saved $(vatkeep governor show SAVED.pem)` with the file that you kept";
const COPY_PATIENCE: Duration = Duration::from_secs(5);

/// A key that is about to replace the present one opens it too. No earlier one does. So none is made while one of
/// those may be all that was kept off the machine.
fn own_recipients(
    dir: &Dir,
    key: &Key,
    own_keys: &[PublicKey],
    history: Option<&History>,
) -> Result<Vec<Recipient>> {
    ensure!(!history.is_some_and(History::has_unsaved_key), UNSAVED_KEY);
    present_recipients(dir, key, own_keys, history)
}

fn present_recipients(
    dir: &Dir,
    key: &Key,
    own_keys: &[PublicKey],
    history: Option<&History>,
) -> Result<Vec<Recipient>> {
    let mut copies = dir.recipients_of_copies()?;
    copies.retain(|(key, ..)| own_keys.contains(key) && !history.is_some_and(|it| it.is_replaced(*key)));
    let copies = copies.into_iter().map(|(_, recipient, _)| recipient);
    Ok(dir.next_key().ok().flatten().iter().chain([key]).map(keys::recipient).chain(copies).collect())
}

/// Backs up a kernel that is not running. This is also how the last of three copies is brought back: restore its
/// backup, and start it with two empty copies.
pub fn backup_stopped(dir: &Dir, to: &Path) -> Result<()> {
    let (config, _stopped) = (dir.config()?, dir.lock()?);
    let disk = Arc::new(RealDisk::open(dir.store_path())?);
    ensure!(
        !crate::moving::is_granted(dir)?,
        "this store has been moved elsewhere; back the kernel up there"
    );
    // A store that cannot boot, or a roster with a mistake in it, must not prevent a backup.
    let store = Store::open(disk.clone(), Options::for_tools())?;
    if let Ok(Ok(Some(mode))) =
        boot::unless_unreadable(|| boot::stored_kernel(&config, &store).map(|it| Some(it?.status().mode)))
    {
        ensure!(!matches!(mode, Fenced { .. }), FENCED);
    }
    drop(store);
    let history = History::read_to_replace(dir, &config);
    let own_keys = history.as_ref().and_then(|it| Some(it.in_force().member(config.id)?.keys.clone()));
    let keys = own_recipients(dir, &dir.key()?, &own_keys.unwrap_or_default(), history.as_ref())?;
    write_backup(to, |file| {
        keys::seal(&keys, file, |to| Store::backup_stopped(disk, Options::for_tools(), to))
    })
}

struct Parts(mpsc::Sender<Vec<u8>>);

impl Write for Parts {
    fn write(&mut self, part: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(part.into()).map(|()| part.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Shared {
    pub fn backup_recipient(&self) -> String {
        keys::recipient(&self.members().key).to_string()
    }

    pub fn save_recipient(self: &Arc<Self>, copy: u64, key: PublicKey, recipient: String) {
        static SAVING: std::sync::Mutex<()> = std::sync::Mutex::new(());
        let shared = self.clone();
        self.side.spawn_blocking(move || {
            let _one_at_a_time = lock(&SAVING);
            let is_latest = shared.outlets.keys.borrow().get(&copy) == Some(&key);
            if is_latest && let Ok(recipient) = recipient.parse() {
                let noted = shared.dir.note_recipient(copy, &shared.other_copies(), key, recipient);
                noted.unwrap_or_else(|error| tracing::warn!("{error:#}"));
            }
        });
    }

    /// Seals a secret as it would a backup, unless this kernel has only ever had one key. This blocks.
    pub fn seal_for_later_keys(&self, key: &Key, own_keys: &[PublicKey], secret: &[u8]) -> Option<Vec<u8>> {
        let history = self.roster.history();
        let recipients = present_recipients(&self.dir, key, own_keys, Some(&history));
        let (recipients, mut sealed) =
            (recipients.unwrap_or_else(|_| vec![keys::recipient(key)]), Vec::new());
        let has_earlier_key =
            history.has_changed_key() || !self.dir.earlier_identities().is_ok_and(|it| it.is_empty());
        has_earlier_key.then(|| {
            keys::seal(&recipients, &mut sealed, |to| Ok(to.write_all(secret).map(|()| 0)?))
                .expect("a vector takes all");
            sealed
        })
    }

    /// This blocks.
    pub fn back_up(self: &Arc<Self>, to: impl Write) -> Result<()> {
        let store = lock(&self.figures).store.clone().context("this copy is not running the kernel")?;
        let members = self.members();
        let own_keys = members.roster().member(self.config.id).map_or(&[][..], |own| &own.keys);
        let mut recipients = own_recipients(&self.dir, &members.key, own_keys, Some(&self.roster.history()))?;
        // Copies share a key until it is rotated. One of 0.6 tells of its own only when asked.
        if own_keys.len() > 1 {
            for copy in self.other_copies() {
                let asking = self.clone().ask_copy(copy, AdminRequest::BackupRecipient, COPY_PATIENCE);
                if let Some(AdminAnswer::Line(text)) = self.side.block_on(asking) {
                    recipients.extend(text.parse());
                }
            }
        }
        let show = |progress| lock(&self.figures).backup = progress;
        let made = keys::seal(&recipients, to, |to| store.backup_with(to, |progress| show(Some(progress))));
        show(None);
        made
    }

    pub async fn send_backup(
        self: &Arc<Self>,
        by: &str,
        socket: &mut impl Socket,
    ) -> io::Result<Result<AdminAnswer, Error>> {
        // A backup does not pass the gate. A status does, so no other copy had been elected when this began.
        match self.console().command(by, Command::Status).await {
            Err(error) => return Ok(Err(Error::refused(error.code, error.message))),
            Ok(Answer::Status(status)) if matches!(status.mode, Fenced { .. }) => {
                return Ok(Err(Error::refused(Code::AdminRefused, FENCED)));
            }
            Ok(_) => {}
        }
        self.note(by, "take a backup").await;
        let (shared, (sender, mut parts)) = (self.clone(), mpsc::channel(2));
        let copying = self
            .side
            .spawn_blocking(move || shared.back_up(BufWriter::with_capacity(PART_BYTES, Parts(sender))));
        while let Some(part) = parts.recv().await {
            send_part(socket, &AdminAnswer::Output(part)).await?;
            tokio::task::yield_now().await;
        }
        let failure = |error| Error::refused(Code::AdminRefused, format!("{error:#}"));
        Ok(copying.await?.map(|()| AdminAnswer::DONE).map_err(failure))
    }
}

/// Makes a new file, which has a name only once it is whole.
pub fn write_backup(to: &Path, fill: impl FnOnce(BufWriter<PacedFile>) -> Result<()>) -> Result<()> {
    ensure!(!to.exists(), "{} already exists", to.display());
    let write = || -> Result<()> {
        let fill = |file: &File| -> Result<()> {
            fill(BufWriter::new(PacedFile::new(file.try_clone()?)))?;
            Ok(file.sync_all()?)
        };
        // A file with no name goes with a process that is killed. Not every file system has them.
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        if let Ok(file) = open(files::parent(to), flags, Mode::RUSR | Mode::WUSR).map(File::from) {
            fill(&file)?;
            linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, to, AtFlags::SYMLINK_FOLLOW)?;
        } else {
            let file = NamedTempFile::new_in(files::parent(to))?;
            fill(file.as_file())?;
            file.persist_noclobber(to)?;
        }
        files::sync_parent(to)
    };
    write().with_context(|| format!("cannot back up to {}", to.display()))
}

/// Fills a stopped kernel's empty store from a backup. At its next start the kernel answers no one until its peers
/// have confirmed that nothing happened after the backup, unless [`Dir::new_incarnation`] is called first.
pub fn restore(dir: &Dir, backup: &Path) -> Result<()> {
    let from = File::open(backup).with_context(|| format!("cannot read {}", backup.display()))?;
    let from = dir.open_backup(BufReader::new(from), None)?;
    restore_with(dir, |disk, options| Ok(Store::restore(disk, options, from)?))
}

/// Like [`restore`], from whatever `fill` reads.
pub fn restore_with(dir: &Dir, fill: impl FnOnce(Arc<dyn Disk>, Options) -> Result<()>) -> Result<()> {
    let (config, _stopped) = (dir.config()?, dir.lock()?);
    let disk = Arc::new(RealDisk::open(dir.store_path())?);
    // Ending the backup's incarnation is a separate decision. Nor may a restore that is cut short leave an empty store that starts.
    dir.cancel_new_incarnation()?;
    fill(disk.clone(), Options::for_tools())?;
    let usable = boot::check(&config, &Store::open(disk.clone(), Options::for_tools())?);
    let usable = usable.with_context(|| format!("cannot restore that into {}", dir.store_path().display()));
    usable.or_else(|error| Store::erase(&*disk).map_err(Into::into).and(Err(error)))
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write};

    #[test]
    fn a_backup_that_is_under_way_has_no_file_for_a_crash_to_leave() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let to = dir.path().join("backup");
        super::write_backup(&to, |mut file| {
            file.write_all(b"whole").and_then(|()| file.flush())?;
            assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
            Ok(())
        })
        .unwrap();
        assert_eq!(fs::read(to).unwrap(), b"whole");
    }
}
