//! Vectorised scans, stencils and tile codecs, with no I/O.
