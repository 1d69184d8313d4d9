//! The `halocline` binary.

/// Keeps freed memory for the next tile or message. Fresh pages are slow, above all in a VM.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    halocline::cli::main()
}
