//! The programs that users' functions are translated into. `docs/internals/programs.md` defines them.
//!
//! [`Program::verify`] checks a program's JSON, and turns it into instructions. An [`Interpreter`]
//! runs those for up to 256 lines at once, each in a *lane* of its own.
//!
//! Nothing that the verifier accepts can panic, run for ever or take more memory than the interpreter
//! has stated. A line's results, and whether and how it fails, depend only on its own inputs: not on
//! the other lanes, their number, or the instruction set.

mod code;
mod functions;
pub mod limits;
mod operations;
mod run;
mod tidy;
mod verify;

pub use code::{Parameter, Program, Type};
pub use run::{Failure, Input, Interpreter, LANES, Progress};
