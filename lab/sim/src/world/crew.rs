//! A crew on the simulator's one thread. It runs a round's stints in a shuffled order, and leaves some out.

use std::collections::BTreeMap;

use vatkeep_abi::{CodeId, Delivery, End, Host, Vm};
use vatkeep_kernel::{Chore, Crew, Stint, Tools};

use crate::stage::Shared;

pub struct SimCrew {
    pub stage: Shared,
    pub kernel: usize,
    pub threads: usize,
    pub round_bytes: usize,
    pub rng: fastrand::Rng,
    /// For each vat with a stint, where the oracle stood around each of its cranks that has yet to be adopted.
    pub savepoints: BTreeMap<u32, Vec<usize>>,
}

impl SimCrew {
    fn savepoint(&self) -> usize {
        self.stage.borrow().oracle.savepoint(self.kernel)
    }
}

impl Crew for SimCrew {
    fn threads(&mut self) -> usize {
        self.threads
    }

    fn run(&mut self, stints: &mut Vec<Stint>, _: usize, Tools { vm, storage, meter }: Tools<'_>) {
        self.rng.shuffle(stints);
        let left_out = usize::from(self.rng.u32(..16) == 0);
        for stint in &mut stints[left_out..] {
            let mut noting = Noting { savepoints: vec![self.savepoint()], crew: self, vm };
            stint.run(&mut Tools { vm: &mut noting, storage, meter });
            self.savepoints.insert(stint.vat(), noting.savepoints);
        }
    }

    fn offer(&mut self, chores: Vec<Chore>, _: usize) {
        chores.into_iter().filter(|_| self.rng.bool()).for_each(Chore::run);
    }

    fn adopted(&mut self, vat: u32) {
        let savepoints = self.savepoints.get_mut(&vat).expect("its stint has run");
        let first = savepoints.remove(0);
        self.stage.borrow_mut().oracle.send_now(self.kernel, first..savepoints[0]);
    }

    fn ended(&mut self, vat: u32) {
        if let Some(&[first, .., last]) = self.savepoints.remove(&vat).as_deref() {
            let mut stage = self.stage.borrow_mut();
            stage.say(format_args!("k{} drops the rest of the stint of its vat {vat}", self.kernel));
            stage.count("stints cut short");
            stage.oracle.strike_out(self.kernel, first..last);
        }
    }

    fn most_bytes(&self) -> usize {
        self.round_bytes
    }

    fn is_free(&self) -> bool {
        true
    }
}

struct Noting<'a> {
    savepoints: Vec<usize>,
    crew: &'a SimCrew,
    vm: &'a mut dyn Vm,
}

impl Vm for Noting<'_> {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        unreachable!("a stint's module is loaded")
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let ran = self.vm.run(code, fuel, delivery, host);
        self.savepoints.push(self.crew.savepoint());
        ran
    }

    fn discard(&mut self) {
        self.savepoints.pop();
        self.vm.discard();
    }
}
