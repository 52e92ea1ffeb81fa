//! A three-day escrow with an arbiter.
//!
//! A deal's verdict is one open promise, which the escrow waits on. The kernel settles a promise once, so rulings
//! cannot race each other or the deadline: whoever is too late is told so. A call succeeds only once the escrow has done
//! what it asks.

use siphasher::sip::SipHasher13;
use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{Desk, DeskCalls, Leg, Outcome, Settlement, Status};

vat!(Arbiter, Buyer, Seller);
export!(run);

pub const TERM: Duration = Duration::from_secs(3 * 24 * 3600);
/// Longer than the escrow takes to refuse an ID that it has settled.
const PATIENCE: Duration = Duration::from_secs(5);

const NO_KEY_ADVICE: &str = "The arbiter's kernel or escrow may have had an earlier one, so it opens no deal. If it takes that \
    one's place, call `replace` with that one's key; if that was of version 0.4, and had none, `exclude` its \
    deals and then call `never_restored`. If it takes no other's place, call `never_restored`.";
const NO_KEY: Alarm = Alarm::new("keyless_arbiter", NO_KEY_ADVICE);

const UNLISTED_ADVICE: &str = "The arbiter may have lost deals that version 0.4 opened, and would pay them again, so it opens none. \
    Call `exclude` with their settlements' IDs, which are in the ledgers' statements and holds.";
const UNLISTED: Alarm = Alarm::new("unlisted_deals", UNLISTED_ADVICE);

/// Begins the key of an arbiter some of whose settlements' IDs were not made with it.
const MIXED: &str = "0.4-";

#[object]
pub struct Arbiter {
    escrow: Ref<Desk>,
    deals: Map<String, Open>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    key: Option<Key>,
    /// Its own key, drawn at its start so that every backup has it. One that 0.4 deployed has its fingerprint instead.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "drawn")]
    drawn: Option<u64>,
    #[serde(default, rename = "unkeyed")]
    unkeyed: Unkeyed,
    /// The settlement of each lost deal that its operator has listed.
    #[map(name = "excluded")]
    excluded: Map<String, String>,
}

/// The deals that version 0.4 opened. Their settlements' IDs are random, so only the arbiter knows a repeat.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Default)]
enum Unkeyed {
    /// It has yet to be upgraded.
    #[default]
    Unseen,
    Known,
    MayBeLost,
    Never,
}

/// What its settlements' IDs are made with. Until an operator says, that is its own key.
#[record]
#[derive(Clone, Copy, PartialEq, Eq)]
enum Key {
    Awaited,
    Inherited(u64),
    Own,
}

#[record]
struct Open {
    deal: Deal,
    resolver: Resolver<()>,
    outcome: Promise<Status>,
    /// Tells its parties from those of an earlier try.
    #[serde(default)]
    attempt: u64,
}

