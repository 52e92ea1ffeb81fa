//! The operations of a workload, in order of arrival. They depend on the file and the seed alone, so every machine
//! of a drill draws the same ones, and so does a machine that is started again.

mod payments;

use std::collections::VecDeque;

use fastrand::Rng;
pub use payments::Part;
use serde::{Deserialize, Serialize};

use crate::workload::{Kind, Stream, Workload};

/// Microseconds since the start of load.
pub type Micros = i64;

pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / 1e6
}

/// The bytes in a message that does not carry the stream's payload.
pub const PLAIN_BYTES: u32 = 64;

/// Written as `[kernel, ledger, account, amount]`.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(from = "(usize, usize, u64, i64)", into = "(usize, usize, u64, i64)")]
pub struct Leg {
    pub kernel: usize,
    pub ledger: usize,
    pub account: u64,
    pub amount: i64,
}

impl From<(usize, usize, u64, i64)> for Leg {
    fn from((kernel, ledger, account, amount): (usize, usize, u64, i64)) -> Self {
        Self { kernel, ledger, account, amount }
    }
}

impl From<Leg> for (usize, usize, u64, i64) {
    fn from(leg: Leg) -> Self {
        (leg.kernel, leg.ledger, leg.account, leg.amount)
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub id: u64,
    pub stream: usize,
    pub kind: Kind,
    /// The scheduled arrival.
    pub at: Micros,
    pub origin: usize,
    pub escrow: usize,
    /// An operation that moves no money has one leg, which names its target.
    pub legs: Vec<Leg>,
    pub payload: u32,
    /// The depth of a `pipelined`, or the references of a `churn`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<Micros>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub duplicate: bool,
    /// For a call to a bank: the kernel of the hub that the bank is meant to have at the arrival.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hub: Option<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returns: Option<Part>,
}

impl Operation {
    pub fn kernels(&self) -> impl Iterator<Item = usize> {
        std::iter::once(self.origin).chain(self.legs.iter().map(|leg| leg.kernel)).chain(self.hub)
    }

    pub fn links(&self) -> impl Iterator<Item = (usize, usize)> {
        let between_legs = (self.kind == Kind::Handoff).then(|| (self.legs[0].kernel, self.legs[1].kernel));
        self.legs.iter().map(|leg| (self.hub.unwrap_or(self.origin), leg.kernel)).chain(between_legs)
    }
}

/// Draws a place with the given weights.
struct Weights {
    cumulative: Vec<f64>,
}

impl Weights {
    fn new(weights: impl Iterator<Item = f64>) -> Self {
        let running = |sum: &mut f64, weight| {
            *sum += weight;
            Some(*sum)
        };
        Self { cumulative: weights.scan(0.0, running).collect() }
    }

    fn zipf(count: usize, exponent: f64) -> Self {
        Self::new((1..=count).map(|rank| (rank as f64).powf(-exponent)))
    }

    fn draw(&self, rng: &mut Rng) -> usize {
        self.draw_other(rng, self.cumulative.len(), &[])
    }

    /// Draws among the first `count` places, leaving out `taken`, which is sorted and leaves at least one.
    fn draw_other(&self, rng: &mut Rng, count: usize, taken: &[usize]) -> usize {
        let start = |place: usize| place.checked_sub(1).map_or(0.0, |before| self.cumulative[before]);
        let weight = |place: usize| self.cumulative[place] - start(place);
        let mut point = rng.f64() * (start(count) - taken.iter().map(|place| weight(*place)).sum::<f64>());
        for place in taken {
            point += if point >= start(*place) { weight(*place) } else { 0.0 };
        }
        let found = self.cumulative[..count].partition_point(|sum| *sum <= point);
        // Rounding can land on a taken place, or past the last.
        (found..count).chain(0..count).find(|place| !taken.contains(place)).expect("a place is left")
    }
}

struct Source<'a> {
    workload: &'a Workload,
    stream: &'a Stream,
    index: usize,
    rng: Rng,
    /// Each origin, lowest first, with its candidate targets.
    origins: Vec<(usize, Vec<usize>)>,
    origin: Weights,
    target: Weights,
    account: Weights,
    kind: Weights,
    payload: Weights,
    /// The next arrival, until the stream has ended.
    next_s: Option<f64>,
    returnable: payments::Returnable,
}

