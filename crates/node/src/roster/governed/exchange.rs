//! Two kernels, or two copies, give each other the statements that they lack, over a connection of its own.
//!
//! The dialler sends its [`Summary`], and is answered with a [`Reply`]. If they differ it sends its statements and its digests,
//! and gets the other's statements and new fingerprint. Statements prove themselves, so a dialler listens to any key: that is
//! how it learns of keys that changed while it was away. It tells nothing to a key that it does not know, and to one that
//! has been withdrawn only what concerns its member.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};
use vatkeep_charter::{Change, Charter, Digest, Signed, Summary};
use vatkeep_wire::KernelId;

use crate::{
    connect::{Connection, Connector, Manner, Stream, explain},
    pipe::move_stream,
    shared::{Shared, lock},
};

/// Release 0.5 refuses it in the handshake.
pub(crate) const ALPN_NAME: &[u8] = b"vatkeep-charter/1";
const PATIENCE: Duration = Duration::from_secs(20);
const MAX_FRAME_BYTES: u32 = 16 << 20;
/// Any more wait for the next exchange, which whoever takes these begins at once.
const BATCH_BYTES: usize = 4 << 20;
/// Each of a member's copies may be in two.
const MOST_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
enum Reply {
    Same,
    Has(Vec<Digest>),
    NotOfThisNetwork,
    /// All that a former member is told: the appointments, up to any expulsion of it.
    Last(Vec<Signed>),
}

async fn send(stream: &mut Stream, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    stream.write_all(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()).await?;
    Ok(stream.flush().await?)
}

async fn receive<T: DeserializeOwned>(stream: &mut Stream) -> Result<T> {
    let length = stream.read_u32_le().await.map_err(|error| anyhow!(explain(&error)))?;
    ensure!(length <= MAX_FRAME_BYTES, "it sent a frame of {length} bytes");
    let mut bytes = Vec::new();
    stream.take(length.into()).read_to_end(&mut bytes).await?;
    postcard::from_bytes(&bytes).context("it sent a malformed frame")
}

fn digests(charter: Option<&Charter>) -> Vec<Digest> {
    charter.into_iter().flat_map(Charter::current).map(|(digest, _)| digest).collect()
}

fn batch<'a>(statements: impl Iterator<Item = &'a Signed>) -> Vec<Signed> {
    let mut bytes = 0;
    let fits = |signed: &&Signed| {
        let has_room = bytes < BATCH_BYTES;
        bytes += postcard::to_stdvec(signed).expect("it is plain data").len();
        has_room
    };
    statements.take_while(fits).cloned().collect()
}

fn concerning(charter: &Charter, member: KernelId, has: &[Digest]) -> Vec<Signed> {
    batch(charter.lacking(has).filter(|it| it.change().member().is_none_or(|about| about == member)))
}

impl Shared {
    fn knows(&self, member: KernelId, key: crate::PublicKey) -> bool {
        let members = self.members();
        members.owner(key).or(members.retired_owner(key)) == Some(member)
    }

    /// Fails unless the two then have the same charter.
    pub(super) async fn exchange_with(
        self: &Arc<Self>,
        member: KernelId,
        addresses: &[String],
    ) -> Result<()> {
        let connector = Connector { home: self.side.clone(), ..self.connector() };
        let manner = Manner { is_for_charter: true, ..Manner::default() };
        let connection = connector.dial_in(&manner, member, addresses).await.map_err(|why| anyhow!(why))?;
        timeout(PATIENCE, self.lead_exchange(connection)).await.ok().context("it went silent")?
    }

