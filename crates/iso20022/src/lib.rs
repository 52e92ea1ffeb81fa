//! `vatkeep worker iso20022`: it stands between a bank's core and the reference that its bank gave it.
//!
//! The core posts messages to it, and fetches others by a cursor of its own. The worker keeps nothing: a payment's ID
//! follows from its message, and the whole message travels in the payment's details.
//!
//! A pacs.002 says `ACSC` or `RJCT` only of a payment that has ended at the bank. Whatever the worker itself turns
//! down gets an admi.002, which says nothing of any payment.

// As in the client, an error is an ordinary outcome.
#![allow(clippy::result_large_err)]

mod agents;
mod cash;
mod composed;
mod feed;
mod http;
mod intake;
mod message;
mod naming;
mod refusal;
mod returns;
mod schema;
mod status;
#[cfg(test)]
mod tests;
mod transfer;
mod values;
mod xml;

use std::{sync::OnceLock, time::Duration};

pub use agents::Agents;
use anyhow::Context;
pub use http::Door;
pub use schema::Schemas;
use values::Money;
use vatkeep_client::cores::{Core, CoreTerms};

pub struct Settings {
    pub agents: Agents,
    /// With none, only the fields that the worker reads are checked.
    pub schemas: Option<Schemas>,
    /// How long each payment has to commit.
    pub deadline: Duration,
}

pub struct Worker {
    core: Core,
    account: u64,
    money: Money,
    /// The bank's, once it has one.
    upgraded: OnceLock<u64>,
    settings: Settings,
}

impl Worker {
    pub fn new(core: Core, terms: &CoreTerms, settings: Settings) -> anyhow::Result<Self> {
        let money = terms.currency.as_deref().and_then(Money::of);
        let money = money.context("the bank's ledger has no currency of ISO 4217")?;
        Ok(Self { core, account: terms.account, money, upgraded: OnceLock::new(), settings })
    }

    fn deadline(&self) -> u64 {
        values::now_ms() + self.settings.deadline.as_millis() as u64
    }
}
