//! An archive's objects, sealed and opened. Every call blocks, so none may be made in an asynchronous task.

use std::{
    collections::VecDeque,
    io::Read,
    str::FromStr,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, path::Path};
use serde::{Serialize, de::DeserializeOwned};
use tokio::runtime::{Builder, Runtime};
use vatkeep_wire::KernelId;

use crate::{
    Key, Place, Time,
    layout::{FIRST_FORMAT, FORMAT, HORIZONS, Horizon, Label, Name, STREAMS},
    listing::walk,
};

/// A request is given up after this, and a further millisecond for each hundred bytes that it sends. That part doubles
/// with each upload in a row that is given up.
const PATIENCE: Duration = Duration::from_secs(15);
const LEAST_BYTES_PER_MS: usize = 100;
const MOST_DOUBLINGS: u32 = 5;
/// Within an answer.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
/// The most that an object of 0.6 lacks.
const ADDED_FIELDS: usize = 4;
const DELETED_AT_ONCE: usize = 200;
/// Enough requests at once to fill a link to a distant store.
pub(crate) const READ_AT_ONCE: usize = 24;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime =
        Builder::new_multi_thread().worker_threads(2).thread_name("archive-io").enable_all().build();
    let runtime = runtime.expect("the system can start a thread");
    vatkeep_api::blocking::wait_for_threads(runtime.handle());
    runtime
});

/// The store has answered, so asking again will not help.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("`{0}` is missing")]
    Missing(Name),
    #[error("`{0}` is damaged")]
    Damaged(Name),
}

#[derive(Debug, thiserror::Error)]
#[error("its store did not answer in {} s", .0.as_secs())]
pub(crate) struct Unanswered(Duration);

/// An error is one of reaching the store.
pub(crate) type Fetched<T> = Result<Result<T, Fault>>;

#[derive(Clone)]
pub struct Archive {
    objects: Arc<dyn ObjectStore>,
    place: Arc<Place>,
    key: Key,
    pub(crate) label: Label,
    /// The latest of any object that has been read.
    pub(crate) format: Arc<AtomicU32>,
    pub(crate) end_path: Option<Arc<std::path::Path>>,
}

impl Archive {
    pub fn open(place: Place, key: Key, kernel: KernelId) -> Result<Self> {
        Self::unlabelled(place, key, kernel)?.labelled()
    }

    pub(crate) fn labelled(self) -> Result<Self> {
        let label: Label = match self.fetch(Name::Label)? {
            Ok(label) => label,
            Err(Fault::Missing(_)) => bail!("there is no archive there, or it has lost its `label`"),
            Err(Fault::Damaged(_)) => bail!("it was made with another key, or its `label` is damaged"),
        };
        ensure!(label.kernel == self.label.kernel, "it belongs to another kernel, {}", label.kernel);
        Ok(Self { label, ..self })
    }

    /// Whether any part of an archive is there.
    pub fn exists(place: Place) -> Result<bool> {
        let archive = Self::unlabelled(place, Key::generate(), KernelId::default())?;
        Ok(archive.written_at(Name::Label)?.is_some() || !archive.children::<String>(STREAMS)?.is_empty())
    }

    pub fn create(place: Place, key: Key, kernel: KernelId) -> Result<Self> {
        let archive = Self::unlabelled(place, key, kernel)?;
        archive.put_new(Name::Label, archive.seal(FIRST_FORMAT, Name::Label, &archive.label), 0)?;
        Ok(archive)
    }

    /// It makes no request. Only for a [`crate::Shipper`], which reads the label before it writes.
    pub fn unlabelled(place: Place, key: Key, kernel: KernelId) -> Result<Self> {
        let label = Label { kernel, random: crate::random() };
        let format = Arc::new(FIRST_FORMAT.into());
        Ok(Self { objects: place.connect()?, place: Arc::new(place), key, label, format, end_path: None })
    }

    pub(crate) fn seal(&self, format: u32, name: Name, contents: &impl Serialize) -> Bytes {
        let whole = (format, name.to_string(), contents);
        let seal = || -> Result<Vec<u8>> {
            let bytes = postcard::experimental::serialized_size(&whole)?;
            // With room for the header and the tags, nothing is copied again.
            let sealed = Vec::with_capacity(bytes + bytes / 1024 + 4096);
            let encryptor = age::Encryptor::with_recipients([&self.key.0.1 as _].into_iter())?;
            Ok(postcard::to_io(&whole, encryptor.wrap_output(sealed)?)?.finish()?)
        };
        seal().expect("it has a recipient, and writes our own types to memory").into()
    }

