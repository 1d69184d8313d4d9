//! Refusing the plans that Halocline's own earlier clients build wrongly.

use axum::http::{HeaderMap, header};
use halocline_core::{Result, Step, ensure};

use crate::model::Submit;

/// Whether a job comes from a client before 0.3.0, which does not name its release. Unlike curl and
/// the usual libraries, those send no `User-Agent`.
fn is_outdated(headers: &HeaderMap, request_id: &str) -> bool {
    let is_drawn = request_id.len() == 32 && request_id.bytes().all(|it| it.is_ascii_hexdigit());
    let is_first_python = is_drawn && !headers.contains_key(header::CONTENT_TYPE);
    let is_rust = headers.get(header::ACCEPT).is_some_and(|kinds| kinds == "*/*");
    !headers.contains_key(header::USER_AGENT) && (is_first_python || is_rust)
}

/// Earlier clients build `weighted`, `var`, `std` and `integrate` from a product and a total, in
/// ways that can wrap, lose precision or skip decoding.
pub fn check_plan(headers: &HeaderMap, Submit { request_id, steps, .. }: &Submit) -> Result<()> {
    let is_product = |step: &Step| matches!(step, Step::Multiply(_) | Step::Power(_));
    let is_total = |step: &Step| {
        matches!(step, Step::Sum(_) | Step::Mean(_) | Step::Cumsum { .. } | Step::Rolling(_))
    };
    ensure!(
        !is_outdated(headers, request_id)
            || !steps.iter().skip_while(|step| !is_product(step)).any(is_total),
        Invalid,
        "Halocline's clients before 0.3.0 can get weighted means, variances and integrals wrong; \
         upgrade the package, or if this is another program, send a User-Agent header"
    );
    Ok(())
}
