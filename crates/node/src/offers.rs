//! Offering connections to members that may be unable to dial this kernel.
//!
//! A member that lists us with no address, or that cannot reach the one that it lists, has no way to say that it needs a
//! link. Nor can we know that it is so. Each member is therefore offered a connection in turn, and one that has no use for
//! it hangs up. That costs a TLS handshake, and nothing in either kernel.

use std::{sync::Arc, time::Duration};

use crate::{mailbox::KernelInput, shared::Shared};

/// The least time from one offer to the next for the same member.
const ROUND: Duration = Duration::from_secs(10);
/// The least time between any two offers, unless our own roster says that no one can dial us.
const GAP: Duration = Duration::from_secs(5);

pub(crate) async fn offer_forever(shared: Arc<Shared>) {
    for turn in 0.. {
        let members = shared.members();
        let all = &members.roster().members;
        // Each begins after its own place, so that kernels which start together do not all turn to one.
        let ours = all.iter().position(|member| member.id == shared.config.id);
        let others = members.others(shared.config.id);
        let share = ROUND / others.len().max(1) as u32;
        let is_hidden = ours.is_some_and(|ours| all[ours].addresses.is_empty());
        tokio::time::sleep(if is_hidden { share } else { share.max(GAP) }).await;
        if let Some(place) = (turn + ours.unwrap_or(0)).checked_rem(others.len())
            && shared.is_serving()
        {
            shared.mailbox.tell(KernelInput::OfferDue(others[place]));
        }
    }
}
