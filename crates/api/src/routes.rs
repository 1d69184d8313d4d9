//! The table of routes. The router and the OpenAPI description are both built from it.

mod access;
mod arrays;
mod backups;
mod browsers;
mod cluster;
pub mod contents;
mod datasets;
mod dates;
mod edit;
mod files;
mod hardware;
mod inspect;
mod jobs;
mod lists;
pub mod metrics;
mod nodes;
mod pages;
mod parts;
mod pictures;
mod plans;
mod recovery;
mod space;
mod submit;
mod uploads;
mod usage;
pub mod witness;
pub mod zarr;

use axum::{
    Extension, Router,
    http::{Method, StatusCode, Uri},
    middleware,
};
use halocline_core::error;
use utoipa::{
    OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    Api,
    failure::{self, Failure},
    gate, model, monitor, unread,
};

#[derive(OpenApi)]
#[openapi(info(title = "Halocline"), components(schemas(model::Failure)), security(("token" = [])))]
struct Description;

/// Every route, with a token required wherever it is not expressly waived.
pub fn router(api: Api) -> Router {
    let public = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(cluster::ca))
        .routes(routes!(cluster::health))
        .routes(routes!(cluster::openapi))
        .routes(routes!(browsers::sign_in))
        .routes(routes!(zarr::item));
    let private = OpenApiRouter::new()
        .routes(routes!(cluster::status))
        .routes(routes!(access::create_token, access::tokens, access::revoke_tokens))
        .routes(routes!(access::urls, access::revoke_urls))
        .routes(routes!(browsers::authority))
        .routes(routes!(browsers::create_session))
        .routes(routes!(hardware::node_usage))
        .routes(routes!(hardware::evict))
        .routes(routes!(hardware::test_disks))
        .routes(routes!(hardware::test_network))
        .routes(routes!(nodes::drain, nodes::undo_drain))
        .routes(routes!(nodes::remove_node))
        .routes(routes!(nodes::can_stop))
        .routes(routes!(nodes::reserve, nodes::release))
        .routes(routes!(recovery::recover))
        .routes(routes!(recovery::restored))
        .routes(routes!(recovery::seal))
        .routes(routes!(recovery::resume))
        .routes(routes!(lists::contacts))
        .routes(routes!(lists::arrays))
        .routes(routes!(arrays::info, arrays::remove))
        .routes(routes!(lists::versions))
        .routes(routes!(arrays::labels))
        .routes(routes!(arrays::cells))
        .routes(routes!(arrays::tiles))
        .routes(routes!(parts::parts))
        .routes(routes!(pictures::map))
        .routes(routes!(pictures::map_png))
        .routes(routes!(pictures::history))
        .routes(routes!(metrics::metrics))
        .routes(routes!(arrays::verify))
        .routes(routes!(access::url))
        .routes(routes!(usage::usage))
        .routes(routes!(usage::usage_by_array))
        .routes(routes!(usage::array_usage))
        .routes(routes!(space::restore))
        .routes(routes!(space::prune))
        .routes(routes!(space::set_ttl))
        .routes(routes!(space::set_owner))
        .routes(routes!(space::set_quota))
        .routes(routes!(space::set_policy))
        .routes(routes!(plans::plan))
        .routes(routes!(submit::submit))
        .routes(routes!(submit::generate))
        .routes(routes!(submit::resubmit))
        .routes(routes!(jobs::list_jobs))
        .routes(routes!(jobs::job))
        .routes(routes!(inspect::bricks))
        .routes(routes!(inspect::explain))
        .routes(routes!(jobs::cancel))
        .routes(routes!(contents::contents))
        .routes(routes!(contents::check_contents))
        .routes(routes!(contents::state_of_files))
        .routes(routes!(datasets::open_dataset, datasets::publish))
        .routes(routes!(datasets::end_batch))
        .routes(routes!(files::import))
        .routes(routes!(files::export))
        .routes(routes!(backups::back_up))
        .routes(routes!(backups::restore_backup))
        .routes(routes!(uploads::create_upload))
        .routes(routes!(uploads::put_part))
        .routes(routes!(uploads::finish_upload))
        .route_layer(middleware::from_fn_with_state(api.clone(), unread::refuse))
        .route_layer(middleware::from_fn(monitor::name_user))
        .route_layer(middleware::from_fn_with_state(api.clone(), gate::admit));
    let (router, description) = public.merge(private).split_for_parts();
    router
        .merge(pages::router())
        .fallback(no_route)
        .method_not_allowed_fallback(wrong_method)
        .layer(Extension(unread::Inputs::of(&description)))
        .layer(Extension(complete(description)))
        .layer(middleware::from_fn_with_state(api.clone(), nodes::refuse_if_stalled))
        .layer(middleware::from_fn(failure::contain))
        .layer(middleware::from_fn_with_state(api.clone(), monitor::record))
        .with_state(api)
}

/// Adds what all routes share: the token, and the shape of a failure.
fn complete(mut description: openapi::OpenApi) -> cluster::OpenApiJson {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    let failure = ResponseBuilder::new()
        .description("A failure")
        .content("application/json", Content::new(Some(Ref::from_schema_name("Failure"))))
        .build();
    for path in description.paths.paths.values_mut() {
        let operations = [&mut path.get, &mut path.post, &mut path.put, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    let json = description.to_json().expect("plain data always serialises");
    // The router marks a parameter that may hold slashes, which OpenAPI cannot.
    cluster::OpenApiJson(json.replace("{*", "{").into())
}

async fn no_route(uri: Uri) -> Failure {
    error!(NotFound, "no route {}; /v1/openapi.json lists them", uri.path()).into()
}

async fn wrong_method(method: Method, uri: Uri) -> (StatusCode, Failure) {
    let error = error!(Invalid, "{} does not take {method}", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, error.into())
}
