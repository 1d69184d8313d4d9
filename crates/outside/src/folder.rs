//! A folder of a shared file system.
//!
//! `object_store`'s own follows links wherever they lead. Here a path's links are resolved first,
//! and it is then opened beneath the folder, so a link that is swapped in meanwhile is refused too.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use cap_std::{
    ambient_authority,
    fs::{Dir, OpenOptions, OpenOptionsExt},
};
use halocline_formats::files::{Blob, Entry, Files, Kind, LocalFile, if_there, outage};

use crate::places::{Place, Readers, denied};

/// It is looked up at each use, since it may be mounted after the node has started.
pub struct Folder {
    pub root: PathBuf,
    /// Every location that is a folder, and whether nodes may write there.
    pub all: Vec<(PathBuf, bool)>,
}

impl Folder {
    /// The folder, and the path in it that `path` leads to.
    fn enter(&self, path: &Path) -> io::Result<(Dir, PathBuf)> {
        let root = self.real_root()?;
        let path = Path::new(".").join(self.follow(&root, path)?);
        Ok((Dir::open_ambient_dir(root, ambient_authority())?, path))
    }

    fn real_root(&self) -> io::Result<PathBuf> {
        let lost = |cause| outage(format!("a node cannot open {}: {cause}", self.root.display()));
        self.root.canonicalize().map_err(lost)
    }

    /// Refuses a path, which has no links, if the innermost location that it is really in is read-only.
    fn check_writable(&self, path: &Path) -> io::Result<()> {
        let path = self.real_root()?.join(path);
        let mut around = Vec::new();
        for (root, is_writable) in &self.all {
            let root = if_there(root.canonicalize())?.filter(|root| path.starts_with(root));
            around.extend(root.map(|root| (root.components().count(), *is_writable)));
        }
        match around.into_iter().max() {
            Some((_, true)) => Ok(()),
            _ => Err(denied("a link leads into a location where the nodes may only read")),
        }
    }

    /// Resolves the links in as much of a path as exists.
    fn follow(&self, root: &Path, path: &Path) -> io::Result<PathBuf> {
        for start in path.ancestors() {
            if let Some(real) = if_there(root.join(start).canonicalize())? {
                let inside = real.strip_prefix(root);
                let inside =
                    inside.map_err(|_| denied("a link leads out of the allowed location"))?;
                let rest = path.strip_prefix(start).expect("it is an ancestor");
                return Ok(inside.iter().chain(rest).collect());
            }
        }
        Ok(path.to_owned())
    }

    /// Writes a draft, and has `name` give it its path. False if that finds the path taken.
    fn write(
        &self,
        path: &Path,
        bytes: &[u8],
        readers: Readers,
        name: fn(&Dir, &Path, &Path) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (root, path) = self.enter(path)?;
        self.check_writable(&path)?;
        let folder = path.parent().unwrap_or(&path);
        root.create_dir_all(folder)?;
        let draft = folder.join(format!(".draft-{:x}", fastrand::u128(..)));
        let mode = match readers {
            Readers::Anyone => 0o666,
            Readers::Owner => 0o600,
        };
        let mut file =
            root.open_with(&draft, OpenOptions::new().write(true).create_new(true).mode(mode))?;
        let written = file.write_all(bytes).and_then(|()| file.sync_all());
        let named = written.and_then(|()| name(&root, &draft, &path));
        if_there(root.remove_file(&draft))?;
        for folder in folder.ancestors().filter(|folder| !folder.as_os_str().is_empty()) {
            root.open(folder)?.sync_all()?;
        }
        match named {
            Err(cause) if cause.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            named => named.map(|()| true),
        }
    }

    fn file(&self, path: &Path) -> io::Result<Option<File>> {
        let (root, path) = self.enter(path)?;
        if !if_there(root.metadata(&path))?.is_some_and(|found| found.is_file()) {
            return Ok(None);
        }
        Ok(Some(root.open(path)?.into_std()))
    }
}

impl Files for Folder {
    fn open(&self, path: &Path) -> io::Result<Option<Arc<dyn Blob>>> {
        self.file(path)?.map(|file| Ok(Arc::new(LocalFile::new(file)?) as _)).transpose()
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<Entry>> {
        let (root, folder) = self.enter(folder)?;
        let entry = |entry: io::Result<cap_std::fs::DirEntry>| {
            let (kind, name) = entry.and_then(|it| Ok((it.file_type()?, it.file_name())))?;
            // A link that leads out must be refused when it is followed, and not passed over.
            let follow = || match self.enter(&folder.join(&name)) {
                Ok((root, path)) => root.metadata(path).ok().map(|found| found.is_dir()),
                Err(_) => self.root.join(&folder).join(&name).exists().then_some(true),
            };
            let found =
                if kind.is_dir() || kind.is_file() { Some(kind.is_dir()) } else { follow() };
            Ok(Entry { name: name.into(), kind: Kind::of(found) })
        };
        if_there(root.read_dir(&folder))?.into_iter().flatten().map(entry).collect()
    }

    fn resolve(&self, folder: &Path) -> io::Result<PathBuf> {
        Ok(self.enter(folder)?.1.iter().skip(1).collect())
    }
}

impl Place for Folder {
    fn read_made(&self, path: &Path, most_bytes: u64) -> io::Result<Option<Bytes>> {
        let Some(file) = self.file(path)? else { return Ok(None) };
        let mut bytes = vec![0; file.metadata()?.len().min(most_bytes) as usize];
        file.read_exact_at(&mut bytes, 0).map(|()| Some(bytes.into()))
    }

    fn create(&self, path: &Path, bytes: Bytes, readers: Readers) -> io::Result<bool> {
        // Unlike a rename, a link never replaces what is there.
        self.write(path, &bytes, readers, |root, draft, path| root.hard_link(draft, root, path))
    }

    fn replace(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        self.write(path, &bytes, Readers::Owner, |root, draft, path| root.rename(draft, root, path))
            .map(drop)
    }
}
