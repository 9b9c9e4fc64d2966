//! The list of a database's layers, and how a new one is published.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_store::{CommitStore, Guard, Op, Write};
use serde::{Deserialize, Serialize};

use crate::extras::{Extras, unknown_field};
use crate::keys::{self, Fence, Keys};
use crate::layer::{Cut, Kind, Layer, LayerId, Shares};
use crate::layer_refs::LayerRef;
use crate::lived::Lived;
use crate::pinned::Pinned;
use crate::proof::Anchor;
use crate::reread::Keeper;
use crate::time::Believed;
use crate::{Commit, Error, History, TrustedClock};

const DEFAULT_RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);

/// The first byte of a manifest that has extras. A server that would ignore them refuses it instead.
const WITH_EXTRAS: u8 = 2;
/// The same for one whose layers a server of protocol version 4 would misread.
const RESHAPED: u8 = 4;
/// The same for one with extras that a program of protocol version 7 would drop. Later ones refuse what they do not know.
const AFTER_VERSION_7: u8 = 5;

/// What follows the extras, unless it is empty.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Details {
    /// By their places among the layers, for those that have any.
    layers: Vec<(u32, Cut, Shares, Option<Bytes>)>,
    pinned: Pinned,
}

/// All that is durable about a database, apart from its log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Makes each manifest differ from all before it, so that a late write's guard cannot hold again.
    pub sequence: u64,
    pub retention: Duration,
    /// A time up to this one may have been answered, so every later commit gets a later one.
    #[serde(rename = "sealed")]
    pub closed_time: Timestamp,
    pub believed: Believed,
    /// The oldest commit that is kept.
    #[serde(rename = "floor")]
    pub gc_horizon: Commit,
    /// The last commit in the layers. The log has the rest.
    pub folded: Commit,
    /// Oldest first.
    pub layers: Vec<Layer>,
    /// The databases whose layers this one was given when it was forked.
    pub lenders: Vec<DatabaseId>,
    #[serde(skip)]
    pub extras: Extras,
    /// Where the chain of digests stands at `folded`, once it has been started.
    #[serde(skip)]
    pub anchor: Option<Anchor>,
    #[serde(skip)]
    pub pinned: Pinned,
}

impl Manifest {
    pub fn new(created: Timestamp) -> Self {
        let creation = Commit { time: created, ..Commit::default() };
        Self {
            sequence: 0,
            retention: DEFAULT_RETENTION,
            closed_time: created,
            believed: Believed::new(created),
            gc_horizon: creation,
            folded: creation,
            layers: Vec::new(),
            lenders: Vec::new(),
            extras: Extras::default(),
            anchor: None,
            pinned: Pinned::default(),
        }
    }

    /// That of a database which is created now.
    pub fn begun(clock: &TrustedClock) -> Self {
        let mut manifest = Self::new(clock.date());
        manifest.extras.lived = clock.runtime().map(|at| Lived { time: manifest.believed.time(), at });
        manifest
    }

    /// Its count, as of now.
    pub fn count(&self, clock: &TrustedClock) -> Timestamp {
        let mut believed = self.believed;
        believed.advance(self.extras.lived.clone().as_mut(), clock, Timestamp(0), self.retention);
        believed.time()
    }

