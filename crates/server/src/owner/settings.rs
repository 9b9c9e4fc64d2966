//! The owner's copy of its database's settings, which are durable in the manifest.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use arc_swap::ArcSwap;
use pagefold_format::{PageNo, Version};
use pagefold_history::History;
use pagefold_protocol::rows::{AllocationKind, IdRequest, ValidationMode};
use pagefold_protocol::{AllSettings, DatabaseSettings, Ids, Refusal, Setting, Validation};
use parking_lot::Mutex;

use super::Input;
use super::Owner;
use super::exact_tables::List;

/// What is stored along with `ids loose` to say that it is meant for every table. Version 3 meant only those with
/// AUTOINCREMENT, and an upgrade must not loosen ids that an application may count on.
pub const LOOSE_IN_EVERY_TABLE: (&str, &str) = ("loose_ids_cover", "every_table");

// Gains that a forgotten transaction stops its database's writers only for so long. Off because a statement that only
// computes looks idle, and would be ended too. Turn it on, longer than the longest statement, where programs may leave the
// lock open. See journal/ending-a-hold.md.
/// The name of `idle-lock`, whose value is `off` or milliseconds.
pub const IDLE_LOCK: &str = "idle_lock";

pub struct SettingsCache {
    current: ArcSwap<Stored>,
    /// Keeps a slow refresh from overwriting a later one.
    refreshing: Mutex<()>,
    /// How many changes are under way, or have ended with no known outcome.
    doubts: AtomicU64,
}

#[derive(Default, PartialEq, Eq)]
struct Stored {
    settings: DatabaseSettings,
    /// Whether it has `ids loose` as version 3 meant that.
    is_loose_only_with_sequences: bool,
    zeroes: bool,
    exact_tables: Option<Arc<List>>,
    idle_lock: Option<Duration>,
    /// The names of those that this release can't read.
    unknown: Vec<String>,
}

impl SettingsCache {
    pub fn of(history: &History) -> Self {
        Self {
            current: ArcSwap::from_pointee(stored_in(history)),
            refreshing: Mutex::new(()),
            doubts: 0.into(),
        }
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

    pub fn idle_lock(&self) -> Option<Duration> {
        self.current.load().idle_lock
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

impl Owner {
    /// Makes a change to the database, which stays in doubt unless it is done or clearly refused.
    pub async fn in_doubt_during<T>(
        &self,
        change: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        self.settings.doubts.fetch_add(1, SeqCst);
        let outcome = change.await;
        if matches!(outcome, Ok(_) | Err(Refusal::Invalid(_) | Refusal::Denied(_) | Refusal::Recount(_))) {
            self.settings.doubts.fetch_sub(1, SeqCst);
        }
        outcome
    }

    /// Must come before settings are shown, so that a change which has failed can't appear after that.
    pub async fn settle_settings(self: &Arc<Self>) -> Result<(), Refusal> {
        if self.settings.doubts.load(SeqCst) > 0 {
            self.history.settle_manifest().await.map_err(|error| self.failed(error))?;
            self.settings.refresh(&self.history);
            self.tell(Input::SettingsChanged);
        }
        Ok(())
    }

    /// What a copy of one version is to have.
    pub async fn all_settings(self: &Arc<Self>, version: Version) -> Result<AllSettings, Refusal> {
        let stored = self.settings.current.load_full();
        // With no `..`, so that a new setting does not compile until it is told of.
        let Stored {
            settings: DatabaseSettings { validation, ids },
            is_loose_only_with_sequences,
            zeroes,
            exact_tables,
            idle_lock,
            unknown,
        } = &*stored;
        Ok(AllSettings {
            validation: *validation,
            ids: *ids,
            spares_plain_rowids: *is_loose_only_with_sequences,
            exact_tables: match exact_tables {
                Some(list) => self.exact_tables_at(list, version).await?,
                None => Default::default(),
            },
            secure_delete: *zeroes,
            idle_lock: *idle_lock,
            retention: self.history.retention(),
            unknown: unknown.clone(),
        })
    }
}

/// The only reader of the words in a manifest. A fork, a backup and a follower copy those whole, known or not.
fn stored_in(history: &History) -> Stored {
    let (words, mut stored) = (history.settings(), Stored::default());
    for (name, value) in &words {
        match Setting::parse(name, value) {
            Ok(Setting::Validation(validation)) => stored.settings.validation = validation,
            Ok(Setting::Ids(ids)) => {
                stored.settings.ids = ids;
                stored.is_loose_only_with_sequences =
                    ids == Ids::Loose && !words.contains_key(LOOSE_IN_EVERY_TABLE.0);
            }
            Ok(Setting::SecureDelete(is_on)) => stored.zeroes = is_on,
            Err(_) => match name.as_str() {
                "ids" if let Some(list) = List::from_stored(value) => {
                    (stored.settings.ids, stored.exact_tables) = (Ids::Loose, Some(list.into()));
                }
                IDLE_LOCK => stored.idle_lock = value.parse().ok().map(Duration::from_millis),
                name if name == LOOSE_IN_EVERY_TABLE.0 => {}
                _ => stored.unknown.push(name.clone()),
            },
        }
    }
    stored
}
