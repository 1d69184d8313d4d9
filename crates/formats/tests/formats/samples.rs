//! Published files, if they are in `shared/data` beside the repository.

use std::path::Path;

use halocline_core::DType;
use halocline_formats::Source;

/// A file, its variable if it has several, its missing cells, and its least and greatest values.
const SAMPLES: [(&str, Option<&str>, usize, f64, f64); 7] = [
    ("ostia_monthly.nc", None, 110_970, 289.15, 304.35),
    ("Arctic20_1to5Feb_2016.nc", Some("temperature"), 119_370, -1.93, 8.23),
    ("coads_climatology.cdf", None, 20_103, -2.2, 32.0),
    ("ctorca.nc", Some("sosstsst"), 51_835, -2.16, 30.41),
    ("SMALL_total_column_co2.nc", None, 0, 374.34, 402.20),
    ("A1B_north_america.nc", None, 0, 257.32, 306.07),
    ("orca2_votemper.nc", None, 10_209, -2.07, 29.83),
];

#[test]
fn published_files_have_their_known_gaps_and_ranges() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/data");
    if !folder.is_dir() {
        return eprintln!("skipped: there is no {}", folder.display());
    }
    for (name, variable, missing, least, greatest) in SAMPLES {
        let source = Source::open(&folder.join(name), variable).unwrap();
        let bytes = source.read(&source.schema.region).unwrap();
        let cells: Vec<f64> = match source.schema.dtype {
            DType::Float32 => {
                bytes.as_chunks().0.iter().map(|&x| f32::from_le_bytes(x).into()).collect()
            }
            _ => bytes.as_chunks().0.iter().map(|&x| f64::from_le_bytes(x)).collect(),
        };
        assert_eq!(cells.iter().filter(|x| x.is_nan()).count(), missing, "{name}");
        let (min, max) = cells.iter().fold((f64::MAX, f64::MIN), |(a, b), &x| (a.min(x), b.max(x)));
        assert!(
            (min - least).abs() < 0.01 && (max - greatest).abs() < 0.01,
            "{name}: {min}, {max}"
        );
    }
}
