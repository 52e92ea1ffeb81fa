//! The admin socket's protocol: one request, then one answer, any number of times.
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
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminAnswer {
    Kernel(Answer),
    Node(NodeAnswer),
    Failed { code: Code, effect: Effect, message: String },
}

impl From<Error> for AdminAnswer {
    fn from(Error { code, effect, message, .. }: Error) -> Self {
        Self::Failed { code, effect, message }
    }
}

fn invalid(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}

fn check_length(length: usize) -> io::Result<()> {
    if length > MAX_FRAME_BYTES {
        return Err(invalid(format!(
            "an admin frame of {length} bytes is over the limit of {MAX_FRAME_BYTES}"
        )));
    }
    Ok(())
}

pub async fn write_frame(to: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![VERSION, 0, 0, 0, 0];
    ciborium::into_writer(message, &mut frame).map_err(|error| invalid(error.to_string()))?;
    let length = frame.len() - 5;
    check_length(length)?;
    frame[1..5].copy_from_slice(&(length as u32).to_be_bytes());
    to.write_all(&frame).await
}

/// Fails with [`ErrorKind::InvalidData`] if the frame cannot be understood.
pub async fn read_frame<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let version = from.read_u8().await?;
    if version != VERSION {
        return Err(invalid(format!(
            "the other side speaks admin protocol {version}, and this one {VERSION}"
        )));
    }
    let length = from.read_u32().await? as usize;
    check_length(length)?;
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
