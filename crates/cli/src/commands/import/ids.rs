//! Asking which ids a newly imported database is to have.

use std::io::{self, IsTerminal};

use pagefold_client::{IdChoice, Ids, Name};

use crate::options::admin;
use crate::output;

/// `table` is one to which transactions are likely to add a varying number of rows. With no terminal to ask on, this prints
/// the commands.
pub fn choose(table: &str, name: &Name) -> anyhow::Result<()> {
    output::print(format!(
        "Transactions that add a varying number of rows to a table such as {} will take turns, so that its ids have no gaps.",
        output::harmless(table)
    ))?;
    if io::stdin().is_terminal()
        && io::stdout().is_terminal()
        && let Some(choice) = ask(name)?
    {
        return output::print(format!("{name} has ids {choice}."));
    }
    output::print(format!(
        "If the application would be right on PostgreSQL, run `pagefold set {name} ids loose`, and add `--exact TABLE,TABLE` for any \
         that are numbered for people.\nIf ids may have gaps, but must rise in the order of commits, run `pagefold set {name} ids ordered`."
    ))
}

/// Sets what the user chooses, if that is not the default.
fn ask(name: &Name) -> anyhow::Result<Option<IdChoice>> {
    let first = "They run side by side if ids may have gaps and commit out of order, as on PostgreSQL. Allow that? [y/N]";
    if !answer_to(first)?.is_some_and(|it| ["y", "yes"].contains(&&*it.to_lowercase())) {
        return Ok(None);
    }
    let second = "Which tables keep exact ids, such as those numbered for people or polled by id? [TABLE,TABLE or nothing]";
    while let Some(tables) = answer_to(second)? {
        let choice =
            IdChoice::new(Ids::Loose, &Vec::from_iter(tables.split(',').filter(|it| !it.is_empty())))?;
        match admin()?.set_ids(name.as_str(), &choice) {
            Ok(()) => return Ok(Some(choice)),
            Err(error) => output::complain(error),
        }
    }
    Ok(None)
}

/// `None` once the input has ended.
fn answer_to(question: &str) -> io::Result<Option<String>> {
    eprint!("{question} ");
    Ok(io::stdin().lines().next().transpose()?.map(|line| line.trim().to_owned()))
}
