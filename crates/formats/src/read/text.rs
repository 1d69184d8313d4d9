//! Texts that are stored as bytes, in the encoding that their `_Encoding` attribute names.

use std::{borrow::Cow, collections::HashMap};

use encoding_rs::Encoding;
use halocline_core::{Attrs, Result, ensure, error};

use crate::cf;

/// Decodes texts that are padded with zeros. With no `_Encoding` they are UTF-8.
pub fn decode<'a>(attrs: &Attrs, texts: impl Iterator<Item = &'a [u8]>) -> Result<Vec<String>> {
    let name = cf::text(attrs, "_Encoding").unwrap_or("utf8");
    let letters = name.to_lowercase().replace(['-', '_', ' '], "");
    let encoding = Encoding::for_label_no_replacement(label(&letters).as_bytes())
        .or_else(|| Encoding::for_label_no_replacement(name.replace('_', "-").as_bytes()));
    let unknown = |_| error!(Invalid, "its _Encoding {name:?} is not supported; save it as UTF-8");
    let decode = |bytes: &[u8]| {
        let text = match (letters.as_str(), encoding) {
            ("utf8" | "ascii" | "usascii", _) => String::from_utf8_lossy(bytes),
            // The library takes these for Windows-1252, as browsers do.
            ("latin" | "latin1" | "l1" | "iso88591", _) => encoding_rs::mem::decode_latin1(bytes),
            // NumPy drops the zero that UTF-16 may end with.
            (_, Some(encoding)) => {
                let even = [bytes, &[0][..bytes.len() % 2]].concat();
                encoding.decode(&even).0.into_owned().into()
            }
            (_, None) => str::from_utf8(bytes).map_err(unknown)?.into(),
        };
        Ok(text.trim_end_matches('\0').to_owned())
    };
    let mut originals = HashMap::new();
    let checked = |bytes: &'a [u8]| {
        let text: Result<String> = decode(bytes);
        let text = text?;
        // A byte that cannot be read becomes a mark, which must not hide what tells labels apart.
        ensure!(
            !text.contains(char::REPLACEMENT_CHARACTER)
                || text.contains(|it: char| it.is_ascii_alphanumeric())
                    && *originals.entry(text.clone()).or_insert(bytes) == bytes,
            Invalid,
            "its labels are not in {name}, and could not be told apart; name their encoding in the \
             attribute _Encoding"
        );
        Ok(text)
    };
    texts.map(checked).collect()
}

/// Units that are not UTF-8 are read as Latin-1. That keeps every byte, so `m²` is never `m³`.
pub fn units(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| encoding_rs::mem::decode_latin1(bytes), Cow::from)
}

/// The library's name for one of Python's.
fn label(letters: &str) -> &str {
    match letters {
        "latin7" | "l7" => "iso885913",
        "latin8" | "l8" => "iso885914",
        "latin9" => "iso885915",
        "latin10" | "l10" | "iso885916" => "iso-8859-16",
        "macroman" => "macintosh",
        "maccyrillic" => "x-mac-cyrillic",
        "utf16" | "utf16le" => "utf-16le",
        "utf16be" => "utf-16be",
        "cp932" | "shiftjis" => "sjis",
        "cp936" => "gbk",
        "cp949" | "euckr" => "euc-kr",
        "cp950" => "big5",
        "eucjp" => "euc-jp",
        "utf8sig" => "utf8",
        other => other,
    }
}
