//! Random programs, whose lines take different paths, and which now and then fail.

use fastrand::Rng;
use serde_json::{Value, json};

use crate::{
    elementwise::COMPARISONS,
    named::{INEXACT, SEAWATER, arity},
};

const TYPES: [&str; 4] = ["bool", "int64", "float32", "float64"];
const SPECIAL: [&str; 9] = ["erf", "erfc", "gamma", "lgamma", "j0", "j1", "y0", "y1", "sign"];
/// Variables and scratch arrays of each type.
const EACH: usize = 3;
/// How deep branches and loops are nested.
const DEPTH: usize = 3;

/// A program with these dimensions and inputs, and some outputs. Each input has a type and dimensions.
/// No dimension may have the size 0. Every statement has a place of its own.
pub fn program(rng: &mut Rng, dims: &[String], inputs: &[(&str, Vec<usize>)]) -> Value {
    let declared = |kind: &str, dims: &[usize]| json!({"name": "x", "type": kind, "dims": dims});
    let outputs = Vec::from_iter(TYPES.map(|kind| {
        let mut own = Vec::from_iter((0..dims.len()).filter(|_| rng.bool()));
        rng.shuffle(&mut own);
        declared(kind, &own)
    }));
    let variables = Vec::from_iter(TYPES.into_iter().flat_map(|kind| [kind; EACH]));
    let risk = if rng.u8(..4) == 0 { 0.03 } else { 0.0 };
    let mut draw = Draw { rng, inputs, dims: dims.len(), labels: Vec::new(), places: 0, risk };
    let tables = TYPES.map(
        |kind| json!({"type": kind, "values": Vec::from_iter((0..5).map(|_| draw.constant(kind)))}),
    );
    let allocate = |nth| json!(["allocate", ["scratch", nth], ["int64", 1]]);
    let mut body = Vec::from_iter((0..variables.len()).map(allocate));
    for (nth, kind) in variables.iter().enumerate() {
        let length = json!(["add", draw.small(), ["int64", 1]]);
        body.extend([
            json!(["allocate", ["scratch", nth], length]),
            json!(["set", nth, draw.value(kind, 1)]),
        ]);
    }
    body.extend(draw.body(DEPTH, 10));
    // Most of what was computed is made to show in the outputs.
    for (nth, kind) in variables.iter().enumerate() {
        let (output, own) = (json!(["output", nth / EACH]), json!(["scratch", nth]));
        let index = json!(["remainder", ["int64", nth], ["length", output]]);
        let cell = json!(["load", own, ["remainder", ["get", EACH], ["length", own]]]);
        let value = if draw.rng.bool() { cell } else { json!(["get", nth]) };
        let fold = if kind.starts_with("float") { "add" } else { "xor" };
        let held = json!(["load", output, index]);
        let folded = json!(["choose", ["equal", held, held], [fold, held, value], value]);
        body.push(json!(["store", output, index, folded]));
    }
    json!({
        "dims": dims,
        "inputs": Vec::from_iter(inputs.iter().map(|(kind, dims)| declared(kind, dims))),
        "outputs": outputs,
        "scratch": Vec::from_iter(variables.iter().map(|kind| json!({"type": kind}))),
        "tables": tables,
        "variables": ([&variables[..], &["int64"; DEPTH]].concat()),
        "places": Vec::from_iter((0..draw.places).map(|nth| format!("line {nth}"))),
        "body": body,
    })
}

/// The bytes of some cells of one of a program's types, with NaNs of any bits, and extremes.
pub fn program_cells(rng: &mut Rng, kind: &str, count: usize) -> Vec<u8> {
    let cell = |_| match (kind, rng.u8(..24)) {
        ("bool", _) => vec![rng.u8(..2)],
        ("float32", 0) => (rng.u32(..) | 0x7f80_0000).to_le_bytes().into(),
        ("float64", 0) => (rng.u64(..) | 0x7ff << 52).to_le_bytes().into(),
        ("float32", _) => (float(rng) as f32).to_le_bytes().into(),
        ("float64", _) => float(rng).to_le_bytes().into(),
        _ => integer(rng).to_le_bytes().into(),
    };
    (0..count).flat_map::<Vec<u8>, _>(cell).collect()
}

fn integer(rng: &mut Rng) -> i64 {
    match rng.u8(..12) {
        0 => [i64::MIN, i64::MAX, 64, 1 << 53 | 1][rng.usize(..4)],
        1 => rng.i64(..) >> rng.u8(..64),
        _ => rng.i64(-4..9),
    }
}

fn float(rng: &mut Rng) -> f64 {
    match rng.u8(..12) {
        0 => [
            0.0,
            -0.0,
            f64::INFINITY,
            f64::NEG_INFINITY,
            f64::NAN,
            1e-42,
            -(2f64.powi(63)),
            2f64.powi(63),
        ][rng.usize(..8)],
        1..4 => f64::from(rng.i8(-8..8)) / 2.0,
        _ => rng.f64() * 40.0 - 10.0,
    }
}

