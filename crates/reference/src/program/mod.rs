//! Users' programs, as `docs/internals/programs.md` defines them: one line at a time, straight
//! from the JSON. It trusts that a program is well formed.

mod expressions;
mod step;

use serde_json::Value;

pub(crate) use self::step::Run;
use crate::{
    DType,
    dtype::Cell,
    number::Number::{self, Float, Integer},
};

/// A line has failed, at this place if the program names one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failed(pub Option<String>);

/// The bytes of each output of one line, given those of each input in its declared type.
pub fn run(program: &Value, sizes: &[u64], inputs: &[&[u8]]) -> Result<Vec<Vec<u8>>, Failed> {
    let decode = |(input, bytes): (&Value, &&[u8])| {
        let dtype = dtype_of(&input["type"]);
        bytes.chunks(dtype.size()).map(|cell| Number::decode(dtype, cell)).collect()
    };
    let inputs = list(&program["inputs"]).iter().zip(inputs).map(decode).collect();
    let encode = |List { dtype, cells, .. }: List| {
        let mut bytes = vec![0; cells.len() * dtype.size()];
        cells.iter().zip(bytes.chunks_mut(dtype.size())).for_each(|(it, to)| it.encode(dtype, to));
        bytes
    };
    Ok(outputs(program, sizes, inputs)?.into_iter().map(encode).collect())
}

fn outputs(program: &Value, sizes: &[u64], inputs: Vec<Vec<Number>>) -> Result<Vec<List>, Failed> {
    let of = |key: &str, cells: &dyn Fn(usize, &Value, DType) -> Vec<Number>| {
        let each = list(&program[key]).iter().enumerate().map(|(nth, it)| {
            let dtype = dtype_of(&it["type"]);
            List { dtype, cells: cells(nth, it, dtype), longest: 0 }
        });
        Vec::from_iter(each)
    };
    let arrays = [
        of("inputs", &|nth, _, _| inputs[nth].clone()),
        of("outputs", &|_, output, dtype| {
            let count: u64 = list(&output["dims"]).iter().map(|dim| sizes[place(dim)]).product();
            vec![if dtype.is_float() { Float(f64::NAN) } else { Integer(0) }; count as usize]
        }),
        of("scratch", &|_, _, _| Vec::new()),
        of("tables", &|_, it, dtype| {
            list(&it["values"]).iter().map(|it| constant(dtype, it)).collect()
        }),
    ];
    let cells = arrays[..2].iter().flatten().map(|it| it.cells.len() as i128).sum::<i128>();
    let variables = list(&program["variables"]).iter().map(dtype_of);
    let mut line = Line {
        sizes,
        arrays,
        variables: variables.map(|dtype| (dtype, zero(dtype))).collect(),
        turns_left: 4_194_304 + 16_384 * cells,
        most_scratch: (2_097_152 + 128 * cells).min(16_777_216),
    };
    match line.body(&program["body"]) {
        Err(Exit::Fail(at)) => {
            Err(Failed(at.and_then(|at| program["places"][at].as_str().map(Into::into))))
        }
        _ => Ok(std::mem::take(&mut line.arrays[1])),
    }
}

struct List {
    dtype: DType,
    cells: Vec<Number>,
    longest: i128,
}

/// Why a body has not run to its end.
enum Exit {
    Leave(u64),
    Continue(u64),
    Return,
    /// The place is filled in by the innermost body that has one.
    Fail(Option<usize>),
}

const FAIL: Exit = Exit::Fail(None);

struct Line<'a> {
    sizes: &'a [u64],
    arrays: [Vec<List>; 4],
    variables: Vec<(DType, Number)>,
    turns_left: i128,
    most_scratch: i128,
}

