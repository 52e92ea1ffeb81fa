//! Where a request waits, before the door, for its rows to be fetched.
//!
//! Its URLs and its key are known on arrival, so all requests' reads run at once. Requests keep the order that the door
//! keeps, so each of its lines has a lane. The line is not known until the URL has been read, so all pass through one lane first.

use std::collections::{BTreeMap, VecDeque};

use super::{
    ClientStep,
    door::{Line, size_bytes},
    keys::{Pin, places_of},
};
use crate::{
    Refusal, Reply, Request, RequestId, StreamId,
    limits::DOOR_BYTES,
    state::{Slot, VatId},
    waits::{Probing, Waiter},
};

type Fetching = (StreamId, RequestId, Request, Pin);

#[derive(Default)]
pub(super) struct Lanes {
    /// None is empty.
    by_line: BTreeMap<Option<Line>, VecDeque<Fetching>>,
    requests: u64,
    bytes: usize,
}

impl ClientStep<'_> {
    /// Returns the vat that the request calls, if that is known.
    pub(super) fn need_request(&mut self, request: &Request) -> Option<VatId> {
        places_of(request).iter().flatten().for_each(|key| self.need_key(key));
        let target = self.need_url(request.target());
        match request {
            Request::Call { args, .. } => {
                args.refs.iter().for_each(|token| _ = self.need_url(*token));
                return self.graph.need_way(target?);
            }
            Request::Pin(token) => {
                self.need_to_end_url(*token);
                self.deed_of(*token);
            }
            Request::Revoke(token) => self.need_to_end_url(*token),
            Request::Promise { .. } if let Slot::Promise(id) = target? => _ = self.graph.need_value_of(id),
            _ => {}
        }
        None
    }

    /// Gives the request to the door, once its rows are at hand.
    pub(super) fn fetch_and_queue(&mut self, stream: StreamId, id: RequestId, request: Request) {
        let is_at_hand = self.prefetch(|step| _ = step.need_request(&request));
        let lanes = &self.clients.lanes;
        if is_at_hand && lanes.by_line.is_empty() {
            return self.queue_request(stream, id, request);
        }
        // Its key has not been read, so it cannot be told that nothing ran.
        if lanes.requests >= self.limits.open_requests as u64 || lanes.bytes > DOOR_BYTES {
            return self.reply(id, Reply::Refused(Refusal::Evicted));
        }
        self.join_lane(None, stream, id, request);
    }

    fn join_lane(&mut self, line: Option<Line>, stream: StreamId, id: RequestId, request: Request) {
        let lanes = &mut self.clients.lanes;
        (lanes.requests, lanes.bytes) = (lanes.requests + 1, lanes.bytes + size_bytes(&request));
        let lane = lanes.by_line.entry(line).or_default();
        let pin = self.clients.pins.pin(&request);
        lane.push_back((stream, id, request, pin));
        if lane.len() == 1 {
            self.advance_lane(line);
        }
    }

    fn advance_lane(&mut self, lane: Option<Line>) {
        while let Some((stream, id, request, pin)) = self.next_in_lane(lane) {
            match lane.is_none().then(|| self.line_for(&request)) {
                line @ Some(Line::Of(_)) => self.join_lane(line, stream, id, request),
                _ => self.queue_request(stream, id, request),
            }
            self.clients.pins.unpin(pin);
        }
    }

    /// The first lane may have been waiting for this one to empty.
    pub(crate) fn resume_lane(&mut self, lane: Option<Line>) {
        self.advance_lane(lane);
        if lane.is_some() {
            self.advance_lane(None);
        }
    }

    fn next_in_lane(&mut self, lane: Option<Line>) -> Option<Fetching> {
        let mut queue = self.clients.lanes.by_line.remove(&lane)?;
        let (_, _, request, _) = queue.front().expect("no lane is empty");
        let mut waits_for_all = false;
        let is_at_hand = self.is_at_hand(Waiter::Requests(lane), |step| {
            let is_for_all = lane.is_none() && !matches!(step.line_for(request), Line::Of(_));
            waits_for_all = is_for_all && step.knows_url(request.target());
            if lane.is_some() || is_for_all {
                step.need_request(request);
            }
        });
        let may_go = is_at_hand && (!waits_for_all || self.clients.lanes.by_line.is_empty());
        let (next, lanes) = (queue.pop_front_if(|_| may_go), &mut self.clients.lanes);
        if !queue.is_empty() {
            lanes.by_line.insert(lane, queue);
        }
        next.inspect(|(_, _, request, _)| {
            (lanes.requests, lanes.bytes) = (lanes.requests - 1, lanes.bytes - size_bytes(request))
        })
    }
}
