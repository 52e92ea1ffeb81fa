//! One machine's kernels, proxy and clients.
//!
//! Every connection that a kernel here dials to a peer goes through this machine's proxy, which has one listener
//! for each copy in the network and knows the dialler by its source address. Several machines have a real network between
//! them, so there kernels dial each other, unless the workload has a delay or a fault for the proxy to apply.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use tokio::{runtime::Handle, sync::OnceCell};
use vatkeep_client::{Address, Client};
use vatkeep_local::{Network, Slot};
use vatkeep_node::Dir;
use vatkeep_proxy::{End, Proxy, Shape, source_ip};
use vatkeep_rig::{Ids, Programs, probe};

use super::{Options, board::Board, clock::Clock, faults::SlotFaults, machines::Machine, setup::Directory};
use crate::{
    history::{Event, Recorder, return_id},
    plan::Part,
    workload::Workload,
};

const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
/// The end that stands for clients. Unless the workload shapes their links, it is at both ends of them.
pub const DOOR: End = End(u32::MAX - 1);

pub struct Site {
    pub workload: Workload,
    pub ids: Ids,
    pub programs: Programs,
    /// A process that is started again runs this program, whichever it ran before.
    pub upgrade: bool,
    /// The kernel that has the directory vat.
    pub directory_kernel: Option<usize>,
    pub machine: Machine,
    pub network: Network,
    pub proxy: Proxy,
    pub board: Board,
    pub clock: Clock,
    pub slots: BTreeMap<Slot, Mutex<SlotFaults>>,
    pub kernels: Vec<Kernel>,
    /// Where operations go on once they are overdue. After a long cut there are hundreds of thousands, each asking
    /// for its status, and arrivals must not queue behind them.
    pub overdue: Handle,
    /// Set once a kernel here has compiled the drill's module into the machine's cache.
    pub compiled: OnceCell<()>,
    /// The same for the bank's.
    pub compiled_bank: OnceCell<()>,
    /// Whether load had begun when this machine started.
    pub resumed: bool,
    /// Set once the drain is abandoned. No operation is tried again after that.
    pub has_stopped_clients: AtomicBool,
    /// Where clients reach each copy through the proxy, if this is the only machine and they must.
    doors: BTreeMap<Slot, SocketAddr>,
    /// Whether kernels dial their peers through the proxy.
    is_proxied: bool,
    recorder: Recorder,
    /// Where logs go, if not beside the stores.
    log_dir: Option<PathBuf>,
}

/// A kernel anywhere in the network, as this machine knows it.
pub struct Kernel {
    /// It connects on first use, and has no time limit.
    pub client: Client,
    /// For overdue operations' retries and look-ups, with a connection of its own.
    pub overdue: Client,
    /// How often the kernel has been wiped.
    pub generation: AtomicU32,
    /// For a kernel whose clients run here, once it is set up.
    pub directory: RwLock<Option<Arc<Directory>>>,
}

pub struct Usage {
    cpu: Vec<Duration>,
    wire_bytes: u64,
}

impl Site {
    pub async fn build(
        workload: &Workload,
        options: &Options,
        machine: Machine,
        recorder: Recorder,
        threads: usize,
        overdue: Handle,
    ) -> Result<Arc<Self>> {
        let data = options.machines.data.as_ref().map(|data| data.join(format!("run-{}", machine.run)));
        let dir = data.clone().or(options.keep.as_ref().map(|keep| keep.join("kernels")));
        let is_new = dir.as_ref().is_none_or(|dir| !dir.exists());
        let directory_kernel = super::recovery::directory_kernel(workload, &options.programs)?;
        let kernels = workload.kernels + usize::from(directory_kernel.is_some());
        let network = options.programs.network(kernels, |mut local| {
            (local.dir, local.copies, local.spread) = (dir, workload.copies, machine.spread.clone());
            local.limits = workload.limits();
            local
        })?;
        let clock = Clock::new(machine.start_unix_s);
        if is_new && clock.has_begun() && workload.copies > 1 {
            // This machine takes a lost one's place, so its copies join kernels that are already running.
            network
                .slots()
                .into_iter()
                .try_for_each(|slot| Dir::new(network.dir(slot)).cancel_new_incarnation())?;
        }
        if !clock.has_begun() && !network.slots().is_empty() {
            let writers = network.slots().len().min(workload.kernels);
            recorder.record(Event::Probe { sync_p99_ms: probe::sync_p99_ms(network.root(), writers)? });
        }
        let neighbours = neighbours(workload, directory_kernel, &machine);
        let needs_door = |slot: &Slot| workload.shapes_clients() && machine.client_door(*slot).is_none();
        let doors =
            network.slots().into_iter().filter(needs_door).map(|slot| Ok((slot, network.spare_address()?)));
        let mut site = Self {
            doors: doors.collect::<Result<_>>()?,
            is_proxied: match machine.spread {
                None => !options.direct,
                Some(_) => workload.needs_proxy() || workload.cuts_power(),
            },
            board: Board::open(&machine, network.root().join("board.json"), neighbours).await?,
            slots: network
                .slots()
                .into_iter()
                .map(|slot| (slot, Mutex::new(SlotFaults::new(workload, slot))))
                .collect(),
            // Members that start together make a connection for every pair.
            proxy: Proxy::start(threads.max(std::thread::available_parallelism()?.get() / 4))?,
            workload: workload.clone(),
            ids: Ids { seed: workload.seed },
            programs: options.programs.clone(),
            upgrade: options.upgrade,
            directory_kernel,
            kernels: Vec::new(),
            compiled: OnceCell::new(),
            compiled_bank: OnceCell::new(),
            resumed: clock.has_begun(),
            has_stopped_clients: AtomicBool::new(false),
            log_dir: options.keep.clone().filter(|_| data.is_some()),
            machine,
            network,
            clock,
            recorder,
            overdue,
        };
        let patient = vatkeep_client::Options { timeout: None, trust: None };
        let kernel = |kernel| Kernel {
            client: Client::with_options(&site.client_addresses(kernel), patient.clone()),
            overdue: Client::with_options(&site.client_addresses(kernel), patient.clone()),
            generation: AtomicU32::new(0),
            directory: RwLock::new(None),
        };
        site.kernels = (0..kernels).map(kernel).collect();
        if site.is_proxied {
            site.wire_links()?;
        }
        site.wire_machine()?;
        site.shape();
        Ok(Arc::new(site))
    }

