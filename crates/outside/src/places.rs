//! Every allowed location as one tree of files, named by URL. Nothing else can be reached.

use std::{
    io,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use halocline_core::Result;
use halocline_formats::files::{Blob, Entry, Files, Stamp, check_path};
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{Locations, bucket::Bucket, config::Target, folder::Folder};

/// Who may read a file that is written to a folder. A bucket's own policy decides that.
#[derive(Clone, Copy)]
pub enum Readers {
    /// Whoever the umask allows, as suits an export.
    Anyone,
    /// Only the nodes' user, as suits a backup, which holds every user's arrays.
    Owner,
}

/// One location. Its paths are relative, and have only plain names.
pub trait Place: Files {
    /// Makes a whole, durable file. False if there is one already, which is left as it is.
    fn create(&self, path: &Path, bytes: Bytes, readers: Readers) -> io::Result<bool>;

    /// Puts a whole, durable file in place of any that is there, in one step. It is for [`Readers::Owner`].
    fn replace(&self, path: &Path, bytes: Bytes) -> io::Result<()>;

    /// A file that [`Self::create`] made, or its first so many bytes. Its state is not watched, since
    /// that may still change after it has appeared, though its bytes do not.
    fn read_made(&self, path: &Path, most_bytes: u64) -> io::Result<Option<Bytes>>;
}

struct Allowed {
    url: PathBuf,
    is_writable: bool,
    place: Box<dyn Place>,
}

pub struct Places {
    all: Arc<[Allowed]>,
    abandoned: CancellationToken,
}

pub fn denied(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

impl Places {
    /// Requests to buckets will run on `runtime`.
    pub fn new(locations: &Locations, runtime: &Handle) -> Result<Self> {
        let folders = locations.all.iter().filter_map(|location| match location.target() {
            Ok(Target::Folder(root)) => Some((root, location.write)),
            _ => None,
        });
        let allowed = locations.all.iter().map(|location| {
            let place: Box<dyn Place> = match location.target()? {
                Target::Folder(root) => Box::new(Folder { root, all: folders.clone().collect() }),
                Target::Bucket { name, prefix } => {
                    Box::new(Bucket::new(location, name, prefix, runtime)?)
                }
            };
            Ok(Allowed { url: location.url.clone().into(), is_writable: location.write, place })
        });
        Ok(Self { all: allowed.collect::<Result<_>>()?, abandoned: CancellationToken::new() })
    }

    /// The same places, which refuse every call once the guard has been dropped.
    pub fn while_wanted(&self) -> (Self, DropGuard) {
        let abandoned = CancellationToken::new();
        (Self { all: self.all.clone(), abandoned: abandoned.clone() }, abandoned.drop_guard())
    }

    /// The URL of the innermost location that another is in.
    pub fn location_of(&self, url: &Path) -> Option<&Path> {
        self.find(url).ok().map(|(allowed, _)| &*allowed.url)
    }

    /// The innermost location that a URL is in, and the path within it. Paths are compared name by
    /// name, so `/data/sea` does not let in `/data/seal`.
    fn find<'a>(&self, url: &'a Path) -> io::Result<(&Allowed, &'a Path)> {
        if self.abandoned.is_cancelled() {
            return Err(io::Error::other("nobody waits for this work"));
        }
        check_path(url)?;
        if !url.components().all(|part| matches!(part, Component::Normal(_))) {
            return Err(denied("nodes take a file:// or s3:// URL, with no `..` in it"));
        }
        let within = self.all.iter().filter_map(|it| Some((it, url.strip_prefix(&it.url).ok()?)));
        within.min_by_key(|(_, path)| path.components().count()).ok_or_else(|| {
            denied("it is in no location that the nodes may use; their operator lists those with --locations")
        })
    }

    /// Refuses a URL under which nothing may be written.
    pub fn check_writable(&self, url: &Path) -> io::Result<()> {
        match self.find(url)? {
            (Allowed { is_writable: true, .. }, _) => Ok(()),
            _ => {
                Err(denied("the nodes may only read there; their operator can set `write = true`"))
            }
        }
    }

    /// Whether the place of a file that has these bytes refuses to have it written again.
    pub fn refuses_again(&self, url: &Path, bytes: Bytes) -> io::Result<bool> {
        self.check_writable(url)?;
        self.find(url)
            .and_then(|(allowed, path)| allowed.place.create(path, bytes, Readers::Anyone))
            .map(|is_new| !is_new)
    }

    /// Sees that a file has these bytes, without ever replacing one. False if it has others.
    pub fn put(&self, url: &Path, bytes: Bytes) -> io::Result<bool> {
        self.put_for(Readers::Anyone, url, bytes)
    }

    /// The same, for a new file that may have fewer readers.
    pub fn put_for(&self, readers: Readers, url: &Path, bytes: Bytes) -> io::Result<bool> {
        self.check_writable(url)?;
        let (Allowed { place, .. }, path) = self.find(url)?;
        // Some S3 servers ignore the condition on a write, so it is not enough to rely on that.
        let compare = || {
            let found = place.read_made(path, bytes.len() as u64 + 1)?;
            io::Result::Ok(found.map(|found| found == bytes))
        };
        match compare()? {
            Some(is_same) => Ok(is_same),
            None => Ok(place.create(path, bytes.clone(), readers)? || compare()? == Some(true)),
        }
    }

    /// See [`Place::replace`]. It is only for a backup's file that is known to be damaged.
    pub fn replace(&self, url: &Path, bytes: Bytes) -> io::Result<()> {
        self.check_writable(url)?;
        self.find(url).and_then(|(allowed, path)| allowed.place.replace(path, bytes))
    }

    /// A file that was [put](Self::put), or its first so many bytes.
    pub fn get(&self, url: &Path, most_bytes: u64) -> io::Result<Option<Bytes>> {
        self.find(url).and_then(|(allowed, path)| allowed.place.read_made(path, most_bytes))
    }
}

impl Files for Places {
    fn open(&self, url: &Path) -> io::Result<Option<Arc<dyn Blob>>> {
        self.find(url).and_then(|(allowed, path)| allowed.place.open(path))
    }

    fn list(&self, url: &Path) -> io::Result<Vec<Entry>> {
        self.find(url).and_then(|(allowed, path)| allowed.place.list(path))
    }

    fn resolve(&self, url: &Path) -> io::Result<PathBuf> {
        self.find(url)
            .and_then(|(allowed, path)| Ok(allowed.url.join(allowed.place.resolve(path)?)))
    }

    fn walk(&self, url: &Path) -> io::Result<Vec<(PathBuf, Stamp)>> {
        let (Allowed { url, place, .. }, path) = self.find(url)?;
        Ok(place.walk(path)?.into_iter().map(|(path, stamp)| (url.join(path), stamp)).collect())
    }

    fn odd_keys(&self, url: &Path, start: &str) -> io::Result<Vec<String>> {
        self.find(url).and_then(|(allowed, path)| allowed.place.odd_keys(path, start))
    }

    fn is_lost(&self, url: &Path) -> io::Result<bool> {
        self.find(url).and_then(|(allowed, path)| allowed.place.is_lost(path))
    }

    fn reaches(&self, url: &Path) -> bool {
        self.location_of(url).is_some()
    }

    fn is_remote(&self, url: &Path) -> bool {
        self.find(url).is_ok_and(|(allowed, path)| allowed.place.is_remote(path))
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    #[tokio::test]
    async fn places_that_are_no_longer_wanted_refuse_every_call() {
        let top = tempfile::tempdir().unwrap();
        let url = PathBuf::from(format!("file://{}", top.path().display()));
        let list = Locations::parse(&format!("location = [{{url = {url:?}}}]")).unwrap();
        let all = Places::new(&list, &Handle::current()).unwrap();
        let (some, wanted) = all.while_wanted();
        some.list(&url).unwrap();
        drop(wanted);
        assert!(some.list(&url).is_err() && all.list(&url).is_ok());
    }

    /// A folder in which another writer removes its draft of a file just after that has been opened.
    struct Raced(Folder);

    impl Files for Raced {
        fn open(&self, path: &Path) -> io::Result<Option<Arc<dyn Blob>>> {
            let file = self.0.open(path);
            // It changes the file's state as that removal does, however coarse the clock is.
            fs::File::open(self.0.root.join(path))?.set_modified(std::time::UNIX_EPOCH)?;
            file
        }

        fn list(&self, folder: &Path) -> io::Result<Vec<Entry>> {
            self.0.list(folder)
        }

        fn resolve(&self, folder: &Path) -> io::Result<PathBuf> {
            self.0.resolve(folder)
        }
    }

    impl Place for Raced {
        fn create(&self, path: &Path, bytes: Bytes, readers: Readers) -> io::Result<bool> {
            self.0.create(path, bytes, readers)
        }

        fn replace(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
            self.0.replace(path, bytes)
        }

        fn read_made(&self, path: &Path, most_bytes: u64) -> io::Result<Option<Bytes>> {
            self.0.read_made(path, most_bytes)
        }
    }

    #[test]
    fn a_file_that_another_writer_has_just_made_is_not_taken_for_a_changing_one() {
        let top = tempfile::tempdir().unwrap();
        fs::write(top.path().join("a"), "12").unwrap();
        let place = Box::new(Raced(Folder { root: top.path().into(), all: Vec::new() }));
        let all = Arc::new([Allowed { url: "file:/top".into(), is_writable: true, place }]);
        let (places, url) = (Places { all, abandoned: <_>::default() }, Path::new("file:/top/a"));
        assert!(places.put(url, "12".into()).unwrap() && !places.put(url, "1".into()).unwrap());
        assert_eq!(places.get(url, 1).unwrap().unwrap(), "1");
    }

    #[tokio::test]
    async fn nothing_leads_out_of_a_folder_and_nothing_in_it_is_replaced() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().join(path);
        let url = |path: &str| PathBuf::from(format!("file://{}", at(path).display()));
        for file in ["sea/a", "sea/kept/a", "seal/a"] {
            fs::create_dir_all(at(file).parent().unwrap()).unwrap();
            fs::write(at(file), "1").unwrap();
        }
        symlink(at("sea/a"), at("sea/near")).unwrap();
        symlink(at("seal"), at("sea/far")).unwrap();
        symlink("../seal/a", at("sea/up")).unwrap();
        symlink("../seal/new", at("sea/dangling")).unwrap();
        let (sea, kept) = (url("sea"), url("sea/kept"));
        let list = format!("location = [{{url = {sea:?}, write = true}}, {{url = {kept:?}}}]");
        let places = Places::new(&Locations::parse(&list).unwrap(), &Handle::current()).unwrap();

        let kind = |result: io::Result<()>| result.err().map(|cause| cause.kind());
        let put = |path: &str, text: &'static str| places.put(&url(path), text.into());
        for path in
            ["seal/a", "sea/../seal/a", "sea/far/a", "sea/far/new", "sea/up", "sea/dangling"]
        {
            let refused = Some(io::ErrorKind::PermissionDenied);
            assert_eq!(kind(places.open(&url(path)).map(drop)), refused, "{path}");
            assert_eq!(kind(places.list(&url(path)).map(drop)), refused, "{path}");
            assert_eq!(kind(put(path, "2").map(drop)), refused, "{path}");
        }
        assert!(places.open(&at("sea/a")).is_err());
        symlink("kept", at("sea/latest")).unwrap();
        for path in ["sea/kept/b", "sea/latest/b", "sea/latest/new/b"] {
            assert_eq!(kind(put(path, "2").map(drop)), Some(io::ErrorKind::PermissionDenied));
        }
        assert_eq!(fs::read_dir(at("sea/kept")).unwrap().count(), 1);
        assert_eq!(fs::read_dir(at("seal")).unwrap().count(), 1);

        assert!(places.open(&url("sea/near")).unwrap().is_some());
        assert!(places.open(&url("sea/none")).unwrap().is_none());
        assert!(put("sea/new/b", "2").unwrap() && put("sea/new/b", "2").unwrap());
        assert!(!put("sea/new/b", "3").unwrap());
        assert_eq!(fs::read(at("sea/new/b")).unwrap(), b"2");
        assert_eq!(fs::read_dir(at("sea/new")).unwrap().count(), 1);
    }
}
