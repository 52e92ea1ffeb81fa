//! Where a request waits, before the door, for its rows to be fetched.
//!
//! Its URLs and its key are known on arrival, so all requests' reads run at once. Calls to one object keep their order,
//! so each target has a lane. The target is not known until its URL has been read, so all pass through one lane first.

use std::collections::{BTreeMap, VecDeque};

use super::{
    door::{QUEUE_BYTES, key_of, size_bytes},
    keys::Pin,
};
use crate::{
    Kernel, Refusal, Reply, Request, RequestId,
    cold::Waiter,
    state::{Slot, VatId},
};

#[derive(Default)]
pub(super) struct Lanes {
    /// None is empty.
    by_target: BTreeMap<Option<Slot>, VecDeque<(RequestId, Request, Pin)>>,
    requests: u64,
    bytes: usize,
}

impl Kernel {
    /// Returns the vat that the request calls, if that is known.
    pub(super) fn need_request(&mut self, request: &Request) -> Option<VatId> {
        key_of(request).inspect(|key| self.need_key(key));
        let target = self.need_url(request.target());
        match request {
            Request::Call { args, .. } => {
                args.refs.iter().for_each(|token| _ = self.need_url(*token));
                return self.need_way(target?);
            }
            Request::Pin(token) | Request::Revoke(token) => self.need_to_end_url(*token),
            Request::Promise { .. } if let Slot::Promise(id) = target? => _ = self.need_value_of(id),
            _ => {}
        }
        None
    }

    /// Gives the request to the door, once its rows are at hand.
    pub(super) fn fetch_and_queue(&mut self, id: RequestId, request: Request) {
        let is_at_hand = self.prefetch(|kernel| _ = kernel.need_request(&request));
        let lanes = &self.clients.lanes;
        if is_at_hand && lanes.by_target.is_empty() {
            return self.queue_request(id, request);
        }
        // Its key has not been read, so it cannot be told that nothing ran.
        if lanes.requests >= self.limits.open_requests as u64 || lanes.bytes > QUEUE_BYTES {
            return self.reply(id, Reply::Refused(Refusal::Evicted));
        }
        self.join_lane(None, id, request);
    }

    fn join_lane(&mut self, target: Option<Slot>, id: RequestId, request: Request) {
        let lanes = &mut self.clients.lanes;
        (lanes.requests, lanes.bytes) = (lanes.requests + 1, lanes.bytes + size_bytes(&request));
        let lane = lanes.by_target.entry(target).or_default();
        let pin = self.clients.pins.pin(&request);
        lane.push_back((id, request, pin));
        if lane.len() == 1 {
            self.advance_lane(target);
        }
    }

    fn advance_lane(&mut self, lane: Option<Slot>) {
        while let Some((id, request, pin)) = self.next_in_lane(lane) {
            let target = if lane.is_none() { self.url(request.target()).ok() } else { None };
            match target {
                Some(_) => self.join_lane(target, id, request),
                None => self.queue_request(id, request),
            }
            self.clients.pins.unpin(pin);
        }
    }

    /// The first lane may have been waiting for this one to empty.
    pub(crate) fn resume_lane(&mut self, lane: Option<Slot>) {
        self.advance_lane(lane);
        if lane.is_some() {
            self.advance_lane(None);
        }
    }

    fn next_in_lane(&mut self, lane: Option<Slot>) -> Option<(RequestId, Request, Pin)> {
        let mut queue = self.clients.lanes.by_target.remove(&lane)?;
        let (_, request, _) = queue.front().expect("no lane is empty");
        // A revocation neither passes a request that names its URL, nor is passed by one.
        let is_revocation = matches!(request, Request::Revoke(_));
        let may_go = (!is_revocation || self.clients.lanes.by_target.is_empty() || lane.is_some())
            && self.is_at_hand(Waiter::Requests(lane), |kernel| {
                if lane.is_some() || is_revocation || kernel.need_url(request.target()).is_none() {
                    kernel.need_request(request);
                }
            });
        let (next, lanes) = (queue.pop_front_if(|_| may_go), &mut self.clients.lanes);
        if !queue.is_empty() {
            lanes.by_target.insert(lane, queue);
        }
        next.inspect(|(_, request, _)| {
            (lanes.requests, lanes.bytes) = (lanes.requests - 1, lanes.bytes - size_bytes(request))
        })
    }
}
