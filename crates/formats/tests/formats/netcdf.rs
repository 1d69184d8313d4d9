//! Reading NetCDF.

use std::{fs, path::PathBuf, thread};

use halocline_core::{CoordValues, DType, Region};
use halocline_formats::Source;
use netcdf_writer::{NcAttrValue, NcFileBuilder, NcWriteFormat, NcWriteOptions};
use serde_json::json;
use tempfile::{TempDir, tempdir};

use crate::{assert_refused, attrs, bytes, coord, numbers, read_all, texts};

const FORMATS: [NcWriteFormat; 2] = [NcWriteFormat::Classic, NcWriteFormat::Nc4];

fn save(file: &NcFileBuilder, format: NcWriteFormat) -> (TempDir, PathBuf) {
    let folder = tempdir().unwrap();
    let path = folder.path().join("sea.nc");
    fs::write(&path, file.to_vec(NcWriteOptions { format }).unwrap().1).unwrap();
    (folder, path)
}

/// A packed field with an index, bounds, a scalar and a text coordinate.
fn packed() -> netcdf_writer::Result<NcFileBuilder> {
    let text = |text: &str| NcAttrValue::Chars(text.into());
    let mut file = NcFileBuilder::new();
    let (t, x) = (file.add_dimension("time", 2)?, file.add_dimension("x", 2)?);
    let letters = file.add_dimension("letters", 4)?;
    let time = file.add_variable::<i32>("time", &[t])?;
    file.add_variable_attribute(time, "bounds", text("spans"))?;
    file.write_variable(time, &[10, 20])?;
    let spans = file.add_variable::<i32>("spans", &[t, x])?;
    file.write_variable(spans, &[5, 15, 15, 25])?;
    let depth = file.add_variable::<f64>("depth", &[])?;
    file.write_variable(depth, &[2.5])?;
    let port = file.add_char_variable("port", &[x, letters])?;
    file.write_char_variable(port, b"osloba\0\0")?;
    let sst = file.add_variable::<i16>("sst", &[t, x])?;
    file.add_variable_attribute(sst, "scale_factor", NcAttrValue::Floats(vec![0.01]))?;
    file.add_variable_attribute(sst, "add_offset", NcAttrValue::Floats(vec![273.15]))?;
    file.add_variable_attribute(sst, "missing_value", NcAttrValue::Shorts(vec![-999]))?;
    file.add_variable_attribute(sst, "coordinates", text("depth port absent"))?;
    file.add_variable_attribute(sst, "range", NcAttrValue::Doubles(vec![1.5, f64::NAN]))?;
    file.write_variable(sst, &[2194i16, -999, 0, -32768])?;
    Ok(file)
}

#[test]
fn the_only_data_variable_is_decoded_with_its_labels() {
    for format in FORMATS {
        let (_folder, path) = save(&packed().unwrap(), format);
        let mut source = Source::open(&path, None).unwrap();
        let due = [2194.0, f32::NAN, 0.0, -32768.0].map(|x| x * 0.01 + 273.15);
        assert_eq!(source.schema.dtype, DType::Float32);
        assert_eq!(source.read(&source.schema.region), Ok(bytes(&due)));
        assert_eq!(crate::unmarked(&source).attrs, attrs(json!({"range": [1.5, "NaN"]})));
        source.labels.coords.sort_by_key(|coord| coord.name.clone());
        let due = [
            coord("depth", &[], numbers(DType::Float64, &[2.5]), json!({})),
            coord("port", &["x"], CoordValues::Text(texts(&["oslo", "ba"])), json!({})),
            coord("time", &["time"], numbers(DType::Int32, &[10, 20]), json!({"bounds": "spans"})),
        ];
        assert_eq!(source.labels.coords, due);
    }
}

#[test]
fn mistakes_are_named() {
    let mut file = packed().unwrap();
    let y = file.add_dimension("y", 1).unwrap();
    let salt = file.add_variable::<f32>("salt", &[y]).unwrap();
    file.write_variable(salt, &[35f32]).unwrap();
    let (folder, path) = save(&file, NcWriteFormat::Classic);
    assert_refused(read_all(&path, None), &["sea.nc", "--variable: sst, salt"]);
    assert_refused(read_all(&path, Some("ice")), &["\"ice\"", "sst, salt"]);
    assert_refused(read_all(&path, Some("port")), &["\"port\"", "type string"]);
    assert_refused(read_all(&folder.path().join("gone.nc"), None), &["gone.nc", "no such file"]);
    let source = Source::open(&path, Some("sst")).unwrap();
    assert_refused(source.read(&Region::of_shape(&[3, 2])), &["not a region"]);
    fs::write(&path, "<html>").unwrap();
    assert_refused(read_all(&path, None), &["sea.nc", "not a NetCDF file"]);
}

