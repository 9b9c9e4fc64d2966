//! What a request's headers say of its sender.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};

/// Whether a browser has sent it for another site's page.
///
/// Such a site could also point its own name at loopback, and read the answers. So a listener that `is_local`, with no
/// certificate to prove its name, goes by none but the machine's own.
pub fn is_from_other_site(request: &Request, is_local: bool) -> bool {
    let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let host = text("host").and_then(|host| host.parse::<Authority>().ok());
    let names_loopback = host.is_some_and(|host| {
        let address = host.host().trim_matches(['[', ']']).parse::<IpAddr>();
        host.host() == "localhost" || address.is_ok_and(|address| address.is_loopback())
    });
    let is_foreign =
        !request.method().is_safe() && text("sec-fetch-site").is_some_and(|site| site != "same-origin");
    is_foreign || (is_local && !names_loopback)
}

/// The token in `Authorization`.
pub fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
