//! Some enums are stored or hashed by a variant's place, so new variants must go at their end.

use halocline_catalog::{Act, Scope, Ttl};
use halocline_core::{CoordValues, DType, ErrorKind, Field, Op};
use serde::de::DeserializeOwned;

fn assert_starts<T: DeserializeOwned>(frozen: &str) {
    // Serde's message about an unknown variant lists the known ones in order, between backticks.
    let message = serde_json::from_str::<T>("\"?\"").err().unwrap().to_string();
    let variants = Vec::from_iter(message.split('`').skip(3).step_by(2));
    let frozen = Vec::from_iter(frozen.split(' '));
    assert!(variants.starts_with(&frozen), "{variants:?} must start with {frozen:?}");
}

#[test]
fn stored_labels_keep_their_variants() {
    assert_starts::<CoordValues>("Numbers Text");
    assert_starts::<DType>(
        "bool int8 int16 int32 int64 uint8 uint16 uint32 uint64 float32 float64",
    );
}

/// Otherwise a repeat in an old log would be carried out again.
#[test]
fn remembered_acts_keep_their_variants() {
    assert_starts::<Act>("Remove Restore SetTtl Prune HandOver SetQuota SetPolicy");
    assert_starts::<Scope>("Name User All");
    assert_starts::<Ttl>("Ms Never");
}

/// Otherwise voters with different snapshots would seem to have diverged after an upgrade.
#[test]
fn the_trail_keeps_its_variants() {
    assert_starts::<ErrorKind>(
        "invalid not_found gone unauthenticated denied conflict unavailable full corrupt internal",
    );
}

#[test]
fn placement_keys_keep_their_variants() {
    assert_starts::<Op>("Upload Import Generate Patch Formula");
    assert_starts::<Field>("simple ocean");
}
