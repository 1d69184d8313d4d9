//! Whether two texts spell the same unit, in the grammar of UDUNITS and the spellings of real files.
//!
//! Nothing is ever converted, so a unit is only reduced to a scale and the powers of base units. A
//! word that is not known is a base unit of its own, which equals only itself.

use std::{collections::BTreeMap, sync::LazyLock};

use encoding_rs::mem::{encode_latin1_lossy, is_str_latin1};
use regex::Regex;

/// Symbols, names, and the definition. Symbols match in their own case, and names in any case and
/// in the plural. A base unit has no definition.
const UNITS: &[(&str, &str, &str)] = &[
    ("m", "meter metre gpm", ""),
    ("g", "gram gramme", ""),
    ("s", "second sec", ""),
    ("K", "kelvin degk", ""),
    ("mol", "mole", ""),
    ("rad", "radian", ""),
    // Zero means something else on these two scales, so neither is a multiple of the kelvin. In
    // the earth sciences a bare C is never a coulomb.
    ("C ℃", "celsius celcius centigrade degc", ""),
    ("F ℉", "fahrenheit degf", ""),
    ("°", "degree deg arcdeg degn dege degt", ""),
    ("", "degw degs", "-1 degree"),
    ("min", "minute", "60 s"),
    ("h", "hour hr", "3600 s"),
    ("d", "day", "86400 s"),
    ("", "week", "7 day"),
    ("", "year yr", ""),
    ("", "month mon", ""),
    ("Hz", "hertz", "s-1"),
    ("N", "newton", "kg m s-2"),
    ("Pa", "pascal", "N m-2"),
    ("", "bar", "1e5 Pa"),
    ("", "mb", "100 Pa"),
    ("", "atm atmosphere", "101325 Pa"),
    ("J", "joule", "N m"),
    ("W", "watt", "J s-1"),
    ("L l", "liter litre", "1e-3 m3"),
    ("t", "tonne", "1000 kg"),
    ("", "micron", "1e-6 m"),
    ("", "knot kt kn", "1852 m h-1"),
    ("NM", "nmi nmile", "1852 m"),
    ("mM", "millimolar", "mmol L-1"),
    ("uM µM μM", "micromolar", "umol L-1"),
    ("nM", "nanomolar", "nmol L-1"),
    ("pM", "picomolar", "pmol L-1"),
    ("", "siemens mho", ""),
    ("Sv", "sverdrup", "1e6 m3 s-1"),
    ("%", "percent percentage", "0.01"),
    ("‰", "permil psu pss ppt ppth", "0.001"),
    ("", "ppm", "1e-6"),
    ("", "ppb", "1e-9"),
    // A share of a gas's volume is also one of its moles.
    ("", "ppmv", "ppm mol mol-1 L L-1"),
    ("", "ppbv", "ppb mol mol-1 L L-1"),
    ("", "dimensionless unitless nondimensional none fraction", "1"),
];

/// Symbols, the name, and the factor.
const PREFIXES: [(&str, &str, f64); 12] = [
    ("p", "pico", 1e-12),
    ("n", "nano", 1e-9),
    ("u µ μ", "micro", 1e-6),
    ("m", "milli", 1e-3),
    ("c", "centi", 1e-2),
    ("d", "deci", 1e-1),
    ("h", "hecto", 1e2),
    ("k K", "kilo", 1e3),
    ("M", "mega", 1e6),
    ("G", "giga", 1e9),
    ("T", "tera", 1e12),
    ("P", "peta", 1e15),
];

/// Longer texts are only compared as they are, which also bounds the depth of brackets.
const LONGEST: usize = 256;

/// Whether a number in the unit `a` means the same in `b`. A mark in `a` cannot stand for a
/// power, since nothing says which.
pub fn same_unit(a: &str, b: &str) -> bool {
    a.trim() == b.trim()
        || spells_out(a, b)
        || spells_out(b, a) && !b.contains(['¹', '²', '³'])
        || parse(a).zip(parse(b)).is_some_and(|(a, b)| a.equals(&b))
}

/// Whether `a` is the unit `b`, and also says what it is a ratio of, or what its marks stand for.
pub fn is_sharper(a: &str, b: &str) -> bool {
    let units = (a != b).then(|| parse(a).zip(parse(b))).flatten();
    spells_out(a, b) || units.is_some_and(|(a, b)| a.equals(&b) && a.powers.len() > b.powers.len())
}

/// Whether `marked` is what releases before 0.5.0 stored for `text` in Latin-1.
fn spells_out(text: &str, marked: &str) -> bool {
    marked.contains(char::REPLACEMENT_CHARACTER)
        && is_str_latin1(text)
        && String::from_utf8_lossy(&encode_latin1_lossy(text)) == marked
}

struct Unit {
    scale: f64,
    /// A base unit that has cancelled stays, with a power of 0.
    powers: BTreeMap<String, i32>,
}

impl Unit {
    fn number(scale: f64) -> Self {
        Self { scale, powers: BTreeMap::new() }
    }

    fn base(name: &str) -> Self {
        Self { scale: 1.0, powers: [(name.to_owned(), 1)].into() }
    }

