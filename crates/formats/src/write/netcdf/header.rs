//! The header of a classic NetCDF file, which says where each variable's big-endian cells lie.
//!
//! More programs read CDF-2 than CDF-5, which differs only in wider counts and more types. In
//! CDF-2, only the last variable may have any size.

use std::collections::HashSet;

use halocline_core::{Attrs, DType, Result, ensure};
use icu_normalizer::ComposingNormalizerBorrowed;
use serde_json::Value;

const DIMENSIONS: u32 = 10;
const VARIABLES: u32 = 11;
const ATTRIBUTES: u32 = 12;
const NAME_BYTES: usize = 256;

/// The format's number for a type.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Type(u32);

impl Type {
    pub const CHAR: Self = Self(2);
    /// The last that CDF-2 has.
    const DOUBLE: Self = Self(6);

    pub fn of(dtype: DType) -> Self {
        Self(match dtype {
            DType::Bool | DType::Int8 => 1,
            DType::Int16 => 3,
            DType::Int32 => 4,
            DType::Float32 => 5,
            DType::Float64 => 6,
            DType::UInt8 => 7,
            DType::UInt16 => 8,
            DType::UInt32 => 9,
            DType::Int64 => 10,
            DType::UInt64 => 11,
        })
    }
}

pub struct Attribute {
    name: String,
    kind: Type,
    count: usize,
    bytes: Vec<u8>,
}

impl Attribute {
    pub fn text(name: &str, text: &str) -> Self {
        Self { name: name.into(), kind: Type::CHAR, count: text.len(), bytes: text.into() }
    }

    pub fn numbers<const N: usize>(name: &str, dtype: DType, numbers: Vec<[u8; N]>) -> Self {
        let (kind, count) = (Type::of(dtype), numbers.len());
        Self { name: name.into(), kind, count, bytes: numbers.into_flattened() }
    }

    /// Numbers take the first type that holds them all. What NetCDF has no form for is JSON text.
    pub fn all(attrs: &Attrs) -> Vec<Self> {
        let attribute = |(name, value): (&String, &Value)| {
            let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
            let int32 = |item: &Value| Some(i32::try_from(item.as_i64()?).ok()?.to_be_bytes());
            let wide = |dtype, read: fn(&Value) -> Option<[u8; 8]>| {
                Some(Self::numbers(name, dtype, items.iter().map(read).collect::<Option<_>>()?))
            };
            let narrow = items.iter().map(int32).collect::<Option<_>>();
            (value.as_str().map(|text| Self::text(name, text)))
                .or_else(|| Some(Self::numbers(name, DType::Int32, narrow?)))
                .or_else(|| wide(DType::Int64, |item| Some(item.as_i64()?.to_be_bytes())))
                .or_else(|| wide(DType::UInt64, |item| Some(item.as_u64()?.to_be_bytes())))
                .or_else(|| wide(DType::Float64, |item| Some(item.as_f64()?.to_be_bytes())))
                .unwrap_or_else(|| Self::text(name, &value.to_string()))
        };
        attrs.iter().map(attribute).collect()
    }
}

pub struct Variable {
    pub name: String,
    /// Places in the list of dimensions.
    pub dims: Vec<usize>,
    pub kind: Type,
    pub attributes: Vec<Attribute>,
    /// The size of its cells.
    pub bytes: u64,
}

/// The header of a file in which these variables follow it and a `gap` in order, each padded to four
/// bytes.
pub fn encode(
    dims: &[(String, u64)],
    globals: &[Attribute],
    variables: &[Variable],
    gap: usize,
) -> Result<Vec<u8>> {
    check_distinct(dims.iter().map(|(name, _)| name))?;
    check_distinct(variables.iter().map(|variable| &variable.name))?;
    let attributes = || variables.iter().flat_map(|variable| &variable.attributes).chain(globals);
    let mut kinds = variables.iter().map(|it| it.kind).chain(attributes().map(|it| it.kind));
    let is_wide = kinds.any(|kind| kind > Type::DOUBLE)
        || dims.iter().any(|&(_, len)| len >= 1 << 30)
        || variables.iter().rev().skip(1).any(|it| it.bytes >= 1 << 31);
    let pass = |start| {
        let mut header = Header { bytes: Vec::new(), is_wide };
        header.file(dims, globals, variables, start).map(|()| header.bytes)
    };
    // Offsets have a fixed width, so the first pass finds the length.
    pass((pass(0)?.len() + gap) as u64)
}

/// Refuses names that are the same once [`composed`]. A reader would keep only one of them.
fn check_distinct<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = HashSet::new();
    for name in names {
        let is_new = seen.insert(composed(name));
        ensure!(is_new, Invalid, "NetCDF cannot hold two spellings of {name:?}; export to Zarr");
    }
    Ok(())
}

/// A name with its accents joined to their letters. The NetCDF library finds no other.
pub fn composed(name: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(name).into_owned()
}

struct Header {
    bytes: Vec<u8>,
    is_wide: bool,
}

impl Header {
    fn file(
        &mut self,
        dims: &[(String, u64)],
        globals: &[Attribute],
        variables: &[Variable],
        start: u64,
    ) -> Result<()> {
        self.bytes.extend(if self.is_wide { b"CDF\x05" } else { b"CDF\x02" });
        // No dimension is unlimited, so there are no records.
        self.count(0);
        self.list(DIMENSIONS, dims.len());
        for (name, len) in dims {
            self.name(name)?;
            self.count(*len);
        }
        self.attributes(globals)?;
        self.list(VARIABLES, variables.len());
        let mut offset = start;
        for variable in variables {
            self.name(&variable.name)?;
            self.count(variable.dims.len() as u64);
            variable.dims.iter().for_each(|&dim| self.count(dim as u64));
            self.attributes(&variable.attributes)?;
            self.bytes.extend(variable.kind.0.to_be_bytes());
            self.count(variable.bytes.next_multiple_of(4));
            self.bytes.extend(offset.to_be_bytes());
            offset += variable.bytes.next_multiple_of(4);
        }
        Ok(())
    }

    fn attributes(&mut self, attributes: &[Attribute]) -> Result<()> {
        self.list(ATTRIBUTES, attributes.len());
        for attribute in attributes {
            self.name(&attribute.name)?;
            self.bytes.extend(attribute.kind.0.to_be_bytes());
            self.count(attribute.count as u64);
            self.padded(&attribute.bytes);
        }
        Ok(())
    }

    fn list(&mut self, tag: u32, len: usize) {
        self.bytes.extend(if len == 0 { 0 } else { tag }.to_be_bytes());
        self.count(len as u64);
    }

    /// In CDF-2 only a variable's size can overflow, and the greatest count then says so.
    fn count(&mut self, count: u64) {
        if self.is_wide {
            self.bytes.extend(count.to_be_bytes());
        } else {
            self.bytes.extend(u32::try_from(count).unwrap_or(u32::MAX).to_be_bytes());
        }
    }

    fn name(&mut self, name: &str) -> Result<()> {
        let name = composed(name);
        let fits = (1..=NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        ensure!(fits, Invalid, "NetCDF cannot hold the name {name:?}; export to Zarr");
        self.count(name.len() as u64);
        self.padded(name.as_bytes());
        Ok(())
    }

    fn padded(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        self.bytes.resize(self.bytes.len().next_multiple_of(4), 0);
    }
}
