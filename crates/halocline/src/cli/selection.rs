//! `--isel` and `--sel`.

use clap::{
    Arg, ArgAction, ArgMatches,
    builder::{PossibleValuesParser, TypedValueParser},
};
use halocline_core::{IndexRange, Label, LabelRange, Method, Pick, Step};

/// The selections of a command, in the order written.
pub struct Selection(pub Vec<Step>);

// Written out, because the derived form would lose the order between the two flags.
impl clap::Args for Selection {
    fn augment_args(command: clap::Command) -> clap::Command {
        let flag = |name| {
            let flag = Arg::new(name).long(name).value_name("DIM=START:STOP|DIM=ONE,...");
            flag.action(ArgAction::Append).value_delimiter(',')
        };
        let by_index = "Select first, by index: STOP is left out, and negatives count from the end";
        let by_label = "Select first, by coordinate: both ends are included, and one label \
                        drops the dimension";
        let method = Arg::new("method").long("method").value_name("METHOD").requires("sel");
        let methods = PossibleValuesParser::new(["nearest", "pad", "ffill", "backfill", "bfill"])
            .try_map(|name| serde_json::from_value::<Method>(name.into()));
        let tolerance = Arg::new("tolerance").long("tolerance").value_name("DISTANCE");
        command.args([
            flag("isel").value_parser(isel).help(by_index),
            flag("sel").value_parser(sel).help(by_label),
            method.value_parser(methods).help("What one label takes if it has no exact match"),
            tolerance.requires("method").help("How far the method may go, as in 0.5 or 36h"),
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
        let mut steps: Vec<Step> = steps.into_iter().map(|(_, step)| step.clone()).collect();
        // The method is for single labels. With none, it goes to the ranges, which refuse it.
        let is_single = |step: &Step| match step {
            Step::Sel { ranges, .. } => ranges.values().any(|it| matches!(it, Pick::One(_))),
            _ => false,
        };
        let has_single = steps.iter().any(is_single);
        for step in steps.iter_mut().filter(|step| is_single(step) || !has_single) {
            if let Step::Sel { method, tolerance, .. } = step {
                *method = matches.get_one("method").copied();
                *tolerance = matches.get_one("tolerance").cloned().map(Label::Text);
            }
        }
        Ok(Self(steps))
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
        [only] => Pick::One(index(only)?.ok_or("give an index, or START:STOP")?),
        [start, stop] | [start, stop, "" | "1"] => {
            Pick::Range(IndexRange { start: index(start)?, stop: index(stop)? })
        }
        _ => return Err(STRIDE.into()),
    };
    Ok(Step::Isel { ranges: [(dim.trim().into(), range)].into() })
}

fn sel(text: &str) -> Result<Step, &'static str> {
    let (dim, range) = text.split_once('=').ok_or("give DIM=START:STOP, as in lat=-30:30")?;
    let label = |text: &str| (!text.is_empty()).then(|| Label::Text(text.into()));
    let range = match &labels(range)[..] {
        [only] => Pick::One(label(only).ok_or("give a label, or START:STOP")?),
        [start, stop] => Pick::Range(LabelRange { start: label(start), stop: label(stop) }),
        _ => return Err(STRIDE),
    };
    Ok(Step::Sel { ranges: [(dim.trim().into(), range)].into(), method: None, tolerance: None })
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
        let range = |start, stop| Pick::Range(IndexRange { start, stop });
        for (text, pick) in [
            ("t=-5:", range(Some(-5), None)),
            ("t=:-1", range(None, Some(-1))),
            ("t=-1", Pick::One(-1)),
        ] {
            let ranges = [("t".into(), pick)].into();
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
