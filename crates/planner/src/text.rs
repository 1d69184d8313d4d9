//! Plans as people read them.

use halocline_core::{Cells, DType, Operand, RunProgram, Step, Values};
use serde_json::Value;

use crate::{inline, lower::BinaryOp, types::Weak};

/// The most bytes of an operand's text, and of a whole plan's. The middle of a longer one is left out.
const OPERAND_BYTES: usize = 160;
const PLAN_BYTES: usize = 1000;

/// A plan as one expression, such as `(sst@3 - 273.15).cumsum(dim="time", missing="skip")`.
pub fn describe(source: &str, version: u64, steps: &[Step]) -> String {
    let mut texts: Vec<String> = Vec::new();
    let mut current = format!("{source}@{version}");
    for step in steps {
        let earlier = |step: usize| texts.get(step).map_or("?", String::as_str);
        let named = |step| shorten(earlier(step), OPERAND_BYTES);
        let text = match (step, BinaryOp::of(step)) {
            (Step::Open { source, version: Some(version) }, _) => format!("{source}@{version}"),
            (Step::Open { source, .. }, _) => source.clone(),
            (Step::Recall { step }, _) => earlier(*step).to_owned(),
            (Step::Expect { .. }, _) => current,
            (Step::Values(values), _) => array(values),
            (_, Some((BinaryOp { sign, .. }, with))) => {
                let by = with.by.as_ref().map(|by| format!(".groupby({by:?})")).unwrap_or_default();
                let other = match &with.other {
                    Operand::Literal(number) => Weak::from(number).to_string(),
                    Operand::Step { step } => named(*step),
                };
                let (a, b) =
                    if with.reflected { (other, current + &by) } else { (current + &by, other) };
                match sign {
                    Some(sign) => format!("({a} {sign} {b})"),
                    None => format!("{}({a}, {b})", name(step)),
                }
            }
            _ => format!("{current}.{}", call(step, &named)),
        };
        current = shorten(&text, PLAN_BYTES);
        texts.push(current.clone());
    }
    current
}

/// One step by itself, with `...` for any other array.
pub fn brief(step: &Step) -> String {
    shorten(&call(step, &|_| "...".into()), OPERAND_BYTES)
}

/// Such as `cumsum`.
pub fn name(step: &Step) -> String {
    json(step)["op"].as_str().unwrap_or_default().into()
}

fn json(step: &Step) -> Value {
    serde_json::to_value(step).expect("plain data always serialises")
}

/// As a method call, such as `isel(time=5:50)`.
fn call(step: &Step, named: &dyn Fn(usize) -> String) -> String {
    if let Step::Run(RunProgram { program, output, others, .. }) = step {
        // A place starts with the function's name.
        let name = program["places"][0].as_str().and_then(|it| it.split(',').next());
        let name = name.map(|name| format!("{:?}", shorten(name, OPERAND_BYTES)));
        let others = others.iter().map(|other| match other {
            Operand::Literal(number) => Weak::from(number).to_string(),
            Operand::Step { step } => named(*step),
        });
        let output = (*output > 0).then(|| format!("output={output}"));
        return format!(
            "run({})",
            Vec::from_iter(name.into_iter().chain(others).chain(output)).join(", ")
        );
    }
    let step = json(step);
    let fields = |value: &Value| value.as_object().cloned().into_iter().flatten();
    let shown = |value: &Value| shorten(&argument(value, named), OPERAND_BYTES);
    let picks = fields(&step["ranges"]).map(|(dim, pick)| match pick {
        Value::Object(_) => format!("{dim}={}:{}", shown(&pick["start"]), shown(&pick["stop"])),
        one => format!("{dim}={one}"),
    });
    let others = fields(&step).filter_map(|(name, value)| {
        let is_operand = ["other", "cond", "value", "min", "max", "fill_value"].contains(&&*name);
        let is_unset = match &*value.to_string() {
            "false" => !is_operand && name != "use_coordinate",
            "true" => name == "use_coordinate",
            text => ["null", "[]"].contains(&text),
        };
        (!is_unset && name != "op" && name != "ranges").then(|| format!("{name}={}", shown(&value)))
    });
    let arguments: Vec<_> = picks.chain(others).collect();
    format!("{}({})", step["op"].as_str().unwrap_or_default(), arguments.join(", "))
}

fn argument(value: &Value, named: &dyn Fn(usize) -> String) -> String {
    match (value, value["step"].as_u64()) {
        (_, Some(step)) => named(step as usize),
        (Value::Null, _) => String::new(),
        (Value::Array(items), _) => {
            format!("[{}]", Vec::from_iter(items.iter().map(|it| argument(it, named))).join(","))
        }
        _ => value.to_string(),
    }
}

/// `values(depth=40)`, or for a single number `float32(0.5)`.
fn array(Values { dims, shape, dtype, data, .. }: &Values) -> String {
    // A number is shown as it was written, since rounding it to its type would be arithmetic
    // that no other node checks.
    if let ([], Cells::List(list)) = (&dims[..], data)
        && let [number] = &list[..]
    {
        return format!("{dtype}({})", Weak::from(number));
    }
    if dims.is_empty()
        && let Ok(cell) = inline::cells(data, *dtype)
        && cell.len() == dtype.size()
    {
        return match (dtype, cell[..].try_into()) {
            (DType::Float32, Ok(bytes)) => format!("{dtype}({})", f32::from_le_bytes(bytes)),
            _ => format!("{dtype}({})", Weak::of_cell(*dtype, &cell)),
        };
    }
    let lengths: Vec<_> = dims.iter().zip(shape).map(|(dim, len)| format!("{dim}={len}")).collect();
    format!("values({})", lengths.join(", "))
}

fn shorten(text: &str, most: usize) -> String {
    if text.len() <= most {
        return text.into();
    }
    let half = (most - " ... ".len()) / 2;
    let (start, end) = (text.floor_char_boundary(half), text.ceil_char_boundary(text.len() - half));
    format!("{} ... {}", &text[..start], &text[end..])
}
