//! Writes a reply as JSON, in the one shape that HTTP bodies and stream lines share.
//!
//! An error's `effect` is always about the call, by any try under its key. A look-up that fails has learned nothing of
//! that, nor has a repeat that is turned away for anything but want of room. They say in doubt: otherwise a client could read
//! "did not run" as leave to pay again.

use std::sync::atomic::Ordering::Relaxed;

use vatkeep_api::{Error, MAX_REQUEST_BYTES, transcode};
use vatkeep_kernel::{Refusal, Reply, Request};

use crate::{
    admission::{self, Ask},
    port::{Charge, Shared, no_room_for_result},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asked {
    /// A call with no key, a pin or a revocation.
    Change,
    KeyedCall,
    KeyLookUp,
    PromiseLookUp,
}

impl Asked {
    pub fn by(request: &Request) -> Self {
        match request {
            Request::Call { key: Some(_), .. } => Self::KeyedCall,
            Request::Outcome { .. } => Self::KeyLookUp,
            Request::Promise { .. } => Self::PromiseLookUp,
            _ => Self::Change,
        }
    }

    /// What an error that is not the call's outcome may say of the call. Only the kernel's backpressure comes from reading the key.
    fn qualify(self, error: Error) -> Error {
        let has_read_key = self != Self::PromiseLookUp && error.is_backpressure();
        if self == Self::Change || has_read_key { error } else { error.in_doubt() }
    }
}

pub(crate) struct Outcome {
    pub reply: Result<Reply, Box<Error>>,
    pub asked: Asked,
    pub charge: Option<Charge>,
}

impl Outcome {
    /// An answer that the gateway gives itself.
    pub fn of(reply: Result<Reply, Error>, asked: Asked) -> Self {
        Self { reply: reply.map_err(Box::new), asked, charge: None }
    }

    /// Appends the object and a line break. Returns its HTTP status, and the charge to hold until it is sent.
    pub fn write(
        mut self,
        shared: &Shared,
        id: Option<u64>,
        url_prefix: &str,
        out: &mut Vec<u8>,
    ) -> (u16, Option<Charge>) {
        begin(id, out);
        // JSON can be twelve times the size of its CBOR, so room is checked again here.
        if self.charge.is_some()
            && shared.reply_bytes.used() / 2 > shared.limits.reply_bytes.max(MAX_REQUEST_BYTES)
        {
            (self.reply, self.charge) = (Err(no_room_for_result()), None);
        }
        let start = out.len();
        let cause = match &self.reply {
            Ok(Reply::Refused(Refusal::Evicted)) => Some("Evicted"),
            Ok(Reply::Refused(Refusal::Busy(busy))) => Some(busy.cause.name()),
            Err(error) if error.is_backpressure() => Some(admission::CAUSE),
            _ => None,
        };
        let status = write_reply(self.reply, self.asked, url_prefix, out).unwrap_or_else(|error| {
            if !error.is_outcome() {
                *shared.refusals.lock().entry(cause.unwrap_or(error.code.name())).or_default() += 1;
            }
            out.truncate(start);
            out.extend_from_slice(b"\"error\":");
            serde_json::to_writer(&mut *out, &error).expect("an error serialises");
            error.http_status()
        });
        if matches!(self.asked, Asked::KeyedCall | Asked::KeyLookUp) {
            shared.restored.write(out);
        }
        out.extend_from_slice(b"}\n");
        if let Some(charge) = &mut self.charge {
            charge.add(out.len() - start);
        }
        shared.answered.fetch_add(1, Relaxed);
        if status == 429 {
            shared.refused_busy.fetch_add(1, Relaxed);
        }
        (status, self.charge)
    }
}

fn begin(id: Option<u64>, out: &mut Vec<u8>) {
    out.push(b'{');
    if let Some(id) = id {
        out.extend_from_slice(b"\"id\":");
        out.extend_from_slice(itoa::Buffer::new().format(id).as_bytes());
        out.push(b',');
    }
}

/// The same object, for a request that [admission](crate::admission) has refused.
pub(crate) fn write_refusal(ask: Ask<'_>, id: Option<u64>, out: &mut Vec<u8>) {
    begin(id, out);
    out.extend_from_slice(b"\"error\":");
    out.extend_from_slice(&ask.refusal().json);
    out.extend_from_slice(b"}\n");
}

fn write_reply(
    reply: Result<Reply, Box<Error>>,
    asked: Asked,
    url_prefix: &str,
    out: &mut Vec<u8>,
) -> Result<u16, Error> {
    match reply.map_err(|error| asked.qualify(*error))? {
        Reply::Outcome(Ok(value)) => {
            out.extend_from_slice(b"\"result\":");
            transcode::write_json(&value.body, &value.refs, url_prefix, out).map(|()| 200)
        }
        // Backpressure leaves a key free to be used again, but a promise that it rejected stays rejected.
        Reply::Outcome(Err(rejection)) if asked == Asked::PromiseLookUp => {
            Err(Error { retry: false, ..rejection.into() })
        }
        Reply::Outcome(Err(rejection)) => Err(rejection.into()),
        Reply::Pending => {
            out.extend_from_slice(b"\"pending\":true");
            Ok(202)
        }
        Reply::Done => {
            out.extend_from_slice(b"\"done\":true");
            Ok(200)
        }
        Reply::Refused(refusal) => Err(asked.qualify(refusal.into())),
        Reply::Admin(_) => unreachable!("the client port sends no admin commands"),
    }
}
