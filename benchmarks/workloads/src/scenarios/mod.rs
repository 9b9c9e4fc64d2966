//! The scenarios, one file for each schema.

mod autocommit;
mod bank;
mod blobs;
mod counter;
mod files;
mod full_text;
mod hot_rows;
mod log;
mod migration;
mod orm;
mod own_rows;
mod quayline;
mod queue;
mod returning;
pub(crate) mod schema_changes;
mod standard;
mod text_keys;
mod triggers;

/// Every scenario: Quayline's four, then the mixes that show whether a gain is general, and the standard ones.
pub const SCENARIOS: &[crate::Scenario] = &[
    quayline::HOT,
    quayline::SLOW,
    quayline::PEAK,
    quayline::FLEET,
    text_keys::SCENARIO,
    blobs::SCENARIO,
    files::WITH_ROWID,
    files::WITHOUT_ROWID,
    triggers::SCENARIO,
    queue::SCENARIO,
    full_text::SCENARIO,
    full_text::NEIGHBOUR,
    migration::SCENARIO,
    orm::SCENARIO,
    autocommit::SCENARIO,
    log::SCENARIO,
    returning::SCENARIO,
    own_rows::SUMMARIES,
    own_rows::SETTINGS,
    counter::SCENARIO,
    counter::LONE,
    counter::MIXED,
    hot_rows::CACHE,
    hot_rows::STOCK,
    hot_rows::SELLOUT,
    bank::TRANSFERS,
    bank::STALL,
    bank::CRASH,
    standard::tpcc::WITHOUT_ROWIDS,
    standard::tpcc::WITH_ROWIDS,
    standard::tpcb::SCENARIO,
    standard::smallbank::SCENARIO,
    standard::tatp::SCENARIO,
    standard::sysbench::SCENARIO,
    standard::saas::PLAIN,
    standard::saas::WITH_SEARCH,
    standard::saas::WITH_QUEUES,
];

/// What most scenario files need.
mod prelude {
    pub(super) use crate::Keys;
    pub(super) use crate::arguments::params;
    pub(super) use crate::db::Db;
    pub(super) use crate::draw::Draw;
    pub(super) use crate::ids::Source;
    pub(super) use crate::scenario::{Data, Kind, Scenario, Step, expect};

    /// How many rows of about this size fill that many megabytes.
    pub(super) fn rows(mb: f64, bytes_each: i64) -> i64 {
        ((mb * 1e6) as i64 / bytes_each).max(10)
    }
}
