//! Runs a command that needs the kernel's directory, for an operator who is elsewhere.
//!
//! It is this same program, so a command has one implementation, and takes the same locks wherever it was typed. The files that it
//! names are sent with it, and lie in a folder of their own while it runs.

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::{Component, Path, PathBuf},
    process::Stdio,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    process::{Child, Command},
};
use vatkeep_api::{
    admin::{AdminAnswer, MAX_FRAME_BYTES, Socket},
    operators::{Invocation, Role, SentFile},
};

use super::send_part;
use crate::{
    Dir, files,
    shared::{Shared, lock},
};

/// This is the running program even if its file has been replaced.
const PROGRAM: &str = "/proc/self/exe";
const MOST_COMMANDS_EACH: usize = 4;
const MOST_FILES: usize = 10_000;
/// The exit code of a command that may or may not have been done.
const UNFINISHED: u8 = 3;

/// Reads the file or the tree at `path`, if there is one, and names it `name`.
pub fn gather(path: &Path, name: &Path) -> Result<Vec<SentFile>> {
    let (mut found, mut room) = (Vec::new(), MAX_FRAME_BYTES as u64 / 2);
    let mut unread = Vec::from_iter(files::exists(path)?.then(|| (path.to_owned(), name.to_owned())));
    let too_much = || format!("{} holds too much to be sent", path.display());
    while let Some((path, name)) = unread.pop() {
        ensure!(found.len() + unread.len() < MOST_FILES, too_much());
        let bytes = if path.is_dir() {
            for entry in fs::read_dir(&path)? {
                let leaf = entry?.file_name();
                unread.push((path.join(&leaf), name.join(&leaf)));
            }
            None
        } else {
            room = room.checked_sub(path.metadata()?.len()).with_context(too_much)?;
            Some(fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?.into())
        };
        found.push(SentFile { path: name, bytes });
    }
    Ok(found)
}

/// The reverse of [`gather`]. It leaves out whatever is not under `name`.
pub fn scatter(sent: &[SentFile], name: &Path, to: &Path) -> Result<()> {
    for SentFile { path, bytes } in sent {
        let Ok(rest) = path.strip_prefix(name) else { continue };
        ensure!(
            rest.components().all(|part| matches!(part, Component::Normal(_))),
            "a file's name leads elsewhere"
        );
        let path: PathBuf = to.components().chain(rest.components()).collect();
        match bytes {
            Some(bytes) => files::write_file(&path, bytes, 0o600)?,
            None => DirBuilder::new().recursive(true).mode(0o700).create(&path)?,
        }
    }
    Ok(())
}

/// Those of a process that was killed.
pub(super) fn clear_folders(dir: &Dir) {
    for entry in fs::read_dir(dir.path()).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(Invocation::FOLDER_PREFIX) {
            drop(fs::remove_dir_all(entry.path()));
        }
    }
}

/// Clears up, however the command ends.
struct Delegate {
    shared: Arc<Shared>,
    folder: Option<PathBuf>,
    process: Option<u32>,
}

impl Drop for Delegate {
    fn drop(&mut self) {
        self.process.map(|process| lock(&self.shared.office.delegates).remove(&process));
        self.folder.take().map(|folder| self.shared.side.spawn_blocking(|| fs::remove_dir_all(folder)));
    }
}

impl Delegate {
    /// This blocks.
    fn start(&mut self, by: String, invocation: &Invocation) -> Result<Child> {
        let Invocation { command, arguments, files, variables, .. } = invocation;
        let (dir, folder) = (self.shared.dir.path(), invocation.folder());
        // Without files it needs no room on the disk.
        if arguments.iter().any(|argument| argument.contains(&folder)) {
            ensure!(Role::needed_to_run(command) == Role::Admin, "`{command}` takes no files");
            DirBuilder::new()
                .mode(0o700)
                .create(dir.join(&folder))
                .context("cannot keep the command's files")?;
            scatter(files, "".as_ref(), self.folder.insert(dir.join(&folder)))?;
        }
        let mut process = Command::new(PROGRAM);
        process.arg0("vatkeep").args(command.split(' ')).args(arguments).current_dir(dir).kill_on_drop(true);
        process.env("VATKEEP_DIR", ".").env_remove("VATKEEP_REMOTE").env(Invocation::FOLDER_VARIABLE, folder);
        process.envs(variables.iter().filter(|(name, _)| Invocation::VARIABLES.contains(&&**name)).cloned());
        process.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        // Held until the process is listed, so that it is known by its first request.
        let mut delegates = lock(&self.shared.office.delegates);
        let running = delegates.values().filter(|name| **name == by).count();
        ensure!(running < MOST_COMMANDS_EACH, "{by} has {running} commands running here already");
        let child = process.spawn().context("cannot start the command")?;
        self.process = child.id();
        delegates.extend(self.process.zip(Some(by)));
        Ok(child)
    }
}

/// Passes on its output until it ends, and returns its exit code.
async fn follow(mut child: Child, input: &[u8], socket: &mut impl Socket) -> Result<u8> {
    let pipes = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
    let ((mut stdin, stdout), stderr) = pipes.expect("all are piped");
    let (mut output, mut advice) = (BufReader::new(stdout).split(b'\n'), BufReader::new(stderr).split(b'\n'));
    let (mut reader, mut writer) = tokio::io::split(socket);
    let pass_on = async {
        loop {
            let line = tokio::select! {
                biased;
                Ok(Some(line)) = advice.next_segment() => AdminAnswer::Advice(line),
                Ok(Some(line)) = output.next_segment() => AdminAnswer::Output(line),
                else => return child.wait().await,
            };
            send_part(&mut writer, &line).await?;
        }
    };
    tokio::select! {
        (status, _unread) = async { tokio::join!(pass_on, async move { stdin.write_all(input).await }) } => {
            Ok(status?.code().map_or(UNFINISHED, |code| code as u8))
        }
        _ = reader.read_u8() => bail!("the operator has gone"),
    }
}

impl Shared {
    pub(super) async fn delegate(
        self: &Arc<Self>,
        by: &str,
        invocation: Invocation,
        socket: &mut impl Socket,
    ) -> Result<AdminAnswer> {
        let (mut delegate, by) =
            (Delegate { shared: self.clone(), folder: None, process: None }, by.to_owned());
        let start = move || delegate.start(by, &invocation).map(|child| (delegate, invocation, child));
        let (delegate, invocation, child) = self.side.spawn_blocking(start).await??;
        let code = follow(child, &invocation.stdin, socket).await?;
        let folder = delegate.folder.clone();
        let read = move || folder.map_or(Ok(Vec::new()), |folder| gather(&folder, "".as_ref()));
        let mut files = self.side.spawn_blocking(read).await??;
        files.retain(|file| !invocation.files.contains(file));
        Ok(AdminAnswer::Exited { code, files })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_sent_cannot_leave_its_folder() {
        let home = tempfile::tempdir().unwrap();
        let (folder, outside) = (home.path().join("folder"), home.path().join("outside"));
        fs::create_dir(&folder).unwrap();
        for path in ["../outside".into(), outside.clone()] {
            drop(scatter(&[SentFile { path, bytes: Some(vec![1].into()) }], "".as_ref(), &folder));
            assert!(!outside.exists());
        }
    }
}
