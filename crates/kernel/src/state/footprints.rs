//! Where in memory each recent step went, so that the step which carries on its work need not wait for each row.
//!
//! By the time that a peer answers a call, the rows of the step that made it have left the processor's cache, and
//! finding each would be a miss that the next must wait for. But they are mostly the rows that the answer needs. So a
//! step's addresses are kept under the IDs that it drew, and are all fetched at once when an entry names one of those.
//!
//! An address is only ever a hint to the processor, so it may be out of date, and nothing else depends on it.

use std::cell::Cell;

const LINE_BYTES: usize = 64;
/// The processor follows a longer read by itself.
const MOST_LINES: usize = 4;
/// Enough for about a thousand settlements in flight.
const PRINTS: usize = 1 << 17;
const IDS: usize = 1 << 15;
/// A step that went further than this was at some large job.
const MOST_PRINTS: u32 = 64;
const END_OF_STEP: Print = Print(0);

/// The address of a line, plus how many lines are wanted from there.
#[derive(Clone, Copy, Default, PartialEq, Debug)]
pub(crate) struct Print(usize);

impl Print {
    #[inline]
    pub fn of<T: ?Sized>(value: &T) -> Self {
        let address = std::ptr::from_ref(value).addr();
        let offset = address % LINE_BYTES;
        Self(address - offset + (offset + size_of_val(value)).div_ceil(LINE_BYTES).min(MOST_LINES))
    }

    /// Has the processor begin to fetch it. Stable Rust can ask that only on x86-64.
    #[inline]
    pub fn fetch(self) {
        #[cfg(target_arch = "x86_64")]
        for line in (0..MOST_LINES).take_while(|line| *line < self.0 % LINE_BYTES) {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            let address =
                std::ptr::without_provenance((self.0 & !(LINE_BYTES - 1)).wrapping_add(line * LINE_BYTES));
            // SAFETY: every such processor has the instruction, and it accepts any address.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
        }
    }
}

pub(crate) struct Footprints {
    /// A ring. A step that draws no ID is written over by the next.
    prints: Box<[Cell<usize>; PRINTS]>,
    next: Cell<u32>,
    step_start: Cell<u32>,
    has_drawn_id: Cell<bool>,
    step: Cell<u16>,
    is_paused: Cell<bool>,
    /// Each recent ID's low bits, and the first print of the step that drew it.
    starts: Box<[Cell<(u32, u32)>; IDS]>,
}

/// Made this way, it takes memory only as it is used.
fn zeros<T: Copy + Default, const N: usize>() -> Box<[Cell<T>; N]> {
    Vec::from_iter(vec![T::default(); N].into_iter().map(Cell::new))
        .try_into()
        .ok()
        .expect("it has that length")
}

impl Default for Footprints {
    fn default() -> Self {
        Self {
            prints: zeros(),
            next: Cell::default(),
            step_start: Cell::default(),
            has_drawn_id: Cell::default(),
            step: Cell::default(),
            is_paused: Cell::default(),
            starts: zeros(),
        }
    }
}

impl Footprints {
    /// Tells this step from those just before it. `None` while rows are to leave no prints.
    #[inline]
    pub fn step(&self) -> Option<u16> {
        (!self.is_paused.get()).then(|| self.step.get())
    }

    /// A backlog's entries are about steps that are long forgotten, so prints would only cost time.
    pub fn begin_turn(&self, waiting_entries: u64) {
        self.is_paused.set(waiting_entries > IDS as u64 / 2);
    }

    #[inline]
    pub fn leave(&self, print: Print) {
        self.prints[self.next.get() as usize % PRINTS].set(print.0);
        self.next.update(|next| next.wrapping_add(1));
    }

    #[inline]
    pub fn drew(&self, id: u64) {
        self.starts[id as usize % IDS].set((id as u32, self.step_start.get()));
        self.has_drawn_id.set(true);
    }

    #[inline]
    pub fn end_step(&self) {
        if self.has_drawn_id.take() {
            self.leave(END_OF_STEP);
            self.step_start.set(self.next.get());
        }
        self.next.set(self.step_start.get());
        self.step.update(|step| step.wrapping_add(1));
    }

    fn start(&self, id: u64) -> Option<u32> {
        let (drawn, start) = self.starts[id as usize % IDS].get();
        (drawn == id as u32 && (self.next.get().wrapping_sub(start) as usize) < PRINTS).then_some(start)
    }

    /// Makes a later [`Self::of`] this ID quick.
    pub fn expect(&self, id: u64) {
        // Answers mostly come in the order of their calls.
        Print::of(&self.starts[id.wrapping_add(16) as usize % IDS]).fetch();
        if let Some(start) = self.start(id) {
            Print::of(&self.prints[start as usize % PRINTS..]).fetch();
        }
    }

    /// What was used by the step that drew this ID, if that was recent.
    pub fn of(&self, id: u64) -> impl Iterator<Item = Print> {
        let (start, count) = self.start(id).map_or((0, 0), |start| (start, MOST_PRINTS));
        let print = move |nth| Print(self.prints[start.wrapping_add(nth) as usize % PRINTS].get());
        (0..count).map(print).take_while(|print| *print != END_OF_STEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(footprints: &Footprints, ids: &[u64], prints: impl Iterator<Item = usize>) {
        ids.iter().for_each(|id| footprints.drew(*id));
        prints.for_each(|print| footprints.leave(Print(print)));
        footprints.end_step();
    }

    #[test]
    fn an_id_leads_to_the_prints_of_its_own_step_until_they_are_written_over() {
        let footprints = Footprints::default();
        let prints = |id| Vec::from_iter(footprints.of(id).map(|print| print.0));
        step(&footprints, &[1, 2], 1..3);
        step(&footprints, &[], 1..1000);
        step(&footprints, &[3], 7..8);
        assert_eq!([1, 2, 3, 4, 1 + IDS as u64].map(prints), [&[1, 2][..], &[1, 2], &[7], &[], &[]]);

        step(&footprints, &[4], 1..PRINTS - 2);
        assert_eq!((prints(1), prints(4).len()), (vec![], MOST_PRINTS as usize));
    }
}
