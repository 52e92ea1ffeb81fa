//! The rows that a crank's end will read, probed while it can still be dropped.

use super::{
    draft::{Act, Change, Draft, Ending},
    map_writes::EntryHolds,
};
use crate::{
    graph::{Slots, Way},
    state::{Granted, Kind, PairId, REF_BYTES, ReplyTo, Slot, key_slot},
    vats::{VatStep, holds::difference},
};

impl Draft {
    /// Those that have rows, since the crank did not make them.
    fn old(&self, slots: &[Slot]) -> Slots {
        slots.iter().copied().filter(|slot| slot.number() < self.first_new_id).collect()
    }
}

impl VatStep<'_> {
    /// With no `ending`, the crank is rolled back.
    pub(super) fn need_to_end(&mut self, draft: &mut Draft, ending: Option<&Ending>, reply: ReplyTo) {
        let Some(ending) = ending else { return self.need_to_reply(reply, &[]) };
        for (slot, change) in &draft.handles {
            match (*slot, change) {
                (_, Change::Created { state, .. }) => self.graph.need_all(&draft.old(&state.slots)),
                (Slot::Object(id), Change::Written { state, .. }) => {
                    self.graph.counts(*slot);
                    let Some(Kind::Local(local)) = self.graph.objects().get(&id).map(|it| &it.kind) else {
                        continue;
                    };
                    if local.state.slots != state.slots {
                        let old = Slots::from_slice(&local.state.slots);
                        self.need_to_exchange(draft, &old, &state.slots);
                    }
                }
                (Slot::Object(id), Change::Revoked) => self.need_to_break(id),
                _ => {}
            }
        }
        (0..draft.maps.len()).for_each(|place| self.need_to_write(draft, place));
        for EntryHolds { key, old, new, .. } in &draft.entry_holds {
            self.need_for_entry(
                draft,
                *key,
                old.as_deref().unwrap_or_default(),
                new.as_deref().unwrap_or_default(),
            );
        }
        draft.acts.iter().for_each(|act| self.need_to_act(draft, act));
        match ending {
            Ending::Return(value) => {
                let old = draft.old(&value.slots);
                self.need_to_reply(reply, &old);
                if let Some(leader @ Slot::Promise(_)) = value.as_reference().filter(|_| !old.is_empty()) {
                    self.graph.need_way(leader);
                    if let (ReplyTo::OneWay { .. }, Slot::Promise(leader)) = (reply, leader) {
                        let end = self.graph.last_leader(leader);
                        self.graph.need_value_of(end);
                    }
                }
            }
            Ending::Wait { state, promises, .. } => {
                self.graph.need_all(&draft.old(&state.slots));
                promises.iter().filter(|id| id.0 < draft.first_new_id).for_each(|id| self.graph.need(*id));
                if let ReplyTo::Promise(result) = reply {
                    self.graph.need(result);
                }
            }
            Ending::Started(_) => {}
        }
    }

    /// The way may be longer than a probe follows, and a crank that runs aside may outlast the rows that it has read.
    pub(super) fn way_even_if_cold(&mut self, target: Slot) -> Way {
        let was_probing = self.waits.misses().is_probing.replace(false);
        let way = self.way(target);
        self.waits.misses().is_probing.set(was_probing);
        way
    }

    /// Also notes what the write replaces, and charges for the references that it lets go of.
    fn need_to_write(&mut self, draft: &mut Draft, place: usize) {
        let (write, mut old) = (&mut draft.maps.all[place], Slots::new());
        if write.key.0.0 < draft.first_new_id {
            let stored = self.db.maps.get_with_place(&write.key);
            write.stored = stored.map(|(_, place)| place);
            if let Some((stored, _)) = stored.filter(|(stored, _)| !stored.slots.is_empty()) {
                old.extend_from_slice(&stored.slots);
            }
        }
        write.has_references = !old.is_empty()
            || key_slot(&write.key).is_some()
            || write.value.as_ref().is_some_and(|value| !value.slots.is_empty());
        if !write.has_references {
            return;
        }
        draft.bytes += REF_BYTES * old.len();
        let write = &draft.maps.all[place];
        let new = write.value.as_ref().map_or(&[][..], |value| &value.slots);
        self.need_for_entry(draft, key_slot(&write.key), &old, new);
    }

    fn need_for_entry(&mut self, draft: &Draft, key: Option<Slot>, old: &[Slot], new: &[Slot]) {
        if !(old.is_empty() && new.is_empty()) {
            self.need_to_exchange(draft, old, new);
        }
        if let Some(slot) = key.filter(|slot| slot.number() < draft.first_new_id) {
            self.graph.need(slot);
        }
    }

    fn need_to_exchange(&mut self, draft: &Draft, old: &[Slot], new: &[Slot]) {
        let (old, new) = difference(old, new);
        self.graph.need_all(&draft.old(new));
        if old.len() <= self.limits.slice_rows {
            self.graph.need_all(old);
        }
    }

    /// The grant that one of the crank's references stands for.
    pub(super) fn grant_in(&mut self, draft: &Draft, target: Slot) -> Option<Granted> {
        match &draft.handles[draft.find(target)?.0 as usize].1 {
            Change::Granted(granted) => Some((**granted).clone()),
            Change::None => self.stored_grant(target),
            _ => None,
        }
    }

    /// Where the crank's send to `target` goes, if to a peer.
    pub(super) fn outbox_of(&mut self, draft: &Draft, target: Slot) -> Option<PairId> {
        match draft.find(target).map(|handle| &draft.handles[handle.0 as usize].1) {
            Some(Change::Result { outbox }) => *outbox,
            _ if let Some(granted) = self.grant_in(draft, target) => self.peers.present(granted.member?),
            _ if target.number() >= draft.first_new_id => None,
            // The crank has been this way already, to make room.
            _ if let Way::Peer(pair, ..) = self.way_even_if_cold(target) => Some(pair),
            _ => None,
        }
    }

    fn need_to_act(&mut self, draft: &Draft, act: &Act) {
        match *act {
            Act::Send { target, ref call, .. } if call.caller.is_some() => {
                if let Some(granted) = self.grant_in(draft, target) {
                    self.need_to_call_grant(&granted, &draft.old(&call.args.slots));
                }
            }
            Act::Send { ref call, .. } if call.args.slots.is_empty() => {}
            Act::Send { target, ref call, .. } => {
                let args = draft.old(&call.args.slots);
                match self.outbox_of(draft, target) {
                    Some(pair) => self.need_to_pass(pair, &args),
                    None => self.graph.need_all(&args),
                }
            }
            Act::Resolve(promise, ref outcome) => {
                let value = draft.old(outcome.as_ref().map_or(&[], |value| &value.slots));
                match promise.0 < draft.first_new_id {
                    true => self.need_to_settle(promise, &value),
                    false => self.graph.need_all(&value),
                }
            }
            Act::Answer(resolver, ref answered) => {
                for value in
                    answered.iter().flat_map(|(_, outcome)| outcome).filter(|value| !value.slots.is_empty())
                {
                    let old = draft.old(&value.slots);
                    self.graph.need_all(&old);
                    if let [Slot::Promise(leader)] = *old {
                        self.graph.need_way(leader.into());
                        let end = self.graph.last_leader(leader);
                        self.graph.need_value_of(end);
                    }
                }
                if resolver.0 < draft.first_new_id {
                    self.need_to_answer_items(resolver, answered);
                }
            }
            Act::Watch { target, watcher } => {
                self.graph.need_all(&draft.old(&[target.into(), watcher.into()]));
                self.db.watches.get(&(target, watcher));
            }
            Act::Revoke(_) | Act::Finish(_) => {}
            Act::WakeAtGroupEnd(_, object) => self.graph.need_all(&draft.old(&[object.into()])),
            Act::Alarm(ref key, _) => self.need_alarm(key),
        }
    }
}