    /// It may be repeated with the same bytes.
    pub(crate) fn put(&self, name: Name, sealed: Bytes, times_unanswered: u32) -> Result<()> {
        self.place.check_room()?;
        self.put_new(name, sealed, times_unanswered.min(MOST_DOUBLINGS))
    }

    fn put_new(&self, name: Name, sealed: Bytes, doublings: u32) -> Result<()> {
        let path = path(name);
        match self.wait(
            sealed.len() << doublings,
            self.objects.put_opts(&path, sealed.clone().into(), PutMode::Create.into()),
        )? {
            Err(object_store::Error::AlreadyExists { .. }) => match self.get(name, sealed.len() as u64)? {
                Ok(Some(found)) if found == sealed => Ok(()),
                Ok(_) => Err(Fault::Damaged(name).into()),
                Err(_) => bail!("its store reported a conflict"),
            },
            put => put.map(drop).map_err(plainly),
        }
    }

    /// `None` if it is longer.
    fn get(&self, name: Name, most_bytes: u64) -> Fetched<Option<Vec<u8>>> {
        let found = match self.wait(0, self.objects.get(&path(name)))? {
            Err(object_store::Error::NotFound { .. }) => return Ok(Err(Fault::Missing(name))),
            found => found.map_err(plainly)?,
        };
        if found.meta.size > most_bytes {
            return Ok(Ok(None));
        }
        let mut bytes = Vec::new();
        match found.payload {
            GetResultPayload::File(mut file, _) => _ = file.read_to_end(&mut bytes)?,
            GetResultPayload::Stream(mut parts) => {
                while let Some(part) = within(LONGEST_SILENCE, parts.try_next())?.map_err(plainly)? {
                    bytes.extend_from_slice(&part);
                }
            }
        }
        Ok(Ok(Some(bytes)))
    }

    pub(crate) fn fetch<T: DeserializeOwned>(&self, name: Name) -> Fetched<T> {
        Ok(self.fetch_up_to(name, u64::MAX)?.map(|found| found.expect("none is longer")))
    }

    /// `None` if it is longer.
    pub(crate) fn fetch_up_to<T: DeserializeOwned>(&self, name: Name, most_bytes: u64) -> Fetched<Option<T>> {
        let decrypt =
            |sealed: Vec<u8>| age::decrypt(&self.key.0.0, &sealed).map_err(|_| Fault::Damaged(name));
        let mut plain = match self.get(name, most_bytes)?.and_then(|sealed| sealed.map(decrypt).transpose()) {
            Ok(Some(plain)) => plain,
            other => return Ok(other.map(|_| None)),
        };
        plain.extend([0; ADDED_FIELDS]);
        let contents = match postcard::take_from_bytes::<(u32, &str)>(&plain) {
            Ok(((format @ FIRST_FORMAT..=FORMAT, its_name), rest)) if its_name == name.to_string() => {
                self.format.fetch_max(format, Relaxed);
                postcard::from_bytes(rest).ok()
            }
            Ok(((format, _), _)) if format > FORMAT => {
                bail!("`{name}` has format {format}, and this version reads only formats up to {FORMAT}")
            }
            _ => None,
        };
        Ok(contents.map(Some).ok_or(Fault::Damaged(name)))
    }

