//! A hook for the ledgers of its own kernel. It accepts an exchange whose terms its operator has agreed to, and puts
//! anything else to an outside system, through a `questions` vat.
//!
//! Each ledger sees only its own currency's legs. So none is answered until all the agreed legs have come from one attempt,
//! which commits whole or not at all.

use vatkeep_sdk::{address, caller, prelude::*};

use crate::{MAX_ID_BYTES, SLICE_ROWS, check_text, messages::Side};

vat!(Screen, Hook);

const GRANT: &str = "screen";
const ACCEPT: &str = "accept";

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
}

impl Vat for Screen {
    fn start(mut args: Args) -> Result<Ref<Self>> {
        let asker = args.take("asker")?;
        args.finish()?;
        let this = Ref::new(Self { asker, agreements: Map::new(), by_end: Map::new() });
        Ref::new(Hook { screen: this }).grant_as(GRANT);
        Ok(this)
    }
}

#[methods]
impl Screen {
    /// What a ledger's `screen` takes.
    pub fn address(&self) -> String {
        address()
    }

    /// Accepts the settlement `id` until a time, if its legs at screened accounts are just these. It cannot be taken back.
    pub fn agree(&mut self, id: String, legs: Vec<Agreed>, until: Time) -> Result<()> {
        check_text("an ID", &id, MAX_ID_BYTES)?;
        ensure!((1..=SLICE_ROWS).contains(&legs.len()), "agree to 1 to {SLICE_ROWS} legs");
        ensure!(until > now(), "give a time that has yet to come, in milliseconds since 1970");
        for (key, ()) in
            Vec::from_iter(self.by_end.iter().take_while(|(key, ())| key.0 <= now()).take(SLICE_ROWS))
        {
            self.by_end.remove(&key);
            self.agreements.remove(&key.1);
        }
        if let Some(earlier) = self.agreements.get(&id) {
            ensure!(
                (earlier.legs, earlier.until) == (legs, until),
                "other terms have been agreed for `{id}`"
            );
            return Ok(());
        }
        self.by_end.insert(&(until, id.clone()), &());
        self.agreements.insert(&id, &Agreement { legs, until, latest: None });
        Ok(())
    }

    /// `None` if nothing has been agreed.
    fn compare(&mut self, proposal: &Proposal) -> Option<Promise<()>> {
        self.agreements.update(&proposal.id, |Agreement { legs, until, latest }| {
            latest.take_if(|it| it.name != proposal.attempt);
            let Attempt { unseen, is_whole, .. } = latest.get_or_insert_with(|| Attempt {
                name: proposal.attempt.clone(),
                unseen: legs.clone(),
                is_whole: Promise::open_for(Duration::from_millis(proposal.timeout_ms)),
            });
            let is_agreed = proposal.legs.iter().all(|&Leg { account, amount }| {
                let leg = Agreed { currency: proposal.currency.clone(), account, amount };
                unseen.iter().position(|it| *it == leg).map(|place| unseen.swap_remove(place)).is_some()
            });
            if !is_agreed || *until <= now() {
                let why = if is_agreed {
                    "the agreement has run out"
                } else {
                    "these are not the terms that were agreed"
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

/// Where ledgers call.
#[object]
pub struct Hook {
    screen: Ref<Screen>,
}

#[methods]
impl Hook {
    pub async fn screen(this: Ref<Self>, proposal: Proposal) -> Result<Verdict> {
        let kernel = |address: String| address.split('/').next().map(str::to_owned);
        ensure!(
            caller().and_then(kernel) == kernel(address()),
            "it serves only the ledgers of its own kernel"
        );
        let screen = this.read(|hook| hook.screen);
        let verdict = match screen.update(|screen| screen.compare(&proposal)) {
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