impl<'a> Source<'a> {
    fn new(workload: &'a Workload, index: usize, rng: Rng) -> Self {
        let stream = workload.streams[index].get_ref();
        let (mut origins, targets) = (workload.members(&stream.origin), workload.members(&stream.targets));
        origins.sort_unstable();
        let mut source = Self {
            origin: Weights::zipf(origins.len(), stream.zipf.origin),
            target: Weights::zipf(targets.len(), stream.zipf.target),
            account: Weights::zipf(workload.accounts_per_ledger as usize, stream.zipf.account),
            kind: Weights::new(stream.mix.values().copied()),
            payload: Weights::new(stream.payload.iter().flatten().map(|(_, share)| *share)),
            origins: origins
                .into_iter()
                .map(|origin| (origin, workload.candidates(origin, &targets)))
                .collect(),
            workload,
            stream,
            index,
            rng,
            next_s: None,
            returnable: payments::Returnable::default(),
        };
        source.next_s = source.arrival_after(0.0);
        source
    }

    /// A Poisson process whose rate varies: each straight piece is thinned from its own peak.
    fn arrival_after(&mut self, mut time: f64) -> Option<f64> {
        for piece in self.stream.rate.windows(2) {
            let ([start, first_rate], [end, last_rate]) = (piece[0], piece[1]);
            let peak = first_rate.max(last_rate);
            time = time.max(start);
            while time < end && peak > 0.0 {
                time = end.min(time - (1.0 - self.rng.f64()).ln() * self.stream.batch as f64 / peak);
                let rate = first_rate + (last_rate - first_rate) * (time - start) / (end - start);
                if time < end && self.rng.f64() * peak < rate {
                    return Some(time).filter(|time| *time < self.workload.time.load_s);
                }
            }
        }
        None
    }

    fn operation(&mut self, id: u64, at_s: f64) -> Operation {
        let (stream, workload, rng) = (self.stream, self.workload, &mut self.rng);
        let kind = *stream.mix.keys().nth(self.kind.draw(rng)).expect("a weight for each kind");
        if kind.is_by_name() {
            return self.payment(id, at_s, kind);
        }
        let (origin, candidates) = &self.origins[self.origin.draw(rng)];
        let mut within = |range: Option<[u32; 2]>| range.map(|[min, max]| rng.u32(min..=max));
        let (leg_count, count) = match kind {
            Kind::MultiParty => {
                (within(stream.legs).map_or(2, |legs| candidates.len().min(legs as usize)), None)
            }
            Kind::Pipelined => (2, within(stream.depth)),
            Kind::Churn => (1, within(stream.churn_refs)),
            _ => (1 + usize::from(kind.is_settlement()), None),
        };
        let (mut legs, mut taken) = (Vec::with_capacity(leg_count), Vec::new());
        for _ in 0..leg_count {
            let place = self.target.draw_other(rng, candidates.len(), &taken);
            taken.insert(taken.partition_point(|other| *other < place), place);
            let (ledger, account) = match rng.f64() * 100.0 < stream.hot_account_pct {
                true => (0, 0),
                false => (rng.usize(..workload.ledgers()), self.account.draw(rng) as u64),
            };
            legs.push(Leg { kernel: candidates[place], ledger, account, amount: rng.i64(1..=1000) });
        }
        legs[0].amount = -legs[1..].iter().map(|leg| leg.amount).sum::<i64>();
        if kind == Kind::Refund {
            // The first number that no ledger has opened.
            legs[1].account = workload.accounts_per_ledger;
        }
        let release = kind.is_hold().then(|| match (stream.release_at_s, stream.hold_s) {
            (None, Some([min, max])) => at_s + min + rng.f64() * (max - min),
            (shared, _) => shared.unwrap_or(at_s).max(at_s),
        });
        Operation {
            id,
            stream: self.index,
            kind,
            at: micros(at_s),
            origin: *origin,
            escrow: rng.usize(..workload.escrows()),
            legs,
            payload: stream.payload.as_ref().map_or(PLAIN_BYTES, |sizes| sizes[self.payload.draw(rng)].0),
            count,
            // Vats' clocks count milliseconds.
            release: release.map(|at_s| (at_s * 1e3).ceil() as Micros * 1000),
            duplicate: rng.f64() * 100.0 < workload.client.duplicate_pct,
            hub: None,
            returns: None,
        }
    }
}