impl Open {
    /// The escrow may do that after `open` has answered, as when a ledger turns out to be closed.
    fn is_refused(&self) -> bool {
        matches!(self.outcome.settled(), Some(Err(error)) if error.code() == Some(Code::Threw) || error.is_backpressure())
    }
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Deal {
    /// Its ID at the escrow.
    pub settlement: String,
    pub expires: Time,
    pub verdict: Option<Verdict>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Verdict {
    pub ruling: Ruling,
    pub by: String,
    pub reason: String,
    pub at: Time,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// To the seller.
    Release,
    /// To the buyer.
    Refund,
}

/// Each party can only give way to the other.
#[record]
pub struct Parties {
    pub buyer: Ref<Buyer>,
    pub seller: Ref<Seller>,
    pub expires: Time,
}

impl Vat for Arbiter {
    const TYPES_UNCHANGED_SINCE_SDK_3: bool = true;
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;

    fn start(mut args: Args) -> Result<Ref<Self>> {
        let escrow = args.take("escrow")?;
        args.finish()?;
        let mut arbiter = Self {
            escrow,
            deals: Map::new(),
            key: None,
            drawn: Some(random()),
            unkeyed: Unkeyed::Never,
            excluded: Map::new(),
        };
        if vatkeep_sdk::kernel_may_have_lost_state() {
            arbiter.await_key();
        }
        Ok(Ref::new(arbiter))
    }

    fn upgrade(this: Ref<Self>, args: Args) -> Result<()> {
        this.update(|arbiter| match arbiter.unkeyed {
            Unkeyed::Unseen if vatkeep_sdk::kernel_may_have_lost_state() => arbiter.await_lost_deals(),
            Unkeyed::Unseen => arbiter.unkeyed = Unkeyed::Known,
            _ => {}
        });
        args.finish()
    }
}

#[methods]
impl Arbiter {
    /// Answers once the escrow has the settlement. If it refuses, so does this, and nothing is left.
    pub async fn open(this: Ref<Self>, id: String, legs: Vec<Leg>) -> Result<Promise<Parties>> {
        // A kernel with a new ID knows of no loss, but the escrow knows whether there can have been deals.
        if this.read(Arbiter::may_be_an_heir) {
            let question = this.read(|arbiter| arbiter.escrow.may_have_had_conditions());
            match question.await {
                Ok(false) => {}
                Err(error) if error.code() != Some(Code::NoSuchMethod) => return Ok(question.cast()),
                _ if this.read(Arbiter::may_be_an_heir) => {
                    this.update(Arbiter::await_key);
                    // An error takes back its own crank.
                    sleep(Duration::ZERO).await;
                }
                _ => {}
            }
        }
        let (open, status) = this.update(|arbiter| arbiter.submit(this, &id, &legs))?;
        tail!(Self::finish_opening(this, id, open, status))
    }

    async fn finish_opening(
        this: Ref<Self>,
        id: String,
        open: Open,
        status: Promise<Option<Status>>,
    ) -> Result<Promise<Parties>> {
        let Open { attempt, outcome, .. } = open;
        let taken = status.await;
        let is_refused = || matches!(outcome.settled(), Some(Err(_)));
        match &taken {
            // It may be the status of a try that a restore has lost.
            Ok(Some(status)) if status.outcome != Outcome::Pending => _ = timeout(PATIENCE, outcome).await,
            // Giving up would use up the ID.
            Err(error) if error.is_backpressure() && !is_refused() => {
                sleep(Duration::from_secs(1)).await;
                let status = this.read(|arbiter| arbiter.escrow.status(&open.deal.settlement));
                tail!(Self::finish_opening(this, id, open, status));
            }
            _ => {}
        }
        if matches!(taken, Ok(Some(_))) && !is_refused() {
            let buyer = Ref::new(Buyer { arbiter: this, id: id.clone(), attempt });
            let seller = Ref::new(Seller { arbiter: this, id, attempt });
            let (parties, resolver) = Promise::open();
            resolver.fulfil(Parties { buyer, seller, expires: open.deal.expires });
            return Ok(parties);
        }
        open.resolver.reject("the deal could not be opened");
        this.update(|arbiter| {
            if arbiter.check_party(&id, attempt).is_ok() {
                arbiter.deals.remove(&id);
            }
        });
        // Passing a rejected promise on keeps its code, so that backpressure is still backpressure.
        Ok(if taken.is_err() && !is_refused() { status.cast() } else { outcome.cast() })
    }

    /// Also asks for the settlement's status, which is answered after the escrow has taken or refused it.
    fn submit(&mut self, this: Ref<Self>, id: &str, legs: &[Leg]) -> Result<(Open, Promise<Option<Status>>)> {
        // The escrow's other clients cannot guess this ID. It is the same after a restore, so a repeat pays nothing.
        let suffix = SipHasher13::new_with_keys(self.key_bits(this)?, 0).hash(id.as_bytes());
        let mut settlement = Settlement::new(format!("{id}-{suffix:016x}"), legs.to_vec());
        ensure!(self.unkeyed != Unkeyed::MayBeLost, "{UNLISTED_ADVICE}");
        if let Some(lost) = self.excluded.get(id) {
            bail!("there has been a deal `{id}`, whose settlement is `{lost}`");
        }
        if let Some(earlier) = self.deals.get(id) {
            ensure!(earlier.is_refused(), "there is already a deal `{id}`");
            earlier.resolver.reject("the escrow refused the deal");
            settlement.id = earlier.deal.settlement;
        }
        settlement.check()?;
        let expires = now() + TERM;
        let (verdict, resolver) = Promise::open_for(TERM);
        settlement.when = Some(verdict.cast());
        let (outcome, status) = (self.escrow.settle(&settlement), self.escrow.status(&settlement.id));
        if let Some(Err(refusal)) = outcome.cast().settled().or(status.settled()) {
            return Err(refusal);
        }
        let deal = Deal { settlement: settlement.id, expires, verdict: None };
        let open = Open { deal, resolver, outcome, attempt: random() };
        self.deals.insert(id, &open);
        Ok((open, status))
    }

    fn may_be_an_heir(&self) -> bool {
        self.key.is_none() && self.deals.iter().next().is_none()
    }

    fn await_key(&mut self) {
        self.key = Some(Key::Awaited);
        NO_KEY.raise("arbiter");
    }

    fn await_lost_deals(&mut self) {
        self.unkeyed = Unkeyed::MayBeLost;
        UNLISTED.raise("arbiter");
    }

    fn key_bits(&self, this: Ref<Self>) -> Result<u64> {
        match self.key {
            None | Some(Key::Own) => Ok(self.drawn.unwrap_or_else(|| this.fingerprint())),
            Some(Key::Inherited(key)) => Ok(key),
            Some(Key::Awaited) => bail!("{NO_KEY_ADVICE}"),
        }
    }

    /// The secret that an arbiter needs to take this one's place.
    pub fn key(&self, this: Ref<Self>) -> Result<String> {
        let prefix = if self.unkeyed == Unkeyed::Never { "" } else { MIXED };
        Ok(format!("{prefix}{:016x}", self.key_bits(this)?))
    }

    /// Gives an arbiter that has no deal the key of the lost one whose place it takes.
    pub fn replace(&mut self, key: String) -> Result<()> {
        let digits = key.strip_prefix(MIXED);
        let bits = parse_bits(digits.unwrap_or(&key)).ok_or("that is no arbiter's key")?;
        let key = Some(Key::Inherited(bits));
        if self.key == key {
            return Ok(());
        }
        let is_unused = matches!(self.key, None | Some(Key::Awaited)) && self.deals.iter().next().is_none();
        ensure!(is_unused, "this arbiter has another key; deploy a new one");
        if digits.is_some() {
            self.await_lost_deals();
        }
        self.key = key;
        NO_KEY.clear("arbiter");
        Ok(())
    }

    /// The operator's word that this arbiter replaces no other.
    pub fn never_restored(&mut self) {
        if !matches!(self.key, Some(Key::Inherited(_))) {
            self.key = Some(Key::Own);
        }
        NO_KEY.clear("arbiter");
    }

    /// Refuses the deals of these settlements from now on. Unless there are `more`, it is the operator's word that
    /// no other deal of version 0.4 has been lost.
    pub fn exclude(&mut self, settlements: Vec<String>, more: Option<bool>) -> Result<()> {
        for settlement in settlements {
            let deal = settlement.rsplit_once('-').filter(|(_, suffix)| parse_bits(suffix).is_some());
            let (id, _) =
                deal.ok_or_else(|| format!("`{settlement}` is not the ID of a deal's settlement"))?;
            self.excluded.insert(id, &settlement);
        }
        if more == Some(true) {
            self.await_lost_deals();
        } else {
            self.unkeyed = Unkeyed::Known;
            UNLISTED.clear("arbiter");
        }
        Ok(())
    }

    /// Takes a new desk of the same escrow, since a restore of either's kernel breaks the old one.
    pub fn connect(&mut self, escrow: Ref<Desk>) {
        self.escrow = escrow;
    }

    fn check_party(&self, id: &str, attempt: u64) -> Result<()> {
        ensure!(self.find(id)?.attempt == attempt, "the deal `{id}` was refused, and has been opened again");
        Ok(())
    }

    pub async fn rule(this: Ref<Self>, id: String, ruling: Ruling, reason: String) -> Result<()> {
        carry_out(this, &id, ruling, "arbiter", &reason).await
    }

    pub fn deal(&self, id: String) -> Result<Deal> {
        Ok(self.find(&id)?.deal)
    }

    /// Answers once the money has moved.
    pub async fn outcome(this: Ref<Self>, id: String) -> Result<Promise<Status>> {
        let asked = ask_again(this, &id).await?;
        asked.map_or_else(|| this.read(|arbiter| Ok(arbiter.find(&id)?.outcome)), Ok)
    }

    fn find(&self, id: &str) -> Result<Open> {
        self.deals.get(id).ok_or_else(|| format!("there is no deal `{id}`").into())
    }

    /// Returns the escrow's answer.
    fn decide(&mut self, id: &str, ruling: Ruling, by: &str, reason: &str) -> Result<Promise<Status>> {
        let mut open = self.find(id)?;
        if let Some(earlier) = &open.deal.verdict {
            ensure!(earlier.ruling == ruling, "the {} has already decided otherwise", earlier.by);
            return Ok(open.outcome);
        }
        let in_time = match ruling {
            Ruling::Release => open.resolver.fulfil(()),
            Ruling::Refund => open.resolver.reject(format!("refunded by the {by}")),
        };
        ensure!(in_time, "the deal has expired");
        // A ruling that comes after the escrow has done otherwise is not recorded.
        open.outcome.settled().map_or(Ok(()), |outcome| check(ruling, outcome))?;
        open.deal.verdict = Some(Verdict { ruling, by: by.to_owned(), reason: reason.to_owned(), at: now() });
        self.deals.insert(id, &open);
        Ok(open.outcome)
    }
}

fn parse_bits(digits: &str) -> Option<u64> {
    u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16)
}

/// The escrow's answer is not its last word if it left the settlement to its operator, or was lost on the way.
async fn ask_again(arbiter: Ref<Arbiter>, id: &str) -> Result<Option<Promise<Status>>> {
    let question = arbiter.read(|arbiter| -> Result<_> {
        let open = arbiter.find(id)?;
        let is_unknown = match open.outcome.settled() {
            None => false,
            Some(Ok(status)) => status.outcome == Outcome::Pending,
            Some(Err(_)) => !open.is_refused(),
        };
        Ok(is_unknown.then(|| arbiter.escrow.status(open.deal.settlement)))
    })?;
    let Some(question) = question else { return Ok(None) };
    ensure!(
        question.await != Ok(None),
        "the escrow has no record of `{id}`, as after a restore; the ledgers' statements show whether it was paid"
    );
    Ok(Some(question.cast()))
}

async fn carry_out(arbiter: Ref<Arbiter>, id: &str, ruling: Ruling, by: &str, reason: &str) -> Result<()> {
    if let Some(outcome) = ask_again(arbiter, id).await? {
        check(ruling, outcome.await)?;
        arbiter.update(|arbiter| _ = arbiter.deals.update(id, |open| open.outcome = outcome));
    }
    check(ruling, arbiter.update(|arbiter| arbiter.decide(id, ruling, by, reason))?.await)
}

fn check(ruling: Ruling, answer: Result<Status>) -> Result<()> {
    let status = answer.map_err(|error| format!("the escrow gave no outcome: {error}"))?;
    let problem = match (ruling, status.outcome) {
        (Ruling::Release, Outcome::Committed) | (Ruling::Refund, Outcome::Refunded) => return Ok(()),
        (_, Outcome::Pending) => {
            "the settlement is in doubt, until the escrow's operator resolves it".to_owned()
        }
        (_, Outcome::Committed) => "the escrow has paid the seller".to_owned(),
        (_, Outcome::Refunded) => {
            format!("the escrow has refunded it: {}", status.reason.as_deref().unwrap_or(""))
        }
    };
    Err(Error::new(problem).with_data(&status))
}

#[object]
pub struct Buyer {
    arbiter: Ref<Arbiter>,
    id: String,
    #[serde(default)]
    attempt: u64,
}

#[methods]
impl Buyer {
    pub async fn release(this: Ref<Self>) -> Result<()> {
        let (arbiter, id, attempt) = this.read(|buyer| (buyer.arbiter, buyer.id.clone(), buyer.attempt));
        arbiter.read(|arbiter| arbiter.check_party(&id, attempt))?;
        carry_out(arbiter, &id, Ruling::Release, "buyer", "").await
    }
}

#[object]
pub struct Seller {
    arbiter: Ref<Arbiter>,
    id: String,
    #[serde(default)]
    attempt: u64,
}

#[methods]
impl Seller {
    pub async fn refund(this: Ref<Self>) -> Result<()> {
        let (arbiter, id, attempt) = this.read(|seller| (seller.arbiter, seller.id.clone(), seller.attempt));
        arbiter.read(|arbiter| arbiter.check_party(&id, attempt))?;
        carry_out(arbiter, &id, Ruling::Refund, "seller", "").await
    }

    pub fn status(&self) -> Result<Promise<Option<Status>>> {
        self.arbiter.read(|arbiter| arbiter.check_party(&self.id, self.attempt))?;
        self.arbiter.read(|arbiter| Ok(arbiter.escrow.status(arbiter.find(&self.id)?.deal.settlement)))
    }
}
