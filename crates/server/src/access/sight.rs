//! How far back into a fork's past a token may see.
//!
//! A version belongs to the database that made it. A token reads a fork's inherited versions only as far back as its scope
//! covers the databases that they came from. It always reads the version that was forked, which is the fork's first content,
//! but not who committed that.

use pagefold_access::Scope;
use pagefold_format::{Version, words};
use pagefold_history::{Error, History, Origin, Summary};
use pagefold_protocol::audit::{Action, Outcome};
use pagefold_protocol::transaction::{Answer, Changes};
use pagefold_protocol::{At, Refusal};

/// One database's history, as the tokens of one scope may see it.
#[derive(Clone, Copy)]
pub struct Sight<'a> {
    pub history: &'a History,
    bound: Bound<'a>,
}

/// Where the sight of a scope ends: at the latest origin that is outside it, if there is one.
#[derive(Clone, Copy)]
pub struct Bound<'a>(Option<&'a Origin>);

impl<'a> Bound<'a> {
    pub fn of(origins: &'a [Origin], scope: &Scope) -> Self {
        let is_covered =
            |it: &Origin| it.name.as_ref().map_or(scope.is_everything(), |name| scope.covers(name));
        Self(origins.iter().rfind(|origin| !is_covered(origin)))
    }

    /// Refuses a version or a time which is out of sight.
    pub fn admit(self, at: At) -> Result<(), Refusal> {
        let Some(Origin { last, time, .. }) = self.0 else { return Ok(()) };
        let asked = match at {
            At::Version(version) if version < *last => format!("version {version}"),
            At::Time(asked) if asked < *time => words::time(asked),
            _ => return Ok(()),
        };
        Err(Refusal::OutOfRange(format!(
            "{asked} is from before this database was forked from one outside the token's scope; for this token its \
             history begins with version {last}, at {}",
            words::time(*time)
        )))
    }

    /// No earlier version is in sight.
    pub fn first(self) -> Version {
        self.0.map_or(Version(0), |origin| origin.last)
    }
}

impl<'a> Sight<'a> {
    pub fn of(history: &'a History, scope: &Scope) -> Self {
        Self { history, bound: Bound::of(history.origins(), scope) }
    }

    /// As [`Bound::first`].
    pub fn first(self) -> Version {
        self.bound.first()
    }

    /// The oldest version that can be opened.
    pub async fn oldest(self) -> Result<Version, Error> {
        Ok(self.history.times().oldest().await?.version.max(self.first()))
    }

    /// Takes the author off a commit of another scope's, and the proof, which can't be checked without the author.
    pub fn censor(self, summary: Summary) -> Summary {
        match summary.commit.version <= self.first() {
            true => Summary { commit: summary.commit, pages: summary.pages, ..Summary::default() },
            false => summary,
        }
    }
}

/// Empties the cache of a client that says it has a version before the `first` in sight, instead of listing what has changed.
pub fn censor_changes(answer: &mut Answer, first: Version) {
    if let Answer::Begun { changes, .. }
    | Answer::BegunWriting { changes, .. }
    | Answer::Locked { changes, .. }
    | Answer::Saved { changes, .. }
    | Answer::Granted { moved: Some((_, changes)), .. }
    | Answer::Acquired { moved: Some((_, changes)), .. } = answer
        && changes.from.is_some_and(|from| from < first)
    {
        *changes = Changes { to: changes.to, ..Changes::default() };
    }
}

/// Takes out of a fork's entry in the cluster's log whichever of its two databases is outside the scope.
pub fn censor_fork(action: &mut Action, scope: &Scope) {
    let Some(child) = action.fork_name() else { return };
    if !scope.covers(child) {
        action.detail = "to a database outside the token's scope".into();
        if let Outcome::Refused(why) = &mut action.outcome {
            *why = "for a reason that may name that database".into();
        }
    } else if let Some(child) = child.parse().ok().filter(|_| !scope.covers(action.database.as_str())) {
        (action.database, action.detail) = (child, "from a database outside the token's scope".into());
    }
}
