//! The credit window, which bounds what a kernel holds in memory for all its peers together.
//!
//! Every peer has a small base window. A busy peer borrows more from one [`Pool`], and hands it back when it goes
//! idle. Credit is never withdrawn, so what is lent counts against the pool until it is spent *and* the kernel has
//! taken the entries. Shares never exceed the pool; entries too large for a share may borrow as much again.
//!
//! A reset loses whatever the kernel has not taken, so a window is no wider than it must be to keep the kernel fed:
//! it doubles when the kernel runs dry while the sender has more, and narrows while a queue stands.

use vatkeep_wire::Batch;

use crate::{Settings, Violation};

/// What all of one kernel's links have borrowed.
#[derive(Debug, Default)]
pub struct Pool {
    lent_bytes: u64,
    busy_links: u64,
}

impl Pool {
    pub fn lent_bytes(&self) -> u64 {
        self.lent_bytes
    }
}

/// The receiving half.
#[derive(Debug)]
pub(crate) struct Inflow {
    limit: u64,
    spent: u64,
    spent_at_tick: u64,
    needed_limit: u64,
    /// The length of the last batch that had to wait for credit. So much of a window may go unused.
    needed_bytes: u64,
    has_backlog: bool,
    was_streaming: bool,
    /// What the link would like, if the pool allows.
    wanted_bytes: u64,
    /// How much the kernel had taken when that was last judged, and at the last tick.
    taken_at_judging: u64,
    taken_at_tick: u64,
    taken: u64,
    /// The least that the kernel has had waiting since each.
    least_waiting_bytes: u64,
    has_run_dry: bool,
    /// This link's part of the pool's two counts.
    borrowed_bytes: u64,
    counted_busy: bool,
}

impl Inflow {
    pub fn new(settings: &Settings) -> Self {
        Self {
            limit: settings.base_window_bytes,
            spent: 0,
            spent_at_tick: 0,
            needed_limit: 0,
            needed_bytes: 0,
            has_backlog: false,
            was_streaming: false,
            wanted_bytes: settings.base_window_bytes,
            taken_at_judging: 0,
            taken_at_tick: 0,
            taken: 0,
            least_waiting_bytes: u64::MAX,
            has_run_dry: true,
            borrowed_bytes: 0,
            counted_busy: false,
        }
    }

    pub fn room_bytes(&self) -> u64 {
        self.limit - self.spent
    }

    pub fn spend(&mut self, bytes: u64, has_backlog: bool) -> Result<(), Violation> {
        if bytes > self.room_bytes() {
            return Err(Violation::Overdrawn);
        }
        self.spent += bytes;
        self.has_backlog = has_backlog;
        Ok(())
    }

    pub fn forfeit(&mut self, bytes: u64) -> Result<(), Violation> {
        self.spend(bytes, false)?;
        self.spent_at_tick += bytes;
        self.was_streaming = false;
        Ok(())
    }

    pub fn need(&mut self, limit: u64) -> Result<(), Violation> {
        if limit > self.spent + Batch::MAX_BYTES as u64 {
            return Err(Violation::Overdrawn);
        }
        (self.needed_limit, self.needed_bytes) = (limit, limit.saturating_sub(self.spent));
        Ok(())
    }

    pub fn tick(&mut self, settings: &Settings) {
        self.was_streaming = self.spent - self.spent_at_tick >= settings.base_window_bytes / 2;
        self.spent_at_tick = self.spent;
        let taken_bytes = self.taken - std::mem::replace(&mut self.taken_at_tick, self.taken);
        if !std::mem::replace(&mut self.has_run_dry, self.taken == self.spent) {
            // The kernel is the bottleneck, and has no use for more than it takes in a tick.
            self.wanted_bytes =
                self.wanted_bytes.min(taken_bytes.max(settings.base_window_bytes.div_ceil(8)));
        }
    }

    fn judge_window(&mut self, inbox_bytes: u64, settings: &Settings) {
        let base = settings.base_window_bytes;
        self.taken = self.spent.saturating_sub(inbox_bytes).max(self.taken);
        self.has_run_dry |= inbox_bytes == 0;
        self.least_waiting_bytes = self.least_waiting_bytes.min(inbox_bytes);
        let since_bytes = self.taken - self.taken_at_judging;
        self.wanted_bytes = match (inbox_bytes, self.has_backlog) {
            (0, false) => self.wanted_bytes.max(base),
            (0, true) if since_bytes >= self.wanted_bytes / 2 => {
                (2 * self.wanted_bytes).min(settings.max_window_bytes)
            }
            _ if since_bytes >= 2 * self.wanted_bytes => {
                let spare_bytes = (self.least_waiting_bytes / 2).min(self.wanted_bytes.saturating_sub(base));
                self.wanted_bytes - spare_bytes
            }
            _ => return,
        };
        (self.taken_at_judging, self.least_waiting_bytes) = (self.taken, u64::MAX);
    }

