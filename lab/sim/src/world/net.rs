//! The network: ordered byte streams with delay, small buffers and silent cuts, as TCP gives them.
//!
//! Bytes that meet a cut or a paused machine wait, and arrive late if both ends still have the connection. A process
//! that is killed closes its connections; one that loses power closes none, and answers later bytes with a reset.

use std::{
    collections::{BTreeSet, VecDeque},
    hash::Hasher,
};

use vatkeep_engine::{ConnId, Side};

use super::{Event, World, kernel_id};

/// One side of a connection. The other side of end `n` is end `n ^ 1`.
struct End {
    machine: usize,
    /// `None` once this side has closed it, or has died.
    conn: Option<ConnId>,
    /// What is on its way here, and when it may arrive. No bytes is the other side's close.
    inbound: VecDeque<(u64, Vec<u8>)>,
    inbound_bytes: usize,
    has_sent_close: bool,
}

#[derive(Default)]
pub struct Net {
    ends: Vec<End>,
    /// Pairs of machines, from and to, between which nothing passes.
    cuts: BTreeSet<(usize, usize)>,
    /// Ends whose next bytes met a cut or a machine that was not running.
    stalled: BTreeSet<usize>,
}

impl Net {
    pub fn passes(&self, from: usize, to: usize) -> bool {
        !self.cuts.contains(&(from, to))
    }
}

impl World {
    pub(super) fn latency_us(&mut self) -> u64 {
        let slow = if self.rng.u32(..50) == 0 { 20 } else { 1 };
        self.setup.latency_us + self.rng.u64(..=self.setup.jitter_us * slow)
    }

    pub(super) fn cut_machines(&mut self, from: usize, to: usize) {
        self.net.cuts.insert((from, to));
    }

    pub(super) fn join_machines(&mut self, from: usize, to: usize) {
        self.net.cuts.remove(&(from, to));
        self.retry_stalled();
    }

    /// Ends every cut.
    pub fn heal(&mut self) {
        self.say(format_args!("every cut heals"));
        self.net.cuts.clear();
        self.retry_stalled();
    }

    pub(super) fn retry_stalled(&mut self) {
        for end in std::mem::take(&mut self.net.stalled) {
            let delay_us = self.latency_us();
            self.schedule(delay_us, Event::Arrive(end));
        }
    }

    /// A dial has had time to reach the peer, and for the answer to come back.
    pub(super) fn finish_dial(&mut self, from: usize, peer: usize) {
        let reachable = |&to: &usize| {
            self.net.passes(from, to) && self.net.passes(to, from) && !self.machines[to].is_paused
        };
        let candidates: Vec<usize> = (0..self.machines.len())
            .filter(|&to| self.machines[to].kernel == peer)
            .filter(reachable)
            .collect();
        if self.machines[from].is_paused {
            return;
        }
        if candidates.is_empty() {
            self.with_engine(from, |engine| engine.dial_is_untaken(kernel_id(peer)));
            return;
        }
        let (dialler, protocol) = (kernel_id(self.machines[from].kernel), vatkeep_wire::Protocol::NEWEST);
        let accepted = candidates.into_iter().find_map(|to| {
            Some((to, self.with_engine(to, |engine| engine.opened(dialler, Side::Accepted, protocol))??))
        });
        let Some((to, theirs)) = accepted else {
            self.with_engine(from, |engine| engine.dial_failed(kernel_id(peer), "refused".into()));
            return;
        };
        let ours = self
            .with_engine(from, |engine| engine.opened(kernel_id(peer), Side::Dialled, protocol))
            .flatten();
        let first = self.net.ends.len();
        for (machine, conn) in [(from, ours), (to, Some(theirs))] {
            if let Some((conn, leader)) = conn.zip(self.machines[machine].leader.as_mut()) {
                leader.ends.insert(conn, self.net.ends.len());
            }
            let inbound = VecDeque::new();
            self.net.ends.push(End { machine, conn, inbound, inbound_bytes: 0, has_sent_close: false });
        }
        if ours.is_none() {
            self.close_end(first, vec![]);
        }
    }

