//! `load RATE SECONDS ordered|random`: open-loop settlements, tried once each, on the network of
//! `vatkeep up --example`, whose variables must be set. See `journal/clients.md`.

use std::{
    env,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use serde_json::json;
use vatkeep_client::{Client, Json, Ref, Request, new_key};

#[tokio::main(worker_threads = 3)]
async fn main() {
    let args: Vec<String> = env::args().collect();
    let (rate, seconds): (f64, f64) = (args[1].parse().unwrap(), args[2].parse().unwrap());
    let (client, escrow) = Client::for_url(&env::var("ESCROW").unwrap()).unwrap();
    let leg = |name, amount| json!({"ledger": env::var(name).unwrap().parse::<Ref>().unwrap(), "account": 1, "amount": amount});
    let terms = [1, -1].map(|amount| json!([{"id": "@", "legs": [leg("TELLER_A", amount), leg("TELLER_B", -amount)]}]).to_string());
    let connection = client.connection().await.unwrap();
    let waits = Arc::new(Mutex::new([Vec::new(), Vec::new()]));

    let (start, mut sent) = (Instant::now(), 0);
    while start.elapsed().as_secs_f64() < seconds {
        while sent < (start.elapsed().as_secs_f64().min(seconds) * rate) as usize {
            let id = new_key();
            let key = if args[3] == "random" { format!("{:032x}", fastrand::u128(..)) } else { id.clone() };
            let terms: Json = terms[sent % 2].replace('@', &id).parse().unwrap();
            let answer = connection.send(&Request::call(escrow, "settle", terms, Some(key)));
            let (due, waits) = (start + Duration::from_secs_f64(sent as f64 / rate), waits.clone());
            tokio::spawn(async move {
                let refused = answer.await.is_err_and(|error| {
                    assert!(error.is_backpressure(), "{error}");
                    true
                });
                waits.lock().unwrap()[usize::from(refused)].push(due.elapsed());
            });
            sent += 1;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    print!("offered {rate}/s");
    for (name, waits) in ["settled", "refused"].iter().zip(&mut *waits.lock().unwrap()) {
        waits.sort();
        let at = |share: f64| waits.get((waits.len() as f64 * share) as usize).copied().unwrap_or_default();
        print!("; {name} {:.0}/s, p50 {:.1?}, p99 {:.1?}", waits.len() as f64 / seconds, at(0.5), at(0.99));
    }
    println!();
}
