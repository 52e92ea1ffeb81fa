//! The part of a bank that a back office needs.

use vatkeep_sdk::prelude::*;

use super::{Bank, NoticePage, Payment, Period, Statement, notices::Source};
use crate::{Netted, Page, Window, companion::admit};

/// It can only read. Each method is as the [`Bank`]'s.
#[object]
pub struct BankReader {
    pub(super) of: (Ref<Bank>, u64),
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
        admit(this.read(|it| it.of), async |bank| Bank::statement(bank, account, period, after, limit).await)
            .await
    }

    pub async fn balance_at(this: Ref<Self>, account: u64, time: Time) -> Result<i64> {
        admit(this.read(|it| it.of), async |bank| Bank::balance_at(bank, account, time).await).await
    }

    pub async fn currency(this: Ref<Self>) -> Result<Option<String>> {
        admit(this.read(|it| it.of), async |bank| Bank::currency(bank).await).await
    }

    pub async fn payment(
        this: Ref<Self>,
        account: u64,
        id: String,
        wait: Option<bool>,
    ) -> Result<Option<Payment>> {
        admit(this.read(|it| it.of), async |bank| Bank::payment(bank, account, id, wait).await).await
    }

    pub async fn look_up(this: Ref<Self>, id: String) -> Result<Vec<super::CorePayment>> {
        admit(this.read(|it| it.of), async |bank| Bank::look_up(bank, id).await).await
    }

    pub async fn queued(
        this: Ref<Self>,
        account: u64,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        admit(this.read(|it| it.of), async |bank| Bank::queued(bank, account, after, limit).await).await
    }

    pub async fn requests(
        this: Ref<Self>,
        account: u64,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        admit(this.read(|it| it.of), async |bank| Bank::requests(bank, account, after, limit).await).await
    }

    pub async fn follow(this: Ref<Self>, after: Option<String>, limit: Option<usize>) -> Result<NoticePage> {
        admit(this.read(|it| it.of), async |bank| Bank::follow(bank, after, limit).await).await
    }

    pub async fn source(this: Ref<Self>) -> Result<Source> {
        admit(this.read(|it| it.of), async |bank| Ok(bank.read(|it| it.notices).read(|it| it.source()))).await
    }

    pub async fn window(this: Ref<Self>, number: Option<u64>) -> Result<Window> {
        admit(this.read(|it| it.of), async |bank| Bank::window(bank, number).await).await
    }

    pub async fn window_payments(
        this: Ref<Self>,
        number: u64,
        after: Option<u64>,
        limit: Option<usize>,
    ) -> Result<Page<Netted, u64>> {
        admit(this.read(|it| it.of), async |bank| Bank::window_payments(bank, number, after, limit).await)
            .await
    }
}
