//! The kernels of one benchmark, each running the bench vat, and the proxy between those that it will cut apart.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use vatkeep_client::{Admin, Client, Ref, node::NodeCommand};
use vatkeep_faulty::Control;
use vatkeep_kernel::Limits;
use vatkeep_kernel::admin::Status;
pub use vatkeep_local::Object;
use vatkeep_local::{Network, Options, Slot};
use vatkeep_proxy::{End, Ends, Proxy, Shape};
use vatkeep_rig::{Ids, Programs};

use crate::report::MIB;
use crate::waits::{PATIENCE, s_since, together, until};

#[derive(clap::Args, Clone, Debug)]
#[group(id = "rig")]
pub struct Args {
    /// Copies of each kernel: 1, 3 or 4.
    #[arg(long, global = true, default_value_t = 1)]
    pub copies: usize,
    /// A round trip to add between the kernels that are measured.
    #[arg(long, global = true, default_value_t = 0)]
    pub rtt_ms: u64,
    /// Keep the kernels' stores and logs here. Without it they go in a temporary directory.
    #[arg(long, global = true, value_name = "DIR")]
    pub keep: Option<PathBuf>,
    /// Settlements' IDs and keys, which are random UUIDs, are drawn from this.
    #[arg(long, global = true, default_value_t = 0)]
    pub seed: u64,
    #[arg(skip)]
    pub has_dated_ids: bool,
    #[command(flatten)]
    pub programs: Programs,
}

/// A network that has not been started.
pub struct Plan {
    pub network: Network,
    proxy: Proxy,
    proxy_all: bool,
    /// Only the first copy of these is started.
    single: Range<usize>,
    args: Args,
}

impl Plan {
    pub fn new(args: &Args, kernels: usize, limits: Limits) -> Result<Self> {
        let (copies, dir) = (args.copies, args.keep.clone());
        let network = args.programs.network(kernels, |options| Options { copies, dir, limits, ..options })?;
        let proxy = Proxy::start(2)?;
        proxy.shape_all(Shape::half_of(Duration::from_millis(args.rtt_ms), Duration::ZERO));
        Ok(Self { network, proxy, proxy_all: args.rtt_ms > 0, single: 0..0, args: args.clone() })
    }

    /// Sends the links between `hub` and each of `peers` through the proxy.
    pub fn proxy(self, hub: usize, peers: Range<usize>) -> Result<Self> {
        for (from, to) in peers.flat_map(|peer| [(hub, peer), (peer, hub)]) {
            for upstream in slots(&self.network, to) {
                let (listen, address) =
                    ((Ipv4Addr::LOCALHOST, 0).into(), self.network.addresses(upstream).peer);
                let via = self.proxy.route(listen, address, Some(end(from)), end(to))?;
                slots(&self.network, from).for_each(|dialler| self.network.route(dialler, upstream, via));
            }
        }
        Ok(Self { proxy_all: false, ..self })
    }

    /// Sends the links between each kernel's copies through the proxy, if there is a round trip to add.
    pub fn proxy_copies(self) -> Result<Self> {
        for to in self.network.slots().into_iter().filter(|_| self.args.copies > 1 && self.args.rtt_ms > 0) {
            let (listen, address) = ((Ipv4Addr::LOCALHOST, 0).into(), self.network.addresses(to).copies);
            let via = self.proxy.route(listen, address, Some(End::UNKNOWN), end(to.kernel))?;
            let others = slots(&self.network, to.kernel).filter(|&from| from != to);
            others.for_each(|from| self.network.route(from, to, via));
        }
        Ok(self)
    }

    pub fn with_one_copy(self, kernels: Range<usize>) -> Result<Self> {
        kernels
            .clone()
            .try_for_each(|kernel| self.network.configure(kernel, |config| config.copies = None))?;
        Ok(Self { single: kernels, ..self })
    }

    /// If no link has been given to the proxy and there is a round trip to add, all of them are.
    pub async fn start(mut self) -> Result<Arc<Rig>> {
        let kernels = self.network.kernels();
        if self.proxy_all {
            for hub in 0..kernels {
                self = self.proxy(hub, hub + 1..kernels)?;
            }
        }
        self.network.start_those(|slot| slot.copy == 0 || !self.single.contains(&slot.kernel)).await?;
        let clients = (0..kernels).map(|kernel| self.network.client(kernel).with_timeout(Some(PATIENCE)));
        let (clients, ids) = (
            clients.collect(),
            Arc::new(NewIds { are_dated: self.args.has_dated_ids, ..NewIds::new(self.args.seed) }),
        );
        Ok(Arc::new(Rig {
            clients,
            ids,
            programs: self.args.programs,
            network: self.network,
            proxy: self.proxy,
        }))
    }
}

pub fn end(kernel: usize) -> End {
    End(kernel as u32)
}

