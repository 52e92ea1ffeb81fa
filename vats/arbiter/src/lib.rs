//! A three-day escrow with an arbiter.
//!
//! A deal's verdict is one open promise, which the escrow waits on. The kernel settles a promise once, so rulings
//! cannot race each other or the deadline: whoever is too late is told so. A call succeeds only once the escrow has done
//! what it asks. The buyer's ledger sees to it that an account pays a deal once, whichever arbiter opens it.

mod revival;

use revival::{Deed, Reviver};
use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{
    Desk, DeskCalls, Leg, Outcome, Settlement, Status, deal_id, deal_name, earlier_deal_name,
    escrow::{CONDITIONS_GRANT, Evidence},
};

vat!(Arbiter, Buyer, Seller, Verdicts, Reviver);
export!(run);
vatkeep_sdk::routine! { payments: [open], reads: [deal, outcome] }

pub const TERM: Duration = Duration::from_secs(3 * 24 * 3600);

/// With their pauses, these take 20 s.
const MOST_LOOKS: u32 = 11;
/// Its pause is 82 s.
const SLOWEST_LOOK: u32 = 13;

const UNLISTED_ADVICE: &str = "The arbiter may lack deals that a version before 0.6 opened, and would pay them again, so it opens \
    none. Call `exclude` with their settlements' IDs, which are in the ledgers' statements and holds, or with `[]` if it has them all.";
const UNLISTED: Alarm = Alarm::new("unlisted_deals", UNLISTED_ADVICE);

#[object]
pub struct Arbiter {
    escrow: Ref<Desk>,
    deals: Map<String, Open>,
    #[serde(default, rename = "earlier")]
    earlier: Earlier,
    /// The settlement of each earlier deal that its operator has listed.
    #[map(name = "excluded")]
    excluded: Map<String, String>,
}

/// The deals that versions before 0.6 opened. No ledger can tell that their IDs are deals', so only an arbiter knows a repeat.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Default)]
enum Earlier {
    /// It has yet to ask its escrow whether there can have been any.
    Unasked,
    Known,
    /// One that is upgraded cannot tell that there were no other arbiters.
    #[default]
    MayBeLost,
}

#[record]
struct Open {
    deal: Deal,
    resolver: Resolver<()>,
    outcome: Promise<Status>,
    /// Tells its parties from those of an earlier try.
    #[serde(default)]
    attempt: u64,
    /// What `resolver` settles, unless a version before 0.6 opened it.
    #[serde(default, rename = "when")]
    when: Option<Promise<()>>,
    /// Its `open` failed, but the escrow may have it.
    #[serde(default, rename = "is_interrupted")]
    is_interrupted: bool,
    /// What its settlement's ID was made from.
    #[serde(default, rename = "secret")]
    secret: Option<Bytes>,
    /// Its legs' accounts and amounts, unless it was adopted, or opened before version 0.8.
    #[serde(default, rename = "amounts")]
    amounts: Option<Vec<(u64, i64)>>,
}

fn amounts(legs: &[Leg]) -> Vec<(u64, i64)> {
    legs.iter().map(|leg| (leg.account, leg.amount)).collect()
}

impl Open {
    /// Whether an `open` with these legs goes on with this one, under the same settlement and for the same parties.
    fn is_finished_by(&self, legs: &[Leg]) -> bool {
        self.is_interrupted && self.amounts.as_ref().is_none_or(|it| *it == amounts(legs))
    }

    /// Whether it begins another in this one's place, if the escrow does not have this one.
    fn may_give_way_to(&self, legs: &[Leg]) -> bool {
        if self.is_interrupted { !self.is_finished_by(legs) } else { self.is_refused() }
    }

    fn may_have_run(&self) -> bool {
        let did_not_run = |error: Error| error.effect() == Some(Effect::DidNotRun);
        !self.is_refused() && !self.outcome.settled().is_some_and(|it| it.is_err_and(did_not_run))
    }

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
    const DROPPED: &[&str] = &["Arbiter.v1.key", "Arbiter.v1.drawn", "Arbiter.v1.unkeyed"];

    fn start(mut args: Args) -> Result<Ref<Self>> {
        let escrow = args.take("escrow")?;
        args.finish()?;
        let this =
            Ref::new(Self { escrow, deals: Map::new(), earlier: Earlier::Unasked, excluded: Map::new() });
        Ref::new(Verdicts { arbiter: this }).grant_as(CONDITIONS_GRANT);
        Reviver::serve(this);
        Ok(this)
    }

