//! Asking the bank's own vat, its *hook*, whether to take a settlement.
//!
//! The ledger holds the share in its turn, as recovery needs, but does not vote. The escrow then asks for the vote in a call of
//! its own, so a slow hook holds up nothing else in the batch. Until it has voted, the ledger never reports the hold as agreed,
//! and does not commit it, whatever the escrow sends.

use vatkeep_sdk::{granted, prelude::*};
use vatkeep_settlement_core::ledger::{self as rules, Effect, Step};

use super::{Act, Connection, Ledger, TryName, life::declined_for, records::Held};
use crate::{
    Accounts, Cause, DEFAULT_TIMEOUT_MS, Side,
    cause::Reason,
    party::{Role, Tie, check_address, recorded},
    wire::{End, Grounds, Move, Objection},
};

/// The name under which a hook grants an object that has the method `screen(Proposal) -> Verdict`.
pub const SCREEN_GRANT: &str = "screen";
/// A hook that must know which ledgers use it grants this too.
const USERS_GRANT: &str = "screen-users";

const MAX_MEMO_BYTES: usize = 64 << 10;

/// A hook's address, and a settlement's ID.
pub(super) type MemoKey = (String, String);

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(deny_unknown_fields)]
pub struct Screening {
    /// Its vat's address.
    pub hook: String,
    #[serde(default = "Accounts::all")]
    pub credits: Accounts,
    #[serde(default = "no_accounts")]
    pub debits: Accounts,
}

