//! Zarr's checksum codecs, checked on every read.
//!
//! When `zarrs` reads part of a chunk, or any chunk of a shard, it drops the checksum without looking
//! at it. These wrappers have no such shortcut, so the whole chunk is read and checked.

use std::{
    any::Any,
    borrow::Cow,
    sync::{Arc, Once},
};

use zarrs::{
    array::{
        ArrayBytesRaw, BytesRepresentation, BytesToBytesCodecTraits, Codec, CodecError,
        CodecMetadataOptions, CodecOptions, CodecTraits, RecommendedConcurrency,
        codec::{
            Adler32Codec, Crc32cCodec,
            api::{
                CodecRuntimePluginV2, CodecRuntimePluginV3, CodecTraitsV2, CodecTraitsV3,
                PartialDecoderCapability, PartialEncoderCapability, register_codec_v2,
                register_codec_v3,
            },
        },
    },
    metadata::Configuration,
    plugin::{ExtensionAliasesV2, ExtensionAliasesV3, ExtensionName, ZarrVersion},
};

/// Puts the wrappers in place of the library's codecs, in this process.
pub fn register_with_zarrs() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        register::<Crc32cCodec>();
        register::<Adler32Codec>();
        register_codec_v2(CodecRuntimePluginV2::new(Adler32Codec::matches_name_v2, |metadata| {
            <Adler32Codec as CodecTraitsV2>::create(metadata).map(wrap)
        }));
    });
}

fn register<T: CodecTraitsV3 + ExtensionAliasesV3 + 'static>() {
    register_codec_v3(CodecRuntimePluginV3::new(T::matches_name_v3, |metadata| {
        <T as CodecTraitsV3>::create(metadata).map(wrap)
    }));
}

fn wrap(codec: Codec) -> Codec {
    match codec {
        Codec::BytesToBytes(inner) => Codec::BytesToBytes(Arc::new(AlwaysChecked(inner))),
        other => other,
    }
}

/// Passes on every call but `partial_decoder`, whose default decodes the whole chunk.
#[derive(Debug)]
struct AlwaysChecked(Arc<dyn BytesToBytesCodecTraits>);

impl ExtensionName for AlwaysChecked {
    fn name(&self, version: ZarrVersion) -> Option<Cow<'static, str>> {
        self.0.name(version)
    }
}

impl CodecTraits for AlwaysChecked {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn configuration(
        &self,
        version: ZarrVersion,
        options: &CodecMetadataOptions,
    ) -> Option<Configuration> {
        self.0.configuration(version, options)
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        PartialDecoderCapability { partial_read: false, partial_decode: false }
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        self.0.partial_encoder_capability()
    }
}

impl BytesToBytesCodecTraits for AlwaysChecked {
    fn into_dyn(self: Arc<Self>) -> Arc<dyn BytesToBytesCodecTraits> {
        self
    }

    fn recommended_concurrency(
        &self,
        decoded: &BytesRepresentation,
    ) -> Result<RecommendedConcurrency, CodecError> {
        self.0.recommended_concurrency(decoded)
    }

    fn encoded_representation(&self, decoded: &BytesRepresentation) -> BytesRepresentation {
        self.0.encoded_representation(decoded)
    }

    fn encode<'a>(
        &self,
        bytes: ArrayBytesRaw<'a>,
        options: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        self.0.encode(bytes, options)
    }

    fn decode<'a>(
        &self,
        bytes: ArrayBytesRaw<'a>,
        decoded: &BytesRepresentation,
        options: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        self.0.decode(bytes, decoded, options)
    }
}
