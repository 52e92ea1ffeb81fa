//! The rounds of members that the kernel has no business with: it offers each a connection, and probes each.
//!
//! A member that lists us with no address, or that cannot reach the one that it lists, has no way to say that it needs a
//! link. Nor can we know that it is so. Each member is therefore offered a connection in turn, and one that has no use for
//! it hangs up. That costs a TLS handshake, and nothing in either kernel.
//!
//! A copied store must hear from every member several times, and in quick succession. So a kernel that cannot be dialled
//! keeps up its offers to one that has only probed it.
//!
//! Only a hello can tell a kernel that another store has taken its place, so it asks the members for one in turn.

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
    let gap = |members: u32| if is_hidden(&shared) { ROUND / members } else { GAP.max(ROUND / members) };
    go_round(&shared, gap, KernelInput::OfferDue).await;
}

pub(crate) async fn probe_forever(shared: Arc<Shared>) {
    go_round(&shared, |_| GAP, KernelInput::ProbeDue).await;
}

async fn go_round(shared: &Shared, gap: impl Fn(u32) -> Duration, input: fn(KernelId) -> KernelInput) {
    for turn in 0.. {
        let members = shared.members();
        let all = &members.roster().members;
        // Each begins after its own place, so that kernels which start together do not all turn to one.
        let ours = all.iter().position(|member| member.id == shared.config.id);
        let others = members.others(shared.config.id);
        tokio::time::sleep(gap(others.len().max(1) as u32)).await;
        if let Some(place) = (turn + ours.unwrap_or(0)).checked_rem(others.len())
            && shared.is_serving()
        {
            shared.mailbox.tell(input(others[place]));
        }
    }
}