pub struct Plan<'a> {
    sources: Vec<Source<'a>>,
    batch: VecDeque<Operation>,
    next_id: u64,
}

impl<'a> Plan<'a> {
    pub fn new(workload: &'a Workload) -> Self {
        let mut rng = Rng::with_seed(workload.seed);
        let sources =
            (0..workload.streams.len()).map(|index| Source::new(workload, index, rng.fork())).collect();
        Self { sources, batch: VecDeque::new(), next_id: 0 }
    }
}

impl Iterator for Plan<'_> {
    type Item = Operation;

    fn next(&mut self) -> Option<Operation> {
        if self.batch.is_empty() {
            let running = self.sources.iter_mut().filter_map(|source| Some((source.next_s?, source)));
            let (at_s, source) = running.min_by(|a, b| a.0.total_cmp(&b.0))?;
            for _ in 0..source.stream.batch {
                self.batch.push_back(source.operation(self.next_id, at_s));
                self.next_id += 1;
            }
            source.next_s = source.arrival_after(at_s);
        }
        self.batch.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(edits: &[(&str, &str)], seed: u64) -> Vec<Operation> {
        let text = include_str!("../../../workloads/faults.toml").to_string();
        let text = edits.iter().fold(text, |text, (old, new)| text.replacen(old, new, 1));
        Plan::new(&Workload::parse(&text, Some(seed), None).unwrap()).collect()
    }

    fn assert_near(count: usize, expected: f64) {
        assert!((count as f64 / expected - 1.0).abs() < 0.06, "{count} is not near {expected}");
    }

    #[test]
    fn a_seed_fixes_every_draw() {
        assert!(plan(&[], 1) == plan(&[], 1) && plan(&[], 1) != plan(&[], 2));
    }

    #[test]
    fn arrivals_follow_the_lines_between_points_and_stop_outside_them() {
        let rate = "[[2, 0], [12, 8000], [12, 1000], [20, 1000]]\nbatch = 2";
        let operations = plan(&[("[[0, 3000], [30, 3000]]", rate)], 1);
        let between = |from, to| operations.iter().filter(|op| (from..to).contains(&seconds(op.at))).count();
        assert_eq!(between(0.0, 2.0) + between(20.0, 99.0), 0);
        assert_near(between(2.0, 7.0), 10_000.0);
        assert_near(between(7.0, 12.0), 30_000.0);
        assert_near(between(12.0, 20.0), 8000.0);
        assert!(operations.chunks(2).all(|batch| batch[0].at == batch[1].at));
    }

    #[test]
    fn kinds_origins_and_hot_accounts_have_their_stated_shares() {
        let operations = plan(&[("deadline_s", "hot_account_pct = 50\ndeadline_s")], 1);
        let count = |test: &dyn Fn(&Operation) -> bool| operations.iter().filter(|op| test(op)).count();
        assert_near(count(&|op| op.kind == Kind::Notice), 9000.0);
        assert_near(count(&|op| op.origin == 0), count(&|op| op.origin == 3) as f64 * 4f64.powf(0.8));
        assert_near(count(&|op| (op.legs[0].ledger, op.legs[0].account) == (0, 0)), 45_000.0);
    }

    #[test]
    fn legs_balance_and_use_different_kernels_however_skewed_the_draw() {
        for op in plan(&[("target = 0.8", "target = 50")], 1) {
            let mut kernels: Vec<_> = op.kernels().collect();
            kernels.sort_unstable();
            kernels.dedup();
            assert_eq!(kernels.len(), op.legs.len() + 1);
            assert_eq!(op.legs.iter().map(|leg| leg.amount).sum::<i64>(), 0);
        }
    }
}
