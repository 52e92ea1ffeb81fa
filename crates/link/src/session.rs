//! One connection, from its preface to its goodbye.
//!
//! Batches leave in the order offered, each once the credit covers it. An acknowledgement rides with the next frame,
//! and goes alone only after `ack_entries` entries or a tick. Remote input never panics, and never makes the link
//! hold more than the credit that it gave.

use std::collections::VecDeque;

use vatkeep_wire::{Ack, Batch, Contest, KernelId, Protocol, Retirement};

use crate::{
    Decoder, Durable, Expired, Frame, Greeting, Interest, Message, PREFACE, Pool, Settings, Violation,
    credit::{Inflow, Outflow},
    pulse::Pulse,
    round_trip::RoundTrip,
    throughput::{Meter, Throughput},
};

const MAX_REASON_BYTES: usize = 400;
/// How long parts of a frame go unanswered, at most.
const PART_ANSWER_US: u64 = 100_000;
/// A larger send buffer is freed when it empties at a tick.
const KEPT_BUFFER_BYTES: usize = 16 << 10;

/// Something from the peer that the link's owner must act on.
#[derive(Clone, PartialEq, Eq, Debug)]
pub enum Event {
    Greeting(Greeting),
    Batch { batch: Batch, backlog: u64 },
    Ack(Ack),
    Goodbye(String),
    Retired(Retirement),
    Reserve { arbiter: KernelId },
    Reserved,
    Contested(Contest),
    Release { contest: u64 },
}

#[derive(Debug)]
pub struct Link {
    settings: Settings,
    protocol: Protocol,
    opened_at_us: u64,
    decoder: Decoder,
    pulse: Pulse,
    /// Since when parts of a frame have been arriving with nothing written in return.
    part_since_us: Option<u64>,
    round_trip: RoundTrip,
    meter: Meter,
    inflow: Inflow,
    outflow: Outflow,
    is_greeted: bool,
    has_said_goodbye: bool,
    /// Durable batches that the credit does not yet cover, each with the backlog behind it.
    waiting: VecDeque<(Batch, u64)>,
    backlog: u64,
    last_sent: u64,
    last_acknowledged: u64,
    unsent_ack: Option<Ack>,
    last_ack_sent: u64,
    outbound: Vec<u8>,
    /// How much of `outbound` has been written.
    written_bytes: usize,
}

impl Link {
    pub fn new(now_us: u64, settings: Settings, protocol: Protocol) -> Self {
        Self {
            settings,
            protocol,
            round_trip: RoundTrip::default(),
            meter: Meter::default(),
            opened_at_us: now_us,
            decoder: Decoder::default(),
            pulse: Pulse::new(now_us),
            part_since_us: None,
            inflow: Inflow::new(&settings),
            outflow: Outflow::default(),
            is_greeted: false,
            has_said_goodbye: false,
            waiting: VecDeque::new(),
            backlog: 0,
            last_sent: 0,
            last_acknowledged: 0,
            unsent_ack: None,
            last_ack_sent: 0,
            outbound: PREFACE.to_vec(),
            written_bytes: 0,
        }
    }

    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// As last timed.
    pub fn round_trip_us(&self) -> Option<u64> {
        self.round_trip.last_us
    }

    pub fn least_round_trip_us(&self) -> Option<u64> {
        self.round_trip.least_us
    }

    /// The most that it can carry in a second, at a full window in each round trip. The peer's widest window is not
    /// known, and is taken for the default, unless ours is wider.
    pub fn most_bytes_per_s(&self) -> Option<u64> {
        let window_bytes = self.settings.max_window_bytes.max(Settings::default().max_window_bytes);
        Some(window_bytes * 1_000_000 / self.round_trip.least_us?.max(1))
    }

    /// What it has been seen to carry since this was last asked.
    pub fn take_throughput(&mut self) -> Option<Throughput> {
        self.meter.news.take()
    }

    /// What our greeting must offer.
    pub fn base_window_bytes(&self) -> u64 {
        self.settings.base_window_bytes
    }

    /// Takes bytes from `input` up to the next event; `None` once it has taken them all.
    pub fn receive(&mut self, now_us: u64, input: &mut &[u8]) -> Result<Option<Event>, Violation> {
        self.meter.now_us = now_us;
        if !input.is_empty() {
            self.pulse.hear(now_us);
        }
        while let Some(frame) = self.decoder.next(input, self.inflow.room_bytes())? {
            if let Some(event) = self.take_frame(now_us, frame)? {
                return Ok(Some(event));
            }
        }
        if self.decoder.is_mid_frame() {
            self.answer_part(now_us);
        }
        Ok(None)
    }

    /// Bytes have come that cannot be read yet, as part of a TLS record does on a slow line.
    pub fn stir(&mut self, now_us: u64) {
        self.pulse.hear(now_us);
        self.answer_part(now_us);
    }

