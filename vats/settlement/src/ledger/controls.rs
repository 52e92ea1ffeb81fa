//! Freezing, closing and limiting one account. They are checked at the reserve, so holds that are open still end. Each change is
//! in the ledger's log, and is answered only once no restore can undo it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{Act, Balance, Connection, Ledger, recovery::IS_CLOSED, share::PackedShare};
use crate::{
    Cause,
    cause::Reason,
    party::{Role, recorded},
    wire::Objection,
};

pub(super) const DAY_MS: u64 = 24 * 3600 * 1000;

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Freeze {
    All,
    Debits,
    Credits,
}

/// The most that an account may pay.
#[record(compact)]
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    #[serde(default)]
    pub payment: Option<u64>,
    #[serde(default)]
    pub day: Option<u64>,
    /// How long after midnight in UTC the account's day begins.
    #[serde(default)]
    pub day_starts_ms: u32,
}

#[record(compact)]
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub struct Controls {
    pub frozen: Option<Freeze>,
    pub closed: bool,
    pub limits: Limits,
    /// Since the account first had a control.
    pub paid_today: u64,
    pub day_ends: Time,
}

/// An account's [`Controls`], as its operator sees them.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct AccountControls {
    pub frozen: Option<Freeze>,
    pub closed: bool,
    pub limits: Limits,
    pub paid_today: u64,
    /// The part of `paid_today` that a restore gave back, and that may have been paid earlier.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub doubtful: u64,
    pub day_ends: Time,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Control {
    Freeze(Option<Freeze>),
    Close,
    Limit(Option<u64>, Option<u64>, u32),
}

impl Limits {
    fn check_payment(&self, account: u64, paying: i128) -> Result<(), Reason> {
        match self.payment.filter(|most| paying > i128::from(*most)) {
            Some(most) => Err(Reason::new(
                Cause::OverAccountLimit,
                format!("account {account} may pay at most {most} at once"),
            )),
            None => Ok(()),
        }
    }
}

impl Controls {
    pub(super) fn end_of_day(&self) -> Time {
        let shift = DAY_MS - u64::from(self.limits.day_starts_ms);
        Time(((now().0 + shift) / DAY_MS + 1) * DAY_MS - shift)
    }

    pub(super) fn start_of_day(&self) -> Time {
        Time(self.end_of_day().0.saturating_sub(DAY_MS))
    }

    /// A day that ends after the present one was begun by a fast clock, so the steady clock says whether its payments were today's.
    pub(super) fn today(self, counted_at: impl Fn() -> Moment) -> Self {
        let is_stale = self.day_ends > self.end_of_day()
            && counted_at().elapsed() > Duration::from_millis(now().0 - self.start_of_day().0);
        if now() < self.day_ends && !is_stale {
            self
        } else {
            Self { paid_today: 0, day_ends: self.end_of_day(), ..self }
        }
    }

    /// For a leg of a settlement in which the account pays `paying` in all. It has `held` on hold besides this leg.
    #[cold]
    pub(super) fn check(&self, account: u64, amount: i64, held: i64, paying: i128) -> Result<(), Reason> {
        let refuse = |code, what: String| Err(Reason::new(code, format!("account {account} {what}")));
        let day = i128::from(self.paid_today) + i128::from(held) - i128::from(amount);
        match (self.frozen, self.limits, amount) {
            _ if self.closed => refuse(Cause::AccountClosed, "is closed".into()),
            (Some(Freeze::All), ..) | (Some(Freeze::Debits), _, ..0) | (Some(Freeze::Credits), _, 0..) => {
                refuse(Cause::Frozen, "is frozen".into())
            }
            (.., ..0) if let Err(reason) = self.limits.check_payment(account, paying) => Err(reason),
            (_, Limits { day: Some(most), .. }, ..0) if day > most.into() => {
                refuse(Cause::OverAccountLimit, format!("may pay at most {most} in a day"))
            }
            _ => Ok(()),
        }
    }

    #[cold]
    pub(super) fn counting(self, paid: u64) -> Self {
        Self { paid_today: self.paid_today.saturating_add(paid), ..self }
    }
}

pub(super) async fn change(this: Ref<Ledger>, account: u64, control: Control) -> Result<AccountControls> {
    let controls = this.update(|ledger| -> Result<_> {
        match (control, ledger.balance(account)?) {
            (Control::Close, Balance { balance, held, incoming, .. }) => {
                ensure!(ledger.is_open(), "{IS_CLOSED}");
                ensure!(
                    (balance, held, incoming) == (0, 0, 0),
                    "account {account} has money or open holds; freeze its credits, pay the rest out, and close it then"
                );
            }
            (Control::Limit(.., starts_ms), _) => ensure!(u64::from(starts_ms) < DAY_MS, "`day_starts_ms` must be less than a day"),
            (Control::Freeze(_), _) => {}
        }
        if ledger.account(account)?.controls.is_none() {
            ledger.count_from_now(account);
        }
        ledger.log(&Act::Control(account, control));
        ledger.control(account, control)?;
        ledger.show_controls(account)
    })?;
    recorded(this).await.map(|()| controls)
}

impl Ledger {
    /// An account's limit is for a try's shares under all names.
    #[cold]
    pub(super) fn check_with_twins(
        &self,
        own: &Connection,
        number: u64,
        share: &PackedShare,
    ) -> Result<(), Objection> {
        let mut paying = BTreeMap::<u64, i128>::new();
        for it in self.legs_on_hold(own, number).chain(share.debits().copied()).filter(|it| it.amount < 0) {
            *paying.entry(it.account).or_default() -= i128::from(it.amount);
        }
        share.debits().try_for_each(|it| {
            let limits =
                self.accounts.get(&it.account).and_then(|funds| funds.controls).unwrap_or_default().limits;
            limits
                .check_payment(it.account, paying[&it.account])
                .map_err(|why| Objection::Declined(why.at(it.leg)))
        })
    }

    pub(super) fn show_controls(&self, account: u64) -> Result<AccountControls> {
        let Controls { frozen, closed, limits, paid_today, day_ends } =
            self.account(account)?.controls_today(account, &self.days.counted_at);
        let doubtful = self.doubtful_today(account);
        let paid_today = paid_today.saturating_add(doubtful);
        Ok(AccountControls { frozen, closed, limits, paid_today, doubtful, day_ends })
    }

    pub(super) fn control(&mut self, number: u64, control: Control) -> Result<()> {
        let mut account = self.account(number)?;
        self.note_clock();
        let mut controls = account.controls_today(number, &self.days.counted_at);
        match control {
            Control::Freeze(frozen) => controls.frozen = frozen,
            Control::Close => controls.closed = true,
            Control::Limit(payment, day, day_starts_ms) => {
                let moves_day = account.controls.is_some() && controls.limits.day_starts_ms != day_starts_ms;
                if moves_day && !self.is_whole() {
                    self.days.doubt(number);
                }
                controls.limits = Limits { payment, day, day_starts_ms };
                controls.day_ends = controls.end_of_day();
                self.days.set_doubtful(number, self.doubtful_today(number), &controls);
            }
        }
        account.controls = Some(controls);
        self.accounts.insert(&number, account);
        Ok(())
    }
}
