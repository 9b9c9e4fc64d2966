//! The steps of following and promoting.

use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{self, Cluster, Manage};
use pagefold_protocol::region::{Answer, Request, Step};

use crate::net::{Outcome, Remote, Touch};
use crate::{Admin, Error, Name};

impl Admin {
    /// Asks the server at an address, or else any.
    pub fn ask_region(&self, server: Option<&str>, request: Request) -> Result<Answer, Error> {
        let (network, request) = (&self.client.process()?.network, Cluster::Region(request));
        let Some(server) = server else { return of_region(network.ask_any(request)??.into()) };
        let response =
            network.ask_at(server, &pagefold_protocol::Request::Cluster(request), &mut network.deadline());
        of_region(response.map_err(Error::Unavailable)??)
    }

    /// Asks a server once, on the connections that show it that `pagefold follow` is running. It gives nothing if no answer comes
    /// soon, [`Error::Denied`] if the token is refused, and [`Error::Invalid`] if the server is too old for the request.
    pub fn touch(&self, touch: &Touch, request: Request) -> Result<Option<Answer>, Error> {
        touch.ask(&self.client.process()?.network, request)?.map(of_region).transpose()
    }

    /// Asks the owner of a database, if that still has this name. Without an id, it asks whichever has.
    pub fn region_step(
        &self,
        name: &Name,
        database: Option<DatabaseId>,
        step: Step,
    ) -> Result<Answer, Error> {
        let network = &self.client.process()?.network;
        Remote::open(network, name, false, |mut remote, _| {
            let mut retries = network.deadline();
            while database.is_none_or(|id| id == remote.database()) {
                match remote.manage(Manage::Region(step.clone()), &mut None, &mut retries, network.deadline())
                {
                    Outcome::Answered(answer) => return of_region(answer),
                    Outcome::Failed(error) => return Err(error),
                    Outcome::Lost(reason) => retries.retry(&reason)?,
                    Outcome::Again(retry) => retry.wait(&mut retries)?,
                }
            }
            Err(Error::no_database(name))
        })
    }
}

fn of_region(answer: pagefold_protocol::Answer) -> Result<Answer, Error> {
    match answer {
        pagefold_protocol::Answer::Admin(admin::Answer::Region(answer)) => Ok(answer),
        _ => Err(Error::unexpected_answer()),
    }
}
