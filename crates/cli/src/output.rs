//! How commands show their answers and their progress.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use pagefold_client::{Attested, Gap, Outcome};
use pagefold_format::Version;
pub use pagefold_format::words::{duration, printable, time};
use pagefold_inspect::action_log::Entry;
use pagefold_recovery::Progress;
pub use pagefold_terminal::output::*;
use serde_json::{Value, json};

pub fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}

pub fn commit(commit: &Attested, last_recovered: Version) -> Value {
    let Attested { entry, author, .. } = commit;
    let object = json!({
        "version": entry.version,
        "time": time(entry.time),
        "subject": author.subject,
        "note": author.note,
        "pages_changed": entry.pages,
        "size": entry.shape.file_size(),
        "checksum": entry.checksum.to_string(),
        "digest": commit.digest().map(|digest| digest.to_string()),
    });
    marked(object, entry.version <= last_recovered && entry.version > Version(0))
}

/// A line of the log. The first commit after a lost interval says so.
pub fn commit_after(gaps: &[Gap], attested: &Attested, last_recovered: Version) -> Value {
    let mut row = commit(attested, last_recovered);
    if let Some(gap) = gaps.iter().find(|gap| gap.resumes == attested.entry.version) {
        row["lost"] = lost(gap);
    }
    row
}

pub fn lost(gap: &Gap) -> Value {
    json!({"after_version": gap.after, "from": time(gap.through), "to": time(gap.resumed)})
}

pub fn action(&Entry { action, is_recovered }: &Entry) -> Value {
    let object = json!({
        "time": time(action.time),
        "subject": action.subject,
        "database": action.database,
        "action": action.verb,
        "detail": action.detail,
        "outcome": match &action.outcome {
            Outcome::Requested => "requested".into(),
            Outcome::Done => "done".into(),
            Outcome::Refused(why) => format!("refused: {why}"),
        },
    });
    marked(object, is_recovered)
}

/// A bar that counts bytes. It shows only on a terminal, and vanishes when it is dropped.
pub fn progress(doing: &'static str, bytes: u64) -> ProgressBar {
    let template = "{msg} {bar:40} {decimal_bytes}/{decimal_total_bytes}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(bytes).with_style(style).with_message(doing)
}

/// The same, counting databases.
pub fn database_progress(count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} databases, {eta} left");
    ProgressBar::new(count as u64).with_style(style.expect("the template is valid"))
}

/// The same, for work of unknown length.
pub fn spinner(doing: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(doing);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}

/// Shows how a backup or a recovery is getting on: in a bar on a terminal, and otherwise in a line now and then.
pub async fn showing<T>(doing: &'static str, progress: &Progress, work: impl Future<Output = T>) -> T {
    const TICK: Duration = Duration::from_millis(200);
    const TICKS_BETWEEN_LINES: u64 = 25;
    let bar = ProgressBar::new_spinner();
    let show = async {
        for tick in 1.. {
            tokio::time::sleep(TICK).await;
            while progress.is_waiting() {
                bar.finish_and_clear();
                bar.reset();
                tokio::time::sleep(TICK).await;
            }
            let (done, all) = progress.databases();
            let line = format!("{doing}: {done} of {all} databases, {} copied", size(progress.copied()));
            if !bar.is_hidden() {
                bar.set_message(line);
            } else if tick % TICKS_BETWEEN_LINES == 0 {
                eprintln!("{line}");
            }
        }
    };
    tokio::select! {
        outcome = work => outcome,
        () = show => unreachable!("the ticks never end"),
    }
}

/// Says what an operator should know of a command that has not failed for it.
pub fn warn(warnings: &[String]) {
    warnings.iter().for_each(|warning| complain(harmless(warning)));
}

/// The items of an indented list.
pub fn lines(items: &[String]) -> String {
    items.iter().map(|item| harmless(item)).collect::<Vec<_>>().join("\n  ")
}

pub fn databases(count: usize) -> String {
    format!("{count} database{}", if count == 1 { "" } else { "s" })
}
