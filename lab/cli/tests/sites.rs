//! Three copies on real processes, whose network half fails.

use std::time::Duration;

use serde_json::json;
use tokio::time::{sleep, timeout};
use vatkeep_client::{
    Address, Client, Ref,
    node::{NodeCommand, NodeInfo},
};
use vatkeep_local::{Network, Options, Program, Slot};
use vatkeep_proxy::{End, Ends, Proxy, source_ip};

/// Only a stuck test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const CLIENTS: End = End(100);

/// Every connection passes the proxy. Each kernel has a ledger.
struct Sites {
    network: Network,
    proxy: Proxy,
    /// Kernel 0's.
    client: Client,
    ledgers: Vec<Ref>,
}

fn end(slot: Slot) -> End {
    End((3 * slot.kernel + slot.copy) as u32)
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("it never came to be that {what}"));
}

impl Drop for Sites {
    fn drop(&mut self) {
        for slot in self.network.slots().into_iter().filter(|_| std::thread::panicking()) {
            println!("{slot} logged:\n{}", self.network.log_tail(slot));
        }
    }
}

impl Sites {
    async fn open(kernels: usize) -> Self {
        let program = Program::new(env!("CARGO_BIN_EXE_vatkeep-lab"), &["kernel"]);
        let network = Network::create(Options { copies: 3, ..Options::new(program, kernels) }).unwrap();
        let (proxy, slots) = (Proxy::start(1).unwrap(), network.slots());
        let route = |upstream, from, to| {
            proxy.route("127.0.0.1:0".parse().unwrap(), upstream, from, end(to)).unwrap()
        };
        let door = |&slot| Address::from(route(network.addresses(slot).client, Some(CLIENTS), slot));
        let doors: Vec<_> = slots.iter().map(door).collect();
        for &slot in &slots {
            network.advertise(slot, route(network.addresses(slot).peer, None, slot));
            let via = route(network.addresses(slot).copies, None, slot);
            (0..3).for_each(|copy| network.route(Slot { copy, ..slot }, slot, via));
            let edited = network.configure(slot, |config| {
                config.dial_from = Some(source_ip(end(slot)));
                let members = config.copies.iter_mut().flat_map(|copies| &mut copies.members);
                members
                    .zip(&doors[3 * slot.kernel..])
                    .for_each(|(member, door)| member.client_url = door.to_string());
            });
            edited.unwrap();
        }
        network.start_all().await.unwrap();
        let mut ledgers = Vec::new();
        for kernel in 0..kernels {
            ledgers
                .push(Ref(network.deploy(kernel, "ledger", vatkeep_vats::LEDGER, json!([])).await.unwrap()));
        }
        let client = Client::new(&doors[..3]).with_timeout(Some(PATIENCE));
        let sites = Self { network, proxy, client, ledgers };
        sites.until_calm().await;
        sites
    }

    async fn info(&self, at: Slot) -> NodeInfo {
        self.network.admin(at).info().await.unwrap()
    }

    async fn until_calm(&self) {
        for slot in self.network.slots() {
            eventually("there was no alarm", async || self.info(slot).await.alarms.is_empty()).await;
        }
    }

    /// The copy of kernel 0 that leads, and its term.
    async fn leader(&self) -> (Slot, u64) {
        let leader = self.network.ready(0).await.unwrap();
        (leader, self.info(leader).await.copies.unwrap().term)
    }

    /// A busy machine may hold an election at any time, and then no relay is needed.
    async fn until_relayed(&self, (leader, term): (Slot, u64)) {
        eventually("the leader told of a relay", async || {
            let info = self.info(leader).await;
            info.alarms.iter().any(|alarm| alarm.contains("are carrying")) || info.copies.unwrap().term > term
        })
        .await;
    }

    async fn open_account(&self, ledger: Ref, number: u64) {
        self.client.call::<u64>(ledger, "open_accounts", &(number, 1, 7)).await.unwrap();
    }
}

#[tokio::test]
async fn copies_replace_connections_that_have_died_behind_a_relay() {
    let sites = Sites::open(1).await;
    let copies: Ends = sites.network.slots().into_iter().map(end).collect();
    sites.proxy.strand(copies.clone(), copies);
    sites.open_account(sites.ledgers[0], 1).await;
    sites.until_calm().await;
}

#[tokio::test]
async fn followers_carry_the_links_of_a_leader_that_is_cut_from_its_peers_until_the_cut_heals() {
    let sites = Sites::open(2).await;
    let (network, peer) = (&sites.network, Ends::from_iter((3..6).map(End)));
    let theirs = Ref(network.introduce(1, sites.ledgers[1].0, 0).await.unwrap());
    let ours = Ref(network.introduce(0, sites.ledgers[0].0, 1).await.unwrap());
    sites.open_account(theirs, 1).await;

    // Only the peer needs a link.
    sleep(Duration::from_secs(2)).await;
    let leader = sites.leader().await;
    let cut = sites.proxy.cut(end(leader.0), peer.clone());
    network.client(1).call::<u64>(ours, "open_accounts", &(1, 1, 7)).await.unwrap();
    sites.until_relayed(leader).await;
    drop(cut);
    sites.until_calm().await;
    sites.open_account(theirs, 2).await;
}

#[tokio::test]
async fn followers_dial_a_peer_for_a_leader_that_cannot() {
    let sites = Sites::open(2).await;
    let network = &sites.network;
    let theirs = Ref(network.introduce(1, sites.ledgers[1].0, 0).await.unwrap());
    // The peer has no way to dial us.
    let nowhere = network.spare_address().unwrap();
    for from in (0..3).map(|copy| Slot { kernel: 1, copy }) {
        network.kill(from);
        (0..3).for_each(|copy| network.route(from, Slot { kernel: 0, copy }, nowhere));
    }
    let _cut = sites.proxy.refuse(end(sites.leader().await.0), Ends::from_iter((3..6).map(End)));
    network.start_all().await.unwrap();
    sites.open_account(theirs, 1).await;
}

#[tokio::test]
async fn followers_carry_the_calls_of_a_client_that_is_cut_from_the_leader_until_the_cut_heals() {
    let sites = Sites::open(1).await;
    sites.open_account(sites.ledgers[0], 0).await;
    for (number, is_silent) in [(1, true), (2, false)] {
        let (leader, proxy) = (sites.leader().await, &sites.proxy);
        let cut =
            if is_silent { proxy.cut(CLIENTS, end(leader.0)) } else { proxy.refuse(CLIENTS, end(leader.0)) };
        sites.open_account(sites.ledgers[0], number).await;
        sites.until_relayed(leader).await;
        drop(cut);
        sites.until_calm().await;
    }
}

#[tokio::test]
async fn the_lead_goes_to_the_copy_that_is_preferred() {
    let sites = Sites::open(1).await;
    let preferred = Slot { kernel: 0, copy: (sites.leader().await.0.copy + 1) % 3 };
    let prefer = vec![preferred.copy as u64 + 1];
    sites.network.configure(preferred, |config| config.copies.as_mut().unwrap().prefer = prefer).unwrap();
    sites.network.admin(preferred).node(NodeCommand::Reload).await.unwrap();
    eventually("it led", async || sites.network.leader(0).await == Some(preferred)).await;
}
