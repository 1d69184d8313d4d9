//! A NetCDF export that is harmed at any point gives its own cells and labels, or an error.

use std::fs;

use halocline_core::{DType, Labels, Schema};
use halocline_formats::{Collection, NetcdfExport, Source};
use serde_json::json;

use crate::{bytes, coord, numbers, texts};

/// The bytes of an export whose cells and times start at `first`.
fn export(first: f32, has_times: bool) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let (path, cells) = (folder.path().join("a.nc"), [0.0, 1.0, 2.0].map(|x| first + x));
    let schema = Schema::new(texts(&["time"]), DType::Float32, &[3], vec![3]).unwrap();
    let time = coord("time", &["time"], numbers(DType::Float32, &cells), json!({"units": "s"}));
    let labels = Labels { coords: Vec::from_iter(has_times.then_some(time)), ..Labels::default() };
    let export =
        NetcdfExport::create(&path, Collection::one("sst", &schema, &labels), false).unwrap();
    export.write(0, &schema.region, &bytes(&cells)).unwrap();
    export.finish().unwrap();
    fs::read(path).unwrap()
}

fn restore(file: &[u8]) -> Option<(Vec<u8>, Labels)> {
    let path = tempfile::NamedTempFile::new().unwrap();
    fs::write(&path, file).unwrap();
    let source = Source::open(path.path(), None).ok()?;
    Some((source.read(&source.schema.region).ok()?, crate::unmarked(&source)))
}

#[test]
fn a_netcdf_export_that_is_cut_zeroed_or_mixed_at_any_byte_is_exact_or_refused() {
    for has_times in [false, true] {
        let (sound, other) = (export(280.1, has_times), export(290.1, has_times));
        let due = [restore(&sound), restore(&other), None];
        assert!(due[0].is_some() && due[1].is_some());
        for at in 0..sound.len() {
            let (front, zeros) = (&sound[..at], vec![0; sound.len() - at]);
            for (harm, rest) in [("cut", &[][..]), ("zeroed", &zeros), ("mixed", &other[at..])] {
                assert!(due.contains(&restore(&[front, rest].concat())), "{harm} at byte {at}");
            }
        }
    }
}
