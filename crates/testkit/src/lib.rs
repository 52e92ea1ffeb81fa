//! Tests vats under plain `cargo test`. The kernels are real; their clock, disks and network are not.
//!
//! Vats run natively, so a debugger and `println!` work, but there is no fuel or memory limit. Nothing happens
//! except inside [`World::step`], [`World::run`], [`World::advance`] and [`Pending::wait`], and a test does the
//! same thing every time.

mod client;
mod disk;
mod network;
mod program;

use std::{
    cell::{RefCell, RefMut},
    time::Duration,
};

pub use client::{Pending, Remote};
pub use disk::Disk as Backup;
use network::Network;
pub use program::Program;
use vatkeep_abi::Vm;
pub use vatkeep_kernel::{Limits, admin};
use vatkeep_kernel::{
    Request,
    admin::{Answer, CallInfo, Command, Paging, Status},
};
pub use vatkeep_sdk::Target;
use vatkeep_sdk::{Arguments, Error, Ref, Time};
use vatkeep_wire::KernelId;

/// One kernel of a [`World`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub struct Kernel(usize);

impl Kernel {
    /// The address of its vat of that name, for [`vatkeep_sdk::granted`].
    pub fn address_of(self, vat: &str) -> String {
        format!("{}/{vat}", self.id())
    }

    pub fn id(self) -> KernelId {
        KernelId((self.0 as u64 + 1).to_be_bytes())
    }
}

/// A network of kernels, and a client of each.
pub struct World {
    network: RefCell<Network>,
    urls: RefCell<client::Urls>,
}

impl Default for World {
    fn default() -> Self {
        Self::new()
    }
}

impl World {
    pub fn new() -> Self {
        Self::with_limits(Limits::default())
    }

    pub fn with_limits(limits: Limits) -> Self {
        Self { network: RefCell::new(Network::new(limits)), urls: RefCell::default() }
    }

    /// A crank may read, write, send and compute a hundredth of the usual, so that small jobs find the faults of large ones. In a
    /// native vat a call may also await only 32 times, and [`vatkeep_sdk::page_of`] gives a hundredth. Any trap fails the test.
    pub fn with_small_limits() -> Self {
        let usual = Limits::default();
        let (crank_bytes, crank_fuel) = (usual.crank_bytes / 100, usual.crank_fuel / 100);
        let world = Self::with_limits(Limits { crank_bytes, crank_fuel, ..usual });
        world.network().programs.has_small_limits = true;
        world.forbid_traps(true);
        world
    }

    /// Whether a crank that traps, or passes a limit, fails the test.
    pub fn forbid_traps(&self, are_forbidden: bool) {
        self.network().forbid_traps(are_forbidden);
    }

    /// Lets kernels run built modules too, on what `make` returns: usually a `vatkeep_sandbox::Sandbox`.
    #[must_use]
    pub fn with_vm(self, make: impl Fn() -> Box<dyn Vm> + 'static) -> Self {
        self.network().programs.set_vm(make);
        self
    }

