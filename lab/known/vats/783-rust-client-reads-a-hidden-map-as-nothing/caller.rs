//! caller URL METHOD: prints the result, read as the vat's own type.
#![allow(dead_code)]
use std::collections::BTreeMap;

use serde::Deserialize;
use vatkeep_client::{Client, Ref};

#[derive(Deserialize, Debug)]
struct Debts {
    owed: BTreeMap<(u8, u8), u64>,
}

#[derive(Deserialize, Debug)]
struct Report {
    #[serde(flatten)]
    debts: Option<Debts>,
}

#[derive(Deserialize, Debug)]
#[serde(untagged)]
enum Standing {
    Owing { owed: BTreeMap<(u8, u8), u64> },
    Clear {},
}

#[tokio::main(worker_threads = 1)]
async fn main() {
    let words = Vec::from_iter(std::env::args());
    let (client, url, none) = (Client::new(&[words[1].parse().unwrap()]), words[1].parse::<Ref>().unwrap(), [0u8; 0]);
    match &*words[2] {
        "debts" => println!("{:?}", client.call::<Debts>(url, "debts", &none).await),
        "report" => println!("{:?}", client.call::<Report>(url, "report", &none).await),
        _ => println!("{:?}", client.call::<Standing>(url, "standing", &none).await),
    }
}
