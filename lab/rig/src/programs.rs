//! Which program each kernel runs and which modules its vats run, so that releases can be compared and mixed.

use std::{borrow::Cow, num::NonZeroUsize, ops::RangeInclusive, path::PathBuf};

use anyhow::{Context, Result, ensure};
use vatkeep_local::{Network, Options, Program};

use crate::priority;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Another release")]
pub struct Programs {
    /// Run kernels from this `vatkeep-lab` program.
    #[arg(long, global = true, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Only these kernels run it and the other modules, as in `0,7-150`.
    #[arg(long, global = true, value_name = "KERNELS", value_delimiter = ',', value_parser = kernels)]
    only: Vec<RangeInclusive<usize>>,
    /// Deploy the modules in this directory (`escrow.wasm`, `ledger.wasm`, `directory.wasm`, `bench.wasm`, `drill.wasm`).
    #[arg(long, global = true, value_name = "DIR")]
    modules: Option<PathBuf>,
    /// Swap on a test vat, with the messages of 0.5: a hold object, a reserve, a commit and a receipt for each leg.
    #[arg(long, global = true, conflicts_with = "modules")]
    pub hold_swaps: bool,
    /// Set `vat_cores` in each kernel.toml.
    #[arg(long, global = true, value_name = "CORES", help_heading = "Settings")]
    vat_cores: Option<NonZeroUsize>,
    /// Set `spare_wait_ms` in each kernel.toml.
    #[arg(long, global = true, value_name = "MS", help_heading = "Settings")]
    spare_wait_ms: Option<u8>,
    /// By kernel and then copy, the only cores that the first kernels may use.
    #[arg(skip)]
    pub first_kernels_cores: Vec<Vec<usize>>,
}

fn kernels(text: &str) -> Result<RangeInclusive<usize>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse()?..=last.parse()?;
    ensure!(!range.is_empty(), "the lower number comes first");
    Ok(range)
}

impl Programs {
    /// The running program. Kernels are its `kernel` subcommand.
    pub fn own() -> Result<Program> {
        priority::kernel(&std::env::current_exe()?)
    }

    fn chooses(&self, kernel: usize) -> bool {
        self.only.is_empty() || self.only.iter().any(|range| range.contains(&kernel))
    }

    /// Whether every escrow and ledger is this release's own.
    pub fn are_all_shipped(&self) -> bool {
        self.modules.is_none() && !self.hold_swaps
    }

    /// The first argument of a drill's `escrow` or `ledger`.
    pub fn drill_role(&self, role: &str) -> String {
        format!("{role}{}", if self.hold_swaps { " with holds" } else { "" })
    }

    /// A network that has not been started, in which each kernel has its program. `adjust` changes the defaults.
    pub fn network(&self, kernels: usize, adjust: impl FnOnce(Options) -> Options) -> Result<Network> {
        let network = Network::create(adjust(Options::new(Self::own()?, kernels)))?;
        self.assign(&network)?;
        Ok(network)
    }

    fn assign(&self, network: &Network) -> Result<()> {
        let (last, kernels) = (self.only.iter().map(|range| *range.end()).max(), network.kernels());
        ensure!(last < Some(kernels), "--only must name kernels from 0 to {}", kernels - 1);
        let has_others = self.program.is_some() || self.modules.is_some();
        ensure!(last.is_none() || has_others, "--only needs --program or --modules");
        for slot in network.slots() {
            let mut program = match self.program.as_ref().filter(|_| self.chooses(slot.kernel)) {
                Some(path) => priority::kernel(
                    &path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?,
                )?,
                None => Self::own()?,
            };
            if let Some(cores) = self.first_kernels_cores.get(slot.kernel * network.copies() + slot.copy) {
                let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
                let confined = std::mem::replace(&mut program.path, "taskset".into());
                program.args.splice(..0, ["--cpu-list".into(), cores.into(), confined.into()]);
            }
            network.set_program(slot, program);
            if self.vat_cores.is_some() || self.spare_wait_ms.is_some() {
                network.configure(slot, |config| {
                    (config.vat_cores, config.spare_wait_ms) = (self.vat_cores, self.spare_wait_ms)
                })?;
            }
        }
        Ok(())
    }

    /// The module to deploy on `kernel` in place of the built-in one of this name.
    pub fn module<'a>(&self, kernel: usize, name: &str, built_in: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let Some(dir) = self.modules.as_ref().filter(|_| self.chooses(kernel)) else {
            return Ok(built_in.into());
        };
        let path = dir.join(format!("{name}.wasm"));
        Ok(std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?.into())
    }
}
