//! Asking the cluster whether a listed file exists.

use std::env;
use std::time::Duration;

use crate::{Admin, Client, Error, Listing, Settings};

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

    /// Whether any database has data whose name goes on from `prefix` and `is_wanted`.
    pub fn has_any_data(&self, prefix: &str, is_wanted: impl Fn(&str) -> bool) -> Result<bool, Error> {
        let mut after = prefix.parse().ok();
        if after.is_none() && !prefix.is_empty() {
            return Ok(false);
        }
        loop {
            for Listing { name, .. } in self.0.list_after(after.take())? {
                if !name.as_str().starts_with(prefix) {
                    return Ok(false);
                }
                if is_wanted(name.as_str()) && self.existence(name.as_str())? == Existence::HasData {
                    return Ok(true);
                }
                after = Some(name);
            }
            if after.is_none() {
                return Ok(false);
            }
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