    fn times(mut self, other: Self, power: i32) -> Self {
        self.scale *= other.scale.powi(power);
        for (name, own) in other.powers {
            let total = self.powers.entry(name).or_default();
            *total = total.saturating_add(own.saturating_mul(power));
        }
        self
    }

    fn equals(&self, other: &Self) -> bool {
        // A ratio of masses is not one of moles, though a bare number may be either.
        let is_ratio_of = |a: &Self, b: &Self| a.powers.keys().all(|it| b.powers.contains_key(it));
        self.dimension().eq(other.dimension())
            && (self.scale / other.scale - 1.0).abs() < 1e-9
            && (is_ratio_of(self, other) || is_ratio_of(other, self))
    }

    fn dimension(&self) -> impl Iterator<Item = (&String, &i32)> {
        self.powers.iter().filter(|(_, power)| **power != 0)
    }
}

fn parse(text: &str) -> Option<Unit> {
    /// Spellings of several words, and the one word that each stands for.
    static PHRASES: LazyLock<[(Regex, &str); 7]> = LazyLock::new(|| {
        [
            (
                r"(?i)(?:\bdeg(?:ree)?s?|[°º])[ _.]*(?:(k)(?:elvin)?|(c)(?:elsius|elcius|entigrade)?|(f)(?:ahrenheit)?|(n)(?:orth)?|(e)(?:ast)?|(w)(?:est)?|(t)(?:rue)?|(s)outh)\b",
                " deg$1$2$3$4$5$6$7$8",
            ),
            (r"(?i)\bpss-?78\b|\bpractical[ _]salinity[ _]units?\b", "psu"),
            (r"\(0 ?- ?1\)", "1"),
            (r"(?i)[ _]per[ _]", "/"),
            (r"\*\*", "^"),
            (r"\b(W|J|N|kg)(m\^?-)", "$1 $2"),
            // Over a length, a capital S is no second.
            (r"\b([dmuµμ]?)S([ ./*]+(?i:c?m|met(?:er|re)s?)\b)", "${1}siemens$2"),
        ]
        .map(|(pattern, word)| (Regex::new(pattern).expect("the pattern is valid"), word))
    });
    if text.len() > LONGEST {
        return None;
    }
    let mut text = text.replace('⁻', "-").replace('¹', "1").replace('²', "2").replace('³', "3");
    for (phrase, word) in PHRASES.iter() {
        text = phrase.replace_all(&text, *word).into_owned();
    }
    let mut rest = text.as_str();
    product(&mut rest).filter(|_| rest.is_empty())
}

/// Reads factors up to a closing bracket or the end. A `/` divides by the next factor alone.
fn product(rest: &mut &str) -> Option<Unit> {
    static FACTOR: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^(?:((?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?|-1)|([\p{L}_%‰°℃℉]+))")
            .expect("the pattern is valid")
    });
    static POWER: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^(?:\^[({]([-+]?[0-9]+)[)}]|\^?([-+]?[0-9]+))").expect("the pattern is valid")
    });
    let (mut unit, whole) = (Unit::number(1.0), rest.len());
    loop {
        let next = rest.trim_start_matches([' ', '.', '*', '·']);
        // A dot that follows no factor is a decimal point.
        let between = &rest[..rest.len() - next.len()];
        let is_point = next.starts_with(|it: char| it.is_ascii_digit())
            && between.ends_with('.')
            && (between.len() > 1 || rest.len() == whole);
        *rest = &rest[between.len() - usize::from(is_point)..];
        if rest.is_empty() || rest.starts_with(')') {
            return Some(unit);
        }
        let mut power = if rest.starts_with('/') { -1 } else { 1 };
        *rest = rest.strip_prefix('/').unwrap_or(rest).trim_start();
        let factor = if let Some(inner) = rest.strip_prefix('(') {
            *rest = inner;
            let factor = product(rest)?;
            *rest = rest.strip_prefix(')')?;
            factor
        } else {
            let found = FACTOR.captures(rest)?;
            *rest = &rest[found[0].len()..];
            match found.get(2) {
                Some(word) => word_unit(word.as_str()),
                None => Unit::number(found[1].parse().ok()?),
            }
        };
        if let Some(found) = POWER.captures(rest) {
            power *= i32::from(found.get(1).or(found.get(2))?.as_str().parse::<i8>().ok()?);
            *rest = &rest[found[0].len()..];
        }
        unit = unit.times(factor, power);
    }
}

fn word_unit(word: &str) -> Unit {
    let with_prefix = |word: &str| {
        PREFIXES.iter().find_map(|&(symbols, name, factor)| {
            let mut prefixes = symbols.split(' ').chain([name]);
            let unit = prefixes.find_map(|prefix| known(word.strip_prefix(prefix)?))?;
            Some(Unit::number(factor).times(unit, 1))
        })
    };
    // Old files are often in capitals, and others have no capitals at all.
    let lower = word.to_lowercase();
    let recased = match &*lower {
        "pa" | "hpa" | "kpa" => lower.replace("pa", "Pa"),
        "w" | "j" | "k" | "c" => lower.to_uppercase(),
        _ => lower.clone(),
    };
    let found = known(word).or_else(|| with_prefix(word));
    // In a word such as `MgC`, the case has been chosen.
    let is_cased =
        word.chars().skip(1).any(char::is_uppercase) && word.contains(char::is_lowercase);
    found
        .or_else(|| known(&recased))
        .or_else(|| with_prefix(&recased))
        .unwrap_or_else(|| Unit::base(if is_cased { word } else { &lower }))
}