    fn upgrade(this: Ref<Self>, args: Args) -> Result<()> {
        Alarm::new("keyless_arbiter", "").clear("arbiter");
        Ref::new(Verdicts { arbiter: this }).grant_as(CONDITIONS_GRANT);
        Reviver::serve(this);
        this.update(|arbiter| {
            if arbiter.earlier == Earlier::MayBeLost {
                arbiter.note_earlier_deals(true);
            }
        });
        args.finish()
    }
}

#[methods]
impl Arbiter {
    /// Answers once the escrow has the settlement. If it refuses, so does this, and nothing is left.
    pub async fn open(this: Ref<Self>, id: String, legs: Vec<Leg>) -> Result<Promise<Parties>> {
        let is_unasked = |arbiter: &Arbiter| arbiter.earlier == Earlier::Unasked;
        if this.read(is_unasked) {
            let question = this.read(|arbiter| arbiter.escrow.predates_keys());
            let Ok(may_be_lost) = question.await else { return Ok(question.cast()) };
            if this.read(is_unasked) {
                this.update(|arbiter| arbiter.note_earlier_deals(may_be_lost));
                // An error takes back its own crank.
                sleep(Duration::ZERO).await;
            }
        }
        if let Some(attempt) =
            this.read(|arbiter| Some(arbiter.deals.get(&id).filter(|it| it.may_give_way_to(&legs))?.attempt))
        {
            check_is_dropped(this, &id).await?;
            let is_same = this.read(|arbiter| arbiter.deals.get(&id).is_none_or(|it| it.attempt == attempt));
            ensure!(is_same, "there is already a deal `{id}`");
        }
        let (open, status) = this.update(|arbiter| arbiter.submit(&id, &legs))?;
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
        // Giving up would use up the ID.
        if taken.as_ref().is_err_and(Error::is_backpressure) && !is_refused() {
            sleep(Duration::from_secs(1)).await;
            let status = this.read(|arbiter| arbiter.escrow.status(&open.deal.settlement));
            tail!(Self::finish_opening(this, id, open, status));
        }
        if matches!(taken, Ok(Some(_))) && !is_refused() {
            let [buyers, sellers] = Deed::draw(this, &id, &open.deal, attempt).await;
            let buyer = Ref::with_deed(Buyer { arbiter: this, id: id.clone(), attempt }, &buyers);
            let seller = Ref::with_deed(Seller { arbiter: this, id: id.clone(), attempt }, &sellers);
            let (parties, resolver) = Promise::open();
            resolver.fulfil(Parties { buyer, seller, expires: open.deal.expires });
            return Ok(parties);
        }
        let may_be_taken = open.is_interrupted || taken.is_err() && open.may_have_run();
        if !may_be_taken {
            open.resolver.reject("the deal could not be opened");
        }
        this.update(|arbiter| match arbiter.find_attempt(&id, attempt) {
            Ok(_) if may_be_taken => _ = arbiter.deals.update(&id, |open| open.is_interrupted = true),
            Ok(_) => _ = arbiter.deals.remove(&id),
            Err(_) => {}
        });
        // Passing a rejected promise on keeps its code, so that backpressure is still backpressure.
        Ok(if taken.is_err() && !is_refused() { status.cast() } else { outcome.cast() })
    }

