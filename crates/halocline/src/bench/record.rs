//! A file with a line of JSON for each thing that a client sent, and what it saw.

use std::{
    cell::{Cell, RefCell},
    fs::File,
    io::Write,
    path::Path,
    time::SystemTime,
};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::time::Instant;

pub struct Record {
    file: RefCell<File>,
    /// One moment, by both clocks.
    origin: (Instant, f64),
    pub lines: Cell<usize>,
    pub failures: Cell<usize>,
}

impl Record {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let origin = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64());
        Ok(Self { file: file.into(), origin, lines: 0.into(), failures: 0.into() })
    }

    /// Notes the end of something that was `due` then.
    pub fn add(&self, kind: &str, due: Instant, sent: Value, saw: Result<Value>) -> Result<()> {
        let at = self.origin.1 + (due - self.origin.0).as_secs_f64();
        let mut line =
            json!({"kind": kind, "at": at, "seconds": due.elapsed().as_secs_f64(), "sent": sent});
        self.lines.update(|count| count + 1);
        match saw {
            Ok(saw) => line["saw"] = saw,
            Err(error) => {
                self.failures.update(|count| count + 1);
                line["error"] = format!("{error:#}").into();
            }
        }
        Ok(self.file.borrow_mut().write_all(format!("{line}\n").as_bytes())?)
    }
}
