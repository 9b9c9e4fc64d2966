//! The files that guard a server. They are read again when they change, so rotation needs no restart.

use std::ffi::OsString;
use std::fs::Metadata;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use pagefold_access::Keyring;
use pagefold_access::tls::Identity;
use pagefold_server::{Limits, Security};
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// For so many looks a file may be unusable, as while it is deleted, written again and given its owner.
const LOOKS_OF_GRACE: u64 = 10;

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub struct Guards {
    // TLS keeps data and tokens private on the network, a gain that was not measured. With tokens it cost
    // `hot` 1 to 12% of its commits a second. Off because it needs a certificate, and the default address is
    // loopback. Turn it on to listen anywhere else. See journal/security.md.
    /// Serve TLS with this chain of certificates, in PEM
    #[arg(long, env = "PAGEFOLD_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, env = "PAGEFOLD_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    // Tokens keep each client to its own databases and rights. Neither that gain nor their cost apart from
    // TLS was measured. Off because they need a key, and the default address is loopback. Turn them on to
    // listen anywhere else, or if this machine's users don't trust each other. See journal/security.md.
    /// Ask for tokens signed by one of the public keys in this file
    #[arg(long, env = "PAGEFOLD_TOKEN_KEYS", value_name = "FILE")]
    token_keys: Option<PathBuf>,
    // Saves setting up keys, and the 1 to 12% of `hot`'s commits a second that TLS and tokens cost
    // (journal/security.md, which does not discuss this flag). Off because anyone who reaches the port could
    // read or destroy every database. Turn it on only on a network that you trust entirely.
    /// Allow listening beyond this machine without both TLS and tokens
    #[arg(long, env = "PAGEFOLD_INSECURE", value_parser = clap::builder::FalseyValueParser::new())]
    pub insecure: bool,
}

/// A certificate, and a keyring.
type Loaded = (Option<watch::Receiver<Identity>>, Option<watch::Receiver<Keyring>>);

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub struct Options {
    #[command(flatten)]
    pub guards: Guards,
    // Keeps names in dashboards. Off because the metrics port asks for no token, so anyone who reaches it would
    // learn the tenants' names. Turn it on if only operators can. See journal/bugs/metrics-show-names.md.
    /// Label metrics with databases' names and not their ids, though tokens are asked for
    #[arg(long, env = "PAGEFOLD_NAMES_IN_METRICS", value_parser = clap::builder::FalseyValueParser::new())]
    names_in_metrics: bool,
    /// The size to which a database may grow, unless a token says otherwise [default: 256GiB]
    #[arg(long, env = "PAGEFOLD_MAX_DATABASE_SIZE", value_name = "SIZE")]
    max_database_size: Option<ByteSize>,
    /// The size of a database's history at which its commits are refused, likewise [default: 4TiB]
    #[arg(long, env = "PAGEFOLD_MAX_HISTORY_SIZE", value_name = "SIZE")]
    max_history_size: Option<ByteSize>,
    /// How many databases may be in the scope of a token that is not for '*', likewise [default: 10000]
    #[arg(long, env = "PAGEFOLD_MAX_DATABASES", value_name = "COUNT")]
    max_databases: Option<u64>,
}

impl Guards {
    /// Reads the files, and keeps watching them.
    pub fn load(&self, listen: SocketAddr) -> anyhow::Result<Loaded> {
        ensure!(
            listen.ip().is_loopback()
                || self.insecure
                || (self.tls_cert.is_some() && self.token_keys.is_some()),
            "anyone who can reach {listen} could read or destroy every database; give --tls-cert, --tls-key \
             and --token-keys (see docs/security.md), or --insecure if you trust the whole network"
        );
        let identity = self.tls_cert.clone().zip(self.tls_key.clone()).map(follow_identity);
        let keyring = self.token_keys.clone().map(|file| {
            follow(
                [file],
                |[keys]| Ok(str::from_utf8(keys)?.parse()?),
                [Keyring::set_outdated, Keyring::set_void],
            )
        });
        Ok((identity.transpose()?, keyring.transpose()?))
    }
}

