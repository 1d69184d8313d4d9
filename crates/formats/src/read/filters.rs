//! The compressors that NetCDF-4 offers and `hdf5-reader` lacks.

use std::io::{self, Read};

use hdf5_reader::{FilterRegistry, error::Error};
use zarrs::array::codec::bytes_to_bytes::blosc::{blosc_decompress_bytes, blosc_validate};

use super::stored::CHUNK_BYTES;

type Decompress = fn(&[u8]) -> io::Result<Vec<u8>>;

/// The library's filters, and these by their registered numbers.
pub fn registry() -> FilterRegistry {
    let added: [(u16, Decompress); 3] = [
        (307, |bytes| drain(bzip2::read::BzDecoder::new(bytes))),
        (32001, blosc),
        (32015, |bytes| drain(zstd::Decoder::with_buffer(bytes)?)),
    ];
    let mut registry = FilterRegistry::new();
    for (id, decompress) in added {
        let failed = |cause: io::Error| Error::DecompressionError(cause.to_string());
        registry.register(id, Box::new(move |_, bytes, _| decompress(bytes).map_err(failed)));
    }
    registry
}

fn drain(decoder: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    decoder.take(2 * CHUNK_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn blosc(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let size = blosc_validate(bytes).ok_or_else(|| io::Error::other("not a Blosc frame"))?;
    blosc_decompress_bytes(bytes, size, 1).map_err(io::Error::other)
}
