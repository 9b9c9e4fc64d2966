//! Forks: a new manifest that lists another database's layers.

use pagefold_format::{DatabaseId, Epoch, Version};
use pagefold_store::{Guard, Op, Write};

use crate::extras::CopyKind;
use crate::keys::{self, Fence, Keys};
use crate::manifest::Manifest;
use crate::{Commit, Error, History};

impl History {
    /// Makes the unused id `child` a database with this one's history up to `version`. No page is copied.
    ///
    /// The child must be placed in this database's commit store. If this fails, destroy the child.
    pub async fn fork(&self, version: Version, child: DatabaseId) -> Result<Commit, Error> {
        self.fork_with(version, child, |_| ()).await
    }

    /// The same, with a last change to the child's manifest.
    pub(crate) async fn fork_with(
        &self,
        version: Version,
        child: DatabaseId,
        change: impl FnOnce(&mut Manifest),
    ) -> Result<Commit, Error> {
        self.checkpoints().unless_superseded()?;
        let _pin = self.versions.pin(version)?;
        // One that is kept only for its readers is not in the layers that a fork gets.
        if version < self.versions.pins.gc_horizon() {
            return Err(self.versions.no_such_version(version));
        }
        let commit = self.versions.commit(version).await?;
        self.fold_through(version).await?;
        // A fork gets its own copy of a layer that is in the manifest, where no purge would find the later versions.
        let copies_later_versions = || {
            self.manifest()
                .layers
                .iter()
                .any(|it| it.inline.is_some() && (it.first..it.last).contains(&version))
        };
        if copies_later_versions() {
            let _hurry = self.maintenance.hurry();
            let _no_rewrite = self.maintenance.rewriting.lock().await;
            *self.maintenance.folding.lock().await = None;
            Box::pin(self.pack_inline()).await?;
        }
        let anchor = self.proofs().anchor_for_fork(&commit).await?;

        // No layer can leave this manifest, and so none can be deleted, until the fork's references are in place.
        let settled = self.settled().await?;
        let mut manifest = Manifest {
            folded: commit,
            anchor,
            pinned: Default::default(),
            ..Manifest::clone(&self.manifest())
        };
        manifest.clip_layers(&commit);
        manifest.extras = manifest.extras.copied(CopyKind::Fork(version));
        manifest.extras.origins = self.origins_for_fork(&commit);
        self.times().save_count(&mut manifest);
        self.times().save_steps(&mut manifest);
        change(&mut manifest);
        let mut ops = manifest.borrow_layers(child);

        // In one write, so that no reference can outlive a child that was dropped half made. The second guard is
        // because a successor could have retired those layers already.
        let Keys { fence, manifest: key, .. } = Keys::of(child);
        let guards = vec![Guard { key: fence.clone(), value: None }, self.keys.owned_in(self.epoch)];
        ops.extend([Op::Put(fence, keys::encode(&Fence::Owned(Epoch(0)))), Op::Put(key, manifest.encode())]);
        if !keys::write(&*self.store, Write { guards, ops }).await? {
            self.confirm_ownership().await?;
            return Err(Error::Invalid(format!("the id {child} has been used before")));
        }
        drop(settled);
        // A commit store that went back to before the references would let this database delete the fork's layers.
        self.checkpoints().outdate_earlier_copies().await?;
        Ok(commit)
    }
}