    pub fn encode(&self) -> Bytes {
        let fields = keys::encode_extended(self, self.anchor.as_ref());
        let layers = self
            .layers
            .iter()
            .zip(0..)
            .map(|(layer, at)| (at, layer.cut.clone(), layer.shares, layer.inline.clone()));
        let layers = layers.filter(|(_, cut, shares, inline)| {
            inline.is_some() || *cut != Cut::default() || *shares != Shares::default()
        });
        let details = Details { layers: layers.collect(), pinned: self.pinned.clone() };
        let details = Some(details).filter(|it| !it.layers.is_empty() || self.is_reshaped());
        if self.extras == Extras::default() && details.is_none() {
            return fields;
        }
        let extras = serde_json::to_string(&self.extras).expect("our own types can be encoded");
        let format = match (self.extras.are_of_version_7(), self.is_reshaped()) {
            (false, _) => AFTER_VERSION_7,
            (true, true) => RESHAPED,
            (true, false) => WITH_EXTRAS,
        };
        let bytes = match details {
            Some(details) => postcard::to_extend(&(fields, extras, details), vec![format]),
            None => postcard::to_extend(&(fields, extras), vec![format]),
        };
        bytes.expect("our own types can be encoded").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let fields = |bytes| keys::decode_extended(bytes).map(|(fields, anchor)| Self { anchor, ..fields });
        let [WITH_EXTRAS | RESHAPED | AFTER_VERSION_7, parts @ ..] = bytes else { return fields(bytes) };
        let damaged = || Error::Damaged("a manifest is unreadable".into());
        let ((rest, extras), details): ((&[u8], &str), _) =
            postcard::take_from_bytes(parts).map_err(|_| damaged())?;
        let Details { layers, pinned } = if details.is_empty() {
            Details::default()
        } else {
            match postcard::take_from_bytes(details).map_err(|_| damaged())? {
                (details, []) => details,
                _ => return Err(unknown_field("after its layers")),
            }
        };
        let mut manifest = Self { extras: Extras::decode(extras)?, pinned, ..fields(rest)? };
        for (at, cut, shares, inline) in layers {
            let layer = manifest
                .layers
                .get_mut(at as usize)
                .filter(|it| cut.first_pack < it.packs().end)
                .ok_or_else(damaged)?;
            (layer.cut, layer.shares, layer.inline) = (cut, shares, inline);
        }
        Ok(manifest)
    }

    /// Whether it has anything that came with protocol version 5, and can't be ignored.
    pub fn is_reshaped(&self) -> bool {
        let is_new = |layer: &Layer| match layer.kind {
            Kind::Changes | Kind::Staged => false,
            Kind::Base => layer.first != layer.last,
            Kind::Part | Kind::Full | Kind::Pinned => true,
        };
        self.all_layers().any(|layer| is_new(layer) || layer.inline.is_some() || layer.id.host.is_some())
    }

    /// Its layers, and those of the pinned versions.
    pub fn all_layers(&self) -> impl Iterator<Item = &Layer> {
        self.layers.iter().chain(self.pinned.layers())
    }

    /// How many of the oldest layers a collection has begun to replace, if it has not finished.
    pub fn unfinished(&self) -> usize {
        let Some(part) = self.layers.first().filter(|it| it.kind == Kind::Part) else { return 0 };
        let run = self.layers.chunk_by(Layer::is_continued_by).next().unwrap_or_default();
        let cut = &run[..run.iter().take_while(|it| it.cut != Cut::default()).count()];
        let is_new = |it: &Layer| {
            matches!(it.kind, Kind::Part | Kind::Base) && (it.first, it.last) == (part.first, part.last)
        };
        if cut.iter().all(is_new) { 0 } else { cut.len() }
    }

    pub async fn get(store: &dyn CommitStore, keys: &Keys) -> Result<Option<Self>, Error> {
        store.get(keys.manifest.clone()).await?.map(|bytes| Self::decode(&bytes)).transpose()
    }

    /// Whether it has the order that all code takes for granted, as one from outside may not.
    pub fn is_ordered(&self) -> bool {
        let (gc_horizon, folded) =
            ((self.gc_horizon.version, self.gc_horizon.time), (self.folded.version, self.folded.time));
        let (parts, layers): (Vec<_>, Vec<_>) = self.layers.iter().partition(|it| it.kind == Kind::Part);
        let spans = layers.into_iter().flat_map(|it| {
            // What is being collected still has the versions before the GC horizon.
            let oldest = if it.cut == Cut::default() { Default::default() } else { gc_horizon };
            [(it.first, it.first_time).max(oldest), (it.last, it.last_time).max(oldest)]
        });
        let all: Vec<_> = [gc_horizon].into_iter().chain(spans).chain([folded]).collect();
        all.is_sorted_by(|a, b| a.0 <= b.0 && a.1 <= b.1)
            && parts.iter().all(|it| it.last <= folded.0)
            && self.layers.iter().all(|it| it.first <= it.last && it.kind != Kind::Pinned)
            && self.layers.last().is_none_or(|it| it.kind != Kind::Part)
            && self.extras.gaps.iter().all(|it| it.after < it.resumes)
    }

    /// A copy that does not keep its layers from the sweep, and has no pinned versions.
    pub fn unreferenced(&self) -> Self {
        let mut copy = Self { pinned: Pinned::default(), ..self.clone() };
        copy.layers.iter_mut().for_each(|layer| layer.reference = LayerRef::default());
        copy
    }

