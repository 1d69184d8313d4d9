//! The labels that tell the steps of an array apart.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Attrs, Labels};

/// The coordinates in which no two steps along a dimension may all agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    /// Their names. With none, any step is taken.
    pub labels: Vec<String>,
    /// Whether a user gave it. Otherwise it is the dimension's only time.
    #[serde(rename = "given")]
    pub is_given: bool,
}

impl Key {
    /// The key that a user names, where `none` stands for no labels.
    pub fn given(mut labels: Vec<String>) -> Self {
        let mut seen = BTreeSet::new();
        labels.retain(|name| seen.insert(name.clone()));
        if labels == ["none"] {
            labels.clear();
        }
        Self { labels, is_given: true }
    }

    /// Whether an array that has the dimension `dim` and these coordinates has all its labels.
    pub fn is_among(&self, dim: &String, coords: &BTreeMap<String, Vec<String>>) -> bool {
        let is_along = |dims: &Vec<String>| dims.is_empty() || dims.contains(dim);
        self.labels.iter().all(|name| coords.get(name).is_some_and(is_along))
    }

    /// Whether it is the only rule for the steps along `dim`, which otherwise keep their order.
    pub fn allows_any_order(&self, dim: &str) -> bool {
        self.is_given && self.labels != [dim]
    }
}

/// The key of each dimension that has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys(pub BTreeMap<String, Key>);

impl Keys {
    /// Those that an array's stored attributes record.
    pub fn read(attrs: &Attrs) -> Self {
        attrs.get(Labels::KEYS).and_then(|it| Self::deserialize(it).ok()).unwrap_or_default()
    }

    /// Records them, unless there are none.
    pub fn write(&self, attrs: &mut Attrs) {
        if !self.is_empty() {
            let record = serde_json::to_value(self).expect("plain data always serialises");
            attrs.insert(Labels::KEYS.into(), record);
        }
    }

    /// Whether no dimension has one.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
