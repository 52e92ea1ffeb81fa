//! What a crank is given: its delivery, and its fuel.

use vatkeep_abi::{Delivery, Handle, Value};

use super::{Cause, How, aside::Venue, ground::Ground, host::Crank};
use crate::{
    Limits,
    state::{Cold, Kind, Message, ObjectId},
};

/// Old code merges what it writes with what it could not read, and an upgrade compares schemas. Each reads a value many times.
const COMPARING_FACTOR: u64 = 4;
const KEPT_BYTES: u64 = 16 << 10;

/// What a delivery borrows. The tables may change while it does.
#[derive(Default)]
pub(super) struct Buffers {
    record: Vec<u8>,
    handles: Vec<Handle>,
}

pub(super) fn fuel_for(limits: &Limits, delivered_bytes: u64) -> u64 {
    limits.crank_fuel.saturating_add(delivered_bytes.saturating_mul(limits.fuel_per_byte))
}

/// The fuel of a trial, if that is less than the crank's own.
pub(super) fn trial_fuel(limits: &Limits, venue: Venue, delivered_bytes: u64) -> Option<u64> {
    venue.trial_fuel(delivered_bytes).filter(|fuel| *fuel < fuel_for(limits, delivered_bytes))
}

impl Buffers {
    /// Has `run` run the crank, with so much fuel. It runs nothing if the ground will not give the row of its object.
    pub fn deliver<G: Ground, T>(
        &mut self,
        Crank { ground, draft }: Crank<'_, G>,
        cause: Cause<'_>,
        how: How,
        old_code: bool,
        run: impl FnOnce(u64, Delivery<'_>, Crank<'_, G>) -> T,
    ) -> Result<T, Cold> {
        let Self { record, handles } = self;
        let (mut class, mut bytes) = (0, cause.message().map_or(0, Message::size_bytes));
        if let Cause::Call { target: object, .. }
        | Cause::Broken { watcher: object, .. }
        | Cause::GroupEnd { target: object } = cause
        {
            let Kind::Local(local) = ground.kind(object)? else { unreachable!("the caller checked it") };
            (class, bytes) = (local.class, bytes + local.state.size_bytes());
            draft.class = class;
            record.extend_from_slice(&local.state.body);
            handles.extend(local.state.slots.iter().map(|slot| draft.handle(*slot)));
        }
        let in_record = handles.len();
        let (body, slots) =
            cause.message().map_or((&[][..], &[][..]), |message| (&message.body, &message.slots));
        handles.extend(slots.iter().map(|slot| draft.handle(*slot)));
        let (record_refs, refs) = handles.split_at(in_record);
        let value = Value { body, refs };
        let root = ground.root(draft.vat);
        let mut handle = |id: ObjectId| draft.handle(id.into());
        let delivery = match cause {
            Cause::Start { .. } => Delivery::Start { args: value },
            Cause::Call { target, method, .. } => {
                let state = Value { body: record, refs: record_refs };
                Delivery::Call { target: handle(target), class, state, method, args: value }
            }
            Cause::Resume { timed_out, .. } => Delivery::Resume { state: value, timed_out, old_code },
            Cause::SendFailed { label, method, error } => {
                Delivery::SendFailed { root: handle(root), label, method, error }
            }
            Cause::Broken { watcher, target, error } => {
                Delivery::Broken { watcher: handle(watcher), class, target: handle(target), error }
            }
            Cause::Upgrade { .. } => Delivery::Upgrade { root: handle(root), args: value },
            Cause::Cancel { .. } => Delivery::Cancel { root: handle(root), state: value },
            Cause::TakeOver { .. } => Delivery::TakeOver { state: value },
            Cause::GroupEnd { target } => Delivery::GroupEnd {
                target: handle(target),
                class,
                state: Value { body: record, refs: record_refs },
            },
        };
        (draft.bytes, draft.delivered_bytes) = (draft.bytes.max(bytes as usize), bytes);
        let limits = ground.limits();
        let trial_fuel = if let How::Here(venue) = how { trial_fuel(limits, venue, bytes) } else { None };
        let fuel = trial_fuel.unwrap_or_else(|| fuel_for(limits, bytes));
        draft.fuel_per_lent_byte = match (how, delivery) {
            (How::Rehearsal, _) => 0,
            _ if trial_fuel.is_some() => 0,
            (_, Delivery::Resume { old_code: true, .. } | Delivery::Upgrade { .. }) => {
                limits.fuel_per_byte.saturating_mul(COMPARING_FACTOR)
            }
            _ => limits.fuel_per_byte,
        };
        let ran = run(fuel, delivery, Crank { ground, draft });
        record.clear();
        handles.clear();
        if bytes > KEPT_BYTES {
            *self = Self::default();
        }
        Ok(ran)
    }
}
