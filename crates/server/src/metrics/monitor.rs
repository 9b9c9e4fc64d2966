//! Metrics and health, over HTTP. `docs/monitoring.md` lists them.
//!
//! They are gathered when they are asked for, from counts that the server keeps anyway.

use std::fmt::Debug;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use pagefold_protocol::admin::Activity;
use pagefold_protocol::fallbacks::ValidationReport;
use pagefold_protocol::locks::Locks;
use pagefold_protocol::obstacle::Obstacle;
use pagefold_protocol::placement::ServerPlacement;
use pagefold_protocol::usage::Load;
use pagefold_sequencer::Gauges;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::access::overload::Work;
use crate::metrics::counters::{
    DATABASE_LOCKS, FAILED_TAKEOVERS, HELD_IN_QUEUE, LOG_WRITES, LONG_REQUESTS, OVERDUE_COMMIT_TRIES,
    REFUSED, RELAYED_COMMITS, RELAYED_SNAPSHOTS, REPAIRS, SERIAL_TIME,
};
use crate::metrics::stages::StageMetrics;
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::roster::{Part, PostState};
use crate::request::refusal;

type Figure<T> = (&'static str, MetricType, &'static str, fn(&T) -> f64);

const ACTIVITY: [Figure<Activity>; 8] = [
    (
        "commits",
        MetricType::Counter,
        "Commits since the database was created; a recovery makes it leap",
        |it| it.version.0 as f64,
    ),
    ("conflicts", MetricType::Counter, "Transactions that lost, under this owner", |it| it.conflicts as f64),
    ("waits", MetricType::Counter, "Waits for a page, under this owner", |it| it.waits as f64),
    ("wait_seconds", MetricType::Counter, "How long those waits took", |it| it.waited.as_secs_f64()),
    ("epoch", MetricType::Gauge, "Rises with each change of owner", |it| it.epoch.0 as f64),
    ("size_bytes", MetricType::Gauge, "The size of the newest version", |it| it.size as f64),
    ("stored_bytes", MetricType::Gauge, "The size of the history's packs", |it| it.stored_bytes as f64),
    ("unfolded_commits", MetricType::Gauge, "Commits that are only in the log", |it| {
        it.unfolded_commits as f64
    }),
];

const VALIDATION: [Figure<ValidationReport>; 4] = [
    ("commits_as_rows", MetricType::Counter, "Commits of rows, under this owner", |it| it.row_commits as f64),
    ("commits_as_pages", MetricType::Counter, "Commits of pages, under this owner", |it| {
        it.page_commits as f64
    }),
    (
        "row_statements",
        MetricType::Counter,
        "Statements that were validated by rows, as clients report",
        |it| it.statements.by_rows as f64,
    ),
    ("fallbacks", MetricType::Counter, "Statements that fell back to pages, as clients report", |it| {
        it.statements.by_pages as f64
    }),
];

const SCHEDULER: [Figure<Gauges>; 6] = [
    ("writers", MetricType::Gauge, "Transactions under way that may write", |it| it.writers as f64),
    ("waiting_writers", MetricType::Gauge, "Those that wait for another", |it| it.waiting as f64),
    ("range_lockers", MetricType::Gauge, "Those that hold or await a range lock", |it| it.lockers as f64),
    ("ticket_holders", MetricType::Gauge, "Those that have an allocation of exact ids", |it| {
        it.allocation_holders as f64
    }),
    ("gates", MetricType::Gauge, "Interior pages that writers queue for", |it| it.escalated_locks as f64),
    ("lowest_concurrency_limit", MetricType::Gauge, "The lowest limit on a class that is waited at", |it| {
        it.lowest_concurrency_limit as f64
    }),
];

const LOCKS: [Figure<Locks>; 2] = [
    ("lock_age_seconds", MetricType::Gauge, "The age of the oldest hold on a lock", |it| {
        it.holds.first().map_or(0.0, |hold| hold.age.as_secs_f64())
    }),
    ("lock_waiters", MetricType::Gauge, "Writers that wait while a lock is held", |it| it.waiters as f64),
];

const LOAD: [Figure<Load>; 4] = [
    ("work_seconds", MetricType::Counter, "Time spent on its requests, under this owner", |it| {
        it.work.as_secs_f64()
    }),
    ("reads", MetricType::Counter, "Transactions that began as readers, under this owner", |it| {
        it.reads as f64
    }),
    ("read_bytes", MetricType::Counter, "The size of its answers, under this owner", |it| {
        it.bytes_read as f64
    }),
    ("written_bytes", MetricType::Counter, "The size of its requests, under this owner", |it| {
        it.bytes_written as f64
    }),
];

/// Adds the metrics that only the server's caller knows.
pub type Addition = Arc<dyn Fn(&mut Registry) + Send + Sync>;

