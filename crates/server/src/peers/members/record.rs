//! A [`Member`] as it is stored. Each version has added its fields at the end, where the ones before it ignore them.
//!
//! A record that is read and written again keeps its bytes, since that is how it is compared.

use std::sync::Arc;

use pagefold_access::KeyringSummary;
use pagefold_format::Timestamp;
use pagefold_protocol::ProtocolVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use super::Member;
use crate::placement::{Relayed, Report};

/// The load by which version 4 knows a starved server.
const STARVED_LOAD: u64 = u64::MAX;

#[derive(Serialize, Deserialize)]
pub struct StoredMember {
    address: String,
    /// As version 4 reads it.
    load: u64,
    databases: u64,
    reported: Timestamp,
    #[serde(default, skip_serializing_if = "Trailing::is_absent")]
    version: Trailing<ProtocolVersion>,
    #[serde(default, skip_serializing_if = "Trailing::is_absent")]
    since_version_5: Trailing<Load>,
    #[serde(default, skip_serializing_if = "Trailing::is_absent")]
    keyring: Trailing<KeyringSummary>,
    /// No server has it before the upgrade to version 7 is complete.
    #[serde(default, skip_serializing_if = "Trailing::is_absent")]
    since_version_7: Trailing<Relaying>,
    /// Likewise, for version 8.
    #[serde(default, skip_serializing_if = "Trailing::is_absent")]
    speed: Trailing<f32>,
}

#[derive(Default, Serialize, Deserialize)]
struct Relaying {
    /// If not, the field before only keeps its place.
    has_keyring: bool,
    relayed: Vec<Relayed>,
    votes: bool,
    core_set: Option<u64>,
    stolen: f32,
    stolen_now: f32,
    relay_homes: Vec<u16>,
}

#[derive(Serialize, Deserialize)]
struct Load {
    load: u64,
    is_starved: bool,
    report: Report,
}

/// A field that an earlier version's record ends before.
#[derive(Default, Serialize)]
#[serde(untagged)]
enum Trailing<T> {
    Present(T),
    #[default]
    Absent,
}

impl<T> Trailing<T> {
    fn when(is_present: bool, value: T) -> Self {
        if is_present { Self::Present(value) } else { Self::Absent }
    }

    fn is_absent(&self) -> bool {
        matches!(self, Self::Absent)
    }

    fn or(self, otherwise: T) -> T {
        if let Self::Present(value) = self { value } else { otherwise }
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        Ok(T::deserialize(rest).map_or(Self::Absent, Self::Present))
    }
}

impl From<Member> for StoredMember {
    fn from(
        Member { address, load, is_starved, databases, reported, version, report, keyring }: Member,
    ) -> Self {
        let mut report = Arc::unwrap_or_clone(report);
        let (relayed, relay_homes) =
            (std::mem::take(&mut report.relayed), std::mem::take(&mut report.relay_homes));
        let Report { votes, core_set, stolen, stolen_now, speed, .. } = report;
        let may_relay = core_set.is_some() || !relayed.is_empty() || speed.is_some();
        let relaying = Relaying {
            has_keyring: keyring.is_some(),
            relayed,
            votes,
            core_set,
            stolen,
            stolen_now,
            relay_homes,
        };
        Self {
            address,
            load: if is_starved { STARVED_LOAD } else { load },
            databases,
            reported,
            version: Trailing::when(version >= ProtocolVersion::V3, version),
            since_version_5: Trailing::when(
                version >= ProtocolVersion::V5,
                Load { load, is_starved, report },
            ),
            keyring: Trailing::when(
                keyring.is_some() || may_relay,
                keyring.unwrap_or(KeyringSummary {
                    hash: [0; 8],
                    has_revocations: false,
                    is_outdated: false,
                }),
            ),
            since_version_7: Trailing::when(may_relay, relaying),
            speed: speed.map_or(Trailing::Absent, Trailing::Present),
        }
    }
}

impl From<StoredMember> for Member {
    fn from(
        StoredMember {
            address,
            load,
            databases,
            reported,
            version,
            since_version_5,
            keyring,
            since_version_7,
            speed,
        }: StoredMember,
    ) -> Self {
        let is_starved = load == STARVED_LOAD;
        let older = Load { load: if is_starved { 0 } else { load }, is_starved, report: Report::default() };
        let (Load { load, is_starved, mut report }, version) =
            (since_version_5.or(older), version.or(ProtocolVersion::V2));
        let Relaying { has_keyring, relayed, votes, core_set, stolen, stolen_now, relay_homes } =
            since_version_7.or(Relaying { has_keyring: true, ..Relaying::default() });
        let keyring = if let (Trailing::Present(keyring), true) = (keyring, has_keyring) {
            Some(keyring)
        } else {
            None
        };
        let speed = if let Trailing::Present(speed) = speed { Some(speed) } else { None };
        report = Report { relayed, votes, core_set, stolen, stolen_now, relay_homes, speed, ..report };
        Self { address, load, is_starved, databases, reported, version, report: report.into(), keyring }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fields that version 4 has.
    type OfVersion4 = (String, u64, u64, Timestamp, ProtocolVersion);

    #[test]
    fn a_relay_reports_its_load_with_or_without_a_keyring() {
        let bytes = postcard::to_stdvec::<OfVersion4>(&("a".into(), 1, 2, Timestamp(3), ProtocolVersion::V4));
        let relayed = vec![Relayed { id: pagefold_format::DatabaseId(4), cores: 0.5, traffic: 6.0 }];
        for keyring in
            [None, Some(KeyringSummary { hash: [7; 8], has_revocations: false, is_outdated: true })]
        {
            let member = Member {
                version: ProtocolVersion::V7,
                report: Report {
                    relayed: relayed.clone(),
                    votes: true,
                    core_set: Some(8),
                    stolen: 0.5,
                    stolen_now: 0.25,
                    relay_homes: vec![9],
                    speed: keyring.map(|_| 10.0),
                    ..Report::default()
                }
                .into(),
                keyring,
                ..postcard::from_bytes(bytes.as_ref().unwrap()).unwrap()
            };
            let read: Member = postcard::from_bytes(&postcard::to_stdvec(&member).unwrap()).unwrap();
            assert_eq!(format!("{read:?}"), format!("{member:?}"));
        }
    }

    #[test]
    fn each_version_sees_that_a_server_of_the_other_is_starved() {
        let bytes = postcard::to_stdvec::<OfVersion4>(&(
            "old".into(),
            u64::MAX,
            3,
            Timestamp(4),
            ProtocolVersion::V4,
        ))
        .unwrap();
        let old: Member = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((old.load, old.is_starved), (0, true));
        assert_eq!(postcard::to_stdvec(&old).unwrap(), bytes);

        let bytes = postcard::to_stdvec(&Member { load: 7, version: ProtocolVersion::V5, ..old }).unwrap();
        assert_eq!(postcard::from_bytes::<OfVersion4>(&bytes).unwrap().1, u64::MAX);
        let new: Member = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((new.load, new.is_starved), (7, true));
    }
}
