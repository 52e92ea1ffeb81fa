//! An escrow that takes a lost one's place under a new name would pay that one's IDs again, and only a ledger can notice.
//!
//! An escrow that still answers has not been replaced. So a new name is taken only if the earlier escrows answer, or on
//! an operator's word. `greet` asks all of them. Direct legs need no greeting, so their escrow is a *stranger*, and
//! each of its legs asks the earlier escrows that have that ID.

use std::collections::BTreeSet;

use vatkeep_sdk::prelude::*;

use super::{EscrowNo, Hold, Ledger, LedgerCalls, Request, closure};
use crate::{PATIENCE, check_name, id::Id};

/// More cannot be asked in a crank, and count as silent.
pub(super) const MOST_ESCROWS: usize = 1000;

/// A question to each witness of some escrows.
#[record]
pub(super) struct RollCall {
    escrows: Vec<EscrowNo>,
    asked: Vec<(EscrowNo, Ref, Promise<Any>)>,
}

/// A witness has no methods, and saying so is its answer.
fn is_present(answer: Promise<Any>) -> bool {
    answer.settled().is_some_and(|it| it.err().is_none_or(|it| it.code() == Some(Code::NoSuchMethod)))
}

impl RollCall {
    async fn wait(&self) {
        let answers: Vec<_> = self.asked.iter().map(|(.., answer)| *answer).collect();
        if !answers.is_empty() {
            _ = timeout(PATIENCE, join_all(&answers)).await;
            // An error in the crank of a question that was refused would pass for backpressure, and lose its data.
            sleep(Duration::ZERO).await;
        }
    }

    /// The name of an escrow that has not answered.
    pub async fn absentee(&self, ledger: Ref<Ledger>) -> Option<String> {
        self.wait().await;
        let present = self.asked.iter().filter(|(.., answer)| is_present(*answer));
        let present: BTreeSet<_> = present.map(|(escrow, ..)| *escrow).collect();
        let absent = *self.escrows.iter().find(|escrow| !present.contains(escrow))?;
        ledger.read(|ledger| ledger.escrow_name(absent))
    }

    pub async fn silent_witnesses(&self) -> Vec<Ref> {
        self.wait().await;
        self.asked
            .iter()
            .filter(|(.., answer)| !is_present(*answer))
            .map(|(_, witness, _)| *witness)
            .collect()
    }
}

pub(super) fn refusal(newcomer: &str, absent: &str) -> String {
    format!(
        "the ledger has served the escrow `{absent}`, which is lost or does not answer. If `{newcomer}` takes its place, it \
         needs that name: call its `replace`. If it is another, call its `never_restored` and then `connect`, or the ledger's \
         `admit`"
    )
}

/// A stranger's reserve, which waits for a roll call.
#[record]
pub(super) struct PutOff {
    leg: (String, u32, u64, i64),
    witness: Ref,
    escrow: (EscrowNo, String),
    currency: Option<String>,
    timeout_ms: Option<u64>,
    legs: Option<u32>,
    mandate: Option<String>,
    rivals: Vec<EscrowNo>,
}

impl PutOff {
    pub async fn reserve(self, this: Ref<Ledger>) -> Result<Ref<Hold>> {
        let Self {
            leg: (id, leg, account, amount), witness, escrow: (number, name), timeout_ms, legs, ..
        } = self;
        let roll_call = this.read(|ledger| ledger.call_on(self.rivals.clone(), None));
        if let Some(absent) = roll_call.absentee(this).await {
            return Err(closure::for_now(format!("`{id}` may have been paid: {}", refusal(&name, &absent))));
        }
        this.update(|ledger| {
            ledger.strangers.update(&number, |others| others.extend(&self.rivals));
            let (id, escrow) = (&id[..], Some(&name[..]));
            let (currency, mandate) = (self.currency.as_deref(), self.mandate.as_deref());
            ledger.hold(
                this,
                Request { id, leg, account, amount, witness, escrow, currency, timeout_ms, legs, mandate },
            )
        })
    }
}

