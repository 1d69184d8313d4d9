//! Refusing JSON that gives a key twice, or is too deep or too long to parse.
//!
//! A struct refuses a repeated field by itself, but a map keeps the last value without a word.

use std::{cell::Cell, collections::BTreeSet, fmt};

use halocline_core::limits::{ATTRIBUTE_VALUES, JSON_DEPTH, JSON_VALUES};
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

/// Fails if any object in `json` has the same key twice, or if it is past one of the limits on
/// JSON. It keeps no value, so it is safe to call before parsing.
pub fn check_unique_keys(json: &[u8]) -> serde_json::Result<()> {
    let mut parser = serde_json::Deserializer::from_slice(json);
    let counts = &Counts::default();
    UniqueKeys { depth: 0, is_attribute: false, counts }
        .deserialize(&mut parser)
        .and_then(|_| parser.end())
}

/// What has been seen so far.
#[derive(Default)]
struct Counts {
    values: Cell<usize>,
    attributes: Cell<usize>,
}

fn count<E: de::Error>(seen: &Cell<usize>, most: usize, what: &str) -> Result<(), E> {
    if seen.replace(seen.get() + 1) == most {
        return Err(E::custom(format!("{what} are past the limit of {most}")));
    }
    Ok(())
}

/// Any JSON value in which no object repeats a key.
#[derive(Clone, Copy)]
struct UniqueKeys<'a> {
    /// The arrays and objects around it.
    depth: usize,
    /// Whether it is somewhere inside an `attrs`.
    is_attribute: bool,
    counts: &'a Counts,
}

impl UniqueKeys<'_> {
    fn inside<E: de::Error>(self) -> Result<Self, E> {
        if self.depth == JSON_DEPTH {
            return Err(E::custom(format!("values are nested past the limit of {JSON_DEPTH}")));
        }
        Ok(Self { depth: self.depth + 1, ..self })
    }

    fn count_attribute<E: de::Error>(self) -> Result<(), E> {
        count(&self.counts.attributes, ATTRIBUTE_VALUES, "the keys and the values of attributes")
    }
}

impl<'de> DeserializeSeed<'de> for UniqueKeys<'_> {
    type Value = Self;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<Self, D::Error> {
        count(&self.counts.values, JSON_VALUES, "the values")?;
        if self.is_attribute {
            self.count_attribute()?;
        }
        from.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for UniqueKeys<'_> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let (inside, mut keys) = (self.inside()?, BTreeSet::new());
        while let Some(key) = map.next_key::<String>()? {
            self.count_attribute()?;
            // The parser gives such a key a meaning of its own, but only in some places.
            if key.starts_with("$serde_json::") {
                return Err(de::Error::custom(format!("the key {key:?} is reserved")));
            }
            let is_attribute = self.is_attribute || key == "attrs";
            if let Some(key) = keys.replace(key) {
                return Err(de::Error::custom(format!("{key:?} is given twice")));
            }
            map.next_value_seed(Self { is_attribute, ..inside })?;
        }
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        let inside = self.inside()?;
        while items.next_element_seed(inside)?.is_some() {}
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_i64<E>(self, _: i64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_unit<E>(self) -> Result<Self, E> {
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::check_unique_keys;

    #[test]
    fn a_key_may_appear_once_in_each_object() {
        check_unique_keys(br#"{"a": [{"a": -1}, {"a": 0.5}], "b": {"a": null, "b": true}}"#)
            .unwrap();
        let refusal = check_unique_keys(br#"[{"b": {"a": 1, "c": "", "\u0061": 1}}]"#).unwrap_err();
        assert!(refusal.to_string().starts_with(r#""a" is given twice"#), "{refusal}");
    }

    #[test]
    fn attributes_may_have_fewer_values_than_the_rest() {
        let check = |key, count| {
            check_unique_keys(
                format!(r#"{{"{key}": {{"a": [{}0]}}}}"#, "0,".repeat(count)).as_bytes(),
            )
        };
        check("attrs", 262_000).unwrap();
        assert!(check("attrs", 263_000).unwrap_err().to_string().contains("limit of 262144"));
        check("text", 4_000_000).unwrap();
        assert!(check("text", 4_200_000).unwrap_err().to_string().contains("limit of 4194304"));
    }
}
