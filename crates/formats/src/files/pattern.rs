//! Patterns such as `oisst/*/*.nc`.

use std::{
    cell::LazyCell,
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
};

use glob::{MatchOptions, Pattern};
use halocline_core::{Error, Result, ensure, error, limits};
use serde::{Deserialize, Serialize};

use super::{Entry, Files, Kind, about_file, check_path, fault, lost};

/// As in a shell, `*` passes over hidden files, such as a download that has not finished.
const OPTIONS: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};

/// Whether a path has a wildcard.
pub fn is_pattern(path: &Path) -> bool {
    path.to_str().is_some_and(|text| text.contains(['*', '?', '[']))
}

/// What one machine finds of some paths or patterns.
#[derive(Default, Serialize, Deserialize)]
pub struct Listing {
    /// The files.
    pub paths: Vec<PathBuf>,
    /// The links and folders that it could not enter, which may hide more, and why.
    blocked: Vec<(String, Error)>,
}

impl Listing {
    /// Looks for the files that some paths or patterns name.
    pub fn of(files: &dyn Files, sources: &[PathBuf]) -> Result<Self> {
        let (mut listing, most) = (Self::default(), limits::IMPORT_FILES);
        for source in sources {
            listing.paths.extend(expand(files, source, &mut listing.blocked)?);
            ensure!(listing.paths.len() <= most, Invalid, "one import reads at most {most} files");
        }
        Ok(listing)
    }

    /// Every file that any machine has found. A place that one could not enter is refused, unless
    /// another has found files in it.
    pub fn merge(listings: &[Self]) -> Result<Vec<PathBuf>> {
        let mut all = Vec::new();
        for (index, Self { paths, blocked }) in listings.iter().enumerate() {
            let others = listings[..index].iter().chain(&listings[index + 1..]);
            let found = LazyCell::new(|| BTreeSet::from_iter(others.flat_map(|it| &it.paths)));
            for (place, cause) in blocked {
                let place = PathBuf::from(place);
                if !found
                    .range::<PathBuf, _>(&place..)
                    .next()
                    .is_some_and(|it| it.starts_with(&place))
                {
                    return Err(cause.clone());
                }
            }
            let known: HashSet<_> = all.iter().collect();
            let new: Vec<_> = paths.iter().filter(|path| !known.contains(path)).cloned().collect();
            all.extend(new);
        }
        Ok(all)
    }
}

/// The paths that a pattern matches, sorted. A path that exists is never taken for a pattern.
fn expand(
    files: &dyn Files,
    pattern: &Path,
    blocked: &mut Vec<(String, Error)>,
) -> Result<Vec<PathBuf>> {
    check_path(pattern).map_err(|cause| fault(&cause))?;
    let exists = || {
        files.open(pattern).is_ok_and(|file| file.is_some())
            || files.list(pattern).is_ok_and(|entries| !entries.is_empty())
    };
    if !is_pattern(pattern) || exists() {
        return Ok(vec![pattern.to_owned()]);
    }
    let shown = pattern.display();
    let base = pattern.ancestors().find(|path| !is_pattern(path)).unwrap_or(Path::new(""));
    let parts = pattern.strip_prefix(base).expect("it is an ancestor").iter();
    let parts = parts.map(|part| Pattern::new(&part.to_string_lossy()));
    let parts = parts.collect::<Result<Vec<_>, _>>();
    let parts =
        parts.map_err(|cause| error!(Invalid, "{shown} is not a pattern: {}", cause.msg))?;

    let (mut found, mut unseen, mut listed) = (Vec::new(), vec![(base.to_owned(), &parts[..])], 0);
    while let Some((folder, parts)) = unseen.pop() {
        let Some((part, rest)) = parts.split_first() else { continue };
        let unlisted = |cause| about_file(&folder)(fault(&cause));
        let entries = files.list(&folder).unwrap_or_else(|cause| {
            blocked.push((folder.display().to_string(), unlisted(cause)));
            Vec::new()
        });
        let is_deep = part.as_str() == "**";
        unseen.extend((is_deep && !entries.is_empty()).then(|| (folder.clone(), rest)));
        let rest = if is_deep { parts } else { rest };
        for Entry { name, kind } in entries {
            let (path, name) = (folder.join(&name), name.to_string_lossy());
            let is_match =
                if is_deep { !name.starts_with('.') } else { part.matches_with(&name, OPTIONS) };
            match kind {
                Kind::OddKey => {
                    let keys = files.odd_keys(&folder, &name).map_err(unlisted)?;
                    check_unmatched(&folder, &keys, parts)?;
                }
                _ if !is_match => {}
                _ if rest.is_empty() => found.push(path),
                Kind::Lost => {
                    let advice = "mend it, or give patterns that leave it out";
                    let cause = lost(&path);
                    let refusal = error!(Invalid, "{cause}, so {shown} may miss files; {advice}");
                    blocked.push((path.display().to_string(), refusal));
                }
                Kind::Folder => unseen.push((path, rest)),
                Kind::File => {}
            }
        }
        let most = limits::IMPORT_FILES;
        listed += 1;
        ensure!(
            found.len() + blocked.len() + listed <= most,
            Invalid,
            "{shown} reaches over {most} files"
        );
    }
    ensure!(!found.is_empty() || !blocked.is_empty(), Invalid, "no file matches {shown}");
    found.sort();
    Ok(found)
}

/// Refuses the rest of a pattern if it matches one of a folder's odd keys, once that is made a path.
fn check_unmatched(folder: &Path, keys: &[String], parts: &[Pattern]) -> Result<()> {
    let pattern = Pattern::new(&Vec::from_iter(parts.iter().map(Pattern::as_str)).join("/"));
    for key in keys {
        let path = Vec::from_iter(key.split('/').filter(|it| !["", ".", ".."].contains(it)));
        ensure!(
            pattern.as_ref().is_ok_and(|it| !it.matches_with(&path.join("/"), OPTIONS)),
            Invalid,
            "the pattern matches {:?}, but a key with `//`, `./` or a control character cannot be \
             read; rename that object, or give patterns that leave it out",
            format!("{}/{key}", folder.display())
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;
    use crate::files::LocalFiles;

    #[test]
    fn a_dead_link_is_excused_only_by_a_machine_that_can_follow_it() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().join(path);
        let look = || Listing::of(&LocalFiles, &[at("sea/*/a.nc")]).unwrap();
        for folder in ["sea/jan", "unmounted"] {
            fs::create_dir_all(at(folder)).unwrap();
            fs::write(at(folder).join("a.nc"), "").unwrap();
        }
        let unaware = look();
        symlink(at("disk"), at("sea/feb")).unwrap();
        let blocked = look();
        fs::rename(at("unmounted"), at("disk")).unwrap();
        let all = [unaware, blocked, look()];
        assert!(Listing::merge(&all[..2]).unwrap_err().message.contains("feb is a link"));
        assert_eq!(Listing::merge(&all).unwrap(), [at("sea/jan/a.nc"), at("sea/feb/a.nc")]);
    }
}
