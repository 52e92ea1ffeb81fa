//! Renewing the client port's certificate.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, SystemTime},
};

use rcgen::{CertificateParams, KeyPair};
use vatkeep_client::{Address, Connection, Trust, node::NodeCommand};
use vatkeep_local::{Network, Options};
use vatkeep_node::ClientTls;

use crate::support::{options, until};

const DAY: Duration = Duration::from_secs(86_400);

/// Writes a certificate that lasts 90 days, and returns a client's trust in it.
fn issue(dir: &Path, ends: SystemTime) -> Trust {
    let mut params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    (params.not_before, params.not_after) = ((ends - 90 * DAY).into(), ends.into());
    let key = KeyPair::generate().unwrap();
    fs::write(dir.join("port.crt"), params.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(dir.join("port.key"), key.serialize_pem()).unwrap();
    fs::set_permissions(dir.join("port.key"), fs::Permissions::from_mode(0o600)).unwrap();
    Trust::from_pem_file(&dir.join("port.crt")).unwrap()
}

#[tokio::test]
async fn a_certificate_is_warned_of_before_it_expires_and_its_renewal_is_loaded_unasked() {
    let network = Network::create(options(1)).unwrap();
    let (dir, admin, now) = (network.dir(0), network.admin(0), SystemTime::now());
    let old = issue(&dir, now + 3 * DAY);
    let files = ClientTls { certificate: "port.crt".into(), key: "port.key".into() };
    network.configure(0, |config| config.client_tls = Some(files)).unwrap();
    network.start_all().await.unwrap();
    let address: Address = format!("https://{}", network.addresses(0).client).parse().unwrap();
    let alarms = async || admin.info().await.unwrap().alarms.join("\n");
    until(alarms, |text| text.contains("certificate expires at")).await;
    let open = Connection::open(&address, Some(&old)).await.unwrap();

    let new = issue(&dir, now + 89 * DAY);
    until(alarms, String::is_empty).await;
    Connection::open(&address, Some(&new)).await.unwrap();
    assert!(!open.is_closed());

    fs::write(dir.join("port.key"), KeyPair::generate().unwrap().serialize_pem()).unwrap();
    admin.node(NodeCommand::Reload).await.unwrap();
    assert!(alarms().await.contains("old certificate is still in use"));
    Connection::open(&address, Some(&new)).await.unwrap();

    for (ends, fault) in [(now - DAY, "has expired"), (now + 91 * DAY, "is not valid yet")] {
        let good = issue(&dir, now + 89 * DAY);
        admin.node(NodeCommand::Reload).await.unwrap();
        issue(&dir, ends);
        admin.node(NodeCommand::Reload).await.unwrap();
        assert!(alarms().await.contains(&format!("port.crt {fault}")));
        Connection::open(&address, Some(&good)).await.unwrap();

        network.stop(0).await.unwrap();
        network.start(0).unwrap();
        let hindrance = async || admin.hindrance().await.ok().flatten().unwrap_or_default();
        until(hindrance, |text| *text == format!("the clients' certificate {fault}")).await;
    }
}

#[tokio::test]
async fn a_follower_redirects_to_where_the_leader_takes_clients_as_tls_is_turned_on_and_off() {
    let network = Network::launch(Options { copies: 3, ..options(1) }).await.unwrap();
    network.stop_all().await.unwrap();
    for slot in network.slots() {
        issue(&network.dir(slot), SystemTime::now() + 89 * DAY);
        let files = ClientTls { certificate: "port.crt".into(), key: "port.key".into() };
        network.configure(slot, |config| config.client_tls = Some(files)).unwrap();
    }
    network.start_all().await.unwrap();
    let redirects = async |scheme: &str| {
        let mut urls = Vec::new();
        for slot in network.slots() {
            urls.extend(network.admin(slot).status().await.err().map(|error| error.message));
        }
        let leader = network.ready(0).await.unwrap();
        (urls, format!("this copy follows the one at {scheme}://{}", network.addresses(leader).client))
    };
    until(async || redirects("https").await, |(urls, leader)| *urls == [leader.as_str(); 2]).await;

    // The first to restart hears from the others while they still have TLS.
    let first = network.slots()[0];
    for slot in network.slots() {
        assert!(network.stop(slot).await.unwrap().success());
        network.configure(slot, |config| config.client_tls = None).unwrap();
        network.start(slot).unwrap();
        until(async || network.admin(slot).info().await.ok()?.copies?.leader, Option::is_some).await;
    }
    if network.ready(0).await.unwrap() == first {
        network.admin(first).node(NodeCommand::HandOver { to: None }).await.unwrap();
    }
    until(async || redirects("http").await, |(urls, leader)| *urls == [leader.as_str(); 2]).await;
}
