//! Networks with governors: signed changes, and how they spread.

use serde_json::{Value, json};
use vatkeep_local::{Network, Options, Program, Slot};

use crate::harness::{At, VATKEEP, Workshop, World, committed, eventually, eventually_within};

/// Signs a proposal, and leaves it in `change.toml`.
pub async fn sign(at: &At, proposal: &str, governors: &[&str]) {
    at.put("change.toml", at.ok(format_args!("charter propose {proposal}")).await);
    for governor in governors {
        at.ok(format_args!("governor sign change.toml --key {governor}.pem --yes")).await;
    }
}

pub async fn enact(at: &At, proposal: &str) {
    sign(at, proposal, &["a", "b"]).await;
    at.ok("charter submit change.toml").await;
}

/// Puts the kernels of these directories, which share a parent, under two of the governors `a`, `b` and `c`.
pub async fn found(all: &[At]) {
    let mut proposal = "found".to_owned();
    for name in ["a", "b", "c"] {
        proposal +=
            &format!(" --governor {name}={}", all[0].ok(format_args!("governor new {name}.pem")).await);
    }
    sign(&all[0], &proposal, &["a", "c"]).await;
    for at in all {
        at.ok("join change.toml --yes").await;
    }
}

pub async fn governed(kernels: usize, copies: usize) -> (Network, Vec<At>) {
    let network =
        Network::launch(Options { copies, ..Options::new(Program::new(VATKEEP, &["run"]), kernels) })
            .await
            .unwrap();
    let all = Vec::from_iter((0..kernels).map(|kernel| At(network.dir(kernel))));
    // Each has a roster of its own, so that only the charter can tell it of a change.
    for slot in network.slots() {
        std::fs::copy(network.root().join("roster.toml"), network.dir(slot).join("roster.toml")).unwrap();
        network.configure(slot, |config| config.roster = "roster.toml".into()).unwrap();
    }
    found(&all).await;
    (network, all)
}

pub async fn entry(at: &At, name: &str) -> Value {
    at.rows("member list").await.into_iter().find(|row| row["name"] == name).unwrap_or_default()
}

pub async fn comes_to_list(at: &At, name: &str, field: &str, value: Value) {
    eventually(&format!("{name} had the {field} {value}"), async || entry(at, name).await[field] == value)
        .await;
}

pub async fn restart(network: &Network, kernel: usize) {
    network.start(kernel).unwrap();
    network.ready(kernel).await.unwrap();
}