    /// Whether the peer holds credit from the pool, which only it or the end of the link can give back.
    pub fn has_loan(&self) -> bool {
        self.borrowed_bytes > 0
    }

    /// Whether `grant` may have something to do though nothing has arrived.
    pub fn is_unsettled(&self) -> bool {
        self.counted_busy || self.needed_limit > self.limit
    }

    /// The new limit, if it is worth a frame. `inbox_bytes` is what the kernel has not yet taken.
    pub fn grant(&mut self, inbox_bytes: u64, pool: &mut Pool, settings: &Settings) -> Option<u64> {
        self.repay(pool);
        let base = settings.base_window_bytes;
        let taken = self.spent.saturating_sub(inbox_bytes);
        let mut window = base;
        if self.has_backlog || self.was_streaming {
            self.counted_busy = true;
            pool.busy_links += 1;
            let free = settings.pool_bytes.saturating_sub(pool.lent_bytes);
            window = (base + free.min(settings.pool_bytes / pool.busy_links)).min(settings.max_window_bytes);
        }
        self.judge_window(inbox_bytes, settings);
        window = window.min(self.wanted_bytes);
        if window == settings.max_window_bytes && window > base {
            window += self.needed_bytes.min(settings.pool_bytes.saturating_sub(pool.lent_bytes + window));
        }
        let mut limit = taken + window;
        let is_blocked = self.needed_limit > self.limit;
        if is_blocked && inbox_bytes == 0 && pool.lent_bytes < 2 * settings.pool_bytes {
            limit = limit.max(self.needed_limit);
        }
        let is_due = limit >= self.limit + window.div_ceil(4) || (is_blocked && limit >= self.needed_limit);
        if is_due {
            self.limit = limit;
        }
        self.borrowed_bytes = (self.limit - taken).saturating_sub(base);
        pool.lent_bytes += self.borrowed_bytes;
        is_due.then_some(limit)
    }

    pub fn repay(&mut self, pool: &mut Pool) {
        pool.lent_bytes -= std::mem::take(&mut self.borrowed_bytes);
        pool.busy_links -= u64::from(std::mem::take(&mut self.counted_busy));
    }
}

/// The sending half. `spent <= reserved`; only a batch that was larger than its room takes `reserved` past `limit`.
#[derive(Debug, Default)]
pub(crate) struct Outflow {
    limit: u64,
    /// The peer's base window.
    base_bytes: u64,
    /// Read from the outbox, though perhaps not yet sent.
    reserved: u64,
    reserved_at_tick: u64,
    spent: u64,
    asked_limit: u64,
}

impl Outflow {
    pub fn start(&mut self, base_bytes: u64) {
        self.base_bytes = base_bytes;
        self.allow(base_bytes);
    }

    pub fn allow(&mut self, limit: u64) {
        self.limit = self.limit.max(limit);
    }

    pub fn room_bytes(&self) -> u64 {
        self.limit.saturating_sub(self.reserved)
    }

    pub fn unsent_bytes(&self) -> u64 {
        self.reserved - self.spent
    }

    pub fn reserve(&mut self, bytes: u64) {
        self.reserved += bytes;
    }

    /// Whether the credit covered it.
    pub fn spend(&mut self, bytes: u64) -> bool {
        let fits = self.spent + bytes <= self.limit;
        if fits {
            self.spent += bytes;
        }
        fits
    }

    /// The limit to ask for so that `bytes` fit, unless it has been asked for.
    pub fn ask(&mut self, bytes: u64) -> Option<u64> {
        let limit = self.spent + bytes;
        (std::mem::replace(&mut self.asked_limit, limit) != limit).then_some(limit)
    }

    pub fn has_surplus(&self) -> bool {
        self.room_bytes() > self.base_bytes
    }

    /// The credit to forfeit, after a tick in which little was sent.
    pub fn tick(&mut self, has_backlog: bool) -> Option<u64> {
        let is_idle = !has_backlog && self.reserved - self.reserved_at_tick <= self.base_bytes / 4;
        let forfeit = (is_idle && self.has_surplus() && self.unsent_bytes() == 0).then(|| {
            // The cap keeps the counters far from overflow whatever limit the peer names.
            let bytes = (self.room_bytes() - self.base_bytes).min(1 << 30);
            self.reserved += bytes;
            self.spent += bytes;
            bytes
        });
        self.reserved_at_tick = self.reserved;
        forfeit
    }
}
