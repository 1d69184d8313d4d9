//! Refusing JSON that gives a key twice, or is nested too deeply.
//!
//! A struct refuses a repeated field by itself, but a map keeps the last value without a word.

use std::{collections::BTreeSet, fmt};

use halocline_core::limits::JSON_DEPTH;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

/// Fails if any object in `json` has the same key twice, or any value is past [`JSON_DEPTH`].
pub fn check_unique_keys(json: &[u8]) -> serde_json::Result<()> {
    let mut parser = serde_json::Deserializer::from_slice(json);
    UniqueKeys { depth: 0 }.deserialize(&mut parser).and_then(|_| parser.end())
}

/// Any JSON value in which no object repeats a key.
#[derive(Clone, Copy)]
struct UniqueKeys {
    /// The arrays and objects around it.
    depth: usize,
}

impl UniqueKeys {
    fn inside<E: de::Error>(self) -> Result<Self, E> {
        if self.depth == JSON_DEPTH {
            return Err(E::custom(format!("values are nested past the limit of {JSON_DEPTH}")));
        }
        Ok(Self { depth: self.depth + 1 })
    }
}

impl<'de> DeserializeSeed<'de> for UniqueKeys {
    type Value = Self;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<Self, D::Error> {
        from.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for UniqueKeys {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let (inside, mut keys) = (self.inside()?, BTreeSet::new());
        while let Some(key) = map.next_key::<String>()? {
            if let Some(key) = keys.replace(key) {
                return Err(de::Error::custom(format!("{key:?} is given twice")));
            }
            map.next_value_seed(inside)?;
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
}
