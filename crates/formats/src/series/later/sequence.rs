//! The dates along a dimension in their order, in a record whose size is bounded.

use halocline_core::Digest;
use serde::{Deserialize, Serialize};

/// The dates that are kept one by one, if there are no more.
const FIRST_DATES: usize = 256;

/// Seconds since 1970, and nanoseconds.
pub type Instant = (i64, i64);

/// It is the same however the dates were cut into parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    pub len: u64,
    /// None once a job has moved the steps, so that their dates are not known.
    hash: Option<u64>,
    /// The hash of the opposite order. Releases before 0.6.0 kept none.
    #[serde(default)]
    backwards: Option<u64>,
    /// The milliseconds of the first ones, as far as they are known.
    first: Vec<i64>,
    /// The most by which float32 can have moved one.
    slack: u64,
}

impl Sequence {
    pub const EMPTY: Self =
        Self { len: 0, hash: Some(0), backwards: Some(0), first: Vec::new(), slack: 0 };

    /// Files round a time in their own ways, so only its milliseconds count.
    pub fn of(date: Option<Instant>, slack: u64) -> Self {
        let millis = date
            .map(|(whole, nanos)| whole.wrapping_mul(1000).wrapping_add((nanos / 500_000 + 1) / 2));
        let hash = Some(Digest::of_value(&millis).number() as u64);
        Self { len: 1, hash, backwards: hash, first: vec![millis.unwrap_or(0)], slack }
    }

    /// That of so many steps whose dates are not known.
    pub fn unknown(len: u64) -> Self {
        Self { len, hash: None, backwards: None, ..Self::EMPTY }
    }

    pub fn then(mut self, next: Self) -> Self {
        let join = |earlier: Option<u64>, later: Option<u64>, later_len: u64| {
            let shift = 0x9e37_79b9_7f4a_7c15_u64.wrapping_pow(later_len as u32);
            Some(earlier?.wrapping_mul(shift).wrapping_add(later?))
        };
        if self.lists_all() {
            self.first.extend(next.first);
            self.first.truncate(FIRST_DATES);
        }
        Self {
            len: self.len.saturating_add(next.len),
            hash: join(self.hash, next.hash, next.len),
            backwards: join(next.backwards, self.backwards, self.len),
            first: self.first,
            slack: self.slack.max(next.slack),
        }
    }

    pub fn reversed(&self) -> Self {
        let first = self.first.iter().rev().filter(|_| self.lists_all()).copied().collect();
        Self { hash: self.backwards, backwards: self.hash, first, ..*self }
    }

    fn lists_all(&self) -> bool {
        self.first.len() as u64 == self.len
    }

    /// Whether two of one length have the same dates, if that can be told. No hash outlasts the
    /// rounding of float32, so rounded dates can agree only if all are listed.
    pub fn agrees(&self, other: &Self) -> Option<bool> {
        let has_hashes = self.hash.is_some() && other.hash.is_some();
        if has_hashes && self.hash == other.hash {
            return Some(true);
        }
        let slack = self.slack.saturating_add(other.slack);
        let mut pairs = self.first.iter().zip(&other.first);
        if has_hashes && slack == 0 || pairs.any(|(a, b)| a.abs_diff(*b) > slack) {
            return Some(false);
        }
        (self.lists_all() && other.lists_all()).then_some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn days(days: impl Iterator<Item = i64>, slack: u64) -> Sequence {
        let all = days.map(|day| Sequence::of(Some((day * 86_400, 0)), slack));
        all.fold(Sequence::EMPTY, Sequence::then)
    }

    #[test]
    fn a_reversed_sequence_can_grow_and_be_reversed_again() {
        for len in [3, 300] {
            let grown = days(1..len, 0).reversed().then(days(0..1, 0));
            assert_eq!(grown.agrees(&days((0..len).rev(), 0)), Some(true));
            assert_eq!(grown.agrees(&days(0..len, 0)), Some(false));
            assert_eq!(grown.reversed().agrees(&days(0..len, 0)), Some(true));
        }
    }

    #[test]
    fn a_record_of_release_0_5_0_is_read() {
        let now = days(0..3, 0);
        let mut stored = serde_json::to_value(&now).unwrap();
        stored.as_object_mut().unwrap().remove("backwards");
        stored["sum"] = 259_200_000.into();
        let old = Sequence::deserialize(stored).unwrap();
        assert_eq!(old.agrees(&now), Some(true));
        assert_eq!(old.reversed().agrees(&now), Some(false));
        assert_eq!(old.reversed().agrees(&now.reversed()), Some(true));
    }
}
