//! Connects each escrow to the ledgers that its kernel's streams may use.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use vatkeep_rig::examples;

use super::{Program, Roster, Site};
use crate::workload::Workload;

const LEDGERS_IN_A_CALL: usize = 100;
/// For each kernel.
const LEDGERS_AT_ONCE: usize = 800;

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
    let peers = peers.into_iter().filter(|(peer, _)| site.workload.settles_at(kernel, *peer));
    let named = |(peer, roster): (usize, &Roster)| {
        Vec::from_iter((0..).zip(roster).map(|(place, it)| (ledger_name(peer, place), it.1)))
    };
    let ledgers = &Vec::from_iter(peers.flat_map(named));
    // Each call costs the escrow a round trip to the directory, which all escrows share, so the calls are few.
    let pieces = ledgers.len().div_ceil(LEDGERS_IN_A_CALL);
    let one = |call: usize| async move {
        let piece = ledgers.chunks(LEDGERS_IN_A_CALL).nth(call % pieces).expect("there are so many");
        examples::connect_all(client, escrows[call / pieces].example, piece).await
    };
    let at_once = LEDGERS_AT_ONCE / ledgers.len().clamp(1, LEDGERS_IN_A_CALL);
    Ok(stream::iter(0..escrows.len() * pieces).map(one).buffer_unordered(at_once).try_collect().await?)
}

/// What escrows call a kernel's ledger.
pub fn ledger_name(kernel: usize, place: usize) -> String {
    format!("{kernel}.{place}")
}
