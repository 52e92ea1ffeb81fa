//! Starts the hub, links the played members to it, and makes the standing references.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use tokio::runtime::Handle;
use vatkeep_client::Ref;
use vatkeep_drill::workload::{REFS_IN_A_BATCH, Workload};
use vatkeep_local::{Network, Options, Slot};
use vatkeep_node::connect::Connector;
use vatkeep_node::{Dir, Members, Names};
use vatkeep_rig::examples::{connect_all, open_accounts};
use vatkeep_wire::{Export, Name, Reference};

use super::{Cast, FIRST_LEDGER, Failed, HubLedger, Protocol};
use crate::hub::member::{FIRST_REF, Member, STATION, Value, own};
use crate::hub::stream::INCARNATION;
use crate::hub::{HUB, ledger_name};
use crate::rig;
use crate::waits::{pieces, together};

const NOISE_BYTES: usize = 16 << 20;
const MEMBERS_AT_ONCE: usize = 64;

impl<P: Protocol> Cast<P> {
    pub(super) async fn assemble(workload: &Workload, rig: &rig::Args, failed: &Failed) -> Result<Self> {
        let network = rig.programs.network(workload.kernels, |options| Options {
            copies: workload.copies,
            dir: rig.keep.clone(),
            limits: workload.limits(),
            ..options
        })?;
        (0..workload.copies).try_for_each(|copy| network.start(Slot { kernel: HUB, copy }))?;
        network.ready(HUB).await?;
        let mut cast = Self {
            members: link(workload, &network, failed)?,
            workload: workload.clone(),
            client: network.client(HUB).with_timeout(None),
            network,
            escrows: Vec::new(),
            ledgers: Vec::new(),
            banks: HashMap::default(),
            changes: HashMap::default(),
            noise: vec![0; NOISE_BYTES],
        };
        rand::fill(&mut cast.noise[..]);
        let origins: Arc<[Export]> = cast.deploy(rig).await?.into();
        cast.connect_banks().await?;
        let stock = workload.peers[HUB].keys().map(|&kernel| cast.stock(kernel, origins.clone()));
        together(MEMBERS_AT_ONCE, stock).await?;
        Ok(cast)
    }

    /// Returns the hub's origins.
    async fn deploy(&mut self, rig: &rig::Args) -> Result<Vec<Export>> {
        let Self { workload, network, client, .. } = self;
        let module = rig.programs.module(HUB, "drill", vatkeep_vats::DRILL)?;
        let deploy = async |role: &str, place| {
            let args = serde_json::json!([rig.programs.drill_role(role), HUB, place]);
            let root = network.deploy(HUB, &format!("{role}-{place}"), &module, args).await?;
            anyhow::Ok(client.call::<(Ref, Ref)>(Ref(root), "parts", &()).await?)
        };
        let share = async |url: Ref| {
            let Name { number, tag, .. } =
                network.ask_leader(HUB, |it| async move { it.share(url).await }).await?;
            anyhow::Ok(Export { number, tag })
        };
        for place in 0..workload.ledgers() {
            let (station, url) = deploy("ledger", place).await?;
            client.call::<u64>(url, "open_accounts", &(0, 1, workload.opening_balance, place == 0)).await?;
            open_accounts(client, url, workload.accounts_per_ledger, workload.opening_balance).await?;
            let (root, station) = (share(url).await?, share(station).await?);
            self.ledgers.push(HubLedger { url, root, station, legs: 0.into() });
        }
        let mut origins = Vec::new();
        for place in 0..workload.escrows() {
            let (origin, escrow) = deploy("escrow", place).await?;
            origins.push(share(origin).await?);
            self.escrows.push(escrow);
        }
        self.expect_changes(HUB);
        Ok(origins)
    }

    fn expect_changes(&mut self, kernel: usize) {
        let accounts = || (0..self.workload.accounts_per_ledger).map(|_| AtomicI64::new(0)).collect();
        self.changes.extend((0..self.workload.ledgers()).map(|place| ((kernel, place), accounts())));
    }

