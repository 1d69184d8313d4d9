//! The leader's answer to each read.

use bytes::Bytes;
use halocline_core::{Digest, NodeId, Result, panics};

use super::service::Service;
use crate::{
    Listing, RestoreRoom, ShareList, SharedVersion, UsageListing, Version,
    codec::encode,
    consensus::Metadata,
    model::{PAGE_SHARDS, PAGE_SHARES, PAGE_VERSIONS},
    state::State,
    wire::read::{
        FoundNode, Query, Read, SiteFacts, TokenUpdate, {self},
    },
};

/// Encodes the answer to a read. The compiler checks that it has the type that the caller expects.
fn reply<R: Read>(read: R, answer: impl FnOnce(R) -> Result<R::Reply>) -> Result<Bytes> {
    answer(read).map(|reply| encode(&reply))
}

impl Service {
    /// Answers from this voter's state. The caller must have confirmed that this node still leads.
    pub fn read(&self, from: NodeId, query: Query) -> Result<Bytes> {
        panics::contain_step(|| self.answer_read(from, query))?
    }

    fn answer_read(&self, from: NodeId, query: Query) -> Result<Bytes> {
        let metadata = self.voter.metadata();
        let (state, clock_ms) = (&metadata.state, self.clock_ms());
        match query {
            Query::Open(it) => {
                reply(it, |it| state.open(&it.name, it.number).map(Version::to_send))
            }
            Query::CurrentNumbers(it) => reply(it, |it| {
                it.names.iter().map(|name| Ok(state.open(name, None)?.number)).collect()
            }),
            Query::List(it) => reply(it, |it| Ok(Listing::first_of(state.list(&it.after)))),
            Query::Versions(it) => {
                reply(it, |it| Ok(Listing::first_of(state.versions(&it.name, it.after))))
            }
            Query::Locate(it) => reply(it, |it| state.locate(it.cells, it.shards.as_deref())),
            Query::LocateRecent(it) => reply(it, |it| {
                state.locate(it.cells, Some(&state.shards_within(it.cells, it.shards.0)))
            }),
            Query::LabelPiece(it) => reply(it, |it| state.label_piece(it.hash).cloned()),

            Query::Job(it) => reply(it, |it| state.job(it.id).cloned()),
            Query::Jobs(it) => reply(it, |it| Ok(it.filter.apply(state.jobs()))),
            Query::Submitter(it) => reply(it, |it| Ok(state.job(it.job)?.submission.user.clone())),
            Query::Precedent(it) => reply(it, |it| Ok(state.precedent(it.job))),

            Query::Roster(it) => reply(it, |it| Ok(self.roster(state, it.since))),
            Query::Sites(it) => reply(it, |it| Ok(self.sites(state, it))),
            Query::FindNode(it) => reply(it, |it| {
                Ok(FoundNode { id: state.find_node(&it.name)?, stamp: state.roster_stamp() })
            }),
            Query::Holdings(it) => reply(it, |it| {
                let all = state.holdings(from, &it.inquiry, self.liveness.lock().silent());
                Ok(all.page(it.after, PAGE_SHARDS))
            }),
            Query::Ready(it) => reply(it, |_| Ok(self.is_ready(&metadata))),
            Query::Status(it) => reply(it, |it| Ok(self.status(&metadata, &it.missing))),
            Query::Outlook(it) => reply(it, |it| self.outlook(&metadata, &it.nodes)),
            Query::Clock(it) => reply(it, |_| Ok(clock_ms)),

            Query::Tokens(it) => {
                reply(it, |it| Ok(tokens(&metadata, it.known, self.link.config.admin_token_hash)))
            }
            Query::Shares(it) => reply(it, |it| {
                let shares = state.shares_after(&it.filter, it.after)?.take(PAGE_SHARES).collect();
                Ok(ShareList { clock_ms, shares })
            }),
            Query::Shared(it) => reply(it, |it| {
                let (user, version) = state.shared(it.key, clock_ms)?;
                Ok(SharedVersion { user: user.into(), version: version.to_send() })
            }),

            Query::Usage(it) => reply(it, |_| Ok(state.usage(self.disks(state).known))),
            Query::UsageOf(it) => reply(it, |it| state.usage_of(&it.name, clock_ms)),
            Query::UsageByName(it) => reply(it, |it| Ok(usage_page(state, it, clock_ms))),
            Query::Rehearse(it) => reply(it, |it| state.rehearse(&it.user, &it.pruning)),

            Query::Dataset(it) => {
                reply(it, |it| state.dataset(&it.name, it.number, it.cells, &it.variables))
            }
            Query::DraftHolders(it) => reply(it, |it| {
                let storers = &state.storers_of_drafts(&it.drafts) - self.liveness.lock().silent();
                Ok(storers.into_iter().map(|node| state.peer(node)).collect())
            }),

            Query::Pinned(it) => reply(it, |it| state.pinned(it.id, it.after)),
            Query::Revived(it) => reply(it, |it| Ok(state.revived(&it.name, it.backup))),
            Query::Restore(it) => reply(it, |it| Ok(state.restore_record(it.id).cloned())),
            Query::RestoreRoom(it) => reply(it, |it| {
                let disks = self.disks(state);
                Ok(RestoreRoom(
                    disks.is_whole.then(|| state.room_to_restore(it.backup, disks.known)),
                ))
            }),
        }
    }

    fn sites(&self, state: &State, read: read::Sites) -> SiteFacts {
        let is_unknown = |id| id != self.link.me.id && self.liveness.lock().is_unknown(id);
        let last_try = read.placement_key.and_then(|placement_key| state.last_try(placement_key));
        let share = state.data_shares();
        let shares = state.staying().map(|id| (id, share(id)));
        SiteFacts {
            is_unsure: state.active_nodes().any(|(id, _)| is_unknown(id)),
            roster: self.roster(state, read.since),
            shares: shares.filter(|&(_, share)| share < crate::FULL_SHARE).collect(),
            last_try: last_try.map(|(layout, placement)| (layout.clone(), placement)),
        }
    }
}

fn tokens(metadata: &Metadata, known: u64, first: Digest) -> TokenUpdate {
    let (state, position) = (&metadata.state, metadata.applied);
    let stamp = state.token_stamp();
    TokenUpdate { stamp, tokens: (known != stamp).then(|| state.tokens(first)), position }
}

fn usage_page(state: &State, read: read::UsageByName, clock_ms: u64) -> UsageListing {
    let mut all = state.usage_by_name(read.owner.as_deref(), &read.after, clock_ms);
    let names = all.by_ref().take(PAGE_VERSIONS).collect();
    UsageListing { names, has_more: all.next().is_some() }
}
