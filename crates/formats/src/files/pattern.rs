//! Patterns such as `oisst/*/*.nc`.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use glob::{MatchOptions, Pattern, PatternError};
use halocline_core::{Error, ErrorKind, Result, ensure, error, limits};
use regex::{Captures, Regex};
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
#[derive(Serialize, Deserialize)]
pub struct Listing(Vec<Found>);

/// What one machine finds of one path or pattern.
#[derive(Serialize, Deserialize)]
struct Found {
    source: PathBuf,
    paths: BTreeSet<PathBuf>,
    /// The links and folders that it could not enter, which may hide more, and why.
    blocked: Vec<(String, Error)>,
}

impl Listing {
    /// Looks for the files that some paths or patterns name.
    pub fn of(files: &dyn Files, sources: &[PathBuf]) -> Result<Self> {
        let (mut all, mut count) = (Vec::new(), 0);
        for source in sources {
            let mut blocked = Vec::new();
            let paths = expand(files, source, &mut blocked)?;
            count += paths.len();
            check_count(count)?;
            all.push(Found { source: source.clone(), paths, blocked });
        }
        Ok(Self(all))
    }

    /// The files that it has found.
    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.iter().flat_map(|found| &found.paths)
    }

    /// Every file that any machine has found of the same sources: in the order of those, and for
    /// each pattern by name.
    pub fn merge(listings: &[Self]) -> Result<Vec<PathBuf>> {
        let mut all = Vec::new();
        for source in 0..listings.first().map_or(0, |it| it.0.len()) {
            let finds = Vec::from_iter(listings.iter().map(|it| &it.0[source]));
            all.extend(Found::merge(&finds)?.into_iter().cloned());
            check_count(all.len())?;
        }
        Ok(all)
    }
}

impl Found {
    /// What several machines have found of one source. A place that one could not enter is refused,
    /// unless another that could has found files in it.
    fn merge<'a>(finds: &[&'a Self]) -> Result<BTreeSet<&'a PathBuf>> {
        let (source, all) = (&finds[0].source, finds.iter().flat_map(|it| &it.paths));
        if finds.iter().any(|it| it.paths.contains(source)) {
            return Ok([source].into());
        }
        for (place, cause) in finds.iter().flat_map(|it| &it.blocked) {
            if !finds.iter().any(|it| it.has_files_in(place.into())) {
                return Err(cause.clone());
            }
        }
        let all = BTreeSet::from_iter(all);
        ensure!(!all.is_empty(), Invalid, "no file matches {}", source.display());
        Ok(all)
    }

    fn has_files_in(&self, place: PathBuf) -> bool {
        self.paths.range::<PathBuf, _>(&place..).next().is_some_and(|it| it.starts_with(&place))
    }
}

fn check_count(files: usize) -> Result<()> {
    let most = limits::IMPORT_FILES;
    ensure!(files <= most, Invalid, "one import reads at most {most} files");
    Ok(())
}

/// Whether a file or a folder has this very name. Storage may refuse a name that is not there, so
/// only an outage leaves that unknown.
fn exists(files: &dyn Files, path: &Path) -> Result<bool> {
    let unless_refused = |answer: io::Result<bool>| match answer.map_err(|cause| fault(&cause)) {
        Err(cause) if cause.kind != ErrorKind::Unavailable => Ok(false),
        answer => answer.map_err(about_file(path)),
    };
    Ok(unless_refused(files.open(path).map(|file| file.is_some()))?
        || unless_refused(files.list(path).map(|entries| !entries.is_empty()))?)
}

/// One name of a pattern. Shells negate a class with `^` as well as with `!`, which is all that the
/// library knows.
fn parse(part: &str) -> Result<Pattern, PatternError> {
    static CLASS: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\[([!^]?)(.[^\]]*\])").expect("the pattern is valid"));
    let respelt = |it: &Captures| format!("[{}{}", it[1].replace('^', "!"), &it[2]);
    Pattern::new(&CLASS.replace_all(part, respelt))
}

/// The paths that a pattern matches. A path that exists is never taken for a pattern.
fn expand(
    files: &dyn Files,
    pattern: &Path,
    blocked: &mut Vec<(String, Error)>,
) -> Result<BTreeSet<PathBuf>> {
    check_path(pattern).map_err(|cause| fault(&cause))?;
    let shown = pattern.display();
    let base = pattern.ancestors().find(|path| !is_pattern(path)).unwrap_or(Path::new(""));
    match if is_pattern(pattern) { exists(files, pattern) } else { Ok(true) } {
        Ok(true) => return Ok([pattern.to_owned()].into()),
        Ok(false) => {}
        Err(cause) => {
            blocked.push((base.display().to_string(), cause));
            return Ok(BTreeSet::new());
        }
    }
    let parts = pattern.strip_prefix(base).expect("it is an ancestor").iter();
    let parts = parts.map(|part| parse(&part.to_string_lossy()));
    let parts = parts.collect::<Result<Vec<_>, _>>();
    let parts =
        parts.map_err(|cause| error!(Invalid, "{shown} is not a pattern: {}", cause.msg))?;

    let (mut found, mut unseen, mut listed) =
        (BTreeSet::new(), vec![(base.to_owned(), &parts[..])], 0);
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
                _ if rest.is_empty() => drop(found.insert(path)),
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
        assert_eq!(Listing::merge(&all).unwrap(), [at("sea/feb/a.nc"), at("sea/jan/a.nc")]);
    }

    #[test]
    fn files_are_in_the_order_of_their_patterns_and_names_whoever_found_them() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().join(path);
        let look_after_adding = |names: &[&str]| {
            names.iter().for_each(|name| fs::write(at(name), "").unwrap());
            Listing::of(&LocalFiles, &["z*", "m*", "a*"].map(at)).unwrap()
        };
        let all = [look_after_adding(&["z2", "a2"]), look_after_adding(&["z1", "m1", "a1"])];
        assert_eq!(Listing::merge(&all).unwrap(), ["z1", "z2", "m1", "a1", "a2"].map(at));
        assert!(Listing::merge(&all[..1]).unwrap_err().message.contains("no file matches"));
    }

    #[test]
    fn a_caret_negates_a_class_only_at_its_start() {
        let matches = |pattern| ["1", "2", "^", "["].map(|it| parse(pattern).unwrap().matches(it));
        assert_eq!(matches("[^1]"), [false, true, true, true]);
        assert_eq!(matches("[1^]"), [true, false, true, false]);
        assert_eq!(matches("[[^]"), [false, false, true, true]);
        assert_eq!(matches("[!^]"), [true, true, false, true]);
    }
}
