//! A run's record of the bricks that it has finished, from which it goes on after a restart.
//!
//! A brick's file does not say all that a vote needs, such as its term of the balance. To find that
//! again would take its carries and halos. So twice a second the run adds a *page* to the job's
//! totals, which lists what it has finished since. A job that ends sooner writes nothing.
//!
//! A listed brick is as good as one that the same process had made:
//!
//! - Only a brick that the run has worked out is listed, so a copy never becomes a vote.
//! - A page's key names the run, so the inputs were the same. It also names the node and the release.
//! - A node that may have miscalculated, or whose folder has been on another machine, reads no page.
//! - A brick is listed after its file has been synced, and is taken up only if that still opens.
//! - It is read through before its shard is sealed, since a crash is when a disk is likeliest to err.
//!   That comes last, so that the node keeps up with its fellow workers, and reads once however often it restarts.
//! - A page that is torn or lost fails its hash, and its bricks are made again.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use halocline_core::{BrickId, Digest, Result, ShardId};
use halocline_store::Entry;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{self, OnceCell},
    time::sleep,
};

use crate::worker::context::{Context, StoredBrick};

/// How long a finished brick waits to be listed.
const PAGE_TIME: Duration = Duration::from_millis(500);

/// The bricks of one shard that are read at a time.
const READ_AT_ONCE: usize = 2;

/// By shard and number, a brick or a row of parity, and what its maker found.
type Page = BTreeMap<(u32, BrickId), (Entry, Vec<u8>)>;

pub struct Logbook {
    context: Arc<Context>,
    /// A hash of all that must be the same for a page to hold.
    title: Digest,
    /// What earlier processes listed, less what has been taken up.
    earlier: OnceCell<Mutex<Page>>,
    /// The bricks that have been taken up, and not yet read.
    unread: Mutex<BTreeSet<(ShardId, Entry)>>,
    unwritten: Mutex<Page>,
    /// Every lower number has a page. It is locked while one is written.
    next_page: sync::Mutex<u64>,
}

impl Logbook {
    pub fn new(context: Arc<Context>, may_read: bool) -> Arc<Self> {
        let Context { local, id, plan, .. } = &*context;
        let maker = (local.me(), env!("CARGO_PKG_VERSION"), local.settings.compress);
        let title = plan.cache_key(&plan.stage().output, &("logbook", id, maker));
        let has_pages = may_read && local.totals.has(id.stage.job, page_key(title, 0));
        let earlier = OnceCell::new_with((!has_pages).then(Mutex::default));
        Arc::new(Self {
            context,
            title,
            earlier,
            unread: Mutex::default(),
            unwritten: Mutex::default(),
            next_page: 0.into(),
        })
    }

    /// Lists a brick that has its name in a shard, with any `findings` that a vote on it needs.
    pub fn note(self: &Arc<Self>, shard: ShardId, entry: Entry, findings: &impl Serialize) {
        let findings = postcard::to_stdvec(findings).expect("findings can be serialised");
        let mut unwritten = self.unwritten.lock();
        if unwritten.is_empty() {
            let writing = self.clone().write_soon();
            tokio::spawn(self.context.stop.clone().run_until_cancelled_owned(writing));
        }
        unwritten.insert((shard.index, entry.key.brick), (entry, findings));
    }

    /// The findings for a brick that an earlier process listed, if the shard still has it.
    pub async fn take_up<T: DeserializeOwned>(&self, shard: ShardId, brick: BrickId) -> Option<T> {
        let earlier = self.earlier.get_or_init(|| self.read()).await;
        let (entry, findings) = earlier.lock().remove(&(shard.index, brick))?;
        let Context { local, resources, .. } = &*self.context;
        if local.doubts_work_of(shard.stage.job) {
            return None;
        }
        let account = resources.output_account().clone();
        local.store.blocking(move |store| store.take_up(shard, entry, &account)).await.ok()?;
        self.unread.lock().insert((shard, entry));
        postcard::from_bytes(&findings).ok()
    }

    /// Reads what has been taken up of a shard. The store forgets any brick that proves damaged, so
    /// the next try at the shard makes it again.
    pub async fn check(&self, shard: ShardId) -> Result<()> {
        let unread =
            self.unread.lock().iter().filter(|it| it.0 == shard).copied().collect::<Vec<_>>();
        let check = |(shard, entry)| async move {
            if self.context.local.store.has(shard, entry) {
                self.context.check(StoredBrick { shard, entry }).await?;
            }
            self.unread.lock().remove(&(shard, entry));
            Ok(())
        };
        let checks = stream::iter(unread).map(check).buffer_unordered(READ_AT_ONCE);
        checks.collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn read(&self) -> Mutex<Page> {
        let (local, job, title) =
            (self.context.local.clone(), self.context.id.stage.job, self.title);
        let read = move || {
            let keys = (0..).map(|number| page_key(title, number));
            let pages = keys.take_while(|&key| local.totals.has(job, key));
            let pages = pages.filter_map(|key| local.totals.get(job, key));
            Page::from_iter(pages.flat_map(|it| postcard::from_bytes::<Page>(&it)).flatten())
        };
        self.context.local.workers().io(read).await.into()
    }

    async fn write_soon(self: Arc<Self>) {
        sleep(PAGE_TIME).await;
        let mut number = self.next_page.lock().await;
        let Context { local, id, resources, .. } = &*self.context;
        let (job, account) = (id.stage.job, resources.output_account().clone());
        while local.totals.has(job, page_key(self.title, *number)) {
            *number += 1;
        }
        let page = mem::take(&mut *self.unwritten.lock());
        let (node, key) = (local.clone(), page_key(self.title, *number));
        let write = move || {
            let bytes = postcard::to_stdvec(&page).expect("a page can be serialised");
            node.totals.put(job, key, &bytes, &account).and_then(|()| node.totals.sync(job))
        };
        // A page that cannot be stored costs its bricks after a restart, and nothing else.
        drop(local.workers().io(write).await);
    }
}

fn page_key(title: Digest, number: u64) -> Digest {
    Digest::of_value(&(title, number))
}
