use std::collections::BTreeSet;

use halocline_core::{JobId, NodeId};

use super::State;
use crate::{Holdings, Inquiry};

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
