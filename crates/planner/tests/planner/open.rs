//! Known issues. Each test shows one, and is expected to fail.

use serde_json::json;

use crate::{planned, stages::ensemble};

#[test]
#[should_panic(expected = "past the limit of 96 MiB")]
fn a_scan_is_planned_however_large_its_carry_is() {
    planned(&[ensemble()], &json!([{"op": "cumsum", "dim": "member"}])).unwrap();
}
