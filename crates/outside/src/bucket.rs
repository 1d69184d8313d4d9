//! A prefix of a bucket in S3-compatible storage.

use std::{
    collections::{HashSet, VecDeque},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Digest, Result, error};
use halocline_formats::files::{Blob, Entry, Files, Kind, Stamp, changed};
use object_store::{
    BackoffConfig, ClientOptions, Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMode, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3, AmazonS3Builder, AwsCredential},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path as Key,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    config::Location,
    listings,
    places::{Place, Readers},
    refusals::{self, is_outage, is_race},
};

/// How long a failing request is tried again.
const RETRY_TIME: Duration = Duration::from_secs(30);
/// The longest wait between two tries.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// For this long after a request has failed all that time, each is tried only once more. Otherwise a
/// node that is cut off would hold each piece of work for as long, before another got it.
const OUTAGE_TIME: Duration = Duration::from_secs(60);
/// How long to try a write that the library will not try again.
const RESET_TIME: Duration = Duration::from_secs(3);
/// How long a read may stand still. A whole chunk may take any time.
const STALL_TIME: Duration = Duration::from_secs(20);
/// How long a write may take. The client's timer runs on while it sends, until the answer starts.
const WRITE_TIME: Duration = Duration::from_secs(300);
/// A header is read a few bytes at a time, so small reads are served from a few blocks of this size.
const BLOCK_BYTES: u64 = 128 << 10;
const BLOCKS: usize = 16;
/// How many objects are asked for their state at a time, where a listing does not give it.
const HEADS: usize = 32;

#[derive(Clone)]
pub struct Bucket {
    patient: Clients,
    hasty: Clients,
    /// When a request last failed in an outage, unless one has succeeded since.
    outage: Arc<Mutex<Option<Instant>>>,
    prefix: PathBuf,
    runtime: Handle,
    secrets: Arc<[String]>,
}

#[derive(Clone)]
struct Clients {
    reader: AmazonS3,
    writer: AmazonS3,
}

impl Bucket {
    pub fn new(location: &Location, name: &str, prefix: &str, runtime: &Handle) -> Result<Self> {
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = rustls::crypto::ring::default_provider();
        // It fails only if a provider is installed already.
        provider.install_default().ok();
        let text = |field: &Option<String>| field.clone().unwrap_or_default();
        let (key_id, secret_key) =
            (text(&location.access_key_id), text(&location.secret_access_key));
        let secrets = [key_id.clone(), secret_key.clone(), text(&location.session_token)];
        let credential =
            AwsCredential { key_id, secret_key, token: location.session_token.clone() };
        let options =
            ClientOptions::new().with_allow_http(text(&location.endpoint).starts_with("http:"));
        // Given a provider, even one with no keys, the client never looks for the machine's own.
        let builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
            .with_skip_signature(location.anonymous)
            .with_endpoint(text(&location.endpoint))
            .with_region(location.region.as_deref().unwrap_or("us-east-1"))
            .with_bucket_name(name)
            .with_http_connector(listings::Connector);
        let clients = |max_retries| -> Result<_> {
            let backoff = BackoffConfig { max_backoff: RETRY_PAUSE, ..BackoffConfig::default() };
            let retry = RetryConfig { retry_timeout: RETRY_TIME, max_retries, backoff };
            let client = |timeout| {
                let options = options.clone().with_timeout_disabled().with_read_timeout(timeout);
                let client = builder.clone().with_retry(retry.clone()).with_client_options(options);
                client
                    .build()
                    .map_err(|cause| error!(Invalid, "cannot use {}: {cause}", location.url))
            };
            Ok(Clients { reader: client(STALL_TIME)?, writer: client(WRITE_TIME)? })
        };
        Ok(Self {
            patient: clients(usize::MAX)?,
            hasty: clients(1)?,
            outage: Arc::default(),
            prefix: prefix.into(),
            runtime: runtime.clone(),
            secrets: secrets.into_iter().filter(|secret| !secret.is_empty()).collect(),
        })
    }

    fn clients(&self) -> &Clients {
        let is_out = self.outage.lock().is_some_and(|since| since.elapsed() < OUTAGE_TIME);
        if is_out { &self.hasty } else { &self.patient }
    }

    fn key(&self, path: &Path) -> io::Result<Key> {
        let path: PathBuf = self.prefix.iter().chain(path).collect();
        Key::parse(path.to_string_lossy()).map_err(io::Error::other)
    }

    fn run<T>(&self, request: impl Future<Output = Result<T, Error>>) -> io::Result<T> {
        let start = Instant::now();
        let answer = self.runtime.block_on(request);
        match &answer {
            Err(cause) if is_outage(cause) && start.elapsed() < RETRY_TIME => {}
            answer => {
                *self.outage.lock() = answer.as_ref().is_err_and(is_outage).then(Instant::now)
            }
        }
        answer.map_err(|cause| refusals::explain(&cause, &self.secrets))
    }

