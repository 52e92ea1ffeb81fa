//! Workload files: load and faults, as seen from outside. A [`Workload`] that exists has been validated, so the
//! rest of the crate indexes with its kernel numbers and draws from its ranges without checking.

mod fields;
mod roles;
mod validate;

use std::{collections::BTreeMap, ops::Deref};

use anyhow::{Result, anyhow};
pub use fields::*;
pub use roles::Roles;
use vatkeep_kernel::Limits;

/// How many standing references one call makes, and one record keeps.
pub const REFS_IN_A_BATCH: u64 = 500;

/// What the proxy adds to one pair, and how many references each side of it exports before load.
#[derive(Clone, Copy, PartialEq, Debug)]
pub struct Pair {
    pub rtt_ms: f64,
    pub jitter_ms: f64,
    pub refs_each_way: u64,
}

#[derive(Clone, Debug)]
pub struct Workload {
    file: File,
    pub text: String,
    /// For each kernel, its linked peers.
    pub peers: Vec<BTreeMap<usize, Pair>>,
    /// Empty, unless the file has a `[scheme]`.
    pub roles: Roles,
}

impl Deref for Workload {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

impl Workload {
    /// `seed` and `copies` override the file's.
    pub fn parse(text: &str, seed: Option<u64>, copies: Option<usize>) -> Result<Self> {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let mut file: File =
            toml::from_str(text).map_err(|error| anyhow!("{}", error.to_string().trim_end()))?;
        file.seed = seed.unwrap_or(file.seed);
        file.copies = copies.unwrap_or(file.copies);
        let mut workload = Self { file, text: text.into(), peers: Vec::new(), roles: Roles::default() };
        validate::network(&workload)?;
        workload.peers = workload.pairs();
        validate::load(&workload)?;
        workload.roles = Roles::of(&workload);
        Ok(workload)
    }

    pub fn limits(&self) -> Limits {
        let usual = Limits::default();
        self.outbox_limit.map_or(usual, |entries| Limits {
            peer_outbox_entries: entries,
            kernel_outbox_entries: usual.kernel_outbox_entries.max(entries),
            ..usual
        })
    }

    pub fn ledgers(&self) -> usize {
        self.programs_per_kernel / 2
    }

    pub fn escrows(&self) -> usize {
        self.programs_per_kernel - self.ledgers()
    }

    /// The standing references that `kernel` imports from `peer`, besides those to its ledgers and their programs.
    pub fn plain_refs(&self, kernel: usize, peer: usize) -> u64 {
        self.peers[kernel][&peer].refs_each_way.saturating_sub(2 * self.ledgers() as u64)
    }

    /// The kernel's linked peers. The directory's kernel, which follows the file's, has none.
    pub fn links_of(&self, kernel: usize) -> impl Iterator<Item = (usize, &Pair)> {
        self.peers.get(kernel).into_iter().flatten().map(|(peer, pair)| (*peer, pair))
    }

    /// In the order that the file gives.
    pub fn members(&self, kernels: &Kernels) -> Vec<usize> {
        match kernels {
            Kernels::Group(name) => (self.groups[name][0]..=self.groups[name][1]).collect(),
            Kernels::List(list) => list.clone(),
        }
    }

    /// The kernels that `origin` may use for a stream's legs, lowest first.
    pub fn candidates(&self, origin: usize, targets: &[usize]) -> Vec<usize> {
        if self.scheme.is_some() {
            let mut others = Vec::from_iter(targets.iter().copied().filter(|target| *target != origin));
            others.sort_unstable();
            return others;
        }
        self.peers[origin].keys().copied().filter(|peer| targets.contains(peer)).collect()
    }

    pub fn uses(&self, kind: Kind) -> bool {
        self.streams.iter().any(|stream| stream.get_ref().uses(kind))
    }

    pub fn has_hot_account(&self) -> bool {
        self.streams.iter().any(|stream| stream.get_ref().hot_account_pct > 0.0)
    }

    /// Whether this fault destroys state for good, and not just one copy of it.
    pub fn loses_state(&self, fault: &Fault) -> bool {
        fault.kind.replaces_disk() && (self.copies == 1 || fault.copy == Which::All)
    }

    pub fn faults_on(&self, kernel: usize) -> impl Iterator<Item = &Fault> {
        self.faults
            .iter()
            .map(|fault| fault.get_ref())
            .filter(move |it| self.members(&it.target).contains(&kernel))
    }

    pub fn loses(&self, kernel: usize) -> bool {
        self.faults_on(kernel).any(|fault| self.loses_state(fault))
    }

    /// Whether clients are at a distance from the copies, or a fault may come between them.
    pub fn shapes_clients(&self) -> bool {
        let hits_clients = |fault: &Fault| matches!(fault.kind, FaultKind::PacketLoss | FaultKind::ClientCut);
        self.sites.is_some() || self.faults.iter().any(|fault| hits_clients(fault.get_ref()))
    }

    pub fn needs_proxy(&self) -> bool {
        self.links.iter().any(|link| link.get_ref().rtt_ms + link.get_ref().jitter_ms > 0.0)
            || self.faults.iter().any(|fault| fault.get_ref().kind.hits_links())
            || self.sites.is_some()
            || self.pass.max_wire_ratio.is_some()
    }

    pub fn cuts_power(&self) -> bool {
        self.faults.iter().any(|fault| fault.get_ref().kind == FaultKind::PowerLoss)
    }

    /// The same load on a healthy network.
    pub fn without_faults(&self) -> Self {
        let mut healthy = self.clone();
        healthy.file.faults.clear();
        healthy
    }

    /// Where two `[[link]]` tables name one pair, the later one counts.
    fn pairs(&self) -> Vec<BTreeMap<usize, Pair>> {
        let mut peers = vec![BTreeMap::new(); self.kernels];
        for link in self.links.iter().map(|link| link.get_ref()) {
            let pair = Pair {
                rtt_ms: link.rtt_ms,
                jitter_ms: link.jitter_ms,
                refs_each_way: link.standing_refs.div_ceil(2),
            };
            let side_b = self.members(&link.b);
            let degree = link.degree.unwrap_or(side_b.len()).min(side_b.len());
            for (place, a) in self.members(&link.a).into_iter().enumerate() {
                for b in (place..place + degree).map(|place| side_b[place % side_b.len()]).filter(|b| *b != a)
                {
                    peers[a].insert(b, pair);
                    peers[b].insert(a, pair);
                }
            }
        }
        peers
    }
}

#[cfg(test)]
mod tests;
