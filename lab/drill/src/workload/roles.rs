//! Which kernels of a scheme are hubs and banks, and which hub each bank sends through.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};

use super::{FaultKind, Workload};

#[derive(Clone, Debug, Default)]
pub struct Roles {
    pub hubs: Vec<usize>,
    /// Lowest first.
    pub banks: Vec<usize>,
    /// Each bank that the file moves, with the times at which it leaves and comes back.
    moves: Vec<(usize, f64, f64)>,
}

impl Roles {
    pub(super) fn of(workload: &Workload) -> Self {
        let Some(scheme) = &workload.scheme else { return Self::default() };
        let (mut banks, mut moves) = (workload.members(&scheme.banks), Vec::new());
        banks.sort_unstable();
        for fault in workload.faults.iter().map(|it| it.get_ref()).filter(|it| it.kind == FaultKind::Move) {
            for (place, bank) in workload.members(&fault.target).into_iter().enumerate() {
                let at_s = fault.at_s + fault.stagger_s * place as f64;
                moves.push((bank, at_s, at_s + fault.for_s.unwrap_or(0.0)));
            }
        }
        Self { hubs: workload.members(&scheme.hubs), banks, moves }
    }

    pub fn is_hub(&self, kernel: usize) -> bool {
        self.hubs.contains(&kernel)
    }

    pub fn is_bank(&self, kernel: usize) -> bool {
        self.banks.binary_search(&kernel).is_ok()
    }

    /// Banks are dealt to the hubs in turn, and a move is to the next hub.
    pub fn hub_of(&self, bank: usize, has_moved: bool) -> usize {
        let place = self.banks.partition_point(|other| *other < bank);
        self.hubs[(place + usize::from(has_moved)) % self.hubs.len()]
    }

    pub fn hub_at(&self, bank: usize, at_s: f64) -> usize {
        let is_away = |&(moved, from, until): &_| moved == bank && (from..until).contains(&at_s);
        self.hub_of(bank, self.moves.iter().any(is_away))
    }
}

impl Workload {
    /// The number of each window that is closed under load, with its time.
    pub fn closes(&self) -> impl Iterator<Item = (u64, f64)> {
        let window_s = self.scheme.as_ref().map_or(f64::INFINITY, |scheme| scheme.window_s);
        (1..).map(move |number| (number, number as f64 * window_s)).take_while(|it| it.1 < self.time.load_s)
    }

    /// Those, and the one that is closed after the drain.
    pub fn windows(&self) -> RangeInclusive<u64> {
        1..=self.closes().count() as u64 + 1
    }

    /// With only the first `count` of the file's hubs. The other hubs' kernels stay idle.
    pub fn with_hubs(mut self, count: Option<usize>) -> Result<Self> {
        let (Some(count), most) = (count, self.roles.hubs.len()) else { return Ok(self) };
        ensure!(most > 0, "--hubs needs a file with a [scheme]");
        ensure!((1..=most).contains(&count), "--hubs must be from 1 to {most}");
        self.roles.hubs.truncate(count);
        Ok(self)
    }
}
