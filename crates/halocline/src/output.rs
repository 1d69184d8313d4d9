//! What the user sees. Results go to standard output, as text or as one JSON value. Progress and
//! errors go to standard error.

use std::{
    fmt::Display,
    io::{self, Write},
    sync::OnceLock,
    time::{Duration, UNIX_EPOCH},
};

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

/// The form that results take.
#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub json: bool,
}

impl Output {
    /// Prints a command's result.
    pub fn show(self, value: &impl Serialize, text: impl Display) {
        if self.json {
            let json = serde_json::to_string_pretty(value).expect("plain data always serialises");
            print(io::stdout(), &json);
        } else {
            self.say(text);
        }
    }

    /// Prints a line for people, unless the result is JSON.
    pub fn say(self, text: impl Display) {
        let text = text.to_string();
        if !self.json && !text.is_empty() {
            print(io::stdout(), &harmless(&text));
        }
    }

    /// A bar of `unit`s, which is drawn only on a terminal, and cleared when it is dropped.
    pub fn bar(self, unit: Unit, label: String, len: u64) -> ProgressBar {
        let counts = match unit {
            Unit::Bytes => "{bytes} of {total_bytes}, {bytes_per_sec}",
            Unit::Files => "{pos} of {len} files",
            Unit::Bricks => "{pos} of {len} bricks",
        };
        let style =
            ProgressStyle::with_template(&format!("{{msg}} {{wide_bar}} {counts}, {{elapsed}}"));
        let bar = if self.json { ProgressBar::hidden() } else { ProgressBar::no_length() };
        let bar = bar.with_style(style.expect("the template is valid")).with_message(label);
        bar.update(|state| state.set_len(len));
        bar.with_finish(ProgressFinish::AndClear)
    }
}

pub(crate) enum Unit {
    Bytes,
    Files,
    Bricks,
}

/// Prints to standard error, in either form.
pub(crate) fn complain(text: impl Display) {
    writeln!(io::stderr(), "{}", harmless(&text.to_string())).ok();
}

/// Why some of standard output could not be written.
pub(crate) static LOST: OnceLock<io::Error> = OnceLock::new();

fn print(mut to: impl Write, text: &str) {
    // A reader such as `head` may have left, and that is no failure of the command.
    if let Err(cause) = writeln!(to, "{text}")
        && cause.kind() != io::ErrorKind::BrokenPipe
    {
        LOST.get_or_init(|| cause);
    }
}

/// Text from a file or another user must not drive the terminal.
fn harmless(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n', "\u{fffd}")
}

/// Lines of left-aligned columns.
pub(crate) fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; N]| {
        // A cell stays on its line, and may be wider than `format!` can pad.
        let cells = row.iter().zip(widths).map(|(cell, width)| {
            cell.replace('\n', "\u{fffd}") + &" ".repeat(width - cell.chars().count())
        });
        join(cells, "  ").trim_end().to_owned()
    };
    join(rows.iter().map(line), "\n")
}

/// A [`table`] with headings.
pub(crate) fn headed<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    table([headings.map(String::from)].into_iter().chain(rows))
}

pub(crate) fn join(items: impl IntoIterator<Item = impl Display>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

/// A number for each dimension, as the command line takes them: `time=12,lat=9`.
pub(crate) fn by_dim(dims: &[String], numbers: &[u64]) -> String {
    if dims.is_empty() {
        return "scalar".into();
    }
    join(dims.iter().zip(numbers).map(|(dim, number)| format!("{dim}={number}")), ",")
}

/// A number with its noun: `1 node`, `5 nodes`.
pub(crate) fn counted<N: Display + PartialEq + From<u8>>(number: N, noun: &str) -> String {
    format!("{number} {noun}{}", if number == N::from(1) { "" } else { "s" })
}

pub(crate) fn size(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub(crate) fn time(ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms)).to_string()
}