struct Draw<'a> {
    rng: &'a mut Rng,
    inputs: &'a [(&'a str, Vec<usize>)],
    dims: usize,
    /// For each enclosing label, whether it is a loop's.
    labels: Vec<bool>,
    places: usize,
    /// The chance that something which can fail is not guarded.
    risk: f64,
}

impl Draw<'_> {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn dares(&mut self) -> bool {
        self.rng.f64() < self.risk
    }

    /// The position of a variable or a scratch array of this type.
    fn nth(&mut self, kind: &str) -> usize {
        EACH * type_number(kind) + self.rng.usize(..EACH)
    }

    fn constant(&mut self, kind: &str) -> Value {
        match (kind, float(self.rng)) {
            ("bool", _) => self.rng.bool().into(),
            ("int64", _) => integer(self.rng).into(),
            (_, number) if number.is_finite() => number.into(),
            (_, number) => number.to_string().to_lowercase().into(),
        }
    }

    fn own_array(&mut self, kind: &str) -> Value {
        if self.rng.u8(..3) == 0 {
            json!(["output", type_number(kind)])
        } else {
            json!(["scratch", self.nth(kind)])
        }
    }

    fn array(&mut self, kind: &str) -> Value {
        let inputs = (0..self.inputs.len()).filter(|&nth| self.inputs[nth].0 == kind);
        match (self.rng.choice(Vec::from_iter(inputs)), self.rng.u8(..6)) {
            (Some(nth), 0..3) => json!(["input", nth]),
            (_, 3) => json!(["table", type_number(kind)]),
            _ => self.own_array(kind),
        }
    }

    fn index(&mut self, array: &Value, depth: usize) -> Value {
        let (any, length) = (self.value("int64", depth), json!(["length", array]));
        match (self.dares(), self.rng.bool()) {
            (true, true) => any,
            (true, false) => json!(["index", any, length, "x"]),
            (false, true) => json!(["remainder", any, length]),
            (false, false) => json!(["index", ["fmod", any, length], length, "x"]),
        }
    }

    /// An integer from 0 to 5.
    fn small(&mut self) -> Value {
        if self.rng.bool() {
            json!(["int64", self.rng.u8(..6)])
        } else {
            json!(["remainder", self.value("int64", 1), ["int64", 6]])
        }
    }

    fn value(&mut self, kind: &str, depth: usize) -> Value {
        let below = depth.saturating_sub(1);
        match self.rng.u8(if depth == 0 { 0..5 } else { 2..18 }) {
            0 => json!([kind, self.constant(kind)]),
            1 if kind == "int64" && self.dims > 0 => json!(["size", self.rng.usize(..self.dims)]),
            1..4 => json!(["get", self.nth(kind)]),
            4 if depth == 0 => json!(["load", self.array(kind), ["int64", 0]]),
            4..7 => {
                let array = self.array(kind);
                json!(["load", array, self.index(&array, below)])
            }
            7 | 8 => json!([
                "choose",
                self.value("bool", below),
                self.value(kind, below),
                self.value(kind, below)
            ]),
            9 | 10 => {
                let from = self.pick(&TYPES);
                let x = self.value(from, below);
                let cast = json!(["cast", kind, x]);
                if kind != "int64" || !from.starts_with("float") || self.dares() {
                    return cast;
                }
                json!(["choose", ["less", ["abs", x], [from, 1e18]], cast, ["int64", 0]])
            }
            _ => self.operation(kind, below),
        }
    }

    fn operation(&mut self, kind: &str, depth: usize) -> Value {
        let (any, float) = (self.pick(&TYPES), self.pick(&TYPES[2..]));
        let (mut words, of, count): (Vec<Value>, _, _) = match (kind, self.rng.u8(..10)) {
            ("bool", 0) => (vec!["invert".into()], kind, 1),
            ("bool", 1) => (vec![self.pick(&["isnan", "isinf", "isfinite"]).into()], float, 1),
            ("bool", 2 | 3) => (vec![self.pick(&["and", "or", "xor"]).into()], kind, 2),
            ("bool", _) => (vec![self.pick(&COMPARISONS).into()], any, 2),
            ("int64", 0) => (vec![self.pick(&["negative", "abs", "invert"]).into()], kind, 1),
            ("int64", 1) => {
                let narrow = self.pick(&["int8", "int16", "int32", "uint8", "uint16", "uint32"]);
                (vec!["wrap".into(), narrow.into()], kind, 1)
            }
            ("int64", 2) if self.dares() || self.dares() || self.dares() => {
                let names = ["power", "checked_add", "checked_subtract", "checked_multiply"];
                (vec![self.pick(&names).into()], kind, 2)
            }
            ("int64", 2) => return json!(["power", self.value(kind, depth), self.small()]),
            ("int64", 3 | 4) => (
                vec![self.pick(&["and", "or", "xor", "left_shift", "right_shift"]).into()],
                kind,
                2,
            ),
            (_, 0) => {
                let names = ["negative", "abs", "sqrt", "floor", "ceil", "trunc", "rint"];
                (vec![self.pick(&names).into()], kind, 1)
            }
            (_, 1) => {
                let name = self.pick(&[&INEXACT[..], &SEAWATER, &SPECIAL].concat());
                (vec!["call".into(), name.into()], kind, arity(name).max(1))
            }
            (_, 2) => (
                vec!["call".into(), self.pick(&["hypot", "nextafter", "copysign"]).into()],
                kind,
                2,
            ),
            (_, 3 | 4) => (vec![self.pick(&["divide", "divide", "power"]).into()], kind, 2),
            (_, 5) => (vec![self.pick(&["floor_divide", "remainder", "fmod"]).into()], kind, 2),
            _ => (
                vec![self.pick(&["add", "subtract", "multiply", "minimum", "maximum"]).into()],
                kind,
                2,
            ),
        };
        words.extend((0..count).map(|_| self.value(of, depth)));
        words.into()
    }

    fn body(&mut self, depth: usize, most: usize) -> Vec<Value> {
        let mut body = Vec::new();
        for _ in 0..self.rng.usize(most / 3..=most) {
            body.push(json!(["at", self.places]));
            self.places += 1;
            let is_nested = depth > 0 && self.rng.u8(..5) < 2;
            body.push(if is_nested { self.nested(depth - 1) } else { self.simple() });
        }
        body
    }

    fn simple(&mut self) -> Value {
        let kind = self.pick(&TYPES);
        match self.rng.u8(..16) {
            0..3 => {
                let array = self.own_array(kind);
                json!(["store", array, self.index(&array, 1), self.value(kind, 2)])
            }
            3 | 4 => {
                let least = if self.dares() { -1 } else { 1 };
                let name = self.pick(&["allocate", "resize"]);
                json!([name, ["scratch", self.nth(kind)], ["add", self.small(), ["int64", least]]])
            }
            5 => {
                let (array, order) = (self.array(kind), json!(["scratch", self.nth("int64")]));
                match self.rng.u8(..3) {
                    0 if array != order => json!(["argsort", order, array]),
                    1 => json!(["sort", self.own_array(kind)]),
                    _ => json!([
                        "select",
                        self.nth(kind),
                        self.nth(kind),
                        array,
                        self.index(&array, 1)
                    ]),
                }
            }
            6..9 if !self.labels.is_empty() => {
                let label = self.rng.usize(..self.labels.len());
                let exit = match self.rng.u8(..12) {
                    _ if self.dares() => json!(["raise", "it is ", ["get", self.nth(kind)]]),
                    0 => json!(["return"]),
                    1..6 if self.labels[label] => json!(["continue", label]),
                    _ => json!(["leave", label]),
                };
                if self.rng.u8(..6) == 0 {
                    exit
                } else {
                    json!(["if", self.value("bool", 2), [exit], []])
                }
            }
            9 => json!(["set", self.nth(kind), [kind, self.constant(kind)]]),
            10 | 11 => json!(["set", self.nth(kind), ["get", self.nth(kind)]]),
            _ => json!(["set", self.nth(kind), self.value(kind, 3)]),
        }
    }

    fn nested(&mut self, depth: usize) -> Value {
        let (choice, label) = (self.rng.u8(..8), self.labels.len());
        if choice < 3 {
            return json!(["if", self.value("bool", 2), self.body(depth, 4), self.body(depth, 2)]);
        }
        self.labels.push(choice != 3);
        let mut body = self.body(depth, 5);
        self.labels.pop();
        match choice {
            3 => json!(["block", label, body]),
            4 => {
                // Each depth has a further variable, which only counts down.
                let (counter, left) = (TYPES.len() * EACH + label, self.small());
                body.insert(
                    0,
                    json!(["set", counter, ["subtract", ["get", counter], ["int64", 1]]]),
                );
                let (a, b) = (self.value("bool", 1), self.value("bool", 1));
                let test = json!([
                    "choose",
                    ["greater", ["get", counter], ["int64", 0]],
                    ["or", a, b],
                    ["bool", false]
                ]);
                json!([
                    "if",
                    ["bool", true],
                    [["set", counter, left], ["while", label, test, body]],
                    []
                ])
            }
            _ => {
                let step = match self.rng.u8(..4) {
                    0 if self.dares() => self.small(),
                    0 => json!(["or", ["subtract", self.small(), ["int64", 3]], ["int64", 1]]),
                    _ => json!(["int64", self.pick(&[1, 1, 1, 2, -1, -2, i64::MAX])]),
                };
                let stop = json!(["add", self.small(), ["int64", 1]]);
                json!(["for", label, self.nth("int64"), self.small(), stop, step, body])
            }
        }
    }
}

fn type_number(kind: &str) -> usize {
    TYPES.iter().position(|it| *it == kind).expect("one of a program's types")
}
