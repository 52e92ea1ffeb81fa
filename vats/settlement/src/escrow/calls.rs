//! What becomes of the escrow's suspended calls when its operator cancels one, or upgrades the vat.

use vatkeep_sdk::prelude::*;

use super::{
    Desk, Escrow, EscrowCalls, EscrowReader, Filter, Status,
    attempt::Event,
    courier::{Courier, Task},
    flight::Flight,
    lone::Lone,
};
use crate::{Cursor, Side, id::Id};

impl Escrow {
    /// [`Vat::cancel`], also for a vat that has an escrow inside it. The call's undecided try is refunded. Its messages
    /// still need their answers read, so another call takes its place.
    pub fn cancelled(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
        let answer: Option<Promise<Status>> = match call.method {
            "settling" => {
                let (lone, answers): (Lone, Vec<_>) = (call.args.take("lone")?, call.args.take("answers")?);
                this.update(|escrow| {
                    escrow.cancel_flight(this, Some(lone.number), &escrow.flight_of(lone, &answers))
                })
            }
            "still_settling" | "carry" => {
                let client =
                    (call.method == "still_settling").then(|| call.args.take("number")).transpose()?;
                let flight: Flight = call.args.take("flight")?;
                this.update(|escrow| escrow.cancel_flight(this, client, &flight))
            }
            "await_when" => {
                let (number, answer) = (call.args.take("number")?, call.args.take("answer")?);
                let (_, id, payer): (Promise, String, Option<Side>) =
                    (call.args.take("when")?, call.args.take("id")?, call.args.take("payer")?);
                this.update(|escrow| escrow.cancel_deal(this, number, answer, &id, payer.as_ref()));
                Some(answer)
            }
            "run_errand" => {
                match call.args.take("task")? {
                    Task::AwaitRepeat(vigil) => {
                        this.update(|escrow| escrow.refund_unless_repeated(this, vigil.number))
                    }
                    Task::Watch(number, answer, _, id) => {
                        this.update(|escrow| escrow.cancel_deal(this, number, answer, &id, None))
                    }
                    task => Courier::spawn(this, task),
                }
                None
            }
            "consult" => {
                this.read(crate::party::consult_anew);
                None
            }
            "upkeep" => this.notify().upkeep(None).map(|()| None)?,
            _ => return Self::cancel_earlier(this, call),
        };
        Ok(answer.map_or_else(|| Reply::new(&()), |answer| Reply::new(&answer)))
    }

    pub(super) fn cancel_by_id(&mut self, this: Ref<Self>, id: &str, payer: Option<&Side>) -> Result<()> {
        let is_open = |number: &u64| self.attempt(*number).is_some_and(|it| it.can_be_cancelled());
        let Some(number) = self.numbers.get(&Id::of(id).key_of(payer, self.counts.salt)).filter(is_open)
        else {
            bail!("`{id}` is unknown, is decided, or began before version 0.6; see its `status`")
        };
        ensure!(
            self.recovery.may_decide(number),
            "the escrow was restored, and has yet to hear how `{id}` stands"
        );
        self.conditions.forget(number);
        self.revise(this, number, |attempt| attempt.apply(Event::Cancel));
        Ok(())
    }

    fn cancel_deal(
        &mut self,
        this: Ref<Self>,
        number: u64,
        answer: Promise<Status>,
        id: &str,
        payer: Option<&Side>,
    ) {
        let when = self.conditions.of(number).map(super::when::fingerprint);
        self.conditions.forget(number);
        // A firm try may have taken this one's place, with its ID, its client and its condition.
        let is_heir = |heir: &u64| {
            answer.settled().is_none()
                && self.attempt(number).is_none_or(|it| it.is_refused)
                && self.attempt(*heir).is_some_and(|it| it.has_when && (when.is_none() || it.when == when))
        };
        let number =
            self.numbers.get(&Id::of(id).key_of(payer, self.counts.salt)).filter(is_heir).unwrap_or(number);
        if self.recovery.may_decide(number) {
            self.revise(this, number, |attempt| attempt.apply(Event::Cancel));
        }
    }

    /// [`Vat::TAKE_OVER`], also for a vat that has an escrow inside it.
    pub fn take_over(mut call: Cancelled) -> Result<Option<Restart>> {
        let (this, args) = (call.target.cast::<Self>(), &mut call.args);
        if call.method == "follow" && this.cast::<EscrowReader>().is_own() {
            let args: (Option<Cursor>, Option<usize>, Option<Filter>) =
                (args.take("after")?, args.take("limit")?, args.take("filter")?);
            return Ok(Some(Restart::new("follow", args)));
        }
        Ok(Some(match call.method {
            "payee" if this.is_own() || this.cast::<Desk>().is_own() => {
                Restart::new("payee", (args.take::<String>("member")?,))
            }
            _ if !this.is_own() => return Ok(None),
            "connect_member" => Restart::new("connect_member", (args.take::<String>("member")?,)),
            "connect_all" => Restart::new("connect_all", (args.take::<Vec<(String, Ref)>>("ledgers")?,)),
            "connect" => {
                Restart::new("connect", (args.take::<String>("ledger")?, args.take::<Ref>("mandate")?))
            }
            "settling" => {
                let args: (Lone, Vec<Promise>, String) =
                    (args.take("lone")?, args.take("answers")?, args.take("id")?);
                Restart::new("settling", args)
            }
            "still_settling" => {
                let args: (u64, Flight, String) =
                    (args.take("number")?, args.take("flight")?, args.take("id")?);
                Restart::new("still_settling", args)
            }
            "carry" => Restart::new("carry", (args.take::<Flight>("flight")?,)),
            "run_errand" => Restart::new("run_errand", (args.take::<Task>("task")?,)),
            "await_when" => {
                let args: (u64, Promise, Promise, String, Option<Side>) = (
                    args.take("number")?,
                    args.take("answer")?,
                    args.take("when")?,
                    args.take("id")?,
                    args.take("payer")?,
                );
                Restart::new("await_when", args)
            }
            _ => return Self::take_over_earlier(this, call),
        }))
    }
}
