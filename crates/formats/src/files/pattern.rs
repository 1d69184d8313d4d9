//! Patterns such as `oisst/*/*.nc`.

use std::path::{Path, PathBuf};

use glob::{MatchOptions, Pattern};
use halocline_core::{Result, ensure, error, limits};

use super::{Files, about_file, check_path, fault, lost};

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
        let entries = files.list(&folder).map_err(|it| about_file(&folder)(fault(&it)))?;
        let is_deep = part.as_str() == "**";
        unseen.extend(is_deep.then(|| (folder.clone(), rest)));
        for entry in &entries {
            let name = entry.name.to_string_lossy();
            let is_entered = || match is_deep {
                true => !name.starts_with('.'),
                false => !rest.is_empty() && part.matches_with(&name, OPTIONS),
            };
            if entry.is_lost && is_entered() {
                let cause = lost(&folder.join(&entry.name));
                return Err(error!(
                    Invalid,
                    "{cause}, so {shown} may miss files; mend it, or give patterns that leave it out"
                ));
            }
            if is_deep {
                let is_open = entry.is_folder && !name.starts_with('.');
                unseen.extend(is_open.then(|| (folder.join(&entry.name), parts)));
            } else if part.matches_with(&name, OPTIONS) {
                match rest {
                    [] => found.push(folder.join(&entry.name)),
                    _ => unseen.extend(entry.is_folder.then(|| (folder.join(&entry.name), rest))),
                }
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
