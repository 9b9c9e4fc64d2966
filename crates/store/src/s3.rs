//! What an `s3://` location means, and what may be repeated of S3's errors.

mod exchange;
mod repeats;
mod transport;

use std::error::Error;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ObjectStore, RetryConfig};
use pagefold_access::Authorities;
use url::Url;

use self::transport::Connector;
pub use self::transport::Expiry;

/// The keys in a location's query that are not `object_store`'s.
const AUTHORITY: &str = "authority";
pub const RADOS: &str = "rados";
/// With the value `none`, no setting comes from the environment.
const ENVIRONMENT: &str = "environment";

/// The value of one of those.
pub fn own_setting(url: &Url, name: &str) -> Option<String> {
    url.query_pairs().find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
}

/// The bucket, once through each of the location's endpoints. What the location says overrules the environment.
///
/// No error repeats a value, since that may be a key.
pub fn open(url: &Url, expiry: Expiry) -> Result<Vec<Box<dyn ObjectStore>>, Box<dyn Error>> {
    let bucket = url.host_str().filter(|bucket| *bucket == url.authority());
    let bucket =
        bucket.ok_or("write s3://BUCKET/PREFIX, and name the server with ?endpoint=http://HOST:PORT")?;
    let variables = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    let mut builder = AmazonS3Builder::new();
    for (key, value) in inherited(url, variables.collect())? {
        builder = builder.with_config(key, value);
    }
    let authority = own_setting(url, AUTHORITY);
    let tls =
        Authorities::system_and(authority.as_ref().map(AsRef::as_ref))?.client(rustls::DEFAULT_VERSIONS);
    let mut tls = tls.with_no_client_auth();
    // A session that is resumed shows no certificate, and so would outlast its authority.
    tls.resumption = rustls::client::Resumption::disabled();
    builder = builder.with_http_connector(Connector(tls, expiry));
    // We delete one object at a time, which every store can do.
    builder = builder.with_disable_bulk_delete(true);
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..Default::default() };
    let retry = RetryConfig { backoff, max_retries: 5, retry_timeout: Duration::from_secs(30) };
    builder = builder.with_bucket_name(bucket).with_allow_http(true).with_retry(retry);

    let mut endpoints = [Key::S3Endpoint, Key::Endpoint].iter().find_map(|key| builder.get_config_value(key));
    // Object Lock wants one on each put. This one is computed anyway, for the signature.
    let mut checksum = builder.get_config_value(&Key::Checksum).unwrap_or("sha256".into());
    for (key, value) in
        url.query_pairs().filter(|(key, _)| ![AUTHORITY, RADOS, ENVIRONMENT].contains(&&**key))
    {
        match key.parse()? {
            Key::Endpoint | Key::S3Endpoint => endpoints = Some(value.into()),
            Key::Checksum => checksum = value.into(),
            key => builder = builder.with_config(key, value),
        }
    }
    if checksum != "none" {
        builder = builder.with_config(Key::Checksum, checksum);
    }
    // Or the machine's own role would be used in that profile's place.
    if builder.get_config_value(&Key::AccessKeyId).is_none()
        && std::env::var("AWS_PROFILE").is_ok_and(|it| !it.is_empty())
    {
        let advice = "unset it, or set what `aws configure export-credentials --format env` prints";
        return Err(format!("AWS_PROFILE is not read; {advice}").into());
    }
    // These go into a request's headers, where `object_store` panics on what does not fit.
    for key in [Key::AccessKeyId, Key::SecretAccessKey, Key::Token, Key::Region] {
        if builder.get_config_value(&key).is_some_and(|value| value.contains(char::is_control)) {
            return Err(format!("{} has a line break or another control character", key.as_ref()).into());
        }
    }
    let prefix = Path::from_url_path(url.path())?;
    let open =
        |builder: AmazonS3Builder| Ok(Box::new(PrefixStore::new(builder.build()?, prefix.clone())) as _);
    let Some(endpoints) = endpoints else { return Ok(vec![open(builder)?]) };
    // Of the two settings, `object_store` prefers this one.
    let through = |endpoint| open(builder.clone().with_config(Key::S3Endpoint, checked(endpoint)?));
    endpoints.split(',').map(through).collect()
}

