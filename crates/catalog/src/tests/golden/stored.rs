//! What a voter stores: the commands in its log, and the state in its snapshot.

use std::collections::BTreeMap;

use halocline_core::{Digest, NodeId, ShardId, StageId};
use rmpv::Value;
use serde::{Deserialize, de::IgnoredAny};

use super::{
    Sample, assert_every_variant, assert_frozen,
    history::{History, token},
    load, tree, variant,
};
use crate::{
    Inquiry, ReplicaSetId,
    codec::{decode, encode},
    state::{Change, Command, State},
};

/// The records of each release, as its own code wrote them. The last is of the current code.
const RELEASES: [&str; 6] = [
    "stored-0.1.0.txt",
    "stored-0.2.0.txt",
    "stored-0.3.0.txt",
    "stored-0.4.0.txt",
    "stored-0.5.0.txt",
    "stored-0.6.0.txt",
];

#[test]
fn the_stored_records_have_not_changed() {
    let History { log, mut state } = History::restored();
    let sample = |command: &Command| Sample::new(&variant(&command.change), command);
    let mut samples: Vec<_> = log.iter().map(sample).collect();
    samples.push(Sample::new("state", &state));
    samples.push(Sample::new("state before the restore", &History::new().state));
    state.recover(2, &[1, 2, 3].map(NodeId).into(), token("admin"), 1 << 41);
    state.assert_invariants();
    samples.push(Sample::new("state after a recovery", &state));
    let advice = "Keep stored names with #[serde(rename)]. If you have added a field with \
                  #[serde(default)], add a file to RELEASES, or delete the last if it is unreleased.";
    assert_frozen(RELEASES[RELEASES.len() - 1], &samples, advice);
}

#[test]
fn the_history_has_every_kind_of_change() {
    let changes: Vec<_> = History::restored().log.into_iter().map(|it| it.change).collect();
    assert_every_variant(&changes);
    let (mut acts, mut steps, mut accesses) = (Vec::new(), Vec::new(), Vec::new());
    for change in changes {
        match change {
            Change::Act(change) => acts.push(change.act),
            Change::ChangeReplicas(change) => steps.extend(change.0),
            Change::Access(access) => accesses.push(access),
            _ => {}
        }
    }
    assert_every_variant(&acts);
    assert_every_variant(&steps);
    assert_every_variant(&accesses);
}

/// A field that has a default could be renamed without any error, and its value would be lost.
#[test]
fn every_field_that_a_release_stored_is_read() {
    for file in RELEASES {
        for Sample { name, bytes } in load(file) {
            let mut stored = tree(&bytes);
            let written_again = if name.starts_with("state") {
                drop_unpacked_shards(&mut stored);
                encode(&decode::<State>(&bytes).unwrap())
            } else {
                encode(&decode::<Command>(&bytes).unwrap())
            };
            drop_speeds(&mut stored);
            assert_holds(&tree(&written_again), &stored, &format!("{file}: {name}"));
        }
    }
}

/// Removes the nodes' speeds, which releases before 0.6.0 stored and nothing uses now.
fn drop_speeds(record: &mut Value) {
    match record {
        Value::Map(entries) => {
            entries.retain(|(field, _)| !matches!(field.as_str(), Some("lead" | "paces")));
            entries.iter_mut().for_each(|(_, value)| drop_speeds(value));
        }
        Value::Array(values) => values.iter_mut().for_each(drop_speeds),
        _ => {}
    }
}

/// Removes the maps of shards from a state's sets and versions. The next test covers those.
fn drop_unpacked_shards(state: &mut Value) {
    fn entries(value: &mut Value) -> &mut Vec<(Value, Value)> {
        let Value::Map(entries) = value else { panic!("a record is a map") };
        entries
    }
    for (field, records) in entries(state) {
        if matches!(field.as_str(), Some("groups" | "versions")) {
            for (_, record) in entries(records) {
                entries(record).retain(|(field, _)| field.as_str() != Some("shards"));
            }
        }
    }
}

#[test]
fn the_shards_that_earlier_releases_stored_unpacked_keep_their_sets_hashes_and_sizes() {
    #[derive(Deserialize)]
    struct OldState {
        groups: BTreeMap<ReplicaSetId, OldSet>,
        versions: BTreeMap<StageId, OldVersion>,
    }
    #[derive(Deserialize)]
    struct OldVersion {
        shards: BTreeMap<u32, ReplicaSetId>,
    }
    #[derive(Deserialize)]
    struct OldSet {
        keepers: BTreeMap<NodeId, IgnoredAny>,
        shards: BTreeMap<ShardId, OldShard>,
    }
    #[derive(Deserialize)]
    struct OldShard {
        page: Digest,
        bytes: u64,
    }
    for file in &RELEASES[..3] {
        let mut compared = 0;
        for sample in load(file).iter().filter(|sample| sample.name.starts_with("state")) {
            let packed = encode(&decode::<State>(&sample.bytes).unwrap());
            let state: State = decode(&packed).unwrap();
            state.assert_invariants();
            let OldState { groups, versions } = decode(&sample.bytes).unwrap();
            for (cells, old) in versions {
                let hash = |(index, set)| (index, groups[&set].shards[&cells.shard(index)].page);
                let hashes = BTreeMap::from_iter(old.shards.into_iter().map(hash));
                assert_eq!(state.locate(cells, None).unwrap().manifests, hashes, "{file}");
            }
            for (id, old) in groups {
                assert!(!old.keepers.is_empty(), "{file}: no node shows the shards of {id:?}");
                let shards = old.shards.iter().map(|(&id, shard)| ((id, shard.page), shard.bytes));
                let shards: (Vec<_>, Vec<_>) = shards.unzip();
                for &node in old.keepers.keys() {
                    let held = state.holdings(node, &Inquiry::default(), &<_>::default()).sets;
                    let held = held.into_iter().find(|set| set.id == id).unwrap();
                    assert_eq!((held.shards, held.sizes), shards, "{file}: {id:?}");
                    compared += old.shards.len();
                }
            }
        }
        assert!(compared > 0, "{file} has no shards");
    }
}

#[test]
fn each_releases_log_replays_to_its_snapshot() {
    for file in RELEASES {
        let (samples, mut replayed) = (load(file), State::default());
        let snapshot = samples.iter().position(|sample| sample.name == "state").unwrap();
        for command in &samples[..snapshot] {
            // A command that is refused is in the log too.
            replayed.apply(decode(&command.bytes).unwrap()).ok();
            replayed.assert_invariants();
        }
        let replayed = tree(&encode(&replayed));
        let opened = tree(&encode(&decode::<State>(&samples[snapshot].bytes).unwrap()));
        assert_holds(&replayed, &opened, file);
        assert_holds(&opened, &replayed, file);
    }
}

/// Fails unless `new` is the same as `old`, apart from further entries in its maps.
fn assert_holds(new: &Value, old: &Value, path: &str) {
    match (new, old) {
        (Value::Map(new), Value::Map(old)) => {
            for (key, old) in old {
                let path = format!("{path} / {key}");
                let found = new.iter().find(|(other, _)| other == key);
                assert_holds(&found.unwrap_or_else(|| panic!("{path} is lost")).1, old, &path);
            }
        }
        (Value::Array(new), Value::Array(old)) if new.len() == old.len() => {
            new.iter().zip(old).for_each(|(new, old)| assert_holds(new, old, path));
        }
        _ => assert_eq!(new, old, "{path}"),
    }
}