pub fn ends(kernels: Range<usize>) -> Ends {
    kernels.map(end).collect()
}

fn slots(network: &Network, kernel: usize) -> impl Iterator<Item = Slot> + use<> {
    (0..network.copies()).map(move |copy| Slot { kernel, copy })
}

/// Random UUIDs that are drawn from a seed, and never repeat.
pub struct NewIds {
    ids: Ids,
    drawn: AtomicU64,
    are_dated: bool,
}

impl NewIds {
    pub fn new(seed: u64) -> Self {
        Self { ids: Ids { seed }, drawn: AtomicU64::new(0), are_dated: false }
    }

    pub fn draw(&self) -> String {
        let number = self.drawn.fetch_add(1, Relaxed);
        if self.are_dated { self.ids.dated(number) } else { self.ids.id(number) }
    }
}

pub struct Rig {
    pub ids: Arc<NewIds>,
    pub network: Network,
    pub proxy: Proxy,
    clients: Vec<Client>,
    pub programs: Programs,
}

impl Rig {
    pub async fn start(args: &Args, kernels: usize) -> Result<Arc<Self>> {
        Plan::new(args, kernels, Limits::default())?.start().await
    }

    /// A kernel that is built to record a profile writes it only if it is stopped, and not killed.
    pub async fn stop(&self) -> Result<()> {
        self.network.stop_all().await
    }

    pub fn slots(&self, kernel: usize) -> impl Iterator<Item = Slot> + use<> {
        slots(&self.network, kernel)
    }

    /// The disks of every copy of these kernels, which must have been started with faults.
    pub fn disks(&self, kernels: Range<usize>) -> impl Iterator<Item = Control> {
        self.each_slot(kernels, |slot| Control::new(self.network.dir(slot)))
    }

    pub async fn admin(&self, kernel: usize) -> Result<Admin> {
        self.network.operator(kernel).await
    }

    pub async fn status(&self, kernel: usize) -> Result<Status> {
        Ok(self.admin(kernel).await?.status().await?)
    }

    /// With `--modules`, the file of this name takes the module's place. A kernel's second vat of a name is `NAME-2`.
    pub async fn deploy(&self, kernel: usize, name: &str, module: &[u8]) -> Result<Object> {
        self.deploy_with(kernel, name, module, &()).await
    }

    pub async fn deploy_with(
        &self,
        kernel: usize,
        name: &str,
        module: &[u8],
        args: &impl Serialize,
    ) -> Result<Object> {
        let module = &self.programs.module(kernel, name, module)?;
        let admin = self.admin(kernel).await?;
        let name =
            match admin.vats().await?.iter().filter(|vat| vat.name.split('-').next() == Some(name)).count() {
                0 => name.into(),
                earlier => format!("{name}-{}", earlier + 1),
            };
        let url = admin.deploy(&name, module, args).await?;
        Ok(Object { kernel, client: self.clients[kernel].clone(), url })
    }

    /// Deploys the bench vat on each of `kernels`, and returns its roots.
    pub async fn roots(self: &Arc<Self>, kernels: Range<usize>) -> Result<Vec<Object>> {
        let deploy = |kernel| {
            let rig = self.clone();
            async move { rig.deploy(kernel, "bench", vatkeep_vats::BENCH).await }
        };
        together(16, kernels.map(deploy)).await
    }

    /// A reference to `object` that is good at kernel `to`.
    pub async fn introduce(&self, object: &Object, to: usize) -> Result<Ref> {
        if object.kernel == to {
            return Ok(object.url);
        }
        Ok(Ref(self.network.introduce(object.kernel, object.url.0, to).await?))
    }

    pub fn kill(&self, kernel: usize) {
        self.slots(kernel).for_each(|slot| self.network.kill(slot));
    }

    /// Starts the kernel of a bench vat's root, and returns the seconds until its first durable crank.
    pub async fn restart(&self, root: &Object) -> Result<f64> {
        let start = Instant::now();
        self.slots(root.kernel).try_for_each(|slot| self.network.start(slot))?;
        self.network.ready(root.kernel).await?;
        // The client of `root` may be backing off, which is not the kernel's time.
        let fresh = Object { client: self.network.client(root.kernel), ..root.clone() };
        fresh.make("sink", ()).await?;
        Ok(s_since(start))
    }

    /// Returns the file's size.
    pub async fn back_up(&self, kernel: usize, file: &Path) -> Result<u64> {
        self.admin(kernel).await?.node(NodeCommand::Backup { to: file.into() }).await?;
        Ok(file.metadata()?.len())
    }