    /// The sender's ping waits behind what it is sending, and its patience may be shorter than our tick.
    fn answer_part(&mut self, now_us: u64) {
        self.pulse.owes_answer = true;
        let since_us = *self.part_since_us.get_or_insert(now_us);
        if now_us >= since_us + PART_ANSWER_US && self.outbound().is_empty() {
            self.write(&Frame::Pong);
            self.part_since_us = Some(now_us);
        }
    }

    fn take_frame(&mut self, now_us: u64, frame: Frame) -> Result<Option<Event>, Violation> {
        match frame {
            // Bytes that are still waiting to be written will do as the answer.
            Frame::Ping if self.outbound().is_empty() => self.write(&Frame::Pong),
            Frame::Ping | Frame::Pong => {}
            Frame::Goodbye(reason) => return Ok(Some(Event::Goodbye(shorten(reason)))),
            Frame::Retired(retirement) => return Ok(Some(Event::Retired(retirement))),
            Frame::Greeting(greeting) if !self.is_greeted => {
                self.is_greeted = true;
                self.outflow.start(greeting.window_bytes);
                self.time_round_trip(now_us);
                return Ok(Some(Event::Greeting(greeting)));
            }
            Frame::Reserve { arbiter } if !self.is_greeted => return Ok(Some(Event::Reserve { arbiter })),
            Frame::Greeting(_) | Frame::Reserve { .. } => return Err(Violation::OutOfTurn),
            Frame::Contested(contest) => return Ok(Some(Event::Contested(contest))),
            Frame::Release { contest } => return Ok(Some(Event::Release { contest })),
            Frame::Timed { at_us } if self.round_trip.echoes(now_us) => self.write(&Frame::Echo { at_us }),
            Frame::Timed { .. } => {}
            Frame::Echo { at_us } => self.round_trip.hear_echo(now_us, at_us),
            _ if !self.is_greeted => return Err(Violation::OutOfTurn),
            // An empty batch would cost the receiver memory and the sender no credit.
            Frame::Batch { batch, .. } if batch.entries.is_empty() => return Err(Violation::Malformed),
            Frame::Batch { batch, backlog } => {
                self.inflow.spend(batch.entries.len() as u64, backlog > 0)?;
                self.pulse.owes_answer = true;
                return Ok(Some(Event::Batch { batch, backlog }));
            }
            Frame::Ack(ack) => {
                self.last_acknowledged = self.last_acknowledged.max(ack.received);
                self.meter.hear_ack(ack.received, &self.round_trip);
                return Ok(Some(Event::Ack(ack)));
            }
            Frame::Credit { limit } => {
                self.outflow.allow(limit);
                self.send_waiting();
            }
            Frame::Reserved => return Ok(Some(Event::Reserved)),
            Frame::Need { limit } => self.inflow.need(limit)?,
            Frame::Forfeit { bytes } => self.inflow.forfeit(bytes)?,
        }
        Ok(None)
    }

    /// How much more to read from the outbox, if this link may hold `buffer_bytes` that it has not written.
    pub fn room_bytes(&self, buffer_bytes: u64) -> u64 {
        let held = self.outflow.unsent_bytes() + self.outbound().len() as u64;
        self.outflow.room_bytes().min(buffer_bytes.saturating_sub(held))
    }

    /// Sets credit aside for a batch that is entering the gate.
    pub fn reserve(&mut self, batch: &Batch) {
        self.outflow.reserve(batch.entries.len() as u64);
    }

    /// New credit for the peer, if any is due. `inbox_bytes` is what the kernel holds and has not yet taken.
    pub fn grant(&mut self, inbox_bytes: u64, pool: &mut Pool) -> Option<Message> {
        self.inflow.grant(inbox_bytes, pool, &self.settings).map(|limit| Message::Credit { limit })
    }

    /// Whether `grant` should be called after each tick, even if nothing arrives.
    pub fn is_granting(&self) -> bool {
        self.inflow.is_unsettled()
    }

    pub fn offer(&mut self, message: Durable<Message>) {
        match message.into_inner() {
            Message::Greeting(greeting) => {
                self.last_ack_sent = greeting.hello.received;
                self.write(&Frame::Greeting(greeting));
            }
            Message::Batch { batch, backlog } => {
                self.waiting.push_back((batch, backlog));
                self.send_waiting();
            }
            Message::Ack(ack) => {
                self.unsent_ack = Some(ack);
                if ack.received.saturating_sub(self.last_ack_sent) >= self.settings.ack_entries {
                    self.write_ack();
                }
            }
            Message::Credit { limit } => self.write(&Frame::Credit { limit }),
            Message::Reserve { arbiter } => self.write(&Frame::Reserve { arbiter }),
            Message::Contested(contest) => self.write(&Frame::Contested(contest)),
            Message::Release { contest } => self.write(&Frame::Release { contest }),
            Message::Reserved => self.write(&Frame::Reserved),
            Message::Goodbye(reason) => {
                self.has_said_goodbye = true;
                self.write(&Frame::Goodbye(shorten(reason)));
            }
            Message::Retired(retirement) => {
                self.has_said_goodbye = true;
                self.write(&Frame::Retired(retirement));
            }
        }
    }

