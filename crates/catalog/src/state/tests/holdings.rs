use std::{collections::BTreeSet, future::ready};

use halocline_core::{Digest, JobId, NodeId, StageId};
use halocline_platform::MESSAGE_BYTES;

use super::State;
use crate::{Holdings, Inquiry, codec::encode, model::PAGE_SHARDS};

fn ask(state: &State, jobs: &[JobId], since: u64) -> Holdings {
    let inquiry = Inquiry { jobs: jobs.iter().copied().collect(), since: Some(since) };
    state.holdings(NodeId(1), &inquiry, &BTreeSet::new())
}

fn listed(holdings: &Holdings) -> Vec<JobId> {
    let shards = holdings.sets.iter().flat_map(|set| &set.shards);
    shards.map(|(shard, _)| shard.stage.job).collect()
}

#[test]
fn a_purge_disturbs_only_its_replicas_which_hear_only_of_it_and_of_what_they_ask() {
    let mut state = State::with_nodes(4);
    let [_, asked, purged] =
        ["a", "b", "c"].map(|name| state.create(name, &[[1, 2, 3]; 2]).cells.job);
    let before = state.directives(NodeId(4));
    state.rm("r", "c", true).unwrap();
    assert_eq!(state.directives(NodeId(4)), before);

    let holdings = ask(&state, &[asked], 0);
    assert_eq!((listed(&holdings), holdings.discards), (vec![asked; 2], 1));
    assert_eq!(holdings.only, Some([asked, purged].into()));
    assert_eq!(ask(&state, &[], 1).only, Some([].into()));
}

#[test]
fn a_replica_that_has_missed_too_many_discards_hears_everything() {
    let mut state = State::with_nodes(3);
    let kept = state.create("kept", &[[1, 2, 3]]).cells.job;
    for _ in 0..257 {
        state.create("a", &[[1, 2, 3]]);
    }
    state.rm("r", "a", true).unwrap();
    assert_eq!(ask(&state, &[], 1).only.map(|jobs| jobs.len()), Some(256));
    for since in [0, 258] {
        let holdings = ask(&state, &[], since);
        assert_eq!((listed(&holdings), holdings.only), (vec![kept], None));
    }
}

#[tokio::test]
async fn pages_list_each_shard_once_though_others_are_purged_between_them() {
    let whole = |state: &State| state.holdings(NodeId(1), &Inquiry::default(), &BTreeSet::new());
    for most in 1..=10 {
        let mut state = State::with_nodes(4);
        let sets = [[1, 2, 3], [1, 2, 4], [1, 2, 3]];
        let [purged, ..] = ["a", "b", "c"].map(|name| state.create(name, &sets).cells.job);
        let before = whole(&state);
        assert_eq!(listed(&before.clone().page(None, most)).len(), most.min(9));
        let page = |after| ready(Ok(whole(&state).page(after, most)));
        assert_eq!(Holdings::from_pages(most, page).await.unwrap(), before);

        let page = |after| {
            let page = whole(&state).page(after, most);
            state.rm("r", "a", true).unwrap();
            ready(Ok(page))
        };
        let after = Holdings::from_pages(most, page).await.unwrap();
        assert_eq!(listed(&after).iter().filter(|&&job| job != purged).count(), 6);
        assert_eq!(after.discards, before.discards, "the purge is still to be heard of");
    }
}

#[test]
fn a_page_of_the_longest_shards_fits_in_a_message() {
    let shard = StageId { job: JobId(u64::MAX), index: u32::MAX }.shard(u32::MAX);
    let bytes = encode(&(shard, Digest::of(b"manifest"), u64::MAX)).len();
    assert!(bytes * PAGE_SHARDS <= MESSAGE_BYTES / 8 * 7);
}
