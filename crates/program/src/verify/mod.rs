//! Checks a program's JSON, and writes its instructions on the way.

mod arrays;
mod expressions;
mod operators;
mod registers;
mod statements;

use std::sync::Arc;

use halocline_core::{Result, clip, ensure, error};
use serde::Deserialize;
use serde_json::Value as Json;

use self::{
    registers::{Allocator, Register},
    statements::Label,
};
use crate::{
    code::{Array, Instruction, Note, Parameter, Part, Program, Start, Type, Word},
    limits,
    operations::Held,
    tidy::tidy,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    #[serde(default)]
    dims: Vec<String>,
    #[serde(default)]
    inputs: Vec<Parameter>,
    outputs: Vec<Parameter>,
    #[serde(default)]
    scratch: Vec<Scratch>,
    #[serde(default)]
    tables: Vec<Table>,
    #[serde(default)]
    variables: Vec<Type>,
    #[serde(default)]
    places: Vec<String>,
    #[serde(rename = "body")]
    _body: serde::de::IgnoredAny,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Scratch {
    #[serde(default)]
    name: String,
    #[serde(rename = "type")]
    kind: Type,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    #[serde(default)]
    name: String,
    #[serde(rename = "type")]
    kind: Type,
    values: Vec<Json>,
}

/// An array, as expressions and statements see it.
#[derive(Clone)]
struct Declared {
    array: Array,
    kind: Type,
    name: Arc<str>,
    length: Word,
}

/// A register, and the type of what it holds.
#[derive(Clone, Copy)]
struct Value {
    kind: Type,
    register: Register,
}

#[derive(Default)]
struct Verifier {
    program: Program,
    registers: Allocator,
    /// The inputs, outputs, scratch arrays and tables.
    arrays: [Vec<Declared>; 4],
    variables: Vec<Value>,
    /// The blocks and loops around the statement that is being read.
    labels: Vec<Label>,
    /// The instructions of unfinished bodies, whose exits are not yet known.
    open: Vec<usize>,
    place: Option<usize>,
    nodes: usize,
    body_depth: usize,
    expression_depth: usize,
}

impl Program {
    /// Reads a program, and refuses it unless it is well typed and within the limits.
    pub fn verify(json: &Json) -> Result<Self> {
        let mut verifier = Verifier::default();
        if let Err(error) = verifier.read(json) {
            let place = verifier.place.map(|it| format!(" at {}", verifier.program.places[it]));
            let place = place.unwrap_or_default();
            return Err(error.reworded(|cause| format!("the program is refused{place}: {cause}")));
        }
        let Verifier { program, registers, .. } = verifier;
        let temporaries = registers.temporary_flags();
        let mut program = Self { words: registers.words, flags: registers.flags, ..program };
        // The key is of what was written, so that a better way to tidy it loses no stored work.
        program.key = Some(program.key());
        tidy(&mut program, &temporaries);
        Ok(program)
    }
}

impl Verifier {
    fn read(&mut self, json: &Json) -> Result<()> {
        ensure!(json.is_object(), Invalid, "it must be an object");
        let written = Written::deserialize(json).map_err(|cause| error!(Invalid, "{cause}"))?;
        written.check()?;
        self.declare(written)?;
        self.whole_body(&json["body"])
    }

    fn declare(&mut self, written: Written) -> Result<()> {
        let Written { dims, inputs, outputs, scratch, tables, variables, places, .. } = written;
        let Self { program, registers, arrays, .. } = self;
        program.sizes = dims.iter().map(|_| registers.word(Start::Size)).collect();
        let mut declare = |list: usize, array, kind, name: &str, length| {
            arrays[list].push(Declared { array, kind, name: name.into(), length });
            length
        };
        for (nth, Parameter { name, kind, .. }) in inputs.iter().enumerate() {
            let length = declare(0, Array::Input(nth), *kind, name, registers.word(Start::Size));
            program.input_lengths.push(length);
        }
        let own = outputs.iter().map(|it| (1, it.kind, &it.name, Start::Size));
        let own = own.chain(scratch.iter().map(|it| (2, it.kind, &it.name, Start::Zero)));
        for (nth, (list, kind, name, start)) in own.enumerate() {
            let length = declare(list, Array::Own(nth), kind, name, registers.word(start));
            program.own_lengths.push(length);
        }
        for (nth, Table { name, kind, values }) in tables.iter().enumerate() {
            declare(3, Array::Table(nth), *kind, name, registers.constant(values.len() as u64));
            program.tables.push(values.iter().map(|it| number(*kind, it)).collect::<Result<_>>()?);
        }
        self.variables = variables.into_iter().map(|kind| registers.variable(kind)).collect();
        (program.dims, program.places) = (dims, places);
        (program.inputs, program.outputs) = (inputs, outputs);
        Ok(())
    }

    fn emit(&mut self, instruction: Instruction) {
        self.emit_fallible(instruction, Vec::new());
    }

    fn emit_fallible(&mut self, instruction: Instruction, message: Vec<Part>) {
        self.open.push(self.program.instructions.len());
        self.program.instructions.push(instruction);
        self.program.exits.push(0);
        self.program.notes.push(Note { place: self.place, message });
    }

    /// Makes the next instruction the exit of all that have become open since there were `count`.
    fn close(&mut self, count: usize) {
        let next = self.program.instructions.len();
        self.open.drain(count..).for_each(|instruction| self.program.exits[instruction] = next);
    }

    /// Counts an expression or a statement, and gives its name and operands.
    fn node<'a>(&mut self, json: &'a Json) -> Result<(&'a str, &'a [Json])> {
        self.nodes += 1;
        at_most(self.nodes, limits::NODES, "expressions and statements")?;
        match json.as_array().map(Vec::as_slice) {
            Some([Json::String(name), operands @ ..]) => Ok((name, operands)),
            _ => Err(error!(Invalid, "{} is not a list that starts with a name", shown(json))),
        }
    }
}

