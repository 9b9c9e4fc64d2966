//! Moves databases to other servers, or their histories to other cells.

use anyhow::{Context, Result};
use serde_json::Value;

use super::Job;
use crate::cluster::Cluster;
use crate::feature::Feature;
use crate::record::{Event, Location, Move, now};

/// `feature` says whether to move between cells or between servers.
pub(super) fn keep_moving(job: &mut Job, databases: &[&str], feature: Feature) -> Result<()> {
    let locations = locations(&job.cluster, feature)?;
    let locate = |cluster: &Cluster, name: &str| match feature {
        Feature::Cells => cluster.info(name)?["cell"].as_u64().map(Location::Cell),
        _ => cluster.owner(name).map(Location::Server),
    };
    while job.rest(100..700) {
        let database = *job.rng.choice(databases).context("there is no database")?;
        let name = job.cluster.name(database);
        let Some(from) = locate(&job.cluster, &name) else { continue };
        let others = Vec::from_iter(locations.iter().filter(|location| **location != from));
        let to = job.rng.choice(others).context("there is nowhere to move to")?.clone();
        let destination = match &to {
            Location::Server(address) => address.clone(),
            Location::Cell(cell) => format!("--cell={cell}"),
        };
        let start = now();
        let failure =
            job.cluster.command(&["move", &name, &destination]).err().map(|error| format!("{error:#}"));
        let found = failure.is_none().then(|| locate(&job.cluster, &name)).flatten();
        job.recorder.write(&Event::Move(Move {
            database: database.into(),
            to,
            found,
            failure,
            start,
            end: now(),
        }))?;
        // The others return to their servers after a failover, which makes more moves.
        if feature == Feature::Moves && job.rng.bool() {
            _ = job.cluster.command(&["move", &name, "--auto"]);
        }
    }
    Ok(())
}

/// `status` lists them whether or not all is well.
fn locations(cluster: &Cluster, feature: Feature) -> Result<Vec<Location>> {
    let said = cluster.subcommand(&["status", "--json"]).output()?.stdout;
    let rows: Vec<Value> = serde_json::from_slice(&said).context("`status` gave no list")?;
    let location = |row: &Value| match (feature, row["role"].as_str()?, row["name"].as_str()?) {
        (Feature::Cells, _, name) => name.strip_prefix("cell ")?.parse().ok().map(Location::Cell),
        (_, "server", name) if name.contains(':') => Some(Location::Server(name.into())),
        _ => None,
    };
    Ok(rows.iter().filter_map(location).collect())
}
