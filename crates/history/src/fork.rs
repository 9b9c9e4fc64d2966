//! Forks: a new manifest that lists another database's layers.

use std::collections::BTreeMap;

use pagefold_format::{DatabaseId, Epoch, Version};
use pagefold_store::{Guard, Op, Write};

use crate::keys::{self, Fence, Keys};
use crate::layer::LayerId;
use crate::manifest::Manifest;
use crate::{Commit, Error, History};

impl History {
    /// Makes the unused id `child` a database with this one's history up to `version`. No page is copied.
    ///
    /// The child must not be opened unless this succeeds. If it fails, destroy the child.
    pub async fn fork(&self, version: Version, child: DatabaseId) -> Result<Commit, Error> {
        let _pin = self.pin(version)?;
        let commit = self.commit(version).await?;
        self.fold_through(version).await?;

        // No layer can leave this manifest, and so none can be deleted, until the holds are in place.
        let _settled = self.settled().await?;
        let mut manifest =
            Manifest { folded: commit, believed: self.believed(), ..Manifest::clone(&self.manifest()) };
        manifest.layers.retain(|layer| layer.first <= version);
        let mut holds = BTreeMap::<DatabaseId, Vec<LayerId>>::new();
        for layer in &mut manifest.layers {
            (layer.last, layer.last_time) = (layer.last.min(version), layer.last_time.min(commit.time));
            holds.entry(layer.id.home).or_default().push(layer.id);
        }
        manifest.lenders = holds.keys().copied().collect();

        // The manifest goes first, so that destroying a child that was left half made finds its holds.
        let Keys { fence, manifest: key, .. } = Keys::of(child);
        let create = Write {
            guards: vec![Guard { key: fence.clone(), value: None }],
            ops: vec![
                Op::Put(fence, keys::encode(&Fence::Owned(Epoch(0)))),
                Op::Put(key, keys::encode(&manifest)),
            ],
        };
        if !keys::write(&*(self.archive.placement)(child), create).await? {
            return Err(Error::Invalid(format!("the id {child} has been used before")));
        }
        for (home, layers) in holds {
            let ops = vec![Op::Put(Keys::of(home).hold(child), keys::encode(&layers))];
            keys::write(&*(self.archive.placement)(home), Write { guards: Vec::new(), ops }).await?;
        }
        // A successor could have retired those layers before the holds were there to stop it.
        self.confirm_ownership().await?;
        Ok(commit)
    }
}
