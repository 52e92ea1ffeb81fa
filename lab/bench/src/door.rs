//! Keyed calls in the shape of a settlement, at one kernel, to a vat that does next to nothing. What they cost is the
//! gateway, the door, their keys and their outcomes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use vatkeep_client::settlement::new_id;
use vatkeep_client::{Json, Request};

use crate::report::Report;
use crate::rig::{self, Rig};
use crate::settle::hold_by;
use crate::waits::seconds;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How long to hold saturation.
    #[arg(long, default_value = "5", value_parser = seconds)]
    seconds: Duration,
    /// Calls in flight.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..))]
    window: u32,
    /// Call a method that takes no batches.
    #[arg(long)]
    singly: bool,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 1).await?;
    let root = rig.roots(0..1).await?.remove(0);
    let (till, made) = (root.make("till", ()).await?, Arc::new(AtomicU64::new(0)));
    let method = if args.singly { "take_singly" } else { "take" };
    let leg =
        |amount| format!(r#"{{"ledger":{{"$ref":"{}"}},"account":417000,"amount":{amount}}}"#, root.url.0);
    let legs = Arc::<str>::from([leg(-250), leg(250)].join(","));
    let call = {
        let (till, made) = (till.clone(), made.clone());
        move |_: &mut SmallRng| {
            let (till, id) = (till.clone(), new_id());
            let order = format!(r#"[{{"id":"{id}","legs":[{legs}]}}]"#).parse::<Json>();
            made.fetch_add(1, Relaxed);
            async move {
                let answer: Json = till
                    .client
                    .request(&Request::call(till.url, method, order?, Some(id.clone())))
                    .await?
                    .decode()?;
                ensure!(answer.as_str().contains(&id), "call {id} was answered with {answer}");
                Ok(true)
            }
        }
    };
    let (calls, seconds, cpu_s) = hold_by(&rig, args.window, [args.seconds / 5, args.seconds], call).await?;
    report.figure("calls_per_s", calls / seconds);
    report.figure("cpu_us_per_call", 1e6 * cpu_s / calls);
    let (made, taken) = (made.load(Relaxed), till.ask::<u64>("taken", ()).await?);
    ensure!(taken == made, "{made} calls were made, and {taken} ran");
    report.figure("calls_per_crank", made as f64 / rig.cranks().await? as f64);
    rig.check_tables().await?;
    rig.stop().await
}
