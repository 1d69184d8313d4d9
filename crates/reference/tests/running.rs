//! A scan in slabs has the bits of the scan of the whole.

use halocline_reference::{Array, Missing, Running, Scan};

#[test]
fn slabs_of_any_length_give_the_bits_of_the_whole() {
    // Magnitudes differ widely, so that any other order of additions rounds differently.
    let cell = |i: u32| match i * i % 11 {
        1 => f64::NAN,
        3 => -0.0,
        n => f64::from(i).sin() * 7f64.powi(n as i32),
    };
    let bytes: Vec<u8> = (1..=2 * 150 * 3).map(cell).flat_map(f64::to_le_bytes).collect();
    for (chunk, origin, slab) in [(1, 0, 150), (1, 37, 7), (4, 0, 16), (3, 100, 1), (200, 90, 64)] {
        let (dims, chunks) = (["lat", "time", "lon"], [1, chunk, 1]);
        let whole = Array::from_bytes(&dims, "float64", &[2, 150, 3], &chunks, bytes.clone());
        let whole = whole.unwrap().at_origin(&[0, origin, 0]);
        for (scan, expected) in [
            (Scan::Cumsum, whole.cumsum("time", Missing::Skip, None, false)),
            (Scan::Cummax, whole.cummax("time")),
            (Scan::Ffill, whole.ffill("time", None)),
        ] {
            let (mut running, expected) = (Running::new(scan, "time"), expected.unwrap());
            for start in (0..150).step_by(slab) {
                let cut = |all: &Array| all.isel("time", start..150.min(start + slab as u64));
                let found = running.next(&cut(&whole).unwrap()).unwrap();
                assert_eq!(found, cut(&expected).unwrap(), "{scan:?}, {chunk}, {origin}");
            }
        }
    }
}
