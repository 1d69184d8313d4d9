//! Scans and stencils on chunked arrays too large for one machine.
