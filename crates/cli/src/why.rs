//! `why`: what an open call is waiting for, found by its idempotency key or by an ID in its arguments.

use std::time::SystemTime;

use anyhow::Result;
use serde_json::json;
use vatkeep_abi::Time;
use vatkeep_kernel::admin::{Command, PromiseInfo};

use crate::Exit;
use crate::operator::{Operator, ask};
use crate::output::{printable, span, time};
use crate::paging::Pages;

/// Text that many calls share, such as a currency, names no one call.
const MOST_CALLS: u64 = 10;

#[derive(clap::Args)]
pub struct Why {
    /// An idempotency key, or text that the call was given, such as a settlement's ID
    #[arg(value_name = "KEY_OR_ID")]
    text: String,
}

impl Why {
    pub async fn run(self, operator: &Operator) -> Result<Exit> {
        let find =
            async |paging| ask!(operator, Command::Find { text: self.text.clone(), paging } => Promises);
        let (mut calls, mut lines) = (Vec::new(), Vec::new());
        for call in Pages::first(MOST_CALLS).collect(find).await? {
            // It may have ended since it was found.
            let Ok(chain) = ask!(operator, Command::Promise { id: call.id } => Promises) else { continue };
            lines.push(format!("{} has been open {}.", printable(&self.text), since(&call)));
            lines.extend(chain.rows.iter().map(|promise| describe(operator, promise)));
            calls.push(chain.rows);
        }
        if calls.is_empty() {
            let advice = "If it has ended, `vatkeep outcome URL KEY` gives its outcome. \
                Otherwise ask at the kernel that took the call: for a settlement, the escrow's.";
            lines.push(format!("No open call has that key or was given that text. {advice}"));
        }
        operator.output.either(&json!({ "calls": calls }), lines.join("\n"))?;
        Ok(if calls.is_empty() { Exit::Failure } else { Exit::Success })
    }
}

fn since(promise: &PromiseInfo) -> String {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    format!("for {}, since {}", span(promise.age_s), time(Time(now_ms.saturating_sub(1000 * promise.age_s))))
}

fn describe(operator: &Operator, promise: &PromiseInfo) -> String {
    let place = match (promise.peer, &promise.vat) {
        (Some(peer), _) => format!(", on peer {} {},", operator.name(peer), since(promise)),
        (None, Some(vat)) => format!(", in vat {vat},"),
        (None, None) => String::new(),
    };
    let until = promise.deadline.map(|deadline| format!(", until {}", time(deadline))).unwrap_or_default();
    format!(
        "  Promise {}{} waits for {}{until}.",
        promise.id,
        printable(&place),
        printable(&promise.waits_for)
    )
}
