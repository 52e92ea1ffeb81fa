//! Which of its peers' calls a kernel still takes once its disk is full.
//!
//! What room is left must last until all that has begun is finished, or money stays frozen at other kernels. The kernel
//! cannot know what a call means, but it sees what the call's first crank would do. One that only adds to the store
//! begins something, as a reserve does. One that also takes something out finishes something, as a commit does.
//! Only peers' calls are judged so. Clients' are refused at the door, and a call between vats here is part of something
//! that has begun.

use vatkeep_abi::{Code, Effect, End, Rejection};

use super::{
    Cause,
    draft::{Act, Change, Draft},
};
use crate::{
    Kernel,
    state::{Found, Listener, ReplyTo},
};

impl Kernel {
    /// The rejection for a crank that has run to `end`, if there is no room for it.
    pub(super) fn want_of_space(
        &mut self,
        draft: &Draft,
        cause: Cause<'_>,
        reply: ReplyTo,
        end: &End,
    ) -> Option<Rejection> {
        if !self.is_space_low() || !matches!(cause, Cause::Call { .. }) || !self.is_from_peer(reply) {
            return None;
        }
        let changes = || draft.handles.iter().map(|(_, change)| change);
        let mut adds = matches!(end, End::Wait { .. })
            || changes().any(|change| matches!(change, Change::Created { .. } | Change::Opened { .. }))
            || draft.acts.iter().any(|act| matches!(act, Act::Send { .. }));
        let mut removes = changes().any(|change| matches!(change, Change::Revoked))
            || draft.acts.iter().any(|act| matches!(act, Act::Resolve(..)));
        for write in &draft.maps.all {
            adds |= write.value.is_some() && write.stored == Found::ABSENT;
            removes |= write.value.is_none() && write.stored != Found::ABSENT;
        }
        let text = "the disk of the target's kernel is full, so it takes no new work";
        (adds && !removes).then(|| Rejection::new(Code::QueueFull, Effect::DidNotRun, text))
    }

    fn is_from_peer(&mut self, reply: ReplyTo) -> bool {
        match reply {
            ReplyTo::Asker(..) | ReplyTo::OneWay { pair: Some(_), .. } => true,
            ReplyTo::Promise(result) => {
                matches!(
                    self.graph.pending(result).and_then(|pending| pending.listener),
                    Some(Listener::Result(..))
                )
            }
            ReplyTo::OneWay { pair: None, .. } | ReplyTo::Nobody => false,
        }
    }
}
