//! A vat's new code may take over the calls that are open on its old code.
//!
//! A call is offered before it resumes, so old code runs only what the new has declined. After an upgrade every call is
//! also offered in turn, since one may wait for days. So is one that is kept after a trap, which the upgrade may be meant to cure.

use vatkeep_abi::{Code, Level, Rejection, TAKE_OVER_KEY};

use super::{Cause, Obstacle};
use crate::{
    Lookup, clipped,
    state::{CallId, CodeNo, Suspended, Task, VatId},
    vats::VatStep,
    waits::Probing,
};

/// The call that each vat's code last declined as it resumed. Its own crank may be put off, and takes many turns if it runs aside.
#[derive(Default)]
pub(super) struct Declined(Lookup<VatId, (CodeNo, CallId)>);

impl VatStep<'_> {
    pub(crate) fn takes_over(&mut self, vat: VatId) -> bool {
        let key = self.hidden_key(vat, TAKE_OVER_KEY);
        self.db.maps.get(&key).is_some()
    }

    /// Returns how the new code's crank ended, unless the call is left to its own code.
    pub(super) fn offer_to_resume(
        &mut self,
        id: CallId,
        vat: VatId,
    ) -> Result<Option<Result<(), Rejection>>, Obstacle> {
        let offer = (self.vats[vat].row.code, id);
        if self.runner.declined.0.get(&vat) == Some(&offer) {
            return Ok(None);
        }
        let ran = self.offer(id, vat)?;
        if ran.is_none() {
            self.runner.declined.0.insert(vat, offer);
        }
        Ok(ran)
    }

    /// Offers this call, if there is one, and queues the next. One whose crank fails is offered again when it resumes.
    pub(super) fn offer_in_turn(&mut self, id: CallId, vat: VatId) -> Result<(), Obstacle> {
        let (code, mut rows, mut next) = (self.vats[vat].row.code, self.limits.slice_rows, None);
        let is_due = |call: &Suspended| call.vat == vat && call.code != code;
        let is_offered = self.unless_cold(|step| {
            step.db.suspended.scan(&CallId(id.0 + 1), |id, call| {
                rows -= 1;
                next = (rows == 0 || is_due(call)).then_some(*id);
                next.is_none()
            });
            step.db.suspended.get(&id).is_some_and(is_due)
        })?;
        if is_offered {
            self.unless_cold(|step| {
                step.need_to_wake(id);
                step.need_suspended(id);
            })?;
            match self.offer(id, vat) {
                Ok(Some(Ok(()))) => _ = self.take_suspended(id),
                Ok(_) | Err(Obstacle::NoRoom(_)) => {}
                Err(obstacle) => return Err(obstacle),
            }
        }
        next.inspect(|next| self.enqueue(vat, Task::Offer(*next)));
        Ok(())
    }

    fn offer(&mut self, id: CallId, vat: VatId) -> Result<Option<Result<(), Rejection>>, Obstacle> {
        if !self.unless_cold(|step| step.takes_over(vat))? {
            return Ok(None);
        }
        let Suspended { state, label, reply, .. } = self.db.suspended.get(&id).expect("it was found").clone();
        let cause = Cause::TakeOver { state: &state, label: &label };
        Ok(match self.crank(vat, self.vats[vat].row.code, cause, reply)? {
            Err(error) if error.code == Code::NoSuchMethod && error.message.is_empty() => None,
            // The new code has named a call that it cannot run.
            Err(error) if matches!(error.code, Code::NoSuchMethod | Code::BadArguments) => {
                let message =
                    clipped(&format!("`{label}` could not be taken over: {}", error.message)).to_owned();
                self.log_line(vat, Level::Error, &message);
                Some(Err(Rejection { code: Code::Trapped, message, ..error }))
            }
            ran => Some(ran),
        })
    }

    fn unless_cold<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> Result<T, Obstacle> {
        let seen = self.probe(look);
        if self.waits.misses().any() { Err(Obstacle::Cold) } else { Ok(seen) }
    }

    pub(crate) fn offer_open_calls(&mut self, vat: VatId) {
        if self.takes_over(vat) {
            self.enqueue(vat, Task::Offer(CallId(0)));
        }
    }

    /// Whether a call of this vat is suspended, and has not trapped.
    pub(crate) fn has_open_calls(&mut self, vat: VatId) -> bool {
        let mut found = false;
        self.db.suspended.scan(&CallId(0), |_, call| {
            found = call.vat == vat;
            !found
        });
        found
    }
}
