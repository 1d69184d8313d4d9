//! The `halocline` binary.

fn main() {}
