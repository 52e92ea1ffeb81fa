//! A note, in the kernel's directory, of the last piece that it sent. An archive that has lost its newest
//! objects looks just like one that never had them, so only something outside it can tell.

use std::{
    fmt, fs,
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{Archive, StreamId, Time, bucket::Fault, layout::Name};

#[derive(Serialize, Deserialize)]
pub(crate) struct End {
    pub stream: StreamId,
    pub number: u64,
    pub incarnation: u64,
    pub index: u64,
    pub age: u64,
}

/// Why the archive may lack its newest objects.
pub(crate) enum Doubt {
    Lost(Fault),
    /// There is no note of this archive.
    Unknown,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Lost(fault) => write!(f, "it has lost its end, since {fault}"),
            Self::Unknown => {
                write!(f, "it may have lost its newest objects, since no archive.end here names its last")
            }
        }
    }
}

/// Saves a [`crate::Report::end`]. It is not synced, which would slow the store. One that is old or lost only claims less.
pub fn save_end(path: &Path, note: &[u8]) {
    let file = fs::File::options().write(true).create(true).truncate(false).open(path);
    if let Err(error) = file.and_then(|file| file.write_all_at(note, 0)) {
        tracing::debug!("cannot write {}: {error}", path.display());
    }
}

impl Archive {
    /// Has that file say which piece was sent last, and requires the piece.
    pub fn noting_its_end_in(mut self, path: PathBuf) -> Self {
        self.end_path = Some(path.into());
        self
    }

    /// Returns the note.
    pub(crate) fn note_end(&self, end: &End) -> Vec<u8> {
        let note = postcard::to_stdvec(&(self.label.random, end)).expect("numbers have an encoding");
        self.end_path.iter().for_each(|path| save_end(path, &note));
        note
    }

    /// With its archive's [`crate::layout::Label::random`].
    pub(crate) fn noted_end(&self) -> Result<Option<(u64, End)>> {
        let Some(path) = &self.end_path else { return Ok(None) };
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(postcard::from_bytes(&bytes).ok())
    }

    /// `None` if the noted piece is there, or some stream has made up for it.
    pub(crate) fn doubt_of_end(&self) -> Result<Option<Doubt>> {
        let noted = self.noted_end()?.filter(|(label, _)| *label == self.label.random);
        let Some((_, end)) = noted else { return Ok(Some(Doubt::Unknown)) };
        let name = Name::Log(end.stream, end.number);
        if self.written_at(name)?.is_some() || end.age < self.horizon()?.age {
            return Ok(None);
        }
        let reaches = self.of_each(self.streams()?, |archive, stream| {
            let start = archive.start(stream)?.ok();
            let last = archive.search(stream, Time::LATEST)?.found;
            Ok(start.zip(last).map(|(start, (_, head))| (start.incarnation, head.last().index)))
        })?;
        let is_made_up = reaches.into_iter().flatten().any(|reach| reach >= (end.incarnation, end.index));
        Ok((!is_made_up).then_some(Doubt::Lost(Fault::Missing(name))))
    }
}
