//! What a back office can read of a quiet network.
//!
//! Settlements that ran side by side may end in any order. So a listing is compared as a set, without the numbers and
//! running balances that follow from its order, and its times only by their story.

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};

use crate::{network::Network, script::*};

pub fn read(network: &Network<'_>) -> Vec<(String, Json)> {
    let mut pages = Vec::new();
    let mut note = |vat: Vat, what: &str, value: Json| pages.push((format!("{vat:?} {what}"), value));
    for escrow in [Vat::Escrow, Vat::Spare] {
        for method in ["outcomes", "settlements", "unfinished"] {
            note(escrow, method, as_set(list(network, escrow, method, &[]).0));
        }
    }
    for (ledger, bank) in (0..BANKS.len()).map(|place| (Vat::Ledger(place), Vat::Bank(place))) {
        let lines = list(network, ledger, "statement", &[]).0;
        note(ledger, "statement adds up", adds_up(&lines).into());
        note(ledger, "statement", as_set(lines));
        for method in ["balances", "holds", "mandates"] {
            note(ledger, method, list(network, ledger, method, &[]).0.into());
        }
        note(ledger, "summary", network.ask(ledger, "summary", json!([])));
        for account in SCARCE {
            note(ledger, "controls", network.ask(ledger, "controls", json!([account])));
            note(bank, "queued", network.ask(bank, "queued", json!([account])));
            note(bank, "statement", as_set(list(network, bank, "statement", &[account.into(), json!({})]).0));
        }
    }
    note(Vat::Hub, "window", network.ask(Vat::Hub, "window", json!([])));
    for kernel in network.kernels {
        let alarms = network.world.status(kernel).alarms.into_iter().map(|alarm| alarm.name);
        pages.push((format!("{kernel:?} alarms"), alarms.collect()));
    }
    pages
}

/// All its rows, and its last cursor.
fn list(network: &Network<'_>, vat: Vat, method: &'static str, args: &[Json]) -> (Vec<Json>, Json) {
    let (mut rows, mut after) = (Vec::new(), Json::Null);
    loop {
        let answer = network.ask(vat, method, args.iter().chain([&after]).cloned().collect());
        let page = &answer["result"];
        let Some(more_rows) = page["rows"].as_array() else { return (vec![answer], after) };
        rows.extend(more_rows.iter().cloned());
        after = page["next"].clone();
        if after.is_null() || page["more"] == false {
            return (rows, after);
        }
    }
}

pub fn prune(network: &Network<'_>, vat: Vat) {
    const MOST_SLICES: u32 = 100;
    let method = if matches!(vat, Vat::Ledger(_)) { "statement" } else { "outcomes" };
    let through = list(network, vat, method, &[]).1;
    let is_done = |_| network.ask(vat, "prune", json!([through]))["result"]["done"] == true;
    assert!((0..MOST_SLICES).any(is_done), "{vat:?} did not finish pruning");
}

/// Whether the numbers have no gap, and each running balance follows from the one before.
fn adds_up(lines: &[Json]) -> bool {
    let mut balances = BTreeMap::new();
    let follows = |line: &Json| {
        let (account, balance) = (line["account"].as_u64(), line["balance"].as_i64());
        let before = balances.insert(account, balance).flatten();
        before.zip(balance).is_none_or(|(before, after)| line["amount"] == after - before)
    };
    let numbers = Vec::from_iter(lines.iter().map(|line| line["number"].as_u64()));
    numbers.windows(2).all(|pair| pair[0].map(|number| number + 1) == pair[1]) && lines.iter().all(follows)
}

/// By a key that says which row is which, so that a difference is shown in its row.
fn as_set(rows: Vec<Json>) -> Json {
    let mut set = BTreeMap::<String, Vec<Json>>::new();
    for mut row in rows {
        if let Some(fields) = row.as_object_mut() {
            fields.retain(|name, _| !["number", "balance"].contains(&&**name));
            for (_, time) in fields.iter_mut().filter(|(name, _)| ["at", "submitted"].contains(&&***name)) {
                let story = |ms: u64| ms.saturating_sub(EPOCH_MS) / STORY.as_millis() as u64;
                *time = time.as_u64().map(story).into();
            }
        }
        let key = ["id", "leg", "account"].map(|name| row[name].to_string()).join(" ");
        set.entry(key).or_default().push(row);
    }
    set.values_mut().for_each(|rows| rows.sort_by_key(Json::to_string));
    json!(set)
}
