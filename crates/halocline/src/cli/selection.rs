//! `--isel` and `--sel`.

use clap::{Arg, ArgAction, ArgMatches};
use halocline_core::{IndexRange, Label, LabelRange, Step};

/// The selections of a command, in the order written.
pub struct Selection(pub Vec<Step>);

// Written out, because the derived form would lose the order between the two flags.
impl clap::Args for Selection {
    fn augment_args(command: clap::Command) -> clap::Command {
        let flag = |name| {
            let flag = Arg::new(name).long(name).value_name("DIM=START:STOP,...");
            flag.action(ArgAction::Append).value_delimiter(',')
        };
        let by_index = "Select first, by index: STOP is left out, and negatives count from the end";
        let by_label = "Select first, by coordinate: both ends are included";
        command.args([
            flag("isel").value_parser(isel).help(by_index),
            flag("sel").value_parser(sel).help(by_label),
        ])
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Selection {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let placed = |flag| {
            let places = matches.indices_of(flag).into_iter().flatten();
            places.zip(matches.get_many::<Step>(flag).into_iter().flatten())
        };
        let mut steps: Vec<_> = placed("isel").chain(placed("sel")).collect();
        steps.sort_by_key(|&(place, _)| place);
        Ok(Self(steps.into_iter().map(|(_, step)| step.clone()).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|selection| *self = selection)
    }
}

const STRIDE: &str =
    "a stride is not supported, because a selection keeps its chunk grid; give START:STOP";

fn isel(text: &str) -> Result<Step, String> {
    let (dim, range) = text.split_once('=').ok_or("give DIM=START:STOP, as in time=5:50")?;
    let index = |text: &str| match text.trim() {
        "" => Ok(None),
        text => text
            .parse()
            .map(Some)
            .map_err(|_| format!("{text:?} is not an index; for labels, use --sel")),
    };
    let range = match range.split(':').collect::<Vec<_>>()[..] {
        [only] => {
            let start: i64 = index(only)?.ok_or("give an index, or START:STOP")?;
            IndexRange { start: Some(start), stop: start.checked_add(1).filter(|&stop| stop != 0) }
        }
        [start, stop] | [start, stop, "" | "1"] => {
            IndexRange { start: index(start)?, stop: index(stop)? }
        }
        _ => return Err(STRIDE.into()),
    };
    Ok(Step::Isel { ranges: [(dim.trim().into(), range)].into() })
}

fn sel(text: &str) -> Result<Step, &'static str> {
    let (dim, range) = text.split_once('=').ok_or("give DIM=START:STOP, as in lat=-30:30")?;
    let label = |text: &str| (!text.is_empty()).then(|| Label::Text(text.into()));
    let range = match &labels(range)[..] {
        [only] if only.is_empty() => return Err("give a label, or START:STOP"),
        [only] => LabelRange { start: label(only), stop: label(only) },
        [start, stop] => LabelRange { start: label(start), stop: label(stop) },
        _ => return Err(STRIDE),
    };
    Ok(Step::Sel { ranges: [(dim.trim().into(), range)].into() })
}

/// Splits at each colon that is not inside a time of day.
fn labels(range: &str) -> Vec<String> {
    let has_hour = |label: &str| {
        let date = label.split_once(['T', ' ']).map_or("", |(date, _)| date);
        date.contains('-') && date.ends_with(|c: char| c.is_ascii_digit())
    };
    // Minutes and seconds have two digits. The year that starts the next label has four.
    let is_sixtieths = |piece: &str| piece.bytes().take_while(u8::is_ascii_digit).count() == 2;
    let mut labels: Vec<String> = Vec::new();
    for piece in range.split(':').map(str::trim) {
        match labels.last_mut() {
            Some(label) if has_hour(label) && is_sixtieths(piece) => label.extend([":", piece]),
            _ => labels.push(piece.into()),
        }
    }
    labels
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    #[test]
    fn colons_inside_times_do_not_split_a_range() {
        for ends in [
            ["2007-01-01T06:30:15.5", "2009-12-31 18:00"],
            ["2007-01-01T06", "2009"],
            ["2007-01-01T06:00+01:00", ""],
            ["", "2009-12-31T18:00:00Z"],
            ["-30.5", "30"],
            ["Station 1", "12"],
        ] {
            assert_eq!(labels(&ends.join(":")), ends);
        }
    }

    #[test]
    fn indices_read_as_python_slices() {
        for (text, start, stop) in [
            ("t=-5:", Some(-5), None),
            ("t=:-1", None, Some(-1)),
            ("t=3", Some(3), Some(4)),
            ("t=-1", Some(-1), None),
        ] {
            let ranges = [("t".into(), IndexRange { start, stop })].into();
            assert_eq!(isel(text), Ok(Step::Isel { ranges }));
        }
        assert_eq!(isel("t=0:10:2"), Err(STRIDE.into()));
        assert_eq!(sel("t=2007-01-01T06:00:2009:2"), Err(STRIDE));
    }

    #[test]
    fn selections_keep_the_order_written() {
        let typed = ["op", "--isel", "t=1:,y=2:", "--sel", "t=3:", "--isel", "t=4:"];
        let matches = Selection::augment_args(clap::Command::new("op")).get_matches_from(typed);
        let expected = [isel("t=1:").ok(), isel("y=2:").ok(), sel("t=3:").ok(), isel("t=4:").ok()];
        assert_eq!(Selection::from_arg_matches(&matches).unwrap().0, expected.map(Option::unwrap));
    }
}
