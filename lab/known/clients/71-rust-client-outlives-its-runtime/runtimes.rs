//! A blocking program that keeps one client, and starts a runtime for each call.
use std::time::Duration;

use tokio::runtime::Runtime;
use vatkeep_client::Client;

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (client, desk) = Client::for_url(&args[1]).unwrap();
    let client = client.with_timeout(Some(Duration::from_secs(20)));
    let shared = (args[2] == "shared").then(|| Runtime::new().unwrap());
    for _ in 0..3 {
        let call = client.call::<u64>(desk, "note", &("tag",));
        let answer = match &shared {
            Some(runtime) => runtime.block_on(call),
            None => Runtime::new().unwrap().block_on(call),
        };
        println!("{:?}", answer.map_err(|error| (error.code, error.effect)));
    }
}