fn known(word: &str) -> Option<Unit> {
    let lower = word.to_lowercase();
    let singular = lower.strip_suffix('s').filter(|stem| stem.len() > 1).unwrap_or(&lower);
    let has = |list: &str, word: &str| list.split_whitespace().any(|item| item == word);
    let (_, names, definition) = UNITS.iter().find(|(symbols, names, _)| {
        has(symbols, word) || has(names, &lower) || has(names, singular)
    })?;
    if definition.is_empty() { Some(Unit::base(names)) } else { parse(definition) }
}

#[cfg(test)]
mod tests {
    use super::same_unit;

    /// The spellings in a row are of one unit, and no two rows are.
    const SPELLINGS: &[&[&str]] = &[
        &["K", "kelvin", "Kelvins", "degK", "degrees_K", "degrees Kelvin", "deg k", "°K", "k"],
        &["degC", "Deg C", "C", "°C", "Celsius", "degrees Centigrade", "degree_Celsius", "deg. C"],
        &["degF", "degrees_Fahrenheit", "°F"],
        &["mK", "0.001 K"],
        &["Pa", "pascals", "N m-2", "N/m^2", "kg m-1 s-2", "pa"],
        &["hPa", "mbar", "millibars", "mb", "100 Pa", "hectopascal", "HPA"],
        &["dbar", "decibar"],
        &["mPa"],
        &["MPa"],
        &["m", "meters", "Metre", "M"],
        &["mm", "millimeters", "MM"],
        &[".1 mm", "0.1 mm", "mm .1", "1e-4 m"],
        &["Mm"],
        &["km", "kilometres", "Km", "1000 m"],
        &[
            "m s-1",
            "m/s",
            "meter second-1",
            "m s**-1",
            "m.s^-1",
            "meters per second",
            "M/S",
            "m s⁻¹",
        ],
        &["cm/s", "cm s-1", "centimeter/sec"],
        &["ms-1"],
        &["kg m-2 s-1", "kg/m2/s", "kg m**-2 s**-1", "kg/(m^2 s)", "Kg/m^2/s", "kg m^{-2} s^{-1}"],
        &["kg m-2", "kg/m²"],
        &["mm/day", "mm d-1"],
        &["mm/hr", "mm h-1"],
        &["W m-2", "W/m^2", "watt meter-2", "w/m2", "J m-2 s-1", "Wm-2"],
        &["S m-1", "S/m", "mhos/m", "S meter-1", "S/M", "10 mS/cm"],
        &["s m-1", "s/m"],
        &["mM", "mol m-3"],
        &["nm"],
        &["MgC"],
        &["mgC"],
        &["kg kg-1 s-1"],
        &["mol mol-1 s-1"],
        &["NM", "nmi"],
        &["J m-2"],
        &["1", "1.0", "dimensionless", "(0 - 1)", "fraction"],
        &["%", "percent", "0.01"],
        &["psu", "PSU", "1e-3", "0.001", "PSS-78", "g/kg"],
        &["mmol m-3", "umol/L", "µmol l-1"],
        &["mg m-3", "milligram m-3"],
        &["degrees_north", "degrees", "degree_N", "degrees_east", "°", "degrees North"],
        &["degrees_west", "degree_W"],
        &["radians", "rad"],
        &["DU", "du"],
        &["[odd"],
    ];

    #[test]
    fn a_ratio_agrees_with_a_bare_number_but_not_with_a_ratio_of_something_else() {
        let ratios = ["kg kg-1", "mol/mol", "m3 m-3"];
        for a in ratios {
            for row in SPELLINGS {
                let agrees = |b: &&str| [same_unit(a, b), same_unit(b, a)];
                assert!(row.iter().all(|b| agrees(b) == [row[0] == "1"; 2]), "{a} and {row:?}");
            }
            assert_eq!(ratios.map(|b| same_unit(a, b)), ratios.map(|b| a == b));
        }
        let others = ["umol/mol", "uL/L", "ppm", "mg/kg"];
        assert_eq!(others.map(|it| same_unit("ppmv", it)), [true, true, true, false]);
        assert!(same_unit("g/g", "kg kg-1") && !same_unit("ml/l", "g/kg"));
    }

    #[test]
    fn spellings_of_one_unit_agree_and_no_others_do() {
        let all = || {
            SPELLINGS
                .iter()
                .enumerate()
                .flat_map(|(row, texts)| texts.iter().map(move |text| (row, text)))
        };
        for (row, a) in all() {
            for (other, b) in all() {
                assert_eq!(same_unit(a, b), row == other, "{a} and {b}");
            }
        }
    }
}
