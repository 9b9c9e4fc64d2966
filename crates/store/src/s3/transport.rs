//! The HTTP client that `object_store` is given. Its own can't see a put's progress, and reads certificates only once.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::dns::{Name, Resolve, Resolving};
use reqwest::{NoProxy, Proxy};
use rustls::ClientConfig;
use tokio::sync::Semaphore;

use super::element;
use super::exchange::{self, Progress};
use super::repeats::Repeats;
use crate::names;

/// These fill a fast link. More would leave each too little of a slow one to show any progress.
const LARGE_PUTS_AT_ONCE: usize = 16;
const LARGE_BYTES: usize = 1 << 20;
/// What stores call a listing's root. The first is Amazon's.
const LISTINGS: [&str; 4] =
    ["ListBucketResult", "ListBucketV2Result", "ListObjectsV2Output", "ListObjectsV2Response"];

/// What the store has said, if anything, of a lifecycle rule that will delete one of our objects.
pub type Expiry = Arc<OnceLock<String>>;

#[derive(Debug)]
pub struct Connector(pub ClientConfig, pub Expiry);

impl Connector {
    fn client(
        &self,
        options: &ClientOptions,
    ) -> Result<reqwest::Client, Box<dyn std::error::Error + Send + Sync>> {
        let option = |key| options.get_config_value(&key);
        let mut client = reqwest::Client::builder().user_agent("pagefold").http1_only();
        if let Some(url) = option(ClientConfigKey::ProxyUrl) {
            let excluded = option(ClientConfigKey::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
            client = client.proxy(Proxy::all(url)?.no_proxy(excluded));
        }
        if let Some(limit) = option(ClientConfigKey::ConnectTimeout) {
            client = client.connect_timeout(humantime::parse_duration(&limit)?);
        }
        client = client.https_only(option(ClientConfigKey::AllowHttp).as_deref() == Some("false"));
        Ok(client.tls_backend_preconfigured(self.0.clone()).dns_resolver(Shuffled).build()?)
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Transport {
            client: self
                .client(options)
                .map_err(|source| object_store::Error::Generic { store: "S3", source })?,
            expiry: self.1.clone(),
            reads: Repeats::default(),
            listings: Repeats::default(),
            large_puts: Semaphore::new(LARGE_PUTS_AT_ONCE),
        }))
    }
}

/// Spreads connections over a name's addresses.
struct Shuffled;

impl Resolve for Shuffled {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let mut addresses = names::addresses(name.as_str()).await?;
            fastrand::shuffle(&mut addresses);
            Ok(Box::new(addresses.into_iter().map(|address| SocketAddr::new(address, 0))) as _)
        })
    }
}

#[derive(Debug)]
struct Transport {
    client: reqwest::Client,
    expiry: Expiry,
    reads: Repeats,
    listings: Repeats,
    large_puts: Semaphore,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let request = Request::from_parts(head, body.collect().await?.to_bytes());
        let attempt = |progress| exchange::run(&self.client, &request, progress);
        let answer = if !request.method().is_safe() {
            let turns = u32::from(request.body().len() > LARGE_BYTES);
            let _turn = self.large_puts.acquire_many(turns).await;
            as_timeout_if_so(crate::late_puts::attempt(attempt(Progress::begin()), is_final).await?)
        } else if request.uri().query().is_some_and(|query| query.contains("list-type=")) {
            unless_cut_short(self.listings.read(attempt).await?).map(without_folder_markers)
        } else {
            self.reads.read(attempt).await?
        };
        if let Some(Ok(expiry)) = answer.headers().get("x-amz-expiration").map(|it| it.to_str())
            && !expiry.is_empty()
            && self.expiry.set(expiry.into()).is_ok()
        {
            tracing::error!(expiry, "a lifecycle rule of the bucket will delete live packs; remove it");
        }
        Ok(answer.map(Into::into))
    }
}

/// Whether the store has ended a request, or never got it. A proxy that gives up knows no more than we do.
fn is_final(outcome: &Result<Response<Bytes>, HttpError>) -> bool {
    match outcome {
        Ok(answer) => ![StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT].contains(&answer.status()),
        Err(error) => error.kind() == HttpErrorKind::Connect,
    }
}

/// Amazon gives a put that it has waited too long for the status of a bad request, which would not be tried again.
fn as_timeout_if_so(mut answer: Response<Bytes>) -> Response<Bytes> {
    if answer.status() == StatusCode::BAD_REQUEST
        && String::from_utf8_lossy(answer.body()).contains("<Code>RequestTimeout<")
    {
        *answer.status_mut() = StatusCode::REQUEST_TIMEOUT;
    }
    answer
}

/// `object_store` takes any XML or HTML for an empty listing, and a page with no continuation token for a listing's last.
/// What they leave out would count as absent.
fn unless_cut_short(mut answer: Response<Bytes>) -> Response<Bytes> {
    let page = String::from_utf8_lossy(answer.body());
    let is_truncated = element(&page, "IsTruncated").is_some_and(|it| it.trim().eq_ignore_ascii_case("true"));
    if answer.status().is_success() && !root_of(&page).is_some_and(|root| LISTINGS.contains(&root)) {
        *answer.status_mut() = StatusCode::BAD_GATEWAY;
        *answer.body_mut() = "<Message>what it sent with a status of success is no listing</Message>".into();
    } else if is_truncated && element(&page, "NextContinuationToken").is_none_or(|it| it.trim().is_empty()) {
        // With this status it is not asked again.
        *answer.status_mut() = StatusCode::UNPROCESSABLE_ENTITY;
        *answer.body_mut() =
            "<Message>its listing is cut short, with no continuation token; the store must support \
            ListObjectsV2</Message>"
                .into();
    }
    answer
}

/// The name of a document's first element, without any prefix.
fn root_of(document: &str) -> Option<&str> {
    let tag = document.split('<').skip(1).find(|tag| !tag.starts_with(['?', '!']))?;
    tag.split(|it: char| it.is_whitespace() || "/>".contains(it)).next()?.rsplit(':').next()
}

/// Consoles and copying tools leave an empty object for each folder. `object_store` drops the `/` at the end of its
/// name, after which it looks like one of ours.
fn without_folder_markers(listing: Bytes) -> Bytes {
    let Ok(text) = str::from_utf8(&listing) else { return listing };
    let is_marker = |entry: &str| entry.contains("/</Key>") || entry.contains("_$folder$</Key>");
    let kept = text.split_inclusive("</Contents>").map(|part| match part.split_once("<Contents>") {
        Some((before, entry)) if is_marker(entry) => before,
        _ => part,
    });
    kept.collect::<String>().into()
}
