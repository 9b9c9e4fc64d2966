use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use bytesize::ByteSize;
use futures::FutureExt;
use pagefold_client::RENEW_AFTER;
use pagefold_cluster::Surroundings;
use pagefold_server::{
    CommitStores, Config, DiskCache, Examiner, Options, Places, Presents, RelayCount, Server,
};
use pagefold_store::{Cells, Embedded, Etcd, Objects, files, space};
pub use pagefold_terminal::resolve;

use super::machine_metrics;
use super::status::of_health;
use crate::{daemon, output, security};

/// Run one page server
///
/// With no other options it needs nothing installed, and keeps everything under --data. It prints a
/// line PAGEFOLD_URL=... when it is ready, and stops on SIGINT or SIGTERM.
#[derive(clap::Args)]
pub struct Args {
    /// The folder for this server's data
    #[arg(long, value_name = "DIR", default_value = "pagefold-data")]
    data: PathBuf,
    /// Where to accept clients; port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7433", value_parser = resolve)]
    listen: SocketAddr,
    /// The host:port at which others reach this server, if that is not where it listens
    #[arg(long, value_name = "ADDR")]
    advertise: Option<String>,
    /// Keep commits in this etcd group; repeat it for each group, in the same order on every server
    #[arg(long, value_name = "URL,URL,URL")]
    etcd: Vec<String>,
    /// Whether supervisors run those groups, and so have set their limits
    #[arg(long, env = "PAGEFOLD_ETCD_IS_SUPERVISED", hide = true)]
    etcd_is_supervised: bool,
    /// The number of the etcd group whose databases this server is given first, counting from 0
    #[arg(long, value_name = "GROUP", default_value_t = 0)]
    home: u16,
    /// The rack of this machine. Standbys are put in other racks than their owners
    #[arg(long, value_name = "NAME", env = "PAGEFOLD_RACK")]
    rack: Option<String>,
    /// What this machine's network carries each way in a second, such as 125MB [default: the speed of its card, if that is known]
    #[arg(long, value_name = "SIZE", env = "PAGEFOLD_LINK_SPEED")]
    link_speed: Option<ByteSize>,
    /// Where to keep packs, which all servers must share; or a line for each etcd group [default: DIR/packs]
    #[arg(long, value_name = "PATH|s3://BUCKET", env = "PAGEFOLD_PACKS", hide_env_values = true)]
    packs: Option<String>,
    /// The memory for pages
    #[arg(long, value_name = "SIZE", env = "PAGEFOLD_SERVER_CACHE", default_value = "1GiB")]
    cache: ByteSize,
    // Gains: a takeover and one query took 12 ms from copies of packs against 61 from Ceph, in one run. Those are off unless
    // packs are in S3, since a copy of a local folder would only take room. The gain over a folder was not
    // measured. Turn them on if that folder is on a slow or remote disk. See journal/caches.md and journal/present.md.
    /// The room in DIR/cache for copies of packs, and for the current pages of databases that do not fit in memory [default: half
    /// of the disk's free space; without S3, for current pages only]
    #[arg(long, value_name = "SIZE", env = "PAGEFOLD_DISK_CACHE")]
    disk_cache: Option<ByteSize>,
    /// The memory that one database's log may take when it is opened; one that needs more is set aside
    #[arg(long, value_name = "SIZE", env = "PAGEFOLD_REPLAY_MEMORY", default_value = "1GiB")]
    replay_memory: ByteSize,
    /// Where the supervisor that started this server answers
    #[arg(long, hide = true)]
    supervisor: Option<String>,
    /// That supervisor was given the pack store, and does not run it itself
    #[arg(long, env = "PAGEFOLD_PACKS_ARE_GIVEN", hide = true)]
    packs_are_given: bool,
    /// The abstract Unix socket at which that supervisor asks whether this server has hung
    #[arg(long, env = "PAGEFOLD_PROBE_SOCKET", hide = true)]
    probe_socket: Option<String>,
    /// The id from which to number this process's leases, so that the supervisor can revoke them once it has ended
    #[arg(long, env = "PAGEFOLD_FIRST_LEASE", hide = true, requires = "supervisor")]
    first_lease: Option<u64>,
    // A number gains relays with no load to call for them, and 0 none at all. It is not the default because a relay's hop
    // about doubles the time of a write. Set one for tests and benchmarks, or to rule relays out. See
    // journal/placing-relays.md.
    /// Give each database that is in use this many relays, whatever its load; or with `auto`, as many as its load needs [default: auto]
    #[arg(long, value_name = "COUNT|auto", env = "PAGEFOLD_RELAYS", value_parser = relay_count)]
    relays: Option<RelayCount>,
    // 0 turns waiting off, so that a seeded test can pause a writer and validation meets more collisions. No
    // gain in speed is claimed. It is not the default because writers then conflict where they could have
    // waited. Use it in such tests. See journal/serial-replay.md.
    /// How long a silent writer may keep others waiting; with 0, writers conflict instead, and wait only
    /// for one that needs the database to itself
    #[arg(long, value_name = "TIME", default_value = "50ms", value_parser = turn_lease)]
    turn_lease: Duration,
    // Gains tests that reach validation by rows with one writer. It has no gain in speed to measure. Off
    // because a lone writer has nobody to conflict with; turn it on only in tests. See
    // journal/replay-of-rows.md.
    /// For tests: validate by rows wherever that can be done, even for a writer that is the only one
    #[arg(long, env = "PAGEFOLD_FORCE_ROWS", hide = true, value_parser = clap::builder::FalseyValueParser::new())]
    force_rows: bool,
    // Shows that scheduling is only advice: 249,000 attempts under it gave no wrong answer. It has no gain in
    // speed to measure. Off because it delays and fails honest writers; turn it on only in tests. See
    // journal/lock-manager.md.
    /// For tests: often grant, refuse and delay at random, and hand out wrong ids and hints
    #[arg(long, hide = true)]
    schedule_at_random: bool,
    // Gains monitoring and health checks, which was not measured. Off because it needs a port, and shows
    // databases' activity to anyone who reaches that. Turn it on in production, on a private address. See
    // journal/bugs/metrics-show-names.md.
    /// Serve /metrics, /healthz and /readyz over HTTP here; +N means --listen's port plus N
    #[arg(long, env = "PAGEFOLD_METRICS", value_name = "ADDR|+N")]
    metrics: Option<String>,
    #[command(flatten)]
    security: security::Options,
}

