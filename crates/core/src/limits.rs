//! The bounds on what users may ask for, in one place.

/// Dimensions of an array.
pub const DIMS: usize = 8;
/// Cells along one dimension, and in a chunk's side.
pub const AXIS_CELLS: u64 = 1 << 40;
/// Bytes of an array: a pebibyte.
pub const ARRAY_BYTES: u64 = 1 << 50;
/// Bytes of an array's, a dimension's or a user's name.
pub const NAME_BYTES: usize = 200;
/// Bytes of an array's coordinates and attributes: room for latitudes and longitudes at a twelfth of a degree.
pub const ARRAY_LABEL_BYTES: usize = 256 << 20;
/// Bytes of those that an import reads, or that one node sends another.
pub const LABEL_BYTES: usize = 64 << 20;
/// Coordinates of an array.
pub const COORDS: usize = 1024;
/// Files that an array remembers having had appended along a dimension without labels.
pub const APPENDED_FILES: usize = 1 << 16;
/// Files in one import.
pub const IMPORT_FILES: usize = 1 << 19;
/// Bytes of a URL or a pattern that an import or an export names. Linux allows no longer a path.
pub const URL_BYTES: usize = 4096;
/// Arrays and objects around any value in a request's JSON. Replies put a few more around it, and
/// parsers stop at 128.
pub const JSON_DEPTH: usize = 120;
/// Values in a request's JSON. Each takes far more memory than its text.
pub const JSON_VALUES: usize = 1 << 22;
/// Those of them that are in attributes, together with the keys of all its objects.
pub const ATTRIBUTE_VALUES: usize = 1 << 18;
/// Bytes of changed labels that a plan's steps keep for later steps.
pub const KEPT_LABEL_BYTES: u64 = 128 << 20;
/// Steps in one request.
pub const STEPS: usize = 4096;
/// Stored arrays that one request reads.
pub const SOURCES: usize = 256;
/// Operations that a request's steps become.
pub const NODES: usize = 8192;
/// Those of them that are no functions of cells, and those of one stage once it has its chains.
pub const HEAVY_NODES: usize = 1024;
/// Bytes of the arrays that come with a request, and of their labels.
pub const VALUES_BYTES: usize = 64 << 20;
/// Bytes of a job's formulas, without their long [lists](crate::Lists).
pub const PROGRAM_BYTES: u64 = 4 << 20;
/// Bytes of those lists in memory.
pub const LIST_BYTES: u64 = 256 << 20;
/// Bytes of the same once they are packed, which must fit in a message.
pub const PACKED_LIST_BYTES: u64 = 80 << 20;
/// Cells along an axis for each of which a step lists a position, a group or a place.
pub const LISTED_CELLS: u64 = 1 << 24;
/// Cells in a rolling window that is longer than its axis.
pub const WINDOW: u64 = 1 << 14;
/// Cells in any other.
pub const LONG_WINDOW: u64 = 1 << 20;
/// Weights of a stencil.
pub const WEIGHTS: u64 = 1024;
/// Bytes that a stencil takes from around one brick.
pub const HALO_BYTES: u64 = 256 << 20;
/// Bytes of another array's tiles that one brick takes by a list of places.
pub const TAKEN_BYTES: u64 = 1 << 30;
/// Cells of a line that is needed whole, as for a quantile, or of all its pools.
pub const LINE_CELLS: u64 = 1 << 24;
/// Results of one such line.
pub const LINE_RESULTS: u64 = 1 << 22;
/// The degree of a fitted polynomial.
pub const DEGREE: usize = 6;
/// Bytes of a result that has no name.
pub const UNNAMED_BYTES: u64 = 1 << 30;
/// Passes of one smoothing step.
pub const PASSES: u32 = 1024;
/// Bytes of cells in one read. Clients split larger reads.
pub const READ_BYTES: u64 = 64 << 20;
/// Bytes of a brick of a new array.
pub const BRICK_BYTES: u64 = 64 << 20;
/// Bricks of an array. One of the largest size has room for bricks that are a quarter full.
pub const BRICKS: u64 = 4 * ARRAY_BYTES / BRICK_BYTES;
/// Packings named with one uploaded part. As many still fit in a URL.
pub const PART_PACKINGS: usize = 1024;
/// Jobs and uploads that are running.
pub const RUNNING_JOBS: usize = 10_000;
/// Tokens that have not been revoked.
pub const TOKENS: usize = 10_000;
/// Zarr URLs of one user that have not expired.
pub const USER_URLS: usize = 100_000;
/// Requests a second from one user to one node, unless the operator says otherwise.
pub const REQUEST_RATE: u32 = 10_000;