    pub fn has_said_goodbye(&self) -> bool {
        self.has_said_goodbye
    }

    fn send_waiting(&mut self) {
        while let Some((batch, backlog)) =
            self.waiting.pop_front_if(|(batch, _)| self.outflow.spend(batch.entries.len() as u64))
        {
            self.last_sent = batch.first + u64::from(batch.count) - 1;
            let bytes = batch.entries.len() as u64;
            self.meter.note_sent(
                self.last_sent,
                bytes,
                backlog.saturating_mul(bytes) / u64::from(batch.count).max(1),
            );
            self.backlog = backlog;
            self.write(&Frame::Batch { batch, backlog });
        }
        if let Some((batch, _)) = self.waiting.front()
            && let Some(limit) = self.outflow.ask(batch.entries.len() as u64)
        {
            self.write(&Frame::Need { limit });
        }
    }

    fn time_round_trip(&mut self, now_us: u64) {
        if self.round_trip.asks(now_us, self.waiting.is_empty() && self.meter.is_light()) {
            self.write(&Frame::Timed { at_us: now_us });
        }
    }

    fn write(&mut self, frame: &Frame) {
        self.write_ack();
        frame.encode(&mut self.outbound);
        (self.pulse.owes_answer, self.part_since_us) = (false, None);
    }

    fn write_ack(&mut self) {
        if let Some(ack) = self.unsent_ack.take() {
            self.last_ack_sent = ack.received;
            self.write(&Frame::Ack(ack));
        }
    }

    /// Bytes for the peer.
    pub fn outbound(&self) -> &[u8] {
        &self.outbound[self.written_bytes..]
    }

    /// The first `bytes` of `outbound` have been written.
    pub fn wrote(&mut self, bytes: usize) {
        self.written_bytes += bytes;
        if self.written_bytes >= self.outbound.len() / 2 {
            self.outbound.drain(..self.written_bytes);
            self.written_bytes = 0;
        }
    }

    /// Call this every `tick_ms` at most, and no later than `tick_by_us`.
    pub fn tick(&mut self, now_us: u64, interest: Interest) -> Result<(), Expired> {
        self.meter.now_us = now_us;
        if !self.is_greeted && now_us >= self.opened_at_us + self.settings.handshake_ms * 1000 {
            return Err(Expired::Handshake);
        }
        if self.outbound.is_empty() && self.outbound.capacity() > KEPT_BUFFER_BYTES {
            self.outbound = Vec::new();
        }
        if self.pulse.tick(now_us, self.is_owed_answer(), interest, &self.settings)? {
            self.write(&Frame::Ping);
        }
        if self.is_greeted && (self.is_owed_answer() || self.pulse.is_active()) {
            self.time_round_trip(now_us);
        }
        self.inflow.tick(&self.settings);
        if let Some(bytes) = self.outflow.tick(self.backlog > 0) {
            self.write(&Frame::Forfeit { bytes });
        }
        self.write_ack();
        if self.pulse.owes_answer {
            self.write(&Frame::Pong);
        }
        Ok(())
    }

    /// Whether its silence will close it at the next tick.
    pub fn is_about_to_expire(&self) -> bool {
        self.pulse.is_about_to_expire(&self.settings)
    }

    /// Gives the present silence several times as long.
    pub fn excuse(&mut self) {
        self.pulse.is_excused = true;
    }

    pub fn is_excused(&self) -> bool {
        self.pulse.is_excused
    }

    /// Zero while the link needs every tick.
    pub fn tick_by_us(&self, interest: Interest) -> u64 {
        let is_active = self.is_owed_answer()
            || self.pulse.is_active()
            || self.unsent_ack.is_some()
            || self.inflow.is_unsettled()
            || self.outflow.has_surplus();
        if is_active { 0 } else { self.pulse.quiet_until_us(interest, &self.settings) }
    }

    fn is_owed_answer(&self) -> bool {
        !self.is_greeted
            || self.last_sent > self.last_acknowledged
            || self.backlog > 0
            || !self.waiting.is_empty()
            || self.inflow.has_loan()
    }

    /// Returns the link's borrowed credit to the pool, and gives the bytes that it had not written.
    pub fn close(mut self, pool: &mut Pool) -> Vec<u8> {
        self.inflow.repay(pool);
        self.write_ack();
        self.outbound.drain(..self.written_bytes);
        self.outbound
    }
}

fn shorten(mut reason: String) -> String {
    reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
    reason
}
