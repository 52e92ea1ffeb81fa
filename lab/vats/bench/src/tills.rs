//! Takes calls in the shape of a settlement, and does nothing with them but wait, so that only their way in and out costs anything.

use vatkeep_sdk::prelude::*;

#[object]
#[derive(Default)]
pub struct Till {
    taken: u64,
}

#[record]
pub struct Order {
    id: String,
    legs: Vec<Leg>,
}

#[record]
pub struct Leg {
    ledger: Ref,
    account: u64,
    amount: i64,
}

#[record]
pub struct Receipt {
    id: String,
    outcome: String,
    applied: bool,
}

/// So that the answer is in a later record than the call.
const WAIT: Duration = Duration::from_millis(1);

fn receipt(id: String) -> Receipt {
    Receipt { id, outcome: "committed".into(), applied: true }
}

#[methods]
impl Till {
    pub async fn take(this: Ref<Self>, order: Order) -> Result<Receipt> {
        this.update(|till| till.taken += 1);
        sleep(WAIT).await;
        Ok(receipt(order.id))
    }

    /// The same, with no batch method.
    pub async fn take_singly(this: Ref<Self>, order: Order) -> Result<Receipt> {
        Self::take(this, order).await
    }

    #[batch(take)]
    async fn take_many(this: Ref<Self>, batch: Batch<(Order,), Receipt>) -> Result<()> {
        let count = batch.items.len() as u64;
        this.update(|till| till.taken += count);
        let ids = Vec::from_iter(batch.items.into_iter().map(|item| (item.place, item.args.0.id)));
        tail!(Self::answer(this, batch.answers, ids))
    }

    async fn answer(_this: Ref<Self>, answers: Answers<Receipt>, ids: Vec<(u8, String)>) -> Result<()> {
        sleep(WAIT).await;
        let mut replies = Replies::new();
        ids.into_iter().for_each(|(place, id)| replies.fulfil(place, receipt(id)));
        answers.send(replies);
        Ok(())
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }
}