    /// By the store's clock. `None` if it is missing.
    pub(crate) fn written_at(&self, name: Name) -> Result<Option<Time>> {
        match self.wait(0, self.objects.head(&path(name)))? {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(time_of(&found.map_err(plainly)?))),
        }
    }

    /// The names directly under `folder` that parse, in order.
    pub(crate) fn children<T: FromStr + Ord>(&self, folder: &str) -> Result<Vec<T>> {
        let paths: Vec<String> = match &*self.place {
            Place::Directory { path, .. } => walk(path, folder, 1)?.into_iter().map(|it| it.0).collect(),
            Place::S3(_) => {
                let listed =
                    self.wait(0, self.objects.list_with_delimiter(Some(&folder.into())))?.map_err(plainly)?;
                let objects = listed.objects.into_iter().map(|object| object.location);
                listed.common_prefixes.into_iter().chain(objects).map(Into::into).collect()
            }
        };
        let mut children: Vec<T> =
            paths.iter().filter_map(|path| path.rsplit('/').next()?.parse().ok()).collect();
        children.sort();
        Ok(children)
    }

    /// Every object under `folder`, in order, and when it was written.
    pub(crate) fn list(&self, folder: &str) -> Result<Vec<(Name, Time)>> {
        let mut found = Vec::new();
        let mut note = |path: &str, at| found.extend(Name::parse(path).map(|name| (name, at)));
        if let Place::Directory { path, .. } = &*self.place {
            walk(path, folder, usize::MAX)?.into_iter().for_each(|(path, at)| note(&path, at));
        } else {
            let _inside = RUNTIME.enter();
            let mut listing = self.objects.list(Some(&folder.into()));
            while let Some(object) = self.wait(0, listing.try_next())?.map_err(plainly)? {
                note(object.location.as_ref(), time_of(&object));
            }
        }
        found.sort();
        Ok(found)
    }

    pub(crate) fn delete(&self, names: &[impl ToString]) -> Result<()> {
        for some in names.chunks(DELETED_AT_ONCE) {
            let paths: Vec<_> = some.iter().map(|name| Ok(name.to_string().into())).collect();
            let deleted =
                async { self.objects.delete_stream(stream::iter(paths).boxed()).collect::<Vec<_>>().await };
            for result in self.wait(0, deleted)? {
                if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                    result.map_err(plainly)?;
                }
            }
        }
        Ok(())
    }

    /// No earlier point is promised.
    pub(crate) fn horizon(&self) -> Result<Horizon> {
        Ok(self.children(HORIZONS)?.pop().unwrap_or_default())
    }

    /// The object is empty, so that a full store may still take it.
    pub(crate) fn advance_horizon(&self, to: Horizon) -> Result<()> {
        self.wait(0, self.objects.put(&to.to_string().into(), Bytes::new().into()))?.map_err(plainly)?;
        let is_earlier = |name: &String| name.parse().is_ok_and(|it: Horizon| it < to);
        let earlier = self.children(HORIZONS)?.into_iter().filter(is_earlier);
        self.delete(&earlier.map(|name| format!("{HORIZONS}/{name}")).collect::<Vec<_>>())
    }

    fn wait<T>(&self, sent_bytes: usize, request: impl Future<Output = T>) -> Result<T> {
        let patience = match *self.place {
            // A file system cannot be interrupted, so each new try would only strand another thread.
            Place::Directory { .. } => Duration::MAX,
            Place::S3(_) => PATIENCE + Duration::from_millis((sent_bytes / LEAST_BYTES_PER_MS) as u64),
        };
        within(patience, request)
    }
}

fn within<T>(patience: Duration, request: impl Future<Output = T>) -> Result<T> {
    let answer = RUNTIME.block_on(async { tokio::time::timeout(patience, request).await });
    Ok(answer.map_err(|_| Unanswered(patience))?)
}

fn path(name: Name) -> Path {
    name.to_string().into()
}

fn time_of(object: &ObjectMeta) -> Time {
    Time(object.last_modified.timestamp_millis().try_into().unwrap_or(0))
}

/// Each layer of the library's error repeats the next, and adds timings that differ at each try.
fn plainly(error: object_store::Error) -> anyhow::Error {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    let what = match error {
        PermissionDenied { .. } | Unauthenticated { .. } => "its store refused the credentials",
        _ => "its store failed",
    };
    let cause = anyhow::Error::new(error).root_cause().to_string();
    anyhow!("{what}: {:.400}", cause.split_whitespace().collect::<Vec<_>>().join(" ").trim_end_matches(':'))
}

/// Does up to `width` pieces of work at once, and gives their results in order.
pub(crate) fn in_order<T: Send + 'static, U: Send + 'static>(
    items: impl IntoIterator<Item = T>,
    width: impl Fn() -> usize,
    work: impl Fn(T) -> U + Clone + Send + 'static,
) -> impl Iterator<Item = U> {
    let (mut items, mut running) = (items.into_iter().fuse(), VecDeque::new());
    std::iter::from_fn(move || {
        for item in items.by_ref().take(width().saturating_sub(running.len())) {
            let work = work.clone();
            running.push_back(RUNTIME.spawn_blocking(move || work(item)));
        }
        Some(RUNTIME.block_on(running.pop_front()?).expect("the work does not panic"))
    })
}
