//! A checkpoint that did not fit. Each try reads the leader's store and fills this disk, so it waits for a reason to hope.

const FIRST_PAUSE_TICKS: u64 = 20;
const MOST_DOUBLINGS: u32 = 9;
/// Free space counts as having grown once it has by this share.
const GROWTH_SHARE: u64 = 8;

/// It lasts until this copy takes a checkpoint or an entry.
#[derive(Default)]
pub(crate) struct Refusal {
    doublings: u32,
    /// The tick at which it ends, and the free space before it. The checkpoint may shrink, or a quota be raised.
    pause: Option<(u64, u64)>,
}

impl Refusal {
    pub fn begin_pause(&mut self, tick: u64, free_bytes: u64) {
        self.pause = Some((tick + (FIRST_PAUSE_TICKS << self.doublings), free_bytes));
        self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
    }

    pub fn is_pausing(&self) -> bool {
        self.pause.is_some()
    }

    pub fn review(&mut self, tick: u64, free_bytes: impl FnOnce() -> u64) {
        self.pause.take_if(|&mut (until, had)| {
            tick >= until || free_bytes() > had.saturating_add(had / GROWTH_SHARE)
        });
    }
}