    /// An object's state, if it is there.
    async fn head(&self, key: &Key) -> Result<Option<ObjectMeta>, Error> {
        let reader = &self.clients().reader;
        match reader.head(key).await {
            Err(Error::NotFound { .. }) => Ok(None),
            // Only the answer to a GET can say why it is refused.
            Err(cause) if !is_outage(&cause) => {
                Err(reader.get_range(key, 0..1).await.err().unwrap_or(cause))
            }
            found => found.map(Some),
        }
    }

    /// An object's state by a listing, if that has it.
    fn listed(&self, key: &Key) -> io::Result<Option<ObjectMeta>> {
        let first = PaginatedListOptions { max_keys: Some(1), ..PaginatedListOptions::default() };
        let page = self.run(self.clients().reader.list_paginated(Some(key.as_ref()), first))?;
        Ok(page.result.objects.into_iter().find(|it| it.location == *key))
    }

    /// Whether an object only marks a folder of the same name, as some tools make one do.
    async fn is_marker(&self, object: &ObjectMeta) -> Result<bool, Error> {
        let mut below = self.clients().reader.list(Some(&object.location));
        Ok(object.size == 0 && below.try_next().await?.is_some())
    }

    /// The objects below a folder, each in the state that opening it would give. One that is listed
    /// and cannot be opened stays as it is listed, so that it never passes for absent.
    async fn objects(&self, folder: &Key) -> Result<Vec<ObjectMeta>, Error> {
        let mut listed: Vec<_> = self.clients().reader.list(Some(folder)).try_collect().await?;
        listed.retain(|object| below(folder, &object.location).is_some());
        // Some servers list no ETags, or others than they give with the objects, or round times up.
        let samples = listed.iter().filter(|object| object.size > 0);
        let sample = samples.max_by_key(|object| object.last_modified.timestamp_subsec_nanos());
        let Some(sample) = sample else { return Ok(listed) };
        if self.head(&sample.location).await?.is_none_or(|it| stamp(&it) == stamp(sample)) {
            return Ok(listed);
        }
        let heads = stream::iter(&listed).map(|object| self.head(&object.location));
        let heads: Vec<_> = heads.buffered(HEADS).try_collect().await?;
        Ok(heads.into_iter().zip(listed).map(|(head, listed)| head.unwrap_or(listed)).collect())
    }
}

/// Some servers give every state of an object the same ETag, so its time counts too. A reply's header
/// has that only to the second.
fn stamp(object: &ObjectMeta) -> Stamp {
    let tag = object.e_tag.as_deref().map(|tag| tag.trim_start_matches("W/").trim_matches('"'));
    Digest::of_value(&(object.size, tag, object.last_modified.timestamp())).number() as u64
}

/// The path of a key that lies below a folder's.
fn below(folder: &Key, key: &Key) -> Option<PathBuf> {
    let path = Path::new(key.as_ref()).strip_prefix(folder.as_ref()).ok()?;
    (!path.as_os_str().is_empty() && listings::odd_key(key).is_none()).then(|| path.to_owned())
}

/// What the keys in a folder start with.
fn start_of(folder: &Key) -> String {
    if folder.as_ref().is_empty() { String::new() } else { format!("{folder}/") }
}

/// The rest of a listed key that lies below a folder's, if it is no path.
fn odd_below(folder: &Key, key: &Key) -> Option<String> {
    Some(listings::odd_key(key)?.strip_prefix(&start_of(folder))?.to_owned())
}

impl Files for Bucket {
    fn open(&self, path: &Path) -> io::Result<Option<Arc<dyn Blob>>> {
        let key = self.key(path)?;
        let found = self.run(async {
            match key.as_ref() {
                "" => Ok(None),
                _ => match self.head(&key).await? {
                    Some(object) if self.is_marker(&object).await? => Ok(None),
                    found => Ok(found),
                },
            }
        });
        let open =
            |meta| Arc::new(Object { bucket: self.clone(), meta, blocks: Mutex::default() }) as _;
        Ok(found?.map(open))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<Entry>> {
        let folder = self.key(folder)?;
        let found = self.run(self.clients().reader.list_with_delimiter(Some(&folder)))?;
        let folders = HashSet::<&Key>::from_iter(&found.common_prefixes);
        let files =
            found.objects.iter().filter(|it| it.size > 0 || !folders.contains(&it.location));
        let files = files.map(|object| (&object.location, Kind::File));
        let all = found.common_prefixes.iter().map(|key| (key, Kind::Folder)).chain(files);
        let entry = |(key, kind)| match odd_below(&folder, key) {
            Some(name) => Some(Entry { name: name.into(), kind: Kind::OddKey }),
            None => Some(Entry { name: below(&folder, key)?, kind }),
        };
        Ok(all.filter_map(entry).collect())
    }

    fn odd_keys(&self, folder: &Path, start: &str) -> io::Result<Vec<String>> {
        let (folder, mut keys, mut page_token) = (self.key(folder)?, Vec::new(), None);
        let prefix = start_of(&folder) + start;
        loop {
            let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
            let page = self.run(self.clients().reader.list_paginated(Some(&prefix), options))?;
            keys.extend(
                page.result.objects.iter().filter_map(|it| odd_below(&folder, &it.location)),
            );
            page_token = page.page_token.filter(|token| !token.is_empty());
            if page_token.is_none() {
                return Ok(keys);
            }
        }
    }

    fn is_lost(&self, path: &Path) -> io::Result<bool> {
        Ok(self.listed(&self.key(path)?)?.is_some_and(|it| it.size > 0))
    }

    fn resolve(&self, folder: &Path) -> io::Result<PathBuf> {
        Ok(folder.to_owned())
    }

    fn walk(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Stamp)>> {
        let key = self.key(folder)?;
        let file = |it: ObjectMeta| Some((folder.join(below(&key, &it.location)?), stamp(&it)));
        Ok(self.run(self.objects(&key))?.into_iter().filter_map(file).collect())
    }

    fn is_remote(&self, _: &Path) -> bool {
        true
    }
}

impl Place for Bucket {
    fn read_made(&self, path: &Path, most_bytes: u64) -> io::Result<Option<Bytes>> {
        let read = |object: Arc<dyn Blob>| match object.size().min(most_bytes) {
            0 => Ok(Bytes::new()),
            len => self.run(self.clients().reader.get_range(&self.key(path)?, 0..len)),
        };
        self.open(path)?.map(read).transpose()
    }

