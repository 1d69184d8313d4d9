//! Seeded tests of every kernel against plain models, at every vector width.

mod cells;
mod gather;
mod generate;
mod map;
mod product;
mod reduce;
mod scan;
mod scan_model;
mod stencil;
mod stencil_model;
mod tile;
