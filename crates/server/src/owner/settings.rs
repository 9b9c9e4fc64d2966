//! The owner's copy of its database's settings, which are durable in the manifest.

use std::sync::Arc;

use arc_swap::ArcSwap;
use pagefold_format::PageNo;
use pagefold_history::History;
use pagefold_protocol::rows::{AllocationKind, IdRequest, ValidationMode};
use pagefold_protocol::{DatabaseSettings, Ids, Setting, Validation};
use parking_lot::Mutex;

use super::exact_tables::List;

/// What is stored along with `ids loose` to say that it is meant for every table. Version 3 meant only those with
/// AUTOINCREMENT, and an upgrade must not loosen ids that an application may count on.
pub const LOOSE_IN_EVERY_TABLE: (&str, &str) = ("loose_ids_cover", "every_table");

pub struct SettingsCache {
    current: ArcSwap<Stored>,
    /// Keeps a slow refresh from overwriting a later one.
    refreshing: Mutex<()>,
}

#[derive(PartialEq, Eq)]
struct Stored {
    settings: DatabaseSettings,
    /// Whether it has `ids loose` as version 3 meant that.
    is_loose_only_with_sequences: bool,
    zeroes: bool,
    exact_tables: Option<Arc<List>>,
}

impl SettingsCache {
    pub fn of(history: &History) -> Self {
        Self { current: ArcSwap::from_pointee(stored_in(history)), refreshing: Mutex::new(()) }
    }

    pub fn get(&self) -> DatabaseSettings {
        self.current.load().settings
    }

    /// What writers are told about rows, unless they are to be validated by pages.
    pub fn validation_mode(&self, is_forced: bool) -> Option<ValidationMode> {
        let Stored { settings: DatabaseSettings { validation, ids }, exact_tables, .. } =
            &**self.current.load();
        (*validation != Validation::Pages).then(|| ValidationMode {
            ids: if exact_tables.as_ref().is_some_and(|it| it.covers_all()) { Ids::Exact } else { *ids },
            is_forced,
            is_by_columns: *validation == Validation::Columns,
            exact: exact_tables.iter().flat_map(|it| it.roots()).collect(),
        })
    }

    /// The exceptions to `ids loose`, if it has any.
    pub fn exact_tables(&self) -> Option<Arc<List>> {
        self.current.load().exact_tables.clone()
    }

    /// Whether a table is among those.
    pub fn keeps_exact(&self, table: PageNo) -> bool {
        self.current.load().exact_tables.as_ref().is_some_and(|it| it.covers(table))
    }

    pub fn zeroes(&self) -> bool {
        self.current.load().zeroes
    }

    pub fn is_loose_only_with_sequences(&self) -> bool {
        self.current.load().is_loose_only_with_sequences
    }

    /// Turns requests for loose ids that the database must not have into requests for exact ones. A client can't
    /// be told of the difference, and names more loose ids than it will take.
    pub fn restrict(&self, requests: &mut [IdRequest]) {
        for request in requests.iter_mut().filter(|it| it.kind == AllocationKind::Loose) {
            if self.keeps_exact(request.counter.table) {
                // Its client does not know of the table, and so would never learn not to count on others.
                (request.kind, request.count) = (AllocationKind::Certain, None);
            } else if request.counter.sequence.is_none() && self.is_loose_only_with_sequences() {
                (request.kind, request.count) = (AllocationKind::InOrder, None);
            }
        }
    }

    pub fn refresh(&self, history: &History) {
        let _alone = self.refreshing.lock();
        let stored = stored_in(history);
        if stored != **self.current.load() {
            self.current.store(stored.into());
        }
    }
}

/// The upgrade gate keeps a later release's settings away from this one, so there are none to pass over.
fn stored_in(history: &History) -> Stored {
    let words = history.settings();
    let settings = words.iter().filter_map(|(name, value)| Setting::parse(name, value).ok());
    let zeroes = settings.clone().any(|it| it == Setting::SecureDelete(true));
    let settings = settings.fold(DatabaseSettings::default(), DatabaseSettings::with);
    let is_loose_only_with_sequences =
        settings.ids == Ids::Loose && !words.contains_key(LOOSE_IN_EVERY_TABLE.0);
    let exact_tables = words.get("ids").and_then(|it| List::from_stored(it)).map(Arc::new);
    let settings = if exact_tables.is_some() { settings.with(Setting::Ids(Ids::Loose)) } else { settings };
    Stored { settings, is_loose_only_with_sequences, zeroes, exact_tables }
}
