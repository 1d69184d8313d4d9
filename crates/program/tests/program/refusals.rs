//! What the verifier refuses.

use halocline_program::{Interpreter, Program, limits};
use serde_json::{Value, json};

fn with(key: &str, value: Value) -> Value {
    let mut program = json!({
        "dims": ["time"],
        "inputs": [{"type": "float32", "dims": [0]}],
        "outputs": [{"type": "float64"}],
        "scratch": [{"type": "int64"}],
        "variables": ["int64"],
        "places": ["f, line 2"],
        "body": [],
    });
    program[key] = value;
    program
}

fn assert_refused(program: &Value, cause: &str) {
    let message = Program::verify(program).expect_err(cause).message;
    assert!(message.contains(cause), "{message}");
}

#[test]
fn wrong_statements_are_refused_with_their_place() {
    let (one, half) = (json!(["int64", 1]), json!(["float64", 0.5]));
    for (statement, cause) in [
        (json!(["set", 0, half]), "at f, line 2: it has float64 where int64 is needed"),
        (json!(["set", 0, ["add", one, half]]), "float64 where int64"),
        (json!(["set", 0, ["choose", ["bool", true], ["abs", one], half]]), "float64 where int64"),
        (json!(["set", 0, ["divide", one, one]]), "no operation \"divide\" of 2 int64"),
        (json!(["set", 0, ["call", "exp", half, half]]), "no operation \"exp\" of 2 float64"),
        (json!(["set", 0, ["int64", 0.5]]), "0.5 is no int64"),
        (json!(["set", 0, ["wrap", "uint64", one]]), "under 64 bits"),
        (json!(["set", 1, one]), "no variable 1"),
        (json!(["if", one, [], []]), "int64 where bool"),
        (json!(["store", ["input", 0], one, half]), "cannot be changed"),
        (json!(["resize", ["output", 0], one]), "no scratch array"),
        (json!(["argsort", ["scratch", 0], ["scratch", 0]]), "another array"),
        (json!(["leave", 0]), "no enclosing statement"),
        (json!(["block", 0, [["continue", 0]]]), "only a loop"),
        (json!(["block", 0, [["block", 0, []]]]), "in use"),
        (json!(["block", null, []]), "no label"),
        (json!(["open", "/etc"]), "is no statement"),
    ] {
        assert_refused(&with("body", json!([["at", 0], statement])), cause);
    }
}

#[test]
fn each_limit_is_exact() {
    let nested = |depth| (1..depth).fold(json!([]), |body, label| json!([["block", label, body]]));
    let deep =
        |depth| json!([["set", 0, (1..depth).fold(json!(["get", 0]), |x, _| json!(["abs", x]))]]);
    type Make<'a> = &'a dyn Fn(usize) -> Value;
    let cases: [(&str, usize, Make); 5] = [
        ("body", limits::BODY_DEPTH, &nested),
        ("body", limits::EXPRESSION_DEPTH, &deep),
        ("body", limits::NODES, &|count| vec![json!(["return"]); count].into()),
        ("variables", limits::VARIABLES, &|count| vec!["bool"; count].into()),
        ("places", limits::TEXT_BYTES, &|count| json!(["x".repeat(count)])),
    ];
    for (key, most, make) in cases {
        Program::verify(&with(key, make(most))).unwrap();
        assert_refused(&with(key, make(most + 1)), &format!("the limit of {most}"));
    }
    let program = std::sync::Arc::new(Program::verify(&with("body", json!([]))).unwrap());
    assert!(Interpreter::new(program.clone(), &[limits::LINE_CELLS - 1]).is_ok());
    assert!(Interpreter::new(program.clone(), &[limits::LINE_CELLS]).is_err());
    assert!(Interpreter::new(program, &[]).is_err());
}

#[test]
fn wrong_declarations_are_refused() {
    assert_refused(&with("outputs", json!([])), "no output");
    assert_refused(&with("outputs", json!([{"type": "int8"}])), "unknown variant");
    assert_refused(
        &with("outputs", json!([{"type": "bool", "dims": [0, 0]}])),
        "repeated dimension",
    );
    assert_refused(&with("dims", json!([])), "unknown or repeated dimension");
    assert_refused(&with("dims", json!(["x", "x"])), "twice");
    assert_refused(&with("tables", json!([{"type": "bool", "values": [1]}])), "1 is no bool");
    assert_refused(&with("more", json!(1)), "unknown field");
}
