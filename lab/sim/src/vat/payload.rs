//! The body of every message, result, record and saved state. Kernels never parse it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatkeep_abi::ValueBuf;

use super::Ref;
use crate::oracle::{Id, Label};

/// What the receiver of a call, or a call that wakes, is to do.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Task {
    Nothing,
    /// Act at random, and cause at most about this many more cranks.
    Random(u32),
    /// Pass the arguments on, this many more times.
    Relay(u32),
    /// Go this many more steps round a ring of objects.
    Wander(u32),
    /// Call every object that can be reached from here.
    Census,
    /// From [`super::Crank::script`].
    Script(u32),
    /// No task: names a watcher's target or an entry's key, without holding it.
    About(Id),
}

#[derive(Serialize, Deserialize)]
pub struct Payload {
    /// A call's ID, a wait's number, or the version of a value.
    pub number: u32,
    pub task: Task,
    /// One for each reference.
    pub labels: SmallVec<[Label; 4]>,
    /// How many bytes follow, each the low byte of `number`.
    pub padding: u32,
}

impl Payload {
    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::with_capacity(48 + self.padding as usize);
        vatkeep_wire::record::append(&mut body, self);
        body.resize(body.len() + self.padding as usize, self.number as u8);
        body
    }

    pub fn decode(body: &[u8]) -> Self {
        let whole = |(payload, rest): &(Self, &[u8])| {
            rest.len() == payload.padding as usize && rest.iter().all(|&byte| byte == payload.number as u8)
        };
        let decoded = postcard::take_from_bytes(body).ok().filter(whole);
        decoded.unwrap_or_else(|| panic!("integrity: no vat wrote the body {body:02x?}")).0
    }

    pub fn pack(number: u32, task: Task, refs: &[Ref], padding: u32) -> ValueBuf {
        let labels = refs.iter().map(|reference| reference.label).collect();
        let body = Self { number, task, labels, padding }.encode();
        ValueBuf { body, refs: refs.iter().map(|reference| reference.handle).collect() }
    }
}
