//! Each step's closure names the method's whole `list`, which cannot change, or just one `item`.
use vatkeep_sdk::prelude::*;
vat!(Bank);
export!(run);

#[record]
pub struct Payment {
    account: u64,
    sum: u64,
}

#[object]
pub struct Bank {
    balances: Map<u64, u64>,
}

impl Vat for Bank {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Bank { balances: Map::new() }))
    }
}

#[methods]
impl Bank {
    pub async fn pay_all(this: Ref<Self>, payments: Vec<Payment>) -> usize {
        for nth in 0..payments.len() {
            #[cfg(v = "list")]
            this.update(|bank| bank.balances.insert(&payments[nth].account, &payments[nth].sum));
            let payment = &payments[nth];
            #[cfg(v = "item")]
            this.update(|bank| bank.balances.insert(&payment.account, &payment.sum));
        }
        payments.len()
    }
}
