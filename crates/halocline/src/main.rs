//! The `halocline` binary.

/// Keeps freed memory for the next tile or message. Fresh pages are slow, above all in a VM.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    stop_on_panic();
    halocline::cli::main()
}

/// A broken invariant stops the node, unless it belongs to one request, job or file. See
/// [`halocline_core::panics`].
fn stop_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !halocline_formats::files::is_parsing() {
            std::process::abort();
        }
    }));
}
