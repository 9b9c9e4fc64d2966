//! What a URL names: a database, perhaps as it once was, and what is asked of it.

use pagefold_client::Name;
use pagefold_format::Version;

use crate::failure::{Failure, Kind};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub name: Name,
    pub past: Option<Past>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Past {
    Time(String),
    Version(Version),
}

impl Address {
    /// `NAME`, `NAME@at=TIME` or `NAME@version=N`. Some clients keep no query, and others no path's `@`, so either may have it.
    pub fn parse(path: &str, query: &[(String, String)]) -> Result<Self, Failure> {
        let mut parts = path.split('@');
        let name = parts.next().unwrap_or_default().parse().map_err(|why| Kind::Invalid.because(why))?;
        let in_path = parts.map(|part| part.split_once('=').unwrap_or((part, "")));
        let mut parameters = in_path.chain(query.iter().map(|(key, value)| (&**key, &**value)));
        let past = match (parameters.next(), parameters.next()) {
            (None, _) => None,
            (Some(("at", time)), None) => Some(Past::Time(time.into())),
            (Some(("version", number)), None) if let Ok(number) = number.parse() => {
                Some(Past::Version(Version(number)))
            }
            _ => return Err(Kind::Invalid.because("a URL takes one parameter: at=TIME or version=NUMBER")),
        };
        Ok(Self { name, past })
    }
}

#[test]
fn only_the_past_can_be_added_to_a_name() {
    let past = |path, query: &[(&str, &str)]| {
        let query = Vec::from_iter(query.iter().map(|(key, value)| (key.to_string(), value.to_string())));
        Address::parse(path, &query).map(|it| it.past).ok()
    };
    assert_eq!(past("acme/shop", &[]), Some(None));
    assert_eq!(past("shop@version=7", &[]), Some(Some(Past::Version(Version(7)))));
    assert_eq!(past("shop", &[("at", "-5m")]), Some(Some(Past::Time("-5m".into()))));
    for path in ["", "/etc/passwd", "shop?vfs=unix", "shop&url=x", "shop@url=x", "shop@version=x", "shop@"] {
        assert_eq!(past(path, &[]), None, "{path}");
    }
    assert_eq!(past("shop@version=7", &[("version", "8")]), None);
    assert_eq!(past("shop", &[("versoin", "8")]), None);
}
