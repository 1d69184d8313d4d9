//! What a label is for, as far as its name says.
//!
//! Two steps may share a time if they are of different stations or forecasts, and may not if one is
//! the other issued again. Their values look alike in both cases, so only the names can tell.

use halocline_core::Coord;

use super::{counts_time, is_declared_time, is_time, is_time_name, text};

// Lists of words. One that ends in `*` stands for every word that starts so.
const MAKING: &str = "production processing processed created creation modified updated ingested \
    generated generation received downloaded uploaded published reissu* reprocess* written mtime \
    revis* version* file* url history checksum uuid";
/// These mean the same only in the name of a time. A receiver or a product is a thing.
const EVENTS: &str = "product* prod process* proc creat* modif* updat* ingest* generat* receiv* \
    receipt download* upload* publish* publicat*";
const RUNS: &str =
    "ref reftime reference init* run runtime cycle analysis issue forecast* fcst frt";
const THINGS: &str = "receiver* member* \
    ens ensemble realization realisation number station* stn site* \
    platform* sensor* instrument* satellite* buoy* ship* float* wmo profile* traj* track* orbit* \
    pass swath* tile* region* model* scenario* experiment* variable* band* channel* id name \
    lat latitude lon longitude x y z depth height altitude lev level plev pressure";
const PERIODS: &str = "valid* lead* step period horizon end stop year season month week day doy \
    dayofyear hour minute second";
const RECORDS: &str = "record* rec t day days";

/// What a label along a dimension says of each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// When or how its file was made, which changes if the step is issued again.
    Making,
    /// When the forecast that it belongs to started.
    Run,
    /// Which member, place or period it is.
    Identity,
    /// The name does not say.
    Unknown,
}

impl Purpose {
    /// Judges a coordinate by its name and its `standard_name`.
    pub fn of(coord: &Coord) -> Self {
        let names = [&coord.name, text(&coord.attrs, "standard_name").unwrap_or_default()];
        let has = |list| names.iter().any(|name| has_word(name, list));
        let is_duration = counts_time(coord) && !is_time(&coord.attrs);
        let is_event = has(EVENTS) && (is_time(&coord.attrs) || has("time* date*"));
        if is_declared_time(coord) {
            Self::Identity
        } else if (has(MAKING) || is_event) && names[1] != "forecast_reference_time" {
            Self::Making
        } else if has(RUNS) && !is_duration {
            Self::Run
        } else if has(THINGS) || has(PERIODS) || is_duration {
            Self::Identity
        } else {
            Self::Unknown
        }
    }
}

/// Whether a duration of this name is the time since a forecast's start.
pub fn is_lead_name(name: &str) -> bool {
    has_word(name, "lead* step horizon forecast* fcst")
}

/// Whether a dimension of this name has one step for each time.
pub fn is_record_name(dim: &str) -> bool {
    is_time_name(dim) || has_word(dim, RECORDS)
}

/// Whether a dimension of this name lists things that may well share a time.
pub fn lists_things(dim: &str) -> bool {
    has_word(dim, THINGS) || has_word(dim, "version* revis* product*")
}

fn has_word(name: &str, list: &str) -> bool {
    let mut spaced = String::new();
    for (before, letter) in " ".chars().chain(name.chars()).zip(name.chars()) {
        if before.is_lowercase() && letter.is_uppercase() {
            spaced.push(' ');
        }
        spaced.push(if letter.is_alphabetic() { letter.to_ascii_lowercase() } else { ' ' });
    }
    spaced.split_whitespace().any(|word| {
        let fits = |it: &str| it.strip_suffix('*').map_or(word == it, |it| word.starts_with(it));
        list.split_whitespace().any(fits)
    })
}
