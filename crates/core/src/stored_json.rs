//! Reading stored JSON so that its numbers keep their digits, whatever this machine's arithmetic does.
//!
//! A JSON parser multiplies and divides floats, so a node that miscalculates may read 0.3 as
//! 0.30000000000000004 and pass that on. Stored JSON was printed by `serde_json`, which gives every
//! float its own shortest digits and needs only integers to do so. A number has therefore been read
//! rightly only if it prints as the stored digits again, and no other reading is accepted.

use std::{cmp::Ordering, collections::HashMap};

use serde::de::{DeserializeOwned, Error as _};
use serde_json::{Error, Result, Value, value::RawValue};

/// Parses text that `serde_json` printed. Every float in the result prints as it does in the text.
pub fn parse_stored_json<T: DeserializeOwned>(text: &str) -> Result<T> {
    let mut value = serde_json::from_str(text)?;
    correct(&mut value, text)?;
    serde_json::from_value(value)
}

/// Replaces the floats in `value` that differ from the `text` which it was parsed from.
fn correct(value: &mut Value, text: &str) -> Result<()> {
    if serde_json::to_string(value)? == text {
        return Ok(());
    }
    match value {
        Value::Object(fields) => {
            let texts: HashMap<String, &RawValue> = serde_json::from_str(text)?;
            for (name, field) in fields {
                correct(field, texts[name].get())?;
            }
        }
        Value::Array(items) => {
            let texts: Vec<&RawValue> = serde_json::from_str(text)?;
            for (item, text) in items.iter_mut().zip(texts) {
                correct(item, text.get())?;
            }
        }
        Value::Number(_) => {
            let float = float_that_prints_as(text.trim());
            *value = float.ok_or_else(|| Error::custom(format!("no float prints as {text}")))?;
        }
        Value::Null | Value::Bool(_) | Value::String(_) => {}
    }
    Ok(())
}

/// Searches the floats by bisection. Positive floats are in the same order as their bits.
fn float_that_prints_as(text: &str) -> Option<Value> {
    let (sign, wanted) = match text.strip_prefix('-') {
        Some(magnitude) => (1 << 63, Decimal::parse(magnitude)?),
        None => (0, Decimal::parse(text)?),
    };
    let float = |bits| Value::from(f64::from_bits(bits));
    let (mut low, mut high) = (0, f64::INFINITY.to_bits());
    while low < high {
        let middle = u64::midpoint(low, high);
        match Decimal::parse(&float(middle).to_string())?.cmp(&wanted) {
            Ordering::Less => low = middle + 1,
            Ordering::Greater => high = middle,
            Ordering::Equal => return Some(float(sign | middle)),
        }
    }
    None
}

/// A number without its sign, as `0.DIGITS` times a power of ten. These sort by their value.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Decimal {
    /// Zero has none.
    exponent: Option<i64>,
    /// They neither start nor end with a zero.
    digits: String,
}

impl Decimal {
    fn parse(text: &str) -> Option<Self> {
        let (mantissa, power) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let all = [whole, fraction].concat();
        let digits = all.trim_start_matches('0');
        let power: i32 = power.parse().ok()?;
        let exponent = i64::from(power) + digits.len() as i64 - fraction.len() as i64;
        Some(Self {
            exponent: (!digits.is_empty()).then_some(exponent),
            digits: digits.trim_end_matches('0').to_owned(),
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::{num::f64 as floats, prelude::*};
    use serde_json::json;

    use super::*;

    proptest! {
        #[test]
        fn any_misreading_of_any_float_is_corrected(
            stored in floats::ANY.prop_filter("finite", |it| it.is_finite()),
            misread in floats::NORMAL | floats::ZERO | floats::POSITIVE | floats::NEGATIVE,
        ) {
            let document = |x: f64| json!({"z": [1, "0.3", {"x": x}], "a": x, "n": null});
            let (mut value, text) = (document(misread), document(stored).to_string());
            correct(&mut value, &text).unwrap();
            prop_assert_eq!(value.to_string(), text);
        }
    }

    #[test]
    fn only_the_digits_must_match() {
        let text = "[1e20, 0.00001, -0.0, 5e-324, 1.7976931348623157e308, 18446744073709551615]";
        let expected = json!([1e20, 1e-5, -0.0, 5e-324, f64::MAX, u64::MAX]);
        assert_eq!(parse_stored_json::<Value>(text).unwrap().to_string(), expected.to_string());
    }

    #[test]
    fn digits_that_no_float_has_are_refused() {
        let refusal = parse_stored_json::<Value>("[0.30000000000000001]").unwrap_err();
        assert_eq!(refusal.to_string(), "no float prints as 0.30000000000000001");
    }
}
