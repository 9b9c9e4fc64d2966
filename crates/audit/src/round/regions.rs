//! A round in two regions: faults in the first while the second follows it, a promotion, and faults in the second.

use std::path::Path;
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Context, Result};
use fastrand::Rng;
use rustix::process::Signal;

use super::Round;
use crate::client::pool::Pool;
use crate::client::{DATABASES, Subject};
use crate::cluster::Cluster;
use crate::feature::Feature;
use crate::operator::region::Follower;
use crate::record::{Event, Mark, now};

/// The old source's clients keep trying for this long after the promotion.
const STRAGGLING: Duration = Duration::from_secs(3);

impl Round<'_> {
    pub(super) fn torment_two_regions(
        &mut self,
        second: Cluster,
        folder: &Path,
        length: Duration,
    ) -> Result<()> {
        let seed = self.options.setup.seed;
        let mut follower = Follower::start(second, &self.injector.cluster, folder, !seed)?;
        let mut visitors = self.injector.clients.for_follower(&follower.cluster);
        // One with a short window may be copied afresh, which ends the connections to it.
        for (position, database) in
            DATABASES.iter().enumerate().filter(|(_, database)| database.window.is_none())
        {
            if self.injector.clients.list_databases().contains(&database.name) {
                visitors.start_visitor(Subject::Lists(position))?;
            }
        }
        self.torment(seed, length * 2 / 3)?;
        self.note_digests()?;

        let source_is_lost = self.options.setup.has(Feature::LostSource);
        let kind = if source_is_lost { "Region:Loss" } else { "Region:Promotion" };
        let mut mark = Mark { kinds: vec![kind.into()], outage: source_is_lost, ..Mark::default() };
        let mut rng = Rng::with_seed(seed);
        let promoted = match source_is_lost {
            true => self.promote_without_source(&mut follower, &mut rng, &mut mark),
            false => self.promote(&mut follower, &mut rng, &mut mark),
        };
        let moved = promoted.and_then(|()| self.leave_for(follower.cluster, visitors));
        mark.end = now();
        let recovered = moved.and_then(|()| self.recover(mark.end));
        mark.recovered = now();
        eprintln!("        {kind}");
        self.recorder.write(&Event::Mark(mark))?;
        recovered.context("in the promotion")?;
        self.torment(!seed, length / 3)
    }

    /// The clients and the operator work on through it, and a server of the source is killed.
    fn promote(&mut self, follower: &mut Follower, rng: &mut Rng, mark: &mut Mark) -> Result<()> {
        mark.start = now();
        let servers =
            Vec::from_iter(self.injector.cluster.nodes().into_iter().filter(|node| node.role == "server"));
        let (victim, delay) = (rng.choice(servers).context("no server runs")?, rng.u64(..1500));
        mark.victims.push(victim.name.clone());
        let promotion = thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_millis(delay));
                victim.signal(Signal::KILL);
            });
            follower.promote(false, rng)
        })?;
        self.recorder.write(&Event::Promotion(promotion))?;
        thread::sleep(STRAGGLING);
        follower.stop_following().and(self.operator.dismiss())
    }

    /// The source is killed under load, and comes back to its clients with nobody to tell it what has happened.
    fn promote_without_source(
        &mut self,
        follower: &mut Follower,
        rng: &mut Rng,
        mark: &mut Mark,
    ) -> Result<()> {
        // What the commands have said stays true, since only later commits are lost.
        let settled = self.operator.dismiss().and_then(|()| follower.catch_up());
        thread::sleep(Duration::from_millis(rng.u64(..1000)));
        mark.start = now();
        settled?;
        self.injector.cluster.kill();
        self.recorder.write(&Event::Promotion(follower.promote(true, rng)?))?;
        follower.stop_following()?;
        self.injector.cluster.start()?;
        thread::sleep(2 * STRAGGLING);
        Ok(())
    }

    /// Ends the first region, and gives the second the same work.
    fn leave_for(&mut self, cluster: Cluster, clients: Pool) -> Result<()> {
        let dismissed = mem::replace(&mut self.injector.clients, clients).dismiss_workers();
        self.injector.cluster = cluster;
        for (databases, workers) in self.options.setup.workers() {
            self.injector.clients.start_workers(&databases, workers)?;
        }
        dismissed
    }
}
