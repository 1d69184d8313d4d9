//! Golden bytes: the stored records and the messages, frozen in the crate's `golden` folder.
//!
//! Each line of a golden file is a name and the hexadecimal bytes of one record. A test writes its
//! file if that is missing. The file of a release must never change.

#![allow(clippy::disallowed_methods, reason = "golden files are on the real disk")]

mod history;
mod messages;
mod stored;

use std::{collections::BTreeSet, fs, path::PathBuf};

use bytes::Bytes;
use rmpv::Value;
use serde::{Serialize, de::DeserializeOwned};

use crate::codec::{decode, encode};

/// One line of a golden file.
struct Sample {
    name: String,
    bytes: Bytes,
}

impl Sample {
    fn new(name: &str, value: &impl Serialize) -> Self {
        Self { name: name.into(), bytes: encode(value) }
    }
}

fn path(file: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "golden", file].iter().collect()
}

fn load(file: &str) -> Vec<Sample> {
    let parse = |line: &str| {
        let (name, digits) = line.rsplit_once(' ').unwrap();
        Sample { name: name.into(), bytes: hex::decode(digits).unwrap().into() }
    };
    fs::read_to_string(path(file)).unwrap().lines().map(parse).collect()
}

/// Fails with `advice` unless the file holds exactly these samples.
fn assert_frozen(file: &str, samples: &[Sample], advice: &str) {
    if !path(file).exists() {
        let line = |sample: &Sample| format!("{} {}\n", sample.name, hex::encode(&sample.bytes));
        fs::write(path(file), samples.iter().map(line).collect::<String>()).unwrap();
        panic!("golden/{file} was missing and has been written; commit it");
    }
    let frozen = load(file);
    for (frozen, now) in frozen.iter().zip(samples) {
        let (before, after) = (tree(&frozen.bytes), tree(&now.bytes));
        let name = &frozen.name;
        assert!(frozen.bytes == now.bytes, "{name} was\n{before}\nand is now\n{after}\n{advice}");
    }
    assert_eq!(frozen.len(), samples.len(), "golden/{file} has other samples. {advice}");
}

/// A record as plain maps and arrays.
fn tree(mut bytes: &[u8]) -> Value {
    rmpv::decode::read_value(&mut bytes).unwrap()
}

/// The name under which an enum's variant is encoded.
fn variant(value: &impl Serialize) -> String {
    let value = tree(&encode(value));
    let tag = value.as_map().map_or(&value, |map| &map[0].0);
    tag.as_str().unwrap().into()
}

/// Fails unless there is a value of each of an enum's variants, so that none escapes being frozen.
fn assert_every_variant<'a, T: Serialize + DeserializeOwned + 'a>(
    values: impl IntoIterator<Item = &'a T>,
) {
    // Serde's message about an unknown variant lists the known ones, each between backticks.
    let message = decode::<T>(&encode(&"?")).err().unwrap().message;
    let known: BTreeSet<_> = message.split('`').skip(3).step_by(2).map(String::from).collect();
    assert_eq!(values.into_iter().map(variant).collect::<BTreeSet<_>>(), known);
}
