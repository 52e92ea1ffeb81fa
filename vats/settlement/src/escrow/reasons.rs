//! A refund's code outlasts its escrow. Each ledger that must confirm the refund [keeps](crate::ledger) the code with it, and so
//! does a witness. A restored escrow says that code again, or else that it is unknown.
//!
//! A payer's ledger keeps its own code only if that is the try's, since it is otherwise sent the end with the escrow's.

use vatkeep_settlement_core::escrow::Terms as _;

use super::{
    attempt::{Event, Try, vetted_code},
    round::InHand,
    seal::Secret,
};
use crate::{
    Cause,
    cause::Reason,
    wire::{End, Grounds, NO_SEAL, Seal},
};

const REGAINED: &str = "it was refunded, and a restore has lost the reason but for its code";
const REPEAT: &str = "its ID has been refunded to a paying account";

impl Try {
    /// For the end of a refund, to this part's ledger or else to a witness.
    pub fn seal_of_reason(&self, number: u64, part: Option<usize>, secret: &Secret) -> Option<Seal> {
        let code = self.reason().filter(|_| self.end() == Some(End::Refunded))?.code;
        Some(match code {
            _ if part.is_some_and(|part| !self.keeps_refund(part)) => NO_SEAL,
            Cause::Unknown => NO_SEAL,
            _ if self.is_reason_final(part) => secret.seal_code(number, code),
            _ => secret.seal_code(number, Cause::Unknown),
        })
    }
}

impl InHand {
    /// From this part's ledger, or else from a witness.
    #[cold]
    pub fn hear_grounds(&mut self, part: Option<usize>, grounds: &Grounds, secret: &Secret) {
        let Self { number, attempt } = self;
        let payers = Vec::from_iter((0..attempt.parts().len()).filter(|it| attempt.terms.pays(*it)));
        let reason = match (grounds, part) {
            // It may have been said, and the ledger may since have got a later repeat's refund back first.
            _ if attempt.reason().is_some_and(|it| it.text == REGAINED) => None,
            (&Grounds::Escrows(seal), _) => secret.code_of(*number, seal).map(|it| Reason::new(it, REGAINED)),
            (Grounds::Own(Cause::RefundedBefore), Some(part)) if payers.contains(&part) => {
                Some(Reason::new(Cause::RefundedBefore, REPEAT))
            }
            // Of several, another may have found a repeat.
            (&Grounds::Own(code), Some(part)) if payers == [part] => {
                Some(Reason::new(vetted_code(code), REGAINED))
            }
            (Grounds::Own(_) | Grounds::Paid(_), _) => None,
        };
        reason.into_iter().for_each(|it| _ = attempt.apply(Event::Explained(it.into())));
    }
}
