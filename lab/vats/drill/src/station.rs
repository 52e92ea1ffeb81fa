//! A ledger's side of every operation but the swap itself.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::Ledger;

use crate::{
    Notice, Origin, OriginCalls, PAGE_ROWS, THROWN,
    parts::{Account, AccountCalls, Step, Token},
};

/// How far past its release a hold's stated deadline is. No drill is down for that long.
const DEADLINE_MARGIN: Duration = Duration::from_secs(86_400);

pub type Roster = Vec<(Ref<Station>, Ref<Ledger>)>;

#[object]
pub struct Station {
    ledger: Ref<Ledger>,
    /// Only a kernel's first station has one. It is in a map so that other calls do not load it.
    roster: Map<u64, Roster>,
    /// What each churn under way has fetched.
    churns: Map<u64, Vec<Ref<Token>>>,
    /// What each handoff under way was given first.
    taken: Map<String, Ref<Account>>,
    notices: Map<u64, Notice>,
    heard: u64,
    follower: Option<Resolver<()>>,
    closed: bool,
}

fn tokens(churn: Option<u64>, numbers: std::ops::Range<u32>) -> impl Iterator<Item = Ref<Token>> {
    numbers.map(move |number| Ref::new(Token { churn, number }))
}

fn is_token(token: Ref<Token>, churn: Option<u64>, number: u32) -> bool {
    token.is_own() && token.read(|token| (token.churn, token.number)) == (churn, number)
}

#[methods]
impl Station {
    pub(crate) fn create(ledger: Ref<Ledger>) -> Ref<Self> {
        let (roster, churns, taken, notices) = (Map::new(), Map::new(), Map::new(), Map::new());
        Ref::new(Self { ledger, roster, churns, taken, notices, heard: 0, follower: None, closed: false })
    }

    pub fn set_roster(&mut self, roster: Roster) {
        self.roster.insert(&0, &roster);
    }

    /// Every station and ledger of this kernel.
    pub fn roster(&self) -> Roster {
        self.roster.get(&0).unwrap_or_default()
    }

    /// New objects, which only the caller keeps.
    pub fn lend(&self, count: u32) -> Vec<Ref<Token>> {
        tokens(None, 0..count).collect()
    }

    /// Fails unless these are every `every`th object of one [`Station::lend`].
    pub fn recognise(&self, sample: Vec<Ref<Token>>, every: usize) -> Result<()> {
        for (number, token) in (0..).step_by(every).zip(sample) {
            let same = is_token(token, None, number);
            ensure!(same, "identity: standing reference {number} is not the object that was lent");
        }
        Ok(())
    }

    /// New objects, which are kept until they are fetched again.
    pub fn fetch(&mut self, id: u64, count: u32, _payload: Bytes) -> Vec<Ref<Token>> {
        let fetched = tokens(Some(id), 0..count).collect();
        self.churns.insert(&id, &fetched);
        fetched
    }

    /// The same objects, and new ones up to `count`. From now on only the caller's kernel keeps them alive, so they
    /// are lost if its drop of the first ones is honoured after this.
    pub fn fetch_again(&mut self, id: u64, count: u32, _note: Bytes) -> Vec<Ref<Token>> {
        let mut fetched = self.churns.remove(&id).unwrap_or_default();
        fetched.extend(tokens(Some(id), fetched.len() as u32..count));
        fetched
    }

    /// Counts those that are the objects fetched under this ID, each in its place.
    pub fn compare(&self, id: u64, returned: Vec<Ref<Token>>, _note: Bytes) -> u64 {
        (0..).zip(returned).filter(|(number, token)| is_token(*token, Some(id), *number)).count() as u64
    }

    /// The first of a chain whose last answer is the ledger.
    pub fn step(&self, left: u32, _payload: Option<Bytes>) -> Ref {
        Step::towards(self.ledger, left)
    }

