//! Makes sample values of any type that can be deserialised, so that none has to be written by hand.
//!
//! A [`Sampler`] poses as a data format. It answers each request for a number with the next of a
//! series, gives every option and list one item, and takes the variants of each enum in turn.

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet},
};

use serde::{
    Deserializer,
    de::{
        DeserializeOwned, DeserializeSeed, EnumAccess, Error as _, IntoDeserializer, MapAccess,
        SeqAccess, VariantAccess, Visitor, value::Error,
    },
};

/// Options and lists are empty below this depth, so that a recursive type has an end.
const DEPTH: usize = 24;
const MOST_SAMPLES: usize = 100_000;

#[derive(Default)]
pub struct Sampler {
    /// How many numbers the current sample has taken.
    numbers: u8,
    depth: usize,
    /// The enums that were met in the current type, by their Rust types' names.
    enums: BTreeMap<&'static str, Turns>,
    /// The variants that some sample of any type has had, and whether the current one added to them.
    seen: BTreeSet<(&'static str, usize)>,
    has_new_variant: bool,
    /// The names of the fields or variants of every type that was met, in their order.
    pub members: BTreeMap<String, &'static [&'static str]>,
}

struct Turns {
    taken: usize,
    variants: usize,
}

impl Sampler {
    /// At least one value of a type. With earlier calls' samples, they include each variant of each
    /// enum in it, however deeply nested.
    pub fn samples<T: DeserializeOwned>(&mut self) -> Vec<T> {
        self.enums.clear();
        let mut samples = Vec::new();
        for _ in 0..MOST_SAMPLES {
            (self.numbers, self.has_new_variant) = (0, false);
            let sample = T::deserialize(&mut *self);
            let sample = sample.unwrap_or_else(|cause| panic!("{}: {cause}", type_name::<T>()));
            if self.has_new_variant || samples.is_empty() {
                samples.push(sample);
            }
            if self.enums.values().all(|turns| turns.taken >= turns.variants) {
                return samples;
            }
        }
        panic!("some variants within {} were never reached", type_name::<T>());
    }

    /// A number from 1 to 100.
    fn number(&mut self) -> u8 {
        self.numbers = self.numbers % 100 + 1;
        self.numbers
    }

    fn items<T>(&mut self, left: usize, visit: impl FnOnce(Items) -> T) -> T {
        self.depth += 1;
        let value = visit(Items { sampler: self, left });
        self.depth -= 1;
        value
    }
}

/// A number's value depends on its type's width, since a small one has the same bytes in any.
macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(<$type>::MAX / 128 as $type + self.number() as $type)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128,
        deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_i128 visit_i128 i128, deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64,
    }

    serde::forward_to_deserialize_any!(i8 char identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("there is no sample of {}", type_name::<V::Value>())))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.number() % 2 == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.number().to_string())
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(vec![self.number(), 0])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.depth < DEPTH { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(usize::from(self.depth < DEPTH), |items| visitor.visit_seq(items))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(usize::from(self.depth < DEPTH), |items| visitor.visit_map(items))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.items(len, |items| visitor.visit_seq(items))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.members.insert(type_name::<V::Value>().into(), fields);
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = type_name::<V::Value>();
        self.members.insert(name.into(), variants);
        let turns = self.enums.entry(name).or_insert(Turns { taken: 0, variants: variants.len() });
        let index = turns.taken % turns.variants;
        self.has_new_variant |= self.seen.insert((name, index));
        turns.taken += 1;
        visitor.visit_enum(Variant { sampler: self, index: index as u32 })
    }
}

/// The fields of a struct, or the items of a list or a map.
struct Items<'a> {
    sampler: &'a mut Sampler,
    left: usize,
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        if self.left == 0 {
            return Ok(None);
        }
        self.left -= 1;
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

struct Variant<'a> {
    sampler: &'a mut Sampler,
    index: u32,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.sampler)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.sampler.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sampler.members.insert(format!("{}::{}", type_name::<V::Value>(), self.index), fields);
        self.sampler.deserialize_tuple(fields.len(), visitor)
    }
}
