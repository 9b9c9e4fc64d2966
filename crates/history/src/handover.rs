//! The note that an owner leaves for the next. The history keeps it, and does not look into it.

use pagefold_format::{DatabaseId, Epoch, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, History};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HandoverNote {
    /// A recovery gives a database another id, and starts its epochs again.
    database: DatabaseId,
    epoch: Epoch,
    version: Version,
    content: serde_json::Value,
}

impl History {
    /// Leaves a note for the owner of the next epoch, if that begins at `version`.
    pub async fn leave_handover_note(&self, version: Version, content: &impl Serialize) -> Result<(), Error> {
        let content = serde_json::to_value(content).expect("our own types can be encoded");
        let note = HandoverNote { database: self.id, epoch: self.epoch, version, content };
        self.publish(|manifest| manifest.extras.handover = Some(note)).await
    }

    /// The note that was left for this owner, if it can be read and nothing has been committed since.
    pub fn handover_note<T: DeserializeOwned>(&self) -> Option<T> {
        let (manifest, own) = (self.manifest(), (self.id, self.epoch, self.head().version));
        let note = manifest
            .extras
            .handover
            .as_ref()
            .filter(|it| (it.database, it.epoch.next(), it.version) == own)?;
        T::deserialize(&note.content).ok()
    }

    /// Whether the manifest still carries an earlier owner's.
    pub fn has_old_handover_note(&self) -> bool {
        self.manifest().extras.handover.as_ref().is_some_and(|note| self.is_anothers(note))
    }

    /// Removes that.
    pub async fn remove_old_handover_note(&self) -> Result<(), Error> {
        self.publish(|manifest| drop(manifest.extras.handover.take_if(|note| self.is_anothers(note)))).await
    }

    fn is_anothers(&self, note: &HandoverNote) -> bool {
        (note.database, note.epoch) != (self.id, self.epoch)
    }
}
