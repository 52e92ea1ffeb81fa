//! Each method takes 100 from the balance, notes the sum, waits, and then credits what it noted.
use std::sync::{Arc, Mutex, atomic::{AtomicU64, Ordering::Relaxed}};
use vatkeep_sdk::prelude::*;
vat!(Bank);
export!(run);

#[object]
pub struct Bank {
    from: u64,
    to: u64,
}

#[record]
#[derive(Default)]
pub struct Tally {
    taken: AtomicU64,
}

impl Vat for Bank {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Bank { from: 1000, to: 0 }))
    }
}

#[methods]
impl Bank {
    pub fn total(&self) -> u64 {
        self.from + self.to
    }

    /// The closure's guard has a name of its own.
    pub async fn plain(this: Ref<Self>) -> Result<()> {
        let taken = Mutex::new(0);
        this.update(|bank| {
            let mut guard = taken.lock().unwrap();
            bank.from -= 100;
            *guard += 100;
        });
        Self::credit(this, taken.into_inner().unwrap()).await
    }

    pub async fn shadowed(this: Ref<Self>) -> Result<()> {
        let taken = Mutex::new(0);
        this.update(|bank| {
            let mut taken = taken.lock().unwrap();
            bank.from -= 100;
            *taken += 100;
        });
        Self::credit(this, taken.into_inner().unwrap()).await
    }

    pub async fn borrowed_arc(this: Ref<Self>) -> Result<()> {
        let taken = Arc::new(Mutex::new(0));
        Self::take_shared(this, &taken);
        sleep(Duration::from_millis(50)).await;
        let sum = *taken.lock().unwrap();
        this.update(|bank| bank.to += sum);
        Ok(())
    }

    fn take_shared(this: Ref<Self>, taken: &Arc<Mutex<u64>>) {
        this.update(|bank| {
            bank.from -= 100;
            *taken.lock().unwrap() += 100;
        });
    }

    pub async fn in_struct(this: Ref<Self>) -> Result<()> {
        let tally = Tally::default();
        Self::take_tallied(this, &tally);
        Self::credit(this, tally.taken.into_inner()).await
    }

    fn take_tallied(this: Ref<Self>, tally: &Tally) {
        this.update(|bank| {
            bank.from -= 100;
            tally.taken.fetch_add(100, Relaxed);
        });
    }

    async fn credit(this: Ref<Self>, sum: u64) -> Result<()> {
        sleep(Duration::from_millis(50)).await;
        this.update(|bank| bank.to += sum);
        Ok(())
    }
}
