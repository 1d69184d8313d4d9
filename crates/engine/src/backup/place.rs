//! A vault, as the node that sees a backup or a restore through uses it.
//!
//! That node's own mount may be stale or failing. So it acts on nothing that it alone has seen, and
//! if it differs from the others it answers `Unavailable`, which sends the command to another node.

use std::pin::pin;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Digest, Error, ErrorKind, Result, error};
use serde::de::DeserializeOwned;

use super::{Backups, RECORDS_AT_ONCE, Tally};
use crate::{
    ingest::Crew,
    local::LocalNode,
    vault::{LIST_BYTES, RECORD_BYTES, Root, SavedVersion, Vault},
    wire::{BeginBackup, Call, CheckRecord, OpenBackup, SeePlace, VaultRef},
};

/// Two nodes may have the same stale mount.
const WITNESSES: usize = 3;

pub struct Place {
    local: LocalNode,
    pub vault: Vault,
    pub crew: Crew,
}

/// A backup's names, each with its versions, oldest first.
pub type Names = Vec<(String, Vec<SavedVersion>)>;

impl Place {
    pub fn new(node: &Backups, url: &str) -> Self {
        let vault = node.vault(VaultRef::new(url));
        Self { local: node.local.clone(), vault, crew: Crew::new(&node.local) }
    }

    /// Begins a request's backup unless it has begun. Gives its id, and whether it has finished.
    pub async fn begin(&mut self, request: Digest) -> Result<(String, bool)> {
        let call = BeginBackup { vault: self.vault.at.clone(), request };
        let (begun, is_finished) = self.doubt(self.vault.begin(request).await, call).await?;
        let id = self.vault.at.begun.insert(begun).id.clone();
        self.confirm(Ok(&()), SeePlace { vault: self.vault.at.clone() }).await?;
        Ok((id, is_finished))
    }

    /// The root record of the backup with this id, or of the newest, and its hash.
    pub async fn open(&self, id: Option<&str>) -> Result<(Digest, Root)> {
        let own = self.vault.open(id).await;
        let call = OpenBackup { vault: self.vault.at.clone(), id: id.map(Into::into) };
        self.confirm(own.as_ref().map(|(hash, _)| hash), call).await?;
        own
    }

    /// Fails unless most nodes answer a call as this one did.
    async fn confirm<C: Call<Reply: PartialEq + Sync>>(
        &self,
        own: Result<&C::Reply, &Error>,
        call: C,
    ) -> Result<()> {
        if let Err(cause @ Error { kind: ErrorKind::Unavailable, .. }) = own {
            return Err(self.own_fault(cause));
        }
        let least = WITNESSES.min(self.local.catalog.fresh_members().await?.len().div_ceil(2));
        let (mut wanted, mut other) = (least.max(self.crew.size().div_ceil(2)), None);
        let mut answers = pin!(self.crew.ask_all(call));
        while let Some(answer) = answers.next().await {
            if answer.as_ref().map_err(|it| it.kind) != own.map_err(|it| it.kind) {
                other = other.into_iter().chain(answer.err()).min_by_key(Error::is_retryable);
            } else if wanted <= 1 {
                return Ok(());
            } else {
                wanted -= 1;
            }
        }
        let (url, me) = (&self.vault.at.url, &self.local.me().addr);
        let advice = || "check that every node has the storage mounted".into();
        let cause = own.err().or(other.as_ref()).map_or_else(advice, Error::to_string);
        Err(error!(Unavailable, "too few nodes see at {url} what {me} does: {cause}"))
    }

    /// Lets this node's failure stand only if others fail at the same call.
    async fn doubt<T>(&self, own: Result<T>, call: impl Call) -> Result<T> {
        let Err(cause) = own else { return own };
        if cause.kind != ErrorKind::Unavailable {
            self.crew.assign(call, &[]).await?;
        }
        Err(self.own_fault(&cause))
    }

    pub fn own_fault(&self, cause: &Error) -> Error {
        let (url, me) = (&self.vault.at.url, &self.local.me().addr);
        match cause.kind {
            ErrorKind::Corrupt => error!(Unavailable, "node {me} misreads sound files at {url}"),
            _ => error!(Unavailable, "{cause} (on {me})"),
        }
    }

    pub async fn get_bytes(&self, record: Digest, most_bytes: u64) -> Result<Bytes> {
        let call = CheckRecord { vault: self.vault.at.clone(), record, most_bytes };
        self.doubt(self.vault.get_bytes(record, most_bytes).await, call).await
    }

    pub async fn get<T: DeserializeOwned>(&self, record: Digest) -> Result<T> {
        self.vault.parse(record, &Box::pin(self.get_bytes(record, RECORD_BYTES)).await?)
    }

    /// Reads the versions of a backup's names, and notes how much they are.
    pub async fn survey(&self, root: &Root, tally: &Tally) -> Result<Names> {
        let read = |(name, list)| async move {
            Result::<_>::Ok((name, self.versions(root.format, list).await?))
        };
        let reads = stream::iter(root.names.clone()).map(read).buffered(RECORDS_AT_ONCE);
        let names: Names = reads.try_collect().await?;
        let versions = || names.iter().flat_map(|(_, versions)| versions);
        let mut tally = tally.lock();
        (tally.backup, tally.taken_ms) = (root.id.clone(), root.taken_ms);
        (tally.names, tally.versions) = (names.len() as u64, versions().count() as u64);
        tally.bytes_total = versions().map(|version| version.schema.bytes()).sum();
        Ok(names)
    }

    /// The versions in a name's record.
    pub async fn versions(&self, format: u32, list: Digest) -> Result<Vec<SavedVersion>> {
        if format == 1 {
            return self.vault.parse(list, &self.get_bytes(list, LIST_BYTES).await?);
        }
        let records = stream::iter(self.get::<Vec<Digest>>(list).await?);
        records.map(|record| self.get(record)).buffered(RECORDS_AT_ONCE).try_collect().await
    }
}

/// What any node says of a vault, when the one that runs a backup or a restore asks.
impl Backups {
    pub(crate) async fn begin_backup(&self, call: BeginBackup) -> Result<()> {
        self.vault(call.vault).begin(call.request).await.map(drop).map_err(Error::into_final)
    }

    pub(crate) async fn see_place(&self, call: SeePlace) -> Result<()> {
        self.vault(call.vault).check_begun().await
    }

    pub(crate) async fn open_backup(&self, call: OpenBackup) -> Result<Digest> {
        Ok(self.vault(call.vault).open(call.id.as_deref()).await?.0)
    }

    pub(crate) async fn check_record(&self, call: CheckRecord) -> Result<()> {
        let vault = self.vault(call.vault);
        vault.while_shared(vault.get_bytes(call.record, call.most_bytes)).await.map(drop)
    }
}
