//! A node's bricks, pages and totals on disk.
