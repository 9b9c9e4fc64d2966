//! What placement keeps about one database while this server owns it.

use std::time::Duration;

use pagefold_format::Version;
use tokio::time::Instant;

use crate::owner::Owner;
use crate::ownership::{Appointment, Arrival};
use crate::placement::{Demand, ServerKey, UNTIL_MEASURED, smooth};

/// A database comes into use with requests in so many of eight seconds, and goes out of use after a minute without any.
const SECONDS_UNTIL_IN_USE: u32 = 4;
/// After so many easy seconds in a row, a later strain is not of the database's making.
const SECONDS_UNTIL_CLEARED: u8 = 20;
const LONGEST_BLAME: Duration = Duration::from_secs(600);

pub struct Tracker {
    pub arrival: Arrival,
    pub standby: Option<Appointment>,
    pub moving_to: Option<ServerKey>,
    /// From when its stay counts.
    settles: Instant,
    /// The owner's totals a second ago.
    requests: u64,
    worked: Duration,
    version: Version,
    /// The rates, smoothed.
    load: Option<f32>,
    cores: Option<f32>,
    commits: Option<f32>,
    /// A bit for each second that had a request, the latest lowest.
    active: u64,
    is_in_use: bool,
    /// See [`Demand::brought_strain`].
    blamed_until: Option<Instant>,
    easy_seconds: u8,
}

impl Tracker {
    /// For a database that has just come. It `may_bring_strain` if it was handed to a server that had none.
    pub fn new(owner: &Owner, arrival: Arrival, may_bring_strain: bool) -> Self {
        Self {
            arrival,
            standby: None,
            moving_to: None,
            settles: Instant::now(),
            requests: 0,
            worked: Duration::ZERO,
            version: owner.history().head().version,
            load: None,
            cores: None,
            commits: None,
            active: 0,
            is_in_use: false,
            blamed_until: may_bring_strain.then(|| Instant::now() + LONGEST_BLAME),
            easy_seconds: 0,
        }
    }

    /// The owner's work since the last call of [`Self::weigh`].
    pub fn new_work(&self, owner: &Owner) -> Duration {
        owner.work_time.total() - self.worked
    }

    /// The same for its requests, of which there have been so many in all.
    pub fn new_requests(&self, requests: u64) -> u64 {
        requests - self.requests
    }

    /// Takes in the period that has just ended. `requests` is the total so far.
    pub fn weigh(&mut self, owner: &Owner, requests: u64, period: Duration, overhead: f32, is_at_ease: bool) {
        let (work, version) = (self.new_work(owner), owner.history().head().version);
        smooth(&mut self.load, (requests - self.requests) as f32 / period.as_secs_f32());
        smooth(&mut self.cores, work.div_duration_f32(period) * overhead);
        smooth(&mut self.commits, version.0.saturating_sub(self.version.0) as f32 / period.as_secs_f32());
        self.active = self.active << 1 | u64::from(requests > self.requests);
        (self.requests, self.worked, self.version) = (requests, self.worked + work, version);

        self.is_in_use =
            self.is_in_use && self.active != 0 || (self.active as u8).count_ones() >= SECONDS_UNTIL_IN_USE;
        self.easy_seconds = if is_at_ease { self.easy_seconds.saturating_add(1) } else { 0 };
        self.blamed_until
            .take_if(|until| self.easy_seconds >= SECONDS_UNTIL_CLEARED || *until < Instant::now());
    }

    /// Requests a second.
    pub fn load(&self) -> u64 {
        self.load.unwrap_or_default().round() as u64
    }

    pub fn cores(&self) -> f32 {
        self.cores.unwrap_or_default()
    }

    pub fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    /// Whether the planner can know the database as it is now.
    pub fn is_settled(&self) -> bool {
        self.settles.elapsed().as_secs() >= UNTIL_MEASURED.into()
    }

    /// Has the planner treat the database as one that comes after so long.
    pub fn settle_after(&mut self, time: Duration) {
        self.settles = Instant::now() + time;
    }

    pub fn demand(&self, owner: &Owner, group: u16) -> Demand {
        // Until its record has been read, it may be one that an operator has put here.
        let stay = if self.arrival.is_complete { self.settles.elapsed().as_secs() } else { 0 };
        Demand {
            id: owner.ownership().listing.id,
            group,
            cores: self.cores(),
            bytes: owner.history().head().shape.file_size(),
            commits: self.commits.unwrap_or_default(),
            is_in_use: self.is_in_use,
            is_current: owner.lease().is_in_term() && owner.history().unless_superseded().is_ok(),
            stay: stay.try_into().unwrap_or(u16::MAX),
            brought_strain: self.blamed_until.is_some() && self.arrival.assigned.is_none(),
            standby: self.standby.as_ref().map(|it| it.server.key()),
            moving_to: self.moving_to,
            assigned: self.arrival.assigned,
        }
    }
}
