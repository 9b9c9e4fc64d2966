//! The commands in `--help`, by what they are for. clap itself has one heading for all.

use std::fmt::Write;

use clap::Command;

const GROUPS: [(&str, &[&str]); 7] = [
    ("Getting started", &["demo", "serve", "gateway", "run", "link", "import", "export"]),
    ("Databases", &["list", "create", "info", "set", "fork", "drop", "undrop"]),
    ("Many databases at once", &["migrate", "sql", "query", "changes"]),
    ("History", &["log", "diff", "blame", "verify", "restore", "retention", "hold", "gc", "trust-dates"]),
    ("Load and health", &["status", "top", "usage", "queries", "hot", "locks", "console", "doctor"]),
    ("Running a cluster", &["cluster", "node", "move", "token", "bench"]),
    ("Disasters", &["backup", "recover", "follow", "promote", "settle"]),
];

/// A command that is in no group is listed last.
pub fn grouped(command: Command) -> Command {
    let (header, literal) = (*command.get_styles().get_header(), *command.get_styles().get_literal());
    let is_ungrouped = |name: &&str| GROUPS.iter().all(|(_, names)| !names.contains(name));
    let others = Vec::from_iter(command.get_subcommands().map(Command::get_name).filter(is_ungrouped));
    let mut text = String::from("{about-with-newline}\n{usage-heading} {usage}\n");
    for (heading, names) in GROUPS.into_iter().chain([("Other", &others[..])]) {
        _ = writeln!(text, "\n{header}{heading}:{header:#}");
        for each in names.iter().filter_map(|name| command.find_subcommand(name)) {
            let about = each.get_about().cloned().unwrap_or_default();
            _ = writeln!(text, "  {literal}{:12}{literal:#} {about}", each.get_name());
        }
    }
    command.help_template(format!("{text}\n{header}Options:{header:#}\n{{options}}"))
}