    /// Also asks for the settlement's status, which is answered after the escrow has taken or refused it.
    fn submit(&mut self, id: &str, legs: &[Leg]) -> Result<(Open, Promise<Option<Status>>)> {
        let secret = [random(), random()].map(u64::to_le_bytes).concat();
        let mut settlement = Settlement::new(deal_id(id, &secret), legs.to_vec());
        settlement.note = Some(secret.into());
        ensure!(self.earlier == Earlier::Known, "{UNLISTED_ADVICE}");
        if let Some(lost) = self.excluded.get(id) {
            bail!("there has been a deal `{id}`, whose settlement is `{lost}`");
        }
        let earlier = self.deals.get(id);
        if let Some(earlier) = &earlier {
            if !earlier.is_finished_by(legs) {
                ensure!(earlier.may_give_way_to(legs), "there is already a deal `{id}`");
                earlier.resolver.reject("the escrow refused the deal");
            }
            // An earlier version's ID may have been refused because it was paid.
            if earlier_deal_name(&earlier.deal.settlement).is_some() {
                settlement.id = earlier.deal.settlement.clone();
            }
        }
        settlement.check()?;
        let unfinished = earlier.filter(|it| it.is_finished_by(legs));
        let first_amounts = unfinished.as_ref().and_then(|it| it.amounts.clone());
        let ((verdict, resolver), deal, attempt, is_interrupted) = match unfinished {
            Some(Open { when: Some(when), resolver, deal, secret, attempt, .. }) => {
                (settlement.id, settlement.note) = (deal.settlement.clone(), secret);
                ((when, resolver), deal, attempt, true)
            }
            _ => {
                let deal = Deal { settlement: settlement.id.clone(), expires: now() + TERM, verdict: None };
                (Promise::open_for(TERM), deal, random(), false)
            }
        };
        (settlement.when, settlement.when_from) = (Some(verdict.cast()), Some(vatkeep_sdk::address()));
        let (outcome, status) = (self.escrow.settle(&settlement), self.escrow.status(&settlement.id));
        if let Some(Err(refusal)) = outcome.cast().settled().or(status.settled()) {
            return Err(refusal);
        }
        let open = Open {
            deal,
            resolver,
            outcome,
            attempt,
            when: Some(verdict),
            is_interrupted: false,
            secret: settlement.note,
            amounts: Some(amounts(legs)).filter(|_| !is_interrupted).or(first_amounts),
        };
        self.deals.insert(id, &open);
        Ok((Open { is_interrupted, ..open }, status))
    }

    /// Takes back a funded deal that a restore has lost. A repeat of its `open` gives more parties, and displaces none.
    fn adopt(&mut self, id: &str, Evidence { status, submitted, when_from, .. }: &Evidence) {
        let earlier = self.deals.get(id);
        if *when_from != Some(vatkeep_sdk::address())
            || earlier.as_ref().is_some_and(|it| !it.is_refused() || it.deal.settlement == status.id)
        {
            return;
        }
        self.take_back(id, status, submitted.map_or(now(), |at| at.min(now())) + TERM);
    }

    /// In place of any other deal with this ID, which the escrow must have refused.
    fn take_back(&mut self, id: &str, status: &Status, expires: Time) {
        let (when, resolver, expires) = match self.deals.get(id) {
            // The escrow may have asked for this one already.
            Some(Open { when: Some(when), resolver, deal, .. }) if deal.settlement == status.id => {
                (when, resolver, deal.expires)
            }
            earlier => {
                earlier.inspect(|it| _ = it.resolver.reject("the escrow refused the deal"));
                let (when, resolver) =
                    Promise::open_for(Duration::from_millis(expires.0.saturating_sub(now().0)));
                (when, resolver, expires)
            }
        };
        let (outcome, answer) = Promise::open();
        answer.fulfil(status.clone());
        let deal = Deal { settlement: status.id.clone(), expires, verdict: None };
        self.deals.insert(
            id,
            &Open {
                deal,
                resolver,
                outcome,
                attempt: random(),
                when: Some(when),
                is_interrupted: status.outcome == Outcome::Pending,
                secret: None,
                amounts: None,
            },
        );
    }

    fn note_earlier_deals(&mut self, may_be_lost: bool) {
        self.earlier = if may_be_lost { Earlier::MayBeLost } else { Earlier::Known };
        if may_be_lost { UNLISTED.raise("arbiter") } else { UNLISTED.clear("arbiter") }
    }

    /// Refuses the deals of these settlements from now on. Unless there are `more`, it is the operator's word that
    /// it lacks no other deal that a version before 0.6 opened.
    pub fn exclude(&mut self, settlements: Vec<String>, more: Option<bool>) -> Result<()> {
        for settlement in settlements {
            let id = earlier_deal_name(&settlement)
                .ok_or_else(|| format!("`{settlement}` is not the ID of a deal's settlement"))?;
            self.excluded.insert(id, &settlement);
        }
        self.note_earlier_deals(more == Some(true));
        Ok(())
    }

    /// Takes a new desk of the same escrow, since a restore of either's kernel breaks the old one.
    pub fn connect(&mut self, escrow: Ref<Desk>) {
        self.escrow = escrow;
    }

    /// A call that has waited finds its deal by this, since another may have taken its place.
    fn find_attempt(&self, id: &str, attempt: u64) -> Result<Open> {
        let open = self.find(id)?;
        ensure!(open.attempt == attempt, "the deal `{id}` was refused, and has been opened again");
        Ok(open)
    }

    pub async fn rule(this: Ref<Self>, id: String, ruling: Ruling, reason: String) -> Result<()> {
        let attempt = this.read(|arbiter| arbiter.find(&id).map(|open| open.attempt))?;
        carry_out(this, &id, attempt, ruling, "arbiter", &reason).await
    }

