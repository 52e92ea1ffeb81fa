//! A backup is an [age](https://age-encryption.org) file, whose keys are derived from those of its kernel's copies. So `key.pem`,
//! which a restore needs anyway, opens it, and there is no other secret to lose.

use std::{
    io::{BufRead, Read, Write},
    path::PathBuf,
};

use age::{
    Decryptor, Encryptor,
    pq::{Identity, Recipient},
    secrecy::ExposeSecret,
};
use anyhow::{Context, Result, bail};
use bech32::{Bech32, Hrp};

use crate::{Dir, Key, PublicKey, files};

/// Has a line for each earlier key: its public half, and what opens its backups.
const EARLIER_KEYS: &str = "backup.keys";
/// Has a line for each other copy's key: its public half, what seals backups for it, and the copy's number unless 0.6 wrote it.
const RECIPIENTS: &str = "backup.recipients";
const MAGIC: &[u8] = b"age-encryption.org/";

fn identities(key: &Key) -> impl Iterator<Item = Identity> {
    key.backup_secrets().map(|secret| {
        // The library takes keys only as text.
        let text = bech32::encode_upper::<Bech32>(Hrp::parse_unchecked("AGE-SECRET-KEY-PQ-"), &secret);
        text.expect("it is short").parse().expect("any 32 bytes are one")
    })
}

pub(crate) fn recipient(key: &Key) -> Recipient {
    identities(key).next().expect("each key has one").to_public()
}

pub(super) fn seal(
    recipients: &[Recipient],
    to: impl Write,
    fill: impl FnOnce(&mut dyn Write) -> vatkeep_store::Result<u64>,
) -> Result<()> {
    let mut sealed = Encryptor::with_recipients(recipients.iter().map(|it| it as _))?.wrap_output(to)?;
    fill(&mut sealed)?;
    Ok(sealed.finish()?.flush()?)
}

fn pairs<T: std::str::FromStr>(text: &str) -> Option<Vec<(PublicKey, T)>> {
    let parse = |line: &[&str]| Some((line[0].parse().ok()?, line.get(1)?.parse().ok()?));
    Vec::from_iter(text.split_whitespace()).chunks(2).map(parse).collect()
}

impl Dir {
    fn earlier_backup_keys(&self) -> Result<String> {
        let path = self.path().join(EARLIER_KEYS);
        if files::exists(&path)? { files::read_secret(&path) } else { Ok(String::new()) }
    }

    pub(crate) fn earlier_identities(&self) -> Result<Vec<(PublicKey, Identity)>> {
        pairs(&self.earlier_backup_keys()?).with_context(|| format!("{EARLIER_KEYS} is damaged"))
    }

    pub(crate) fn recipients_path(&self) -> PathBuf {
        self.path().join(RECIPIENTS)
    }

    pub(super) fn recipients_of_copies(&self) -> Result<Vec<(PublicKey, Recipient, Option<u64>)>> {
        let path = self.recipients_path();
        let text = if files::exists(&path)? { files::read_text(&path)? } else { String::new() };
        let parse = |line: &str| {
            let mut words = line.split_whitespace();
            Some((
                words.next()?.parse().ok()?,
                words.next()?.parse().ok()?,
                words.next().map(str::parse).transpose().ok()?,
            ))
        };
        let all: Option<_> = text.lines().map(parse).collect();
        all.with_context(|| format!("{RECIPIENTS} is damaged; delete it, and restart this copy"))
    }

    /// That one of the `others` now has this key, and may be away when a backup is made.
    pub(crate) fn note_recipient(
        &self,
        copy: u64,
        others: &[u64],
        key: PublicKey,
        recipient: Recipient,
    ) -> Result<()> {
        let mut known = self.recipients_of_copies()?;
        let is_unrotated = known.is_empty() && key == self.key()?.public();
        if is_unrotated || known.iter().any(|(its, _, owner)| (*its, *owner) == (key, Some(copy))) {
            return Ok(());
        }
        known.retain(|(its, _, owner)| owner.map_or(*its != key, |owner| owner != copy));
        known.push((key, recipient, Some(copy)));
        if others.iter().all(|other| known.iter().any(|(.., owner)| *owner == Some(*other))) {
            known.retain(|(.., owner)| owner.is_some());
        }
        let lines = String::from_iter(known.iter().map(|(key, recipient, owner)| {
            format!("{key} {recipient} {}\n", owner.map(|it| it.to_string()).unwrap_or_default())
        }));
        files::write_file(&self.recipients_path(), lines.as_bytes(), 0o600)
    }

    /// Call it before the present key is replaced, or with the directory of a new copy.
    pub fn pass_on_backup_keys(&self, to: &Self) -> Result<()> {
        let (mut text, key) = (format!("{}\n", self.earlier_backup_keys()?.trim_end()), self.key()?);
        text.extend(
            identities(&key).map(|it| format!("{} {}\n", key.public(), it.to_string().expose_secret())),
        );
        files::write_file(&to.path().join(EARLIER_KEYS), text.trim_start().as_bytes(), 0o600)
    }

    /// What is in a backup's file. Releases before 0.6 did not encrypt it.
    pub fn open_backup<'a>(
        &self,
        mut file: impl BufRead + 'a,
        other_key: Option<Key>,
    ) -> Result<Box<dyn Read + 'a>> {
        if !file.fill_buf()?.starts_with(MAGIC) {
            return Ok(Box::new(file));
        }
        let mut identities = Vec::from_iter(
            [Some(self.key()?), self.next_key()?, other_key].iter().flatten().flat_map(identities),
        );
        identities.extend(self.earlier_identities()?.into_iter().map(|(_, identity)| identity));
        match Decryptor::new_buffered(file).and_then(|it| it.decrypt(identities.iter().map(|it| it as _))) {
            Err(age::DecryptError::NoMatchingKeys) => bail!(
                "it is another kernel's, or was made with an earlier key; put {EARLIER_KEYS} back, or give the key.pem of that time with --key"
            ),
            opened => Ok(Box::new(opened.context("it is damaged")?)),
        }
    }
}
