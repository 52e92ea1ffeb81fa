//! `echo DESK ADDRESS KEY` sends a map with that key to a method that returns it, as several Rust types.

use std::{collections::BTreeMap, fmt::Debug};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatkeep_client::{Client, Ref};

type Texts = BTreeMap<String, String>;

#[derive(Serialize, Deserialize, PartialEq, Debug)]
#[serde(untagged)]
enum Untagged {
    Texts(Texts),
}

#[derive(Serialize, Deserialize, PartialEq, Debug)]
struct Flattened {
    #[serde(flatten)]
    rest: Texts,
}

async fn echo<T: Serialize + DeserializeOwned + PartialEq + Debug>(client: &Client, desk: Ref, sent: T) {
    match client.read::<T>(desk, "texts", &(&sent,)).await {
        Ok(got) if got == sent => println!("same {sent:?}"),
        Ok(got) => println!("changed {sent:?} came back as {got:?}"),
        Err(error) => println!("failed {sent:?}: {error}"),
    }
}

#[tokio::main(worker_threads = 1)]
async fn main() {
    let words: Vec<String> = std::env::args().collect();
    let (client, desk) = (Client::new(&[words[2].parse().unwrap()]), words[1].parse().unwrap());
    let texts = Texts::from([(words[3].clone(), "x".into())]);
    echo(&client, desk, texts.clone()).await;
    echo(&client, desk, Untagged::Texts(texts.clone())).await;
    echo(&client, desk, Flattened { rest: texts }).await;
    echo(&client, desk, serde_json::Map::from_iter([(words[3].clone(), "x".into())])).await;
}
