//! Offering connections to members that may be unable to dial this kernel.
//!
//! A member that lists us with no address, or that cannot reach the one that it lists, has no way to say that it needs a
//! link. Nor can we know that it is so. Each member is therefore offered a connection in turn, and one that has no use for
//! it hangs up. That costs a TLS handshake, and nothing in either kernel.
//!
//! A copied store must hear from every member several times, and in quick succession. So a kernel that cannot be dialled
//! keeps up its offers to one that has only probed it.

use std::{sync::Arc, time::Duration};

use vatkeep_wire::KernelId;

use crate::{mailbox::KernelInput, shared::Shared};

/// The least time from one offer to the next for the same member.
const ROUND: Duration = Duration::from_secs(10);
/// The least time between any two offers, unless our own roster says that no one can dial us.
const GAP: Duration = Duration::from_secs(5);
/// How often a member that has probed us is offered a connection, and how many times.
const PROBED_GAP: Duration = Duration::from_millis(500);
const PROBED_OFFERS: u32 = 60;

/// Whether our own roster says that no one can dial us.
pub(crate) fn is_hidden(shared: &Shared) -> bool {
    shared.members().roster().member(shared.config.id).is_some_and(|ours| ours.addresses.is_empty())
}

pub(crate) async fn offer_to_prober(shared: Arc<Shared>, peer: KernelId) {
    for _ in 0..PROBED_OFFERS {
        tokio::time::sleep(PROBED_GAP).await;
        shared.mailbox.tell(KernelInput::OfferDue(peer));
    }
}

pub(crate) async fn offer_forever(shared: Arc<Shared>) {
    for turn in 0.. {
        let members = shared.members();
        let all = &members.roster().members;
        // Each begins after its own place, so that kernels which start together do not all turn to one.
        let ours = all.iter().position(|member| member.id == shared.config.id);
        let others = members.others(shared.config.id);
        let share = ROUND / others.len().max(1) as u32;
        tokio::time::sleep(if is_hidden(&shared) { share } else { share.max(GAP) }).await;
        if let Some(place) = (turn + ours.unwrap_or(0)).checked_rem(others.len())
            && shared.is_serving()
        {
            shared.mailbox.tell(KernelInput::OfferDue(others[place]));
        }
    }
}
