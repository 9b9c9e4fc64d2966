//! How a process proves itself to servers, and has them prove themselves.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use pagefold_access::tls::Trust;
use pagefold_protocol::Token;

use crate::{Error, Settings, fill_standard_streams, lock};

pub struct Credentials {
    pub(super) trust: Option<Trust>,
    /// The token, and how often it has changed.
    token: Mutex<(Option<Token>, u64)>,
    file: Option<TokenFile>,
}

#[derive(PartialEq, Eq)]
pub(super) enum NewToken {
    SameRights,
    OtherRights,
}

struct TokenFile {
    path: PathBuf,
    opened: Instant,
    /// The second after that in which it was last read.
    read_in: AtomicU64,
}

impl Credentials {
    pub fn new(settings: &Settings) -> Result<Self, Error> {
        let trust = settings.uses_tls().then(|| Trust::new(settings.authorities.as_deref())).transpose();
        let trust = trust.map_err(|error| Error::Invalid(format!("{error}; check PAGEFOLD_CA")))?;
        // The application may change its directory.
        let path = settings.token_file.as_ref().filter(|_| settings.token.is_none());
        let path = path.map(|path| std::path::absolute(path).unwrap_or_else(|_| path.clone()));
        let token = match &path {
            Some(path) => Some(read_token(path)?),
            None => settings.token.as_ref().map(|token| Token(token.trim().into())),
        };
        let file = path.map(|path| TokenFile { path, opened: Instant::now(), read_in: AtomicU64::new(0) });
        Ok(Self { trust, token: Mutex::new((token, 0)), file })
    }

    /// The token, and its edition, which rises each time that it changes.
    pub(super) fn token(&self) -> (Option<Token>, u64) {
        lock(&self.token).clone()
    }

    /// Whether there is a file that has not been read in this second.
    pub(super) fn is_due(&self) -> bool {
        self.file.as_ref().is_some_and(|file| {
            let second = file.opened.elapsed().as_secs();
            file.read_in.load(Relaxed) < second && file.read_in.fetch_max(second, Relaxed) < second
        })
    }

    /// Reads the file again, and says how the token has changed, if it has. One that is missing or empty is being replaced.
    pub(super) fn refresh(&self) -> Option<NewToken> {
        let file = self.file.as_ref()?;
        let (token, edition) = &mut *lock(&self.token);
        let is_new = |new: &Token| token.as_ref().is_none_or(|old| old.0 != new.0);
        let new = read_token(&file.path).ok().filter(is_new)?;
        let is_renewal = token.as_ref().is_some_and(|old| pagefold_access::claim_the_same(&old.0, &new.0));
        (*token, *edition) = (Some(new), *edition + 1);
        Some(if is_renewal { NewToken::SameRights } else { NewToken::OtherRights })
    }
}

/// The error does not repeat the path, which may be a token that was put in the wrong variable.
fn read_token(path: &Path) -> Result<Token, Error> {
    fill_standard_streams();
    match std::fs::read_to_string(path).as_deref().map(str::trim) {
        Ok("") => Err(Error::Invalid("the file that PAGEFOLD_TOKEN_FILE names is empty".into())),
        Ok(token) => Ok(Token(token.into())),
        Err(error) => {
            Err(Error::Invalid(format!("cannot read the file that PAGEFOLD_TOKEN_FILE names: {error}")))
        }
    }
}
