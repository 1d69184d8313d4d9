//! The file beside the keys that lets a cluster be founded.
//!
//! Each node removes it on joining a cluster. The folder that `init` made may be copied to a rebuilt
//! machine much later, so the file is good only for an hour.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, chown},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use halocline_core::{Result, ensure, error};
use rustix::fs::{Access, access};

const FILE: &str = "may-found";
const GOOD_FOR: Duration = Duration::from_secs(3600);

/// The leave to found a cluster with the keys in one folder. Its file holds the date of the grant.
#[derive(Debug)]
pub(crate) struct Permit {
    dir: PathBuf,
}

impl Permit {
    pub fn of(secrets: &Path) -> Self {
        Self { dir: secrets.into() }
    }

    pub fn grant(&self) -> Result<()> {
        self.write(SystemTime::now()).map_err(|cause| {
            error!(Invalid, "cannot write {}: {cause}", self.dir.join(FILE).display())
        })
    }

    fn write(&self, date: SystemTime) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
        writeln!(file, "{}", humantime::format_rfc3339_seconds(date))?;
        // Root may grant it, and the node's user must read it.
        if rustix::process::geteuid().is_root() {
            chown(file.path(), Some(fs::metadata(&self.dir)?.uid()), None)?;
        }
        file.persist(self.dir.join(FILE))?;
        Ok(())
    }
}

impl halocline_catalog::Permit for Permit {
    fn check(&self) -> Result<()> {
        let dir = self.dir.display();
        let text = fs::read_to_string(self.dir.join(FILE)).unwrap_or_default();
        // The clock of the machine that granted it may be ahead of this one.
        let age = |date: SystemTime| date.elapsed().unwrap_or_else(|ahead| ahead.duration());
        ensure!(
            humantime::parse_rfc3339(text.trim()).is_ok_and(|date| age(date) < GOOD_FOR),
            Unavailable,
            "this node's folder is empty, and it has reached no cluster through --join. If there \
             is one, check that its disks are mounted and its nodes are up. To found a new one, \
             run `halocline init --allow-founding --dir {dir}` on this node's machine"
        );
        ensure!(
            access(&self.dir, Access::WRITE_OK).is_ok(),
            Unavailable,
            "this node would found a cluster, but could not then remove {FILE} from {dir}; let it \
             write to that folder"
        );
        Ok(())
    }

    fn spend(&self) -> Result<()> {
        let path = self.dir.join(FILE);
        match fs::remove_file(&path).and_then(|()| File::open(&self.dir)?.sync_all()) {
            Err(cause) if path.exists() => {
                Err(error!(Invalid, "cannot remove {}: {cause}", path.display()))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use halocline_catalog::Permit as _;

    use super::*;

    #[test]
    fn a_permit_is_good_once_and_for_an_hour() {
        let dir = tempfile::tempdir().unwrap();
        let permit = Permit::of(dir.path());
        assert!(permit.check().unwrap_err().message.contains("--allow-founding"));
        permit.grant().unwrap();
        permit.check().unwrap();
        permit.spend().unwrap();
        assert!(permit.check().is_err());
        for date in [SystemTime::now() - 2 * GOOD_FOR, SystemTime::now() + 2 * GOOD_FOR] {
            permit.write(date).unwrap();
            assert!(permit.check().is_err());
        }
    }
}
