//! The owner's copy of its database's settings, which are durable in the manifest.

use arc_swap::ArcSwap;
use pagefold_history::History;
use pagefold_protocol::{DatabaseSettings, Setting};
use parking_lot::Mutex;

pub struct SettingsCache {
    current: ArcSwap<DatabaseSettings>,
    /// Keeps a slow refresh from overwriting a later one.
    refreshing: Mutex<()>,
}

impl SettingsCache {
    pub fn of(history: &History) -> Self {
        Self { current: ArcSwap::from_pointee(stored_in(history)), refreshing: Mutex::new(()) }
    }

    pub fn get(&self) -> DatabaseSettings {
        **self.current.load()
    }

    pub fn refresh(&self, history: &History) {
        let _alone = self.refreshing.lock();
        let stored = stored_in(history);
        if stored != self.get() {
            self.current.store(stored.into());
        }
    }
}

/// The upgrade gate keeps a later release's words away from this one, so there are none to pass over.
fn stored_in(history: &History) -> DatabaseSettings {
    let words = history.settings();
    let settings = words.iter().filter_map(|(name, value)| Setting::parse(name, value).ok());
    settings.fold(DatabaseSettings::default(), DatabaseSettings::with)
}
