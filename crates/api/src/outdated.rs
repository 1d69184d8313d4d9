//! Refusing the plans that Halocline's own earlier clients build wrongly.

use axum::http::{HeaderMap, header};
use halocline_core::{Result, Step, ensure};

/// Clients before 0.3.0 build `weighted`, `var`, `std` and `integrate` from a product and a total,
/// in ways that can wrap, lose precision or skip decoding. They do not name their release. They are
/// known by accepting anything and having no `User-Agent`, unlike curl and the usual libraries.
pub fn check_plan(headers: &HeaderMap, steps: &[Step]) -> Result<()> {
    let is_outdated = !headers.contains_key(header::USER_AGENT)
        && headers.get(header::ACCEPT).is_some_and(|kinds| kinds == "*/*");
    let is_product = |step: &Step| matches!(step, Step::Multiply(_) | Step::Power(_));
    let is_total = |step: &Step| {
        matches!(step, Step::Sum(_) | Step::Mean(_) | Step::Cumsum { .. } | Step::Rolling(_))
    };
    ensure!(
        !is_outdated || !steps.iter().skip_while(|step| !is_product(step)).any(is_total),
        Invalid,
        "Halocline's clients before 0.3.0 can get weighted means, variances and integrals wrong; \
         upgrade the package, or if this is another program, send a User-Agent header"
    );
    Ok(())
}