    pub fn deal(&self, id: String) -> Result<Deal> {
        Ok(self.find(&id)?.deal)
    }

    /// Answers once the money has moved.
    pub async fn outcome(this: Ref<Self>, id: String) -> Result<Promise<Status>> {
        let attempt = this.read(|arbiter| arbiter.find(&id).map(|open| open.attempt))?;
        tail!(Self::await_outcome(this, id, attempt, 0))
    }

    /// After a restore the escrow has no way left to answer, so it is asked ever less often, and again at the verdict.
    async fn await_outcome(this: Ref<Self>, id: String, attempt: u64, looks: u32) -> Result<Promise<Status>> {
        let asked = ask_again(this, &id, attempt).await?;
        let Open { outcome, when, .. } = this.read(|arbiter| arbiter.find_attempt(&id, attempt))?;
        let Some(asked) = asked else { return Ok(outcome) };
        if !asked.await.is_ok_and(|it| it.outcome == Outcome::Pending && it.in_doubt.is_empty()) {
            return Ok(asked);
        }
        let (pause, mut looks) = (Duration::from_millis(10 << looks), SLOWEST_LOOK.min(looks + 1));
        match when.filter(|it| it.settled().is_none()) {
            Some(when) if timeout(pause, when).await.is_ok() => looks = 0,
            Some(_) => {}
            None => sleep(pause).await,
        }
        tail!(Self::await_outcome(this, id, attempt, looks))
    }

    fn find(&self, id: &str) -> Result<Open> {
        self.deals.get(id).ok_or_else(|| format!("there is no deal `{id}`").into())
    }

    /// Returns the escrow's first answer, which is out of date if the deal `is_funded` all the same.
    fn decide(
        &mut self,
        id: &str,
        attempt: u64,
        ruling: Ruling,
        by: &str,
        reason: &str,
        is_funded: bool,
    ) -> Result<Promise<Status>> {
        let mut open = self.find_attempt(id, attempt)?;
        if let Some(earlier) = &open.deal.verdict {
            ensure!(earlier.ruling == ruling, "the {} has already decided otherwise", earlier.by);
            return Ok(open.outcome);
        }
        let in_time = match ruling {
            Ruling::Release => open.resolver.fulfil(()),
            Ruling::Refund => open.resolver.reject(format!("refunded by the {by}")),
        };
        let is_paid = open.outcome.settled().is_some_and(|it| check(Ruling::Release, it).is_ok());
        ensure!(in_time || is_paid, "the deal has expired");
        // A ruling that comes after the escrow has done otherwise is not recorded.
        open.outcome.settled().filter(|_| !is_funded).map_or(Ok(()), |outcome| check(ruling, outcome))?;
        open.deal.verdict = Some(Verdict { ruling, by: by.to_owned(), reason: reason.to_owned(), at: now() });
        self.deals.insert(id, &open);
        Ok(open.outcome)
    }
}

/// To open a deal again rejects its first verdict. That would refund a try which a restored escrow has yet to get back.
async fn check_is_dropped(arbiter: Ref<Arbiter>, id: &str) -> Result<()> {
    let (has_recovered, status) = arbiter.read(|arbiter| -> Result<_> {
        Ok((arbiter.escrow.has_recovered(), arbiter.escrow.status(arbiter.find(id)?.deal.settlement)))
    })?;
    match has_recovered.await {
        // An escrow of version 0.5 gets nothing back.
        Err(error) if error.code() == Some(Code::NoSuchMethod) => {}
        answer => {
            ensure!(answer?, "the escrow has yet to recover, and may get `{id}` back; repeat this later")
        }
    }
    ensure!(status.await?.is_none(), "there is already a deal `{id}`");
    Ok(())
}

/// The escrow's answer is not its last word if it left the settlement to its operator, or was lost on the way. Nor is a
/// refusal, since a restored escrow may drop a deal's first try and then get back its second.
async fn ask_again(arbiter: Ref<Arbiter>, id: &str, attempt: u64) -> Result<Option<Promise<Status>>> {
    let question = arbiter.read(|arbiter| -> Result<_> {
        let open = arbiter.find_attempt(id, attempt)?;
        let is_unknown = open
            .outcome
            .settled()
            .is_some_and(|it| it.is_err() || it.is_ok_and(|it| it.outcome == Outcome::Pending));
        Ok(is_unknown.then(|| (open.is_refused(), arbiter.escrow.status(open.deal.settlement))))
    })?;
    let Some((is_refused, question)) = question else { return Ok(None) };
    if is_refused && !matches!(question.await, Ok(Some(_))) {
        return Ok(None);
    }
    ensure!(
        question.await != Ok(None),
        "the escrow has no record of `{id}`, as after a restore; the ledgers' statements show whether it was paid"
    );
    Ok(Some(question.cast()))
}

