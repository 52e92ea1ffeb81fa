//! The files and addresses of a local network.
//!
//! ```text
//! roster.toml   shared by every slot that has no routes of its own
//! cache/        compiled modules, shared
//! k0/ k1/ …     one directory a kernel, or k0-1/ k0-2/ k0-3/ … with three copies
//! ```
//!
//! The roster is written last, so a directory that has one holds a whole network.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use tempfile::TempDir;
use vatkeep_node::{Config, Copies, CopyMember, Dir, DirLock, Key, Member, Roster, random};
use vatkeep_wire::KernelId;

use crate::{Options, Placement, Ports, Slot, Spread};

/// Making a directory is mostly waiting for syncs, which the disk merges.
const WRITERS: usize = 16;
const ROSTER: &str = "roster.toml";

/// Where a slot listens. `client` is always on loopback.
#[derive(Clone, Copy, Debug)]
pub struct Addresses {
    pub peer: SocketAddr,
    pub client: SocketAddr,
    pub copies: SocketAddr,
}

pub struct Layout {
    pub root: PathBuf,
    pub ids: Vec<KernelId>,
    pub copies: usize,
    pub ports: Mutex<Ports>,
    addresses: Vec<Addresses>,
    spread: Option<Spread>,
    /// Addresses that the shared roster does not have yet.
    advertised: Mutex<BTreeMap<Slot, SocketAddr>>,
    _lock: DirLock,
    _temporary: Option<TempDir>,
}

impl Layout {
    pub fn create(options: &Options) -> Result<Self> {
        ensure!(options.kernels > 0, "a network needs a kernel");
        ensure!(matches!(options.copies, 1..=4), "a kernel has 1 to 4 copies, not {}", options.copies);
        // A hub has a socket for each peer, and so has its proxy. Children inherit the limit.
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;

        let (root, temporary) = match &options.dir {
            Some(dir) => (std::path::absolute(dir)?, None),
            None => TempDir::with_prefix("vatkeep-").map(|dir| (dir.path().to_owned(), Some(dir)))?,
        };
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&root);
        made.with_context(|| format!("cannot make {}", root.display()))?;
        let lock = Dir::new(&root)
            .lock()
            .map_err(|_| anyhow!("the network in {} is already running", root.display()))?;

