//! The bytes of a connection. Each direction is [`PREFACE`], then frames; a frame is its length as four
//! little-endian bytes, then the postcard encoding of a [`Frame`].
//!
//! The decoder accepts the bytes split anywhere, and checks a frame's length before it keeps any of it.

use serde::{Deserialize, Serialize};
use vatkeep_wire::{Ack, Batch, Contest, Hello, KernelId, Retirement, record};

/// `vatkp\n`, then the version of the framing as two little-endian bytes. It is the same for every version of the protocol.
pub const PREFACE: [u8; 8] = *b"vatkp\n\x01\x00";

/// No frame is longer than this, a batch's entries aside.
pub(crate) const OVERHEAD_BYTES: usize = 512;
const LENGTH_BYTES: usize = 4;

/// Orders one process's greetings, so that one which was overtaken cannot replace a working connection.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Serial {
    /// Random for each start of the sender.
    pub boot: u64,
    pub number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub hello: Hello,
    pub serial: Serial,
    /// The first credit, and what the receiver of this greeting may keep while it is idle.
    pub window_bytes: u64,
}

impl Greeting {
    /// A probe that offers no window is from a store that runs, and merely has no use for a link. Other probes are from stores
    /// that are fenced or unconfirmed, or from 0.7 and earlier.
    pub fn only_asks(&self) -> bool {
        self.hello.probe && self.window_bytes == 0
    }
}

/// Credit is counted in bytes of [`Batch::entries`], from the start of the connection.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Once each way, before anything but heartbeats and a goodbye. The dialler greets first; the other side
    /// answers if it keeps the connection.
    Greeting(Greeting),
    /// Must fit in the credit. `backlog` is how many more entries the sender has ready.
    Batch {
        batch: Batch,
        backlog: u64,
    },
    Ack(Ack),
    /// The receiver of this frame may spend up to `limit`. A lower limit than the last changes nothing.
    Credit {
        limit: u64,
    },
    /// The sender's next batch needs this limit.
    Need {
        limit: u64,
    },
    /// The sender is idle, and spends this much credit on nothing so that other peers can have it.
    Forfeit {
        bytes: u64,
    },
    /// Asks for any frame in return.
    Ping,
    Pong,
    /// The last frame. The reason is for operators.
    Goodbye(String),
    /// Frames are numbered by their places, and this one is no longer sent.
    Vacant(Never),
    /// Asks for an `Echo` of the sender's clock, to time the round trip.
    Timed {
        at_us: u64,
    },
    Echo {
        at_us: u64,
    },
    /// The last frame, in place of a greeting or a goodbye.
    Retired(Retirement),
    /// Just before a copied store's greeting: if a link follows, make none with another store until one has won at `arbiter`.
    Reserve {
        arbiter: KernelId,
    },
    /// Just after the greeting: a link has followed.
    Reserved,
    /// No link will follow, since another store of the receiver's kernel has reserved the sender.
    Contested(Contest),
    /// The sender has won that contest, or began it and has given no mark.
    Release {
        contest: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Never {}

impl Frame {
    pub fn encode(&self, to: &mut Vec<u8>) {
        let start = to.len();
        if let Self::Batch { batch, .. } = self {
            to.reserve(batch.entries.len() + OVERHEAD_BYTES);
        }
        to.extend([0; LENGTH_BYTES]);
        record::append(to, self);
        let length = u32::try_from(to.len() - start - LENGTH_BYTES).expect("batches are a few MiB at most");
        to[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }
}

/// The peer's fault. The connection closes, and the outbox and tables stay as they are.
#[derive(Clone, Copy, PartialEq, Eq, Debug, thiserror::Error)]
pub enum Violation {
    #[error("it does not speak Vatkeep's protocol")]
    Preface,
    #[error("its preface gives protocol version {0}, which this kernel cannot read")]
    Version(u16),
    #[error("it sent a malformed frame")]
    Malformed,
    #[error("it sent more than its credit or the largest frame allows")]
    Overdrawn,
    #[error("it sent a frame out of turn")]
    OutOfTurn,
}

#[derive(Debug, Default)]
pub struct Decoder {
    past_preface: bool,
    /// The start of a frame that has not all arrived.
    partial: Vec<u8>,
}

impl Decoder {
    /// Takes bytes from `input` up to the end of the next frame; `None` once it has taken them all. A batch may
    /// hold up to `entry_bytes`.
    pub fn next(&mut self, input: &mut &[u8], entry_bytes: u64) -> Result<Option<Frame>, Violation> {
        if !self.past_preface {
            if !self.fill(input, PREFACE.len()) {
                return Ok(None);
            }
            check_preface(&self.partial)?;
            self.partial.clear();
            self.past_preface = true;
        }
        if self.partial.is_empty()
            && let Some(end) = frame_end(input, entry_bytes)?
            && let Some(whole) = input.split_off(..end)
        {
            return decode(whole).map(Some);
        }
        self.fill(input, LENGTH_BYTES);
        match frame_end(&self.partial, entry_bytes)? {
            Some(end) if self.fill(input, end) => decode(&std::mem::take(&mut self.partial)).map(Some),
            _ => Ok(None),
        }
    }

    pub(crate) fn is_mid_frame(&self) -> bool {
        !self.partial.is_empty()
    }

    /// Whether `partial` has reached `length`.
    fn fill(&mut self, input: &mut &[u8], length: usize) -> bool {
        let missing = length.saturating_sub(self.partial.len());
        let (taken, rest) = input.split_at(missing.min(input.len()));
        if !taken.is_empty() {
            self.partial.reserve_exact(missing);
            self.partial.extend_from_slice(taken);
        }
        *input = rest;
        self.partial.len() >= length
    }
}

fn check_preface(bytes: &[u8]) -> Result<(), Violation> {
    match bytes.strip_prefix(&PREFACE[..6]) {
        Some(version) if version == &PREFACE[6..] => Ok(()),
        Some(&[low, high]) => Err(Violation::Version(u16::from_le_bytes([low, high]))),
        _ => Err(Violation::Preface),
    }
}

fn frame_end(bytes: &[u8], entry_bytes: u64) -> Result<Option<usize>, Violation> {
    let Some(length) = bytes.first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > entry_bytes.min(Batch::MAX_BYTES as u64) as usize + OVERHEAD_BYTES {
        return Err(Violation::Overdrawn);
    }
    Ok(Some(LENGTH_BYTES + length))
}

fn decode(frame: &[u8]) -> Result<Frame, Violation> {
    match postcard::take_from_bytes(&frame[LENGTH_BYTES..]) {
        Ok((frame, [])) => Ok(frame),
        _ => Err(Violation::Malformed),
    }
}
