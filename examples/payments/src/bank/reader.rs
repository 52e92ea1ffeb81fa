//! The part of a bank that a back office needs.

use vatkeep_sdk::prelude::*;

use super::{Bank, Notice, Payment, Period, Statement};
use crate::{Netted, Page, Window, companion::admit};

/// It can only read. Each method is as the [`Bank`]'s.
#[object]
pub struct BankReader {
    pub(super) of: (Ref<Bank>, u64),
}

async fn bank(reader: Ref<BankReader>) -> Result<Ref<Bank>> {
    admit(reader.read(|reader| reader.of)).await
}

#[methods]
impl BankReader {
    pub async fn statement(
        this: Ref<Self>,
        account: u64,
        period: Option<Period>,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Statement> {
        Bank::statement(bank(this).await?, account, period, after, limit).await
    }

    pub async fn balance_at(this: Ref<Self>, account: u64, time: Time) -> Result<i64> {
        Bank::balance_at(bank(this).await?, account, time).await
    }

    pub async fn currency(this: Ref<Self>) -> Result<Option<String>> {
        Bank::currency(bank(this).await?).await
    }

    pub async fn payment(
        this: Ref<Self>,
        account: u64,
        id: String,
        wait: Option<bool>,
    ) -> Result<Option<Payment>> {
        Bank::payment(bank(this).await?, account, id, wait).await
    }

    pub async fn queued(
        this: Ref<Self>,
        account: u64,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        Bank::queued(bank(this).await?, account, after, limit).await
    }

    pub async fn requests(
        this: Ref<Self>,
        account: u64,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        Bank::requests(bank(this).await?, account, after, limit).await
    }

    pub async fn follow(
        this: Ref<Self>,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<Notice, String>> {
        Bank::follow(bank(this).await?, after, limit).await
    }

    pub async fn window(this: Ref<Self>, number: Option<u64>) -> Result<Window> {
        Bank::window(bank(this).await?, number).await
    }

    pub async fn window_payments(
        this: Ref<Self>,
        number: u64,
        after: Option<u64>,
        limit: Option<usize>,
    ) -> Result<Page<Netted, u64>> {
        Bank::window_payments(bank(this).await?, number, after, limit).await
    }
}
