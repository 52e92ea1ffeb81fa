//! Members that the roster's addresses do not lead straight to.

use std::{sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
};
use vatkeep_local::Network;
use vatkeep_node::{Members, Names, Roster, connect::Connector};

use crate::support::{Bank, options};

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
    let members = Arc::new(Members::new(bank.dir(1).roster().unwrap(), &bank.dir(1).key().unwrap()));
    let twin = Connector {
        members,
        names: Names::system(),
        dial_from: None,
        silence: Duration::ZERO,
        home: Handle::current(),
    };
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
