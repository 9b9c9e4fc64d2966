//! How much of the cluster's log a tenant may fill: as much as one of its databases' histories may take.
//!
//! Each server adds its own count to the stored one as it archives, so a tenant can pass that by what gathers meanwhile.

use std::collections::HashMap;
use std::sync::OnceLock;

use bytesize::ByteSize;
use pagefold_access::{Grant, Scope};
use pagefold_protocol::Refusal;
use pagefold_protocol::audit::Action;
use parking_lot::Mutex;

use crate::access::limits::Limits;
use crate::commit_store::keys::{Key, Records};

/// A scope that is over its limit can still give up its databases, of which this is enough for some 100,000.
const RESERVE_FOR_DROPS: u64 = 16 << 20;

/// The bytes of one scope's entries.
#[derive(Clone, Copy, Default)]
struct Used {
    stored: u64,
    since: u64,
}

pub struct Allowances {
    records: Records,
    limits: OnceLock<Limits>,
    used: Mutex<HashMap<Scope, Used>>,
}

impl Allowances {
    pub fn new(records: Records) -> Self {
        Self { records, limits: OnceLock::new(), used: Mutex::default() }
    }

    /// Takes the server's limits, for tokens that carry none.
    pub fn set_limits(&self, limits: Limits) {
        _ = self.limits.set(limits);
    }

    /// Counts an entry, unless its scope has used up its part of the log.
    pub async fn charge(&self, grant: &Grant, action: &Action) -> Result<(), Refusal> {
        let (scope, limits) =
            (&grant.databases, self.limits.get().copied().unwrap_or_default().for_grant(grant));
        let is_known = self.used.lock().contains_key(scope);
        let stored = if is_known { 0 } else { self.key(scope).get().await?.unwrap_or_default() };
        let mut all = self.used.lock();
        let used = all.entry(scope.clone()).or_insert(Used { stored, since: 0 });
        let reserve = if action.verb == "drop" { RESERVE_FOR_DROPS } else { 0 };
        if used.stored + used.since > limits.history_size.saturating_add(reserve) {
            return Err(Refusal::Invalid(format!(
                "this scope's entries in the cluster's log are over its limit of {}, so nothing was done; raise \
                 --max-history-size",
                ByteSize(limits.history_size)
            )));
        }
        used.since += postcard::to_stdvec(action).expect("our own types can be encoded").len() as u64;
        Ok(())
    }

    /// Adds this server's counts to the stored ones.
    pub async fn store(&self) -> Result<(), Refusal> {
        let all = self.used.lock().clone();
        for (scope, Used { since, .. }) in all {
            let key = self.key(&scope);
            let stored = loop {
                let old = key.get().await?;
                let new = old.unwrap_or_default() + since;
                if key.swap(old.as_ref(), Some(&new)).await? {
                    break new;
                }
            };
            let mut all = self.used.lock();
            if let Some(left) = all.remove(&scope).map(|it| it.since - since).filter(|left| *left > 0) {
                all.insert(scope, Used { stored, since: left });
            }
        }
        Ok(())
    }

    fn key(&self, scope: &Scope) -> Key<'_, u64> {
        Key::new(&self.records, format!("logged/{}", scope.0))
    }
}