/// Answers until it is cancelled.
pub async fn serve(listener: TcpListener, node: Arc<Node>, addition: Addition) {
    let routes = Router::new()
        .route("/metrics", get(move |node| metrics(node, addition)))
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(ready));
    if let Err(error) = axum::serve(pagefold_web::Visitors::new(listener), routes.with_state(node)).await {
        tracing::error!(%error, "stopped serving metrics");
    }
}

async fn ready(State(node): State<Arc<Node>>) -> (StatusCode, String) {
    let check = async {
        let doing = node.describe()?;
        for group in node.groups.all() {
            group.check_number().await?;
        }
        Ok::<_, pagefold_protocol::Refusal>(doing)
    };
    match check.await {
        Ok(doing) => (StatusCode::OK, doing + "\n"),
        Err(trouble) => (StatusCode::SERVICE_UNAVAILABLE, format!("{trouble}\n")),
    }
}

async fn metrics(State(node): State<Arc<Node>>, addition: Addition) -> impl IntoResponse {
    let hides_names =
        node.members.security.get().is_some_and(|it| it.keyring.is_some() && !it.names_in_metrics);
    let labelled = |owner: Arc<Owner>| {
        let listing = &owner.ownership().listing;
        (if hides_names { listing.id.to_string() } else { listing.name.to_string() }, owner.clone())
    };
    let databases = Vec::from_iter(node.owners.serving().into_iter().map(labelled));
    let mut registry = Registry::with_prefix("pagefold");
    let relayed = node.relayed_databases();
    let relays = |state| relayed.iter().flat_map(|(_, relays)| relays).filter(|it| it.state == state).count();
    let gauges = [
        ("healthy", "Whether the server is fit to own databases", node.describe().is_ok().into()),
        ("databases", "Databases that it owns", databases.len()),
        ("requests_per_second", "Its load at its last report to the cluster", node.heartbeat.load() as usize),
        ("client_bytes", "Memory held for connections and requests", node.tenants.everything.budget.used()),
        ("set_aside", "Databases that it could not open, and has set aside", node.quarantine.count()),
        (
            "relayed_databases",
            "Databases of other servers that it is a relay of",
            node.rosters.databases(Part::Relay).len(),
        ),
        ("relays", "Relays that are serving its own databases", relays(PostState::Serving)),
        ("warming_relays", "Those that have yet to attach, or to do so again", relays(PostState::Warming)),
        ("standbys", "Databases of other servers that it follows", node.standbys.follows().len()),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let ServerPlacement { load, capacity, is_overloaded, .. } = node.placement();
    for (name, help, value) in [
        ("load_cores", "The processor time that its databases use", load),
        ("capacity_cores", "The processor time that they could use", capacity.unwrap_or_default()),
        ("wants_relief", "Whether it wants databases taken off it", is_overloaded.into()),
    ] {
        registry.register(name, help, ConstGauge::new(f64::from(value)));
    }
    let lag = crate::recovery::longest_lag(&node.owners).map(|(lag, _)| lag).unwrap_or_default();
    let help = "The age of the oldest commit that is not yet in a checkpoint";
    registry.register("recovery_lag_seconds", help, ConstGauge::new(lag.as_secs_f64()));
    if let Some((_, age)) = node.backups.last().await {
        let help = "How long ago the last complete backup began";
        registry.register("backup_age_seconds", help, ConstGauge::new(age.as_secs_f64()));
    }
    if let Some(lag) = node.region.lag(node.archive.trusted_clock().date()).await {
        let help = "How far this follower is behind its source";
        registry.register("follower_lag_seconds", help, ConstGauge::new(lag.as_secs_f64()));
    }
    for (name, work) in [("read_backlog", Work::Reads), ("commit_backlog", Work::Commits)] {
        registry.register(
            name,
            "Unfinished work, as a part of its limit",
            ConstGauge::new(node.owners.backlog.fullness(work)),
        );
    }
    registry.register(
        "held",
        "Transactions that waited to begin, the server being busy",
        HELD_IN_QUEUE.clone(),
    );
    registry.register(
        "long_requests",
        "Requests that counted against their tenant's share of time",
        LONG_REQUESTS.clone(),
    );
    registry.register(
        "overdue_commit_tries",
        "Further tries of commits whose rows are out, and that could not go through",
        OVERDUE_COMMIT_TRIES.clone(),
    );
    registry.register("relayed_snapshots", "Readers that began here, at a relay", RELAYED_SNAPSHOTS.clone());
    registry.register(
        "relayed_commits",
        "Commits that were saved through a relay here",
        RELAYED_COMMITS.clone(),
    );
    registry.register("overloaded", "Requests that were refused, the server being too busy", REFUSED.clone());
    registry.register(
        "damage",
        "Requests and rounds of background work that failed because stored data is damaged",
        ConstCounter::new(refusal::damage_met() + node.archive.damage_met()),
    );
    let [disagreeing, disputed] = crate::clocks::witnesses::DISAGREEMENTS.clone();
    registry.register(
        "clock_disagreements",
        "Commits whose writer's clock disagreed with this server's",
        disagreeing,
    );
    registry.register(
        "clock_disputes",
        "Those for which times are refused, as no other machine bore it out",
        disputed,
    );
    registry.register("failed_takeovers", "Takeovers that failed", FAILED_TAKEOVERS.clone());
    registry.register("promotions", "Takeovers as a standby", ConstCounter::new(node.standbys.promotions()));
    registry.register(
        "lag_seconds",
        "How late its threads have lately run",
        ConstGauge::new(node.groups.conditions().lag.worst().as_secs_f64()),
    );
    registry.register("log_write_seconds", "Durable writes to the commit store", LOG_WRITES.clone());
    registry.register("serial_seconds", "Time spent ordering writers, one at a time", SERIAL_TIME.clone());
    let [alone, exclusive] = DATABASE_LOCKS.clone();
    registry.register(
        "alone_seconds",
        "Writers that had a whole database without having asked for its lock",
        alone,
    );
    registry.register("exclusive_lock_seconds", "Writers that had a database's exclusive lock", exclusive);
    for (name, help, counter) in REPAIRS.iter() {
        registry.register(*name, *help, counter.clone());
    }
    registry.register_collector(Box::new(Databases::of(&databases, &ACTIVITY, Owner::totals)));
    registry.register_collector(Box::new(Databases::of(&databases, &VALIDATION, Owner::validation)));
    registry.register_collector(Box::new(Databases::of(&databases, &SCHEDULER, Owner::gauges)));
    registry.register_collector(Box::new(Databases::of(&databases, &LOAD, Owner::total_load)));
    registry.register_collector(Box::new(Databases::of(&databases, &LOCKS, Owner::locks)));
    registry.register_collector(Box::new(Obstacles::of(&databases)));
    registry.register_collector(Box::new(StageMetrics));
    if let Some(space) =
        node.archive.pack_store().space(node.members.home.number).filter(|it| it.is_limited())
    {
        registry.register(
            "pack_store_free_bytes",
            "The room left in its cell",
            ConstGauge::new(space.free as f64),
        );
        registry.register("pack_store_size_bytes", "That cell's size", ConstGauge::new(space.size as f64));
    }
    if let Some(presents) = node.archive.presents() {
        let (reads, bytes) = (ConstCounter::new(presents.reads()), ConstGauge::new(presents.bytes() as f64));
        registry.register("present_reads", "Pages read from the local files of current pages", reads);
        registry.register("present_bytes", "The pages in those files", bytes);
    }
    addition(&mut registry);
    metrics_response(&registry)
}

/// What `/metrics` answers.
pub fn metrics_response(registry: &Registry) -> impl IntoResponse + use<> {
    let mut body = String::new();
    text::encode(&mut body, registry).expect("a String takes any text");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
}

/// The obstacles that each database's connections have met, with their counts of fallbacks.
#[derive(Debug)]
struct Obstacles(Vec<(String, Obstacle, u64)>);

impl Obstacles {
    fn of(owners: &[(String, Arc<Owner>)]) -> Self {
        let mut all = Vec::new();
        for (name, owner) in owners {
            let counts = owner.validation().statements;
            all.extend(counts.obstacles().map(|(obstacle, count)| (name.clone(), obstacle, count)));
        }
        Self(all)
    }
}

impl Collector for Obstacles {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let help = "Fallbacks whose cause is the connection and not the statement, as clients report";
        let mut family =
            encoder.encode_descriptor("connection_fallbacks", help, None, MetricType::Counter)?;
        for (database, obstacle, count) in &self.0 {
            let labels = [("database", database.as_str()), ("cause", obstacle.label())];
            ConstCounter::new(*count).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }
}

/// Some figures of each database, by its name.
#[derive(Debug)]
struct Databases<T: 'static> {
    figures: &'static [Figure<T>],
    reports: Vec<(String, T)>,
}

impl<T> Databases<T> {
    fn of(owners: &[(String, Arc<Owner>)], figures: &'static [Figure<T>], report: fn(&Owner) -> T) -> Self {
        let reports = owners.iter().map(|(name, owner)| (name.clone(), report(owner)));
        Self { figures, reports: reports.collect() }
    }
}

impl<T: Debug + Send + Sync> Collector for Databases<T> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for &(name, kind, help, value) in self.figures {
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            for (database, report) in &self.reports {
                let labels = [("database", database.as_str())];
                let metric = family.encode_family(&labels)?;
                match kind {
                    MetricType::Counter => ConstCounter::new(value(report)).encode(metric)?,
                    _ => ConstGauge::new(value(report)).encode(metric)?,
                }
            }
        }
        Ok(())
    }
}
