//! Which machine runs what, when a network is spread over several.

use crate::Slot;

/// The first `alone` kernels have a machine for each copy, with nothing else on it. The other slots are dealt in turn
/// to the machines that are left, of which there must be one, so a kernel's copies are on different ones.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Placement {
    pub machines: usize,
    pub copies: usize,
    pub alone: usize,
}

impl Placement {
    /// How many machines have one slot to themselves.
    pub fn reserved(self) -> usize {
        self.alone.saturating_mul(self.copies)
    }

    pub fn machine(self, slot: Slot) -> usize {
        self.deal(slot).0
    }

    /// A slot's number among those on its machine.
    pub fn seat(self, slot: Slot) -> usize {
        self.deal(slot).1
    }

    pub fn machines_of(self, kernel: usize) -> impl Iterator<Item = usize> {
        (0..self.copies).map(move |copy| self.machine(Slot { kernel, copy }))
    }

    /// The machine that runs a kernel's clients. A single copy serves them on loopback, so that is its own.
    pub fn clients_machine(self, kernel: usize) -> usize {
        if self.copies == 1 {
            return self.machine(kernel.into());
        }
        self.reserved() + kernel % (self.machines - self.reserved())
    }

    fn deal(self, slot: Slot) -> (usize, usize) {
        let (index, shared) = (slot.kernel * self.copies + slot.copy, self.machines - self.reserved());
        index
            .checked_sub(self.reserved())
            .map_or((index, 0), |dealt| (self.reserved() + dealt % shared, dealt / shared))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kernel_that_is_alone_shares_its_machines_with_no_slot_and_no_client() {
        let placement = Placement { machines: 7, copies: 3, alone: 1 };
        let machines: Vec<Vec<_>> = (0..4).map(|kernel| placement.machines_of(kernel).collect()).collect();
        assert_eq!(machines, [[0, 1, 2], [3, 4, 5], [6, 3, 4], [5, 6, 3]]);
        let seats =
            [(0, 0), (1, 0), (2, 1), (3, 2)].map(|(kernel, copy)| placement.seat(Slot { kernel, copy }));
        assert_eq!(seats, [0, 0, 1, 2]);
        assert!((0..20).all(|kernel| (3..7).contains(&placement.clients_machine(kernel))));
    }
}
