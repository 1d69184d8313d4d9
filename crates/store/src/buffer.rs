//! Aligned memory for cells.

use halocline_platform::DIRECT_ALIGN;

/// Bytes that are aligned for vectors and for direct I/O.
pub type Buffer = halocline_kernels::Aligned<DIRECT_ALIGN>;
