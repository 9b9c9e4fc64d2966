//! Telling that an etcd group has moved, and so may be a copy.
//!
//! A group notes the URLs at which servers have reached it. A server that has none of those was given either the group at
//! new addresses or a copy of it. That proves neither, so it only makes the server careful.

use pagefold_protocol::Refusal;

use crate::groups::{CommitStores, Group};
use crate::keys::Key;

const URLS_KEPT: usize = 64;

/// The URLs that this server was given for each group.
pub struct Whereabouts {
    urls: Vec<Vec<String>>,
    /// Each part of a server has a record of its own, which it brings up to date once it has dealt with a move.
    subject: &'static str,
}

impl Whereabouts {
    pub fn new(stores: &CommitStores, subject: &'static str) -> Self {
        let split = |urls: &String| urls.split(',').map(|url| url.trim().to_owned()).collect();
        let urls = match stores {
            CommitStores::Given(_) => Vec::new(),
            CommitStores::Etcd(groups) => groups.iter().map(split).collect(),
        };
        Self { urls, subject }
    }

    pub async fn has_moved(&self, group: &Group) -> Result<bool, Refusal> {
        let Some(own) = self.urls.get(usize::from(group.number)) else { return Ok(false) };
        let noted = self.noted(group).await?;
        Ok(!noted.is_empty() && !own.iter().any(|url| noted.contains(url)))
    }

    pub async fn note(&self, group: &Group) -> Result<(), Refusal> {
        let Some(own) = self.urls.get(usize::from(group.number)) else { return Ok(()) };
        let mut noted = self.noted(group).await?;
        if own.iter().all(|url| noted.contains(url)) {
            return Ok(());
        }
        noted.retain(|url| !own.contains(url));
        noted.extend_from_slice(own);
        noted.drain(..noted.len().saturating_sub(URLS_KEPT));
        self.key(group).set(Some(&noted)).await
    }

    /// A damaged record is as good as none, since it is written again.
    async fn noted(&self, group: &Group) -> Result<Vec<String>, Refusal> {
        match self.key(group).get().await {
            Err(Refusal::Damaged(_)) => Ok(Vec::new()),
            noted => noted.map(Option::unwrap_or_default),
        }
    }

    fn key<'a>(&self, group: &'a Group) -> Key<'a, Vec<String>> {
        Key::new(&group.records, format!("reached/{}", self.subject))
    }
}
