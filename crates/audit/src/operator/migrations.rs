//! Adds files to a folder of migrations, and has `pagefold migrate` apply them to the tenants.

use std::process::{Child, Stdio};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use serde_json::Value;

use super::{Job, exit};
use crate::client::{REBUILD, TENANTS};
use crate::cluster::{TIMEOUT, wait_until};
use crate::record::{Event, Micros, MigrationRun, now};

/// A file with the effects that [`crate::record::Migrated::by`] expects, as its first and last statements.
///
/// An odd one only adds, so it is tried while others write. An even one takes the lock.
fn migration(number: u32) -> String {
    let (last, table) = (number - 1, ["inline", "clustered", "scattered"][number as usize % 3]);
    if number % 2 == 1 {
        return format!(
            "CREATE TABLE effect_{number}_table(x);\nCREATE INDEX effect_{number}_index ON {table}(elements);"
        );
    }
    let effect = format!("INSERT INTO effects VALUES ({number});");
    format!("{effect}\nDROP TABLE effect_{last}_table;\nDROP INDEX effect_{last}_index;{REBUILD};\n{effect}")
}

pub(super) fn keep_migrating(job: &mut Job) -> Result<()> {
    let folder = job.folder.join("migrations");
    fs::create_dir_all(&folder)?;
    let mut files = fs::read_dir(&folder)?.count() as u32;
    // How long the last whole run took, so that a kill is likely to find the next one at work.
    let mut usual_length = 0;
    while job.rest(200..2500) {
        files += 1;
        fs::write(folder.join(format!("{files}.sql")), migration(files))?;
        let mut command = job.cluster.interruptible(&["migrate", "--json", &job.cluster.name(TENANTS)]);
        command.arg(&folder).stdout(Stdio::piped()).stderr(Stdio::piped());
        let start = now();
        let mut runs = (0..job.rng.u8(1..3)).map(|_| command.spawn()).collect::<Result<Vec<_>, _>>()?;
        let is_interrupted = usual_length > 0 && job.rng.u8(..3) == 0;
        if is_interrupted {
            thread::sleep(Duration::from_micros(job.rng.u64(..usual_length)));
            runs[0].kill()?;
        }
        runs.into_iter().try_for_each(|run| finish(job, run, files, start))?;
        if !is_interrupted {
            usual_length = (now() - start).min(500_000) as u64;
        }
    }
    Ok(())
}

fn finish(job: &mut Job, mut run: Child, files: u32, start: Micros) -> Result<()> {
    if !wait_until(TIMEOUT, || !matches!(run.try_wait(), Ok(None))) {
        run.kill()?;
        job.recorder.write(&Event::Trouble(format!("the `migrate` that began at {start} hangs")))?;
    }
    let output = run.wait_with_output()?;
    let (rows, prefix) = (serde_json::from_slice::<Vec<Value>>(&output.stdout), job.cluster.name(""));
    let applied = rows.iter().flatten().filter_map(|row| applied(row, &prefix)).flatten().collect();
    let exit = exit(output.status, &output.stderr);
    job.recorder.write(&Event::MigrationRun(MigrationRun { files, applied, exit, start, end: now() }))
}

/// Reads an outcome such as `applied 3.sql, 4.sql`.
fn applied(row: &Value, prefix: &str) -> Option<Vec<(String, u32)>> {
    let database = row["name"].as_str()?.strip_prefix(prefix)?;
    let names = row["outcome"].as_str()?.strip_prefix("applied ")?.split(", ");
    names.map(|name| Some((database.into(), name.split_once(".sql")?.0.parse().ok()?))).collect()
}
