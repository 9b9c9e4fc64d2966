use pagefold_client::{Info, Name};
use pagefold_protocol::placement::{PostState, RelayReport};
use serde_json::json;

use crate::options::admin;
use crate::output::{self, Format};

/// Describe a database
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let Info { listing, owner, epoch, head, oldest, retention, stored_bytes, .. } =
        admin.info(args.name.as_str())?;
    let [validation, ids] = admin.settings(args.name.as_str())?.each().map(|setting| setting.words().1);
    let exact = admin.ids(args.name.as_str())?.exact;
    if !exact.missing.is_empty() {
        output::warn(&[format!(
            "every table has exact ids, since it is not known what has become of {}; run `pagefold set {} ids loose --exact TABLE,TABLE` again",
            exact.missing.join(", "),
            args.name
        )]);
    }
    // A server of the last release has no such setting.
    let idle_lock = admin.outline_of_locks(args.name.as_str()).ok().and_then(|it| it.idle_limit);
    let hold = admin.hold(args.name.as_str(), None)?;
    let storage = admin.storage(args.name.as_str())?;
    let storage = storage.as_ref();
    let cells =
        storage.map(|it| Vec::from_iter(it.cells.iter().map(|(cell, _)| cell.to_string())).join(", "));
    let relayed = admin.relays(std::slice::from_ref(&owner), args.name.as_str());
    let relays = relayed.iter().find(|(name, _)| *name == args.name).map(|(_, relays)| in_words(relays));
    args.format.record(json!({
        "name": listing.name,
        "id": listing.id.to_string(),
        "created": output::time(listing.created),
        "version": head.version,
        "time": output::time(head.time),
        "size": head.shape.file_size(),
        "page_size": head.shape.page_size.bytes(),
        "pages": head.shape.page_count,
        "checksum": head.checksum.to_string(),
        "oldest_version": oldest,
        "oldest_bytes": storage.and_then(|it| it.oldest_bytes).map(output::time),
        "pinned_versions": storage.map(|it| it.pinned_versions),
        "retention": output::duration(retention),
        "validation": validation,
        "ids": ids,
        "exact_ids_in": (!exact.names.is_empty()).then(|| exact.names.join(",")),
        "secure_delete": if storage.is_some_and(|it| it.zeroes) { "on" } else { "off" },
        "idle_lock": idle_lock.map_or_else(|| "off".into(), output::duration),
        "held_until": hold.map(output::time),
        "stored": stored_bytes,
        "owner": owner,
        "relays": relays,
        "epoch": epoch,
        "group": listing.group,
        "cell": storage.map(|it| it.cell),
        "packs_in_cells": cells,
    }))
}

fn in_words(relays: &[RelayReport]) -> String {
    let words = |RelayReport { address, state, .. }: &RelayReport| match state {
        PostState::Warming => format!("{address} (warming)"),
        PostState::Serving => address.clone(),
        PostState::Leaving => format!("{address} (leaving)"),
    };
    Vec::from_iter(relays.iter().map(words)).join(", ")
}
