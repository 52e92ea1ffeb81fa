//! Three copies on real processes, whose network half fails.

use std::time::Duration;

use serde_json::json;
use tokio::time::{sleep, timeout};
use vatkeep_client::{Address, Client, Ref, node::NodeInfo};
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