#[tokio::test]
async fn one_copy_joins_a_network_of_machines_only_if_it_is_told_to() {
    let mut shop = Workshop::new();
    let (far, near) = (shop.init("far").await, shop.init("near").await);
    far.ok("member set far --address far.example:7400 --one-copy").await;
    found(std::slice::from_ref(&far)).await;
    far.put("card", near.ok("member card").await);
    enact(&far, "admit card").await;
    near.put("invitation", far.ok("charter invite").await);

    let kernel = crate::network_file::entry(&near, "machines = ['box']").await;
    near.put("network.toml", format!("version = 1\n[machines]\nbox = '127.0.0.1'\n{kernel}"));
    near.refuses("apply network.toml --invitation invitation --yes", "copies = 1").await;
    near.refuses("join invitation --yes", "--one-copy").await;
    assert_eq!(near.rows("member list").await.len(), 1);
    near.ok("join invitation --yes --one-copy").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_network_adopts_governors_and_changes_its_members_and_keys_with_no_payment_failing() {
    let world = World::new().await;
    let (all, load) = ([0, 1, 2].map(|kernel| world.at(kernel)), world.load(world.network.client(0)));
    found(&all).await;

    let mut shop = Workshop::new();
    let newcomer = shop.init("newcomer").await;
    all[1].put("card", newcomer.ok("member card --json").await);
    sign(&all[1], "admit card", &["b"]).await;
    all[1].refuses("charter submit change.toml", "only 1 did").await;
    newcomer.put("invitation", all[1].ok("charter invite").await);
    newcomer.refuses("join invitation --yes", "does not admit this kernel").await;
    enact(&all[1], "admit card").await;
    newcomer.put("invitation", all[1].ok("charter invite").await);
    newcomer.ok("join invitation --yes").await;
    let _process = shop.run(&newcomer).await;
    let keys = json!([newcomer.ok("key show").await]);
    comes_to_list(&all[2], "newcomer", "keys", keys.clone()).await;

    for (kernel, at) in all.iter().enumerate() {
        let key = at.ok("key rotate").await;
        comes_to_list(&newcomer, &format!("k{kernel}"), "keys", json!([key])).await;
        load.flows().await;
    }
    let stranger = all[0].ok("governor show c.pem").await;
    all[0].refuses(format_args!("member set k1 --add-key {stranger}"), "only k1 or the governors").await;
    all[0].refuses("member remove newcomer --yes", "only the governors").await;

    all[0].put("card", all[1].ok("member card").await.replace(&all[1].ok("key show").await, &stranger));
    all[0].refuses("member add card --yes", "the charter speaks for k1").await;

    enact(&all[0], "suspend newcomer").await;
    comes_to_list(&all[2], "newcomer", "keys", json!([])).await;
    newcomer.until("check", "have suspended this kernel").await;
    enact(&all[2], "reinstate newcomer").await;
    comes_to_list(&all[0], "newcomer", "keys", keys).await;
    enact(&all[0], "expel newcomer").await;
    all[2].until("peer show newcomer", "retired").await;
    newcomer.until("check", "have expelled this kernel").await;
    load.finish(&world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_to_a_suspended_member_waits_until_the_next_governors_reinstate_it() {
    let world = World::new().await;
    let all = [0, 1, 2].map(|kernel| world.at(kernel));
    found(&all).await;
    enact(&all[0], "suspend k2").await;
    all[0].until("peer show k2", "have suspended it").await;
    let payment = world.submit("held", 5);
    eventually("the payer's leg was held", async || world.account(0).await == (0, 5)).await;

    sign(&all[0], "expel k1", &["a", "b"]).await;
    std::fs::rename(world.network.root().join("change.toml"), world.network.root().join("late.toml"))
        .unwrap();
    let proposal =
        format!("governors --remove a --remove b --add d={}", all[0].ok("governor new d.pem").await);
    sign(&all[0], &proposal, &["a", "c"]).await;
    all[0].refuses("charter submit change.toml", "that it appoints must sign").await;
    all[0].ok("governor sign change.toml --key d.pem --yes").await;
    all[0].ok("charter submit change.toml").await;
    all[0].refuses("charter submit late.toml", "only 0 did").await;
    assert_eq!(world.account(1).await, (0, 0));

    sign(&all[0], "reinstate k2", &["c", "d"]).await;
    all[0].ok("charter submit change.toml").await;
    assert_eq!(payment.await.unwrap(), committed("held"));
}

#[tokio::test]
async fn a_kernel_that_was_down_or_is_restored_learns_of_a_withdrawal_though_every_key_that_it_knew_has_changed()
 {
    let (network, all) = governed(2, 1).await;
    let file = all[0].0.join("roster.charter");
    let founding = std::fs::read(&file).unwrap();
    all[0].ok("backup old.backup").await;
    network.stop(0).await.unwrap();
    all[1].refuses("key rotate", "No other member has heard").await;
    let keys = json!([all[1].ok("key rotate --yes").await]);
    restart(&network, 0).await;
    comes_to_list(&all[0], "k1", "keys", keys.clone()).await;

    // An old file whose last line is torn, and then none.
    for text in [Some([&founding[..], &founding[..40]].concat()), None] {
        network.stop(0).await.unwrap();
        text.map_or_else(|| std::fs::remove_file(&file), |text| std::fs::write(&file, text)).unwrap();
        all[0].ok("restore old.backup --new-incarnation --yes").await;
        restart(&network, 0).await;
        comes_to_list(&all[0], "k1", "keys", keys.clone()).await;
        all[0].until("charter log", "withdraw").await;
        all[0].ok("join change.toml").await;
        assert_eq!(entry(&all[0], "k1").await["keys"], keys);
    }

    network.stop(0).await.unwrap();
    all[0].ok("charter leave --yes").await;
    restart(&network, 0).await;
    all[0].refuses("charter show", "no governors").await;
    assert_eq!(entry(&all[0], "k1").await["keys"], keys);
    assert!(all[1].run("charter spread").await.out.contains("has not joined"));
}

#[tokio::test]
async fn an_old_charter_lets_in_no_suspended_member_though_that_one_agrees_with_it() {
    let (network, all) = governed(2, 1).await;
    let file = all[0].0.join("roster.charter");
    let founding = std::fs::read(&file).unwrap();
    let root = network.deploy(0, "probe", vatkeep_vats::PROBE, json!([])).await.unwrap();
    let there = vatkeep_client::Ref(network.introduce(0, root, 1).await.unwrap());
    network.stop(1).await.unwrap();
    enact(&all[0], "suspend k1").await;
    let is_marked =
        async || std::fs::read_to_string(all[0].0.join("roster.history")).unwrap().contains("statements = 2");
    eventually("the suspension was marked", is_marked).await;
    sign(&all[0], "reinstate k1", &["a", "b"]).await;
    all[0].put("invitation", all[0].ok("charter invite").await);
    network.stop(0).await.unwrap();
    std::fs::write(&file, founding).unwrap();
    network.start_all().await.unwrap();

    let client = network.client(1);
    let call = tokio::spawn(async move { client.call::<Value>(there, "caller", &()).await });
    all[0].until("check", "lets no peer in").await;
    all[0].ok("charter spread").await;
    assert!(!eventually_within(1, async || call.is_finished()).await);
    all[0].ok("join invitation").await;
    all[0].ok("charter submit change.toml").await;
    assert_eq!(call.await.unwrap().unwrap(), Value::Null);
}

/// Kernel 0 suspends kernel 1, and then gets its old files and an old store. Only kernel 1 runs, and has not heard either.
async fn forget_a_suspension(command: Option<&str>) {
    let (network, all) = governed(3, 1).await;
    let root = network.deploy(0, "probe", vatkeep_vats::PROBE, json!([])).await.unwrap();
    network.stop_all().await.unwrap();
    all[0].ok("backup old.backup").await;
    let files = ["roster.charter", "roster.history"].map(|name| all[0].0.join(name));
    let old = files.map(|file| (std::fs::read(&file).unwrap(), file));
    enact(&all[0], "suspend k1").await;
    all[2].ok("charter submit change.toml").await;
    old.into_iter().for_each(|(text, file)| std::fs::write(file, text).unwrap());
    if let Some(command) = command {
        all[0].ok(command).await;
    }
    restart(&network, 0).await;
    network.stop(0).await.unwrap();
    tokio::join!(restart(&network, 0), restart(&network, 1));

    let call = async {
        let there = vatkeep_client::Ref(network.introduce(0, root, 1).await.unwrap());
        network.client(1).call::<Value>(there, "caller", &()).await.unwrap()
    };
    let mut call = std::pin::pin!(call);
    let learn = async {
        all[0].until("check", "lets no peer in").await;
        all[0].run("charter spread").await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        restart(&network, 2).await;
        comes_to_list(&all[0], "k1", "keys", json!([])).await;
    };
    tokio::select! {
        _ = &mut call => panic!("the suspended member was let in"),
        () = learn => {}
    }
    enact(&all[2], "reinstate k1").await;
    assert_eq!(call.await, Value::Null);
}

#[tokio::test]
async fn a_restored_kernel_with_old_files_lets_no_peer_in_until_two_members_have_given_it_the_charter() {
    forget_a_suspension(Some("restore old.backup --new-incarnation --yes")).await;
}

#[tokio::test]
async fn a_new_incarnation_with_old_files_lets_no_peer_in_until_two_members_have_given_it_the_charter() {
    forget_a_suspension(Some("incarnation new --yes")).await;
}

#[tokio::test]
#[should_panic = "the suspended member was let in"]
async fn known_issue_a_disk_that_is_rolled_back_whole_lets_in_a_suspended_member_until_it_reaches_another() {
    forget_a_suspension(None).await;
}

/// Tries a backup from after a rotation with the key from before it.
async fn try_a_stolen_key(cure: impl AsyncFnOnce(&At)) {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _running = shop.run(&at).await;
    found(std::slice::from_ref(&at)).await;
    let stolen = std::fs::read(at.0.join("key.pem")).unwrap();
    at.ok("backup earlier").await;
    at.ok("key rotate").await;
    at.until("check", "no backup is made").await;
    cure(&at).await;
    let checked = at.run("check").await;
    for line in ["backup running", "stop", "backup stopped", "restore earlier --yes", "restore running --yes"]
    {
        at.ok(line).await;
    }
    std::fs::remove_file(at.0.join("backup.keys")).unwrap();
    std::fs::write(at.0.join("key.pem"), stolen).unwrap();
    for backup in ["running", "stopped"] {
        let ran = at.run(format_args!("restore {backup} --yes")).await;
        assert!(ran.code != Some(0), "the old key opened it");
        assert!(ran.err.contains("an earlier key"), "{ran:?}");
    }
    assert!(!checked.out.contains("no backup is made"), "{checked:?}");
}

#[tokio::test]
async fn a_key_from_before_the_latest_admission_opens_no_new_backup() {
    try_a_stolen_key(async |at| {
        at.put("card", at.ok("member card").await);
        enact(at, "admit card").await;
    })
    .await;
}

#[tokio::test]
async fn a_rotated_key_opens_no_new_backup_once_the_new_one_is_saved() {
    try_a_stolen_key(async |at| {
        let other = at.ok("governor new other.pem").await;
        at.refuses(format_args!("key saved {other}"), "not the present key").await;
        let saved = at.ok("governor show bank/key.pem").await;
        at.ok(format_args!("key saved {saved}")).await;
    })
    .await;
}

#[tokio::test]
async fn no_backup_is_made_between_a_rotation_and_the_saving_of_its_key() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _running = shop.run(&at).await;
    let key = at.ok("key prepare").await;
    for line in ["key switch --yes", "stop"] {
        at.ok(line).await;
        at.refuses("backup saved", "vatkeep key saved").await;
    }
    at.ok(format_args!("key saved {key}")).await;
    at.ok("backup saved").await;
}

#[tokio::test]
async fn a_newcomer_is_admitted_joins_and_is_enrolled_by_a_network_file_that_lists_only_itself() {
    let mut shop = Workshop::new();
    let (scheme, bank) = (shop.init("scheme").await, shop.init("bank").await);
    let _scheme = shop.run(&scheme).await;
    scheme.ok("vat deploy directory example:directory").await;
    found(std::slice::from_ref(&scheme)).await;
    enact(&scheme, "governors --directory scheme/directory").await;
    let kernel =
        crate::network_file::entry(&bank, &format!("machines = ['box']\nport = {}", shop.ports(3))).await;
    let vat = "[[vat]]\nkernel = 'bank'\nname = 'ledger'\nmodule = 'example:ledger'\naccept = 100";
    for at in [&scheme, &bank] {
        at.put("bank.toml", format!("version = 1\n[machines]\nbox = '127.0.0.1'\n{kernel}{vat}"));
    }
    scheme.refuses("charter propose admit bank.toml --kernel other", "has no kernel").await;
    enact(&scheme, "admit bank.toml --kernel bank").await;
    bank.put("invitation", scheme.ok("charter invite").await);
    let apply = "apply bank.toml --invitation invitation";
    bank.refuses(apply, "Check that ID with a governor").await;
    assert!(bank.run(format_args!("{apply} --yes")).await.out.contains("Joined the network"));
    let _bank = shop.run(&bank).await;
    bank.until(apply, "Nothing to change").await;
    assert_eq!(bank.call("ledger recovery").await["directory"], scheme.call("directory address").await);
}

#[tokio::test]
async fn a_key_that_was_withdrawn_after_the_founding_was_drafted_leaves_the_charter_as_its_member_joins() {
    let mut shop = Workshop::new();
    let at = shop.init("only").await;
    let (old, governor) = (at.ok("key show").await, at.ok("governor new a.pem").await);
    at.ok("key prepare").await;
    sign(&at, &format!("found --governor a={governor}"), &["a"]).await;
    for line in
        ["key switch --yes", &format!("member set only --withdraw-key {old}"), "join change.toml --yes"]
    {
        at.ok(line).await;
    }
    assert!(at.ok("charter log").await.contains(&format!("withdraw [{old}]")));
}

#[tokio::test]
async fn join_takes_no_proposal_that_submit_would_refuse() {
    let mut shop = Workshop::new();
    let at = shop.init("only").await;
    found(std::slice::from_ref(&at)).await;
    let (invitation, key) = (at.ok("charter invite").await, at.ok("governor new d.pem").await);
    sign(&at, &format!("governors --remove a --remove b --add d={key}"), &["a", "b"]).await;
    at.put("invitation", &invitation);
    at.put("both", invitation + "\n" + &std::fs::read_to_string(at.0.with_file_name("change.toml")).unwrap());
    at.run("join both").await;
    assert_eq!(at.json("charter show").await["term"], 0);
    at.refuses("join invitation change.toml", "charter submit").await;
}

#[tokio::test]
async fn a_member_moves_by_itself() {
    let (network, all) = governed(2, 1).await;
    let address = network.spare_address().unwrap();
    network.stop(1).await.unwrap();
    network.configure(1, |config| config.peer_listen = address).unwrap();
    all[1].ok(format_args!("member set k1 --address {address}")).await;
    restart(&network, 1).await;
    comes_to_list(&all[0], "k1", "addresses", json!([address])).await;
    all[0].ok("charter spread").await;
}

#[tokio::test]
async fn a_move_that_was_made_with_old_files_is_not_undone_by_earlier_ones() {
    let (network, all) = governed(2, 1).await;
    let files = ["roster.toml", "roster.charter", "roster.history"].map(|name| all[1].0.join(name));
    let old = files.map(|file| (std::fs::read(&file).unwrap(), file));
    let [first, second, last] = [(); 3].map(|()| network.spare_address().unwrap());
    for address in [first, second] {
        all[1].ok(format_args!("member set k1 --address {address}")).await;
        comes_to_list(&all[0], "k1", "addresses", json!([address])).await;
    }
    network.stop(1).await.unwrap();
    old.into_iter().for_each(|(text, file)| std::fs::write(file, text).unwrap());
    all[1].ok(format_args!("member set k1 --address {last}")).await;
    restart(&network, 1).await;
    comes_to_list(&all[0], "k1", "addresses", json!([last])).await;
}

#[tokio::test]
async fn a_restored_kernel_waits_for_members_that_it_cannot_dial_and_counts_none_that_has_not_joined() {
    let mut shop = Workshop::new();
    let all =
        [shop.init("hub").await, shop.init("one").await, shop.init("two").await, shop.init("idle").await];
    let [hub, one, two, idle] = &all;
    for at in &all[1..] {
        let mut card = at.json("member card").await;
        if at.0 != idle.0 {
            card["addresses"] = json!([]);
        }
        hub.put("card", card.to_string());
        hub.ok("member add card").await;
    }
    idle.put("card", hub.ok("member card").await);
    idle.ok("member add card").await;
    found(&all[..1]).await;
    let _idle = shop.run(idle).await;
    let _first = shop.run(hub).await;
    hub.ok("stop").await;
    hub.ok("incarnation new --yes").await;
    let _second = shop.run(hub).await;
    let mut running = Vec::new();
    hub.until("check", "lets no peer in").await;
    for at in [one, two] {
        hub.run("charter spread").await;
        assert!(
            !eventually_within(2, async || !hub.run("check").await.out.contains("lets no peer in")).await
        );
        at.put("invitation", hub.ok("charter invite").await);
        at.ok("join invitation --yes").await;
        running.push(shop.run(at).await);
    }
    hub.until("check", "OK").await;
}

#[tokio::test]
async fn an_admission_and_a_reinstatement_that_lapse_raise_alarms_until_the_governors_decide() {
    let (network, all) = governed(3, 1).await;
    enact(&all[0], "suspend k2").await;
    all[1].until("charter log", "suspend").await;
    network.stop(1).await.unwrap();
    let mut shop = Workshop::new();
    let newcomer = shop.init("newcomer").await;
    all[0].put("card", newcomer.ok("member card").await);
    enact(&all[0], "admit card").await;
    enact(&all[0], "reinstate k2").await;
    newcomer.put("invitation", all[0].ok("charter invite").await);
    newcomer.ok("join invitation --yes").await;
    let _running = shop.run(&newcomer).await;
    let enact_anew = async |at: &At, proposal| {
        sign(at, proposal, &["b", "c"]).await;
        at.ok("charter submit change.toml").await;
    };
    enact_anew(&all[1], "governors --remove a").await;
    restart(&network, 1).await;
    newcomer.until("check", "have not admitted this kernel").await;
    all[0].until("check", "has lapsed").await;
    enact_anew(&all[0], "expel newcomer").await;
    all[0].until("check", "reinstatement of k2 has lapsed").await;
    enact_anew(&all[0], "reinstate k2").await;
    assert!(!all[0].run("check").await.out.contains("has lapsed"));
}

#[tokio::test]
async fn a_name_stays_with_the_kernel_that_had_it_here_first() {
    let mut shop = Workshop::new();
    let (at, peer, east) = (shop.init("north").await, shop.init("west").await, shop.init("east").await);
    let _running = shop.run(&at).await;
    found(std::slice::from_ref(&at)).await;
    at.put("card", peer.ok("member card").await);
    at.ok("member add card").await;
    at.put("card", east.ok("member card").await.replace("east", "west"));
    enact(&at, "admit card").await;
    let [theirs, admitted] = [peer.json("member card").await, east.json("member card").await];
    assert_eq!(entry(&at, "west").await["id"], theirs["id"]);
    at.until("check", "here it stays with the peer").await;

    let path = at.0.join("roster.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace("\"west\"", "\"partner\"")).unwrap();
    at.ok("member reload").await;
    std::fs::write(&path, text + "# Again.\n").unwrap();
    at.refuses("member reload", "choose another name").await;
    assert_eq!(entry(&at, "west").await["id"], admitted["id"]);
}

#[tokio::test]
async fn a_change_reaches_every_copy_and_a_store_that_has_had_more_of_the_charter_lets_no_peer_in() {
    let (network, all) = governed(2, 3).await;
    let copies = [0, 1, 2].map(|copy| Slot { kernel: 0, copy });
    let founding = std::fs::read(all[0].0.join("roster.charter")).unwrap();
    for copy in copies {
        At(network.dir(copy)).until("charter show", "quorum").await;
    }
    network.stop(copies[2]).await.unwrap();
    enact(&all[1], "suspend k1").await;
    network.start(copies[2]).unwrap();
    for at in copies.map(|copy| At(network.dir(copy))) {
        at.until("charter log", "suspend").await;
        at.until("copies status --json", r#""roster_unsaved":false"#).await;
        assert_eq!(entry(&at, "k1").await["keys"], json!([]));
    }

    network.stop_all().await.unwrap();
    for copy in copies {
        std::fs::write(network.dir(copy).join("roster.charter"), &founding).unwrap();
        std::fs::remove_file(network.dir(copy).join("roster.history")).unwrap();
        network.start(copy).unwrap();
    }
    let is_waiting = async || {
        let checks = copies.map(async |copy| At(network.dir(copy)).run("check").await.out);
        futures::future::join_all(checks).await.concat().contains("lets no peer in")
    };
    eventually("the leader waited for the charter", is_waiting).await;
    network.start_all().await.unwrap();
    for copy in copies {
        comes_to_list(&At(network.dir(copy)), "k1", "keys", json!([])).await;
    }
    eventually("it stopped waiting", async || !is_waiting().await).await;
}

#[tokio::test]
async fn the_charter_is_not_given_to_a_running_kernel_that_would_ignore_it() {
    use vatkeep_api::admin::{AdminAnswer, AdminRequest, read_frame, write_frame};
    let mut shop = Workshop::new();
    let at = shop.init("only").await;
    sign(&at, &format!("found --governor a={}", at.ok("governor new a.pem").await), &["a"]).await;
    let listener = tokio::net::UnixListener::bind(at.0.join("admin.sock")).unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            _ = read_frame::<AdminRequest>(&mut socket).await;
            let unknown = vatkeep_api::Error::refused(vatkeep_api::Code::BadRequest, "unknown variant");
            _ = write_frame(&mut socket, &AdminAnswer::from(unknown)).await;
        }
    });
    at.refuses("join change.toml --yes", "restart it with this program").await;
    assert!(!at.0.join("roster.charter").exists());
}
