//! After any edit of its file, or any act by hand, `apply` makes a scheme that pays rightly, or refuses and changes nothing.

use serde_json::{Value, json};

use super::{BANKS, DIRECTORY, HUBS, OPENING, Scheme, file};
use crate::governors::sign;
use crate::harness::eventually;

#[derive(Clone)]
struct Entry {
    kernel: usize,
    name: String,
    hub: usize,
    mandate: &'static str,
}

#[derive(Clone, Copy, Debug)]
enum Edit {
    Rename,
    SwapNames,
    TakeOver,
    Move,
    LeaveAndReturn,
    RenameMandate,
    Expel,
    Disconnect,
    ExpelAndRestore,
    OpenAndRestore,
    GiveAndRestore,
    Narrow,
    StrayHub,
    ShutOut,
    Renew,
    TakeUp,
}

const EDITS: [Edit; 16] = {
    use Edit::*;
    [
        Rename,
        SwapNames,
        TakeOver,
        Move,
        LeaveAndReturn,
        RenameMandate,
        Expel,
        Disconnect,
        ExpelAndRestore,
        OpenAndRestore,
        GiveAndRestore,
        Narrow,
        StrayHub,
        ShutOut,
        Renew,
        TakeUp,
    ]
};

struct Trial {
    scheme: Scheme,
    random: fastrand::Rng,
    banks: Vec<Entry>,
    /// Each payment is to account 2, so account 1 only pays.
    paid: [i64; 6],
    received: [i64; 6],
    sent: u64,
}

fn text(banks: &[Entry]) -> String {
    let entry = |Entry { kernel, name, hub, mandate }: &Entry| {
        format!(
            "[[bank]]\nkernel = 'k{kernel}'\nname = '{name}'\ncurrency = 'EUR'\nhub = 'k{hub}'\nlimit = {OPENING}\nmandate = '{mandate}'\n"
        )
    };
    file(&[]) + &String::from_iter(banks.iter().map(entry))
}

impl Trial {
    /// Applies it at its hubs and banks, in any order, up to three times. Returns whether a round ended with 0 at all.
    async fn apply(&mut self, banks: &[Entry], rounds: usize) -> bool {
        self.scheme.at(0).put("network.toml", text(banks));
        let mut kernels = Vec::from_iter(HUBS.into_iter().chain(banks.iter().map(|it| it.kernel)));
        for _ in 0..rounds {
            self.random.shuffle(&mut kernels);
            let mut is_done = true;
            for &kernel in &kernels {
                let ran = self.scheme.at(kernel).run("apply network.toml --yes").await;
                assert!(matches!(ran.code, Some(0 | 3)), "{ran:#?}");
                is_done &= ran.code == Some(0);
            }
            if is_done {
                return true;
            }
        }
        false
    }

    async fn converge(&mut self, edit: Edit) {
        let banks = self.banks.clone();
        assert!(self.apply(&banks, 3).await, "{edit:?}");
        self.check_payments(edit).await;
    }

    /// Each bank pays the next by its alias.
    async fn check_payments(&mut self, edit: Edit) {
        for (from, to) in self.banks.iter().zip(self.banks.iter().cycle().skip(1)) {
            self.sent += 1;
            let order = json!({ "id": self.sent.to_string(), "account": 1, "to": format!("till@{}", to.name), "amount": 1 });
            let payment = self.scheme.at(from.kernel).call(format_args!("bank pay '{order}'")).await;
            assert_eq!(payment["outcome"], "committed", "{edit:?}: {payment}");
            self.paid[from.kernel] += 1;
            self.received[to.kernel] += 1;
        }
        for bank in BANKS {
            for (account, balance) in [(1, OPENING - self.paid[bank]), (2, self.received[bank])] {
                let shown = self.scheme.at(bank).call(format_args!("ledger balance {account}")).await;
                assert_eq!(shown["balance"], balance, "{edit:?}: account {account} at k{bank}");
            }
        }
    }

    async fn membership(&self) -> Vec<Value> {
        let mut all = Vec::new();
        for hub in HUBS.map(|it| self.scheme.at(it)) {
            all.extend([hub.call("hub members").await, hub.call("escrow ledgers").await]);
        }
        all
    }

    /// Neither the hub nor the bank is content, and neither undoes the act unasked.
    async fn check_is_noticed(&self, edit: Edit, kernels: [usize; 2]) {
        let before = self.membership().await;
        for kernel in kernels {
            let ran = self.scheme.at(kernel).run("apply network.toml").await;
            assert_eq!(ran.code, Some(3), "{edit:?}: {ran:#?}");
        }
        assert_eq!(self.membership().await, before, "{edit:?}");
    }

