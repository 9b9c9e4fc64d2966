//! The owner's copy of its database's settings, which are durable in the manifest.

use arc_swap::ArcSwap;
use pagefold_history::History;
use pagefold_protocol::rows::{AllocationKind, IdRequest};
use pagefold_protocol::{DatabaseSettings, Ids, Setting};
use parking_lot::Mutex;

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
}

impl SettingsCache {
    pub fn of(history: &History) -> Self {
        Self { current: ArcSwap::from_pointee(stored_in(history)), refreshing: Mutex::new(()) }
    }

    pub fn get(&self) -> DatabaseSettings {
        self.current.load().settings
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
            if request.counter.sequence.is_none() && self.is_loose_only_with_sequences() {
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
    Stored { settings, is_loose_only_with_sequences, zeroes }
}