    async fn connect_banks(&mut self) -> Result<()> {
        let banks =
            Vec::from_iter((0..self.workload.kernels).filter(|&it| self.workload.settles_at(HUB, it)));
        for kernel in banks {
            let mut named = Vec::new();
            for place in 0..self.workload.ledgers() {
                let Export { number, tag } = own(FIRST_LEDGER + place as u64);
                let name = Name { home: self.network.id(kernel), incarnation: INCARNATION, number, tag };
                let url =
                    self.network.ask_leader(HUB, |admin| async move { admin.import(name).await }).await?;
                named.push((ledger_name(kernel, place), url));
            }
            for &escrow in &self.escrows {
                connect_all(&self.client, escrow, &named).await?;
            }
            self.banks.insert(kernel, named.into_iter().map(|(_, url)| url).collect());
            self.expect_changes(kernel);
        }
        Ok(())
    }

    fn stock(&self, kernel: usize, origins: Arc<[Export]>) -> impl Future<Output = Result<()>> + use<P> {
        let (member, plain) = (self.members[kernel].clone(), self.workload.plain_refs(kernel, HUB));
        let stations = Vec::from_iter(self.ledgers.iter().map(|ledger| ledger.station));
        let in_use: HashSet<_> = self.ledgers.iter().flat_map(|it| [it.station, it.root]).collect();
        let roots = Vec::from_iter(self.ledgers.iter().map(|ledger| ledger.root));
        let escrows = if self.workload.settles_at(kernel, HUB) { self.workload.escrows() } else { 0 };
        async move {
            member.crank(|pair, _| in_use.iter().chain(&*origins).for_each(|object| pair.claim(*object)));
            for (batch, (_, count)) in pieces(plain, REFS_IN_A_BATCH).enumerate() {
                let [station, origin] =
                    [&stations[..], &origins].map(|all| all[(kernel + batch) % all.len()]);
                let ours =
                    || Value::of(&((kernel, batch), FIRST_REF, count)).with([Reference::Mine(own(STATION))]);
                tokio::try_join!(
                    member.insist(station, "lend", || Value::of(&(count,))),
                    member.insist(origin, "stock", ours)
                )?;
            }
            for escrow in 0..escrows {
                try_join_all(
                    (0..).zip(&roots).map(|(place, root)| P::connect(&member, escrow, place, *root)),
                )
                .await?;
            }
            member.crank(|pair, _| {
                pair.release(origins.iter().copied());
                pair.shelve(|object| in_use.contains(object));
            });
            Ok(())
        }
    }
}

fn link<P: Protocol>(workload: &Workload, network: &Network, failed: &Failed) -> Result<Vec<Arc<Member<P>>>> {
    let (hub, names) = (network.id(HUB), Names::system());
    let mut roster = Dir::new(network.dir(HUB)).roster()?;
    roster.members.retain(|member| member.id == hub);
    let member = |kernel| {
        let Some(pair) = workload.peers[HUB].get(&kernel) else {
            return Ok(Arc::new(Member::new(network.id(kernel), Duration::ZERO, P::default())));
        };
        let member = Arc::new(Member::new(
            network.id(kernel),
            Duration::from_secs_f64(pair.rtt_ms / 1e3),
            P::default(),
        ));
        let connector = Connector {
            members: Arc::new(Members::new(roster.clone(), &Dir::new(network.dir(kernel)).key()?)),
            names: names.clone(),
            dial_from: None,
            silence: Duration::ZERO,
            home: Handle::current(),
        };
        let (linked, addresses, failed) =
            (member.clone(), roster.members[0].addresses.clone(), failed.clone());
        tokio::spawn(async move {
            if let Err(error) = linked.stay_linked(connector, hub, &addresses).await {
                _ = failed.send(error.context(format!("the link of kernel {kernel}")));
            }
        });
        Ok(member)
    };
    (0..workload.kernels).map(member).collect()
}
