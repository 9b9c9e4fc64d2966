//! The checks of `pagefold doctor`: what works today, and will hurt later. Each failure says what to change.

mod certificates;
mod machine;
mod stores;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use pagefold_store::etcd::Credentials;

pub use self::machine::examine_nodes;
use crate::report::Health;

/// A server allows for this much between its date and another's.
const SKEW: Duration = Duration::from_secs(1);

/// What one server runs on.
#[derive(Clone)]
pub struct Surroundings {
    /// Its folder.
    pub data: PathBuf,
    /// The URLs of each etcd group.
    pub etcd: Vec<String>,
    /// Whether supervisors run those, so that their limits need no test.
    pub is_etcd_supervised: bool,
    /// Its pack store, or a line for each group's.
    pub packs: Option<String>,
    /// Its own certificate.
    pub certificate: Option<PathBuf>,
}

impl Surroundings {
    /// Checks this process and its machine, and the stores too if asked. All servers share those, so one is enough.
    pub async fn examine(self, name: String, with_stores: bool) -> Vec<Health> {
        let mut findings = vec![
            finding(&name, "open files", machine::open_files()),
            finding(&name, "disk", machine::free_space(&self.data)),
        ];
        let Credentials { authority, certificate, .. } = Credentials::from_env();
        for file in [self.certificate.clone(), authority, certificate].into_iter().flatten() {
            findings.push(examine_certificate(&name, &file));
        }
        if with_stores {
            findings.extend(stores::examine(&self).await);
        }
        findings
    }
}

/// Checks the dates in a PEM file.
pub fn examine_certificate(name: &str, file: &std::path::Path) -> Health {
    finding(name, "certificate", certificates::check(file, SystemTime::now()))
}

/// Checks a time that another machine has told between two of ours.
pub fn examine_clock(name: &str, asked: SystemTime, told: SystemTime, answered: SystemTime) -> Health {
    let check = || {
        for (lead, way) in
            [(told.duration_since(answered), "ahead of"), (asked.duration_since(told), "behind")]
        {
            if let Some(lead) = lead.ok().filter(|lead| *lead > SKEW) {
                bail!("it is {lead:.1?} {way} the machine that asked; run NTP, such as chrony, on both");
            }
        }
        Ok("in step".into())
    };
    finding(name, "clock", check())
}

fn finding(name: &str, check: &str, outcome: Result<String>) -> Health {
    let trouble = outcome.as_ref().err().map(|why| format!("{why:#}"));
    Health { trouble, warning: outcome.ok(), ..Health::of(name, check) }
}

#[test]
fn a_clock_is_wrong_only_by_more_than_the_asking_took() {
    let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let is_wrong = |told| examine_clock("a", at(10), at(told), at(20)).trouble.is_some();
    assert_eq!([8, 10, 20, 22].map(is_wrong), [true, false, false, true]);
}
