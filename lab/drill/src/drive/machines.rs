//! Where things are when a drill runs on several machines. Everything follows from arguments that they all share.
//!
//! From `--first-port` up, a machine has its board, three ports for each copy that it runs, and, with three copies,
//! one more for each through which other machines' clients reach it.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use vatkeep_local::{Placement, Slot, Spread};

use crate::workload::{RunsOn, Workload};

const PORT_LIMIT: usize = 16_384;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "On several machines")]
pub struct Machines {
    /// Every machine's name or IPv4 address, in the same order on each. Use a network that you trust.
    #[arg(long, value_delimiter = ',', requires_all = ["index", "start", "keep", "data"])]
    hosts: Vec<String>,
    /// This machine's place in the list, from 0.
    #[arg(long, requires = "hosts")]
    index: Option<usize>,
    /// When load starts, in seconds since the Unix epoch. Leave `setup_s` before it.
    #[arg(long, requires = "hosts", value_name = "TIME")]
    start: Option<u64>,
    /// Each copy of the first so many kernels has a machine to itself.
    #[arg(long, requires = "hosts", value_name = "KERNELS")]
    alone: Option<usize>,
    /// Where the stores go, in place of the `--keep` directory.
    #[arg(long, value_name = "DIR")]
    pub(super) data: Option<PathBuf>,
    /// The first of the ports that each machine listens on.
    #[arg(long, requires = "hosts", value_name = "PORT")]
    first_port: Option<u16>,
    /// Text from which the kernels' keys are made. Without it, whoever knows the other arguments can make them.
    #[arg(long, env = "VATKEEP_DRILL_SECRET", hide_env_values = true)]
    secret: Option<String>,
}

/// This machine's part.
pub struct Machine {
    pub place: usize,
    pub placement: Placement,
    pub run: u64,
    pub start_unix_s: Option<u64>,
    pub spread: Option<Spread>,
    slots_each: usize,
}

impl Machines {
    pub fn are_several(&self) -> bool {
        !self.hosts.is_empty()
    }

    pub(super) fn this(&self, workload: &Workload) -> Result<Machine> {
        let (place, count, copies) = (self.index.unwrap_or(0), self.hosts.len().max(1), workload.copies);
        let placement = Placement { machines: count, copies, alone: self.alone.unwrap_or(0) };
        ensure!(placement.reserved() < count, "--alone leaves no machine for the other kernels");
        // The directory's kernel follows the workload's.
        let slots_each = placement.seat(Slot { kernel: workload.kernels, copy: copies - 1 }) + 1;
        let run = fastrand::u64(..1 << 53);
        let mut machine =
            Machine { place, placement, run, start_unix_s: self.start, spread: None, slots_each };
        if !self.are_several() {
            if workload.runs_on == RunsOn::Cluster {
                eprintln!(
                    "This workload is meant for several machines (see --hosts); running it on this one."
                );
            }
            return Ok(machine);
        }
        ensure!(place < count, "--index must be from 0 to {}", count - 1);
        ensure!(self.start < Some(1 << 40), "--start counts seconds");
        let first_port = self.first_port.unwrap_or(7000);
        ensure!(
            first_port > 0 && usize::from(first_port) + 1 + 4 * slots_each <= PORT_LIMIT,
            "{slots_each} kernels a machine need ports past {PORT_LIMIT}; lower --first-port or add machines"
        );
        let loses_all =
            workload.faults.iter().any(|fault| copies > 1 && workload.loses_state(fault.get_ref()));
        ensure!(!loses_all, "wiping or restoring all three copies of a kernel works only on one machine");
        let resolve = |host: &String| {
            let mut found =
                (host.as_str(), 0).to_socket_addrs().with_context(|| format!("cannot find {host}"))?;
            found
                .find(SocketAddr::is_ipv4)
                .map(|it| it.ip())
                .with_context(|| format!("{host} has no IPv4 address"))
        };
        let hosts = self.hosts.iter().map(resolve).collect::<Result<Vec<_>>>()?;
        let shared =
            format!("{:?} {:?} {} {placement:?} {}", self.start, self.hosts, workload.seed, workload.text);
        let hash = |what: &str| blake3::derive_key("vatkeep drill", format!("{what} {shared}").as_bytes());
        machine.run = u64::from_le_bytes(*hash("run").first_chunk().expect("a hash has eight bytes")) >> 11;
        let secret = hash(&format!("keys {:?}", self.secret));
        machine.spread =
            Some(Spread { hosts, place, alone: placement.alone, first_port: first_port + 1, secret });
        Ok(machine)
    }
}

impl Machine {
    pub fn board_address(&self, machine: usize) -> Option<SocketAddr> {
        self.spread.as_ref().map(|spread| (spread.hosts[machine], spread.first_port - 1).into())
    }

    /// Where other machines' clients reach a copy, if they need to.
    pub fn client_door(&self, slot: Slot) -> Option<SocketAddr> {
        let spread = self.spread.as_ref().filter(|_| self.placement.copies > 1)?;
        let offset = 3 * self.slots_each + self.placement.seat(slot);
        Some((spread.hosts[self.placement.machine(slot)], spread.first_port + offset as u16).into())
    }

    /// What to bind so as to be reached at `address`: all interfaces, unless the machines are loopback addresses.
    pub fn listen_on(&self, address: SocketAddr) -> SocketAddr {
        let all_loopback = self.spread.iter().flat_map(|spread| &spread.hosts).all(IpAddr::is_loopback);
        if all_loopback { address } else { (Ipv4Addr::UNSPECIFIED, address.port()).into() }
    }
}
