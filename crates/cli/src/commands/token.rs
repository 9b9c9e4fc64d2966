use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use bytesize::ByteSize;
use pagefold_access::{Access, BadToken, Grant, Keyring, Quota, Scope, SigningKey, revocation};
use pagefold_client::Name;
use pagefold_format::{Label, Timestamp};

use crate::output::{Format, harmless, print, time};

/// Make or revoke an access token, or make a key to sign tokens with
///
/// This needs no server. To start:
///
///     pagefold token keygen signing.key >> trusted.keys
///     pagefold serve --token-keys trusted.keys ...
///     export PAGEFOLD_TOKEN=$(pagefold token --key signing.key --database shop --access write)
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, disable_help_subcommand = true, verbatim_doc_comment)]
pub struct Args {
    #[command(subcommand)]
    tool: Option<Tool>,
    /// The file that `keygen` made
    #[arg(long, value_name = "FILE", default_value = "signing.key")]
    key: PathBuf,
    /// One database, or a prefix and a star, such as 'tenant7/*'; '*' is all, and the cluster's status
    #[arg(long, value_name = "NAME", value_parser = parse_scope)]
    database: Option<Scope>,
    /// read (any retained version), write (also create and commit) or admin (also drop, fork, restore)
    #[arg(long, default_value = "read")]
    access: Access,
    /// How long the token lasts
    #[arg(long, value_name = "TIME", default_value = "30d", value_parser = humantime::parse_duration)]
    expires: Duration,
    // A subject tells an auditor who made a commit, a gain that was not measured. There is none by default,
    // since only the issuer knows. Give one wherever commits are audited: one that repeats takes almost no
    // room. See journal/proof.md.
    /// Whom it is for. Every commit and admin action made with it is recorded under this name
    #[arg(long, value_name = "WHO", value_parser = |text: &str| Label::try_from(text.to_owned()))]
    subject: Option<Label>,
    /// The size to which it may grow a database [default: the server's]
    #[arg(long, value_name = "SIZE")]
    max_database_size: Option<ByteSize>,
    /// The size of a database's history at which its commits are refused [default: the server's]
    #[arg(long, value_name = "SIZE")]
    max_history_size: Option<ByteSize>,
    /// How many databases may be in its scope [default: the server's]
    #[arg(long, value_name = "COUNT")]
    max_databases: Option<u64>,
    // Gains an error for a mistyped name. Off because SQLite's programs expect an open to create. Turn it on where `pagefold
    // create` makes the tenants. See journal/last-checks.md.
    /// It creates no database, so that a mistyped name is an error
    #[arg(long, conflicts_with = "max_databases")]
    no_create: bool,
}

#[derive(clap::Subcommand)]
enum Tool {
    /// Write a new secret key to a file, and print the public key for the servers' --token-keys
    Keygen {
        /// A file that does not exist yet
        file: PathBuf,
    },
    /// End one token, by adding a line to the servers' keyring. Each server obeys its own copy within a second
    Revoke {
        /// The token, or - for standard input
        token: String,
        /// The keyring
        #[arg(long, value_name = "FILE", env = "PAGEFOLD_TOKEN_KEYS", default_value = "trusted.keys")]
        token_keys: PathBuf,
        #[command(flatten)]
        format: Format,
    },
}

fn parse_scope(text: &str) -> anyhow::Result<Scope> {
    if text != "*" {
        text.strip_suffix('*').unwrap_or(text).parse::<Name>()?;
    }
    Ok(Scope(text.into()))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.tool {
        Some(Tool::Keygen { file }) => {
            return generate(&file).with_context(|| format!("cannot make {}", file.display()));
        }
        Some(Tool::Revoke { token, token_keys, format }) => return revoke(token, &token_keys, &format),
        None => {}
    }
    let databases = args.database.context("say what the token is for, with --database")?;
    let read = || anyhow::Ok(std::fs::read_to_string(&args.key)?.parse::<SigningKey>()?);
    let key = read().with_context(|| format!("cannot use {} as the --key", args.key.display()))?;
    let expires = UNIX_EPOCH.elapsed()?.saturating_add(args.expires).as_secs();
    let quota = Quota {
        max_database_size: args.max_database_size.map(|size| size.0),
        max_history_size: args.max_history_size.map(|size| size.0),
        max_databases: if args.no_create { Some(0) } else { args.max_databases },
    };
    let subject = args.subject.map(|subject| subject.to_string());
    print(key.sign(&Grant { databases, access: args.access, expires, subject, quota }))
}

fn generate(path: &Path) -> anyhow::Result<()> {
    let key = SigningKey::generate().context("the system gave no random numbers")?;
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", key.reveal())?;
    file.sync_all()?;
    pagefold_store::files::sync_folder_of(path)?;
    print(key.public())
}

fn revoke(token: String, path: &Path, format: &Format) -> anyhow::Result<()> {
    let token = if token == "-" { io::read_to_string(io::stdin())? } else { token };
    let unusable = || format!("cannot use {} as the --token-keys", path.display());
    let mut file = File::options().read(true).append(true).open(path).with_context(unusable)?;
    let (text, line) = (io::read_to_string(&file).with_context(unusable)?, revocation(token.trim()));
    match text.parse::<Keyring>().with_context(unusable)?.verify(token.trim()) {
        Err(BadToken::Revoked) => {}
        verdict @ (Ok(_) | Err(BadToken::Early)) => {
            let remark = |Grant { databases, access, expires, subject, .. }| {
                let (subject, end) =
                    (subject.unwrap_or("a token".into()), Timestamp(expires.saturating_mul(1_000_000)));
                harmless(&format!(
                    " # {subject}, {access} in {}, would have lasted until {}",
                    databases.0,
                    time(end)
                ))
            };
            let start = if text.ends_with('\n') { "" } else { "\n" };
            file.write_all(format!("{start}{line}{}\n", verdict.map(remark).unwrap_or_default()).as_bytes())?;
            file.sync_all()?;
        }
        Err(why) => return Err(why).context("nothing was revoked"),
    }
    match format.json {
        true => format.record(serde_json::json!({"keyring": path, "line": line})),
        false => print(format!(
            "Revoked it in {}. Copy that file to any other machine that has a server.",
            path.display()
        )),
    }
}