    fn network(&self) -> RefMut<'_, Network> {
        self.network.borrow_mut()
    }

    /// Adds kernels, which can reach all the others.
    pub fn kernels<const N: usize>(&self) -> [Kernel; N] {
        std::array::from_fn(|_| self.network().add())
    }

    /// Starts a vat whose root is a `T`. `program` is the `run` that its `vat!` defines.
    #[track_caller]
    pub fn deploy<T>(
        &self,
        kernel: Kernel,
        vat: &str,
        program: impl Program,
        args: impl Arguments,
    ) -> Remote<'_, T> {
        let module = program.module(&self.network().programs);
        let args = self.export(kernel, args.encode());
        match self.admin(kernel, Command::Deploy { vat: vat.to_owned(), module, args }) {
            Ok(Answer::Url(token)) => self.remote(self.urls.borrow_mut().add(kernel, token)),
            other => panic!("could not deploy `{vat}`: {other:?}"),
        }
    }

    pub fn upgrade(
        &self,
        kernel: Kernel,
        vat: &str,
        program: impl Program,
        args: impl Arguments,
    ) -> Result<(), Error> {
        let module = program.module(&self.network().programs);
        let args = self.export(kernel, args.encode());
        self.admin(kernel, Command::Upgrade { vat: vat.to_owned(), module, args }).map(drop)
    }

    /// Runs an operator's command. Other kernels run only if the answer needs them.
    pub fn admin(&self, kernel: Kernel, command: Command) -> Result<Answer, Error> {
        let answer = self.network().ask(kernel, Request::Admin(Box::new(command)));
        match answer {
            vatkeep_kernel::Reply::Admin(answer) => answer.map_err(|error| Error::new(error.0)),
            other => Err(Error::new(format!("{other:?}"))),
        }
    }

    /// The kernel's suspended calls, oldest first.
    #[track_caller]
    pub fn suspended_calls(&self, kernel: Kernel) -> Vec<CallInfo> {
        let (mut calls, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let command = Command::Calls { vat: None, stuck: false, paging: Paging { from, limit: 1000 } };
            let Ok(Answer::Calls(page)) = self.admin(kernel, command) else { panic!("could not list calls") };
            calls.extend(page.rows);
            next = page.next;
        }
        calls
    }

    pub fn status(&self, kernel: Kernel) -> Status {
        self.network().running(kernel).status()
    }

    /// A way to call a reference that a result held.
    pub fn remote<T>(&self, reference: Ref<T>) -> Remote<'_, T> {
        Remote { world: self, reference }
    }

    /// The fuel that built modules have burnt so far.
    pub fn fuel(&self) -> u64 {
        self.network().programs.fuel.get()
    }

    /// Every line that vats have logged, as `vat: text`.
    pub fn logs(&self) -> Vec<String> {
        self.network().logs.clone()
    }

    pub fn now(&self) -> Time {
        Time(self.network().now().wall.0)
    }

    /// Gives one kernel a short turn, and returns false if none had anything to do. Faults between steps reach
    /// every stage of a conversation.
    pub fn step(&self) -> bool {
        self.network().step()
    }

    /// Runs until there is nothing to do. No time passes.
    pub fn run(&self) {
        self.network().run();
    }

    /// Lets time pass, running each timer when it is due.
    pub fn advance(&self, span: Duration) {
        self.network().advance(span, |_| false);
    }

    /// Loses everything between two kernels, including what is in flight, until [`World::heal`].
    pub fn cut(&self, a: Kernel, b: Kernel) {
        self.network().cut(a, b);
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.network().heal();
    }

    /// Stops a kernel, which loses whatever it had not committed.
    pub fn crash(&self, kernel: Kernel) {
        self.network().crash(kernel);
    }

    /// Starts a crashed kernel on its disk. Calls that have no answer yet are retried under their idempotency keys.
    pub fn restart(&self, kernel: Kernel) {
        self.network().restart(kernel);
    }

    pub fn crash_and_restart(&self, kernel: Kernel) {
        self.crash(kernel);
        self.restart(kernel);
    }

    /// Sets a kernel's wall clock this far ahead of [`World::now`], or with a negative number, behind it.
    pub fn skew_clock(&self, kernel: Kernel, skew_ms: i64) {
        self.network().skew_clock(kernel, skew_ms);
    }

    /// While a running kernel's disk is full, it takes no new work, and only finishes what has begun.
    pub fn set_disk_full(&self, kernel: Kernel, is_full: bool) {
        self.network().running(kernel).set_space_low(is_full);
    }

    /// Crashes a kernel, and has it start next on another machine, which cannot tell how long it was down.
    pub fn change_machine(&self, kernel: Kernel) {
        self.network().change_machine(kernel);
    }

    /// Whether a copy of the kernel may still run release 0.7. A backup from that time counts as that release's, so its
    /// restore suspends every URL.
    #[doc(hidden)]
    pub fn set_copy_of_0_7(&self, kernel: Kernel, has_one: bool) {
        self.network().set_copy_of_0_7(kernel, has_one);
    }

    pub fn backup(&self, kernel: Kernel) -> Backup {
        self.network().backup(kernel)
    }

    /// Loses the kernel's disk, and starts a new incarnation from `backup`. Its ties to other kernels break.
    pub fn restore(&self, kernel: Kernel, backup: &Backup) {
        self.network().reincarnate(kernel, backup.clone());
    }

    /// Loses the kernel's disk, and starts on `backup` with no new incarnation. The kernel serves once every other has
    /// confirmed the backup, and is fenced if one has seen later history.
    pub fn resume_from(&self, kernel: Kernel, backup: &Backup) {
        self.network().start_on(kernel, backup.clone(), vatkeep_kernel::Start::Copied);
        self.run();
    }

    /// Puts `backup` under the kernel, as a volume's snapshot does. It takes that for a plain restart.
    pub fn roll_back(&self, kernel: Kernel, backup: &Backup) {
        self.network().start_on(kernel, backup.clone(), vatkeep_kernel::Start::Resume);
    }

    /// Loses the kernel's disk, and starts a new incarnation with no vats.
    pub fn wipe(&self, kernel: Kernel) {
        self.restore(kernel, &Backup::default());
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/reference/writing-vats.md")]
struct WritingVats;
