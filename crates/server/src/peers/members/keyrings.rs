//! Whether every server has taken up the same keys and revocations.

use pagefold_access::KeyringSummary;
use pagefold_protocol::admin::NodeStatus;

use super::{Member, Members, STALE};

impl Members {
    /// This server's own.
    pub(super) fn keyring(&self) -> Option<KeyringSummary> {
        Some(self.security.get()?.keyring.as_ref()?.borrow().summary())
    }

    /// A line for `status` if some server may take a token that was meant to be ended. This one has the `address`.
    pub fn trouble_with_keyrings(&self, all: &[Member], address: &str) -> Option<NodeStatus> {
        const OUTDATED: &str = "can't use its keyring's file";
        let own = self.keyring()?;
        let others = all.iter().filter(|it| it.address != address && !self.is_silent(it, STALE));
        let troubles = others.filter_map(|Member { address: other, keyring, .. }| match keyring {
            Some(keyring) if keyring.is_outdated => Some(format!("{other} {OUTDATED}")),
            Some(keyring) if keyring.hash != own.hash => {
                Some(format!("{other} has other keys or revocations than {address}"))
            }
            _ => None,
        });
        let own = own.is_outdated.then(|| format!("{address} {OUTDATED}"));
        let detail = Vec::from_iter(own.into_iter().chain(troubles)).join("; ");
        (!detail.is_empty()).then(|| NodeStatus {
            name: "keyring".into(),
            role: "cluster".into(),
            healthy: false,
            detail,
        })
    }
}
