//! Grid mappings, which say where on the Earth an `x` and a `y` lie.

use std::collections::BTreeMap;

use halocline_core::{Attrs, Digest, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::text;

/// CF's parameters start with these. Other attributes may give the extent of one file.
const PARAMETERS: [&str; 18] = [
    "azimuth_of_",
    "earth_radius",
    "false_",
    "fixed_angle_axis",
    "grid_north_pole_",
    "grid_south_pole_",
    "inverse_flattening",
    "latitude_of_",
    "longitude_of_",
    "north_pole_grid_",
    "perspective_point_height",
    "rectified_grid_angle",
    "scale_factor_at_",
    "semi_",
    "standard_parallel",
    "straight_vertical_",
    "sweep_angle_axis",
    "utm_zone",
];

/// Attributes that hold a whole definition. Each library words one in its own way.
const DEFINITIONS: [&str; 6] =
    ["crs_wkt", "spatial_ref", "epsg_code", "proj4", "proj4_string", "proj4text"];

/// The grid mappings of a variable, by their `grid_mapping_name`, which may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mappings(BTreeMap<String, Mapping>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mapping {
    /// Each as its words or numbers, between spaces.
    parameters: BTreeMap<String, String>,
    /// The hashes of its [`DEFINITIONS`].
    definitions: BTreeMap<String, String>,
}

impl Mappings {
    /// Those among some variables, given their attributes.
    pub fn of<'a>(variables: impl IntoIterator<Item = &'a Attrs>) -> Self {
        let mapping = |attrs: &Attrs| {
            let kind = text(attrs, "grid_mapping_name").unwrap_or_default().trim().to_lowercase();
            let is_parameter = |name: &str| PARAMETERS.iter().any(|it| name.starts_with(it));
            let parameters = attrs.iter().filter(|(name, _)| is_parameter(name));
            let parameters = parameters.map(|(name, value)| (name.clone(), words(value))).collect();
            let parameters = completed(parameters);
            let hash = |name: &str| {
                Some(Digest::of_value(&words(attrs.get(name)?).replace("epsg:", "")).to_string())
            };
            let definitions = DEFINITIONS.iter().filter_map(|&it| Some((it.into(), hash(it)?)));
            let mapping = Mapping { parameters, definitions: definitions.collect() };
            (!kind.is_empty() || !mapping.definitions.is_empty()).then_some((kind, mapping))
        };
        Self(variables.into_iter().filter_map(mapping).collect())
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Refuses to put cells elsewhere than `due` does. The message reads on from "its".
    pub fn check(&self, due: &Self) -> Result<()> {
        let mut is_comparable = self.is_empty() || due.is_empty();
        for (kind, own) in &self.0 {
            for (_, due) in
                due.0.iter().filter(|it| it.0 == kind || it.0.is_empty() || kind.is_empty())
            {
                own.check(due)?;
                is_comparable = true;
            }
        }
        let [own, due] = [self, due].map(|it| Vec::from_iter(it.0.keys().cloned()).join(" and "));
        ensure!(is_comparable, Invalid, "grid mapping is {own}, not {due}");
        Ok(())
    }
}

impl Mapping {
    fn check(&self, due: &Self) -> Result<()> {
        let mut is_compared = false;
        for (name, own, due) in shared(&self.parameters, &due.parameters) {
            ensure!(agree(name, own, due), Invalid, "grid mapping has {name} = {own}, not {due}");
            is_compared = true;
        }
        for (name, own, due) in shared(&self.definitions, &due.definitions) {
            ensure!(
                own == due || is_compared && name != "epsg_code",
                Invalid,
                "grid mapping has another {name}"
            );
        }
        Ok(())
    }
}

/// Parameters with those that they imply. Only one that places the projection implies any.
fn completed(mut parameters: BTreeMap<String, String>) -> BTreeMap<String, String> {
    if let Some(longitude) = parameters.remove("straight_vertical_longitude_from_pole") {
        parameters.insert("longitude_of_projection_origin".into(), longitude);
    }
    if parameters.keys().any(|it| it.ends_with("_origin") || it.ends_with("central_meridian")) {
        for name in ["false_easting", "false_northing"] {
            parameters.entry(name.into()).or_insert("0".into());
        }
    }
    parameters
}

