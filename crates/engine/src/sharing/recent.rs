//! A map of limited size, which forgets its oldest entries first.

use std::collections::BTreeMap;

pub struct Recent<K, V> {
    entries: BTreeMap<K, Entry<V>>,
    by_age: BTreeMap<u64, K>,
    weight: u64,
    capacity: u64,
}

struct Entry<V> {
    value: V,
    serial: u64,
    weight: u64,
}

impl<K: Copy + Ord, V> Recent<K, V> {
    /// A map whose entries may weigh this much together.
    pub fn new(capacity: u64) -> Self {
        Self { entries: BTreeMap::new(), by_age: BTreeMap::new(), weight: 0, capacity }
    }

    pub fn get(&mut self, key: &K) -> Option<&mut V> {
        Some(&mut self.entries.get_mut(key)?.value)
    }

    pub fn insert(&mut self, key: K, value: V, weight: u64) {
        self.remove(&key);
        let serial = self.by_age.last_key_value().map_or(0, |(newest, _)| newest + 1);
        self.entries.insert(key, Entry { value, serial, weight });
        self.by_age.insert(serial, key);
        self.weight += weight;
        self.shrink_to(self.capacity);
    }

    /// Forgets entries until the rest weigh no more than this.
    pub fn shrink_to(&mut self, weight: u64) {
        while self.weight > weight
            && let Some((_, oldest)) = self.by_age.pop_first()
        {
            self.remove(&oldest);
        }
    }

    pub fn remove(&mut self, key: &K) {
        if let Some(entry) = self.entries.remove(key) {
            self.by_age.remove(&entry.serial);
            self.weight -= entry.weight;
        }
    }

    pub fn remove_where(&mut self, is_unwanted: impl Fn(&K) -> bool) {
        let keys: Vec<K> = self.entries.keys().copied().filter(is_unwanted).collect();
        keys.iter().for_each(|key| self.remove(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_entries_make_room_and_one_that_is_too_heavy_is_not_kept() {
        let mut recent = Recent::new(10);
        for key in ['a', 'b', 'a', 'c'] {
            recent.insert(key, (), 4);
        }
        assert_eq!(String::from_iter(recent.entries.keys()), "ac");
        recent.insert('d', (), 11);
        assert_eq!((recent.entries.len(), recent.by_age.len(), recent.weight), (0, 0, 0));
    }
}
