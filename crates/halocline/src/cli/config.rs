//! `node --config FILE`. The file's keys are the flags' names, and it is parsed as those flags, so
//! each setting is defined once.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use clap::{
    Arg, ArgAction, ArgMatches, Command, builder::Resettable::Reset, error::ErrorKind,
    parser::ValueSource,
};
use toml::{Table, Value};

use crate::output::join;

/// Parses a command line, with a node's file filling in what it leaves out.
pub fn parse(mut grammar: Command, mut words: Vec<OsString>) -> Result<ArgMatches, clap::Error> {
    let typed = grammar.clone().ignore_errors(true).try_get_matches_from(&words).ok();
    let node = typed.as_ref().and_then(|typed| typed.subcommand_matches("node"));
    let Some((node, path)) = node.and_then(|it| Some((it, it.get_one::<PathBuf>("config")?)))
    else {
        return grammar.try_get_matches_from(words);
    };
    let command = grammar.find_subcommand_mut("node").expect("it has just been matched");
    let flags = flags(path, command, node).map_err(|cause| {
        clap::Error::raw(ErrorKind::InvalidValue, format!("{}: {cause:#}\n", path.display()))
    })?;
    words.extend(flags.into_iter().map(OsString::from));
    grammar.try_get_matches_from(words)
}

/// The flags that the file stands for, but for those that were `typed`.
fn flags(path: &Path, node: &Command, typed: &ArgMatches) -> Result<Vec<String>> {
    let table: Table = fs::read_to_string(path)?.parse()?;
    let mut flags = Vec::new();
    for (key, value) in table {
        let mut known = node.get_arguments().filter(|it| it.get_id() != "config");
        let Some(setting) = known.find(|it| it.get_long() == Some(&key)) else {
            bail!("there is no setting {key:?}; the keys are the flags of `halocline node --help`");
        };
        // A path may have a comma in it, so each item of such a list is a flag of its own.
        let is_repeated = matches!(setting.get_action(), ArgAction::Append)
            && setting.get_value_delimiter().is_none();
        let values = match value {
            Value::Array(items) if is_repeated => items,
            value => vec![value],
        };
        for value in values {
            let flag = flag(setting, &key, &value)?;
            if typed.value_source(setting.get_id().as_str()) != Some(ValueSource::CommandLine) {
                flags.push(flag);
            }
        }
    }
    Ok(flags)
}

fn flag(setting: &Arg, key: &str, value: &Value) -> Result<String> {
    let text = text(value).with_context(|| format!("{key} needs a text, a number or a list"))?;
    let flag = format!("--{key}={text}");
    let alone = setting.clone().required(false).group(Reset).requires(Reset);
    if let Err(wrong) = Command::new("").arg(alone).try_get_matches_from(["", &flag]) {
        let cause = std::error::Error::source(&wrong).map(ToString::to_string);
        bail!("{key} cannot be {text:?}: {}", cause.unwrap_or(wrong.kind().to_string()));
    }
    Ok(flag)
}

fn text(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Integer(number) => Some(number.to_string()),
        Value::Float(number) => Some(number.to_string()),
        Value::Boolean(truth) => Some(truth.to_string()),
        Value::Array(items) => Some(join(items.iter().map(text).collect::<Option<Vec<_>>>()?, ",")),
        Value::Datetime(_) | Value::Table(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, FromArgMatches};

    use super::{
        super::{Arguments, Command},
        *,
    };
    use crate::node::Options;

    const EXAMPLE: &str = include_str!("../../../../packaging/node.toml");

    fn options(file: &str, flags: &str) -> Result<Options, String> {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&path, file).unwrap();
        let words = ["halocline", "node", "--config", path.to_str().unwrap()];
        let words = words.into_iter().chain(flags.split_whitespace()).map(Into::into).collect();
        let matches = parse(Arguments::command(), words).map_err(|wrong| wrong.to_string())?;
        let command = Arguments::from_arg_matches(&matches).unwrap().command;
        let Command::Node(node) = command else { unreachable!() };
        Ok(node.options.unwrap())
    }

    #[test]
    fn a_flag_overrides_the_file() {
        let file = format!("{EXAMPLE}\nmemory = '2GiB'\nthreads = 3\nno-compress = true");
        let node = options(&file, "--threads 5 --join z:1").unwrap();
        let settings = &node.settings;
        assert_eq!((settings.memory, settings.threads), (Some(2 << 30), Some(5)));
        assert_eq!((settings.no_compress, node.join), (Some(true), vec!["z:1".to_owned()]));
        let node = options(EXAMPLE, "").unwrap();
        assert_eq!((node.join.len(), node.rack.as_deref()), (3, Some("a")));
    }

    #[test]
    fn a_list_of_folders_is_several_flags() {
        let file = "secrets = 's'\ndir = ['/a,b', '/c']";
        assert_eq!(options(file, "").unwrap().dir, ["/a,b", "/c"].map(PathBuf::from));
        assert_eq!(options(file, "--dir d --dir e").unwrap().dir, ["d", "e"].map(PathBuf::from));
    }

    #[test]
    fn mistakes_are_named() {
        let cases = [
            ("memroy = '2GiB'", "there is no setting \"memroy\""),
            ("config = 'other.toml'", "there is no setting \"config\""),
            ("memory = 'lots'", "memory cannot be \"lots\": give a size"),
            ("join = ['a:1', 'b']", "give HOST:PORT"),
            ("[memory]", "memory needs a text"),
            ("memory = 2GiB", "line 1"),
            ("dir = 'data'", "--secrets"),
        ];
        for (file, cause) in cases {
            let message = options(file, "").unwrap_err();
            assert!(message.contains(cause), "{file}: {message}");
        }
    }
}