/// Those of the environment's settings that apply to a location. What goes with other keys must not be mixed in.
fn inherited(url: &Url, mut settings: Vec<(Key, String)>) -> Result<Vec<(Key, String)>, &'static str> {
    if own_setting(url, ENVIRONMENT).is_some_and(|it| it == "none") {
        return Ok(Vec::new());
    } else if !url.query_pairs().any(|(key, _)| matches!(key.parse(), Ok(Key::AccessKeyId))) {
        return Ok(settings);
    }
    let is_set = |key| settings.iter().any(|(it, _)| *it == key);
    let has_endpoint = url.query_pairs().any(|(key, _)| is_endpoint(&key));
    if !has_endpoint && is_set(Key::AccessKeyId) && (is_set(Key::Endpoint) || is_set(Key::S3Endpoint)) {
        return Err(
            "it has keys of its own, and AWS_ENDPOINT_URL may go with the others; name its server with ?endpoint=",
        );
    }
    settings.retain(|(key, _)| match key {
        Key::Encryption(_) => true,
        Key::AccessKeyId | Key::SecretAccessKey | Key::Token | Key::SkipSignature => false,
        _ => !has_endpoint,
    });
    Ok(settings)
}

/// Whether this is one of the spellings of `endpoint` in a location's query.
pub fn is_endpoint(key: &str) -> bool {
    matches!(key.parse(), Ok(Key::Endpoint | Key::S3Endpoint))
}

fn checked(endpoint: &str) -> Result<&str, &'static str> {
    let is_web = |uri: http::Uri| matches!(uri.scheme_str(), Some("http" | "https"));
    let is_sound =
        endpoint.parse().is_ok_and(is_web) && Url::parse(endpoint).is_ok() && !endpoint.contains('@');
    is_sound.then_some(endpoint).ok_or("write S3's endpoint as http://HOST:PORT or https://HOST:PORT")
}

/// The text of the first element of this name in an answer.
fn element<'a>(answer: &'a str, tag: &str) -> Option<&'a str> {
    Some(answer.split_once(&format!("<{tag}>"))?.1.split_once('<')?.0)
}

/// An error with only the code and the message of the server's answer. The rest can repeat the request's credentials.
pub fn without_body(error: &str) -> String {
    // `object_store` has no type for these. It writes a status if there is one, a colon, and then the body.
    let Some((request, answer)) = error.split_once("Server returned ") else { return error.into() };
    let answer = answer.strip_prefix("non-2xx status code: ").unwrap_or(answer);
    let (status, body) = answer.split_once(':').unwrap_or((answer, ""));
    let field = |tag| element(body, tag);
    let parts: Vec<_> = [Some(status), field("Code"), field("Message")].into_iter().flatten().collect();
    format!("{request}the server answered {}", parts.join(": "))
}

#[cfg(test)]
#[test]
fn a_location_with_its_own_keys_loses_only_the_settings_that_go_with_other_keys() {
    let kept = |query: &str, names: &[&str]| {
        let settings = names.iter().map(|name| (format!("aws_{name}").parse().unwrap(), name.to_string()));
        let url = format!("s3://bucket?access_key_id=own{query}").parse().unwrap();
        inherited(&url, settings.collect()).map(|it| Vec::from_iter(it.into_iter().map(|it| it.1)).join(" "))
    };
    let all =
        ["server_side_encryption", "sse_kms_key_id", "region", "session_token", "endpoint", "access_key_id"];
    assert_eq!(kept("&endpoint=http://own", &all).unwrap(), "server_side_encryption sse_kms_key_id");
    assert_eq!(kept("", &all[..5]).unwrap(), "server_side_encryption sse_kms_key_id region endpoint");
    assert!(kept("", &all).is_err());
}
