//! Telling that a store has moved, and so may be a copy.
//!
//! A group notes the names, such as URLs, by which servers have reached each store. A server that has none of those was given
//! either the store in a new place or a copy of it. That proves neither, so it only makes the server careful.

use pagefold_protocol::Refusal;

use crate::groups::Group;
use crate::keys::Key;

const NAMES_KEPT: usize = 64;

/// Where a server's stores are, other than in etcd.
#[derive(Default)]
pub struct Places {
    /// For a lone server whose packs are not in their usual place: what tells its folder from any copy of it. It may change
    /// with a reboot, which delays the first write to the pack store by some seconds.
    pub folder_id: Option<String>,
    /// Names of that folder. They may all change at once only if an operator moves or copies it.
    pub folder: Vec<String>,
    /// A name for each pack store, with no secret in it.
    pub packs: Vec<String>,
    /// Whether the folder has the packs inside after all, so that they have gone wherever it has.
    pub holds_packs: bool,
}

/// One of a group's records of names, and this server's names. Each part of a server has a record of its own, which it
/// brings up to date once it has dealt with a move.
pub struct Whereabouts<'a> {
    key: Key<'a, Vec<String>>,
    own: &'a [String],
}

impl<'a> Whereabouts<'a> {
    pub fn new(group: &'a Group, subject: &str, own: &'a [String]) -> Self {
        Self { key: Key::new(&group.records, format!("reached/{subject}")), own }
    }

    pub async fn has_moved(&self) -> Result<bool, Refusal> {
        let noted = self.noted().await?;
        Ok(!noted.is_empty() && !self.own.iter().any(|name| noted.contains(name)))
    }

    pub async fn note(&self) -> Result<(), Refusal> {
        let mut noted = self.noted().await?;
        if self.own.iter().all(|name| noted.contains(name)) {
            return Ok(());
        }
        noted.retain(|name| !self.own.contains(name));
        noted.extend_from_slice(self.own);
        noted.drain(..noted.len().saturating_sub(NAMES_KEPT.max(self.own.len())));
        self.key.set(Some(&noted)).await
    }

    /// A damaged record is as good as none, since it is written again.
    async fn noted(&self) -> Result<Vec<String>, Refusal> {
        if self.own.is_empty() {
            return Ok(Vec::new());
        }
        match self.key.get().await {
            Err(Refusal::Damaged(_)) => Ok(Vec::new()),
            noted => noted.map(Option::unwrap_or_default),
        }
    }
}
