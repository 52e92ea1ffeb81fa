//! Kernels in the places where people run them: containers, IPv6 networks and odd launchers.

use std::fs::{self, Permissions};
use std::net::{Ipv6Addr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};

use crate::harness::{At, VATKEEP, Workshop, eventually};

fn configure(at: &At, edit: impl FnOnce(String) -> String) {
    let path = at.0.join("kernel.toml");
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
}

async fn logs(at: &At, text: &str) {
    eventually(text, async || fs::read_to_string(at.0.join("kernel.log")).unwrap().contains(text)).await;
}

#[tokio::test]
async fn a_kernel_with_a_host_name_takes_peers_over_ipv4_and_ipv6() {
    let mut shop = Workshop::new();
    let (at, port) = (shop.home("alpha"), shop.ports(2));
    at.ok(format_args!("init --address alpha.example:{port} --one-copy")).await;
    let _running = shop.run(&at).await;
    TcpStream::connect(("127.0.0.1", port)).unwrap();
    let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
    assert_eq!(TcpStream::connect((Ipv6Addr::LOCALHOST, port)).is_ok(), has_ipv6);
}

#[tokio::test]
async fn check_warns_of_one_copy_that_has_left_its_machine_unasked() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let _running = shop.run(&at).await;
    let is_warned = async || at.run("check").await.out.contains("one copy that no one asked for");
    assert!(!is_warned().await);
    let roster = fs::read_to_string(at.0.join("roster.toml")).unwrap();
    fs::write(at.0.join("roster.toml"), roster.replace("127.0.0.1", "alpha.example")).unwrap();
    at.ok("member reload").await;
    assert!(is_warned().await);
    at.ok("member reload --one-copy").await;
    assert!(!is_warned().await);
}

#[tokio::test]
async fn a_kernel_goes_without_a_cache_that_its_group_can_write() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let cache = at.0.join("cache");
    fs::create_dir(&cache).unwrap();
    fs::set_permissions(&cache, Permissions::from_mode(0o2770)).unwrap();
    let _running = shop.run(&at).await;
    at.ok("vat deploy questions example:questions").await;
    logs(&at, "delete it").await;
    assert_eq!(fs::read_dir(cache).unwrap().count(), 0);
}

#[tokio::test]
async fn a_kernel_that_is_started_through_the_loader_says_why_it_cannot_run() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let loader = maps.split_whitespace().find(|path| path.contains("/ld-")).unwrap();
    let _ended = shop.spawn(Command::new(loader).args([VATKEEP, "run"]).arg(&at.0), &at.0.join("kernel.log"));
    logs(&at, "start it directly").await;
}

#[tokio::test]
async fn a_certificate_that_is_marked_as_an_authority_is_explained_at_both_ends() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let (mut params, key) =
        (CertificateParams::new(["127.0.0.1".into()]).unwrap(), KeyPair::generate().unwrap());
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    at.put("alpha/port.crt", params.self_signed(&key).unwrap().pem());
    at.put("alpha/port.key", key.serialize_pem());
    fs::set_permissions(at.0.join("port.key"), Permissions::from_mode(0o600)).unwrap();
    configure(&at, |text| text + "[client_tls]\ncertificate = 'port.crt'\nkey = 'port.key'\n");
    let _running = shop.run(&at).await;
    at.ok("vat deploy questions example:questions").await;
    let url = at.ok("vat url questions").await;
    at.refuses(format_args!("call {url} anything --ca alpha/port.crt"), "CA:FALSE").await;
    logs(&at, "TLS handshake").await;
}

#[tokio::test]
async fn addresses_and_names_that_cannot_mean_what_was_typed_are_refused() {
    let mut shop = Workshop::new();
    let (at, other) = (shop.init("alpha").await, shop.init("beta").await);
    let card = other.ok("member card").await;
    let (listed, _) = card.split_once("addresses").unwrap();
    for address in
        ["fd00::2", "10.0.0.1:7400,10.0.0.2:7400", "10.0.0.300:7400", "127.0.0.010:7400", "0x7f000001:7400"]
    {
        at.put("card", format!("{listed}addresses = ['{address}']"));
        at.refuses("member add card", "is not").await;
        at.refuses(format_args!("member set alpha --address {address}"), "is not").await;
        let made = shop.home("gamma").run(format_args!("init --one-copy --address {address}")).await;
        assert!(made.code == Some(2) && made.err.contains("is not"), "{made:?}");
    }
    at.put("card", card.replace("\"beta\"", "\"beta \""));
    at.refuses("member add card", "space").await;
    shop.home("gamma").refuses("init --name 'gamma '", "space").await;
}

#[tokio::test]
async fn a_mistake_in_the_configuration_is_named_with_its_line() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let good = fs::read_to_string(at.0.join("kernel.toml")).unwrap();
    for (line, why) in [
        ("client_url = 'https://pay.example:84430'", "line 1, key `client_url`"),
        ("client_url = 'https://pay.example:port'", "line 1, key `client_url`"),
        ("client_url = 'https://fd00::1:7401'", "line 1, key `client_url`"),
        ("clients.connections = 0", "line 1, key `clients.connections`"),
        ("memory_bytes\u{a0}= 100000000", "U+00A0"),
        ("memory_bytes =\u{a0}100000000", "U+00A0"),
    ] {
        configure(&at, |_| format!("{line}\n{good}"));
        at.refuses("member list", why).await;
    }
    for url in ["https://pay.example", "https://pay.example:8443/", "https://[fd00::1]", "http://[fd00::1]:1"]
    {
        configure(&at, |_| format!("client_url = '{url}'\n{good}"));
        at.ok("member list").await;
    }
}

#[tokio::test]
async fn a_module_that_no_vat_uses_leaves_memory_and_the_store_has_one_engine_for_all() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let process = shop.run(&at).await;
    let deploy = async |edition: u32| {
        let class = format!(
            "export default class Vat extends Stored {{ size() {{ return TEXT.length + {edition} }} }}"
        );
        at.put(
            "vat.ts",
            format!("import {{ Stored }} from '@vatkeep/vat'; const TEXT = 'x'.repeat(8 << 20); {class}"),
        );
        at.ok(format_args!("vat deploy vat{edition} vat.ts")).await;
    };
    let resident_mib = || {
        let status = fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap();
        status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap()
            >> 10
    };
    deploy(0).await;
    let before_mib = resident_mib();
    // Each takes 16 MiB while it is loaded.
    for edition in 1..=20 {
        at.ok(format_args!("vat terminate vat{} --yes", edition - 1)).await;
        deploy(edition).await;
    }
    assert!(resident_mib() < before_mib + 160, "it grew from {before_mib} to {} MiB", resident_mib());
    for line in ["backup saved", "stop", "restore saved --yes"] {
        at.ok(line).await;
    }
    let backup_bytes = at.0.with_file_name("saved").metadata().unwrap().len();
    assert!(backup_bytes < 8 << 20, "{backup_bytes}");
    let _running = shop.run(&at).await;
    assert_eq!(at.call("vat20 size").await, (8 << 20) + 20);
}