fn relay_count(text: &str) -> anyhow::Result<RelayCount> {
    match text.parse() {
        Ok(count @ ..=64) => Ok(RelayCount::Fixed(count)),
        _ if text == "auto" => Ok(RelayCount::ByLoad),
        _ if text.is_empty() => Ok(RelayCount::default()),
        _ => anyhow::bail!("write a number up to 64, or auto"),
    }
}

fn turn_lease(text: &str) -> anyhow::Result<Duration> {
    // With less, a writer that is hard at work could lose its turns between two renewals.
    let shortest = 2 * RENEW_AFTER;
    let is_usable =
        |lease: &Duration| lease.is_zero() || (shortest..=Duration::from_secs(60)).contains(lease);
    let lease = humantime::parse_duration(text).ok().filter(is_usable);
    lease.with_context(|| format!("write 0, or a time from {shortest:?} to a minute, such as 200ms"))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    daemon::run(async {
        let stop = daemon::stop_signal()?;
        tokio::spawn(crate::huge_pages::keep_asking());
        tokio::spawn(crate::thrift::keep_near(args.cache.as_u64()));
        let scheme = args.security.scheme();
        let metrics = args.metrics_address().context("cannot use --metrics")?;
        let (probe_socket, first_lease) = (args.probe_socket.clone(), args.first_lease);
        let (rack, link_speed, relays) = (args.rack.clone(), args.link_speed, args.relays);
        let surroundings = args.surroundings();
        let unchecked = args.etcd.get(usize::from(args.home)).filter(|_| !args.etcd_is_supervised).cloned();
        let (own_disk, config) = (args.supervisor.is_none().then(|| args.data.clone()), args.config()?);
        let identity = config.security.identity.clone();
        let add_metrics = move |registry: &mut _| {
            own_disk.iter().for_each(|folder| machine_metrics::add_lone_server(registry, space::of(folder)));
            let expiry = identity.as_ref().and_then(|identity| identity.borrow().expiry);
            expiry.into_iter().for_each(|expiry| machine_metrics::add_certificate(registry, expiry));
        };
        let mut server = Server::start(config).await?;
        // Only now has an etcd that was started at the same moment come up.
        let warning = match unchecked {
            Some(home) => Etcd::new(&home)?.misfit().await?,
            None => None,
        };
        warning.iter().for_each(|warning| tracing::warn!("{warning}"));
        server.examine_with(examiner(surroundings, server.address().into(), warning));
        metrics.map(|address| server.monitor(address, add_metrics)).transpose()?;
        rack.into_iter().for_each(|rack| server.set_rack(rack));
        relays.into_iter().for_each(|count| server.set_relay_count(count));
        link_speed.into_iter().for_each(|speed| server.set_link_speed(speed.as_u64()));
        first_lease.into_iter().for_each(|id| server.set_first_lease(id));
        if let Some(socket) = probe_socket {
            server.answer_probes(&socket).context("cannot listen for the supervisor's probes")?;
        }
        output::print(format!("PAGEFOLD_URL={scheme}{}", server.address()))?;
        stop.await;
        server.shutdown().await;
        Ok(())
    })
}

