//! A hook for the ledgers of its own kernel. It accepts an exchange whose terms its operator has agreed to, and puts
//! anything else to an outside system, through a `questions` vat.
//!
//! Each ledger sees only its own currency's legs. So none is answered until all the agreed legs have come from one attempt,
//! which commits whole or not at all. Each of those ledgers keeps the agreement in its log, and gives it back with the proposal.

use std::collections::BTreeSet;

use vatkeep_sdk::{address, caller, granted, prelude::*};

use crate::{MAX_ID_BYTES, PATIENCE, SLICE_ROWS, answer, check_address, check_text, messages::Side};

vat!(Screen, Hook);

const GRANT: &str = "screen";
const USERS_GRANT: &str = "screen-users";
const LEDGERS_GRANT: &str = "ledger";
const ACCEPT: &str = "accept";

type Ranges = Vec<(u64, u64)>;

/// As the ledger has it.
#[record]
pub struct Proposal {
    id: String,
    attempt: String,
    currency: Option<String>,
    legs: Vec<Leg>,
    leg_count: u32,
    payer: Option<Side>,
    payee: Option<Side>,
    reference: Option<String>,
    timeout_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    memo: Option<(String, Time)>,
}

#[record]
struct Leg {
    account: u64,
    amount: i64,
}

#[record]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Accept,
    Decline(String),
}

#[record]
struct Asked {
    answer: Promise<String>,
}

/// A leg at a screened account.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(deny_unknown_fields)]
pub struct Agreed {
    /// Its address. It is needed if the hook screens this account at several ledgers of the currency.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "ledger")]
    pub ledger: Option<String>,
    #[serde(default)]
    pub currency: Option<String>,
    pub account: u64,
    pub amount: i64,
}

#[record]
struct Agreement {
    legs: Vec<Agreed>,
    until: Time,
    latest: Option<Attempt>,
    /// Earlier attempts that still wait for legs.
    #[serde(default, rename = "others")]
    others: Vec<Attempt>,
}

#[record]
struct Attempt {
    name: String,
    unseen: Vec<Agreed>,
    is_whole: (Promise<()>, Resolver<()>),
}

/// The root, for the bank's operator.
#[object]
pub struct Screen {
    asker: Option<Ref>,
    agreements: Map<String, Agreement>,
    by_end: Map<(Time, String), ()>,
    /// By address, the currency of each ledger that has used it, and the ranges of accounts that it has had screened.
    #[map(name = "ledgers")]
    ledgers: Map<String, (Option<String>, Ranges)>,
}

impl Vat for Screen {
    /// A call of version 0.6 reads no agreement after its first wait.
    const DESPITE_OPEN_CALLS: &[&str] = &["Screen.maps.agreements"];

    fn start(mut args: Args) -> Result<Ref<Self>> {
        let asker = args.take("asker")?;
        args.finish()?;
        let this = Ref::new(Self { asker, agreements: Map::new(), by_end: Map::new(), ledgers: Map::new() });
        Ref::new(Hook { screen: this }).grant_as(GRANT);
        Ref::new(Hook { screen: this }).grant_as(USERS_GRANT);
        Ok(this)
    }

    fn upgrade(this: Ref<Self>, args: Args) -> Result<()> {
        Ref::new(Hook { screen: this }).grant_as(USERS_GRANT);
        args.finish()
    }
}

#[methods]
impl Screen {
    /// What a ledger's `screen` takes.
    pub fn address(&self) -> String {
        address()
    }

    /// Accepts the settlement `id` until a time, if its legs at screened accounts are just these. It cannot be taken back.
    pub async fn agree(this: Ref<Self>, id: String, legs: Vec<Agreed>, until: Time) -> Result<()> {
        ensure!((1..=SLICE_ROWS).contains(&legs.len()), "agree to 1 to {SLICE_ROWS} legs");
        // Another ledger may be screened later, and a screen that takes this one's place knows none.
        let legs = this.read(|screen| screen.place(&legs));
        let check = || this.read(|screen| screen.check_agreement(&id, &legs, until));
        let ledgers = check()?;
        let text = serde_json::to_string(&legs).map_err(|error| error.to_string())?;
        // Any one ledger's memo puts it in force, so none is kept until all would be.
        send_memo(ledgers, "check_memo", (&id, &text, until)).await?;
        let ledgers = check()?;
        this.update(|screen| screen.keep_agreement(&id, &legs, until));
        send_memo(ledgers, "keep_memo", (&id, &text, until)).await.map_err(|error| {
            crate::for_now(
                "unavailable",
                format_args!("it is in force, but a restore could undo it ({})", error.message()),
            )
        })
    }

