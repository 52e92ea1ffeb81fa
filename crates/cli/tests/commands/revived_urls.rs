//! A teller, desk, reader or mandate that was pinned after the backup works again, unless it was taken back in any way.

use std::{fs, io::Write, net::SocketAddr};

use serde_json::json;
use vatkeep_local::{Network, Options, Slot};

use crate::dropped::pays;
use crate::harness::{At, Workshop, World, eventually};
use crate::remote::{Person, open_port};
use crate::revocations::{answer, forget_lines, id, reader, until_listed, until_met};

/// An escrow and its ledger, whose directory is at another kernel. The backup `saved` has nothing that was given out.
struct Bank {
    network: Network,
    at: At,
    shop: Workshop,
    port: [SocketAddr; 1],
}

impl Bank {
    async fn new() -> Self {
        let network = Network::create(Options { kernels: 2, copies: 1, ..World::options() }).unwrap();
        let (at, other, mut shop) = (At(network.dir(0)), At(network.dir(1)), Workshop::new());
        let port = [open_port(&mut shop, &at)];
        [&at, &other].iter().for_each(|at| crate::harness::share_code(&at.0));
        network.start_all().await.unwrap();
        other.ok("vat deploy directory example:directory").await;
        let directory = other.call("directory address").await;
        for party in ["ledger", "escrow"] {
            at.ok(format_args!("vat deploy {party} example:{party}")).await;
            at.ok(format_args!("call {party} enrol '{directory}'")).await;
        }
        at.ok("call ledger open_accounts 1 2 500").await;
        let mandate = at.call(r#"ledger mandate '"own"' '{"debit":[[1,2]],"limit":99}'"#).await;
        at.ok(format_args!(r#"call escrow connect '"own"' '{mandate}'"#)).await;
        at.ok("backup saved").await;
        Self { network, at, shop, port }
    }

    async fn pinned(&self, call: &str) -> String {
        let url = self.at.call(call).await["$ref"].as_str().unwrap().to_owned();
        self.at.ok(format_args!("url pin {url}")).await;
        url
    }

    async fn teller(&self, account: u64) -> String {
        self.pinned(&format!(r#"escrow teller '"own"' [[{account},{account}]]"#)).await
    }

    async fn restore(&self, backup: &str) {
        self.network.wipe(self.network.slots()[0]).unwrap();
        self.at.ok(format_args!("restore {backup} --new-incarnation --yes")).await;
        self.network.start(self.network.slots()[0]).unwrap();
        self.at.until("status", "incarnation").await;
    }

    async fn until_answered(&self) {
        let is_answered = async || self.at.rows("url list").await.iter().all(|row| row["kind"] != "lost");
        eventually("the vats had answered for each URL", is_answered).await;
    }

    async fn recover(&self, backup: &str) {
        self.restore(backup).await;
        self.until_answered().await;
        for party in ["ledger", "escrow"] {
            self.at.until(format_args!("call {party} recovery"), r#""waits_for":[]"#).await;
        }
    }

    async fn lost(&self) -> Vec<String> {
        self.at.rows("url lost").await.iter().map(|row| row["id"].as_str().unwrap().into()).collect()
    }

    async fn assert_ended(&self, url: &str, why: &str) {
        self.at.refuses(format_args!("call {url} anything"), why).await;
    }

    async fn revoke_teller(&self, url: &str) {
        self.at.ok(format_args!("call escrow revoke_teller '{}'", json!({ "$ref": url }))).await;
    }
}

#[tokio::test]
async fn what_was_pinned_after_the_backup_works_after_each_restore_unless_it_was_revoked() {
    let bank = Bank::new().await;
    let at = &bank.at;
    let (teller, of_another) = (bank.teller(1).await, bank.teller(2).await);
    let (desk, reader) = (bank.pinned("escrow desk").await, bank.pinned("ledger reader").await);
    let (at_kernel, at_party) = (bank.teller(1).await, bank.teller(1).await);
    let leased = at.call(r#"escrow teller '"own"' [[1,1]]"#).await["$ref"].as_str().unwrap().to_owned();
    at.ok(format_args!("url revoke {at_kernel} --yes")).await;
    bank.revoke_teller(&at_party).await;
    let list = fs::read_to_string(at.0.join("urls.revoked")).unwrap();
    assert!(list.contains("deed") && !list.contains(&teller[teller.len() - 26..]), "{list}");

    for backup in ["saved", "revived", "saved"] {
        bank.recover(backup).await;
        assert!(pays(at, &teller).await && !pays(at, &of_another).await, "{backup}");
        at.ok(format_args!(r#"call {desk} status '"none"'"#)).await;
        at.ok(format_args!("call {reader} summary")).await;
        bank.assert_ended(&at_kernel, "UnknownUrl").await;
        bank.assert_ended(&leased, "UnknownUrl").await;
        bank.assert_ended(&at_party, "Revoked").await;
        assert!(bank.lost().await.is_empty());
        at.run("backup revived").await;
    }
}

#[tokio::test]
async fn an_untyped_settle_whose_key_was_lost_gets_its_outcome_under_that_key() {
    let bank = Bank::new().await;
    let (at, teller, desk) = (&bank.at, bank.teller(1).await, bank.pinned("escrow desk").await);
    let leg = |account, amount| json!({ "ledger": { "$ref": teller }, "account": account, "amount": amount });
    let calls = ["escrow", &desk].map(|target| {
        let key = vatkeep_client::new_key();
        format!("{target} settle '{}' --key {key}", json!({ "id": key, "legs": [leg(1, -7), leg(2, 7)] }))
    });
    for call in &calls {
        assert_eq!(at.call(call).await["outcome"], "committed");
    }
    bank.recover("saved").await;
    for call in &calls {
        assert_eq!(at.call(call).await["outcome"], "committed");
    }
    assert_eq!(at.call("ledger balance 1").await["balance"], 486);
}

#[tokio::test]
async fn a_teller_that_was_made_twice_is_revoked_in_every_backup() {
    let bank = Bank::new().await;
    let (at_kernel, at_party) = (bank.teller(1).await, bank.teller(1).await);
    bank.at.ok("backup first").await;
    bank.recover("saved").await;
    assert!(pays(&bank.at, &at_party).await);
    bank.at.ok(format_args!("url revoke {at_kernel} --yes")).await;
    bank.revoke_teller(&at_party).await;
    let witness = bank.teller(1).await;
    for backup in ["first", "saved"] {
        bank.recover(backup).await;
        assert!(pays(&bank.at, &witness).await, "{backup}");
        assert!(!pays(&bank.at, &at_kernel).await && !pays(&bank.at, &at_party).await, "{backup}");
    }
}

#[tokio::test]
async fn a_url_that_waits_for_its_vat_outlasts_a_restart_and_can_be_revoked() {
    let bank = Bank::new().await;
    let (teller, by_holder, by_id) = (bank.teller(1).await, bank.teller(1).await, bank.teller(1).await);
    let [own, directory] = bank.network.slots()[..] else { unreachable!() };
    bank.network.kill(directory);
    bank.restore("saved").await;
    let told = answer(&bank.at, &teller).await;
    assert!(told.contains("will work again once its vat has recovered"), "{told}");
    bank.at.ok(format_args!("url revoke {by_holder} --yes")).await;
    bank.at.ok(format_args!("url revoke {} --yes", id(&by_id))).await;
    bank.network.kill(own);
    bank.network.start_all().await.unwrap();
    eventually("it paid", async || pays(&bank.at, &teller).await).await;
    bank.assert_ended(&by_holder, "UrlRevoked").await;
    bank.assert_ended(&by_id, "UrlRevoked").await;
}

#[tokio::test]
async fn a_withdrawal_before_or_after_the_restore_takes_back_what_was_made_since_the_backup() {
    let bank = Bank::new().await;
    let mut tellers = Vec::new();
    for name in ["ada", "bob"] {
        let person = Person::admit(&bank.shop, &bank.at, name, "admin", &bank.port).await;
        let root = person.ok("vat url escrow").await;
        tellers.push(bank.pinned(&format!(r#"{root} teller '"own"' [[1,1]]"#)).await);
        if name == "ada" {
            bank.at.ok("operator withdraw ada --yes").await;
        }
    }
    let others = bank.teller(1).await;
    bank.recover("saved").await;
    assert!(!pays(&bank.at, &tellers[0]).await && pays(&bank.at, &tellers[1]).await);
    bank.at.ok("operator withdraw bob --yes").await;
    bank.assert_ended(&tellers[1], "UrlRevoked").await;
    bank.recover("saved").await;
    assert!(!pays(&bank.at, &tellers[1]).await && pays(&bank.at, &others).await);
}

#[tokio::test]
async fn a_list_that_may_lack_a_revocation_gives_nothing_back_even_to_a_later_backup() {
    let bank = Bank::new().await;
    let revoked = bank.teller(1).await;
    let (list, copy) = (bank.at.0.join("urls.revoked"), bank.at.0.join("copy"));
    fs::copy(&list, &copy).unwrap();
    bank.at.ok(format_args!("url revoke {revoked} --yes")).await;
    bank.network.kill(bank.network.slots()[0]);
    fs::rename(&copy, &list).unwrap();
    bank.restore("saved").await;
    bank.at.ok("url keep --yes").await;
    bank.at.ok("backup later").await;
    let since = bank.teller(1).await;
    bank.restore("later").await;
    eventually("it paid", async || pays(&bank.at, &since).await).await;
    bank.assert_ended(&revoked, "UnknownUrl").await;
    assert_eq!(bank.lost().await, [id(&revoked)]);
    bank.at.ok("url dismiss --yes").await;
    bank.until_answered().await;
}

#[tokio::test]
async fn a_backup_from_a_boot_of_0_7_gives_back_what_was_pinned_since_the_upgrade() {
    let bank = Bank::new().await;
    bank.upgrade_from_0_7().await;
    let (teller, revoked) = (bank.teller(1).await, bank.teller(1).await);
    bank.at.ok(format_args!("url revoke {revoked} --yes")).await;

    bank.restore("saved").await;
    bank.at.ok("url keep --yes").await;
    eventually("it paid", async || pays(&bank.at, &teller).await).await;
    bank.assert_ended(&revoked, "UnknownUrl").await;
    assert!(bank.lost().await.is_empty());
}

#[tokio::test]
async fn a_boot_of_0_7_that_came_after_a_pin_may_have_taken_it_back() {
    let bank = Bank::new().await;
    until_listed(&bank.at, "listed").await;
    let (own, list) = (bank.network.slots()[0], bank.at.0.join("urls.revoked"));
    let (teller, boots) =
        (bank.teller(1).await, || fs::read_to_string(&list).unwrap().matches("listed").count());
    let (before, earlier_boots) = (fs::read_to_string(&list).unwrap(), boots());
    bank.recover("saved").await;
    eventually("it had listed its boot", async || boots() > earlier_boots).await;
    bank.at.ok(format_args!("url revoke {teller} --yes")).await;
    bank.network.kill(own);
    // That release names no file, and says nothing of a line that it could not write.
    let lines = fs::read_to_string(&list).unwrap();
    let kept = lines[before.len()..].lines().filter(|line| line.starts_with(r#"{"listed":"#));
    fs::write(&list, format!("{before}\n{}", Vec::from_iter(kept).join("\n"))).unwrap();

    bank.restore("saved").await;
    bank.at.ok("url keep --yes").await;
    assert_eq!(bank.lost().await, [id(&teller)]);
    bank.assert_ended(&teller, "UnknownUrl").await;
}

impl Bank {
    /// Restores `saved`, and withdraws this operator there. It then stops, and leaves in its list only what release 0.7 would
    /// have, if it had lost that line: both boots are listed, and neither says in which file.
    async fn withdraw_under_0_7(&self, name: &str, had_missed_the_pins: bool) {
        let list = self.at.0.join("urls.revoked");
        let boots = || {
            let lines = fs::read_to_string(&list).unwrap();
            Vec::from_iter(lines.lines().filter(|line| line.starts_with(r#"{"listed":"#)).map(str::to_owned))
        };
        eventually("it had listed its boots", async || boots().len() == 2).await;
        let before = fs::read_to_string(&list).unwrap();
        self.restore("saved").await;
        eventually("it had listed its boot", async || boots().len() == 3).await;
        self.at.ok("url keep --yes").await;
        self.at.ok(format_args!("operator withdraw {name} --yes")).await;
        self.network.kill(self.network.slots()[0]);
        let (last, first) = (boots().remove(2), before);
        fs::write(&list, if had_missed_the_pins { [last, first] } else { [first, last] }.join("\n")).unwrap();
    }

    /// Makes the first boot look like one of release 0.7, and begins another.
    async fn upgrade_from_0_7(&self) {
        until_listed(&self.at, "listed").await;
        let own = self.network.slots()[0];
        self.network.kill(own);
        // That release lists a boot, and does not say in which file.
        forget_lines(&self.at, |line| !line.starts_with(r#"{"listed":"#));
        self.network.start(own).unwrap();
        self.at.until("status", "incarnation").await;
    }
}

#[tokio::test]
async fn a_return_to_0_7_ends_only_what_was_pinned_before_it_whatever_the_backup_and_the_order_of_the_list() {
    let run = async |backup: &str, had_missed_the_pins| {
        let bank = Bank::new().await;
        bank.upgrade_from_0_7().await;
        let ada = Person::admit(&bank.shop, &bank.at, "ada", "admin", &bank.port).await;
        let root = ada.ok("vat url escrow").await;
        let withdrawn = bank.pinned(&format!(r#"{root} teller '"own"' [[1,1]]"#)).await;
        bank.withdraw_under_0_7("ada", had_missed_the_pins).await;

        bank.restore("saved").await;
        bank.at.ok("url keep --yes").await;
        bank.at.ok("backup upgraded").await;
        let since = bank.teller(1).await;
        bank.restore(backup).await;
        bank.at.run("url keep --yes").await;
        bank.until_answered().await;
        eventually("it paid", async || pays(&bank.at, &since).await).await;
        assert!(!pays(&bank.at, &withdrawn).await, "a withdrawn teller has paid");
    };
    tokio::join!(run("saved", true), run("saved", false), run("upgraded", false));
}

#[tokio::test]
async fn a_vat_that_was_deployed_after_the_backup_is_asked_once_it_has_its_key_again() {
    let bank = Bank::new().await;
    let at = &bank.at;
    let directory = At(bank.network.dir(1)).call("directory address").await;
    let root = at.ok("vat deploy late example:ledger").await;
    at.ok(format_args!("call late enrol '{directory}'")).await;
    let (reader, key) = (bank.pinned("late reader").await, at.call("late recovery_key").await);
    bank.restore("saved").await;
    let told = answer(at, &reader).await;
    assert!(told.contains("will work again once its vat has recovered"), "{told}");
    assert!(bank.lost().await.contains(&id(&reader)));
    at.ok("vat deploy late example:ledger").await;
    at.ok(format_args!("call late enrol '{directory}' '{key}'")).await;
    at.until(format_args!("call {reader} summary"), "accounts").await;
    assert_eq!(bank.lost().await, [id(&root)]);
}

/// A ledger at a kernel of three copies, and the one that leads.
async fn ledger_with_copies() -> (Network, Slot, At) {
    let network = Network::create(Options { kernels: 2, copies: 3, ..World::options() }).unwrap();
    network.start_all().await.unwrap();
    let (first, other) = (network.ready(0).await.unwrap(), At(network.dir(network.ready(1).await.unwrap())));
    let at = At(network.dir(first));
    at.ok("copies status --wait").await;
    other.ok("vat deploy directory example:directory").await;
    at.ok("vat deploy ledger example:ledger").await;
    at.ok(format_args!("call ledger enrol '{}'", other.call("directory address").await)).await;
    at.ok("backup saved").await;
    until_met(&at, &[1, 2].map(|nth| At(network.dir(Slot { kernel: 0, copy: (first.copy + nth) % 3 }))))
        .await;
    (network, first, at)
}

#[tokio::test]
async fn a_machine_that_was_replaced_before_the_pin_takes_nothing_with_it() {
    let (network, first, at) = ledger_with_copies().await;
    let copy = |nth| Slot { kernel: 0, copy: (first.copy + nth) % 3 };
    let replaced = At(network.dir(copy(1)));
    network.wipe(copy(1)).unwrap();
    fs::rename(replaced.0.join("urls.revoked"), replaced.0.join("old")).unwrap();
    network.start(copy(1)).unwrap();
    at.ok("copies status --wait").await;
    until_listed(&replaced, "kept_by").await;
    until_met(&At(network.dir(network.ready(0).await.unwrap())), &[replaced]).await;
    let url = reader(&at, "ledger").await;
    at.ok(format_args!("url pin {url}")).await;

    (0..3).for_each(|nth| network.wipe(copy(nth)).unwrap());
    at.ok("restore saved --new-incarnation --yes").await;
    (0..3).for_each(|nth| network.start(copy(nth)).unwrap());
    // A copy that is slow to start suspends them.
    at.until("status", "incarnation").await;
    at.ok("url keep --yes").await;
    at.until(format_args!("call {url} summary"), "accounts").await;
}

/// As with the quickest replacement, the copy stays sound, and its new file is no shorter than what was read of the old one.
#[tokio::test]
async fn a_copys_new_list_is_met_and_read_from_its_start() {
    let (network, first, at) = ledger_with_copies().await;
    let follower = At(network.dir(Slot { kernel: 0, copy: (first.copy + 1) % 3 }));
    let (list, new) = (follower.0.join("urls.revoked"), follower.0.join("new"));
    let (early, late) = (r#"{"heard":1}"#, r#"{"heard":2}"#);
    until_listed(&follower, "kept_by").await;
    write!(fs::File::options().append(true).open(&list).unwrap(), "\n{early}").unwrap();
    until_listed(&at, early).await;

    fs::write(&new, format!("\n{late}{}", "\n".repeat(1 << 16))).unwrap();
    fs::rename(&new, &list).unwrap();
    until_listed(&at, late).await;
    until_met(&At(network.dir(network.ready(0).await.unwrap())), &[follower]).await;
}

#[tokio::test]
async fn a_move_before_the_pin_takes_nothing_with_it() {
    let bank = Bank::new().await;
    let (own, earlier) = (bank.network.slots()[0], bank.teller(1).await);
    bank.network.kill(own);
    let (list, copy) = (bank.at.0.join("urls.revoked"), bank.at.0.join("copy"));
    fs::copy(&list, &copy).and_then(|_| fs::rename(&copy, &list)).unwrap();
    bank.network.start(own).unwrap();
    bank.at.until("status", "incarnation").await;
    let later = bank.teller(1).await;
    bank.restore("saved").await;
    bank.at.ok("url keep --yes").await;
    eventually("it paid", async || pays(&bank.at, &later).await).await;
    bank.assert_ended(&earlier, "UnknownUrl").await;
}

#[tokio::test]
async fn more_come_back_than_fit_in_their_vats_queue() {
    let (bank, mut readers) = (Bank::new().await, Vec::new());
    let ledger = json!({ "$ref": bank.at.ok("vat url ledger").await });
    bank.at.ok(format_args!("vat deploy bank example:bank '{ledger}'")).await;
    bank.at.ok("backup later").await;
    for _ in 0..120 {
        readers.push(bank.pinned("bank reader").await);
    }
    crate::remote::configure(&bank.at, |config| config.limits.vat_queue_entries = 32);
    bank.recover("later").await;
    for url in readers {
        bank.at.ok(format_args!("call {url} currency")).await;
    }
}

#[tokio::test]
async fn an_earlier_key_and_its_backup_give_no_url_that_was_pinned_under_a_later_one() {
    let bank = Bank::new().await;
    let (at, other, own) = (&bank.at, At(bank.network.dir(1)), bank.network.slots()[0]);
    let (key, backup_keys) = (at.0.join("key.pem"), at.0.join("backup.keys"));
    let (earlier_key, earlier) = (fs::read(&key).unwrap(), bank.pinned("ledger reader").await);
    let name = vatkeep_node::Dir::new(&at.0).config().unwrap().id;
    other.ok(format_args!("member set {name} --add-key {}", at.ok("key prepare").await)).await;
    at.ok("key switch --yes").await;
    let later = bank.pinned("ledger reader").await;
    bank.recover("saved").await;
    assert_eq!([answer(at, &earlier).await, answer(at, &later).await], ["served"; 2]);

    bank.network.kill(own);
    fs::write(&key, earlier_key).and_then(|()| fs::remove_file(&backup_keys)).unwrap();
    bank.restore("saved").await;
    let known = at.rows("url list").await;
    assert_eq!([&earlier, &later].map(|url| known.iter().any(|row| row["id"] == id(url))), [true, false]);
}

#[tokio::test]
async fn a_copy_whose_list_is_read_late_only_delays_it() {
    let (network, first, at) = ledger_with_copies().await;
    let url = reader(&at, "ledger").await;
    at.ok(format_args!("url pin {url}")).await;

    let copy = |nth| Slot { kernel: 0, copy: (first.copy + nth) % 3 };
    (0..3).for_each(|nth| network.wipe(copy(nth)).unwrap());
    at.ok("restore saved --new-incarnation --yes").await;
    let late = network.dir(copy(2)).join("urls.revoked");
    let aside = late.with_file_name("aside");
    fs::rename(&late, &aside).unwrap();
    fs::create_dir(&late).unwrap();
    (0..3).for_each(|nth| network.start(copy(nth)).unwrap());
    at.until("url lost", &id(&url)).await;
    at.ok("url keep --yes").await;
    network.kill(copy(2));
    fs::remove_dir(&late).unwrap();
    fs::rename(&aside, &late).unwrap();
    // The copy has only followed since, so its list lacks nothing of its own.
    drop(fs::remove_file(late.with_file_name("urls.unlisted")));
    network.start(copy(2)).unwrap();
    at.until(format_args!("call {url} summary"), "accounts").await;
}

#[tokio::test]
async fn a_pinned_mandate_outlasts_a_restore() {
    let bank = Bank::new().await;
    let mandate = bank.pinned(r#"ledger mandate '"other"' '{"debit":[[1,2]],"limit":99}'"#).await;
    bank.recover("saved").await;
    assert!(bank.lost().await.is_empty());
    bank.at.ok(format_args!("call {mandate} address")).await;
}
