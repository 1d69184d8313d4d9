//! Decompressors that never allocate more than a chunk can hold, for HDF5 and for `zarrs`.

use std::{
    any::Any,
    borrow::Cow,
    io::{self, Read},
    sync::{Arc, Once},
};

use zarrs::{
    array::{
        ArrayBytesRaw, BytesRepresentation, BytesToBytesCodecTraits, Codec, CodecError,
        CodecMetadataOptions, CodecOptions, CodecTraits, RecommendedConcurrency,
        codec::{
            api::{
                CodecRuntimePluginV2, CodecRuntimePluginV3, PartialDecoderCapability,
                PartialEncoderCapability, register_codec_v2, register_codec_v3,
            },
            bytes_to_bytes::blosc::{blosc_decompress_bytes, blosc_validate},
        },
    },
    metadata::Configuration,
    plugin::{ExtensionName, ZarrVersion},
};

use super::{
    filters::{self, Filter},
    stored::CHUNK_BYTES,
};

/// The largest chunk, with room for its checksum.
pub const DECODED_BYTES: usize = 2 * CHUNK_BYTES as usize;

/// Decompresses one chunk.
pub type Decompress = fn(&[u8]) -> io::Result<Vec<u8>>;

pub fn blosc(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let size = blosc_validate(bytes).ok_or_else(|| io::Error::other("not a Blosc frame"))?;
    blosc_decompress_bytes(bytes, claimed(size)?, 1).map_err(io::Error::other)
}

pub fn bzip2(bytes: &[u8]) -> io::Result<Vec<u8>> {
    drain(bzip2::read::BzDecoder::new(bytes))
}

pub fn zstd(bytes: &[u8]) -> io::Result<Vec<u8>> {
    match zstd::bulk::Decompressor::upper_bound(bytes) {
        Some(size) => zstd::bulk::decompress(bytes, claimed(size)?),
        None => drain(zstd::Decoder::with_buffer(bytes)?),
    }
}

fn zlib(bytes: &[u8]) -> io::Result<Vec<u8>> {
    drain(flate2::bufread::ZlibDecoder::new(bytes))
}

fn gzip(bytes: &[u8]) -> io::Result<Vec<u8>> {
    drain(flate2::bufread::MultiGzDecoder::new(bytes))
}

fn fletcher32(bytes: &[u8]) -> io::Result<Vec<u8>> {
    hdf5_reader::filters::fletcher32::verify_and_strip(bytes).map_err(|_| mismatch())
}

fn crc32c_first(bytes: &[u8]) -> io::Result<Vec<u8>> {
    bytes.split_first_chunk().and_then(|(due, rest)| checked(rest, due)).ok_or_else(mismatch)
}

fn crc32c_last(bytes: &[u8]) -> io::Result<Vec<u8>> {
    bytes.split_last_chunk().and_then(|(rest, due)| checked(rest, due)).ok_or_else(mismatch)
}

fn checked(bytes: &[u8], due: &[u8; 4]) -> Option<Vec<u8>> {
    (crc32c::crc32c(bytes).to_le_bytes() == *due).then(|| bytes.to_vec())
}

fn mismatch() -> io::Error {
    io::Error::other("the checksum is invalid")
}

/// A chunk of `size` bytes, as h5py compresses it.
pub fn lzf(bytes: &[u8], size: usize) -> io::Result<Vec<u8>> {
    let mut cells = vec![0; claimed(size)?];
    let len = lzf_rust::decompress(bytes, &mut cells).map_err(io::Error::other)?;
    cells.truncate(len);
    Ok(cells)
}

/// A length and one block, as numcodecs writes it.
fn lz4(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let (size, block) = bytes.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
    let size = claimed(u32::from_le_bytes(*size) as usize)?;
    lz4_flex::block::decompress(block, size).map_err(io::Error::other)
}

/// Refuses a size that no chunk can have.
pub fn claimed(size: usize) -> io::Result<usize> {
    let refuse = || io::Error::other(format!("a chunk claims to hold {size} bytes"));
    Some(size).filter(|&size| size <= DECODED_BYTES).ok_or_else(refuse)
}

