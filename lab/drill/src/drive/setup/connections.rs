//! Connects each escrow to the ledgers that its kernel's streams may use.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::IgnoredAny;
use vatkeep_rig::examples;

use super::{Program, Roster, Site};
use crate::{history::Event, workload::Workload};

const CALLS_AT_ONCE: usize = 32;

impl Workload {
    /// Whether the escrows of `origin` connect the ledgers of `peer`.
    pub fn settles_at(&self, origin: usize, peer: usize) -> bool {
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
        let root = escrows[escrow].example;
        // An escrow of 0.5 has no `connect_all`, and a later ledger refuses it unless it has connected.
        if site.programs.has_other_escrows() && !site.programs.has_other_modules(peer) {
            for (name, ledger) in ledgers {
                client.call::<IgnoredAny>(root, "connect", &(&name, ledger)).await?;
                site.record(Event::Teller { kernel, escrow, name });
            }
            return Ok(());
        }
        examples::connect_all(client, root, &ledgers).await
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