    /// Throws, after doing everything that must then be undone.
    pub fn throw(
        &self,
        id: String,
        account: u64,
        amount: i64,
        origin: Ref<Origin>,
        _payload: Option<Bytes>,
    ) -> Result<()> {
        self.ledger.update(|ledger| ledger.open_unlogged(u64::MAX / 2 + account, amount.abs()));
        origin.notify().leak(id, Ref::new(Token { churn: None, number: 0 }))?;
        bail!("{THROWN}")
    }

    /// Leaves its result open, with or without a stated deadline, and fulfils it at `release`.
    pub fn promise(
        &self,
        this: Ref<Self>,
        value: u64,
        release: Time,
        stated: bool,
        _payload: Option<Bytes>,
    ) -> Result<Promise<u64>> {
        let (promise, resolver) =
            if stated { Promise::open_until(release + DEADLINE_MARGIN) } else { Promise::open() };
        this.notify().fulfil_at(promise, resolver, value, release)?;
        Ok(promise)
    }

    pub async fn fulfil_at(
        _this: Ref<Self>,
        promise: Promise<u64>,
        resolver: Resolver<u64>,
        value: u64,
        release: Time,
    ) -> Result<()> {
        if timeout_at(release, promise).await.is_err() {
            resolver.fulfil(value);
        }
        Ok(())
    }

    pub fn account(&self, number: u64, _payload: Option<Bytes>) -> Ref<Account> {
        Ref::new(Account { number })
    }

    pub fn take(&mut self, id: String, account: Ref<Account>, _payload: Option<Bytes>) {
        self.taken.insert(&id, &account);
    }

    /// Compares the account with the one taken before, passes it to its owner, and compares what the owner sends.
    pub async fn take_again(
        this: Ref<Self>,
        id: String,
        account: Ref<Account>,
        number: u64,
        note: Option<Bytes>,
    ) -> Result<()> {
        let earlier = this.update(|station| station.taken.remove(&id)).ok_or("the first copy never came")?;
        ensure!(earlier == account, "identity: one account, handed over twice, is two");
        let (direct, its_number) = account.recognise(account, note).await?;
        ensure!(
            direct == account && its_number == number,
            "identity: the owner's account is not the one handed over"
        );
        Ok(())
    }

    pub fn hear(&mut self, notice: Notice, _payload: Bytes) {
        self.notices.insert(&self.heard, &notice);
        self.heard += 1;
        self.wake_follower();
    }

    /// A page of the notices heard, from this place in the list on.
    pub fn notices(&self, first: u64) -> Vec<Notice> {
        self.notices.iter_from(&first).take(PAGE_ROWS).map(|(_, notice)| notice).collect()
    }

    /// Like [`Station::notices`], but waits a while if there are none. `None` means that there will be no more.
    pub async fn follow(this: Ref<Self>, first: u64) -> Result<Option<Vec<Notice>>> {
        if this.read(|station| station.heard <= first && !station.closed) {
            let (news, resolver) = Promise::open();
            this.update(|station| station.follower = Some(resolver));
            let _ = news.await;
        }
        Ok(this
            .read(|station| Some(station.notices(first)).filter(|page| !page.is_empty() || !station.closed)))
    }

    /// Ends the following, and forgets some of what unfinished operations left. Returns whether that was all.
    pub fn close(&mut self) -> bool {
        self.closed = true;
        self.wake_follower();
        let churns: Vec<_> = self.churns.iter().take(16).map(|(id, _)| id).collect();
        let taken: Vec<_> = self.taken.iter().take(PAGE_ROWS).map(|(id, _)| id).collect();
        churns.iter().for_each(|id| drop(self.churns.remove(id)));
        for id in &taken {
            self.taken.remove(id);
        }
        churns.is_empty() && taken.is_empty()
    }

    fn wake_follower(&mut self) {
        if let Some(follower) = self.follower.take() {
            follower.fulfil(());
        }
    }
}
