//! Members that the roster's addresses do not lead straight to.

use std::{sync::Arc, time::Duration};

use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::mpsc,
};
use vatkeep_link::{Frame, Greeting, PREFACE, Serial};
use vatkeep_local::Network;
use vatkeep_node::{Dir, Members, Names, Roster, connect::Connector};
use vatkeep_wire::{Hello, Incarnation};

use crate::support::{Bank, options};

fn twin_of(dir: &Dir) -> Connector {
    Connector {
        members: Arc::new(Members::new(dir.roster().unwrap(), &dir.key().unwrap())),
        names: Names::system(),
        dial_from: None,
        silence: Duration::ZERO,
        home: Handle::current(),
    }
}

#[tokio::test]
async fn a_member_with_no_address_is_reached_by_a_kernel_that_it_has_no_business_with() {
    let network = Network::launch(options(2)).await.unwrap();
    let path = network.root().join("roster.toml");
    let mut roster = Roster::load(&path).unwrap();
    roster.members[1].addresses.clear();
    roster.save(&path).unwrap();
    for slot in network.slots() {
        network.stop(slot).await.unwrap();
    }
    network.start_all().await.unwrap();

    Bank::on(network).await.pay().await;
}

#[tokio::test]
async fn a_process_that_proves_a_members_key_and_gives_no_link_does_not_hide_its_other_address() {
    let bank = Bank::open().await;
    bank.pay().await;
    let twin = twin_of(&bank.dir(1));
    let [near, far] =
        [TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
    let addresses = [&near, &far].map(|listener| listener.local_addr().unwrap().to_string());
    let sound = bank.network.addresses(1).peer;
    tokio::spawn(async move {
        while let Ok((socket, _)) = near.accept().await {
            drop(twin.accept(socket).await);
        }
    });
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = far.accept().await {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(300)).await;
                tokio::io::copy_bidirectional(&mut socket, &mut TcpStream::connect(sound).await?).await
            });
        }
    });

    bank.edit_roster(|members| (members[0].addresses, members[1].addresses) = (Vec::new(), addresses.into()))
        .await;
    bank.network.kill(1);
    bank.network.start_all().await.unwrap();
    // Kernel 1 has references at stake, so it makes no offer, and it cannot dial.
    bank.pay().await;
}

/// Member 1 probes, as a copied store does. Member 2 has no use for a link, and its offers count the ordinary rounds.
#[tokio::test]
async fn a_kernel_with_no_address_offers_a_copied_store_many_connections_in_one_round() {
    let network = Network::launch(options(3)).await.unwrap();
    network.stop_all().await.unwrap();
    let path = network.root().join("roster.toml");
    let mut roster = Roster::load(&path).unwrap();
    roster.members[0].addresses.clear();
    let hello = Hello {
        incarnation: Incarnation(1),
        knows: Incarnation(0),
        received: 0,
        acknowledged: 0,
        mark: None,
        probe: true,
    };
    let mut probe = PREFACE.to_vec();
    Frame::Greeting(Greeting { hello, serial: Serial { boot: 1, number: 1 }, window_bytes: 1 << 16 })
        .encode(&mut probe);
    let (tell, mut offers) = mpsc::unbounded_channel();
    for member in [1, 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        roster.members[member].addresses = vec![listener.local_addr().unwrap().to_string()];
        let (twin, tell, probe) = (twin_of(&Dir::new(network.dir(member))), tell.clone(), probe.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let Some(mut offer) = twin.accept(socket).await.ok().filter(|it| it.is_offer) else {
                    continue;
                };
                _ = tell.send(member);
                if member == 1 && offer.stream.write_all(&probe).await.and(offer.stream.flush().await).is_ok()
                {
                    _ = tokio::io::copy(&mut offer.stream, &mut tokio::io::sink()).await;
                }
            }
        });
    }
    roster.save(&path).unwrap();

    network.start(0).unwrap();

    let mut counts = [0; 3];
    while counts[1] < counts[2] + 5 {
        let offer = tokio::time::timeout(Duration::from_secs(120), offers.recv()).await;
        counts[offer.expect("it makes no offers").unwrap()] += 1;
        assert!(counts[2] < 5, "the store waits a round for each offer: {counts:?}");
    }
}
