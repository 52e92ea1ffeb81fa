//! Connects each escrow to the ledgers that its kernel's streams may use.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use vatkeep_rig::examples;

use super::{Program, Roster, Site};
use crate::workload::Workload;

const CALLS_AT_ONCE: usize = 32;

impl Workload {
    /// Whether the escrows of `origin` connect the ledgers of `peer`.
    pub fn settles_at(&self, origin: usize, peer: usize) -> bool {
        if self.scheme.is_some() {
            return self.roles.is_hub(origin) && self.roles.is_bank(peer);
        }
        let mut streams = self.streams.iter().map(|stream| stream.get_ref());
        self.peers[origin].contains_key(&peer)
            && streams.any(|stream| {
                stream.mix.keys().any(|kind| kind.is_settlement())
                    && self.members(&stream.origin).contains(&origin)
                    && self.members(&stream.targets).contains(&peer)
            })
    }
}

/// `peers` has the rosters of the kernels to connect to.
pub async fn connect(
    site: &Site,
    kernel: usize,
    escrows: &[Program],
    peers: Vec<(usize, &Roster)>,
) -> Result<()> {
    let client = &site.kernels[kernel].client;
    let peers: &Vec<_> =
        &peers.into_iter().filter(|(peer, _)| site.workload.settles_at(kernel, *peer)).collect();
    // Neighbouring calls go to different peers.
    let one = |pair: usize| async move {
        let (escrow, (peer, roster)) = (pair / peers.len(), peers[pair % peers.len()]);
        let ledgers = Vec::from_iter((0..).zip(roster).map(|(place, it)| (ledger_name(peer, place), it.1)));
        examples::connect_all(client, escrows[escrow].example, &ledgers).await
    };
    Ok(stream::iter(0..escrows.len() * peers.len())
        .map(one)
        .buffer_unordered(CALLS_AT_ONCE)
        .try_collect()
        .await?)
}

/// What escrows call a kernel's ledger.
pub fn ledger_name(kernel: usize, place: usize) -> String {
    format!("{kernel}.{place}")
}
