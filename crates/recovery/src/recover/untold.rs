//! Telling the operator of each loss, even if the run that met it was killed.
//!
//! The cluster is given the words before the database is adopted. Every run reports all that the cluster has, and has it
//! forget them only once they have been printed.

use pagefold_format::DatabaseId;
use pagefold_protocol::recovery::{Answer, Request, State, Untold};

use super::{Recovery, Report, unexpected};
use crate::{Cluster, Error};

pub(super) async fn list(cluster: &Cluster) -> Result<Vec<Untold>, Error> {
    let mut all = Vec::<Untold>::new();
    loop {
        let after = all.last().map(|it| it.database).unwrap_or_default();
        match cluster.step(Request::ListUntold { after }).await? {
            Answer::Untold(more) if !more.is_empty() => all.extend(more),
            Answer::Untold(_) => return Ok(all),
            _ => return Err(unexpected()),
        }
    }
}

pub(super) async fn set(cluster: &Cluster, database: DatabaseId, problems: Vec<String>) -> Result<(), Error> {
    Ok(cluster.step(Request::SetUntold(Untold { database, problems })).await.map(drop)?)
}

impl Recovery<'_> {
    /// Reports what is untold of the databases that have come back.
    pub(super) async fn note_untold(&self) -> Result<(), Error> {
        let untold = list(self.cluster).await?;
        if untold.is_empty() {
            return Ok(());
        }
        let mut inventory = self.cluster.call(|admin| admin.inventory()).await?.found;
        inventory.retain(|(it, state)| {
            let name = it.name.as_str();
            let own_name = name.strip_suffix(&format!(".recovered-{}", it.id)).unwrap_or(name);
            *state != State::Recovering && self.options.includes(own_name)
        });
        let mut report = self.report.borrow_mut();
        for Untold { database, mut problems } in untold {
            let count = problems.len();
            problems.retain(|it| !report.problems.contains(it));
            if problems.len() < count || inventory.iter().any(|(it, _)| it.id == database) {
                report.problems.extend(problems);
                report.untold.push(database);
            }
        }
        Ok(())
    }
}

impl Report {
    /// Says that the operator has been given the problems, so that no later run repeats them.
    pub async fn mark_as_told(&self, cluster: &Cluster) -> Result<(), Error> {
        for database in &self.untold {
            set(cluster, *database, Vec::new()).await?;
        }
        Ok(())
    }
}
