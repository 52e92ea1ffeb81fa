//! The protocol of the admin socket and the admin port: one request, then one answer, any number of times.
//!
//! A frame is a version byte, a big-endian 32-bit length and that many bytes of CBOR. CBOR names its fields, so a
//! newer `vatkeep` program can still drive an older running node with the commands that both know.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use vatkeep_abi::Effect;
use vatkeep_requests::admin::{Answer, Command};

use crate::{
    Code, Error,
    node::{NodeAnswer, NodeCommand},
    operators::{Invocation, Pass, SentFile},
};

const VERSION: u8 = 1;
pub const MAX_FRAME_BYTES: usize = 256 << 20;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminRequest {
    Kernel(Command),
    Node(NodeCommand),
    /// [`NodeAnswer::Done`] if a call sent to this copy would be run, as at `/health/ready`.
    Ready,
    /// [`AdminAnswer::Line`]: one request of the [stream](crate::stream) form, made in the operator's name.
    Line(String),
    /// [`NodeAnswer::Done`], after which this connection leads to the copy that runs the kernel.
    ToLeader,
    /// [`NodeAnswer::Done`], once no other connection has the turn. This one has it until it closes.
    TakeTurn,
    /// [`NodeAnswer::Done`]: has this recorded, now or once some copy leads.
    Note(String),
    /// [`AdminAnswer::Output`] for each part of a backup's file, and then [`NodeAnswer::Done`].
    Backup,
    /// [`AdminAnswer::Line`]: the public key of the backups that this copy can open.
    BackupRecipient,
    /// [`AdminAnswer::Signed`]: the head of the record of actions.
    SignRecord,
    /// [`AdminAnswer::Signed`]: a settlement's outcome, as a vat's root gives it.
    Prove {
        vat: String,
        id: String,
        payer: Option<String>,
    },
    /// [`AdminAnswer::Operators`], once these changes have been taken in.
    Operators(Vec<Pass>),
    /// [`AdminAnswer::Output`] or [`AdminAnswer::Advice`] for each line that it prints, and then [`AdminAnswer::Exited`].
    Run(Invocation),
    /// [`AdminAnswer::Line`]: a part of this copy's `urls.revoked`, from this byte on.
    Revocations(usize),
    /// [`AdminAnswer::Line`]: what tells that file from any copy of it. It is refused if the file may lack a line.
    RevocationsId,
    /// [`AdminAnswer::Line`]: the latest format of store that this copy's program reads. One of 0.7 does not say.
    StoreFormat,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminAnswer {
    Kernel(Answer),
    Node(NodeAnswer),
    Line(String),
    Signed(String),
    Operators {
        all: Vec<Pass>,
        /// Why the list would not outlast the loss of a copy, if it would not.
        shortfall: Option<String>,
    },
    Output(#[serde(with = "serde_bytes")] Vec<u8>),
    Advice(#[serde(with = "serde_bytes")] Vec<u8>),
    Exited {
        code: u8,
        /// Those that it made or changed in its folder.
        files: Vec<SentFile>,
    },
    Failed {
        code: Code,
        effect: Effect,
        message: String,
    },
}

/// Whatever carries frames.
pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

impl AdminAnswer {
    pub const DONE: Self = Self::Node(NodeAnswer::Done);

    pub fn unless_failed(self) -> Result<Self, Error> {
        match self {
            Self::Failed { code, effect, message } => Err(Error::new(code, effect, message)),
            answer => Ok(answer),
        }
    }
}

impl From<Error> for AdminAnswer {
    fn from(Error { code, effect, message, .. }: Error) -> Self {
        Self::Failed { code, effect, message }
    }
}

fn invalid(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}

fn check_length(length: usize, limit: usize) -> io::Result<()> {
    if length > limit {
        return Err(invalid(format!("an admin frame of {length} bytes is over the limit of {limit}")));
    }
    Ok(())
}

pub async fn write_frame(to: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![VERSION, 0, 0, 0, 0];
    ciborium::into_writer(message, &mut frame).map_err(|error| invalid(error.to_string()))?;
    let length = frame.len() - 5;
    check_length(length, MAX_FRAME_BYTES)?;
    frame[1..5].copy_from_slice(&(length as u32).to_be_bytes());
    to.write_all(&frame).await?;
    to.flush().await
}

/// Fails with [`ErrorKind::InvalidData`] if the frame cannot be understood.
pub async fn read_frame<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    read_frame_within(from, MAX_FRAME_BYTES).await
}

pub async fn read_frame_within<T: DeserializeOwned>(
    from: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<T> {
    let version = from.read_u8().await?;
    if version != VERSION {
        return Err(invalid(format!(
            "the other side speaks admin protocol {version}, and this one {VERSION}"
        )));
    }
    let length = from.read_u32().await? as usize;
    check_length(length, limit)?;
    let mut frame = vec![0; length];
    from.read_exact(&mut frame).await?;
    ciborium::from_reader(&frame[..])
        .map_err(|error| invalid(format!("an admin frame is malformed, or from another version: {error}")))
}

/// A name for a Unix socket that fits the system's limit of about 100 bytes, however deep its directory is.
pub struct SocketName {
    pub path: PathBuf,
    _directory: Option<File>,
}

impl SocketName {
    pub fn of(path: &Path) -> io::Result<Self> {
        match (path.parent(), path.file_name()) {
            (Some(parent), Some(name)) if cfg!(target_os = "linux") && path.as_os_str().len() > 100 => {
                let directory = File::open(parent)?;
                let path = Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string()).join(name);
                Ok(Self { path, _directory: Some(directory) })
            }
            _ => Ok(Self { path: path.to_owned(), _directory: None }),
        }
    }
}
