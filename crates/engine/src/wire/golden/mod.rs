//! Golden bytes for every message between engines, frozen for each protocol number.
//!
//! Messages are in postcard, which has no names: a node that read another layout would take one
//! field for another. So the file `golden/messages-N.txt` holds samples of each request and reply,
//! down to every variant of the types within them. It also lists each type's members, because two
//! fields of one type could change places without changing a sample. Renaming a member is harmless.

#![allow(clippy::disallowed_methods, reason = "the golden file is on the real disk")]

mod sampler;

use std::{collections::BTreeMap, fmt::Write, fs};

use halocline_core::{NodeId, Result};
use halocline_transport::PROTOCOL;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Message, Spec};
use sampler::Sampler;

const ADVICE: &str = "Raise halocline_transport::PROTOCOL. If no release has this number yet, you \
                      may delete its golden file instead.";

/// The lines of a golden file.
#[derive(Default)]
pub struct Golden {
    sampler: Sampler,
    text: String,
}

impl Golden {
    /// Adds a line `bytes HEX NAME` for each sample of a type.
    pub fn add<T: Serialize + DeserializeOwned>(&mut self, name: &str) {
        for sample in self.sampler.samples::<T>() {
            let bytes = postcard::to_stdvec(&sample).unwrap();
            let read: T = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(postcard::to_stdvec(&read).unwrap(), bytes, "{name} must read back");
            writeln!(self.text, "bytes {} {name}", hex::encode(bytes)).unwrap();
        }
    }

    /// Adds a line `members A,B,C TYPE` for each type that was met, and gives all the lines.
    fn finish(mut self) -> String {
        for (name, members) in &self.sampler.members {
            writeln!(self.text, "members {} {name}", members.join(",")).unwrap();
        }
        self.text
    }
}

/// The value and the name in each line of one kind.
fn lines<'a>(text: &'a str, kind: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    text.lines().filter_map(move |line| line.strip_prefix(kind)?[1..].split_once(' '))
}

/// The first way in which nodes with these two golden files would misunderstand each other.
fn difference(frozen: &str, now: &str) -> Option<String> {
    for ((before, name), (after, _)) in lines(frozen, "bytes").zip(lines(now, "bytes")) {
        if before != after {
            return Some(format!("a sample of {name} was\n{before}\nand is now\n{after}"));
        }
    }
    if lines(frozen, "bytes").count() != lines(now, "bytes").count() {
        return Some("a message or a variant was added or removed".into());
    }
    let types: BTreeMap<_, _> = lines(now, "members").map(|(list, name)| (name, list)).collect();
    for (before, name) in lines(frozen, "members") {
        let Some(after) = types.get(name) else { continue };
        for (place, member) in before.split(',').enumerate() {
            if after.split(',').position(|it| it == member).is_some_and(|now| now != place) {
                return Some(format!("{member} has changed its place in {name}"));
            }
        }
    }
    None
}

#[test]
fn the_messages_of_this_protocol_have_not_changed() {
    let mut golden = Golden::default();
    golden.add::<(NodeId, Message)>("a request");
    golden.add::<Result<()>>("a reply's outcome");
    super::add_replies(&mut golden);
    golden.add::<Spec>("a run's spec");
    let now = golden.finish();

    let path = format!("{}/golden/messages-{PROTOCOL}.txt", env!("CARGO_MANIFEST_DIR"));
    let Ok(frozen) = fs::read_to_string(&path) else {
        fs::write(&path, now).unwrap();
        panic!("{path} was missing and has been written; commit it");
    };
    if let Some(difference) = difference(&frozen, &now) {
        panic!("{difference}\n{ADVICE}");
    }
}

#[test]
fn every_change_of_layout_is_noticed_and_a_new_name_is_not() {
    macro_rules! golden_of {
        ({ $($fields:tt)* }, { $($variants:tt)* }) => {{
            #[derive(Serialize, Deserialize)]
            struct Call { $($fields)*, inner: Vec<Option<Inner>> }
            #[derive(Serialize, Deserialize)]
            enum Inner { $($variants)* }
            let mut golden = Golden::default();
            golden.add::<Call>("a call");
            golden.finish()
        }};
    }
    let frozen = golden_of!({ a: u32, b: u32 }, { X, Y(u8), Z });
    assert_eq!(difference(&frozen, &golden_of!({ a: u32, c: u32 }, { W, Y(u8), Z })), None);
    for changed in [
        golden_of!({ b: u32, a: u32 }, { X, Y(u8), Z }),
        golden_of!({ a: u32, b: u64 }, { X, Y(u8), Z }),
        golden_of!({ a: u32, b: u32, c: bool }, { X, Y(u8), Z }),
        golden_of!({ a: u32, b: u32 }, { Z, Y(u8), X }),
        golden_of!({ a: u32, b: u32 }, { X, Y(u16), Z }),
        golden_of!({ a: u32, b: u32 }, { X, Y(u8), Z, W }),
    ] {
        assert!(difference(&frozen, &changed).is_some(), "{changed}");
    }
}
