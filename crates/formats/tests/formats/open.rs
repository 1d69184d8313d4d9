//! Open bugs. Each test panics until its bug is fixed.

use std::{fs, os::unix::fs::PermissionsExt};

use halocline_core::{DType, Labels, Schema};
use halocline_formats::{Collection, NetcdfExport, Source};

#[test]
#[should_panic(expected = "it changed during the import")]
fn an_import_outlasts_a_change_of_permissions() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.nc");
    let schema = Schema::new(vec!["x".into()], DType::Int8, &[4], vec![4]).unwrap();
    let file =
        NetcdfExport::create(&path, Collection::one("v", &schema, &Labels::default()), false)
            .unwrap();
    file.write(0, &schema.region, &[1; 4]).unwrap();
    file.finish().unwrap();

    let source = Source::open(&path, None).unwrap();
    // Some file systems keep times only to the second.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o400)).unwrap();
    source.read(&schema.region).unwrap();
}
