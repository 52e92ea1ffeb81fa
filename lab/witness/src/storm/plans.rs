//! Random plans for actors.

use fastrand::Rng;
use vatkeep_witness_vat::CoinUse;

use super::{KERNELS, OPEN_PROMISE_MS};
use crate::record::{End, Errand, Failure, Plan};

pub struct Planner {
    pub dice: Rng,
    pub last_id: u64,
}

impl Planner {
    pub fn plan(&mut self, depth: usize, one_way: bool) -> Plan {
        self.last_id += 1;
        let (id, end) = (self.last_id, self.end(one_way));
        let may_wait = !matches!(end, End::Fail(_));
        let errands = (0..self.dice.usize(..=depth)).map(|_| self.errand(depth - 1, may_wait)).collect();
        let coin = match self.dice.u8(..8) {
            0 => CoinUse::Mint,
            1..4 => CoinUse::Shelf(self.dice.u64(..64)),
            _ => CoinUse::Pass,
        };
        Plan { id, errands, coin, end }
    }

    fn errand(&mut self, depth: usize, may_wait: bool) -> Errand {
        let (one_way, pipelined) = (self.dice.u8(..3) == 0, self.dice.u8(..3) == 0);
        let sends = self.dice.usize(1..if pipelined { 7 } else { 3 });
        Errand {
            to: self.dice.usize(..KERNELS),
            via: if pipelined { self.path(1) } else { Vec::new() },
            bounce: self.dice.u8(..3) == 0,
            linger_ms: self.dice.u64(..2) * self.dice.u64(..30),
            gap_ms: if may_wait && (pipelined || self.dice.bool()) { self.dice.u64(..25) } else { 0 },
            one_way,
            expiry_ms: (!one_way && self.dice.u8(..3) == 0).then(|| self.dice.u64(1..800)),
            ballast_bytes: match self.dice.u32(..2000) {
                0 => self.dice.usize(..600_000),
                1..20 => self.dice.usize(..70_000),
                _ => 0,
            },
            tell: (self.dice.u8(..4) == 0).then(|| self.dice.usize(..KERNELS)),
            plans: (0..sends).map(|_| self.plan(if pipelined { 0 } else { depth }, one_way)).collect(),
        }
    }

    fn path(&mut self, least: usize) -> Vec<usize> {
        let most = if self.dice.u8(..10) == 0 { 16 } else { 3 };
        (0..self.dice.usize(least..=most)).map(|_| self.dice.usize(..KERNELS)).collect()
    }

    /// No one hears of a promise that a one-way send returns, so those sends return none.
    fn end(&mut self, one_way: bool) -> End {
        let around_the_default = ..OPEN_PROMISE_MS * 3 / 2;
        match self.dice.u32(..1000) {
            0..50 => End::Fail(Failure::Throw),
            50..70 => End::Fail(Failure::Panic),
            70 => End::Fail(Failure::Spin),
            71 => End::Fail(Failure::Hog),
            72..110 => End::FailLate(Failure::Throw),
            _ if one_way => End::Return,
            110..200 => End::Open {
                deadline_ms: self.dice.bool().then(|| 1 + self.dice.u64(around_the_default) * 2),
                resolve_ms: self.dice.u64(around_the_default),
            },
            200..220 => End::Abandon,
            220..225 => End::Knot(self.path(0)),
            _ => End::Return,
        }
    }
}
