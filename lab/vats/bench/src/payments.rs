//! Payments into the example ledger with no escrow, and so with no timeout: nothing about them ever expires.

use vatkeep_sdk::prelude::*;

use crate::calls::Tally;

const RETRY: Duration = Duration::from_millis(100);

/// An ID, an account and an amount.
type Payment = (String, u64, u32);

/// Its tally's sum is of the amounts paid.
#[object]
pub struct Payer {
    ledger: Ref,
    memo_bytes: u32,
    tally: Tally,
}

#[methods]
impl Payer {
    pub(crate) fn new(ledger: Ref, memo_bytes: u32) -> Self {
        Self { ledger, memo_bytes, tally: Tally::default() }
    }

    /// Sends a reserve as an escrow does, under its name, and a commit pipelined on it.
    pub async fn pay(this: Ref<Self>, payment: Payment) -> Result<()> {
        let (id, account, amount) = payment;
        let (ledger, memo_bytes) = this.update(|payer| {
            payer.tally.asked += 1;
            (payer.ledger, payer.memo_bytes)
        });
        let hold = ledger.call::<Ref>(
            "reserve",
            (id, 0, account, amount, this, Bytes::from(vec![0; memo_bytes as usize]), "payer", (), (), 1),
        );
        let is_full = |error: &Error| error.code() == Some(Code::OutboxFull);
        if hold.settled().is_some_and(|answer| answer.is_err_and(|error| is_full(&error))) {
            this.update(|payer| payer.tally.refused += 1);
            return Ok(());
        }
        tail!(Self::commit(this, hold, amount))
    }

    async fn commit(this: Ref<Self>, hold: Promise<Ref>, amount: u32) -> Result<()> {
        let answer = hold.pipeline().call::<()>("commit", (None::<Bytes>,)).await;
        if answer.as_ref().is_err_and(|error| error.code() == Some(Code::OutboxFull)) {
            sleep(RETRY).await;
            tail!(Self::commit(this, hold, amount));
        }
        this.update(|payer| match &answer {
            Ok(()) => {
                payer.tally.answered += 1;
                payer.tally.sum += u64::from(amount);
            }
            Err(error) => {
                warn!("a payment failed: {error}");
                payer.tally.wrong += 1;
            }
        });
        Ok(())
    }

    /// Starts the payments, and returns the tally once they have all been sent or refused.
    pub async fn fill(this: Ref<Self>, payments: Vec<Payment>) -> Result<Tally> {
        for payment in payments {
            this.notify().pay(payment)?;
        }
        this.tally().await
    }

    pub fn tally(&self) -> Tally {
        self.tally
    }
}