impl Line<'_> {
    fn array(&mut self, name: &Value) -> &mut List {
        let kind = ["input", "output", "scratch", "table"].iter().position(|it| name[0] == *it);
        &mut self.arrays[kind.expect("a kind of array")][place(&name[1])]
    }

    fn cell(&mut self, array: &Value, index: i128) -> Result<&mut Number, Exit> {
        self.array(array).cells.get_mut(usize::try_from(index).map_err(|_| FAIL)?).ok_or(FAIL)
    }

    fn spend(&mut self, turns: i128) -> Result<(), Exit> {
        self.turns_left -= turns;
        if self.turns_left < 0 { Err(FAIL) } else { Ok(()) }
    }

    fn body(&mut self, statements: &Value) -> Result<(), Exit> {
        let mut at = None;
        for statement in list(statements) {
            if statement[0] == "at" {
                at = Some(place(&statement[1]));
                continue;
            }
            self.statement(statement).map_err(|exit| match exit {
                Exit::Fail(None) => Exit::Fail(at),
                exit => exit,
            })?;
        }
        Ok(())
    }

    /// Says whether the loop goes on.
    fn turn(&mut self, label: &Value, body: &Value) -> Result<bool, Exit> {
        self.spend(1)?;
        match self.body(body) {
            Err(Exit::Leave(own)) if *label == own => Ok(false),
            Err(Exit::Continue(own)) if *label == own => Ok(true),
            ended => ended.map(|()| true),
        }
    }

    fn statement(&mut self, it: &Value) -> Result<(), Exit> {
        match it[0].as_str().expect("a statement's name") {
            "set" => self.variables[place(&it[1])] = self.value(&it[2])?,
            "store" => {
                let (index, (_, value)) = (self.integer(&it[2])?, self.value(&it[3])?);
                *self.cell(&it[1], index)? = value;
            }
            "if" if self.integer(&it[1])? == 1 => self.body(&it[2])?,
            "if" => self.body(&it[3])?,
            "block" => match self.body(&it[2]) {
                Err(Exit::Leave(own)) if it[1] == own => {}
                ended => ended?,
            },
            "while" => while self.integer(&it[2])? == 1 && self.turn(&it[1], &it[3])? {},
            "for" => {
                let (mut count, stop) = (self.integer(&it[3])?, self.integer(&it[4])?);
                let step = Some(self.integer(&it[5])?).filter(|&step| step != 0).ok_or(FAIL)?;
                while (stop - count).signum() == step.signum() {
                    self.variables[place(&it[2])].1 = Integer(count);
                    count = if self.turn(&it[1], &it[6])? { count + step } else { stop };
                }
            }
            "leave" => return Err(Exit::Leave(place(&it[1]) as u64)),
            "continue" => return Err(Exit::Continue(place(&it[1]) as u64)),
            "return" => return Err(Exit::Return),
            "raise" => return Err(FAIL),
            name @ ("allocate" | "resize") => {
                let count = self.integer(&it[2])?;
                if name == "allocate" {
                    self.array(&it[1]).cells.clear();
                }
                let added = count - self.array(&it[1]).cells.len() as i128;
                self.resize(&it[1], count)?;
                self.spend(added.max(0))?;
            }
            _ => self.sorting(it)?,
        }
        Ok(())
    }

    fn resize(&mut self, name: &Value, count: i128) -> Result<(), Exit> {
        let array = self.array(name);
        array.longest = array.longest.max(count);
        if count < 0 || self.arrays[2].iter().map(|it| it.longest).sum::<i128>() > self.most_scratch
        {
            return Err(FAIL);
        }
        let array = self.array(name);
        array.cells.resize(count as usize, zero(array.dtype));
        Ok(())
    }

    fn sorting(&mut self, it: &Value) -> Result<(), Exit> {
        let by_value = |a: &Number, b: &Number| {
            a.partial_cmp(b).unwrap_or_else(|| a.is_missing().cmp(&b.is_missing()))
        };
        let sorted = |mut cells: Vec<Number>| {
            let is_positive = |cell: &Number| cell.float().is_sign_positive();
            cells.sort_by(|a, b| by_value(a, b).then(is_positive(a).cmp(&is_positive(b))));
            cells
        };
        let name = &it[if it[0] == "sort" {
            1
        } else if it[0] == "argsort" {
            2
        } else {
            3
        }];
        let cells = self.array(name).cells.clone();
        let count = cells.len();
        if it[0] == "sort" {
            self.array(name).cells = sorted(cells);
        } else if it[0] == "argsort" {
            self.resize(&it[1], count as i128)?;
            let mut order = Vec::from_iter(0..count);
            order.sort_by(|&a, &b| by_value(&cells[a], &cells[b]));
            self.array(&it[1]).cells = order.into_iter().map(|it| Integer(it as i128)).collect();
        } else {
            let (rank, cells) = (self.integer(&it[4])?, sorted(cells));
            self.cell(name, rank)?;
            self.variables[place(&it[1])].1 = cells[rank as usize];
            self.variables[place(&it[2])].1 = cells[(rank as usize + 1).min(count - 1)];
        }
        self.spend(count as i128)
    }
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn place(value: &Value) -> usize {
    value.as_u64().expect("a position") as usize
}

fn dtype_of(name: &Value) -> DType {
    DType::named(name.as_str().unwrap_or_default()).expect("a type")
}

fn zero(dtype: DType) -> Number {
    if dtype.is_float() { Float(0.0) } else { Integer(0) }
}

fn constant(dtype: DType, value: &Value) -> Number {
    let number = match value {
        Value::Bool(is_so) => (*is_so).into(),
        Value::String(name) => Float(name.parse().expect("nan or an infinity")),
        _ if dtype.is_float() => Float(value.as_f64().expect("a number")),
        _ => Integer(value.as_i64().expect("an integer").into()),
    };
    number.cast(dtype).expect("a constant of its type")
}