    pub fn record(&self, event: Event) {
        self.recorder.record(event);
    }

    /// The operation that a vat's records name by this ID, or a [`return_id`].
    pub fn operation(&self, id: &str) -> Result<u64> {
        let number = match *Vec::from_iter(id.strip_prefix("return~").iter().flat_map(|it| it.split('~'))) {
            [payment, _digest, part] => self
                .ids
                .number(payment)
                .zip(part.parse().ok())
                .map(|(payment, part)| return_id(Part { payment, part })),
            _ => self.ids.number(id),
        };
        number.with_context(|| format!("no client was given the ID `{id}`"))
    }

    pub fn trouble(&self, what: impl std::fmt::Display) {
        eprintln!("Trouble: {what:#}");
        self.record(Event::Trouble { t: self.clock.now(), what: format!("{what:#}") });
    }

    pub fn copies_of(&self, kernel: usize) -> impl Iterator<Item = Slot> + use<> {
        (0..self.workload.copies).map(move |copy| Slot { kernel, copy })
    }

    pub fn machines_of(&self, kernel: usize) -> impl Iterator<Item = usize> {
        self.machine.placement.machines_of(kernel)
    }

    /// Whether a copy of the kernel runs here.
    pub fn hosts(&self, kernel: usize) -> bool {
        self.machines_of(kernel).any(|machine| machine == self.machine.place)
    }

    /// Whether the kernel's clients run here.
    pub fn is_home(&self, kernel: usize) -> bool {
        self.machine.placement.clients_machine(kernel) == self.machine.place
    }

    pub fn directory(&self, kernel: usize) -> Arc<Directory> {
        self.kernels[kernel].directory.read().clone().expect("setup has ended")
    }

    pub fn end(&self, slot: Slot) -> End {
        End((slot.kernel * self.workload.copies + slot.copy) as u32)
    }

    fn door(&self, slot: Slot) -> Option<SocketAddr> {
        self.machine.client_door(slot).or(self.doors.get(&slot).copied())
    }

    pub fn client_address(&self, slot: Slot) -> Address {
        self.door(slot).unwrap_or(self.network.addresses(slot).client).into()
    }

    pub fn client_addresses(&self, kernel: usize) -> Vec<Address> {
        self.copies_of(kernel).map(|slot| self.client_address(slot)).collect()
    }

    fn wire_links(&self) -> Result<()> {
        let (network, proxy) = (&self.network, &self.proxy);
        for slot in (0..network.kernels()).flat_map(|kernel| self.copies_of(kernel)) {
            network
                .advertise(slot, proxy.route(ANY_PORT, network.addresses(slot).peer, None, self.end(slot))?);
        }
        for (&slot, faults) in &self.slots {
            // A kernel's copies talk directly, unless a distance or a fault may come between them. On several machines they
            // cannot, since they dial from loopback addresses.
            if self.machine.spread.is_some() || self.workload.sites.is_some() || faults.lock().may_be_cut {
                for other in self.copies_of(slot.kernel).filter(|other| *other != slot) {
                    let via =
                        proxy.route(ANY_PORT, network.addresses(other).copies, None, self.end(other))?;
                    network.route(slot, other, via);
                }
            }
            network.configure(slot, |config| config.dial_from = Some(source_ip(self.end(slot))))?;
        }
        Ok(())
    }