    pub fn is_damaged(&self, layer: &Layer) -> bool {
        !self.extras.damaged.is_empty() && self.extras.damaged.contains(&layer.fingerprint())
    }

    /// The layers that are known to be damaged, oldest first.
    pub fn damaged_layers(&self) -> impl Iterator<Item = &Layer> {
        self.layers.iter().filter(|layer| self.is_damaged(layer))
    }

    /// Forgets the damage to layers that it has no more.
    pub fn forget_old_damage(&mut self) {
        self.extras.damaged = self.damaged_layers().map(Layer::fingerprint).collect();
    }

    /// Leaves out of the layers all that comes after a commit.
    pub fn clip_layers(&mut self, last: &Commit) {
        self.layers.retain(|layer| layer.first <= last.version);
        for layer in &mut self.layers {
            (layer.last, layer.last_time) = (layer.last.min(last.version), layer.last_time.min(last.time));
        }
    }

    /// How many of the first `count` layers can stand without the rest. Staged pages cannot be parted from the rest
    /// of their commit, which begins the next layer.
    pub fn whole_commits(&self, mut count: usize) -> usize {
        while count > 0
            && self.layers.get(count).is_some_and(|next| next.first == self.layers[count - 1].last)
        {
            count -= 1;
        }
        count
    }

    /// Makes this the manifest of `holder`, and returns the writes that keep others' layers for it.
    pub fn borrow_layers(&mut self, holder: DatabaseId) -> Vec<Op> {
        let mut fork_refs = BTreeMap::<DatabaseId, Vec<LayerId>>::new();
        for layer in self.layers.iter().filter(|layer| layer.id.home != holder && layer.inline.is_none()) {
            fork_refs.entry(layer.id.home).or_default().push(layer.id);
        }
        self.lenders = fork_refs.keys().copied().collect();
        fork_refs
            .iter()
            .map(|(home, layers)| Op::Put(Keys::of(*home).fork_ref(holder), keys::encode(layers)))
            .collect()
    }

    /// The place of the layer after this one, or of the first.
    pub fn place_after(&self, layer: Option<LayerId>) -> usize {
        self.layers.iter().rposition(|it| Some(it.id) == layer).map_or(0, |at| at + 1)
    }

    /// Where these layers are. Whoever rewrites layers has reserved them, so they have not been replaced.
    pub fn place_of(&self, layers: &[Layer]) -> Range<usize> {
        let start = self.layers.iter().position(|layer| layer.id == layers[0].id);
        let start = start.expect("reserved layers stay in the manifest");
        start..start + layers.len()
    }
}

/// The manifest as the commit store has it.
pub(crate) struct Publisher {
    pub stored: Bytes,
    /// A manifest whose write has no known outcome yet. It keeps its layers referenced, and is written again
    /// before any other is.
    pub unsettled: Option<Arc<Manifest>>,
}

impl Keeper for History {
    fn settled_sequence(&self) -> BoxFuture<'_, Result<u64, Error>> {
        Box::pin(async { self.settled().await.map(|_| self.manifest().sequence) })
    }

    fn confirm(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(self.confirm_ownership())
    }
}

impl History {
    /// Changes the manifest, and trims the log to match. After an error the change may still be made.
    pub(crate) async fn publish(&self, change: impl FnOnce(&mut Manifest)) -> Result<(), Error> {
        let mut publisher = self.settled().await?;
        let mut manifest = Manifest::clone(&self.manifest());
        change(&mut manifest);
        manifest.sequence += 1;
        self.times().save_count(&mut manifest);
        self.times().save_steps(&mut manifest);
        self.save_origins(&mut manifest);
        publisher.unsettled = Some(Arc::new(manifest));
        self.settle(&mut publisher).await
    }

    /// Completes any change of the manifest that is under way, or whose outcome is unknown.
    pub async fn settle_manifest(&self) -> Result<(), Error> {
        self.settled().await.map(drop)
    }

