//! What should happen to traffic between any two ends. Connections copy their part whenever it changes.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use slab::Slab;

use crate::End;

/// How one direction carries bytes. The default adds nothing.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub struct Shape {
    pub delay: Duration,
    /// A uniform extra delay of up to this much.
    pub jitter: Duration,
    /// A cap for each connection.
    pub bytes_per_s: Option<u64>,
    /// Delivers pieces of 1 to this many bytes, with a pause between them so that each is read alone.
    pub split_bytes: Option<usize>,
}

impl Shape {
    /// One direction's half of a round trip and of its jitter.
    pub fn half_of(round_trip: Duration, jitter: Duration) -> Self {
        Self { delay: round_trip / 2, jitter: jitter / 2, ..Self::default() }
    }
}

#[derive(Clone, PartialEq, Eq, Debug)]
pub enum Ends {
    All,
    Only(Vec<End>),
}

impl Ends {
    pub(crate) fn has(&self, end: End) -> bool {
        match self {
            Self::All => true,
            Self::Only(ends) => ends.contains(&end),
        }
    }
}

impl From<End> for Ends {
    fn from(end: End) -> Self {
        Self::Only(vec![end])
    }
}

impl FromIterator<End> for Ends {
    fn from_iter<I: IntoIterator<Item = End>>(ends: I) -> Self {
        Self::Only(ends.into_iter().collect())
    }
}

pub(crate) enum Outage {
    Cut(Ends, Ends),
    OneWayCut(Ends, Ends),
    Down(Ends, Ends),
    Off(End),
    Stranding(Ends, Ends),
    Loss(Ends, Ends, f64),
}

impl Outage {
    /// Each connection that it touches has one of these ends.
    pub fn concerns(&self) -> Ends {
        match self {
            Self::Cut(ends, _)
            | Self::OneWayCut(ends, _)
            | Self::Down(ends, _)
            | Self::Stranding(ends, _)
            | Self::Loss(ends, ..) => ends.clone(),
            Self::Off(end) => (*end).into(),
        }
    }
}

/// The rules for one direction.
#[derive(Clone, Copy, Default)]
pub(crate) struct Verdict {
    pub shape: Shape,
    pub silent: bool,
    pub down: bool,
    pub sender_off: bool,
    /// The connection will be silent for good.
    pub strands: bool,
    /// The chance that a packet is lost.
    pub loss: f64,
}

#[derive(Default)]
pub(crate) struct Rules {
    pub default_shape: Shape,
    pub shapes: HashMap<(End, End), Shape>,
    pub outages: Slab<Outage>,
    counters: HashMap<(End, End), Arc<AtomicU64>>,
}

impl Rules {
    pub fn verdict(&self, from: End, to: End) -> Verdict {
        let shape = self.shapes.get(&(from, to)).copied().unwrap_or(self.default_shape);
        let mut verdict = Verdict { shape, ..Verdict::default() };
        let between = |a: &Ends, b: &Ends| a.has(from) && b.has(to) || a.has(to) && b.has(from);
        for (_, outage) in &self.outages {
            match outage {
                Outage::Cut(a, b) => verdict.silent |= between(a, b),
                Outage::OneWayCut(a, b) => verdict.silent |= a.has(from) && b.has(to),
                Outage::Down(a, b) => verdict.down |= between(a, b),
                Outage::Stranding(a, b) => verdict.strands |= between(a, b),
                Outage::Loss(a, b, chance) if between(a, b) => verdict.loss = verdict.loss.max(*chance),
                Outage::Loss(..) => {}
                Outage::Off(end) => {
                    verdict.silent |= *end == from || *end == to;
                    verdict.sender_off |= *end == from;
                }
            }
        }
        verdict
    }

    pub fn counter(&mut self, from: End, to: End) -> Arc<AtomicU64> {
        self.counters.entry((from, to)).or_default().clone()
    }

    pub fn bytes(&self, wanted: impl Fn(End, End) -> bool) -> u64 {
        let counters = self.counters.iter().filter(|((from, to), _)| wanted(*from, *to));
        counters.map(|(_, counter)| counter.load(Ordering::Relaxed)).sum()
    }
}
