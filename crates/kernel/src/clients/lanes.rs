//! Where a request waits, before the door, for its rows to be fetched.
//!
//! Its URLs and its key are known on arrival, so all requests' reads run at once. Requests keep the order that the door
//! keeps, so each of its lines has a lane. The line is not known until the URL has been read, so all pass through one lane first.

use std::collections::{BTreeMap, VecDeque};

use super::{
    ClientStep,
    door::{Line, Waiting, size_bytes},
};
use crate::{
    Refusal, Reply, Request,
    limits::DOOR_BYTES,
    state::{Slot, VatId},
    waits::{Probing, Waiter},
};

#[derive(Default)]
pub(super) struct Lanes {
    /// None is empty.
    by_line: BTreeMap<Option<Line>, VecDeque<Box<Waiting>>>,
    requests: u64,
    bytes: usize,
}

impl ClientStep<'_> {
    /// Returns the vat that the request calls, if that is known.
    pub(super) fn need_request(&mut self, Waiting { request, keys, .. }: &Waiting) -> Option<VatId> {
        keys.iter().for_each(|key| self.need_key(key));
        let target = self.need_url(request.target());
        match request {
            Request::Call { args, .. } => {
                args.refs.iter().for_each(|token| _ = self.need_url(*token));
                return self.graph.need_way(target?);
            }
            Request::Pin(token) => self.need_to_pin(*token),
            Request::Revoke(token) => self.need_to_end_url(*token),
            Request::Promise { .. } if let Slot::Promise(id) = target? => _ = self.graph.need_value_of(id),
            _ => {}
        }
        None
    }

    /// Gives the request to the door, once its rows are at hand.
    pub(super) fn fetch_and_queue(&mut self, waiting: Box<Waiting>) {
        let is_at_hand = self.prefetch(|step| _ = step.need_request(&waiting));
        let lanes = &self.clients.lanes;
        if is_at_hand && lanes.by_line.is_empty() {
            return self.queue_request(waiting);
        }
        // Its key has not been read, so it cannot be told that nothing ran.
        if lanes.requests >= self.limits.open_requests as u64 || lanes.bytes > DOOR_BYTES {
            return self.reply(waiting.first, Reply::Refused(Refusal::Evicted));
        }
        self.join_lane(None, waiting);
    }

    fn join_lane(&mut self, line: Option<Line>, mut waiting: Box<Waiting>) {
        let lanes = &mut self.clients.lanes;
        (lanes.requests, lanes.bytes) = (lanes.requests + 1, lanes.bytes + size_bytes(&waiting.request));
        let lane = lanes.by_line.entry(line).or_default();
        waiting.pin = self.clients.pins.pin(&waiting.keys);
        lane.push_back(waiting);
        if lane.len() == 1 {
            self.advance_lane(line);
        }
    }

    fn advance_lane(&mut self, lane: Option<Line>) {
        while let Some(mut waiting) = self.next_in_lane(lane) {
            let pin = std::mem::take(&mut waiting.pin);
            match lane.is_none().then(|| self.line_for(&waiting.request)) {
                line @ Some(Line::Of(_)) => self.join_lane(line, waiting),
                _ => self.queue_request(waiting),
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

    fn next_in_lane(&mut self, lane: Option<Line>) -> Option<Box<Waiting>> {
        let mut queue = self.clients.lanes.by_line.remove(&lane)?;
        let waiting @ Waiting { request, .. } = &**queue.front().expect("no lane is empty");
        let mut waits_for_all = false;
        let is_at_hand = self.is_at_hand(Waiter::Requests(lane), |step| {
            let is_for_all = lane.is_none() && !matches!(step.line_for(request), Line::Of(_));
            waits_for_all = is_for_all && step.knows_url(request.target());
            if lane.is_some() || is_for_all {
                step.need_request(waiting);
            }
        });
        let may_go = is_at_hand && (!waits_for_all || self.clients.lanes.by_line.is_empty());
        let (next, lanes) = (queue.pop_front_if(|_| may_go), &mut self.clients.lanes);
        if !queue.is_empty() {
            lanes.by_line.insert(lane, queue);
        }
        next.inspect(|next| {
            (lanes.requests, lanes.bytes) = (lanes.requests - 1, lanes.bytes - size_bytes(&next.request))
        })
    }
}
