//! Asking the cluster whether a listed file exists.

use std::env;
use std::time::Duration;

use crate::{Admin, Client, Error, Settings};

/// What the cluster has of a listed file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Existence {
    /// No database has the name.
    Missing,
    /// Its database has been opened and never written, so a program still has to set it up.
    Empty,
    /// A program that took it for new could destroy something.
    HasData,
}

/// Asks the servers in the environment, by connections of its own.
pub struct Asker(pub Admin);

impl Asker {
    /// It connects when first used.
    pub fn from_env() -> Result<Self, Error> {
        let settings = Settings::from_env()?;
        let timeout = if Self::has_url() { settings.timeout } else { Duration::from_secs(1) };
        Ok(Self(Admin::new(Client::new(Settings { timeout, ..settings })?)))
    }

    /// It creates nothing.
    pub fn existence(&self, name: &str) -> Result<Existence, Error> {
        match self.0.info(name) {
            Ok(info) if info.head.shape.page_count == 0 => Ok(Existence::Empty),
            Ok(_) | Err(Error::Damaged(_)) => Ok(Existence::HasData),
            Err(Error::NotFound(_)) => Ok(Existence::Missing),
            Err(error) => Err(error),
        }
    }

    /// Without it the program may set that itself, and we are only trying the default.
    pub fn has_url() -> bool {
        env::var_os("PAGEFOLD_URL").is_some_and(|it| !it.is_empty())
    }

    /// Whether the same settings may open the database later. After any other error they would not.
    pub fn is_outage(error: &Error) -> bool {
        Self::has_url() && !matches!(error, Error::Denied(_) | Error::Invalid(_))
    }
}
