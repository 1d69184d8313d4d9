//! The `halocline` binary.

fn main() -> std::process::ExitCode {
    halocline::cli::main()
}
