//! Memory for bulk bytes, from one pool for the whole process.
//!
//! New memory must be zeroed, and its pages faulted in, which costs more than reading or sending the
//! bytes that go in it. So a buffer is used again, with whatever it last held.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::{Deref, DerefMut},
};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::DIRECT_ALIGN;

/// Sizes are rounded up to one of so many between each power of two and the next.
const SIZES_A_DOUBLING: usize = 8;

static POOL: Mutex<Pool> = Mutex::new(Pool::new(64 << 20));

/// Bytes that are aligned for direct I/O, and go back to the pool when they are dropped.
#[derive(Default)]
pub struct Buffer {
    memory: Vec<u8>,
    start: usize,
    len: usize,
}

impl Buffer {
    /// A buffer of this length. **It holds arbitrary bytes,** so fill all that is sent or stored.
    pub fn take(len: usize) -> Self {
        let size = memory_size(len);
        let unused = POOL.lock().take(size);
        let memory = unused.unwrap_or_else(|| vec![0; size]);
        Self { start: memory.as_ptr().align_offset(DIRECT_ALIGN), memory, len }
    }

    /// Some parts, one after another. A single part is not copied.
    pub fn join(parts: &[Bytes]) -> Bytes {
        if let [only] = parts {
            return only.clone();
        }
        let (mut whole, mut at) = (Self::take(parts.iter().map(Bytes::len).sum()), 0);
        for part in parts {
            whole[at..][..part.len()].copy_from_slice(part);
            at += part.len();
        }
        whole.freeze()
    }

    /// Changes its length, and keeps the bytes that are within both lengths.
    pub fn resize(&mut self, len: usize) {
        if self.start + len > self.memory.len() {
            let old = mem::replace(self, Self::take(len));
            self[..old.len].copy_from_slice(&old);
        }
        self.len = len;
    }

    /// Its bytes, uncopied. The memory goes back to the pool with the last slice of them.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    /// Sets the most memory that the pool keeps unused, and frees any more than that.
    pub fn keep_unused(most_bytes: usize) {
        let _freed_unlocked = POOL.lock().set_limit(most_bytes);
    }

    /// Frees all the memory that the pool has unused now.
    pub fn free_unused() {
        let _freed_unlocked = POOL.lock().shrink_to(0);
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if !self.memory.is_empty() {
            let _freed_unlocked = POOL.lock().give(mem::take(&mut self.memory));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory[self.start..][..self.len]
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.len]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

/// The size of the memory for a buffer, with room to align it.
fn memory_size(len: usize) -> usize {
    let step = (len.next_power_of_two() / (2 * SIZES_A_DOUBLING)).max(DIRECT_ALIGN);
    len.next_multiple_of(step) + DIRECT_ALIGN
}

struct Pool {
    /// By size, and then in the order in which they came back, which their numbers give.
    unused: BTreeMap<usize, VecDeque<(u64, Vec<u8>)>>,
    returns: u64,
    bytes: usize,
    most_bytes: usize,
}

impl Pool {
    const fn new(most_bytes: usize) -> Self {
        Self { unused: BTreeMap::new(), returns: 0, bytes: 0, most_bytes }
    }

    /// The latest of the least size that will do, since it may still be in a core's cache.
    fn take(&mut self, size: usize) -> Option<Vec<u8>> {
        let mut near = self.unused.range_mut(size..=size + size / 4);
        let (_, memory) = near.find_map(|(_, unused)| unused.pop_back())?;
        self.bytes -= memory.len();
        Some(memory)
    }

    /// Gives what must be freed to make room for it.
    fn give(&mut self, memory: Vec<u8>) -> Vec<Vec<u8>> {
        (self.returns, self.bytes) = (self.returns + 1, self.bytes + memory.len());
        self.unused.entry(memory.len()).or_default().push_back((self.returns, memory));
        self.shrink_to(self.most_bytes)
    }

    fn set_limit(&mut self, most_bytes: usize) -> Vec<Vec<u8>> {
        self.most_bytes = most_bytes;
        self.shrink_to(most_bytes)
    }

    /// Takes out those that have been unused for longest.
    fn shrink_to(&mut self, bytes: usize) -> Vec<Vec<u8>> {
        let mut freed = Vec::new();
        while self.bytes > bytes {
            let sizes = self.unused.values_mut().filter(|unused| !unused.is_empty());
            let oldest = sizes.min_by_key(|unused| unused[0].0).and_then(VecDeque::pop_front);
            let (_, memory) = oldest.expect("the pool's bytes are those of its buffers");
            self.bytes -= memory.len();
            freed.push(memory);
        }
        freed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_aligned_keeps_its_bytes_as_it_grows_and_wastes_little() {
        for len in [0, 1, 4096, 100_001, (2 << 20) + 1] {
            let mut buffer = Buffer::take(len);
            buffer.fill(7);
            buffer.resize(2 * len + 5000);
            assert_eq!(buffer.as_ptr() as usize % DIRECT_ALIGN, 0);
            assert_eq!(buffer.freeze()[..len], vec![7; len]);
            assert!(memory_size(len) <= len + len / 8 + 2 * DIRECT_ALIGN);
        }
    }

    #[test]
    fn frozen_memory_comes_back_only_with_its_last_slice() {
        // No other test takes this size.
        let take = || Buffer::take(7 << 20);
        let whole = take().freeze();
        let (address, slice) = (whole.as_ptr(), whole.slice(5..6));
        drop(whole);
        let other = take();
        assert_ne!(other.as_ptr(), address);
        drop(slice);
        assert_eq!(take().as_ptr(), address);
    }

    #[test]
    fn a_full_pool_frees_what_has_been_unused_for_longest() {
        let mut pool = Pool::new(1000);
        assert!([500, 100, 300].into_iter().all(|size| pool.give(vec![0; size]).is_empty()));
        assert_eq!(pool.give(vec![0; 200]), [vec![0; 500]]);
        assert_eq!([150, 280].map(|size| pool.take(size).map(|it| it.len())), [None, Some(300)]);
        assert_eq!((pool.set_limit(200).len(), pool.bytes), (1, 200));
    }
}
