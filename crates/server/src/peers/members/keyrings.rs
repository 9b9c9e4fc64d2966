//! Whether every server has taken up the same keys and revocations.

use pagefold_access::{Keyring, KeyringSummary};
use pagefold_protocol::admin::NodeStatus;

use super::{Member, Members, STALE};

impl Members {
    /// This server's own.
    pub(super) fn keyring(&self) -> Option<KeyringSummary> {
        Some(self.security.get()?.keyring.as_ref()?.borrow().summary())
    }

    /// Whether this server's file has changed since it was last taken up.
    async fn is_behind_its_file(&self, own: KeyringSummary) -> bool {
        let Some(file) = self.security.get().and_then(|it| it.keyring_file.as_ref()) else { return false };
        let text = tokio::fs::read_to_string(file).await;
        text.is_ok_and(|text| !text.parse().is_ok_and(|it: Keyring| it.summary().hash == own.hash))
    }

    /// A line for `status` if some server may take a token that was meant to be ended. This one has the `address`.
    pub async fn trouble_with_keyrings(&self, all: &[Member], address: &str) -> Option<NodeStatus> {
        const OUTDATED: &str = "can't use its keyring's file";
        let own = self.keyring()?;
        let is_behind = self.is_behind_its_file(own).await;
        let others = all.iter().filter(|it| it.address != address && !self.is_silent(it, STALE));
        let troubles = others.filter_map(|Member { address: other, keyring, .. }| match keyring {
            Some(keyring) if keyring.is_outdated => Some(format!("{other} {OUTDATED}")),
            Some(keyring) if keyring.hash != own.hash => {
                Some(format!("{other} has other keys or revocations than {address}"))
            }
            _ => None,
        });
        let own = own.is_outdated.then(|| format!("{address} {OUTDATED}"));
        let own = own.or_else(|| {
            is_behind.then(|| format!("{address} has yet to take up a change of its keyring's file"))
        });
        let detail = Vec::from_iter(own.into_iter().chain(troubles)).join("; ");
        (!detail.is_empty()).then(|| NodeStatus {
            name: "keyring".into(),
            role: "cluster".into(),
            healthy: false,
            detail,
        })
    }
}