impl Options {
    /// What URLs of this server start with.
    pub fn scheme(&self) -> &'static str {
        if self.guards.tls_cert.is_some() { pagefold_client::TLS_SCHEME } else { pagefold_client::SCHEME }
    }

    /// The same options, for a server that a supervisor starts.
    pub fn arguments(&self) -> Vec<OsString> {
        let files = [
            ("--tls-cert", &self.guards.tls_cert),
            ("--tls-key", &self.guards.tls_key),
            ("--token-keys", &self.guards.token_keys),
        ];
        let given =
            files.into_iter().filter_map(|(option, file)| Some([option.into(), file.clone()?.into()]));
        let limits = [
            ("--max-database-size", self.max_database_size.map(|size| size.0)),
            ("--max-history-size", self.max_history_size.map(|size| size.0)),
            ("--max-databases", self.max_databases),
        ];
        let limits =
            limits.into_iter().filter_map(|(option, limit)| Some(format!("{option}={}", limit?).into()));
        let flags = [("--insecure", self.guards.insecure), ("--names-in-metrics", self.names_in_metrics)];
        let flags = flags.into_iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag.into());
        given.flatten().chain(limits).chain(flags).collect()
    }

    pub fn load(&self, listen: SocketAddr) -> anyhow::Result<Security> {
        let (identity, keyring) = self.guards.load(listen)?;
        Ok(Security {
            identity,
            keyring,
            keyring_file: self.guards.token_keys.clone(),
            limits: self.limits(),
            names_in_metrics: self.names_in_metrics,
        })
    }

    fn limits(&self) -> Limits {
        let default = Limits::default();
        Limits {
            database_size: self.max_database_size.map_or(default.database_size, |size| size.0),
            history_size: self.max_history_size.map_or(default.history_size, |size| size.0),
            databases: self.max_databases.or(default.databases),
        }
    }
}

/// A certificate and its key, now and after each change.
pub fn follow_identity((certificates, key): (PathBuf, PathBuf)) -> anyhow::Result<watch::Receiver<Identity>> {
    follow([certificates, key], |[certificates, key]| Ok(Identity::new(certificates, key)?), [|_| (); 2])
}

/// What some files say, now and after each change. A change that makes no sense or can't be read is logged, and the old
/// value is marked as `outdated`. If that lasts, it is marked as `void`.
fn follow<T: Send + Sync + 'static, const N: usize>(
    files: [PathBuf; N],
    parse: fn(&[Vec<u8>; N]) -> anyhow::Result<T>,
    [outdated, void]: [fn(&mut T); 2],
) -> anyhow::Result<watch::Receiver<T>> {
    let names = files.each_ref().map(|file| file.display().to_string()).join(" and ");
    let first = Look::at(&files, None).with_context(|| format!("cannot read {names}"))?;
    let (sender, receiver) =
        watch::channel(parse(&first.contents).with_context(|| format!("cannot use {names}"))?);
    std::thread::spawn(move || {
        let (mut taken, mut failures) = (first, 0_u64);
        while !sender.is_closed() {
            std::thread::sleep(LOOK_EVERY);
            let taking = Look::at(&files, Some(&taken)).map_err(anyhow::Error::from).and_then(|look| {
                if failures > 0 || look.contents != taken.contents {
                    sender.send_replace(parse(&look.contents)?);
                    tracing::info!(files = names, "took up a change");
                }
                Ok(look)
            });
            match (taking, failures) {
                (Ok(look), _) => {
                    (taken, failures) = (look, 0);
                    continue;
                }
                (Err(error), 0) => {
                    sender.send_modify(outdated);
                    tracing::error!(files = names, %error, "ignored a change; the old content stands for now");
                }
                (Err(error), LOOKS_OF_GRACE) => {
                    sender.send_modify(void);
                    tracing::error!(files = names, %error, "still unusable; if it is the keyring, no token is taken");
                }
                (Err(_), _) => {}
            }
            failures += 1;
        }
    });
    Ok(receiver)
}

/// A file's device, inode, size and change time, of which any change to it alters one.
type Stamp = (u64, u64, u64, i64, i64);

/// What some files held.
#[derive(Clone)]
struct Look<const N: usize> {
    /// From just before they were read.
    stamps: [Option<Stamp>; N],
    contents: [Vec<u8>; N],
}

impl<const N: usize> Look<N> {
    /// Files that are untouched since `last` need not be readable. Or whoever fills the table of descriptors would shut
    /// everybody out.
    fn at(files: &[PathBuf; N], last: Option<&Self>) -> std::io::Result<Self> {
        let stamp = |it: Metadata| (it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec());
        let stamps = files.each_ref().map(|file| file.metadata().ok().map(stamp));
        match files.iter().map(std::fs::read).collect::<Result<Vec<_>, _>>() {
            Ok(all) => Ok(Self { stamps, contents: all.try_into().expect("there is one for each file") }),
            Err(error) => {
                last.filter(|it| it.stamps == stamps && !stamps.contains(&None)).cloned().ok_or(error)
            }
        }
    }
}
