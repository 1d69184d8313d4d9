//! Fuzz targets for every parser written here.
//!
//! A target takes any bytes, and must neither panic nor exhaust memory. `tests/seeded.rs` runs each
//! on a fixed series of spoiled inputs, and `scripts/fuzz` runs them under libFuzzer.

mod catalog;
pub mod mutate;
mod plans;
mod programs;
mod storage;
mod wire;

use fastrand::Rng;

/// One parser, and the sound inputs to start from.
pub struct Target {
    /// Its name, for `scripts/fuzz`.
    pub name: &'static str,
    /// Parses an input, and says whether it was accepted.
    pub run: fn(&[u8]) -> bool,
    /// Makes sound inputs.
    pub seeds: fn(&mut Rng) -> Vec<Vec<u8>>,
    /// Whether inputs are JSON, which is better spoiled as a tree than as bytes.
    pub is_json: bool,
}

/// Every target.
pub const TARGETS: [Target; 11] = {
    const fn of(
        name: &'static str,
        run: fn(&[u8]) -> bool,
        seeds: fn(&mut Rng) -> Vec<Vec<u8>>,
    ) -> Target {
        Target { name, run, seeds, is_json: false }
    }
    [
        of("frames", wire::frames, wire::frame_seeds),
        of("messages", halocline_engine::parses_as_message, wire::message_seeds),
        of("pieces", wire::pieces, wire::piece_seeds),
        of("tiles", storage::tile, storage::tile_seeds),
        of("bricks", storage::brick, storage::brick_seeds),
        of("pages", storage::manifest, storage::manifest_seeds),
        of("records", halocline_catalog::parses_as_record, catalog::record_seeds),
        of("catalog", catalog::files, catalog::file_seeds),
        Target { is_json: true, ..of("plans", plans::plan, plans::plan_seeds) },
        Target { is_json: true, ..of("selections", plans::plan, plans::selection_seeds) },
        Target { is_json: true, ..of("programs", programs::program, programs::program_seeds) },
    ]
};

/// Runs simulated machines, in virtual time.
fn simulate<T>(work: impl Future<Output = T>) -> T {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime needs no resources").block_on(work)
}
