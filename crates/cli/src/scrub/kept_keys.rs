//! Whether the oldest kept version has integer keys of rows that were deleted before it. No purge can change a version.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use pagefold_client::{Admin, At, Error, Name};
use pagefold_format::{PageNo, Timestamp, Version, words};

use super::dividers;

/// With a purge every day, the oldest version has the keys of the rows that were deleted since the purge before it. The
/// next day's erases those, which is within the deadline of docs/history.md.
const NEXT_PURGE: Duration = Duration::from_secs(25 * 3600);
/// Under steady commits, the oldest version may expire before it is opened.
const MOST_ATTEMPTS: usize = 64;

/// The keys that the oldest version has.
pub struct KeptKeys {
    /// How many there are, and when they can go.
    pub words: String,
    /// Whether the next day's purge erases them all.
    pub go_tomorrow: bool,
}

/// A database's oldest version that can be opened, which moves on as time passes.
pub struct OldestVersion<'a> {
    admin: &'a Admin,
    name: &'a Name,
    /// The last that was searched, which takes a read of every table.
    searched: Option<Version>,
    keys: BTreeSet<(PageNo, i64)>,
}

impl<'a> OldestVersion<'a> {
    pub fn of(admin: &'a Admin, name: &'a Name) -> Self {
        Self { admin, name, searched: None, keys: BTreeSet::new() }
    }

    /// The keys of deleted rows that it has now.
    pub fn keys(&mut self) -> Result<&BTreeSet<(PageNo, i64)>> {
        let mut attempts = 1..MOST_ATTEMPTS;
        loop {
            let oldest = self.admin.info(self.name.as_str())?.oldest;
            if self.searched == Some(oldest) {
                return Ok(&self.keys);
            }
            match dividers::in_version(self.admin.client(), self.name, At::Version(oldest)) {
                Err(error)
                    if matches!(error.downcast_ref(), Some(Error::NotFound(_)))
                        && attempts.next().is_some() => {}
                keys => {
                    (self.keys, self.searched) = (keys?, Some(oldest));
                    return Ok(&self.keys);
                }
            }
        }
    }

    /// The same in words, if it has any. Those of the newest version must have been cleared.
    pub fn kept_keys(&mut self) -> Result<Option<KeptKeys>> {
        let (admin, name) = (self.admin, self.name);
        let (keys, window) = (self.keys()?, admin.info(name.as_str())?.retention);
        if keys.is_empty() {
            return Ok(None);
        }
        let go_tomorrow = window <= NEXT_PURGE || {
            let age = (window - NEXT_PURGE).as_micros() as u64;
            let next_oldest = At::Time(Timestamp(admin.present()?.date.0.saturating_sub(age)));
            // If that time can't be opened, nothing shows that they are gone by then.
            dividers::in_version(admin.client(), name, next_oldest).is_ok_and(|later| later.is_disjoint(keys))
        };
        let words = format!(
            "its oldest version still has the integer keys of {} rows that were deleted before it. They are gone from its \
             newest; purge again in {}",
            keys.len(),
            words::duration(if go_tomorrow { window.min(NEXT_PURGE) } else { window })
        );
        Ok(Some(KeptKeys { words, go_tomorrow }))
    }
}