    /// Takes away a follower's store, and returns the seconds until it is sound again, and the MiB of its new rows.
    pub async fn refill_a_follower(&self, kernel: usize) -> Result<(f64, f64)> {
        let leader = self.network.ready(kernel).await?;
        let follower = self.slots(kernel).find(|&slot| slot != leader).context("there is one copy")?;
        let admin = self.admin(kernel).await?;
        let sound = async || {
            let copies = admin.info().await?.copies.context("there is one copy")?.copies;
            anyhow::Ok(copies.iter().filter(|copy| copy.sound).count())
        };
        let all = self.network.copies();
        until("every copy is sound", async || Ok(sound().await? == all)).await?;
        self.network.kill(follower);
        // Deleting it would stall the disk that the other two copies share here, which a lost machine does not.
        std::fs::rename(self.network.store_dir(follower), self.network.dir(follower).join("lost"))?;
        until("the follower is missed", async || Ok(sound().await? == all - 1)).await?;
        let start = Instant::now();
        self.network.start(follower)?;
        until("the follower is refilled", async || Ok(sound().await? == all)).await?;
        let rows_bytes = self.network.store_dir(follower).join("rows").metadata()?.len();
        Ok((s_since(start), rows_bytes as f64 / crate::report::MIB))
    }

    /// How many elections these kernels have held since each had its first leader.
    pub async fn elections(&self, kernels: Range<usize>) -> Result<u64> {
        let mut elections = 0;
        for kernel in kernels {
            elections += self.admin(kernel).await?.info().await?.copies.map_or(0, |copies| copies.term - 1);
        }
        Ok(elections)
    }

    /// Since the boot, at all kernels.
    pub async fn cranks(&self) -> Result<u64> {
        let mut cranks = 0;
        for kernel in 0..self.network.kernels() {
            cranks += self.status(kernel).await?.counters.cranks;
        }
        Ok(cranks)
    }

    /// Over every copy of these kernels.
    pub fn cpu_s(&self, kernels: Range<usize>) -> f64 {
        self.each_slot(kernels, |slot| self.network.usage(slot).cpu.as_secs_f64()).sum()
    }

    /// The most that any copy of these kernels has had.
    pub fn peak_rss_mib(&self, kernels: Range<usize>) -> f64 {
        self.each_slot(kernels, |slot| self.network.usage(slot).peak_rss_bytes as f64 / MIB)
            .fold(0.0, f64::max)
    }

    /// The most that any copy of these kernels has now.
    pub fn rss_mib(&self, kernels: Range<usize>) -> f64 {
        self.each_slot(kernels, |slot| self.network.usage(slot).rss_bytes as f64 / MIB).fold(0.0, f64::max)
    }

    /// The largest store of any copy of these kernels.
    pub fn disk_mib(&self, kernels: Range<usize>) -> Result<f64> {
        let mut sizes = self.each_slot(kernels, |slot| self.network.disk_bytes(slot));
        sizes.try_fold(0.0, |most: f64, bytes| Ok(most.max(bytes? as f64 / MIB)))
    }

    fn each_slot<T>(&self, kernels: Range<usize>, read: impl Fn(Slot) -> T) -> impl Iterator<Item = T> {
        kernels.flat_map(|kernel| self.slots(kernel)).map(read)
    }

    /// Waits until nothing is queued, owed or being swept in any of `kernels`.
    pub async fn quiet(&self, kernels: Range<usize>) -> Result<()> {
        for kernel in kernels {
            until(&format!("kernel {kernel} is quiet"), async || {
                let status = self.status(kernel).await?;
                Ok(status.queued + status.outbox_entries + status.rows.in_flight == 0
                    && status.jobs.is_empty())
            })
            .await?;
        }
        Ok(())
    }

    /// The last check of a benchmark: everything drains, and each kernel's tables agree with its peers'.
    pub async fn check_tables(&self) -> Result<()> {
        self.quiet(0..self.network.kernels()).await?;
        for kernel in 0..self.network.kernels() {
            let audit = self.admin(kernel).await?.audit(None, false).await?;
            ensure!(audit.difference_count == 0, "kernel {kernel}'s tables differ: {:?}", audit.differences);
        }
        Ok(())
    }
}

/// Samples memory and disk use over a run, to show whether they level off.
#[derive(Default)]
pub struct Levels(Vec<[f64; 2]>);

impl Levels {
    pub fn sample(&mut self, rig: &Rig, kernels: Range<usize>) -> Result<()> {
        self.0.push([rig.rss_mib(kernels.clone()), rig.disk_mib(kernels)?]);
        Ok(())
    }

    /// The peaks of memory and disk in each third of the run.
    pub fn report(&self, report: &mut crate::report::Report) {
        for (column, what) in ["rss", "disk"].into_iter().enumerate() {
            for (third, when) in ["early", "middle", "late"].into_iter().enumerate() {
                let samples = &self.0[self.0.len() * third / 3..self.0.len() * (third + 1) / 3];
                let peak = samples.iter().map(|sample| sample[column]).fold(f64::NAN, f64::max);
                report.figure(&format!("{what}_{when}_mib"), peak);
            }
        }
    }
}
