//! Creating, forking and dropping databases.
//!
//! The `pagefold` command does each, in a child that has the caller's token. So they mean just what they do at a terminal,
//! and a template's whole file is never read in the gateway's own process.

use std::process::Stdio;
use std::time::Duration;

use pagefold_access::Access;
use pagefold_client::{Error, LONGEST_CHANGE, Name};
use pagefold_web::Limiter;
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::address::{Address, Past};
use crate::callers::Caller;
use crate::failure::{Failure, Kind};

const MOST_AT_ONCE: usize = 16;
const WAIT_FOR_TURN: Duration = Duration::from_secs(5);
const LONGEST_JOB: Duration = Duration::from_secs(600);

/// The body of a `PUT`. Each source may name the past, as a URL does.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    from: Option<String>,
    fork: Option<String>,
}

/// The command's arguments.
pub struct Job(Vec<String>);

impl Job {
    pub fn create(caller: &Caller, name: &Name, Origin { from, fork }: Origin) -> Result<Self, Failure> {
        let source = |text: &str, access| {
            let Address { name, past } = Address::parse(text, &[])?;
            let when = past.map(|past| match past {
                Past::Time(time) => format!("--at={time}"),
                Past::Version(version) => format!("--version={version}"),
            });
            caller.may(access, &name).map(|()| (name, when))
        };
        let (access, mut words, options, parent) = match (from, fork) {
            (None, None) => (Access::Write, vec!["create".into()], None, None),
            (Some(template), None) => {
                let (template, when) = source(&template, Access::Read)?;
                (Access::Write, vec!["create".into(), format!("--from={template}")], when, None)
            }
            (None, Some(parent)) => {
                let (parent, when) = source(&parent, Access::Admin)?;
                (Access::Admin, vec!["fork".into()], when, Some(parent.to_string()))
            }
            (Some(_), Some(_)) => return Err(Kind::Invalid.because("give either from or fork")),
        };
        caller.may(access, name)?;
        words.extend(options.into_iter().chain(["--".into()]).chain(parent).chain([name.to_string()]));
        Ok(Self(words))
    }

    pub fn drop(caller: &Caller, name: &Name) -> Result<Self, Failure> {
        caller.may(Access::Admin, name).map(|()| Self(["drop", "--", name.as_str()].map(Into::into).into()))
    }
}

pub struct Management(Limiter);

impl Management {
    pub fn new() -> Self {
        Self(Limiter::new(MOST_AT_ONCE))
    }

    pub async fn run(&self, caller: &Caller, Job(words): Job) -> Result<(), Failure> {
        let crowded = |_| Kind::TooMany.because("too many databases are being created or dropped; try again");
        let turn = timeout(WAIT_FOR_TURN, self.0.acquire(Some(&caller.tenant))).await.map_err(crowded)?;
        // The file may have been replaced by an upgrade since this started.
        let mut command = Command::new("/proc/self/exe");
        command.args(["gateway", "--"]).args(words);
        command.env("PAGEFOLD_TOKEN", &caller.token).env_remove("PAGEFOLD_TOKEN_FILE");
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true);
        let child =
            command.spawn().map_err(|why| Kind::Unavailable.because(format!("cannot start that: {why}")))?;
        let why = match timeout(LONGEST_JOB, child.wait_with_output()).await {
            Ok(Ok(output)) if output.status.success() => return Ok(()),
            Ok(Ok(output)) => match serde_json::from_slice(&output.stdout) {
                Ok((kind, message)) => return Err(Failure { kind, message }),
                Err(_) => output.status.to_string(),
            },
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it took too long".into(),
        };
        // The child has not waited for its last request to expire, and what the caller finds must be final.
        drop(turn);
        sleep(LONGEST_CHANGE).await;
        Err(Failure::unknown(why))
    }
}

/// What the child prints if its command has failed.
pub fn report(error: &anyhow::Error) -> String {
    let message = format!("{error:#}");
    let failure = match error.chain().find_map(|cause| cause.downcast_ref::<Error>()) {
        // A request that got no answer may have been carried out.
        Some(Error::Unknown(_) | Error::Unavailable(_)) => Failure::unknown(message),
        Some(Error::Invalid(_)) | None => Kind::Refused.because(message),
        Some(cause) => Failure::from(cause.clone()).kind.because(message),
    };
    crate::answer::json(&(failure.kind, failure.message))
}
