//! Files for the alternatives on trial: pushed copies, parity fragments and stored carries.

use halocline_core::{JobId, Result, ShardId, error};
use halocline_platform::Access;

use crate::{Entry, Store};

const ROOT: &str = "trial";

impl Store {
    fn trial_path(&self, job: JobId, name: &str) -> Result<String> {
        self.platform.disk.create_dir(ROOT)?;
        self.platform.disk.create_dir(&format!("{ROOT}/{job}"))?;
        Ok(format!("{ROOT}/{job}/{name}"))
    }

    /// Writes whole blocks of a file that another node is making.
    pub fn put_piece(&self, job: JobId, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut buffer = self.buffers.take(bytes.len());
        buffer.copy_from_slice(bytes);
        let file = self.platform.disk.open(&self.trial_path(job, name)?, Access::Direct)?;
        file.write_at(&buffer, offset)?;
        self.buffers.give(buffer);
        Ok(())
    }

    /// Syncs such a file, and names it as a brick.
    pub fn end_copy(&self, name: &str, shard: ShardId, entry: Entry) -> Result<()> {
        let path = self.trial_path(shard.stage.job, name)?;
        self.platform.disk.open(&path, Access::Direct)?.sync()?;
        self.create_shard(shard)?;
        self.adopt(&path, shard, entry)
    }

    /// Syncs such a file, and names it as a fragment of a brick of `size` bytes.
    pub fn end_fragment(&self, job: JobId, name: &str, size: u64) -> Result<()> {
        let (disk, path) = (&self.platform.disk, self.trial_path(job, name)?);
        disk.open(&path, Access::Direct)?.sync()?;
        disk.rename(&path, &format!("{path}-{size}"))?;
        Ok(disk.sync_dir(&format!("{ROOT}/{job}"))?)
    }

    /// The size of a fragment's brick, and the fragment.
    pub fn fragment(&self, job: JobId, name: &str) -> Result<(u64, Vec<u8>)> {
        let names = self.platform.disk.list(&format!("{ROOT}/{job}"))?;
        let size =
            names.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix('-')?.parse().ok());
        let size = size.ok_or_else(|| error!(Unavailable, "fragment {name} is not here"))?;
        let file = self.platform.disk.open(&format!("{ROOT}/{job}/{name}-{size}"), Access::Read)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(&mut bytes, 0)?;
        Ok((size, bytes))
    }

    /// Writes and syncs some bytes, and reads them back.
    pub fn through_file(&self, job: JobId, name: &str, at: u64, bytes: &mut [u8]) -> Result<()> {
        let file = self.platform.disk.open(&self.trial_path(job, name)?, Access::Write)?;
        file.write_at(bytes, at)?;
        file.sync()?;
        Ok(file.read_at(bytes, at)?)
    }

    /// Deletes the files of the jobs that are not wanted.
    pub fn retain_trials(&self, wanted: impl Fn(JobId) -> bool) {
        for name in self.platform.disk.list(ROOT).unwrap_or_default() {
            if name.parse().is_ok_and(|job| !wanted(JobId(job))) {
                drop(self.platform.disk.remove_dir(&format!("{ROOT}/{name}")));
            }
        }
    }
}
