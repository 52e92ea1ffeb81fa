//! The connections to a kernel's other copies, and on which of them each copy is written to.
//!
//! Each copy dials every other, so a pair has two. It uses only the one that the lower number dialled, because TCP's
//! acknowledgements then ride on answers. But only the process at a copy's address may hear what is meant for that copy, and
//! any that has the kernel's key can dial. So the higher number first sends a riddle on its own connection, and changes over
//! when that comes back on the other. Programs before 0.8 drop the riddle, and each copy then writes on its own.

mod modules;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tokio::sync::watch;
use vatkeep_abi::CodeId;
use vatkeep_copies::Packets;

pub(crate) use self::modules::Word;
use self::modules::{Backlog, Module, keep_newest};
use crate::{PublicKey, carrier::Wire, shared::lock};

pub(crate) const RAFT: u8 = 0;
/// A module to compile now. Followers run no vats, and a failover would otherwise wait for the compiler.
pub(crate) const MODULE: u8 = 1;
/// A riddle is of the kind [`RAFT`], since earlier programs hang up at any new kind. It begins like no envelope.
const RIDDLE: [u8; 10] = [0xff; 10];

#[derive(Clone, Default)]
pub(crate) struct Outlets {
    by_number: Arc<Mutex<BTreeMap<u64, Pair>>>,
    modules: Arc<Mutex<VecDeque<Module>>>,
    /// The key that each copy last said that it has.
    pub keys: watch::Sender<BTreeMap<u64, PublicKey>>,
}

#[derive(Default)]
struct Pair {
    dialled: Option<Arc<Wire>>,
    accepted: Option<Arc<Wire>>,
    /// The one of those that both copies write on.
    shared: Option<Arc<Wire>>,
    /// This copy has the lower number.
    is_lower: bool,
    /// The last that was sent.
    riddle: Option<Bytes>,
    modules: Option<Arc<Backlog>>,
}

pub(crate) fn is_about_wires(message: &[u8]) -> bool {
    message.starts_with(&RIDDLE)
}

fn is(wire: &Arc<Wire>, other: &Option<Arc<Wire>>) -> bool {
    other.as_ref().is_some_and(|other| Arc::ptr_eq(wire, other))
}

impl Pair {
    fn outgoing(&self) -> Option<&Arc<Wire>> {
        self.shared.as_ref().or(self.dialled.as_ref())
    }

    /// Whenever either connection is new.
    fn ask(&mut self, is_lower: bool) {
        self.is_lower = is_lower;
        if let Some(wire) = self.dialled.as_ref().filter(|_| !is_lower) {
            let riddle = Bytes::from([&RIDDLE[..], &crate::random::<16>()].concat());
            wire.send(RAFT, self.riddle.insert(riddle).clone());
        }
    }
}

impl Outlets {
    /// Returns the modules that are to be sent on it.
    pub fn open_dialled(&self, this: u64, wire: &Arc<Wire>) -> Arc<Backlog> {
        let modules = lock(&self.modules);
        let mut pairs = lock(&self.by_number);
        let pair = pairs.entry(wire.copy).or_default();
        (pair.dialled, pair.shared) = (Some(wire.clone()), None);
        pair.ask(this < wire.copy);
        pair.modules.insert(Arc::new(Backlog::new(modules.clone()))).clone()
    }

    /// A copy's new connection ends its last one.
    pub fn open_accepted(&self, this: u64, wire: &Arc<Wire>) {
        let mut pairs = lock(&self.by_number);
        let pair = pairs.entry(wire.copy).or_default();
        if let Some(last) = pair.accepted.replace(wire.clone()) {
            pair.shared.take_if(|shared| Arc::ptr_eq(shared, &last));
            last.retire();
            last.cut();
        }
        pair.ask(this < wire.copy);
    }

    /// For a message that [is about the wires](is_about_wires).
    pub fn hear(&self, wire: &Arc<Wire>, riddle: &[u8]) {
        let mut pairs = lock(&self.by_number);
        let Some(pair) = pairs.get_mut(&wire.copy).filter(|pair| is(wire, &pair.accepted)) else { return };
        match (&pair.riddle, &pair.dialled) {
            (Some(ours), _) if ours == riddle => pair.shared = Some(wire.clone()),
            (_, Some(dialled)) if pair.is_lower => {
                dialled.send(RAFT, Bytes::copy_from_slice(riddle));
                pair.shared = Some(dialled.clone());
            }
            _ => {}
        }
    }

    /// Nothing more is written on it. Returns false if the pair was using the other connection.
    pub fn close(&self, wire: &Arc<Wire>) -> bool {
        let mut pairs = lock(&self.by_number);
        let Some(pair) = pairs.get_mut(&wire.copy) else { return false };
        for place in [&mut pair.dialled, &mut pair.accepted, &mut pair.shared] {
            place.take_if(|it| Arc::ptr_eq(it, wire));
        }
        pair.shared.is_none()
    }

    /// See [`vatkeep_copies::Output::Redial`].
    pub fn doubt(&self, to: u64) {
        if let Some(Pair { dialled, shared, .. }) = lock(&self.by_number).get(&to) {
            dialled.iter().chain(shared).filter(|wire| !wire.is_new()).for_each(|wire| wire.cut());
        }
    }

    pub fn take_packets(&self) -> Vec<(u64, Packets)> {
        let pairs = lock(&self.by_number);
        pairs.iter().filter_map(|(&to, pair)| Some((to, pair.outgoing()?.take_packets()))).collect()
    }

    pub fn close_all(&self) {
        for Pair { dialled, accepted, .. } in std::mem::take(&mut *lock(&self.by_number)).into_values() {
            dialled.into_iter().chain(accepted).for_each(|wire| wire.cut());
        }
    }

    /// With no connection, the message is lost.
    pub fn queue(&self, to: u64, message: Bytes) {
        if let Some(wire) = lock(&self.by_number).get(&to).and_then(Pair::outgoing) {
            wire.queue(RAFT, message);
        }
    }

    /// The pair may have changed over since a message was queued.
    pub fn flush(&self, to: u64) {
        let wires = lock(&self.by_number).get(&to).map(|pair| [pair.dialled.clone(), pair.accepted.clone()]);
        wires.into_iter().flatten().flatten().for_each(|wire| wire.flush());
    }

    /// For the answer to an offer of a module.
    pub fn hear_answer(&self, wire: &Arc<Wire>, answer: Word) {
        let pairs = lock(&self.by_number);
        let pair = pairs.get(&wire.copy).filter(|pair| is(wire, &pair.dialled));
        pair.and_then(|pair| pair.modules.as_ref()).inspect(|backlog| backlog.hear(answer));
    }

    /// Has the other copies compile a module that the leader is about to run.
    pub fn share_module(&self, code: CodeId, module: &[u8]) {
        let mut modules = lock(&self.modules);
        if modules.iter().all(|(kept, _)| *kept != code) {
            let module = (code, Bytes::copy_from_slice(module));
            for backlog in lock(&self.by_number).values().filter_map(|pair| pair.modules.as_ref()) {
                backlog.push(module.clone());
            }
            keep_newest(&mut modules, module);
        }
    }
}