fn shared<'a>(
    own: &'a BTreeMap<String, String>,
    due: &'a BTreeMap<String, String>,
) -> impl Iterator<Item = (&'a String, &'a String, &'a String)> {
    own.iter().filter_map(|(name, own)| Some((name, own, due.get(name)?)))
}

/// An attribute as lower-case words between spaces.
pub fn words(value: &Value) -> String {
    match value {
        Value::Array(all) => Vec::from_iter(all.iter().map(words)).join(" "),
        Value::String(text) => text.trim().to_lowercase(),
        number => number.to_string(),
    }
}

/// Whether two values of a parameter are the same, though one may have only six digits, or lie a full turn further.
fn agree(name: &str, own: &str, due: &str) -> bool {
    let is_same = |(own, due): (&str, &str)| match (own.parse::<f64>(), due.parse::<f64>()) {
        (Ok(a), Ok(b)) if own != due => {
            let turns = if name.contains("longitude") { ((a - b) / 360.0).round() } else { 0.0 };
            (a - b - 360.0 * turns).abs() <= 1e-6 * a.abs().max(b.abs())
        }
        _ => own == due,
    };
    // A cone that touches the Earth has one standard parallel, or the same one twice.
    let [own, due] = [own, due].map(|it| {
        let mut all = Vec::from_iter(it.split([' ', ',']).filter(|word| !word.is_empty()));
        all.dedup();
        all
    });
    own.len() == due.len() && own.into_iter().zip(due).all(is_same)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn one_shared_parameter_hides_no_other_difference() {
        let agree = |a: Value, b: Value| {
            let [own, due] = [a, b].map(|mut it| {
                it["grid_mapping_name"] = "polar_stereographic".into();
                it["latitude_of_projection_origin"] = 90.into();
                Mappings::of(it.as_object())
            });
            own.check(&due).is_ok()
        };
        assert!(agree(json!({"epsg_code": "EPSG:3413"}), json!({"epsg_code": 3413})));
        assert!(!agree(json!({"epsg_code": 3413}), json!({"epsg_code": 3995})));
        assert!(!agree(json!({}), json!({"false_northing": 2e6})));
        let turned = json!({"straight_vertical_longitude_from_pole": -45});
        assert!(!agree(turned, json!({"longitude_of_projection_origin": 0})));
    }

    #[test]
    fn spellings_of_one_mapping_agree_and_no_others_do() {
        let cone = |meridian: Value, parallels: Value, wkt: &str| {
            json!({"grid_mapping_name": "lambert_conformal_conic", "crs_wkt": wkt,
                "longitude_of_central_meridian": meridian, "standard_parallel": parallels})
        };
        let rows = [
            vec![
                cone(json!(-97.1), json!(38.5), "one wording"),
                cone(json!(262.9_f32), json!([38.5, 38.5]), "another"),
                cone(json!("-97.1"), json!("38.5"), "a third"),
            ],
            vec![cone(json!(-91.1), json!(38.5), "east")],
            vec![cone(json!(-97.1), json!([38.5, 60]), "north")],
            vec![json!({"grid_mapping_name": "mercator", "crs_wkt": "a cylinder"})],
            vec![json!({"crs_wkt": "zone 31"})],
            vec![json!({"crs_wkt": "zone 32"})],
        ];
        let all = || (0..).zip(&rows).flat_map(|(row, all)| all.iter().map(move |it| (row, it)));
        for ((row, a), (other, b)) in all().flat_map(|a| all().map(move |b| (a, b))) {
            let [own, due] = [a, b].map(|it| Mappings::of(it.as_object()));
            assert_eq!(own.check(&due).is_ok(), row == other, "{a} and {b}");
        }
    }
}
