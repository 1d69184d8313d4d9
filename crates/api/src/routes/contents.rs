//! The variables of files that the nodes can read.

use axum::{Extension, Json, extract::State};
use halocline_catalog::User;
use halocline_formats::{Listed, Question, Wanted};

use super::files::check_url;
use crate::{
    Api,
    extract::{LARGE_JSON, Payload},
    failure::Reply,
    model::{Contents, ContentsCheck, ContentsRequest, FileVariable, FilesRequest, FilesState},
};

/// Lists the variables of the first of some files, so that each can be imported.
#[utoipa::path(post, path = "/v1/contents", request_body = ContentsRequest,
    responses((status = OK, body = Contents)))]
pub async fn contents(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Payload(request, room): Payload<ContentsRequest, LARGE_JSON>,
) -> Reply<Json<Contents>> {
    drop(room);
    request.sources.iter().try_for_each(|source| check_url(source))?;
    let found = api.gateway.contents(&api.engine, &user.name, &request.sources, wanted(&request));
    Ok(Json(listed(found.await?)))
}

/// Refuses files that have changed since their variables were listed.
#[utoipa::path(post, path = "/v1/contents/check", request_body = ContentsCheck,
    responses((status = OK, body = Object)))]
pub async fn check_contents(
    State(api): State<Api>,
    Payload(request, room): Payload<ContentsCheck, LARGE_JSON>,
) -> Reply<Json<serde_json::Value>> {
    drop(room);
    let ContentsCheck { files, states, variables } = request;
    files.iter().try_for_each(|file| check_url(&file.to_string_lossy()))?;
    api.gateway.check_states(files, variables, states).await?;
    Ok(Json(serde_json::json!({})))
}

/// Gives a hash of the state of some files, by which a client can tell that they have changed.
#[utoipa::path(post, path = "/v1/contents/state", request_body = FilesRequest,
    responses((status = OK, body = FilesState)))]
pub async fn state_of_files(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Payload(FilesRequest { sources, variables }, room): Payload<FilesRequest, LARGE_JSON>,
) -> Reply<Json<FilesState>> {
    drop(room);
    sources.iter().try_for_each(|source| check_url(source))?;
    let found = api.gateway.states(&api.engine, &user.name, &sources, variables).await?;
    Ok(Json(FilesState { state: halocline_core::Digest::of_value(&found).to_string() }))
}

/// What a request asks of files, wherever they are read.
pub fn wanted(request: &ContentsRequest) -> Wanted {
    let ContentsRequest {
        variables,
        concat_dim: dim,
        allow_unwritten,
        unverified,
        no_valid_range,
        stored,
        ..
    } = request.clone();
    Wanted {
        variables,
        stored,
        question: Question {
            dim,
            no_valid_range,
            allow_unwritten,
            unverified,
            ..Question::default()
        },
    }
}

/// The answer to that.
pub fn listed(found: halocline_formats::Contents) -> Contents {
    let variable = |Listed { name, dims, coords, is_bounds, file }| FileVariable {
        name,
        dims,
        coords,
        is_bounds,
        file,
    };
    Contents {
        variables: found.variables.into_iter().map(variable).collect(),
        labels: found.labels.into(),
        left_out: found.left_out,
        concat_dim: found.dim,
        files: found.files,
        masked: found.masked,
        varying: found.varying,
        states: found.states,
    }
}
