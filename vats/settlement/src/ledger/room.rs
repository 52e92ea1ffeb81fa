//! How a hold fits under a bound that other payers' holds share: a mandate's limit, or the largest balance.
//!
//! A try's reserves all leave at once, so a hold may be of one that another ledger is about to decline. Such a hold must
//! neither refund others nor crowd them out. So no hold counts towards a refund, and those that are not firm get half the room.

use crate::{cause::Reason, wire::Objection};

/// From best to worst.
#[derive(Clone, Copy, PartialEq, PartialOrd, Default)]
enum Grade {
    #[default]
    Ample,
    Tight,
    /// It would fit but for other tries' holds.
    Crowded,
    Never,
}

/// The worst of a share's legs so far.
#[derive(Default)]
pub(super) struct Fit(Grade, Option<Reason>);

impl Fit {
    /// Holds take `all` of the `room`, of which this try's take `own`.
    pub fn weigh(&mut self, room: i128, all: i128, own: i128, why: impl FnOnce() -> Reason) {
        let grade = match () {
            () if all <= room >> 1 => return,
            () if own > room => Grade::Never,
            () if all > room => Grade::Crowded,
            () => Grade::Tight,
        };
        if grade > self.0 {
            *self = Self(grade, Some(why()));
        }
    }

    pub fn verdict(self, is_firm: bool) -> Result<(), Objection> {
        match self {
            Self(Grade::Never, Some(reason)) => Err(Objection::Declined(reason)),
            Self(Grade::Tight | Grade::Crowded, _) if !is_firm => Err(Objection::Deferred),
            Self(Grade::Crowded, Some(reason)) => Err(Objection::Refused(Reason::new(
                reason.code,
                format!("{} while other holds are open", reason.text),
            ))),
            _ => Ok(()),
        }
    }
}