impl Written {
    fn check(&self) -> Result<()> {
        let Self { dims, inputs, outputs, scratch, tables, variables, places, .. } = self;
        ensure!(!outputs.is_empty(), Invalid, "it has no output");
        at_most(dims.len(), limits::PARAMETERS, "dimensions")?;
        at_most(inputs.len(), limits::PARAMETERS, "inputs")?;
        at_most(outputs.len(), limits::PARAMETERS, "outputs")?;
        at_most(scratch.len(), limits::ARRAYS, "scratch arrays")?;
        at_most(tables.len(), limits::ARRAYS, "tables")?;
        at_most(tables.iter().map(|it| it.values.len()).sum(), limits::TABLE_VALUES, "values")?;
        at_most(variables.len(), limits::VARIABLES, "variables")?;
        at_most(places.len(), limits::NODES, "places")?;
        let names = inputs.iter().chain(outputs).map(|it| &it.name).chain(dims).chain(places);
        let names = names.chain(scratch.iter().map(|it| &it.name));
        names.chain(tables.iter().map(|it| &it.name)).try_for_each(|name| check_text(name))?;
        for (nth, dim) in dims.iter().enumerate() {
            ensure!(!dims[..nth].contains(dim), Invalid, "it has the dimension {dim:?} twice");
        }
        for Parameter { name, dims: own, .. } in inputs.iter().chain(outputs) {
            for (nth, dim) in own.iter().enumerate() {
                let is_sound = *dim < dims.len() && !own[..nth].contains(dim);
                ensure!(is_sound, Invalid, "{name:?} has an unknown or repeated dimension");
            }
        }
        Ok(())
    }
}

fn at_most(count: usize, most: usize, what: &str) -> Result<()> {
    ensure!(count <= most, Invalid, "it is past the limit of {most} {what}");
    Ok(())
}

fn check_text(text: &str) -> Result<()> {
    at_most(text.len(), limits::TEXT_BYTES, "bytes in a name, a place or a message")
}

fn text(json: &Json) -> Result<&str> {
    let text = json.as_str().ok_or_else(|| error!(Invalid, "{} is not a string", shown(json)))?;
    check_text(text).map(|()| text)
}

/// The position that the JSON gives in a list of `count`.
fn position(json: &Json, count: usize, what: &str) -> Result<usize> {
    let position = json.as_u64().filter(|&it| it < count as u64);
    Ok(position.ok_or_else(|| error!(Invalid, "there is no {what} {}", shown(json)))? as usize)
}

/// The word of a constant.
fn number(kind: Type, json: &Json) -> Result<u64> {
    let float = match json.as_str() {
        Some("nan") => Some(f64::NAN),
        Some("inf") => Some(f64::INFINITY),
        Some("-inf") => Some(f64::NEG_INFINITY),
        _ => json.as_f64(),
    };
    let word = match kind {
        Type::Bool => json.as_bool().map(u64::from),
        Type::Int64 => json.as_i64().map(Held::word),
        Type::Float32 => float.map(|it| (it as f32).word()),
        Type::Float64 => float.map(Held::word),
    };
    word.ok_or_else(|| error!(Invalid, "{} is no {kind}", shown(json)))
}

fn shown(json: &Json) -> String {
    clip(json.to_string(), 80, " ... ")
}
