//! The admin port's TLS: as between members, with operators' keys at one end.

use std::sync::Arc;

use rustls::{ClientConfig, ServerConfig};

use crate::{Key, Member, Members, PublicKey, Roster};

const PROTOCOL: &[u8] = b"vatkeep-admin/1";

fn admitting(keys: Vec<PublicKey>, own: &Key) -> Members {
    let other_end = Member { id: Default::default(), name: String::new(), keys, addresses: Vec::new() };
    Members::new(Roster::new(vec![other_end]), own)
}

pub(crate) fn as_operator(own: &Key, kernels_keys: &[PublicKey]) -> Arc<ClientConfig> {
    let mut config = admitting(kernels_keys.into(), own).client;
    Arc::make_mut(&mut config).alpn_protocols = vec![PROTOCOL.into()];
    config
}

impl Members {
    pub(crate) fn for_operators(&self, keys: Vec<PublicKey>) -> Arc<ServerConfig> {
        let mut config = admitting(keys, &self.key).server;
        Arc::make_mut(&mut config).alpn_protocols = vec![PROTOCOL.into()];
        config
    }
}
