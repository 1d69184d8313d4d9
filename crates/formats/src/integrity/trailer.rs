//! The checksums at the end of an exported NetCDF file.
//!
//! The classic format has none of its own, and its readers ignore whatever follows the last cell.
//! The trailer holds a checksum for each block of the file before it, then the length of that part
//! as eight little-endian bytes, and then [`MAGIC`].

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use rayon::prelude::*;

use super::Checksum;
use crate::files::{Blob, Stamp};

const BLOCK_BYTES: u64 = 1 << 20;
const MAGIC: &[u8; 24] = b"halocline checksums, v1\n";
/// The length and the magic.
const FOOTER_BYTES: usize = 8 + MAGIC.len();

/// The length of a block, in a file that has `len` bytes before its trailer.
fn block_len(block: u64, len: u64) -> usize {
    (len - block * BLOCK_BYTES).min(BLOCK_BYTES) as usize
}

/// Adds the trailer to a file that holds all but its `front`, which is about to be written.
pub fn append(file: &File, front: &[u8]) -> io::Result<()> {
    let len = file.metadata()?.len();
    let checksum = |block: u64| {
        let (start, mut bytes) = (block * BLOCK_BYTES, vec![0; block_len(block, len)]);
        file.read_exact_at(&mut bytes, start)?;
        let front = front.get(start as usize..).unwrap_or_default();
        let shared = front.len().min(bytes.len());
        bytes[..shared].copy_from_slice(&front[..shared]);
        Ok(Checksum::of(&bytes).to_bytes())
    };
    let blocks = (0..len.div_ceil(BLOCK_BYTES)).into_par_iter();
    let checksums = blocks.map(checksum).collect::<io::Result<Vec<_>>>()?;
    file.write_all_at(&[checksums.as_flattened(), &len.to_le_bytes(), MAGIC].concat(), len)
}

/// If the file has a trailer, the part before it, whose reads are checked. Else the file as it is.
pub fn checked(file: Arc<dyn Blob>) -> io::Result<Arc<dyn Blob>> {
    let Some(footer_start) = file.size().checked_sub(FOOTER_BYTES as u64) else { return Ok(file) };
    if file.read(0, 3)? != b"CDF"[..] {
        return Ok(file);
    }
    let footer = file.read(footer_start, FOOTER_BYTES)?;
    let Some(len) = footer.strip_suffix(MAGIC) else { return Ok(file) };
    let len = u64::from_le_bytes(len.try_into().expect("the footer starts with eight bytes"));
    let blocks = len.div_ceil(BLOCK_BYTES) as usize;
    if footer_start.checked_sub(len) != Some((blocks * Checksum::BYTES) as u64) {
        return Err(mismatch("its length is not that of the export"));
    }
    let checksums = file.read(len, blocks * Checksum::BYTES)?;
    let is_sound = (0..blocks).map(|_| AtomicBool::new(false)).collect();
    let checked = Checked { file, len, checksums, is_sound };
    // Damage in the header should be reported as such, and not by the parser.
    checked.read(0, 1)?;
    Ok(Arc::new(checked))
}

/// Refuses a file of `size` bytes, with no trailer after the `len` that it uses, if the rest is just
/// the room for one. That is an export whose end has been zeroed, or was never copied.
///
/// A header ends with the `offset` of the last variable. If the zeros began within that, the file
/// once used more.
pub fn check_not_lost(size: u64, len: u64, offset: u64) -> io::Result<()> {
    let whole =
        |len: u64| len + len.div_ceil(BLOCK_BYTES) * Checksum::BYTES as u64 + FOOTER_BYTES as u64;
    let zeroed = (1 << (offset.trailing_zeros().min(56) / 8 * 8)) - 1;
    match (whole(len)..=whole(len + zeroed)).contains(&size) {
        true => Err(mismatch("the checksums at its end are lost, so its last cells may be too")),
        false => Ok(()),
    }
}

struct Checked {
    file: Arc<dyn Blob>,
    len: u64,
    checksums: Bytes,
    /// Which blocks have been checked. Most reads are far smaller than a block.
    is_sound: Vec<AtomicBool>,
}

impl Checked {
    fn check(&self, block: u64) -> io::Result<()> {
        let (start, is_sound) = (block * BLOCK_BYTES, &self.is_sound[block as usize]);
        if is_sound.load(Relaxed) {
            return Ok(());
        }
        let bytes = self.file.read(start, block_len(block, self.len))?;
        let due = &self.checksums[block as usize * Checksum::BYTES..][..Checksum::BYTES];
        if Checksum::of(&bytes).to_bytes() != due {
            let end = start + bytes.len() as u64;
            return Err(mismatch(&format!("bytes {start} to {end} do not match their checksum")));
        }
        is_sound.store(true, Relaxed);
        Ok(())
    }
}

impl Blob for Checked {
    fn size(&self) -> u64 {
        self.len
    }

    fn stamp(&self) -> Stamp {
        self.file.stamp()
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let end = offset.saturating_add(len as u64);
        if end > self.len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        (offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)).try_for_each(|it| self.check(it))?;
        self.file.read(offset, len)
    }
}

fn mismatch(what: &str) -> io::Error {
    io::Error::other(format!(
        "{what}; restore another copy of the export, or, if it was changed on purpose, import a \
         copy made by nccopy or xarray"
    ))
}
