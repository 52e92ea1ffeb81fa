//! `archive`: continuous backup.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use vatkeep_archive::{Archive, Credentials};
use vatkeep_node::{ArchiveSettings, Config, Dir};

use crate::operator::Operator;
use crate::output::{Output, bar, count, size};

#[derive(clap::Subcommand)]
pub enum ArchiveVerb {
    /// Back up to this place from the next start on. A bucket's credentials are taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    Set {
        /// A directory, or s3://BUCKET/PREFIX
        place: String,
        /// The address of the bucket's store
        #[arg(long, value_name = "URL")]
        endpoint: Option<String>,
        /// Default: us-east-1
        #[arg(long)]
        region: Option<String>,
        /// PEM certificates to trust in place of the system's
        #[arg(long, value_name = "FILE")]
        ca: Option<PathBuf>,
        /// How long every point can be restored. Default: 7
        #[arg(long, value_name = "DAYS")]
        keep_days: Option<u32>,
    },
    /// Send nothing more from the next start on. The archive and its key stay
    Unset,
    /// The stretches of time that can be restored
    List,
    /// Read and check all that a restore to any point would need
    Verify,
}

impl ArchiveVerb {
    pub fn run(self, operator: &Operator) -> Result<()> {
        let Operator { dir, config, output, .. } = operator;
        match self {
            Self::Set { place, endpoint, region, ca, keep_days } => {
                let ca = ca.map(std::path::absolute).transpose()?;
                let place = match place.is_empty() || place.contains("://") {
                    true => place,
                    false if crate::remote::sent_folder().is_some() && !place.starts_with('/') => {
                        anyhow::bail!("give the directory's whole path at the kernel's machine")
                    }
                    false => std::path::absolute(place)?.to_str().context("the path is not UTF-8")?.into(),
                };
                set(dir, config, ArchiveSettings { place, endpoint, region, ca, keep_days }, *output)
            }
            Self::Unset => {
                stage(dir, config, None)?()?;
                output.done("From its next start, the kernel sends nothing to an archive.")
            }
            Self::List => list(operator),
            Self::Verify => {
                let bar = bar(0, "{pos}/{len} objects");
                let progress = |done, all| bar.update(|bar| _ = (bar.set_len(all), bar.set_pos(done)));
                let (objects, until) = using(operator, |archive| {
                    let whole = archive.stretches()?.into_iter().rfind(|stretch| stretch.bytes.is_some());
                    let whole = whole.context("the kernel has not finished sending its rows there")?;
                    Ok((archive.verify(&progress)?, whole.until))
                })?;
                drop(bar);
                output.either(
                    &json!({ "objects": objects, "until": until.to_string() }),
                    format_args!("The archive is whole: {}, up to {until}.", count(objects, "object")),
                )
            }
        }
    }
}

/// Runs `job` on the kernel's archive, which any error then names.
pub fn using<T>(operator: &Operator, job: impl FnOnce(Archive) -> Result<T>) -> Result<T> {
    let settings =
        operator.config.archive.as_ref().context("this kernel has no archive; see `vatkeep archive set`")?;
    let done = settings.open(&operator.dir, operator.config.id).and_then(job);
    done.with_context(|| format!("the archive at {}", settings.place))
}

/// Returns what puts the settings in force. A file that has them already is not written, since it may be read-only.
fn stage(
    dir: &Dir,
    config: &Config,
    archive: Option<ArchiveSettings>,
) -> Result<impl FnOnce() -> Result<()>> {
    let (is_wanted, next) = (archive.is_some(), Config { archive, ..config.clone() });
    let staged = (next != *config).then(|| next.stage(&dir.config_path())).transpose()?;
    Ok(move || staged.map_or(Ok(()), |staged| staged.commit()).and_then(|()| dir.want_archive(is_wanted)))
}

fn set(dir: &Dir, config: &Config, settings: ArchiveSettings, output: Output) -> Result<()> {
    let variable = |name| Some(std::env::var(name).ok()?.trim().to_owned()).filter(|text| !text.is_empty());
    let credentials = variable("AWS_ACCESS_KEY_ID").zip(variable("AWS_SECRET_ACCESS_KEY")).map(
        |(access_key_id, secret_access_key)| Credentials {
            access_key_id,
            secret_access_key,
            session_token: variable("AWS_SESSION_TOKEN"),
        },
    );
    let commit = stage(dir, config, Some(settings.clone()))?;
    let is_new =
        settings.prepare(dir, credentials).with_context(|| format!("the archive at {}", settings.place))?;
    commit()?;
    if is_new {
        eprintln!(
            "Nothing can be restored without {}. Keep it away from this machine and from the archive,\n\
             with key.pem, kernel.toml and roster.*.",
            dir.path().join("archive.key").display()
        );
    }
    if is_new && config.copies.is_some() {
        eprintln!("Give archive.key to each other copy, and run this command there too.");
    }
    output.done(format_args!(
        "From its next start, the kernel backs up to {}, and keeps every point of the last {}.",
        settings.place,
        match settings.keep().as_secs() / 86_400 {
            1 => "day".into(),
            days => format!("{days} days"),
        }
    ))
}

fn list(operator: &Operator) -> Result<()> {
    let row = |it: vatkeep_archive::Stretch| {
        json!({
            "stream": it.stream.to_string(),
            "incarnation": it.incarnation,
            "from": it.from.to_string(),
            "until": it.until.to_string(),
            "bytes": it.bytes,
            "fault": it.fault,
        })
    };
    let rows: Vec<_> = using(operator, |archive| archive.stretches())?.into_iter().map(row).collect();
    operator.output.rows(&["STREAM", "INCARNATION", "FROM", "UNTIL", "TO READ"], &rows, |row| {
        let text = |key: &str| row[key].as_str().map_or_else(|| row[key].to_string(), Into::into);
        let to_read = row["fault"].as_str().map(Into::into).or(row["bytes"].as_u64().map(size));
        let cells = ["stream", "incarnation", "from", "until"].map(text).into_iter();
        cells.chain([to_read.unwrap_or_else(|| "it lacks some rows".into())]).collect()
    })
}
