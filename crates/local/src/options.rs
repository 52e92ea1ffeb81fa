//! What a local network is made of.

use std::ffi::OsString;
use std::fmt;
use std::net::IpAddr;
use std::path::PathBuf;

use vatkeep_kernel::Limits;

/// One copy of one kernel: a directory, and at most one process. A bare number is that kernel's first copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub struct Slot {
    pub kernel: usize,
    pub copy: usize,
}

impl From<usize> for Slot {
    fn from(kernel: usize) -> Self {
        Self { kernel, copy: 0 }
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "k{} (copy {})", self.kernel, crate::layout::number(*self))
    }
}

/// Runs a kernel as `path args… DIRECTORY`.
#[derive(Clone, Debug)]
pub struct Program {
    pub path: PathBuf,
    pub args: Vec<OsString>,
}

impl Program {
    pub fn new(path: impl Into<PathBuf>, args: &[&str]) -> Self {
        Self { path: path.into(), args: args.iter().map(Into::into).collect() }
    }

    /// The running program, with a subcommand such as `run`.
    pub fn this(subcommand: &str) -> std::io::Result<Self> {
        Ok(Self::new(std::env::current_exe()?, &[subcommand]))
    }
}

/// One machine's share of a network on several. Every machine is given the same values, but for `place`.
#[derive(Clone, Debug)]
pub struct Spread {
    pub hosts: Vec<IpAddr>,
    /// This machine's index in `hosts`.
    pub place: usize,
    /// As in [`Placement`](crate::Placement).
    pub alone: usize,
    /// Each host uses consecutive ports from here, three for each slot.
    pub first_port: u16,
    /// Every kernel's ID and key follow from it, so it is as secret as they are.
    pub secret: [u8; 32],
}

#[derive(Clone, Debug)]
pub struct Options {
    pub program: Program,
    pub kernels: usize,
    /// From 1 to 4.
    pub copies: usize,
    pub limits: Limits,
    /// Where the kernels' directories go, to be kept. Without it, a temporary directory that is removed.
    pub dir: Option<PathBuf>,
    pub spread: Option<Spread>,
}

impl Options {
    pub fn new(program: Program, kernels: usize) -> Self {
        Self { program, kernels, copies: 1, limits: Limits::default(), dir: None, spread: None }
    }
}
