//! Making sure that the cluster asks for tokens, if the gateway does.
//!
//! Only the cluster can hold a token to its quotas, to the settings that it may change, and to its own part of a fork's past.

use std::time::{Duration, Instant};

use pagefold_client::{Admin, Client, Error, Settings};
use parking_lot::Mutex;

use crate::failure::{Failure, Kind};

/// The cluster may be started again with other options.
const TRUSTED_FOR: Duration = Duration::from_secs(60);

/// When the cluster last refused a request that had no token.
#[derive(Default)]
pub struct Guarded(Mutex<Option<Instant>>);

impl Guarded {
    /// Fails with [`Kind::Unsupported`] if the cluster asks for none. This may wait for the cluster.
    pub fn check(&self) -> Result<(), Failure> {
        if self.0.lock().is_some_and(|refused| refused.elapsed() < TRUSTED_FOR) {
            return Ok(());
        }
        let nobody = Client::new(Settings { token: Some(String::new()), ..Settings::from_env()? })?;
        match Admin::new(nobody).present() {
            Err(Error::Denied(_)) => {
                *self.0.lock() = Some(Instant::now());
                Ok(())
            }
            Err(error) => Err(error.into()),
            Ok(_) => Err(Kind::Unsupported.because(
                "the gateway has --token-keys and its cluster has none, so tenants would not be kept apart; \
                 give the servers the same --token-keys",
            )),
        }
    }
}