/// A bucket is known by its name alone, whatever gateway leads to it.
fn name_of_pack_store(location: &str) -> std::io::Result<String> {
    if let Some(bucket) = location.strip_prefix("s3://") {
        let bucket = bucket.split('?').next().and_then(|it| it.rsplit('@').next()).unwrap_or_default();
        return Ok(bucket.trim_end_matches('/').into());
    }
    let folder = std::fs::canonicalize(location).or_else(|_| std::path::absolute(location))?;
    Ok(folder.display().to_string())
}

fn inode_and_birth(folder: &std::fs::Metadata) -> String {
    let birth = folder.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    format!("{} {}", folder.ino(), birth.as_nanos())
}

fn examiner(surroundings: Surroundings, name: String, warning: Option<String>) -> Examiner {
    let examine = move |with_stores| {
        let findings = surroundings.clone().examine(name.clone(), with_stores);
        findings.map(|findings| findings.into_iter().map(of_health).collect()).boxed()
    };
    Examiner { warning, examine: Box::new(examine) }
}

impl Args {
    fn surroundings(&self) -> Surroundings {
        let data = std::path::absolute(&self.data).unwrap_or_else(|_| self.data.clone());
        Surroundings {
            etcd: self.etcd.clone(),
            is_etcd_supervised: self.etcd_is_supervised,
            packs: self.packs.clone().or_else(|| data.join("packs").to_str().map(Into::into)),
            certificate: self.security.guards.tls_cert.clone(),
            data,
        }
    }

    fn metrics_address(&self) -> anyhow::Result<Option<SocketAddr>> {
        self.metrics.as_ref().map(|wish| machine_metrics::beside(self.listen, wish)).transpose()
    }

    fn wants_disk_cache(&self) -> bool {
        let is_remote = self.packs.as_ref().is_some_and(|packs| packs.starts_with("s3:"));
        self.disk_cache.map_or(is_remote, |size| size.as_u64() > 0)
    }

    /// A server does without a cache that it can't have.
    fn open_disk_cache(&self) -> Option<Arc<DiskCache>> {
        if !self.wants_disk_cache() {
            // No purge would reach what an earlier run has cached. With no room, it is emptied as it opens.
            let folder = Some(self.data.join("cache")).filter(|folder| folder.is_dir())?;
            return DiskCache::open(folder, 0).ok();
        }
        let opened = DiskCache::open(self.data.join("cache"), self.disk_cache.map(|size| size.as_u64()));
        opened.inspect_err(|error| tracing::warn!(%error, "cannot cache packs on the local disk")).ok()
    }

    /// Beside packs in a folder these still save reads and decompression, but are not worth a cache that a purge must find.
    fn presents(&self, disk: Option<&Arc<DiskCache>>) -> Option<Arc<Presents>> {
        match (disk.filter(|_| self.wants_disk_cache()), self.disk_cache) {
            (Some(disk), _) => Some(Presents::within(disk.clone())),
            (None, None) => Some(Presents::beside(self.data.clone())),
            (None, Some(_)) => None,
        }
    }

