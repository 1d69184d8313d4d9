//! The bounds on a program, and on what it may do for one line.

/// Expressions and statements.
pub const NODES: usize = 1 << 16;
/// Bodies inside bodies.
pub const BODY_DEPTH: usize = 40;
/// Expressions inside expressions.
pub const EXPRESSION_DEPTH: usize = 32;
/// Inputs, outputs and dimensions, each.
pub const PARAMETERS: usize = 16;
/// Variables.
pub const VARIABLES: usize = 1 << 13;
/// Scratch arrays and tables, each.
pub const ARRAYS: usize = 1 << 10;
/// Values in all the tables.
pub const TABLE_VALUES: usize = 1 << 17;
/// Bytes of a name, a place or one of a message's strings.
pub const TEXT_BYTES: usize = 1000;
/// Parts of a message.
pub const MESSAGE_PARTS: usize = 16;
/// Cells of one line's inputs and outputs together.
pub const LINE_CELLS: u64 = 1 << 25;

/// The turns that a line of this many cells may take.
pub fn turns(cells: u64) -> u64 {
    (1 << 22) + (cells << 14)
}

/// The cells of scratch that it may have.
pub fn scratch_cells(cells: u64) -> u64 {
    ((1 << 21) + (cells << 7)).min(1 << 24)
}