        let mut layout = Self {
            root,
            ids: Vec::new(),
            copies: options.copies,
            ports: Mutex::default(),
            addresses: Vec::new(),
            spread: options.spread.clone(),
            advertised: Mutex::default(),
            _lock: lock,
            _temporary: temporary,
        };
        let slots = (0..options.kernels).flat_map(|kernel| layout.copies_of(kernel));
        layout.addresses = slots.map(|slot| layout.choose_addresses(slot)).collect::<Result<_>>()?;
        if layout.roster_path().try_exists()? { layout.take_over(options) } else { layout.make(options) }?;
        Ok(layout)
    }

    fn choose_addresses(&self, slot: Slot) -> Result<Addresses> {
        let Some(Spread { hosts, first_port, .. }) = &self.spread else {
            let mut ports = self.ports.lock();
            return Ok(Addresses { peer: ports.take()?, client: ports.take()?, copies: ports.take()? });
        };
        let placement = self.placement();
        ensure!(hosts.len() > placement.reserved(), "the list of hosts is too short");
        let port = |offset| u16::try_from(usize::from(*first_port) + 3 * placement.seat(slot) + offset);
        let host = hosts[placement.machine(slot)];
        Ok(Addresses {
            peer: (host, port(0)?).into(),
            client: (if host.is_loopback() { host } else { Ipv4Addr::LOCALHOST.into() }, port(1)?).into(),
            copies: (host, port(2)?).into(),
        })
    }

    fn make(&mut self, options: &Options) -> Result<()> {
        let secret = self.spread.as_ref().map_or_else(random, |spread| spread.secret);
        let derive = |what: &str, kernel| {
            *blake3::keyed_hash(&secret, format!("{what} {kernel}").as_bytes()).as_bytes()
        };
        let id = |kernel| KernelId(*derive("id", kernel).first_chunk().expect("a hash is longer than an ID"));
        self.ids = (0..options.kernels).map(id).collect();
        let keys: Vec<_> = (0..options.kernels).map(|kernel| Key::from_seed(derive("key", kernel))).collect();

        self.for_each_here(|slot| {
            let Addresses { peer, client, .. } = self.addresses(slot);
            let mut config = Config::new(self.ids[slot.kernel], name(slot.kernel), peer, client);
            config.code_cache = "../cache".into();
            config.limits = options.limits;
            self.address(slot, &mut config);
            Dir::init(self.dir(slot), &config, &keys[slot.kernel]).map(drop)
        })?;
        let member = |(kernel, key): (usize, &Key)| Member {
            id: self.ids[kernel],
            name: name(kernel),
            keys: vec![key.public()],
            addresses: self.peer_addresses(kernel),
        };
        Roster::new(keys.iter().enumerate().map(member).collect()).save(&self.roster_path())
    }

    /// Keeps everything but the addresses, which someone else may have taken since.
    fn take_over(&mut self, options: &Options) -> Result<()> {
        let mut roster = Roster::load(&self.roster_path())?;
        self.ids = ids(&roster);
        let copies = roster.find(&name(0)).map_or(0, |member| member.addresses.len());
        ensure!(
            (self.ids.len(), copies) == (options.kernels, options.copies),
            "{} holds a network with --kernels {} --copies {copies}; ask for that, or choose another directory",
            self.root.display(),
            self.ids.len(),
        );
        self.for_each_here(|slot| {
            let dir = Dir::new(self.dir(slot));
            let _stopped = dir.lock()?;
            configure(&dir, |config| self.address(slot, config))
        })?;
        for member in &mut roster.members {
            if let Some(kernel) = self.ids.iter().position(|id| *id == member.id) {
                member.addresses = self.peer_addresses(kernel);
            }
        }
        roster.save(&self.roster_path())
    }

    fn address(&self, slot: Slot, config: &mut Config) {
        let Addresses { peer, client, copies: listen } = self.addresses(slot);
        let member = |copy: Slot| CopyMember {
            number: number(copy),
            address: self.addresses(copy).copies.to_string(),
            client_url: format!("http://{}", self.addresses(copy).client),
        };
        let members = self.copies_of(slot.kernel).map(member).collect();
        config.copies =
            (self.copies > 1).then_some(Copies::new(number(slot), listen, members, config.copies.as_ref()));
        (config.peer_listen, config.client_listen) = (peer, client);
        config.roster = "../roster.toml".into();
    }

    fn for_each_here(&self, write: impl Fn(Slot) -> Result<()> + Sync) -> Result<()> {
        let slots = self.here();
        std::thread::scope(|scope| {
            let shares = slots.chunks(slots.len().div_ceil(WRITERS).max(1));
            let writers: Vec<_> =
                shares.map(|share| scope.spawn(|| share.iter().copied().try_for_each(&write))).collect();
            writers.into_iter().try_for_each(|writer| writer.join().expect("a writer panicked"))
        })
    }

    pub fn advertise(&self, slot: Slot, via: SocketAddr) {
        self.advertised.lock().insert(slot, via);
    }

    /// Brings the files that `slot` reads at start-up into line with what was advertised, and with its `routes`.
    pub fn prepare(&self, slot: Slot, routes: &BTreeMap<Slot, SocketAddr>) -> Result<()> {
        let mut advertised = self.advertised.lock();
        if !advertised.is_empty() {
            self.roster_with(advertised.iter())?.save(&self.roster_path())?;
            advertised.clear();
        }
        drop(advertised);
        if routes.is_empty() {
            return Ok(());
        }
        let dir = Dir::new(self.dir(slot));
        let (own, peers): (Vec<_>, Vec<_>) = routes.iter().partition(|(to, _)| to.kernel == slot.kernel);
        if !peers.is_empty() {
            self.roster_with(peers.iter().copied())?.save(&dir.path().join(ROSTER))?;
        }
        configure(&dir, |config| {
            if !peers.is_empty() {
                config.roster = "roster.toml".into();
            }
            for member in config.copies.iter_mut().flat_map(|copies| &mut copies.members) {
                if let Some((_, via)) = own.iter().find(|(to, _)| number(**to) == member.number) {
                    member.address = via.to_string();
                }
            }
        })
    }

    fn roster_with<'a>(&self, addresses: impl Iterator<Item = (&'a Slot, &'a SocketAddr)>) -> Result<Roster> {
        let mut roster = Roster::load(&self.roster_path())?;
        for (slot, via) in addresses {
            let member = roster.members.iter_mut().find(|member| member.id == self.ids[slot.kernel]);
            if let Some(address) = member.and_then(|member| member.addresses.get_mut(slot.copy)) {
                *address = via.to_string();
            }
        }
        Ok(roster)
    }

    fn roster_path(&self) -> PathBuf {
        self.root.join("roster.toml")
    }

    fn peer_addresses(&self, kernel: usize) -> Vec<String> {
        self.copies_of(kernel).map(|slot| self.addresses(slot).peer.to_string()).collect()
    }

    fn index(&self, slot: Slot) -> usize {
        assert!(slot.copy < self.copies, "there is no {slot}");
        slot.kernel * self.copies + slot.copy
    }

    pub fn addresses(&self, slot: Slot) -> Addresses {
        self.addresses[self.index(slot)]
    }

    fn placement(&self) -> Placement {
        let (machines, alone) =
            self.spread.as_ref().map_or((1, 0), |spread| (spread.hosts.len(), spread.alone));
        Placement { machines, copies: self.copies, alone }
    }

    pub fn place(&self, slot: Slot) -> usize {
        self.placement().machine(slot)
    }

    pub fn here(&self) -> Vec<Slot> {
        let here = self.spread.as_ref().map_or(0, |spread| spread.place);
        (0..self.ids.len())
            .flat_map(|kernel| self.copies_of(kernel))
            .filter(|&slot| self.place(slot) == here)
            .collect()
    }

    pub fn copies_of(&self, kernel: usize) -> impl Iterator<Item = Slot> + use<> {
        (0..self.copies).map(move |copy| Slot { kernel, copy })
    }

    pub fn dir(&self, slot: Slot) -> PathBuf {
        let name = name(slot.kernel);
        self.root.join(if self.copies == 1 { name } else { format!("{name}-{}", number(slot)) })
    }
}

fn name(kernel: usize) -> String {
    format!("k{kernel}")
}

/// Operators count copies from 1.
pub fn number(slot: Slot) -> u64 {
    slot.copy as u64 + 1
}

pub fn configure(dir: &Dir, edit: impl FnOnce(&mut Config)) -> Result<()> {
    let before = dir.config()?;
    let mut config = before.clone();
    edit(&mut config);
    if config == before { Ok(()) } else { config.save(&dir.config_path()) }
}

fn ids(roster: &Roster) -> Vec<KernelId> {
    (0..).map_while(|kernel| Some(roster.find(&name(kernel))?.id)).collect()
}

pub fn kernels_in(root: &std::path::Path) -> Result<Option<usize>> {
    let path = root.join(ROSTER);
    path.is_file().then(|| Ok(ids(&Roster::load(&path)?).len())).transpose()
}