    /// The data folder itself may hold other things, so one that exists keeps its mode.
    fn create_private_folders(&self) -> anyhow::Result<()> {
        files::create_folder(&self.data)
            .with_context(|| format!("cannot use {} for --data", self.data.display()))?;
        ["cache", "packs"].iter().for_each(|name| files::make_private(&self.data.join(name)));
        self.packs.iter().flat_map(|packs| packs.lines()).for_each(|it| files::make_private(it.as_ref()));
        Ok(())
    }

    fn places(&self) -> std::io::Result<Places> {
        let (data, packs) = (self.data.metadata()?, self.data.join("packs").symlink_metadata());
        let are_inside = self.packs.is_none() && packs.is_ok_and(|it| it.is_dir() && it.dev() == data.dev());
        let locations = self.surroundings().packs.unwrap_or_default();
        let packs = locations.lines().map(name_of_pack_store).collect::<Result<Vec<_>, _>>()?;
        // A folder has the same inode wherever it is mounted.
        let inodes =
            locations.lines().filter_map(|it| Some(inode_and_birth(&Path::new(it).metadata().ok()?)));
        let names = Vec::from_iter(packs.iter().cloned().chain(inodes));
        if are_inside || !self.etcd.is_empty() {
            let disk = (!self.etcd.is_empty()).then(|| inode_and_birth(&data));
            return Ok(Places { packs: names, shown: packs, disk, ..Places::default() });
        }
        // A disk's snapshot has the same inodes, so it takes the device and the boot as well.
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let folder_id = Some(format!("{} {} {}", boot.trim(), data.dev(), data.ino()));
        // A container's host name changes by itself, and a folder that is put back in its place has a new inode.
        let (path, host) = (self.data.canonicalize()?, std::fs::read_to_string("/proc/sys/kernel/hostname")?);
        let folder = [host.trim(), &inode_and_birth(&data)];
        let folder = folder.map(|it| format!("{it} {}", path.display())).into();
        let is_inside =
            |it: &Path| it.starts_with(&path) && it.metadata().is_ok_and(|it| it.dev() == data.dev());
        let beside = |it: &String| Path::new(it).metadata().ok().filter(|it| it.dev() == data.dev());
        let all: Option<Vec<_>> = packs.iter().map(|it| Some(inode_and_birth(&beside(it)?))).collect();
        let together = Vec::from_iter(all.map(|all| format!("{} {}", inode_and_birth(&data), all.join(" "))));
        Ok(Places {
            together,
            folder_id,
            folder,
            holds_packs: packs.iter().map(Path::new).all(is_inside),
            packs: names,
            shown: packs,
            disk: None,
        })
    }

    fn config(self) -> anyhow::Result<Config> {
        self.create_private_folders()?;
        let disk = self.open_disk_cache();
        let options = Options {
            cache_bytes: self.cache.as_u64(),
            replay_bytes: self.replay_memory.as_u64(),
            presents: self.presents(disk.as_ref()),
            disk,
            commits_folder: self.etcd.is_empty().then(|| self.data.join("commits")),
            ..Options::default()
        };
        let security = self.security.load(self.listen)?;
        let commits = if self.etcd.is_empty() {
            CommitStores::Given(vec![Arc::new(Embedded::open(&self.data.join("commits"))?)])
        } else {
            CommitStores::Etcd {
                urls: self.etcd.clone(),
                memos: (!self.etcd_is_supervised).then(|| self.data.clone()),
            }
        };
        let packs = match &self.packs {
            Some(locations) => Cells::open(locations, self.home, options.locator.clone())?,
            None => Arc::new(Objects::folder(&self.data.join("packs"))?),
        };
        Ok(Config {
            places: self.places().context("cannot tell --data from a copy of it")?,
            listen: self.listen,
            advertise: self.advertise,
            supervisor: self.supervisor,
            packs_are_given: self.packs_are_given,
            commits,
            home: self.home,
            security,
            packs,
            options,
            turn_lease: self.turn_lease,
            forces_rows: self.force_rows,
            schedules_at_random: self.schedule_at_random,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_lease_is_zero_or_long_enough_to_be_renewed() {
        assert!(["0", "30ms", "50ms", "60s"].into_iter().all(|text| turn_lease(text).is_ok()));
        assert!(["1ms", "15ms", "29ms", "61s", "soon"].into_iter().all(|text| turn_lease(text).is_err()));
    }
}
