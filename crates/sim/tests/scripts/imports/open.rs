//! Open bugs in imports. Each test panics until its bug is fixed.

use crate::SECOND;

#[test]
#[should_panic(expected = "held up")]
fn a_stalled_mount_does_not_hold_up_an_import_for_minutes() {
    let taken = super::time_beside_a_stalled_mount();
    assert!(taken < 60 * SECOND, "it was held up for {taken:?} of simulated time");
}
