//! Job execution, reads and repair.
