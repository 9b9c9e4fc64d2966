//! What has become of the names since the time from which a feed starts. A list of the databases shows only what is left.

use std::collections::{BTreeMap, BTreeSet};

use pagefold_client::{Action, Admin, DroppedDatabase, Error, Listing, LogPart, Name, Outcome};
use pagefold_format::{Label, Timestamp};

use super::cursor::Place;
use crate::pattern::Pattern;

/// When a database was dropped, and by whom if that is known.
pub type Drop = (Timestamp, Option<Label>);

pub struct Drops {
    since: Timestamp,
    /// The last of each name.
    pub last: BTreeMap<Name, Drop>,
    undropped: BTreeSet<Name>,
}

impl Drops {
    /// `listings` must have been taken before, so that no drop falls between the two.
    pub fn since(
        admin: &Admin,
        pattern: &Pattern,
        listings: &[Listing],
        since: Timestamp,
    ) -> Result<Self, Error> {
        let log = admin.action_log(since)?;
        let mut actions = Vec::from_iter(log.iter().flat_map(LogPart::actions));
        actions.retain(|it| it.time >= since && pattern.matches(&it.database));
        actions.sort_by_key(|it| it.time);
        let all = |verb| actions.iter().filter(move |it| may_have_done(it, verb));
        let names = |verb| BTreeSet::from_iter(all(verb).map(|it| it.database.clone()));
        let created = BTreeMap::from_iter(listings.iter().map(|it| (&it.name, it.created)));
        // A recovery may lose the end of the log, and a follower's copy that has made way for another is listed too.
        let (replaced, mut last) = (names("replace"), BTreeMap::new());
        for DroppedDatabase { listing: Listing { name, .. }, at, .. } in listed(admin)? {
            if at >= since && pattern.matches(&name) && !replaced.contains(&name) {
                last.insert(name, (at, None));
            }
        }
        for drop in all("drop") {
            let has_outlived = created.get(&drop.database).is_some_and(|it| *it <= drop.time);
            if drop.outcome == Outcome::Done || !has_outlived {
                last.insert(drop.database.clone(), (drop.time, drop.subject.clone()));
            }
        }
        Ok(Self { since, last, undropped: names("undrop") })
    }

    /// Where to start with a database that has come back from a drop.
    pub fn place_if_back(&self, Listing { name, created, .. }: &Listing) -> Option<Place> {
        // A follower logs only the drop.
        let is_back =
            *created <= self.since && (self.undropped.contains(name) || self.last.contains_key(name));
        is_back.then_some(Place::Undropped(self.since))
    }
}

/// Whether this entry of the cluster's log may have done that to the database which had the name.
pub fn may_have_done(action: &Action, verb: &str) -> bool {
    // That deletes one which had given up the name before.
    let is_by_id = action.verb == "drop" && action.detail.starts_with("id ");
    action.verb == verb && !is_by_id && !matches!(action.outcome, Outcome::Refused(_))
}

/// The dropped databases that are kept, if the token may see them.
pub fn listed(admin: &Admin) -> Result<Vec<DroppedDatabase>, Error> {
    match admin.list_dropped() {
        Err(Error::Denied(_)) => Ok(Vec::new()),
        listed => Ok(listed?.found),
    }
}
