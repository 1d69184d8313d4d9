//! What a line may do, and what it says when it fails.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

use halocline_program::{Failure, Program, limits};
use serde_json::{Value, json};

use crate::{interpreter, run};

thread_local! {
    /// The bytes that this thread holds, and the most that it has held.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

// SAFETY: it passes every call on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let now = HELD.get().0 + layout.size() as isize;
        HELD.set((now, HELD.get().1.max(now)));
        // SAFETY: the caller's promise is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD.set((HELD.get().0 - layout.size() as isize, HELD.get().1));
        // SAFETY: the caller's promise is the same.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// A program from one int64 to another, whose variable 0 starts as the input.
fn of_integer(body: Value) -> Value {
    json!({
        "inputs": [{"name": "n", "type": "int64"}],
        "outputs": [{"name": "out", "type": "int64"}],
        "scratch": [{"name": "a", "type": "int64"}, {"name": "b", "type": "int64"}],
        "variables": ["int64", "int64"],
        "places": ["f, line 3"],
        "body": [["at", 0], ["set", 0, ["load", ["input", 0], ["int64", 0]]], ["block", 99, body]],
    })
}

/// The results and the pauses. The interpreter must keep within the memory that it states.
fn results(body: Value, numbers: &[i64]) -> Result<(Vec<i64>, usize), Failure> {
    let mut ready = interpreter(&of_integer(body), &[]);
    let inputs = [(Vec::from_iter(numbers.iter().flat_map(|it| it.to_le_bytes())), None)];
    HELD.set((0, 0));
    let ended = run(&mut ready, numbers.len(), &inputs);
    let (held, stated) = (HELD.get().1 as u64, ready.1.memory_bytes());
    assert!(held <= stated + 32 * numbers.len() as u64, "it held {held} bytes of {stated}");
    let (outputs, pauses) = ended?;
    Ok((outputs[0].as_chunks().0.iter().map(|it| i64::from_le_bytes(*it)).collect(), pauses))
}

fn failure(line: usize, message: &str) -> Failure {
    Failure { line, message: format!("f, line 3: {message}") }
}

#[test]
fn each_line_has_its_own_turns_and_a_long_one_pauses() {
    let limit = limits::turns(2) as i64;
    // The two loops take different lanes, so the batch has twice the turns of any line.
    let count = |stop| json!(["for", 0, 1, ["int64", 0], stop, ["int64", 1], []]);
    let body = json!([count(json!(["get", 0])), count(json!(["negative", ["get", 0]]))]);
    let (_, pauses) = results(body.clone(), &[limit, 3, -limit]).unwrap();
    assert!(pauses > 500, "it paused {pauses} times");
    let message = format!("it has not ended after {limit} turns of its loops");
    assert_eq!(results(body, &[limit, -limit - 1, limit + 1]), Err(failure(1, &message)));
}

#[test]
fn each_line_has_its_own_scratch_and_the_memory_is_as_stated() {
    let limit = limits::scratch_cells(2) as i64;
    let own = |nth| json!(["scratch", nth]);
    let body = json!([
        ["allocate", own(0), ["maximum", ["get", 0], ["int64", 0]]],
        ["resize", own(1), ["maximum", ["negative", ["get", 0]], ["int64", 0]]],
        ["allocate", own(0), ["int64", 1]],
        ["store", ["output", 0], ["int64", 0], ["length", own(1)]],
    ]);
    let mut numbers = vec![5; 300];
    numbers[70..75].copy_from_slice(&[limit, 1 - limit, limit / 2, -limit / 3, limit]);
    let due = Vec::from_iter(numbers.iter().map(|it| (-it).max(0)));
    assert_eq!(results(body.clone(), &numbers).unwrap().0, due);
    let message = format!("its arrays need more than the limit of {limit} cells");
    for too_many in [-limit, limit + 1, i64::MAX] {
        numbers[280] = too_many;
        assert_eq!(results(body.clone(), &numbers), Err(failure(280, &message)));
    }
}

#[test]
fn sorts_pause_between_lanes_and_keep_within_the_memory() {
    let (a, b) = (json!(["scratch", 0]), json!(["scratch", 1]));
    let body = json!([
        ["allocate", a, ["get", 0]],
        ["store", a, ["int64", 2], ["int64", -1]],
        ["argsort", b, a],
        ["store", ["output", 0], ["int64", 0], ["load", b, ["int64", 0]]],
    ]);
    let (found, pauses) = results(body.clone(), &[15_000; 64]).unwrap();
    assert!(found == [2; 64] && pauses >= 8, "{pauses}");
    assert_eq!(results(body, &[3, limits::scratch_cells(2) as i64 / 2]).unwrap().0, [2, 2]);
}

#[test]
fn a_failure_names_its_place_and_its_values() {
    let (n, one) = (json!(["get", 0]), json!(["int64", 1]));
    let half = json!(["divide", ["cast", "float32", n], ["float32", 10]]);
    let endless = json!(["divide", ["float64", 1], ["cast", "float64", ["subtract", n, one]]]);
    let set = |value: Value| json!(["set", 1, value]);
    for (statement, message) in [
        (set(json!(["load", ["input", 0], n])), "index 1 is outside n (length 1)"),
        (json!(["store", ["output", 0], n, n]), "index 1 is outside out (length 1)"),
        (set(json!(["index", ["invert", n], one, "y"])), "index -2 is outside y (length 1)"),
        (set(json!(["cast", "int64", endless])), "inf cannot be made an integer"),
        (set(json!(["power", n, ["negative", n]])), "an integer cannot be raised to the power -1"),
        (
            set(json!(["checked_add", n, ["int64", i64::MAX]])),
            "1 + 9223372036854775807 overflows int64",
        ),
        (json!(["allocate", ["scratch", 1], ["negative", n]]), "b cannot have the length -1"),
        (json!(["for", 0, 1, n, n, ["xor", n, one], []]), "a range cannot have a step of 0"),
        (
            json!([
                "if",
                ["cast", "bool", n],
                [["raise", "{} ", half, " is ", ["bool", true]]],
                []
            ]),
            "{} 0.1 is True",
        ),
    ] {
        assert_eq!(results(json!([statement]), &[0, 0, 1, 0, 1]), Err(failure(2, message)));
    }
}

#[test]
fn a_key_ignores_names_places_and_messages_but_nothing_else() {
    let program = of_integer(json!([["raise", "no"], ["set", 1, ["int64", 7]]])).to_string();
    let key = |old: &str, new: &str| {
        Program::verify(&program.replace(old, new).parse().unwrap()).unwrap().key()
    };
    let usual = key("", "");
    for (old, new) in [
        ("\"out\"", "\"y\""),
        ("line 3", "line 4"),
        ("\"no\"", "\"never\""),
        ("99", "5"),
        ("[\"at\",0],", ""),
    ] {
        assert_eq!(key(old, new), usual, "{old}");
    }
    for (old, new) in [
        ("7", "8"),
        ("[\"raise\",\"no\"],", ""),
        ("\"out\",\"type\":\"int64", "\"out\",\"type\":\"bool"),
    ] {
        assert_ne!(key(old, new), usual, "{old}");
    }
}
