//! Aligned memory, and a pool that reuses it.

use std::ops::{Deref, DerefMut};

use halocline_platform::DIRECT_ALIGN;
use parking_lot::Mutex;

/// Bytes that are aligned for vectors and for direct I/O.
#[derive(Debug, Default)]
pub struct Buffer {
    memory: Vec<u8>,
    start: usize,
    len: usize,
}

impl Buffer {
    /// A buffer of zeros.
    pub fn new(len: usize) -> Self {
        let memory = vec![0; len + DIRECT_ALIGN];
        Self { start: memory.as_ptr().align_offset(DIRECT_ALIGN), memory, len }
    }

    /// Sets the length, in the same memory if that has room. The contents are then arbitrary.
    pub fn reset(&mut self, len: usize) -> &mut [u8] {
        if self.start + len > self.memory.len() {
            *self = Self::new(len);
        }
        self.len = len;
        self
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..][..self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.len]
    }
}

/// Buffers that are not in use. It never holds more than were in use at once.
#[derive(Default)]
pub struct Pool(Mutex<Vec<Buffer>>);

impl Pool {
    pub fn take(&self, len: usize) -> Buffer {
        let mut buffer = self.0.lock().pop().unwrap_or_default();
        buffer.reset(len);
        buffer
    }

    pub fn give(&self, buffer: Buffer) {
        self.0.lock().push(buffer);
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