    fn transmit(&mut self, from: usize, bytes: Vec<u8>) {
        self.fingerprint.write(&bytes);
        let kernels = [from, from ^ 1].map(|end| self.machines[self.net.ends[end].machine].kernel);
        let detour_us = if kernels == [0, 1] { self.setup.detour_us } else { 0 };
        let earliest_us = self.now_us + self.latency_us() + detour_us;
        let end = &mut self.net.ends[from ^ 1];
        end.inbound_bytes += bytes.len();
        end.inbound.push_back((earliest_us, bytes));
        if end.inbound.len() == 1 {
            self.schedule(earliest_us - self.now_us, Event::Arrive(from ^ 1));
        }
    }

    /// Writes as much of a connection's output as the socket takes.
    pub(super) fn flush(&mut self, end: usize) {
        let End { machine, conn: Some(conn), .. } = self.net.ends[end] else { return };
        let room = self.setup.socket_bytes.saturating_sub(self.net.ends[end ^ 1].inbound_bytes);
        let Some(leader) = self.machines[machine].leader.as_mut() else { return };
        let outbound = leader.engine.outbound(conn);
        let mut bytes = outbound[..outbound.len().min(room)].to_vec();
        if bytes.is_empty() {
            return;
        }
        leader.engine.wrote(conn, bytes.len());
        if leader.engine.is_ready() {
            self.wake(machine);
        }
        if bytes.len() > 1 && self.rng.u32(..16) == 0 {
            let rest = bytes.split_off(self.rng.usize(1..bytes.len()));
            self.transmit(end, std::mem::replace(&mut bytes, rest));
        }
        self.transmit(end, bytes);
    }

    pub(super) fn close_end(&mut self, end: usize, last_bytes: Vec<u8>) {
        self.net.ends[end].conn = None;
        if std::mem::replace(&mut self.net.ends[end].has_sent_close, true) {
            return;
        }
        if !last_bytes.is_empty() && self.rng.u32(..8) > 0 {
            self.transmit(end, last_bytes);
        }
        self.transmit(end, vec![]);
    }

    /// The machine has lost this connection without a word to the other side.
    pub(super) fn abandon_end(&mut self, end: usize) {
        self.net.ends[end].conn = None;
    }

    /// Loses what is in flight between two machines, and tells both ends.
    pub(super) fn reset_machines(&mut self, a: usize, b: usize) {
        for end in 0..self.net.ends.len() {
            let pair = (self.net.ends[end].machine, self.net.ends[end ^ 1].machine);
            if (pair == (a, b) || pair == (b, a)) && self.net.ends[end].conn.is_some() {
                self.net.ends[end].inbound.clear();
                self.transmit(end ^ 1, vec![]);
            }
        }
    }

    pub(super) fn arrive(&mut self, end: usize) {
        let (to, from) = (self.net.ends[end].machine, self.net.ends[end ^ 1].machine);
        let is_dark = self.machines[to].is_paused || !self.machines[to].has_power;
        if is_dark || !self.net.passes(from, to) {
            self.net.stalled.insert(end);
            return;
        }
        let now_us = self.now_us;
        while let Some((_, bytes)) = self.net.ends[end].inbound.pop_front_if(|(at_us, _)| *at_us <= now_us) {
            self.net.ends[end].inbound_bytes -= bytes.len();
            match self.net.ends[end].conn {
                Some(conn) if bytes.is_empty() => {
                    self.with_engine(to, |engine| engine.closed(conn, "the peer closed it".into()));
                }
                Some(conn) => drop(self.with_engine(to, |engine| engine.received(conn, &bytes))),
                None => self.close_end(end, vec![]),
            }
        }
        if let Some(&(at_us, _)) = self.net.ends[end].inbound.front() {
            self.schedule(at_us - now_us, Event::Arrive(end));
        }
        if !self.machines[from].is_paused {
            self.flush(end ^ 1);
        }
    }
}