    fn replace(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        let (key, mode) = (self.key(path)?, PutMode::Overwrite);
        self.run(self.clients().writer.put_opts(&key, bytes.into(), mode.into())).map(drop)
    }

    fn create(&self, path: &Path, bytes: Bytes, _: Readers) -> io::Result<bool> {
        let key = self.key(path)?;
        let put =
            || self.clients().writer.put_opts(&key, bytes.clone().into(), PutMode::Create.into());
        let start = Instant::now();
        self.run(async {
            let mut pause = Duration::from_millis(20);
            loop {
                match put().await {
                    Err(cause) if is_race(&cause) && start.elapsed() < RETRY_TIME => pause *= 2,
                    Err(Error::AlreadyExists { .. }) => return Ok(false),
                    // The library gives up on a write whose connection is reset, lest it happen
                    // twice. A server may reset one as it refuses it, and ours are safe to repeat.
                    Err(Error::Generic { .. }) if start.elapsed() < RESET_TIME => pause *= 2,
                    put => return put.map(|_| true),
                }
                tokio::time::sleep(pause).await;
            }
        })
    }
}

struct Object {
    bucket: Bucket,
    meta: ObjectMeta,
    /// By their offsets, newest first.
    blocks: Mutex<VecDeque<(u64, Bytes)>>,
}

impl Object {
    fn get(&self, range: Range<u64>) -> io::Result<Bytes> {
        let options = GetOptions::new().with_range(Some(range.clone()));
        let found = self.bucket.run(async {
            match self.bucket.clients().reader.get_opts(&self.meta.location, options).await {
                Ok(found) if stamp(&found.meta) == self.stamp() => found.bytes().await.map(Some),
                Ok(_) | Err(Error::NotFound { .. }) => Ok(None),
                Err(cause) => Err(cause),
            }
        });
        found?.filter(|bytes| bytes.len() as u64 == range.end - range.start).ok_or_else(changed)
    }
}

impl Blob for Object {
    fn size(&self) -> u64 {
        self.meta.size
    }

    fn stamp(&self) -> Stamp {
        stamp(&self.meta)
    }

    fn has_stamp(&self, due: Stamp) -> io::Result<bool> {
        // A server may list an object with another time than it gives with it. A listing is then
        // compared with a listing, and all else must agree.
        let is_as_listed = |listed: ObjectMeta| {
            let own = ObjectMeta { last_modified: listed.last_modified, ..self.meta.clone() };
            stamp(&listed) == due && stamp(&own) == due
        };
        Ok(self.stamp() == due
            || self.bucket.listed(&self.meta.location)?.is_some_and(is_as_listed))
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let end = offset + len as u64;
        if len == 0 {
            return Ok(Bytes::new());
        }
        if len as u64 > BLOCK_BYTES || end > self.size() {
            return self.get(offset..end);
        }
        let cut = |(start, block): &(u64, Bytes)| {
            let holds = *start <= offset && end <= start + block.len() as u64;
            holds.then(|| block.slice((offset - start) as usize..(end - start) as usize))
        };
        if let Some(bytes) = self.blocks.lock().iter().find_map(cut) {
            return Ok(bytes);
        }
        let start = offset - offset % BLOCK_BYTES;
        let block = (start, self.get(start..end.next_multiple_of(BLOCK_BYTES).min(self.size()))?);
        let mut blocks = self.blocks.lock();
        blocks.push_front(block);
        blocks.truncate(BLOCKS);
        Ok(cut(&blocks[0]).expect("the block was read for it"))
    }
}