#[test]
fn a_file_cut_anywhere_is_refused_as_it_is_opened() {
    for format in FORMATS {
        let (_folder, path) = save(&packed().unwrap(), format);
        let whole = fs::read(&path).unwrap();
        for len in 0..whole.len() {
            fs::write(&path, &whole[..len]).unwrap();
            assert_refused(Source::open(&path, None).map(|source| source.schema), &["sea.nc"]);
        }
    }
}

#[test]
fn no_damaged_byte_causes_a_panic() {
    for format in FORMATS {
        let (_folder, path) = save(&packed().unwrap(), format);
        let whole = fs::read(&path).unwrap();
        let refused = (0..whole.len()).filter(|&at| {
            let mut damaged = whole.clone();
            damaged[at] ^= 0x7f;
            fs::write(&path, damaged).unwrap();
            read_all(&path, Some("sst")).is_err()
        });
        assert!(refused.count() > whole.len() / 4);
    }
}

#[test]
fn threads_read_narrow_bricks_across_whole_maps() {
    let shape = [5, 301, 2100];
    let whole = Region::of_shape(&shape);
    for format in FORMATS {
        let mut file = NcFileBuilder::new();
        let dims =
            [0, 1, 2].map(|axis| file.add_dimension(format!("d{axis}"), shape[axis]).unwrap());
        let variable = file.add_variable::<i32>("place", &dims).unwrap();
        if format == NcWriteFormat::Nc4 {
            file.set_variable_chunking(variable, [2, 200, 2100]).unwrap();
            file.set_variable_deflate(variable, Some(1), true).unwrap();
        }
        file.write_variable(variable, &(0..whole.cells() as i32).collect::<Vec<_>>()).unwrap();
        let (_folder, path) = save(&file, format);
        let source = Source::open(&path, None).unwrap();
        // Two threads read each brick, so blocks are also wanted after they were dropped.
        let read_column = |x: u64| {
            for y in (0..301).step_by(97) {
                let brick = Region::from_iter([0..5, y..(y + 97).min(301), x..x + 700]);
                let due: Vec<_> = brick.points().map(|point| whole.place(&point) as i32).collect();
                assert!(source.read(&brick).unwrap() == bytes(&due), "{brick:?}");
            }
        };
        thread::scope(|scope| {
            for x in [0, 700, 1400, 0, 700, 1400] {
                scope.spawn(move || read_column(x));
            }
        });
    }
}

#[test]
fn long_bricks_of_packed_maps_are_read_in_slabs_and_from_the_shelf() {
    let shape = [45, 200, 900];
    let (whole, mut file) = (Region::of_shape(&shape), NcFileBuilder::new());
    let dims = [0, 1, 2].map(|axis| file.add_dimension(format!("d{axis}"), shape[axis]).unwrap());
    let variable = file.add_variable::<i16>("sst", &dims).unwrap();
    file.set_variable_chunking(variable, [2, 200, 900]).unwrap();
    file.add_variable_attribute(variable, "scale_factor", NcAttrValue::Floats(vec![0.01])).unwrap();
    let stored = |place: u64| (place * 7 % 3001) as i16;
    file.write_variable(variable, &(0..whole.cells()).map(stored).collect::<Vec<_>>()).unwrap();
    let (_folder, path) = save(&file, NcWriteFormat::Nc4);
    let source = Source::open(&path, None).unwrap();
    // The second band starts within a chunk, and takes the slots that the first has left.
    for steps in [0..21, 21..45] {
        for x in [0..333, 333..900] {
            let brick = Region::from_iter([steps.clone(), 0..200, x]);
            let due = brick.points().map(|point| f32::from(stored(whole.place(&point))) * 0.01);
            assert!(source.read(&brick).unwrap() == bytes(&due.collect::<Vec<_>>()), "{brick:?}");
        }
    }
}