    fn wire_machine(&self) -> Result<()> {
        let (network, proxy) = (&self.network, &self.proxy);
        for &slot in self.slots.keys() {
            if let Some(door) = self.door(slot) {
                let to = if self.workload.shapes_clients() { self.end(slot) } else { DOOR };
                proxy.route(self.machine.listen_on(door), network.addresses(slot).client, Some(DOOR), to)?;
            }
            network.configure(slot, |config| {
                config.peer_listen = self.machine.listen_on(config.peer_listen);
                if let Some(copies) = &mut config.copies {
                    copies.listen = self.machine.listen_on(copies.listen);
                    let preferred = self.workload.sites.and_then(|sites| sites.prefer);
                    copies.prefer = Vec::from_iter(preferred.map(|site| copies.members[site].number));
                    for (member, copy) in copies.members.iter_mut().zip(self.copies_of(slot.kernel)) {
                        member.client_url = self.client_address(copy).to_string();
                    }
                }
            })?;
            if let Some(dir) = self.log_dir.as_ref().filter(|_| !network.log(slot).is_symlink()) {
                let name = network.dir(slot).with_extension("log");
                let kept =
                    std::path::absolute(dir)?.join(name.file_name().expect("a slot's directory has a name"));
                std::os::unix::fs::symlink(kept, network.log(slot))?;
            }
        }
        Ok(())
    }

    fn shape(&self) {
        let half = |rtt_ms: f64, jitter_ms: f64| {
            Shape::half_of(Duration::from_secs_f64(rtt_ms / 1e3), Duration::from_secs_f64(jitter_ms / 1e3))
        };
        let slowest = self.workload.links.iter().map(|link| link.get_ref().rtt_ms).fold(0.0, f64::max);
        self.proxy.shape_all(half(slowest, 0.0));
        let mut shapes = vec![(DOOR, DOOR, Shape::default())];
        let (workload, sites) = (&self.workload, self.workload.sites);
        for &slot in self.slots.keys() {
            let distance_ms = |site| sites.map_or(0.0, |sites| sites.rtt_ms(slot.copy, site));
            let mut join = |other, shape| {
                shapes.extend([(self.end(slot), other, shape), (other, self.end(slot), shape)])
            };
            join(DOOR, half(sites.map_or(0.0, |sites| distance_ms(sites.clients)), 0.0));
            let peers =
                workload.links_of(slot.kernel).map(|(peer, pair)| (peer, pair.rtt_ms, pair.jitter_ms));
            for (peer, rtt_ms, jitter_ms) in peers.chain([(slot.kernel, 0.0, 0.0)]) {
                for other in self.copies_of(peer) {
                    join(self.end(other), half(rtt_ms + distance_ms(other.copy), jitter_ms));
                }
            }
        }
        self.proxy.shape(shapes);
    }

    pub fn usage(&self) -> Usage {
        let kernel = |end: End| end.0 as usize / self.workload.copies;
        Usage {
            cpu: self.slots.keys().map(|slot| self.network.usage(*slot).cpu).collect(),
            wire_bytes: self.proxy.bytes_where(|from, to| kernel(from) != kernel(to)),
        }
    }

    pub fn record_usage(&self, before: &Usage) {
        for (slot, cpu_before) in self.slots.keys().zip(&before.cpu) {
            let usage = self.network.usage(*slot);
            self.record(Event::Usage {
                kernel: slot.kernel,
                max_rss_mib: usage.peak_rss_bytes as f64 / f64::from(1 << 20),
                cpu_s: usage.cpu.saturating_sub(*cpu_before).as_secs_f64(),
            });
        }
        if self.is_proxied {
            self.record(Event::Wire { bytes: self.usage().wire_bytes - before.wire_bytes, twin: false });
        }
    }
}

/// The other machines that have a copy, or the clients, of a kernel that this one has or is linked to.
/// Every kernel deals with the directory's.
fn neighbours(workload: &Workload, directory: Option<usize>, machine: &Machine) -> Vec<usize> {
    let places =
        |kernel| machine.placement.machines_of(kernel).chain([machine.placement.clients_machine(kernel)]);
    let ours = (0..workload.kernels).filter(|kernel| places(*kernel).any(|place| place == machine.place));
    let near = ours.flat_map(|kernel| workload.peers[kernel].keys().copied().chain([kernel]));
    let has_directory = directory.into_iter().flat_map(places).any(|place| place == machine.place);
    let parties = 0..if has_directory { workload.kernels } else { 0 };
    near.chain(directory)
        .chain(parties)
        .flat_map(places)
        .filter(|place| *place != machine.place)
        .collect::<BTreeSet<_>>()
        .into_iter()
        .collect()
}
