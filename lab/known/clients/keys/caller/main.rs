//! caller ADDRESS,ADDRESS..: makes the call on each line of its input with the Rust client, and prints how it ended.

use std::time::Duration;

use serde_json::{Value, json};
use vatkeep_client::{Address, Client, Ref};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let addresses = std::env::args().nth(1).unwrap();
    let client = Client::new(&addresses.split(',').map(|it| it.parse().unwrap()).collect::<Vec<Address>>());
    for line in std::io::stdin().lines() {
        let order: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let client = client.with_timeout(order["limit"].as_f64().map(Duration::from_secs_f64));
        tokio::spawn(async move {
            let text = |name: &str| order[name].as_str().unwrap_or_default();
            let (url, method, args, key) = (text("ref").parse::<Ref>().unwrap(), text("method"), &order["args"], text("key"));
            let answer = match text("how") {
                "given" => client.call_with_key::<Value>(url, method, args, key).await.map(Some),
                "fresh" => client.call_with_unused_key(url, method, args, key).await.map(Some),
                "await" => client.await_outcome(url, key).await.map(Some),
                _ => client.outcome(url, key).await,
            };
            let body = match answer {
                Ok(Some(result)) => json!({"result": result}),
                Ok(None) => json!({"pending": true}),
                Err(error) => json!({"final": error.is_outcome(), "error": error}),
            };
            println!("{}", json!([order["id"], body]));
        });
    }
}