    async fn lead_exchange(
        self: &Arc<Self>,
        Connection { member, key, mut stream, .. }: Connection,
    ) -> Result<()> {
        let earlier = self.roster.charter();
        send(&mut stream, &self.roster.summary().context("this kernel has no charter")?).await?;
        let has = match receive(&mut stream).await? {
            Reply::Same => {
                if earlier.is_some() {
                    self.note_heard(member, earlier);
                }
                return Ok(());
            }
            Reply::Has(digests) => digests,
            Reply::NotOfThisNetwork => {
                if self.members().owner(key) == Some(member) {
                    lock(&self.roster.spreading.heard).insert(member, false);
                }
                bail!("it has not joined this network");
            }
            Reply::Last(statements) => {
                self.hear_statements(statements).await;
                bail!("it no longer counts this kernel as a member");
            }
        };
        let charter = self.roster.charter();
        let told = match charter.as_deref() {
            Some(charter) if self.knows(member, key) => {
                self.last_word(charter, member).unwrap_or_else(|| batch(charter.lacking(&has)))
            }
            Some(charter) if charter.has_listed(member, key) => concerning(charter, member, &has),
            _ => Vec::new(),
        };
        send(&mut stream, &(told, digests(charter.as_deref()))).await?;
        let (statements, theirs): (Vec<Signed>, Option<Summary>) = receive(&mut stream).await?;
        let is_all = statements.is_empty();
        let rival = self.hear_statements(statements).await;
        if !has.is_empty() && (is_all || rival.is_some() || self.roster.summary() == theirs) {
            self.note_heard(member, earlier);
        }
        if [self.roster.summary(), charter.map(|it| it.summary())].contains(&theirs) {
            return Ok(());
        }
        rival.inspect(|term| self.note_rival(member, *term));
        bail!("its charter still differs")
    }

    fn last_word(&self, charter: &Charter, member: KernelId) -> Option<Vec<Signed>> {
        let is_member = charter.seats().get(&member).is_some_and(|seat| seat.is_on_the_roster());
        let is_its_expulsion =
            |it: &&Signed| matches!(it.change(), Change::Expel { member: it } if it.id == member);
        (member != self.config.id && (!is_member || self.roster.is_retired(member))).then(|| {
            let all = || charter.current().map(|(_, signed)| signed);
            let through = all().position(|it| is_its_expulsion(&it)).map_or(usize::MAX, |place| place + 1);
            batch(
                all()
                    .take(through)
                    .filter(|it| is_its_expulsion(it) || matches!(it.change(), Change::Appoint { .. })),
            )
        })
    }

    /// A member or a copy has dialled with [`ALPN_NAME`].
    pub fn take_exchange(self: &Arc<Self>, connection: Connection) {
        let place = lock(&self.roster.spreading.answering).entry(connection.member).or_default().clone();
        if Arc::strong_count(&place) <= MOST_AT_ONCE + 1 {
            let shared = self.clone();
            self.side.spawn(async move {
                drop((timeout(PATIENCE, shared.answer_exchange(connection)).await, place))
            });
        }
    }

    async fn answer_exchange(
        self: Arc<Self>,
        Connection { member, key, mut stream, .. }: Connection,
    ) -> Result<()> {
        move_stream(&mut stream, &self.side)?;
        let theirs: Summary = receive(&mut stream).await?;
        let charter = self.roster.charter();
        let reply = match self.roster.summary().filter(|ours| ours.network == theirs.network) {
            None => Reply::NotOfThisNetwork,
            Some(_) if let Some(word) = charter.as_deref().and_then(|it| self.last_word(it, member)) => {
                Reply::Last(word)
            }
            Some(_) if !self.knows(member, key) => {
                Reply::Last(charter.as_deref().map(|it| concerning(it, member, &[])).unwrap_or_default())
            }
            Some(ours) if ours == theirs => Reply::Same,
            Some(_) => Reply::Has(digests(charter.as_deref())),
        };
        send(&mut stream, &reply).await?;
        let mut has_all = matches!(reply, Reply::Same) && charter.is_some();
        if let Reply::Has(_) = reply {
            let (statements, has): (_, Vec<Digest>) = receive(&mut stream).await?;
            self.hear_statements(statements).await;
            let present = self.roster.charter();
            has_all = !has.is_empty()
                && present.as_ref().is_some_and(|it| has.iter().all(|digest| it.find(*digest).is_some()));
            let lacking = present.map(|it| batch(it.lacking(&has))).unwrap_or_default();
            send(&mut stream, &(lacking, self.roster.summary())).await?;
        }
        // A member that cannot be dialled vouches only so.
        if has_all && self.members().roster().member(member).is_some_and(|it| it.addresses.is_empty()) {
            self.note_heard(member, charter);
        }
        Ok(stream.shutdown().await?)
    }
}
