//! Taking a machine out of a running cluster, from outside it. Each step is harmless if it has been taken before.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tokio::time::sleep;

use crate::ceph::Drain;
use crate::plan::{Plan, Role};
use crate::report;
use crate::retirement::Retirement;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Moves a machine's copies, votes and databases to others, and waits until those are well.
///
/// `waiting` hears what it waits for. Returns the changes that would make the configuration say the same.
pub async fn retire(
    mut plan: Plan,
    name: &str,
    successor: Option<&str>,
    waiting: impl Fn(String),
) -> Result<Vec<String>> {
    let machine = plan.machine_named(name)?;
    let answers = join_all((0..plan.machines.len()).map(|it| report::retirements(&plan, it))).await;
    for earlier in answers.iter().flatten().flatten() {
        plan = plan.after(earlier)?;
    }
    let others: Vec<_> = plan.cell(machine).machines().filter(|other| *other != machine).collect();
    if let Some(why) = others.iter().find_map(|other| answers[*other].as_ref().err()) {
        bail!("every other machine of its cell must be up, and run this release: {why:#}");
    }
    if !plan.is_retired(machine) {
        let wish = successor.map(|name| plan.machine_named(name)).transpose()?;
        let retirement = plan.retirement_of(machine, wish)?;
        // The first time, so as not to move any copy in vain.
        ask_consent(&plan, &others, &retirement).await?;
        until(&waiting, async || drain(&plan, machine, Drain::Copies).await).await;
        until(&waiting, async || check_health(&plan, &others).await).await;
        ask_consent(&plan, &others, &retirement).await?;
        plan = plan.after(&retirement)?;
    }
    let retirement = plan.retirements.iter().find(|it| it.machine == name).expect("it is retired");
    // Servers of other cells may have to be restarted too.
    let reached: Vec<_> =
        (0..answers.len()).filter(|it| answers[*it].is_ok() && !plan.is_retired(*it)).collect();
    until(&waiting, async || announce(&plan, machine, &reached).await).await;
    until(&waiting, async || drain(&plan, machine, Drain::Identities).await).await;
    until(&waiting, async || check_health(&plan, &reached).await).await;

    let change = |(role, successor): &(Role, String)| match role {
        Role::Etcd { group } => format!("add {group} to the `groups` of {successor}"),
        _ => format!("give {successor} `monitor = true`"),
    };
    Ok([format!("remove {name}")].into_iter().chain(retirement.successors.iter().map(change)).collect())
}

async fn until(waiting: &impl Fn(String), step: impl AsyncFn() -> Result<()>) {
    while let Err(why) = step().await {
        waiting(format!("{why:#}"));
        sleep(LOOK_EVERY).await;
    }
}

/// In order, so that of two who ask at once, one is turned down before it has hindered the other much.
async fn ask_consent(plan: &Plan, machines: &[usize], retirement: &Retirement) -> Result<()> {
    for machine in machines {
        let name = &plan.machines[*machine].name;
        report::consent(plan, *machine, retirement)
            .await
            .with_context(|| format!("{name} does not consent"))?;
    }
    Ok(())
}

/// Fails until the others have heard, and the machine itself has stopped its nodes or does not answer.
async fn announce(plan: &Plan, machine: usize, others: &[usize]) -> Result<()> {
    // The rest must not ask a voter about its disk once it has a successor.
    _ = report::announce(plan, machine).await;
    join_all(others.iter().map(|other| report::announce(plan, *other)))
        .await
        .into_iter()
        .collect::<Result<()>>()?;
    let left = report::machine_health(plan, machine).await.unwrap_or_default();
    ensure!(left.iter().all(|it| it.role == "machine"), "it is handing over its databases");
    Ok(())
}

async fn drain(plan: &Plan, machine: usize, step: Drain) -> Result<()> {
    let monitors = plan.cell(machine).with_role(Role::Mon).filter(|monitor| monitor.machine != machine);
    match fastrand::choice(monitors.collect::<Vec<_>>()) {
        Some(monitor) => report::drain(plan, monitor, &plan.machines[machine].name, step).await,
        None => Ok(()),
    }
}

async fn check_health(plan: &Plan, machines: &[usize]) -> Result<()> {
    for nodes in join_all(machines.iter().map(|machine| report::machine_health(plan, *machine))).await {
        if let Some((name, trouble)) = nodes?.into_iter().find_map(|it| Some((it.name, it.trouble?))) {
            bail!("{name} {trouble}");
        }
    }
    Ok(())
}
