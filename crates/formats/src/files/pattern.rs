//! Patterns such as `oisst/*/*.nc`.

use std::path::{Path, PathBuf};

use glob::{MatchOptions, Pattern};
use halocline_core::{Result, ensure, error, limits};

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

/// The paths that a pattern matches, sorted. A path that exists is never taken for a pattern.
pub fn expand(files: &dyn Files, pattern: &Path) -> Result<Vec<PathBuf>> {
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
        let is_deep = part.as_str() == "**";
        unseen.extend(is_deep.then(|| (folder.clone(), rest)));
        let rest = if is_deep { parts } else { rest };
        for Entry { name, kind } in files.list(&folder).map_err(unlisted)? {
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
                    return Err(error!(Invalid, "{cause}, so {shown} may miss files; {advice}"));
                }
                Kind::Folder => unseen.push((path, rest)),
                Kind::File => {}
            }
        }
        let most = limits::IMPORT_FILES;
        listed += 1;
        ensure!(found.len() + listed <= most, Invalid, "{shown} reaches over {most} files");
    }
    ensure!(!found.is_empty(), Invalid, "no file matches {shown}");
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