fn drain(decoder: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    decoder.take(DECODED_BYTES as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The codecs that are read here, by their names in numcodecs. `zarrs` lacks LZ4, refuses the others
/// at some of their settings, loses the end of some Blosc frames, sums an odd last byte wrongly, and
/// allocates whatever size a damaged chunk claims.
const DECOMPRESSORS: [(&str, Decompress); 8] = [
    ("blosc", blosc),
    ("bz2", bzip2),
    ("crc32c", crc32c_last),
    ("fletcher32", fletcher32),
    ("gzip", gzip),
    ("lz4", lz4),
    ("zlib", zlib),
    ("zstd", zstd),
];
/// The names in Zarr v3 of the codecs that exports are written with, which must stay the library's.
const WRITTEN: [&str; 2] = ["blosc", "crc32c"];

/// Gives `zarrs` the [`DECOMPRESSORS`] and numcodecs' filters, which it lacks or rounds differently.
/// None can then be written, in this process.
pub fn register_with_zarrs() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        for name in DECOMPRESSORS.map(|(name, _)| name).into_iter().chain(filters::NAMES) {
            let is_named = move |given: &str| given.trim_start_matches("numcodecs.") == name;
            let create = move |settings: Option<&Configuration>| {
                let is_first =
                    settings.and_then(|it| it.get("location")).is_some_and(|it| it == "start");
                let undo = match DECOMPRESSORS.iter().find(|(own, _)| *own == name) {
                    Some(("crc32c", _)) if is_first => Undo::Decompress(crc32c_first),
                    Some(&(_, decompress)) => Undo::Decompress(decompress),
                    None => match settings.and_then(|settings| Filter::new(name, settings)) {
                        Some(filter) => Undo::Filter(filter),
                        None => return Err(format!("the settings of its {name} filter").into()),
                    },
                };
                Ok(Codec::BytesToBytes(Arc::new(ReadOnly(name, undo))))
            };
            register_codec_v2(CodecRuntimePluginV2::new(is_named, move |codec| {
                create(Some(codec.configuration()))
            }));
            let is_read = move |given: &str| is_named(given) && !WRITTEN.contains(&given);
            register_codec_v3(CodecRuntimePluginV3::new(is_read, move |codec| {
                create(codec.configuration())
            }));
        }
    });
}

/// A named decompressor or filter as a `zarrs` codec.
#[derive(Debug)]
struct ReadOnly(&'static str, Undo);

#[derive(Debug)]
enum Undo {
    Decompress(Decompress),
    Filter(Filter),
}

impl ExtensionName for ReadOnly {
    fn name(&self, _: ZarrVersion) -> Option<Cow<'static, str>> {
        Some(self.0.into())
    }
}

impl CodecTraits for ReadOnly {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn configuration(&self, _: ZarrVersion, _: &CodecMetadataOptions) -> Option<Configuration> {
        Some(Configuration::default())
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        PartialDecoderCapability { partial_read: false, partial_decode: false }
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        PartialEncoderCapability { partial_encode: false }
    }
}

impl BytesToBytesCodecTraits for ReadOnly {
    fn into_dyn(self: Arc<Self>) -> Arc<dyn BytesToBytesCodecTraits> {
        self
    }

    fn recommended_concurrency(
        &self,
        _: &BytesRepresentation,
    ) -> Result<RecommendedConcurrency, CodecError> {
        Ok(RecommendedConcurrency::new_maximum(1))
    }

    fn encoded_representation(&self, _: &BytesRepresentation) -> BytesRepresentation {
        BytesRepresentation::UnboundedSize
    }

    fn encode<'a>(
        &self,
        _: ArrayBytesRaw<'a>,
        _: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        Err(CodecError::Other(format!("{} can only be read", self.0)))
    }

    fn decode<'a>(
        &self,
        bytes: ArrayBytesRaw<'a>,
        _: &BytesRepresentation,
        _: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        Ok(match &self.1 {
            Undo::Decompress(decompress) => decompress(&bytes)?.into(),
            Undo::Filter(filter) => filter.undo(&bytes)?.into(),
        })
    }
}
