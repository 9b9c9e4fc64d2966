//! What placement keeps about one database while this server owns it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagefold_format::Version;
use tokio::time::Instant;

use crate::owner::Owner;
use crate::ownership::{Appointment, Arrival, Successor};
use crate::placement::{BETWEEN_MOVES_FOR_SPEED, Demand, Reason, ServerKey, UNTIL_MEASURED, smooth};

/// A database comes into use with requests in so many of eight seconds, and goes out of use after a minute without any.
const SECONDS_UNTIL_IN_USE: u32 = 4;
/// After so many easy seconds in a row, a later strain is not of the database's making.
const SECONDS_UNTIL_CLEARED: u8 = 20;
const LONGEST_BLAME: Duration = Duration::from_secs(600);
/// What is left of a peak after a second. Half is gone in two minutes.
const PEAK_KEPT: f32 = 0.994;

pub struct Tracker {
    pub arrival: Arrival,
    pub standby: Option<Appointment>,
    /// Its relays that are serving.
    pub relays: Vec<Successor>,
    pub moving_to: Option<ServerKey>,
    /// From when its stay counts.
    settles: Instant,
    /// The owner's totals a second ago.
    requests: u64,
    worked: Duration,
    version: Version,
    /// Those of requests, and of answers.
    bytes: [u64; 2],
    /// The rates, smoothed.
    load: Option<f32>,
    cores: Option<f32>,
    commits: Option<f32>,
    traffic: Option<f32>,
    peak: f32,
    /// A bit for each second that had a request, the latest lowest.
    active: u64,
    is_in_use: bool,
    /// [`Demand::has_strained`], and until when.
    blame: Option<(f32, Instant)>,
    easy_seconds: u8,
}

impl Tracker {
    /// For a database that has just come, with the server's `supply` if it was handed to one that had no strain.
    pub fn new(owner: &Owner, arrival: Arrival, supply: Option<f32>) -> Self {
        Self {
            arrival,
            standby: None,
            relays: Vec::new(),
            moving_to: None,
            settles: Instant::now(),
            requests: 0,
            worked: Duration::ZERO,
            version: owner.history().head().version,
            load: None,
            cores: None,
            commits: None,
            bytes: [0; 2],
            traffic: None,
            peak: 0.0,
            active: 0,
            is_in_use: false,
            blame: supply.map(|supply| (supply, Instant::now() + LONGEST_BLAME)),
            easy_seconds: 0,
        }
    }

    /// The owner's work since the last call of [`Self::weigh`].
    pub fn new_work(&self, owner: &Owner) -> Duration {
        owner.served.work_time.total() - self.worked
    }

    /// The same for its bytes, in the busier direction.
    pub fn new_bytes(&self, owner: &Owner) -> u64 {
        let [received, sent] = bytes_of(owner);
        (received - self.bytes[0]).max(sent - self.bytes[1])
    }

    /// The same for its requests, of which there have been so many in all.
    pub fn new_requests(&self, requests: u64) -> u64 {
        requests - self.requests
    }

    /// Takes in the period that has just ended. `requests` is the total so far.
    pub fn weigh(&mut self, owner: &Owner, requests: u64, period: Duration, overhead: f32, is_at_ease: bool) {
        let (work, version) = (self.new_work(owner), owner.history().head().version);
        smooth(&mut self.load, (requests - self.requests) as f32 / period.as_secs_f32());
        self.peak =
            smooth(&mut self.cores, work.div_duration_f32(period) * overhead).max(self.peak * PEAK_KEPT);
        smooth(&mut self.commits, version.0.saturating_sub(self.version.0) as f32 / period.as_secs_f32());
        let traffic = self.new_bytes(owner) as f32 / period.as_secs_f32();
        smooth(&mut self.traffic, traffic);
        self.bytes = bytes_of(owner);
        self.active = self.active << 1 | u64::from(requests > self.requests);
        (self.requests, self.worked, self.version) = (requests, self.worked + work, version);

        self.is_in_use =
            self.is_in_use && self.active != 0 || (self.active as u8).count_ones() >= SECONDS_UNTIL_IN_USE;
        self.easy_seconds = if is_at_ease { self.easy_seconds.saturating_add(1) } else { 0 };
        self.blame
            .take_if(|(_, until)| self.easy_seconds >= SECONDS_UNTIL_CLEARED || *until < Instant::now());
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

    /// Whether it has had a request in the last minute.
    pub fn was_asked_lately(&self) -> bool {
        self.active != 0
    }

    /// Whether it has had no request for a minute, and nothing is planned for it.
    pub fn is_dormant(&self) -> bool {
        let Arrival { is_complete, assigned, .. } = self.arrival;
        self.active == 0 && is_complete && assigned.or(self.moving_to).is_none() && self.standby.is_none()
    }

    /// Whether the planner can know the database as it is now.
    pub fn is_settled(&self) -> bool {
        self.settles.elapsed().as_secs() >= UNTIL_MEASURED.into()
    }

    /// Whether it has lately come here for a faster processor.
    pub fn has_come_for_speed(&self) -> bool {
        self.arrival.reason == Some(Reason::SlowProcessor) && self.settles.elapsed() < BETWEEN_MOVES_FOR_SPEED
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
            peak: self.peak,
            traffic: self.traffic.unwrap_or_default(),
            bytes: owner.history().head().shape.file_size(),
            requests: self.load.unwrap_or_default(),
            commits: self.commits.unwrap_or_default(),
            is_in_use: self.is_in_use,
            is_current: owner.lease().is_in_term()
                && owner.history().checkpoints().unless_superseded().is_ok(),
            stay: stay.try_into().unwrap_or(u16::MAX),
            has_strained: self.blame.filter(|_| self.arrival.assigned.is_none()).map(|(supply, _)| supply),
            standby: self.standby.as_ref().map(|it| it.server.key()),
            moving_to: self.moving_to,
            assigned: self.arrival.assigned,
        }
    }
}

fn bytes_of(owner: &Owner) -> [u64; 2] {
    [&owner.served.traffic.request_bytes, &owner.served.traffic.answer_bytes].map(|it| it.load(Relaxed))
}
