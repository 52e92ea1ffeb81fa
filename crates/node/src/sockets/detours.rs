//! A leader's use of its followers as [relays](crate::relay): when it sends for a peer, and when it tries the direct way again.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use tokio::{task::JoinSet, time::sleep};
use vatkeep_wire::KernelId;

use super::spawn_dial;
use crate::{
    PublicKey,
    connect::Manner,
    mailbox::KernelInput,
    relay::HEAD_START,
    shared::{Shared, lock},
};

/// A peer that no follower reaches either is sent for ever more seldom.
const MOST_DOUBLINGS: u32 = 4;
const DIRECT_GAP: Duration = Duration::from_secs(5);

/// For each peer that has been dialled in vain: how often it has been sent for, and the next time that it will be.
#[derive(Default)]
pub(super) struct Summons(HashMap<KernelId, (u32, JoinSet<()>)>);

impl Summons {
    pub fn note_dial(&mut self, shared: &Arc<Shared>, peer: KernelId) {
        if lock(&shared.copies).is_none() {
            return;
        }
        let (times, next) = self.0.entry(peer).or_default();
        *times += u32::from(next.try_join_next().is_some());
        if next.is_empty() {
            let (its_shared, wait) = (shared.clone(), HEAD_START * (1 << MOST_DOUBLINGS.min(*times)));
            let send = async move {
                its_shared.turns.to_dial.wait().await;
                sleep(wait).await;
                // The peer may be among those that wait to be accepted.
                its_shared.turns.to_accept.wait().await;
                its_shared.send_for(peer);
            };
            next.spawn_on(send, &shared.side);
        }
    }

    pub fn note_reached(&mut self, peer: KernelId) {
        self.0.remove(&peer);
    }
}

/// It lasts as long as a relayed connection.
pub(super) struct Detour {
    /// The follower's.
    pub key: PublicKey,
    _redialling: JoinSet<()>,
}

impl Detour {
    pub fn new(shared: &Arc<Shared>, peer: KernelId, key: PublicKey) -> Self {
        let mut redialling = JoinSet::new();
        redialling.spawn_on(Self::redial(shared.clone(), peer), &shared.side);
        Self { key, _redialling: redialling }
    }

    /// The first try is soon, since this copy may only have been slow to answer.
    async fn redial(shared: Arc<Shared>, peer: KernelId) {
        sleep(HEAD_START).await;
        let mut counted = None;
        loop {
            spawn_dial(&shared, peer, Manner::default(), move |dialled| {
                Some(KernelInput::Dialled(peer, Ok(dialled.ok()?)))
            });
            sleep(DIRECT_GAP).await;
            counted.get_or_insert_with(|| shared.relays.in_use.clone());
        }
    }
}
