//! `dashboard`: finds the kernels under some directories, and serves a read-only page about them.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vatkeep_dashboard::Source;
use vatkeep_node::Dir;
use walkdir::WalkDir;

use crate::operator::Global;

#[derive(clap::Args)]
pub struct Dashboard {
    /// Kernels' directories, or directories of them such as the one that `up` makes. Default: --dir
    #[arg(value_name = "DIRECTORY")]
    roots: Vec<PathBuf>,
    /// A loopback address
    #[arg(long, default_value = "127.0.0.1:7399", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Methods that are meant to wait, which the p99 leaves out
    #[arg(long, default_value = "follow,next", value_delimiter = ',', value_name = "METHODS")]
    long_polls: Vec<String>,
}

impl Dashboard {
    pub async fn run(self, global: &Global) -> Result<()> {
        let mut kernels = HashMap::new();
        for root in if self.roots.is_empty() { vec![global.dir.clone()] } else { self.roots } {
            let dirs =
                WalkDir::new(&root).max_depth(1).into_iter().flatten().map(|entry| Dir::new(entry.path()));
            let dirs: Vec<_> = dirs.filter(|dir| dir.config_path().exists()).collect();
            ensure!(!dirs.is_empty(), "there is no kernel in {}", root.display());
            for dir in dirs {
                let config = dir.config()?;
                let source = kernels
                    .entry(config.id)
                    .or_insert(Source { name: config.name, admin_sockets: Vec::new() });
                source.admin_sockets.push(dir.admin_socket());
            }
        }
        let mut sources: Vec<Source> = kernels.into_values().collect();
        // So that k2 comes before k10.
        sources.sort_by_cached_key(|source| (source.name.len(), source.name.clone()));
        let bound = vatkeep_dashboard::Dashboard::bind(self.listen, sources, self.long_polls).await;
        let dashboard = bound.with_context(|| format!("cannot listen on {}", self.listen))?;
        global.output().either(&json!({ "url": dashboard.url() }), dashboard.url())?;
        dashboard.serve().await;
        Ok(())
    }
}