    /// While the guard is held, the manifest in memory is the one in the store.
    pub(crate) async fn settled(&self) -> Result<tokio::sync::MutexGuard<'_, Publisher>, Error> {
        let mut publisher = self.publisher.lock().await;
        self.settle(&mut publisher).await?;
        Ok(publisher)
    }

    async fn settle(&self, publisher: &mut Publisher) -> Result<(), Error> {
        let Some(manifest) = publisher.unsettled.clone() else { return Ok(()) };
        let (key, value) = (&self.keys.manifest, manifest.encode());
        let unchanged = Guard { key: key.clone(), value: Some(publisher.stored.clone()) };
        let trim = Op::Delete(self.keys.log_through(manifest.folded.version));
        let mut ops = vec![Op::Put(key.clone(), value.clone()), trim];
        if self.checkpointer.is_some() && manifest.folded.version > self.manifest().folded.version {
            ops.push(Op::Put(self.keys.unstored(), keys::encode(&manifest.folded.version)));
        }
        let write = Write { guards: vec![self.keys.owned_in(self.epoch), unchanged], ops };
        if !keys::write(&*self.store, write).await?
            && self.store.get(key.clone()).await?.as_ref() != Some(&value)
        {
            self.confirm_ownership().await?;
            return Err(Error::Damaged("the manifest has changed under its owner".into()));
        }
        *publisher = Publisher { stored: value, unsettled: None };

        let mut state = self.versions.state.write();
        let weight_after = |manifest: &Manifest| -> u64 {
            state.memtable.segments_after(manifest.folded.version).map(|segment| segment.weight).sum()
        };
        let folded = weight_after(&state.manifest) - weight_after(&manifest);
        let cells = [&state.manifest, &manifest].map(|it| self.archive.cell_for(self.id, it));
        if cells[0] != cells[1] {
            self.archive.recount(cells[1], 0, state.unfolded);
            self.archive.recount(cells[0], state.unfolded, 0);
        }
        state.unfolded -= folded;
        state.manifest = manifest;
        self.versions.publish(&state);
        self.archive.recount(cells[1], state.unfolded + folded, state.unfolded);
        self.maintenance.fold_soon();
        self.maintenance.tidy_soon();
        Ok(())
    }

    /// Succeeds if nobody had taken over at some moment during the call.
    pub(crate) async fn confirm_ownership(&self) -> Result<(), Error> {
        match keys::get(&*self.store, &self.keys.fence).await? {
            Some(Fence::Owned(epoch)) if epoch == self.epoch => Ok(()),
            Some(Fence::Dropped) => Err(Error::Dropped),
            _ => Err(Error::Deposed),
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefold_format::Version;

    use super::*;
    use crate::extras::CopyKind;

    fn with_extras(json: &str) -> Vec<u8> {
        let fields = Manifest::new(Timestamp(1)).encode();
        postcard::to_extend(&(fields, json), vec![WITH_EXTRAS]).unwrap()
    }

    #[test]
    fn a_field_that_is_not_known_is_refused_however_deep_it_lies() {
        Manifest::decode(&with_extras(r#"{"backdated":{"by":1,"until":2}}"#)).unwrap();
        for json in [r#"{"later":1}"#, r#"{"backdated":{"by":1,"until":2,"later":3}}"#] {
            let refusal = Manifest::decode(&with_extras(json));
            assert!(matches!(refusal, Err(Error::Invalid(why)) if why.contains("later")), "{json}");
        }
        let details = postcard::to_extend(&(Details::default(), 7), with_extras("{}")).unwrap();
        assert!(matches!(Manifest::decode(&details), Err(Error::Invalid(_))));
    }

    #[test]
    fn version_7_can_read_just_those_manifests_from_which_it_would_drop_nothing() {
        let is_readable = |manifest: &Manifest| (1..=RESHAPED).contains(&manifest.encode()[0]);
        let mut manifest = Manifest::new(Timestamp(1));
        manifest.extras.hold = Some(Timestamp(2));
        assert!(is_readable(&manifest));
        manifest.extras.lived = Some(Lived { time: Timestamp(1), at: Default::default() });
        assert!(!is_readable(&manifest));
        assert_eq!(Manifest::decode(&manifest.encode()).unwrap().extras, manifest.extras);
        // So its backups go on.
        manifest.extras = manifest.extras.copied(CopyKind::Checkpoint);
        assert!(is_readable(&manifest) && manifest.extras.hold.is_some());
        assert_eq!(manifest.extras.copied(CopyKind::Fork(Version(0))).hold, None);
    }
}
