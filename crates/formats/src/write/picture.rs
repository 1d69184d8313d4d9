//! A picture written to a file that appears whole or not at all.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use halocline_core::Result;

use super::draft::{Draft, Kind, failed, is_empty_file, starts_with};

const PNG: Kind =
    Kind { name: "PNG file", is_at: |path| starts_with(path, b"\x89PNG"), is_empty: is_empty_file };

/// Writes a PNG file. It replaces an earlier picture, and no other file.
pub fn save_png(path: &Path, png: &[u8]) -> Result<()> {
    // A pipe or a terminal, such as `/dev/stdout`, has nothing to lose.
    if path.exists() && !path.is_file() {
        return fs::write(path, png).map_err(|cause| failed(path, &cause));
    }
    let draft = Draft::new(path, PNG, true)?;
    draft.write(|| {
        let mut file = File::create_new(draft.place())?;
        file.write_all(png)?;
        file.sync_all()
    })?;
    draft.publish()
}
