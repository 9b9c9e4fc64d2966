//! The releases of etcd whose files we know, and what their flags are called.
//!
//! The rule for rejoining reads a stopped member's files, and adds to its log. Under any other release it could take
//! a sound file for a damaged one, or write what that release misreads. So no member is started, or touched, there.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};

/// The second numbers of 3.x. From 3.8 on there are no `.snap` files, by which we tell how far a log reaches back.
const KNOWN: RangeInclusive<u32> = 4..=7;

#[derive(Clone, Copy, Debug)]
pub struct Release(u32);

impl Release {
    /// Takes the first line that `etcd --version` prints.
    pub fn parse(line: &str) -> Result<Self> {
        let minor =
            line.strip_prefix("etcd Version: 3.").and_then(|rest| rest.split('.').next()?.parse().ok());
        minor.filter(|minor| KNOWN.contains(minor)).map(Self).with_context(|| {
            let (first, last) = KNOWN.into_inner();
            format!(
                "Pagefold knows the files of etcd 3.{first} to 3.{last}, and leaves those of \"{line}\" alone"
            )
        })
    }

    /// Fails if it would misread the files of the release that this line names. Other steps are left for etcd to judge.
    pub fn check_follows(self, line: &str) -> Result<()> {
        let (last, patch) = (Self::parse(line)?.0, line.rsplit('.').next().and_then(|it| it.parse().ok()));
        // Earlier ones note a learner's promotion only where 3.6 does not look, and every replaced member was a learner.
        let is_ready = self.0 < 6 || last != 5 || patch >= Some(20);
        ensure!(is_ready, "its files are from \"{line}\", so run the latest etcd 3.5 first");
        Ok(())
    }

    /// Makes it list its store's free pages in a map, as later releases do unasked.
    pub fn free_pages_flag(self) -> Option<&'static str> {
        (self.0 < 5).then_some("--experimental-backend-bbolt-freelist-type=map")
    }

    /// Makes it accept a peer that calls from an address which is not in its certificate.
    pub fn any_address_flag(self) -> &'static str {
        match self.0 {
            ..6 => "--experimental-peer-skip-client-san-verification",
            _ => "--peer-skip-client-san-verification",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_early_3_5_does_not_lead_straight_to_3_6() {
        let may = |(from, to)| Release(to).check_follows(&format!("etcd Version: {from}")).is_ok();
        assert_eq!([("3.4.23", 5), ("3.5.30", 6), ("3.6.0", 6), ("3.6.2", 7)].map(may), [true; 4]);
        assert_eq!([("3.5.16", 6), ("3.5.19", 7), ("3.8.0", 7)].map(may), [false; 3]);
    }

    #[test]
    fn only_known_releases_are_run_and_each_with_flags_that_it_has() {
        let experimental = |version: &str| {
            let release = Release::parse(&format!("etcd Version: {version}")).ok()?;
            let flags = release.free_pages_flag().into_iter().chain([release.any_address_flag()]);
            Some(flags.filter(|flag| flag.starts_with("--experimental")).count())
        };
        assert_eq!(["3.4.23", "3.5.16", "3.6.0-rc.1", "3.7.5"].map(experimental), [2, 1, 0, 0].map(Some));
        assert_eq!(["3.3.25", "3.8.0", "3.40.1", "4.4.0", ""].map(experimental), [None; 5]);
    }
}
