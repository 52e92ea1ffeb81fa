//! What `restore` reads: a backup's file, or a point of the archive.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use vatkeep_archive::{StreamId, Time};
use vatkeep_store::{Disk, Options, Store};

use crate::archive::using;
use crate::operator::Operator;
use crate::output::{bar, size};

const FIGURES: &str = "{bytes}/{total_bytes} at {bytes_per_sec}";

type Fill = Box<dyn FnOnce(Arc<dyn Disk>, Options) -> Result<()>>;

#[derive(clap::Args)]
pub struct Source {
    #[arg(required_unless_present = "archive")]
    backup: Option<PathBuf>,
    /// The kernel's key.pem of the time of the backup, if it has been rotated and backup.keys is lost
    #[arg(long, conflicts_with = "archive", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Take the latest point of the archive that kernel.toml names, in place of a file
    #[arg(long, conflicts_with = "backup")]
    archive: bool,
    /// Take its last point at or before this time, such as 2027-01-05T15:02:11Z
    #[arg(long, conflicts_with = "backup", value_name = "TIME")]
    at: Option<Time>,
    /// Take a point of this stream, as `archive list` names it
    #[arg(long, conflicts_with = "backup")]
    stream: Option<StreamId>,
}

impl Source {
    pub fn open(&self, operator: &Operator) -> Result<Fill> {
        let store = operator.dir.store_path();
        let failure =
            move |what: &dyn std::fmt::Display| format!("cannot restore {what} into {}", store.display());
        if let Some(path) = self.backup.clone() {
            ensure!(path.is_file(), "there is no backup file at {}", path.display());
            let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let (length, key) =
                (file.metadata()?.len(), self.key.as_deref().map(vatkeep_node::Key::load).transpose()?);
            let file =
                operator.dir.open_backup(BufReader::new(file), key).context(failure(&path.display()))?;
            return Ok(Box::new(move |disk, options| {
                let from = BufReader::new(bar(length, FIGURES).wrap_read(file));
                Store::restore(disk, options, from).context(failure(&path.display()))
            }));
        }
        let time = self.at.unwrap_or(Time::LATEST);
        let (point, archive) = using(operator, |archive| Ok((archive.find(time, self.stream)?, archive)))?;
        let known = match operator.dir.last_incarnation()?.0 {
            0 => point.first_incarnation,
            known => known,
        };
        ensure!(
            self.stream.is_some() || point.incarnation <= known,
            "the archive ends with incarnation {}, but this directory knows of none after {known}, so that may be a \
             rehearsal's. Give --stream {} for it, or another from `vatkeep archive list`",
            point.incarnation,
            point.stream
        );
        eprintln!(
            "The archive has incarnation {} as it was at {}, in {}.",
            point.incarnation,
            point.at,
            size(point.bytes())
        );
        if let Some(later) = point.unfinished {
            eprintln!("The kernel ran until {later} at least, but had not finished sending its rows again.");
        }
        if let Some(since) = operator.dir.archive_lacks_since()?.filter(|since| point.lacks(*since, time)) {
            eprintln!(
                "When this copy last ran, the archive lacked all the work since {since}, which is over 2 s."
            );
        }
        if let Some(next) = point.may_lack_until {
            eprintln!(
                "Some work from before {time} may be only in the next point, since it was dated late: --at {next}."
            );
        }
        Ok(Box::new(move |disk, options| {
            let bar = bar(point.bytes(), FIGURES);
            archive.restore(&point, disk, options, &|bytes| bar.inc(bytes)).context(failure(&"the archive"))
        }))
    }
}
