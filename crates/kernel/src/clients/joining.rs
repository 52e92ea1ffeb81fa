//! Joining the calls that wait at the door into [batches](crate::vats::batches).
//!
//! When a call's turn comes and its method takes batches, the others of that method that already wait go with it. So no one waits
//! for company, and batches grow with the load. Each is judged by itself, as it would be in its own turn.

use vatkeep_abi::{
    MAX_METHOD_BYTES,
    batch::{self, Entry, MAX_ITEMS},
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
const MOST_ITEM_BYTES: usize = 4 << 10;
const MOST_BYTES: usize = 64 << 10;
/// Up to this many references are searched in place.
const SEARCHED_SLOTS: usize = 8;

struct Joining {
    body: Vec<u8>,
    /// Each is there once.
    slots: Vec<Slot>,
    index: Lookup<Slot, u16>,
    keys: Vec<Option<OutcomeKey>>,
}

impl Joining {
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
        let (stream, mut search) = (head.stream, Search::default());
        let Some(first) = self.serve(head, is_late) else { return };
        let second = self.next_to_join(&mut search, offer);
        let Some(mut next) = second else { return self.begin_alone(head, first) };
        let (batch, way) = (PromiseId(self.ids.draw()), first.way);
        let body = batch::begin_arguments(
            MOST_BYTES.min((first.body.len() + 24) * (1 + self.clients.door.len() as usize)),
        );
        let mut joining = Joining { body, slots: Vec::new(), index: Lookup::default(), keys: Vec::new() };
        self.admit_item(batch, &mut joining, head, first);
        loop {
            if let Some(call) = self.serve(&next, false) {
                self.admit_item(batch, &mut joining, &next, call);
            }
            self.clients.pins.unpin(next.pin);
            let has_room =
                joining.keys.len() < MAX_ITEMS && joining.body.len() < MOST_BYTES && !self.log.is_step_full();
            let Some(waiting) = has_room.then(|| self.next_to_join(&mut search, offer)).flatten() else {
                break;
            };
            next = waiting;
        }
        self.post_batch(stream, way, batch, &offer.2.method, joining);
    }

    fn admit_item(&mut self, batch: PromiseId, joining: &mut Joining, waiting: &Waiting, call: Admitted<'_>) {
        let result = self.begin(waiting, &call);
        assert!(result == crate::vats::item(batch, joining.keys.len()), "judging a call draws no ID");
        joining.add(call);
    }

    fn post_batch(
        &mut self,
        stream: StreamId,
        way: Way,
        batch: PromiseId,
        method: &str,
        mut joining: Joining,
    ) {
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
