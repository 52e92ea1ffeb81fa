//! A bank's commands: loading accounts, paying a file, exporting a statement, and the worker that calls its own systems.

mod amount;
mod cells;
mod events;
pub mod example;
mod iso20022;
mod keys;
mod load;
mod payroll;
mod sheet;
mod statement;
mod table;
mod worker;

use std::time::Duration;

pub use load::Load;
pub use payroll::Payroll;
use serde::Deserialize;
pub use statement::Statement;
use vatkeep_client::Error;
pub use worker::WorkerVerb;

/// The data of a shipped vat's error.
#[derive(Deserialize)]
struct Refusal {
    code: String,
    repeat: bool,
}

impl Refusal {
    fn of(error: &Error) -> Option<Self> {
        error.data.as_ref()?.decode().ok()
    }
}

/// Waits before something that has failed this often is tried again: from 0.1 s, up to 12.8 s.
async fn pause(failures: u32) {
    tokio::time::sleep(Duration::from_millis(100 << failures.min(7))).await;
}

/// Repeats a call for about 25 s, while its vat says to. Funds are not waited for.
async fn insist<T>(call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for failures in 0..8 {
        match call().await {
            Err(error)
                if Refusal::of(&error).is_some_and(|it| it.repeat && it.code != "insufficient_funds") =>
            {
                pause(failures).await
            }
            answer => return answer,
        }
    }
    call().await
}