fn no_accounts() -> Accounts {
    Accounts(Vec::new())
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Proposal {
    pub id: String,
    /// The same at each ledger, for legs that commit together or not at all.
    pub attempt: String,
    pub currency: Option<String>,
    /// Those that are screened, and how many the settlement has at all its ledgers.
    pub legs: Vec<ProposedLeg>,
    pub leg_count: u32,
    pub payer: Option<Side>,
    pub payee: Option<Side>,
    pub reference: Option<String>,
    /// How long the ledger waits.
    pub timeout_ms: u64,
    /// What the hook has left here under this ID, and until when.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo: Option<(String, Time)>,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct ProposedLeg {
    pub account: u64,
    pub amount: i64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Accept,
    /// The escrow's client sees the reason.
    Decline(String),
}

/// A hold whose hook has yet to answer.
#[record(compact)]
pub(super) struct Unscreened {
    /// In any other, it may have been accepted and committed meanwhile, so only its escrow can end it.
    history: u64,
    due: Moment,
}

impl Screening {
    fn check(&self) -> Result<()> {
        check_address(&self.hook).and(self.credits.check()).and(self.debits.check())
    }

    fn covers(&self, it: &Move) -> bool {
        if it.amount < 0 { &self.debits } else { &self.credits }.contains(it.account)
    }
}

/// The vat that screens its settlements.
#[section]
#[derive(Default)]
pub(super) struct Hook {
    /// One row, if it has a hook.
    #[map(name = "screening")]
    pub screening: Map<u8, Screening>,
    /// What hooks have left here, and the same by when it may go.
    #[map(name = "memos")]
    memos: Map<MemoKey, (String, Time)>,
    #[map(name = "memo_ends")]
    memo_ends: Map<(Time, String, String), ()>,
}

impl Hook {
    /// Each takes away up to two whose time has come.
    pub fn set_memo(&mut self, key: &MemoKey, text: &str, until: Time) {
        for (end, ()) in Vec::from_iter(self.memo_ends.iter().take_while(|(end, ())| end.0 <= now()).take(2))
        {
            self.memo_ends.remove(&end);
            let old = (end.1, end.2);
            if self.memos.get(&old).is_some_and(|it| it.1 == end.0) {
                self.memos.remove(&old);
            }
        }
        self.memos.insert(key, &(text.to_owned(), until));
        self.memo_ends.insert(&(until, key.0.clone(), key.1.clone()), &());
    }
}

pub(super) async fn change(this: Ref<Ledger>, screening: Option<Screening>) -> Result<()> {
    screening.as_ref().map(Screening::check).transpose()?;
    this.update(|ledger| {
        ledger.set_screening(screening.as_ref());
        ledger.log(&Act::Screen(screening.clone()));
    });
    recorded(this).await
}

/// Returns false if the hook has another under that ID, whose time has yet to come.
pub(super) async fn keep_memo(
    this: Ref<Ledger>,
    key: &MemoKey,
    text: &str,
    until: Time,
    is_trial: bool,
) -> Result<bool> {
    super::check_id(&key.1)?;
    ensure!(text.len() <= MAX_MEMO_BYTES, "a memo is at most {MAX_MEMO_BYTES} bytes");
    let is_kept = this.update(|ledger| {
        if !ledger.is_sure() {
            return Err(
                Cause::LedgerUnavailable.refusal("the ledger was restored, and waits for its directory")
            );
        }
        let is_hook = ledger.hook.screening.get(&0).is_some_and(|it| it.hook == key.0);
        ensure!(is_hook, "{} has another hook, or none; call its `screen`", vatkeep_sdk::address());
        if let Some(earlier) = ledger.hook.memos.get(key).filter(|it| it.1 > now()) {
            return Ok(earlier.0 == text && earlier.1 == until);
        }
        if !is_trial {
            ledger.hook.set_memo(key, text, until);
            ledger.log(&Act::Memo(key.clone(), text.to_owned(), until.0));
        }
        Ok(true)
    })?;
    if is_trial {
        return Ok(is_kept);
    }
    recorded(this).await.map(|()| is_kept).map_err(|error| Cause::LedgerUnavailable.refusal(error.message()))
}

/// Returns the ledger's objection to a try that it holds, once the hook has answered or the time is up.
pub(super) async fn vote(ledger: Ref<Ledger>, tie: &Tie, number: u64) -> Result<Option<Objection>> {
    let (hook, proposal) = ledger.read(|ledger| ledger.propose(tie, number))?;
    let span = Duration::from_millis(proposal.timeout_ms);
    let verdict = match hook {
        Some(hook) => {
            timeout(span, granted::<Any>(&hook, SCREEN_GRANT).with_expiry(span).call("screen", (proposal,)))
                .await
        }
        None => Ok(Ok(Verdict::Accept)),
    };
    let reason = match verdict {
        Ok(Ok(Verdict::Accept)) => None,
        Ok(Ok(Verdict::Decline(why))) => {
            Some(Reason::new(Cause::Screened, format!("`{}` declines it: {why}", tie.1)))
        }
        Ok(Err(error)) => {
            Some(Reason::new(Cause::Screened, format!("`{}` cannot screen it: {error}", tie.1)))
        }
        Err(_) => Some(Reason::timed_out()),
    };
    let Step { effect, answer } = rules::screened(reason.map_or(Ok(()), Err));
    let declined_for = declined_for(&answer).filter(|_| effect == Some(Effect::DeclineHold));
    ledger.update(|ledger| ledger.take_verdict(tie, number, declined_for))?;
    Ok(answer.err())
}

impl Ledger {
    pub(super) fn set_screening(&mut self, screening: Option<&Screening>) {
        self.has_rare_rows |= screening.is_some();
        if let Some(Screening { hook, credits, debits }) = screening {
            let (hook, accounts) =
                (granted::<Any>(hook, USERS_GRANT), [&credits.0[..], &debits.0[..]].concat());
            _ = hook.with_expiry(crate::PATIENCE).call::<()>("add_ledger", (&self.currency, accounts));
        }
        match screening {
            Some(screening) => self.hook.screening.insert(&0, screening),
            None => _ = self.hook.screening.remove(&0),
        }
    }

    pub(super) fn screens(&self, moves: &[Move]) -> bool {
        self.has_rare_rows
            && self
                .hook
                .screening
                .get(&0)
                .is_some_and(|screening| moves.iter().any(|it| screening.covers(it)))
    }

    /// A try that waits for a `when` has no timeout yet.
    #[cold]
    pub(super) fn put_off_vote(&mut self, name: TryName, timeout_ms: Option<u64>) {
        let due = Moment(Moment::now().0.saturating_add(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)));
        self.tries.unscreened.insert(&name, &Unscreened { history: incarnation(), due });
    }

    /// Whether it surely has not voted on a hold. Of one from before a restore, it cannot tell.
    #[cold]
    pub(super) fn has_yet_to_vote(&self, name: TryName) -> bool {
        self.has_rare_rows && self.tries.unscreened.get(&name).is_some_and(|it| it.history == incarnation())
    }

    fn awaiting_vote(&self, tie: &Tie, number: u64) -> Result<(Connection, Held, Moment)> {
        let found = self.connections.get(tie).and_then(|connection| {
            let name = (connection.number, number);
            let due = self.tries.unscreened.get(&name).filter(|it| it.history == incarnation())?.due;
            Some((connection, self.tries.hold(name)?, due))
        });
        found.ok_or_else(|| Cause::LedgerUnavailable.refusal("the ledger was restored, or the try has ended"))
    }

    /// It has no hook if its legs are no longer screened.
    fn propose(&self, tie: &Tie, number: u64) -> Result<(Option<String>, Proposal)> {
        let ((_, Held { share, .. }, due), screening) =
            (self.awaiting_vote(tie, number)?, self.hook.screening.get(&0));
        let share = share.whole();
        let screened =
            share.moves.iter().filter(|it| screening.as_ref().is_some_and(|screening| screening.covers(it)));
        let proposal = Proposal {
            id: share.id.to_string(),
            memo: screening
                .as_ref()
                .and_then(|it| self.hook.memos.get(&(it.hook.clone(), share.id.to_string()))),
            attempt: format!("{}/{number}", tie.0),
            currency: self.currency.clone(),
            legs: screened.map(|&Move { account, amount, .. }| ProposedLeg { account, amount }).collect(),
            leg_count: share.leg_count,
            payer: share.payer,
            payee: share.payee,
            reference: share.reference,
            timeout_ms: due.0.saturating_sub(Moment::now().0),
        };
        Ok((screening.map(|it| it.hook).filter(|_| !proposal.legs.is_empty()), proposal))
    }

    fn take_verdict(&mut self, tie: &Tie, number: u64, declined_for: Option<Cause>) -> Result<()> {
        let (connection, ..) = self.awaiting_vote(tie, number)?;
        let name = (connection.number, number);
        self.tries.unscreened.remove(&name);
        if let Some(code) = declined_for {
            self.tries.keep_grounds(name, &Grounds::Own(code));
            let mut session = self.begin_session(connection);
            let held = self.tries.take_hold(name, None).expect("the ledger holds it");
            self.end_hold_of(&mut session, number, held, End::Refunded, None);
            self.end_session(&session);
        }
        Ok(())
    }
}
