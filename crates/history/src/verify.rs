//! Checking all that an answer rests on and no digest covers.

use std::collections::HashSet;

use pagefold_format::Version;
use parking_lot::Mutex;

use crate::layer::{Kind, Packs};
use crate::manifest::Manifest;
use crate::read::VERIFY_CACHE_BYTES;
use crate::{Commit, Error, Gap, History, Summary};

/// Reads all that is stored of a database, and checks it.
#[derive(Clone, Copy)]
pub struct Verifier<'a>(pub(crate) &'a History);

impl Verifier<'_> {
    /// Reads a whole version back from the pack store, and compares it with the checksum and the digest of its commit.
    pub async fn verify(self, version: Version) -> Result<Commit, Error> {
        let _pin = self.0.versions.pin(version)?;
        self.0.fold_through(version).await?;
        let Summary { commit, proof, .. } = self.0.versions.summary(version).await?;
        let packs = Packs::new(self.0.archive.packs.store.clone(), None, VERIFY_CACHE_BYTES);
        packs.expect_damage(self.0.manifest().damaged_layers());
        let (found, content) = self
            .0
            .versions
            .hash(&packs, self.0.versions.used_above(0, &commit).await?.into_iter(), &commit)
            .await?;
        if found != commit.checksum {
            let recorded = commit.checksum;
            return Err(Error::Damaged(format!(
                "version {version} has the checksum {found}, not {recorded}"
            )));
        }
        if proof.is_some_and(|proof| proof.content != content.digest(&commit.shape)) {
            return Err(Error::Damaged(format!("the pages of version {version} do not match its digest")));
        }
        Ok(commit)
    }

    /// Reads every layer, and fails unless the layers' indexes and the manifest are true to the commits in them.
    pub async fn verify_indexes(self) -> Result<(), Error> {
        let checked = Mutex::new(HashSet::new());
        self.0
            .versions
            .reread(|| async {
                for layer in &self.0.manifest().layers {
                    let key = (layer.id, layer.root, layer.first, layer.first_time, layer.kind as u8);
                    if !checked.lock().contains(&key) {
                        self.0.archive.packs.check_indexes(layer).await?;
                        checked.lock().insert(key);
                    }
                }
                Ok(())
            })
            .await?;
        self.verify_manifest().await
    }

    async fn verify_manifest(self) -> Result<(), Error> {
        let manifest = self.0.manifest();
        let forged =
            |what| Error::Damaged(format!("the history has been rewritten: its manifest has {what}"));
        for copy in [manifest.gc_horizon, manifest.folded].into_iter().filter(|it| it.version > Version(0)) {
            let listed = self.0.versions.commits(copy.version..=copy.version).await?.pop();
            let is_collected = copy.version < self.0.manifest().gc_horizon.version;
            if !is_collected && listed.is_none_or(|listed| listed.commit != copy) {
                return Err(forged(format!("a false copy of commit {}", copy.version)));
            }
        }
        for gap in &manifest.extras.gaps {
            if !self.hides_nothing(gap, &manifest).await? {
                return Err(forged(format!("a false gap after version {}", gap.after)));
            }
        }
        if !manifest.is_ordered() {
            return Err(forged("layers that are out of order".into()));
        }
        Ok(())
    }

    /// Whether a gap lies between two neighbouring commits, or before all that are kept.
    async fn hides_nothing(self, gap: &Gap, manifest: &Manifest) -> Result<bool, Error> {
        if gap.after < manifest.gc_horizon.version {
            return Ok(gap.resumes <= manifest.gc_horizon.version && gap.resumed <= manifest.gc_horizon.time);
        }
        let before = self.0.versions.commit_up_to(Version(gap.resumes.0 - 1)).await?;
        let after = self.0.versions.commit_up_to(gap.resumes).await?;
        // They have been collected meanwhile.
        let Some((before, after)) = before.zip(after) else { return Ok(true) };
        // A backup puts one before a base even if it has missed no version.
        let is_missed = gap.after.next() < gap.resumes
            || manifest.layers.iter().any(|it| it.kind == Kind::Base && it.first == gap.resumes);
        Ok(is_missed
            && before.version == gap.after
            && before.time <= gap.through
            && gap.resumed <= after.time)
    }
}
