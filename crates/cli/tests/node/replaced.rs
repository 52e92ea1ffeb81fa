//! Kernel 1 is replaced by a backup of itself. It shares no reference with kernel 0.

use std::time::Duration;

use tokio::process::{Child, Command};
use vatkeep_client::Admin;
use vatkeep_kernel::admin::Mode;
use vatkeep_local::Network;
use vatkeep_node::Dir;

use crate::support::{options, until};

/// Returns once it runs. No roster has its address.
async fn start_successor(network: &Network, is_new_incarnation: bool) -> (Child, Admin) {
    let (home, away) = (Dir::new(network.dir(1)), Dir::new(network.root().join("away")));
    if !away.path().exists() {
        let mut config = home.config().unwrap();
        config.peer_listen = network.spare_address().unwrap();
        config.client_listen = network.spare_address().unwrap();
        Dir::init(away.path(), &config, &home.key().unwrap()).unwrap();
        let mut restore = Command::new(options(1).program.path);
        restore.arg("-d").arg(away.path()).args(["restore", "--yes"]).arg(network.root().join("backup"));
        let restored =
            restore.args(is_new_incarnation.then_some("--new-incarnation")).output().await.unwrap();
        assert!(restored.status.success(), "{restored:?}");
    }
    let process =
        Command::new(options(1).program.path).arg("run").arg(away.path()).kill_on_drop(true).spawn();
    let admin = Admin::new(away.admin_socket());
    until(async || admin.status().await.ok().map(|it| it.mode), |mode| *mode == Some(Mode::Running)).await;
    (process.unwrap(), admin)
}

async fn backed_up() -> Network {
    let network = Network::launch(options(2)).await.unwrap();
    network.stop(1).await.unwrap();
    vatkeep_node::backup_stopped(&Dir::new(network.dir(1)), &network.root().join("backup")).unwrap();
    network.start_all().await.unwrap();
    network
}

async fn original_is_fenced(network: &Network) {
    let fenced = Some(Mode::Fenced { by: network.id(0) });
    until(async || network.admin(1).status().await.ok().map(|it| it.mode), |mode| *mode == fenced).await;
}

#[tokio::test]
async fn a_running_original_is_fenced_by_a_member_that_it_has_no_business_with() {
    let replace = async |is_new_incarnation| {
        let network = backed_up().await;
        let _successor = start_successor(&network, is_new_incarnation).await;
        original_is_fenced(&network).await;
    };
    tokio::join!(replace(false), replace(true));
}

#[tokio::test]
async fn a_member_that_was_down_when_an_incarnation_began_fences_the_ended_one() {
    let network = backed_up().await;
    network.stop_all().await.unwrap();
    let (mut first_start, _) = start_successor(&network, true).await;
    first_start.kill().await.unwrap();
    let (_successor, admin) = start_successor(&network, true).await;

    network.start(0).unwrap();
    until(async || admin.links().await.unwrap(), |links| links.iter().any(|link| link.connected)).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    network.start(1).unwrap();

    original_is_fenced(&network).await;
}
