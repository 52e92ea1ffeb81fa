//! `dashboard`: finds the kernels under some directories or in an access file, and serves a read-only page about them.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use vatkeep_client::Admin;
use vatkeep_dashboard::Source;
use vatkeep_node::Dir;
use walkdir::WalkDir;

use crate::operator::Global;
use crate::remote;

#[derive(clap::Args)]
pub struct Dashboard {
    /// Kernels' directories, or directories of them such as the one that `up` makes. Default: --dir
    #[arg(value_name = "DIRECTORY")]
    roots: Vec<PathBuf>,
    /// A loopback address
    #[arg(long, default_value = "127.0.0.1:7399", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Methods that are meant to wait, which the p99 leaves out
    #[arg(
        long,
        default_value = "follow,next,payment,file_outcomes",
        value_delimiter = ',',
        value_name = "METHODS"
    )]
    long_polls: Vec<String>,
}

impl Dashboard {
    fn sources(&self, global: &Global) -> Result<Vec<Source>> {
        if let Some((access, identity)) = global.remote.access()? {
            ensure!(self.roots.is_empty(), "give either directories or --remote");
            // It keeps a few connections to each.
            let maximum = getrlimit(Resource::Nofile).maximum;
            setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
            let sources = access.kernels.into_iter().map(|kernel| {
                let copy = |address| remote::admin(&identity, &kernel.name, &kernel.keys, vec![address]);
                Source { copies: kernel.addresses.into_iter().map(copy).collect(), name: kernel.name }
            });
            return Ok(sources.collect());
        }
        let mut kernels = HashMap::new();
        for root in if self.roots.is_empty() { vec![global.dir.clone()] } else { self.roots.clone() } {
            let dirs =
                WalkDir::new(&root).max_depth(1).into_iter().flatten().map(|entry| Dir::new(entry.path()));
            let dirs: Vec<_> = dirs.filter(|dir| dir.config_path().exists()).collect();
            ensure!(!dirs.is_empty(), "there is no kernel in {}", root.display());
            for dir in dirs {
                let config = dir.config()?;
                let source =
                    kernels.entry(config.id).or_insert(Source { name: config.name, copies: Vec::new() });
                source.copies.push(Admin::new(dir.admin_socket()));
            }
        }
        Ok(kernels.into_values().collect())
    }

    pub async fn run(self, global: &Global) -> Result<()> {
        let mut sources = self.sources(global)?;
        // So that k2 comes before k10.
        sources.sort_by_cached_key(|source| (source.name.len(), source.name.clone()));
        let bound = vatkeep_dashboard::Dashboard::bind(self.listen, sources, self.long_polls).await;
        let dashboard = bound.with_context(|| format!("cannot listen on {}", self.listen))?;
        global.output().either(&json!({ "url": dashboard.url() }), dashboard.url())?;
        dashboard.serve().await;
        Ok(())
    }
}
