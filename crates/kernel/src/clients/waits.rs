//! How long clients' calls take, from their arrival until their outcomes are durable, by vat and method.

use std::collections::VecDeque;

use smol_str::SmolStr;

use super::{ClientStep, traffic::Gauge};
use crate::{
    Lookup, RequestId,
    admin::{WaitHistogram, Waits},
    state::VatId,
};

/// Clients choose methods' names, so those past this many are counted together.
const MOST_SERIES: usize = 512;

/// What a call was to. With no vat, its target is another kernel's, or is a promise.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Callee {
    pub vat: Option<VatId>,
    pub method: SmolStr,
}

/// A call that is being timed. Its callee is forgotten while no one waits for it, so that it costs no memory.
pub(super) struct Timing {
    pub callee: Option<Callee>,
    pub since_us: i64,
}

#[derive(Default)]
pub(super) struct Timings {
    series: Vec<(Option<Callee>, Waits)>,
    places: Lookup<Option<Callee>, usize>,
    /// The series of the last call to end.
    last: usize,
    /// Replies that have yet to pass the gate, in order, each with its series and its call's arrival.
    leaving: VecDeque<(RequestId, usize, i64)>,
    pub gauge: Gauge,
}

impl Timings {
    /// The call has ended. If `reply` is being sent, it is timed until that leaves.
    pub fn ended(&mut self, Timing { callee, since_us }: Timing, reply: Option<RequestId>, now_us: u64) {
        if self.series.get(self.last).is_none_or(|(last, _)| *last != callee) {
            let callee = callee
                .filter(|it| self.series.len() < MOST_SERIES || self.places.contains_key(&Some(it.clone())));
            self.last = *self.places.entry(callee).or_insert_with_key(|callee| {
                self.series.push((callee.clone(), Waits::default()));
                self.series.len() - 1
            });
        }
        let place = self.last;
        match reply {
            Some(id) => self.leaving.push_back((id, place, since_us)),
            None => self.series[place].1.add(now_us.saturating_add_signed(-since_us)),
        }
    }
}

impl ClientStep<'_> {
    pub fn reply_left(&mut self, id: RequestId) {
        self.clients.leaving.left(id);
        let timings = &mut self.clients.timings;
        if let Some((_, place, since_us)) = timings.leaving.pop_front_if(|(next, ..)| *next == id) {
            let wait_us = self.clock.now.steady_us.saturating_add_signed(-since_us);
            timings.series[place].1.add(wait_us);
            timings.gauge.call_ended(self.clock.now.steady_us, wait_us);
        }
    }

    /// When a promise was made, to the second. It may have been before this process started.
    pub(super) fn made_at_us(&self, since_s: u32) -> i64 {
        let age_s = self.clock.uptime_s().saturating_sub(since_s);
        self.clock.now.steady_us as i64 - i64::from(age_s) * 1_000_000
    }

    pub(crate) fn list_waits(&self) -> Vec<WaitHistogram> {
        let mut merged = std::collections::BTreeMap::<_, Waits>::new();
        // A vat's name may have been another's, which was terminated.
        for (callee, waits) in &self.clients.timings.series {
            let vat = callee.as_ref().and_then(|it| it.vat).map_or("", |vat| &self.vats[vat].row.name);
            *merged.entry((vat, callee.as_ref().map_or("", |it| &it.method))).or_default() += waits;
        }
        let describe = |((vat, method), waits): ((&str, &str), _)| WaitHistogram {
            vat: vat.into(),
            method: method.into(),
            waits,
        };
        merged.into_iter().map(describe).collect()
    }
}
