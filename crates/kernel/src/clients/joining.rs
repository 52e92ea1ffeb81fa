//! Joining the calls that wait at the door into [batches](crate::vats::batches).
//!
//! When a call's turn comes and its method takes batches, the others of that method that already wait go with it. So no one waits
//! for company, and batches grow with the load. Each is judged by itself, as it would be in its own turn.

use vatkeep_abi::{
    MAX_METHOD_BYTES,
    batch::{self, Entry},
};

use super::{
    Admitted, ClientStep,
    door::{Line, Search, Waiting, size_bytes},
};
use crate::{
    Lookup, Request, StreamId,
    graph::Way,
    mail::ToVats,
    state::{Call, Kind, Message, ObjectId, OutcomeKey, PromiseId, ReplyTo, Slot, VatId},
    vats::Offer,
    waits::Probing,
};

/// A longer call goes alone. With the next, it keeps a batch's crank within what a step may write.
const MOST_ITEM_BYTES: usize = 16 << 10;
const MOST_BYTES: usize = 64 << 10;
/// Up to this many references are searched in place.
const SEARCHED_SLOTS: usize = 8;

struct Joining {
    batch: PromiseId,
    /// The first item's.
    way: Way,
    body: Vec<u8>,
    /// Each is there once.
    slots: Vec<Slot>,
    index: Lookup<Slot, u16>,
    keys: Vec<Option<OutcomeKey>>,
}

impl Admitted<'_> {
    /// Such a call is likely to wait for that promise, and only as a call of its own is a cycle through it found.
    fn passes_a_promise(&self) -> bool {
        self.slots.iter().any(|slot| matches!(slot, Slot::Promise(_)))
    }
}

impl Joining {
    /// It has room for so many like the first.
    fn new(batch: PromiseId, first: &Admitted<'_>, items: usize) -> Self {
        let body = batch::begin_arguments(MOST_BYTES.min((first.body.len() + 24) * items));
        Self {
            batch,
            way: first.way,
            body,
            slots: Vec::new(),
            index: Lookup::default(),
            keys: Vec::with_capacity(items),
        }
    }

    fn place_of(&mut self, slot: Slot) -> u16 {
        let next = self.slots.len() as u16;
        let place = match self.slots.iter().take(SEARCHED_SLOTS).position(|known| *known == slot) {
            Some(place) => place as u16,
            None if self.slots.len() < SEARCHED_SLOTS => next,
            None => *self.index.entry(slot).or_insert(next),
        };
        self.slots.extend((place == next).then_some(slot));
        place
    }

    fn add(&mut self, Admitted { way, body: args, slots, key, .. }: Admitted<'_>) {
        let Way::Vat(_, target) = way else { unreachable!("only calls to a vat are joined") };
        let (target, mut body) = (self.place_of(target.into()), std::mem::take(&mut self.body));
        Entry::put(&mut body, target.to_le_bytes(), slots.iter().map(|slot| self.place_of(*slot)), args);
        self.body = body;
        self.keys.push(key.map(|key| key.name.clone()));
    }
}

impl ClientStep<'_> {
    fn class_of(&mut self, object: ObjectId) -> Option<u32> {
        if let Kind::Local(local) = &self.graph.objects().get(&object)?.kind {
            Some(local.class)
        } else {
            None
        }
    }

    /// A call that goes in the record of actions needs a result of its own.
    fn may_join(&self, waiting: &Waiting, object: ObjectId, method: &str) -> bool {
        size_bytes(&waiting.request) <= MOST_ITEM_BYTES
            && !self.clients.deeds.is_operators(waiting.first)
            && !self.routines.is_notable(object, method)
    }

    /// What the request at the head may be joined by. Its rows are at hand.
    pub(super) fn offer_for(&mut self, head: &Waiting) -> Option<(VatId, ObjectId, Offer)> {
        let (Request::Call { target, method, .. }, Line::Of(Some(vat))) = (&head.request, head.line) else {
            return None;
        };
        let vats = self.vats;
        if vats[vat].offers.is_empty() || self.clients.door.len() == 0 || method.len() >= MAX_METHOD_BYTES {
            return None;
        }
        let Slot::Object(object) = self.url(*target).ok()? else { return None };
        let offer = vats[vat].offer(method, || self.class_of(object))?;
        (self.may_join(head, object, method) && self.log.backing().is_upgraded())
            .then(|| (vat, object, offer.clone()))
    }

    /// The next call that may go with the first, which was to `first`, if its rows are at hand.
    fn next_to_join(
        &mut self,
        search: &mut Search,
        (vat, first, offer): &(VatId, ObjectId, Offer),
    ) -> Option<Box<Waiting>> {
        loop {
            let (place, waiting) = self.clients.door.take_alike(search, *vat, &offer.method)?;
            let is_at_hand = self.prefetch(|step| _ = step.need_request(&waiting));
            if is_at_hand
                && let Ok(Slot::Object(object)) = self.url(waiting.request.target())
                && (object == *first || offer.spans_objects && self.class_of(object) == Some(offer.class))
                && matches!(self.way(object.into()), Way::Vat(..))
                && self.may_join(&waiting, object, &offer.method)
            {
                self.clients.door.forget(place, &waiting);
                return Some(waiting);
            }
            self.clients.door.put_back(search, place, waiting);
        }
    }

    /// Serves the request at the head, and with it those that may join it.
    pub(super) fn serve_together(&mut self, head: &Waiting, is_late: bool, offer: &(VatId, ObjectId, Offer)) {
        let (mut search, most) = (Search::default(), self.vats[offer.0].batch_items);
        let Some(first) = self.serve(head, is_late) else { return };
        let second = if first.passes_a_promise() { None } else { self.next_to_join(&mut search, offer) };
        let Some(mut next) = second else { return self.begin_alone(head, first) };
        let mut joining =
            Joining::new(PromiseId(self.ids.draw()), &first, most.min(2 + self.clients.door.len() as usize));
        self.admit_item(&mut joining, head, first);
        loop {
            match self.serve(&next, false) {
                Some(call) if call.passes_a_promise() => {
                    self.post_batch(head.stream, &offer.2.method, joining);
                    self.begin_alone(&next, call);
                    return self.clients.pins.unpin(next.pin);
                }
                Some(call) => self.admit_item(&mut joining, &next, call),
                None => {}
            }
            self.clients.pins.unpin(next.pin);
            let has_room =
                joining.keys.len() < most && joining.body.len() < MOST_BYTES && !self.log.is_step_full();
            let Some(waiting) = has_room.then(|| self.next_to_join(&mut search, offer)).flatten() else {
                return self.post_batch(head.stream, &offer.2.method, joining);
            };
            next = waiting;
        }
    }

    fn admit_item(&mut self, joining: &mut Joining, waiting: &Waiting, call: Admitted<'_>) {
        let result = self.begin(waiting, &call);
        assert!(result == crate::vats::item(joining.batch, joining.keys.len()), "judging a call draws no ID");
        joining.add(call);
    }

    fn post_batch(&mut self, stream: StreamId, method: &str, mut joining: Joining) {
        let Joining { batch, way, .. } = joining;
        batch::end_arguments(&mut joining.body);
        let call = Call {
            method: smol_str::format_smolstr!("{}{method}", batch::MARK),
            args: Message { body: joining.body.into(), slots: joining.slots.into() },
            reply: ReplyTo::Promise(batch),
            caller: None,
            sender: None,
            items: joining.keys.len() as u8,
        };
        self.note_queued(stream, way, call.items.into());
        self.mail.vats.push_back(ToVats::Batch { way, call, keys: joining.keys.into() });
    }
}