    /// Returns the ledgers of its legs.
    fn check_agreement(&self, id: &str, legs: &[Agreed], until: Time) -> Result<BTreeSet<String>> {
        check_text("an ID", id, MAX_ID_BYTES)?;
        ensure!(until > now(), "give a time that has yet to come, in milliseconds since 1970");
        if let Some(leg) = legs.iter().find(|leg| leg.ledger.is_none()) {
            ensure!(
                self.ledgers_of(leg).next().is_some(),
                "no ledger is known to screen one of these legs here; call its `screen`, or give the leg's `ledger`"
            );
            bail!("account {} is screened at several ledgers; give the leg's `ledger`", leg.account);
        }
        legs.iter().filter_map(|leg| leg.ledger.as_deref()).try_for_each(check_address)?;
        let earlier = self.agreements.get(id).filter(|it| it.until > now());
        ensure!(
            earlier.is_none_or(|it| self.place(&it.legs) == legs && it.until == until),
            "{}",
            other_terms(id)
        );
        Ok(legs.iter().filter_map(|leg| leg.ledger.clone()).collect())
    }

    fn keep_agreement(&mut self, id: &str, legs: &[Agreed], until: Time) {
        for (key, ()) in
            Vec::from_iter(self.by_end.iter().take_while(|(key, ())| key.0 <= now()).take(SLICE_ROWS))
        {
            self.by_end.remove(&key);
            self.agreements.remove(&key.1);
        }
        if let Some(earlier) = self.agreements.get(id) {
            if earlier.until > now() {
                // Version 0.7 kept a leg's ledger only in the memo.
                if earlier.until == until && are_placed(&earlier.legs, legs) {
                    self.agreements.insert(id, &Agreement { legs: legs.to_vec(), ..earlier });
                }
                return;
            }
            self.by_end.remove(&(earlier.until, id.to_owned()));
        }
        self.by_end.insert(&(until, id.to_owned()), &());
        self.agreements
            .insert(id, &Agreement { legs: legs.to_vec(), until, latest: None, others: Vec::new() });
    }

    /// The ledgers that a leg with no `ledger` could mean.
    fn ledgers_of(&self, leg: &Agreed) -> impl Iterator<Item = String> {
        self.ledgers.iter().filter_map(|(address, (currency, accounts))| {
            let has_account = accounts.iter().any(|&(first, last)| (first..=last).contains(&leg.account));
            (currency == leg.currency && has_account).then_some(address)
        })
    }

    /// Gives its `ledger` to each leg that can mean only one.
    fn place(&self, legs: &[Agreed]) -> Vec<Agreed> {
        let only = |leg| Vec::from_iter(self.ledgers_of(leg)).try_into().ok().map(|[it]: [String; 1]| it);
        legs.iter()
            .map(|leg| Agreed { ledger: leg.ledger.clone().or_else(|| only(leg)), ..leg.clone() })
            .collect()
    }

