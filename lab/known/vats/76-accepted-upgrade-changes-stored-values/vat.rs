//! Each variant makes one change to `1`, and none should change what `show` gives.
use vatkeep_sdk::prelude::*;
vat!(Bank, Account);
export!(run);

#[object]
pub struct Bank {}

impl Vat for Bank {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Bank {}))
    }
}

#[cfg(not(any(v = "set", v = "deque")))]
type Payments = Vec<u64>;
#[cfg(v = "set")]
type Payments = std::collections::BTreeSet<u64>;
#[cfg(v = "deque")]
type Payments = std::collections::VecDeque<u64>;

#[cfg(not(v = "variant"))]
#[record]
#[derive(Clone)]
#[serde(untagged)]
pub enum Payee {
    Abroad { account: u64, bank: String },
}

#[cfg(v = "variant")]
#[record]
#[derive(Clone)]
#[serde(untagged)]
pub enum Payee {
    Local { account: u64 },
    Abroad { account: u64, bank: String },
}

/// In euros.
#[record]
pub struct FeeV1 {
    amount: u64,
}

#[cfg(not(v = "nested"))]
type Fee = FeeV1;

/// In cents.
#[cfg(v = "nested")]
#[record(version = 2, from = FeeV1)]
pub struct Fee {
    amount: u64,
}

#[cfg(v = "nested")]
impl From<FeeV1> for Fee {
    fn from(old: FeeV1) -> Self {
        Fee { amount: 100 * old.amount }
    }
}

const CENTS: u64 = if cfg!(v = "nested") { 1 } else { 100 };

#[object]
pub struct Account {
    payments: Payments,
    payee: Payee,
    fee: Fee,
}

#[methods]
impl Bank {
    pub fn open(&self) -> Ref<Account> {
        let payee = Payee::Abroad { account: 7, bank: "south".to_owned() };
        Ref::new(Account { payments: [50, 20, 50].into(), payee, fee: Fee { amount: 300 / CENTS } })
    }
}

#[methods]
impl Account {
    /// The payments, the payee, and the fee in cents.
    pub fn show(&self) -> (Vec<u64>, Payee, u64) {
        (self.payments.iter().copied().collect(), self.payee.clone(), self.fee.amount * CENTS)
    }
}
