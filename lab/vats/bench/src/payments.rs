//! Payments into the example ledger with no escrow, and so with no timeout: nothing about them ever expires.

use vatkeep_sdk::{granted, prelude::*};
use vatkeep_settlement::{
    Mandate, MandateCalls,
    ledger::{Door, DoorCalls},
    wire::{self, End, Id, Item, Move, Share},
};

use crate::calls::Tally;

const NAME: &str = "ledger";
const RETRY: Duration = Duration::from_millis(100);

/// An ID, an account and an amount.
type Payment = (String, u64, i64);

pub(crate) async fn join(mandate: Ref<Mandate>, memo_bytes: u32) -> Result<Ref<Payer>> {
    let ledger = mandate.address().await?;
    granted::<Door>(&ledger, wire::GRANT).join(mandate, NAME, "payer", 1, false).await?;
    Ok(Ref::new(Payer { ledger, memo_bytes, tally: Tally::default() }))
}

/// Its tally's sum is of the amounts paid.
#[object]
pub struct Payer {
    /// Its address.
    ledger: String,
    memo_bytes: u32,
    tally: Tally,
}

#[methods]
impl Payer {
    /// Sends a reserve as an escrow does, and its commit right behind it. Returns whether it was paid.
    pub async fn pay(this: Ref<Self>, payment: Payment) -> Result<bool> {
        let (id, account, amount) = payment;
        let (ledger, memo_bytes, number) = this.update(|payer| {
            payer.tally.asked += 1;
            (payer.ledger.clone(), payer.memo_bytes, payer.tally.asked)
        });
        let (named, payer, payee, reference, sealed) = Default::default();
        let (moves, memo) = (vec![Move { leg: 0, account, amount }], &vec![0; memo_bytes as usize]);
        let share = Share { id: Id::of(&id), moves, leg_count: 1, named, payer, payee, reference, sealed };
        // The timeout only sets an alarm.
        let reserve = Item::Reserve {
            number,
            share,
            timeout_ms: Some(86_400_000),
            is_firm: true,
            may_wait: false,
            memo,
        };
        let hold = granted::<Door>(&ledger, wire::GRANT).exchange(NAME, wire::pack(&reserve));
        let is_full = |error: &Error| error.code() == Some(Code::OutboxFull);
        if hold.settled().is_some_and(|answer| answer.is_err_and(|error| is_full(&error))) {
            this.update(|payer| payer.tally.refused += 1);
            return Ok(false);
        }
        tail!(Self::commit(this, number, amount))
    }

    async fn commit(this: Ref<Self>, number: u64, amount: i64) -> Result<bool> {
        let end = Item::End { number, end: End::Committed, tag: [0; 8], share: None, note: &[] };
        let answer = this
            .read(|payer| granted::<Door>(&payer.ledger, wire::GRANT).exchange(NAME, wire::pack(&end)))
            .await;
        if answer.as_ref().is_err_and(|error| error.code() == Some(Code::OutboxFull)) {
            sleep(RETRY).await;
            tail!(Self::commit(this, number, amount));
        }
        this.update(|payer| match &answer {
            Ok(_) => {
                payer.tally.answered += 1;
                payer.tally.sum += amount.unsigned_abs();
            }
            Err(error) => {
                warn!("a payment failed: {error}");
                payer.tally.wrong += 1;
            }
        });
        Ok(answer.is_ok())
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