impl Ledger {
    fn call_on(&self, escrows: Vec<EscrowNo>, except: Option<Ref>) -> RollCall {
        let wanted: BTreeSet<_> = escrows.iter().collect();
        let callers = self.escrows.iter().map(|(witness, caller)| (caller.escrow, witness));
        let witnesses =
            callers.chain(self.wary.then(|| self.greeters.iter()).into_iter().flatten()).take(MOST_ESCROWS);
        let witnesses =
            witnesses.filter(|(escrow, witness)| wanted.contains(escrow) && Some(*witness) != except);
        let ask = |witness: Ref| witness.with_expiry(PATIENCE).call("standing", ());
        RollCall {
            asked: witnesses.map(|(escrow, witness)| (escrow, witness, ask(witness))).collect(),
            escrows,
        }
    }

    /// Those who had this name before it came with this witness. Their kernel may be dead, and so never break them.
    pub(super) fn call_on_namesakes(&self, name: &str, witness: Ref) -> RollCall {
        self.call_on(self.escrow_numbers.get(name).into_iter().collect(), Some(witness))
    }

    /// Nobody is asked for the sake of a name that is known, unless it is a stranger's.
    pub(super) fn call_the_roll(&self, newcomer: &str) -> RollCall {
        let earlier = match self.escrow_numbers.get(newcomer) {
            Some(number) if self.strangers.contains(&number) => number - 1,
            Some(_) => 0,
            None => self.counts.named_escrows,
        };
        let mut roll_call = self.call_on((1..=earlier).take(MOST_ESCROWS + 1).collect(), None);
        let is_whole =
            roll_call.escrows.len() <= MOST_ESCROWS && self.escrows.iter().nth(MOST_ESCROWS).is_none();
        // If no witness was lost, an escrow that has none has only greeted.
        if is_whole && !self.wary {
            roll_call.escrows = roll_call.asked.iter().map(|(escrow, ..)| *escrow).collect();
        }
        roll_call
    }

    /// For a witness that greets under this name.
    pub(super) fn note_renaming(&mut self, witness: Ref, name: &str) -> Result<()> {
        check_name(name, "an escrow's")?;
        let own = self.escrow_numbers.get(name);
        let greeters: Vec<_> = self.greeters.iter().take(MOST_ESCROWS).collect();
        for (former, _) in greeters.into_iter().filter(|&(former, its)| its == witness && Some(former) != own)
        {
            self.renamed.insert(&former, &name.to_owned());
        }
        Ok(())
    }

    pub(super) fn check_not_renamed(&self, name: &str) -> Result<()> {
        let later = self.escrow_numbers.get(name).and_then(|former| self.renamed.get(&former));
        later.map_or(Ok(()), |later| {
            Err(closure::for_now(format!(
                "the escrow `{name}` has since taken the name `{later}`, and would pay that one's IDs again: call its `replace` \
                 once more"
            )))
        })
    }

    /// For a name that comes with a reserve.
    pub(super) fn meet_stranger(&mut self, name: &str) -> Result<EscrowNo> {
        self.check_not_renamed(name)?;
        let earlier = self.counts.named_escrows;
        let number = self.meet_escrow(name)?;
        if earlier > 0 && number > earlier {
            self.strangers.insert(&number, &BTreeSet::new());
        }
        Ok(number)
    }

    /// The hold to come, if an escrow that this one may be replacing has the ID.
    pub(super) fn put_off(
        &self,
        this: Ref<Self>,
        escrow: EscrowNo,
        request: Request<'_>,
    ) -> Option<Promise<Ref<Hold>>> {
        let Request { id, leg, account, amount, witness, timeout_ms, legs, .. } = request;
        let others = self.strangers.get(&escrow)?;
        let mut rivals = self.earlier_escrows_with(&Id::of(id), escrow);
        rivals.retain(|rival| !others.contains(rival));
        let reserve = (!rivals.is_empty()).then_some(PutOff {
            leg: (id.to_owned(), leg, account, amount),
            witness,
            escrow: (escrow, request.escrow?.to_owned()),
            currency: request.currency.map(str::to_owned),
            timeout_ms,
            legs,
            mandate: request.mandate.map(str::to_owned),
            rivals,
        })?;
        Some(this.reserve_after_roll_call(reserve))
    }
}