    async fn restore(&self, kernel: usize, backup: &str, party: &str) {
        let at = self.scheme.at(kernel);
        self.scheme.0.kill(kernel);
        at.ok(format_args!("restore {backup} --new-incarnation --yes")).await;
        self.scheme.restart(kernel).await;
        at.until(format_args!("call {party} recovery"), r#""open":true"#).await;
    }

    async fn make(&mut self, edit: Edit) {
        self.random.shuffle(&mut self.banks);
        let (mut edited, hub) = (self.banks.clone(), HUBS[self.random.usize(..2)]);
        let (Entry { kernel, name, .. }, at) = (self.banks[0].clone(), self.scheme.at(hub));
        match edit {
            Edit::Rename | Edit::SwapNames | Edit::TakeOver => {
                edited[0].name =
                    if matches!(edit, Edit::Rename) { "other".into() } else { edited[1].name.clone() };
                match edit {
                    Edit::SwapNames => edited[1].name = name,
                    Edit::TakeOver => _ = edited.remove(1),
                    _ => {}
                }
                let before = self.membership().await;
                assert!(!self.apply(&edited, 1).await, "{edit:?}");
                assert_eq!(self.membership().await, before, "{edit:?}");
                self.check_payments(edit).await;
            }
            Edit::Move => self.banks[0].hub = HUBS[0] + HUBS[1] - self.banks[0].hub,
            Edit::RenameMandate => self.banks[0].mandate = "hubs",
            Edit::LeaveAndReturn => {
                let left = self.banks.remove(0);
                self.converge(edit).await;
                assert_eq!(
                    self.scheme.pay(kernel, "left", self.banks[0].kernel).await,
                    json!([null, "not_allowed"])
                );
                self.scheme.at(kernel).run("apply network.toml --yes").await;
                self.banks.push(left);
            }
            Edit::Expel | Edit::Disconnect => {
                let call = if matches!(edit, Edit::Expel) { "hub expel" } else { "escrow disconnect" };
                at.ok(format_args!("call {call} '\"{name}\"'")).await;
                self.check_is_noticed(edit, [hub, kernel]).await;
            }
            Edit::ExpelAndRestore => {
                // The backup is from a time when the file lacked the bank.
                assert!(self.apply(&edited[1..], 3).await);
                at.ok("backup hub.backup").await;
                self.converge(edit).await;
                at.ok(format_args!("call hub expel '\"{name}\"'")).await;
                self.restore(hub, "hub.backup", "escrow").await;
                self.check_is_noticed(edit, [hub, kernel]).await;
            }
            Edit::OpenAndRestore => {
                at.ok("backup closed.backup").await;
                let open = text(&edited).replace("[[hub]]", "[[hub]]\nadmit_members = true");
                self.scheme.at(0).put("open.toml", open);
                at.ok("apply open.toml --yes").await;
                self.restore(hub, "closed.backup", "escrow").await;
                let ran = at.run("apply network.toml --yes").await;
                assert!(ran.code == Some(3) && ran.out.contains("`admit_members`"), "{ran:#?}");
                at.ok("call hub admit_members false").await;
            }
            Edit::GiveAndRestore => {
                let bank = self.scheme.at(kernel);
                bank.ok("backup bank.backup").await;
                let payer = "name = 'app'\nvat = 'bank'\nmethod = 'payer'\nargs = [[[1, 1]]]";
                bank.put(
                    "app.toml",
                    text(&edited) + &format!("[[reference]]\nkernel = 'k{kernel}'\n{payer}"),
                );
                bank.ok("apply app.toml --yes --references given").await;
                let given = std::fs::read_to_string(bank.0.with_file_name("given/app.ref")).unwrap();
                let url = bank.ok(format_args!("ref import {given}")).await;
                self.restore(kernel, "bank.backup", "ledger").await;
                let call = format!("call {url} nothing");
                eventually("it came back", async || bank.run(&call).await.err.contains("it has pay")).await;
                let ran = bank.until("apply network.toml --yes", "the pinned URL").await;
                assert_eq!(ran.code, Some(3), "{ran:#?}");
                for named in ran.out.split("the pinned URL ").skip(1) {
                    bank.ok(format_args!("url revoke {} --yes", &named[.."url:".len() + 16])).await;
                }
                bank.refuses(call, "UrlRevoked").await;
            }
            Edit::Narrow => {
                let bank = self.scheme.at(kernel);
                let terms = json!({ "debit": [[2, 2]], "limit": 5 });
                let narrow = bank.ok(format_args!("call ledger mandate '\"narrow\"' '{terms}'")).await;
                let narrow: Value = serde_json::from_str(&narrow).unwrap();
                let narrow = bank.ok(format_args!("ref share {}", narrow["$ref"])).await;
                let narrow = json!({ "$ref": at.ok(format_args!("ref import {narrow}")).await });
                at.ok(format_args!("call escrow connect '\"{name}\"' '{narrow}'")).await;
                for act in ["summary", r#"revoke_mandate '"narrow"'"#] {
                    bank.ok(format_args!("call ledger {act}")).await;
                    let users = bank.call("ledger escrows").await;
                    assert_eq!(bank.run("apply network.toml").await.code, Some(3));
                    assert_eq!(bank.call("ledger escrows").await, users);
                }
            }
            Edit::ShutOut | Edit::Renew | Edit::TakeUp => {
                let (bank, mandate) = (self.scheme.at(kernel), json!(self.banks[0].mandate));
                let acts = match edit {
                    Edit::ShutOut => {
                        vec![format!("confine_mandate '{mandate}' '[\"{}/escrow\"]'", self.scheme.0.id(hub))]
                    }
                    Edit::Renew => ["revoke", "renew"].map(|it| format!("{it}_mandate '{mandate}'")).into(),
                    _ => {
                        self.banks[0].mandate = "by-hand";
                        vec![r#"mandate '"by-hand"' '{"debit": [[2, 2]], "limit": 5}'"#.into()]
                    }
                };
                for act in acts {
                    bank.ok(format_args!("call ledger {act}")).await;
                }
                let rights = async || [bank.call("ledger escrows").await, bank.call("ledger mandates").await];
                bank.put("network.toml", text(&self.banks));
                let (before, ran) = (rights().await, bank.run("apply network.toml").await);
                assert_eq!(ran.code, Some(3), "{edit:?}: {ran:#?}");
                if matches!(edit, Edit::Renew) {
                    let ledger = bank.call("ledger address").await;
                    at.run(format_args!("call escrow connect_at '\"{name}\"' '{ledger}'")).await;
                }
                assert_eq!(rights().await, before, "{edit:?}");
            }
            Edit::StrayHub => {
                let stray = text(&edited) + &format!("[[hub]]\nkernel = 'k{DIRECTORY}'\n");
                self.scheme.at(0).put("network.toml", stray);
                assert_eq!(self.scheme.at(kernel).run("apply network.toml --yes").await.code, Some(3));
                self.converge(edit).await;
                let (stray, ledger) =
                    (self.scheme.at(DIRECTORY), self.scheme.at(kernel).call("ledger address").await);
                stray.ok("vat deploy escrow example:escrow").await;
                stray
                    .refuses(format_args!("call escrow connect_at '\"victim\"' '{ledger}'"), "no mandate")
                    .await;
            }
        }
        self.converge(edit).await;
    }
}

#[tokio::test]
async fn apply_converges_on_a_scheme_that_pays_rightly_or_refuses_and_changes_nothing() {
    let scheme = Scheme::new().await;
    for bank in BANKS.map(|it| scheme.at(it)) {
        bank.ok("call ledger open_accounts 2 1 0").await;
        bank.ok(r#"call bank set_aliases '[{"alias": "till", "account": 2, "name": "Till"}]'"#).await;
    }
    let banks = [(3, 1), (4, 2), (5, 1)].map(|(kernel, hub)| Entry {
        kernel,
        name: format!("k{kernel}"),
        hub,
        mandate: "hub",
    });
    let (mut random, mut edits) = (fastrand::Rng::with_seed(74), EDITS);
    random.shuffle(&mut edits);
    let mut trial = Trial { scheme, random, banks: banks.into(), paid: [0; 6], received: [0; 6], sent: 0 };
    for edit in edits {
        trial.make(edit).await;
    }
}

#[tokio::test]
async fn references_that_become_a_bank_keep_its_connection_and_its_mandate() {
    let scheme = Scheme::new().await;
    let (hub, bank, banks) = (scheme.at(HUBS[0]), scheme.at(BANKS[0]), [(3, 1), (4, 2), (5, 1)]);
    let by_references = "
        [[vat]]\nkernel = 'k3'\nname = 'ledger'\nmodule = 'example:ledger'\nargs = ['EUR']
        [[vat]]\nkernel = 'k3'\nname = 'bank'\nmodule = 'example:bank'\nargs = [{ '$ref' = 'ledger' }]
        [[reference]]\nname = 'mandate'\nkernel = 'k3'\nvat = 'ledger'\nmethod = 'mandate'\nto = ['k1']
        args = ['hub', { debit = [[1, 9]], limit = 9 }]
        [[reference]]\nname = 'teller'\nkernel = 'k1'\nvat = 'escrow'\nmethod = 'connect'
        args = ['k3', { '$ref' = 'mandate' }]";
    scheme.at(0).put("network.toml", file(&banks[1..]) + by_references);
    for at in [&bank, &hub] {
        at.ok("apply network.toml --yes --references exchange --keep k3").await;
    }
    // A change of its name is refused before its teller's connection has ended.
    scheme.at(0).put("network.toml", file(&banks).replace("kernel = 'k3'", "kernel = 'k3'\nname = 'other'"));
    let ran = hub.run("apply network.toml --yes --references exchange").await;
    assert!(ran.code == Some(3) && ran.out.contains("teller has left the file"), "{ran:#?}");
    scheme.write(&banks);
    for (at, id) in [(&hub, "first"), (&bank, "second")] {
        let said = at.ok("apply network.toml --yes --references exchange").await;
        assert!(!said.contains("Admitted") && !said.contains("Revoked"), "{said}");
        assert_eq!(scheme.pay(BANKS[0], id, BANKS[1]).await, json!(["committed", null]));
    }
}

#[tokio::test]
async fn a_ledger_that_is_also_listed_as_a_vat_has_its_banks_currency() {
    let scheme = Scheme::new().await;
    let at = scheme.at(DIRECTORY);
    let listed =
        file(&[(DIRECTORY, 1)]) + "[[vat]]\nkernel = 'k0'\nname = 'ledger'\nmodule = 'example:ledger'\n";
    at.put("network.toml", listed.clone() + "args = ['JPY']");
    at.refuses("apply network.toml", "another currency").await;
    at.put("network.toml", listed);
    at.run("apply network.toml").await;
    assert_eq!(at.call("ledger summary").await["currency"], "EUR");
}

#[tokio::test]
async fn join_limits_the_mandate_that_the_hubs_have_whatever_its_name() {
    let scheme = Scheme::new().await;
    let first = scheme.at(DIRECTORY);
    let governor = first.ok("governor new a.pem").await;
    sign(&first, &format!("found --directory k0/directory --governor a={governor}"), &["a"]).await;
    for (bank, name) in BANKS.map(|it| scheme.at(it)).into_iter().zip(["ours", "member:k1"]) {
        let named = format!("mandate = '{name}'\ncurrency");
        bank.put("network.toml", file(&[(3, 1), (4, 2), (5, 1)]).replace("currency", &named));
        bank.ok("apply network.toml --yes").await;
        bank.ok("join change.toml --hubs k1,k2 --limit 7 --yes").await;
        let limits = async || {
            let mandates = bank.call("ledger mandates").await;
            let in_force = mandates["rows"].as_array().unwrap().iter().filter(|it| it["revoked"] == false);
            Vec::from_iter(in_force.map(|it| json!([it["name"], it["terms"]["limit"]])))
        };
        assert_eq!(limits().await, [json!([name, 7])]);
        bank.ok(format_args!("call ledger revoke_mandate '\"{name}\"'")).await;
        bank.refuses("join change.toml --hubs k1,k2 --limit 7", "have been revoked").await;
        assert_eq!(limits().await, [] as [Value; 0]);
    }
}

#[tokio::test]
async fn a_first_file_asks_before_it_widens_a_mandate_that_was_made_by_hand() {
    let scheme = Scheme::new().await;
    let at = scheme.at(DIRECTORY);
    at.ok(r#"vat deploy ledger example:ledger '"EUR"'"#).await;
    at.ok(r#"call ledger mandate '"hub"' '{"debit": [[2, 2]], "limit": 5}'"#).await;
    at.put("network.toml", file(&[(DIRECTORY, 1)]));
    let (before, ran) = (at.call("ledger mandates").await, at.run("apply network.toml").await);
    assert!(ran.code == Some(3) && ran.out.contains("may debit [(2, 2)]"), "{ran:#?}");
    assert_eq!(at.call("ledger mandates").await, before);
}