    /// `None` if nothing has been agreed for these accounts.
    fn compare(&mut self, ledger: &str, proposal: &Proposal) -> Option<Promise<()>> {
        let legs = self.place(&self.agreements.get(&proposal.id)?.legs);
        let is_proposed = |it: &Agreed| {
            it.currency == proposal.currency && proposal.legs.iter().any(|leg| leg.account == it.account)
        };
        if !legs.iter().any(is_proposed) {
            return None;
        }
        self.agreements.update(&proposal.id, |Agreement { until, latest, others, .. }| {
            others.extend(latest.take());
            let known = others.extract_if(.., |it| it.name == proposal.attempt).next();
            others.retain(|it| it.is_whole.0.settled().is_none());
            let Attempt { unseen, is_whole, .. } = latest.insert(known.unwrap_or_else(|| Attempt {
                name: proposal.attempt.clone(),
                unseen: legs.clone(),
                is_whole: Promise::open_for(Duration::from_millis(proposal.timeout_ms)),
            }));
            let is_agreed = proposal.legs.iter().all(|&Leg { account, amount }| {
                let (ledger, currency) = (Some(ledger.to_owned()), proposal.currency.clone());
                let leg = Agreed { ledger, currency, account, amount };
                unseen.iter().position(|it| *it == leg).map(|place| unseen.swap_remove(place)).is_some()
            });
            if !is_agreed || *until <= now() {
                let why = match () {
                    () if is_agreed => "the agreement has run out",
                    () if legs.iter().all(|it| it.ledger.is_some()) => {
                        "these are not the terms that were agreed"
                    }
                    () => "the agreement must give each leg's `ledger`",
                };
                is_whole.1.reject(why);
                return Promise::rejected(why);
            }
            if unseen.is_empty() {
                is_whole.1.fulfil(());
            }
            is_whole.0
        })
    }
}

/// Whether the `later` legs differ only in giving ledgers that the others leave out.
fn are_placed(legs: &[Agreed], later: &[Agreed]) -> bool {
    let is_same = |(leg, later): (&Agreed, &Agreed)| {
        *later == Agreed { ledger: leg.ledger.clone().or(later.ledger.clone()), ..leg.clone() }
    };
    legs != later && legs.len() == later.len() && legs.iter().zip(later).all(is_same)
}

async fn send_memo(ledgers: BTreeSet<String>, method: &str, memo: (&str, &str, Time)) -> Result<()> {
    for ledger in ledgers {
        let door = granted::<Any>(&ledger, LEDGERS_GRANT).with_expiry(PATIENCE);
        let is_kept: bool = answer(&ledger, PATIENCE, door.call(method, memo)).await?;
        ensure!(is_kept, "{}", other_terms(memo.0));
    }
    Ok(())
}

fn other_terms(id: &str) -> String {
    format!("other terms have been agreed for `{id}`")
}

/// Where ledgers call.
#[object]
pub struct Hook {
    screen: Ref<Screen>,
}

fn calling_ledger() -> Result<String> {
    let is_beside = |it: &String| it.split('/').next() == address().split('/').next();
    caller().filter(is_beside).ok_or_else(|| "it serves only the ledgers of its own kernel".into())
}

#[methods]
impl Hook {
    /// Nothing is ever taken out, since an agreement would then come to mean another ledger.
    pub fn add_ledger(&self, currency: Option<String>, accounts: Ranges) -> Result<()> {
        let ledger = calling_ledger()?;
        self.screen.update(|screen| {
            let mut all = screen.ledgers.get(&ledger).unwrap_or_default().1;
            all.extend(&accounts);
            all.sort_unstable();
            all.dedup();
            screen.ledgers.insert(&ledger, &(currency.clone(), all));
        });
        Ok(())
    }

    pub async fn screen(this: Ref<Self>, mut proposal: Proposal) -> Result<Verdict> {
        let ledger = calling_ledger()?;
        let screen = this.read(|hook| hook.screen);
        if let Some((text, until)) = proposal.memo.take() {
            let legs: Vec<Agreed> = serde_json::from_str(&text).map_err(|error| error.to_string())?;
            screen.update(|screen| screen.keep_agreement(&proposal.id, &legs, until));
        }
        let verdict = match screen.update(|screen| screen.compare(&ledger, &proposal)) {
            Some(is_whole) => is_whole.await,
            None => ask(screen, &proposal).await,
        };
        Ok(verdict.map_or_else(|error| Verdict::Decline(error.message().to_owned()), |()| Verdict::Accept))
    }
}

async fn ask(screen: Ref<Screen>, proposal: &Proposal) -> Result<()> {
    let asker = screen.read(|screen| screen.asker).ok_or("no terms have been agreed for it")?;
    let text = serde_json::to_string(proposal).map_err(|error| error.to_string())?;
    let answer = asker.call::<Asked>("ask", (text, proposal.timeout_ms)).await?.answer.await?;
    ensure!(answer.trim() == ACCEPT, "{answer}");
    Ok(())
}
