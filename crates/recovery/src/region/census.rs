//! Which databases the two clusters have, and which is a copy of which.

use std::collections::{BTreeMap, BTreeSet};

use pagefold_access::Scope;
use pagefold_client::Name;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::admin::Listing;
use pagefold_protocol::recovery::State;
use pagefold_protocol::region::Overview;

use super::Pair;
use crate::Error;

/// A name, and when its database was created. A copy has both from its original, so nothing else has to link them.
pub type Key = (Name, Timestamp);

/// What the two clusters have of one database.
#[derive(Clone, Default, PartialEq)]
pub struct Subject {
    pub original: Original,
    pub copies: Vec<(Listing, State)>,
}

#[derive(Clone, Default, PartialEq)]
pub enum Original {
    /// The source's commit store has no record of it. That is so both long after a drop and after a loss.
    #[default]
    Unlisted,
    /// It has been deleted, or its drop can no longer be undone.
    Erased(DatabaseId),
    /// At one time, and until another.
    Dropped(Listing, (Timestamp, Timestamp)),
    /// The source has lost it, and has not recovered it yet.
    Lost,
    Live(Listing),
}

impl Subject {
    /// The copy that has the name.
    pub fn live_copy(&self) -> Option<&Listing> {
        self.copies.iter().find(|(_, state)| *state == State::Live).map(|(listing, _)| listing)
    }
}

impl Pair {
    /// Fails unless every group of both answers, and the source still has this identity.
    pub(super) async fn census(&self, identity: u64) -> Result<(BTreeMap<Key, Subject>, Overview), Error> {
        // In this order, so that no copy is newer than the list of originals.
        let copies = self.follower.call(|admin| admin.inventory()?.whole()).await?;
        let originals = self.source.call(|admin| admin.inventory()?.whole()).await?;
        let key = |listing: &Listing| (listing.name.clone(), listing.created);
        let known = BTreeSet::from_iter(originals.iter().map(|(listing, _)| key(listing)));
        let needs_names = originals.iter().any(|(_, state)| *state == State::Unnamed)
            || copies.iter().any(|(listing, state)| *state == State::Live && !known.contains(&key(listing)));
        let names = if needs_names { self.source.call(|admin| admin.list()).await? } else { Vec::new() };
        // A date that is ahead ends no drop.
        let counted = self.source.now().await?.certain;
        // Last, since a URL can come to lead to another cluster, whose lack of a database says nothing.
        let overview = self.source_with(identity).await?;
        self.in_source.note(&originals);
        self.in_follower.note(&copies);

        let mut subjects = BTreeMap::<Key, Subject>::new();
        for (listing, state) in copies.into_iter().filter(|(_, state)| *state != State::Destroyed) {
            subjects.entry(key(&listing)).or_default().copies.push((listing, state));
        }
        for listing in names.iter().filter(|listing| !known.contains(&key(listing))) {
            subjects.entry(key(listing)).and_modify(|subject| subject.original = Original::Lost);
        }
        let named = BTreeSet::from_iter(names.iter().map(|listing| listing.id));
        for (listing, state) in originals {
            let subject = subjects.entry(key(&listing)).or_default();
            let (has_copy, original) = (subject.live_copy().is_some(), &mut subject.original);
            *original = match (state, &original) {
                (State::Live, _) => Original::Live(listing),
                (State::Unnamed, _) if named.contains(&listing.id) => Original::Live(listing),
                // Without a copy there is nothing to follow until the recovery succeeds, which it may never do.
                (State::Recovering, Original::Unlisted | Original::Erased(_)) if has_copy => Original::Lost,
                (State::Dropped { at, .. }, Original::Dropped(_, (later, _))) if at < *later => continue,
                (_, Original::Live(_)) => continue,
                (State::Dropped { at, until }, _) if until > counted => {
                    Original::Dropped(listing, (at, until))
                }
                (State::Dropped { .. } | State::Destroyed, Original::Unlisted) => {
                    Original::Erased(listing.id)
                }
                _ => continue,
            };
        }
        // Each ends with the command that made it, so a copy would only keep its rows from a purge.
        subjects.retain(|(name, _), _| !Scope::is_working_copy(name.as_str()));
        Ok((subjects, overview))
    }

    /// The source's overview, if it has this identity.
    pub(super) async fn source_with(&self, identity: u64) -> Result<Overview, Error> {
        let overview = Some(self.source.overview().await?).filter(|it| it.identity == identity);
        overview.ok_or_else(|| Error::Refused("another cluster answers at the source's URL".into()))
    }
}