async fn carry_out(
    arbiter: Ref<Arbiter>,
    id: &str,
    attempt: u64,
    ruling: Ruling,
    by: &str,
    reason: &str,
) -> Result<()> {
    if let Some(mut outcome) = ask_again(arbiter, id, attempt).await? {
        // The escrow gets the verdict again by itself, but has no way left to answer.
        if outcome.await.is_ok_and(|status| status.funded) {
            arbiter.update(|arbiter| arbiter.decide(id, attempt, ruling, by, reason, true))?;
            for nth in 0..MOST_LOOKS {
                sleep(Duration::from_millis(10 << nth)).await;
                outcome = ask_again(arbiter, id, attempt).await?.map_or_else(
                    || arbiter.read(|it| Ok::<_, Error>(it.find_attempt(id, attempt)?.outcome)),
                    Ok,
                )?;
                if !outcome.await.is_ok_and(|status| status.outcome == Outcome::Pending) {
                    break;
                }
            }
        }
        check(ruling, outcome.await)?;
        arbiter.update(|arbiter| {
            arbiter.find_attempt(id, attempt).map(|open| arbiter.deals.insert(id, &Open { outcome, ..open }))
        })?;
    }
    check(ruling, arbiter.update(|arbiter| arbiter.decide(id, attempt, ruling, by, reason, false))?.await)
}

fn check(ruling: Ruling, answer: Result<Status>) -> Result<()> {
    let status = answer.map_err(|error| {
        // Any client that knew the ID of a refused deal of version 0.6 could use it.
        let parts = Vec::from_iter(error.message().split('`').map(|part| deal_name(part).unwrap_or(part)));
        format!("the escrow gave no outcome: {}", parts.join("`"))
    })?;
    let problem = match (ruling, status.outcome) {
        (Ruling::Release, Outcome::Committed) | (Ruling::Refund, Outcome::Refunded) => return Ok(()),
        (_, Outcome::Pending) => {
            "the settlement is in doubt, until the escrow has recovered or its operator resolves it"
                .to_owned()
        }
        (_, Outcome::Committed) => "the escrow has paid the seller".to_owned(),
        (_, Outcome::Refunded) => {
            format!("the escrow has refunded it: {}", status.reason.as_deref().unwrap_or(""))
        }
    };
    Err(Error::new(problem).with_data(&status))
}

/// Where an escrow gets a deal's verdict again, once a lost disk has broken that promise. Any member's vat can call it, but
/// needs the settlement's ID, and gets no power.
#[object(name = "Verdicts")]
pub struct Verdicts {
    arbiter: Ref<Arbiter>,
}

#[methods]
impl Verdicts {
    pub async fn when(this: Ref<Self>, settlement: String) -> Result<(Promise<()>,)> {
        const UNKNOWN: &str = "there is no such deal";
        let (arbiter, id) = (this.read(|it| it.arbiter), deal_name(&settlement).ok_or(UNKNOWN)?);
        let find =
            || arbiter.read(|it| it.deals.get(id).filter(|open| open.deal.settlement == settlement)?.when);
        // Any client can name an arbiter as a deal's `when_from`. One that has lost nothing knows all its own.
        if find().is_none() && vatkeep_sdk::kernel_may_have_lost_state() {
            let evidence = arbiter.read(|it| it.escrow.evidence(&settlement, None)).await?;
            let funded = evidence.filter(|it| it.status.funded).ok_or(UNKNOWN)?;
            arbiter.update(|it| it.adopt(id, &funded));
        }
        Ok((find().ok_or(UNKNOWN)?,))
    }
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
        carry_out(arbiter, &id, attempt, Ruling::Release, "buyer", "").await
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
        carry_out(arbiter, &id, attempt, Ruling::Refund, "seller", "").await
    }

    pub fn status(&self) -> Result<Promise<Option<Status>>> {
        self.arbiter.read(|arbiter| {
            Ok(arbiter.escrow.status(arbiter.find_attempt(&self.id, self.attempt)?.deal.settlement))
        })
    }
}
