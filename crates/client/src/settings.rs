//! Where the cluster is, and how much memory and time to spend on it.

use std::env;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;

use crate::Error;

/// What a URL starts with.
pub const SCHEME: &str = "pagefold://";
/// What it starts with if the servers use TLS.
pub const TLS_SCHEME: &str = "pagefolds://";

const DEFAULT_URL: &str = "pagefold://127.0.0.1:7433";
const DEFAULT_PORT: u16 = 7433;

/// A client's settings. It has no `Debug`, which would print the token.
#[derive(Clone, PartialEq, Eq)]
pub struct Settings {
    /// One or more servers, as in `pagefold://a:7433,b:7433`.
    pub url: String,
    /// The access token.
    pub token: Option<String>,
    /// A file that has it, if it is not given. That is read again as it changes.
    pub token_file: Option<PathBuf>,
    /// A PEM file of the authorities that may vouch for servers. Without it, they are the system's.
    pub authorities: Option<PathBuf>,
    /// The size of the page cache.
    pub cache_bytes: u64,
    /// How long one request may wait for the cluster. A commit in doubt gets three times as long again.
    pub timeout: Duration,
}

impl Settings {
    /// The default settings for the cluster at `url`.
    pub fn new(url: &str) -> Self {
        Self {
            url: url.into(),
            token: None,
            token_file: None,
            authorities: None,
            cache_bytes: 256_000_000,
            timeout: Duration::from_secs(20),
        }
    }

    /// Reads `PAGEFOLD_URL`, `PAGEFOLD_TOKEN`, `PAGEFOLD_TOKEN_FILE`, `PAGEFOLD_CA`, `PAGEFOLD_CACHE` and `PAGEFOLD_TIMEOUT`.
    pub fn from_env() -> Result<Self, Error> {
        let variable = |name| env::var(name).ok().filter(|value| !value.is_empty());
        let mut settings = Self::new(variable("PAGEFOLD_URL").as_deref().unwrap_or(DEFAULT_URL));
        settings.token = variable("PAGEFOLD_TOKEN");
        settings.token_file = variable("PAGEFOLD_TOKEN_FILE").map(PathBuf::from);
        settings.authorities = variable("PAGEFOLD_CA").map(PathBuf::from);
        if let Some(text) = variable("PAGEFOLD_CACHE") {
            let wrong = |_| Error::Invalid(format!("PAGEFOLD_CACHE is {text:?}; give a size such as 256MB"));
            settings.cache_bytes = text.parse::<ByteSize>().map_err(wrong)?.as_u64();
        }
        if let Some(text) = variable("PAGEFOLD_TIMEOUT") {
            let wrong = || Error::Invalid(format!("PAGEFOLD_TIMEOUT is {text:?}; give seconds, such as 20s"));
            let seconds: u32 = text.trim_end_matches('s').parse().map_err(|_| wrong())?;
            settings.timeout = Duration::from_secs(seconds.max(1).into());
        }
        Ok(settings)
    }

    /// Turns to the servers of another URL. The token is kept only if all of them were named before, and TLS is not lost.
    ///
    /// Whoever can run one `ATTACH` chooses that URL, and must not get the token by it.
    pub fn redirect(&mut self, url: String) {
        let before = Self::new(&std::mem::replace(&mut self.url, url));
        let are_known = match (self.servers(), before.servers()) {
            (Ok(servers), Ok(known)) => servers.iter().all(|server| known.contains(server)),
            _ => false,
        };
        if !are_known || (before.uses_tls() && !self.uses_tls()) {
            (self.token, self.token_file) = (None, None);
        }
    }

    /// One server with TLS makes it so for all, since any may lead to the others.
    pub(crate) fn uses_tls(&self) -> bool {
        self.url.contains(TLS_SCHEME)
    }

    /// The URL's servers, each as `host:port`.
    pub(crate) fn servers(&self) -> Result<Vec<String>, Error> {
        // The URL is not repeated, since a token may have been put in it by mistake.
        let wrong = || {
            Error::Invalid("the cluster's address is not a URL like pagefold://host:7433,other:7433".into())
        };
        let server = |part: &str| {
            let part =
                part.trim().trim_start_matches(SCHEME).trim_start_matches(TLS_SCHEME).trim_end_matches('/');
            let (host, port) = match part.rsplit_once(':').filter(|_| !part.ends_with(']')) {
                Some((host, port)) => (host, port.parse().ok()?),
                None => (part, DEFAULT_PORT),
            };
            is_host(host).then(|| format!("{host}:{port}"))
        };
        self.url.split(',').map(|part| server(part).ok_or_else(wrong)).collect()
    }
}

/// Whether this can be a name or an address. No token can, so none is looked up in the DNS, or named in an error.
fn is_host(host: &str) -> bool {
    const LONGEST_LABEL: usize = 63;
    !host.is_empty()
        && host.chars().all(|c| c.is_ascii_alphanumeric() || "-_.:[]%".contains(c))
        && host.split('.').all(|label| label.len() <= LONGEST_LABEL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_one_or_more_servers() {
        let servers = |url| Settings::new(url).servers();
        assert_eq!(servers("pagefold://a:1,b,pagefold://[::1]/").unwrap(), ["a:1", "b:7433", "[::1]:7433"]);
        for wrong in ["", "http://a:1", "pagefold://a:port", "pagefold://a:1,,b:2", "pagefold://a:1/shop"] {
            assert!(matches!(servers(wrong), Err(Error::Invalid(_))), "{wrong}");
        }
    }
}
