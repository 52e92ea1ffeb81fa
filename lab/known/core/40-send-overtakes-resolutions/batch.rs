//! A desk that settles a batch of tickets in one crank. Build: `vatkeep new batch`, and use this as its `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Desk, Account);
export!(run);

const HOUR: Duration = Duration::from_secs(3600);

#[object]
pub struct Desk {
    count: u64,
    receipts: Map<u64, Resolver<Bytes>>,
    tickets: Map<u64, Promise<Bytes>>,
    openings: Map<u64, Resolver<Ref<Account>>>,
    accounts: Map<u64, Ref<Account>>,
    open_at_close: Option<bool>,
}

impl Vat for Desk {
    fn start(_: Args) -> Result<Ref<Self>> {
        let (receipts, tickets, openings, accounts) = Default::default();
        Ok(Ref::new(Self { count: 0, receipts, tickets, openings, accounts, open_at_close: None }))
    }
}

#[methods]
impl Desk {
    // A resolution, and then a send.

    pub fn issue(&mut self, to: Ref<Desk>, count: u64) -> Result<()> {
        for number in self.count..self.count + count {
            let (ticket, resolver) = Promise::open_for(HOUR);
            self.receipts.insert(&number, &resolver);
            to.notify().keep(number, ticket)?;
        }
        self.count += count;
        Ok(())
    }

    pub fn keep(&mut self, number: u64, ticket: Promise<Bytes>) {
        self.tickets.insert(&number, &ticket);
        self.count += 1;
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// Fulfils every ticket, and then says so.
    pub fn settle(&mut self, to: Ref<Desk>, bytes: usize) -> Result<()> {
        let receipt = Bytes::from(vec![7u8; bytes]);
        for (_, resolver) in self.receipts.iter() {
            ensure!(resolver.fulfil(receipt.clone()), "too late");
        }
        to.notify().closed()
    }

    pub fn closed(&mut self) {
        self.open_at_close = self.tickets.get(&(self.count - 1)).map(|last| last.settled().is_none());
    }

    pub fn open(&self) -> u64 {
        self.tickets.iter().filter(|(_, ticket)| ticket.settled().is_none()).count() as u64
    }

    pub fn open_at_close(&self) -> Option<bool> {
        self.open_at_close
    }

    // A call to a promise, its resolution, and then a call to the object.

    /// Promises accounts, and sends a deposit to each promise.
    pub fn promise(&mut self, count: u64, bytes: usize) -> Result<()> {
        let papers = Bytes::from(vec![7u8; bytes]);
        for number in self.count..self.count + count {
            let (account, resolver) = Promise::<Ref<Account>>::open_for(HOUR);
            self.openings.insert(&number, &resolver);
            account.pipeline().notify().deposit(&papers)?;
        }
        self.count += count;
        Ok(())
    }

    /// At the bank.
    pub fn make(&mut self, count: u64) -> Vec<Ref<Account>> {
        (0..count).map(|_| Ref::new(Account { heard: vec![] })).collect()
    }

    pub async fn prepare(this: Ref<Self>, bank: Ref<Desk>) -> Result<()> {
        let accounts = bank.make(this.read(|it| it.count)).await?;
        this.update(|it| (0..).zip(&accounts).for_each(|(number, account)| it.accounts.insert(&number, account)));
        Ok(())
    }

    /// Resolves each promise to its account, and then withdraws from that.
    pub fn resolve_and_withdraw(&mut self) -> Result<()> {
        for (number, resolver) in self.openings.iter() {
            let account = self.accounts.get(&number).ok_or("no account")?;
            ensure!(resolver.fulfil(account), "too late");
            account.notify().withdraw()?;
        }
        Ok(())
    }

    pub async fn histories(this: Ref<Self>) -> Result<Vec<Vec<String>>> {
        let asked: Vec<_> = this.read(|it| it.accounts.iter().map(|(_, account)| account.heard()).collect());
        join_all(&asked).await.into_iter().collect()
    }
}

#[object]
pub struct Account {
    heard: Vec<String>,
}

#[methods]
impl Account {
    pub fn deposit(&mut self, _papers: Bytes) {
        self.heard.push("deposit".into());
    }

    pub fn withdraw(&mut self) {
        self.heard.push("withdraw".into());
    }

    pub fn heard(&self) -> Vec<String> {
        self.heard.clone()
    }
}
