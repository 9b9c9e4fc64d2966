"""Holds the gathered results to what the fleet should do, and shows where to look if it did not."""

import json
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

import pack
import spending

CARRIED, MOST_ABORTS, READ_P99_MS, WRITE_P99_MS = 0.99, 0.01, 25, 100
HEALTHY_AT_FIRST, HEALTHY_AGAIN = 300, 120
MOST_LINES = 25
BEHIND_MS = 100
# The machines with the most of these are shown.
SIGNS = ("cpu", "lag_seconds", "refused", "log_write_ms", "resent", "memory", "disk")


class Verdicts:
    """Prints each, and remembers whether every answer was right."""

    def __init__(self) -> None:
        self.is_right = True

    def aim(self, is_met: bool, words: str) -> None:
        print(f"{'met   ' if is_met else 'MISSED'} {words}")

    def check(self, holds: bool, words: str) -> None:
        self.is_right &= holds
        print(f"{'right ' if holds else 'WRONG '} {words}")


def show(folder: Path, pagefold: Path, listed: Path) -> bool:
    """Writes each run's figures and plot into the folder. False if an answer was wrong, or not all were checked."""
    # A machine may have been gathered more than once. The last file has all.
    by_age = sorted(map(pack.read, folder.rglob("*.tar.xz")), key=lambda it: (len(it.samples), len(it.files)))
    machines = list({it.name: it for it in by_age}.values())
    names = {line.split()[0] for line in listed.read_text().splitlines() if line.strip() and not line.startswith("#")}
    storage, verdicts = [it for it in machines if it.name in names], Verdicts()
    print(f"{len(storage)} of {len(names)} storage machines and {len(machines) - len(storage)} others have reported")
    show_health(machines, storage, verdicts)
    spending.show_phases(machines, storage)
    with tempfile.TemporaryDirectory() as scratch:
        records: defaultdict[str, list[Path]] = defaultdict(list)
        for number, machine in enumerate(machines):
            for name in filter(lambda it: it.endswith(".json"), machine.files):
                records[Path(name).stem].append(path := Path(scratch, f"{number}-{Path(name).name}"))
                path.write_bytes(machine.files[name])
        for name in sorted(name for name in records if name.startswith("run-")):
            [run] = merge(pagefold, records[name], "--plot", folder / f"{name}.svg")
            (folder / f"{name}.json").write_text(json.dumps(run))
            start = json.loads(records[name][0].read_bytes())["runs"][0]["start"]["secs_since_epoch"]
            print(f"\n{name}: {len(records[name])} machines offered {run['offered']:.0f} a second for {run['seconds']:.0f} s")
            show_run(run, start, machines, verdicts)
            times = range(start, start + int(run["seconds"]) + 1)
            show_bands(run)
            show_applications(pagefold, records[name], times, machines)
            spending.show_run(times, machines, storage)
            show_causes(run, start, machines, storage)
        print()
        runs = merge(pagefold, [path for paths in records.values() for path in paths]) if records else []
    verdicts.check(bool(runs) and runs[0]["checked"], "every database was checked")
    if runs:
        print(f"       {runs[0]['databases']} databases had {runs[0]['file_mb_before'] / 1000:.3g} GB")
        verdicts.check(not any(run["violations"] for run in runs), "every answer, and what the databases hold")
    for complaint in sorted({complaint for run in runs for complaint in run["complaints"]}):
        print(f"       {complaint}")
    # Whatever has no time is from the applications, or from `status`.
    show_log(machines, 0, range(1))
    return verdicts.is_right


def merge(pagefold: Path, records: list[Path], *options: str | Path) -> list[Any]:
    merged = subprocess.run(
        [pagefold, "bench", "merge", "--unchecked", "--json", *options, *records], capture_output=True, text=True, check=False
    )
    if merged.returncode and not merged.stdout:
        raise SystemExit(merged.stderr)
    return [json.loads(line) for line in merged.stdout.splitlines()]


def show_health(machines: list[pack.Machine], storage: list[pack.Machine], verdicts: Verdicts) -> None:
    """Each wait for health counts from the last start of a storage machine before it."""
    waits = sorted(line.split() for it in machines for line in it.files.get("health", b"").decode().splitlines())
    starts = [(start, place > 0) for it in storage for place, start in enumerate(it.starts)]
    for time, state in waits:
        start, is_return = max((it for it in starts if it[0] <= int(time)), default=(int(time), False))
        words = f"{state} {int(time) - start} s after machines {'came back' if is_return else 'were started'}"
        verdicts.aim(state == "healthy" and int(time) - start <= (HEALTHY_AGAIN if is_return else HEALTHY_AT_FIRST), words)


def show_run(run: Any, start: int, machines: list[pack.Machine], verdicts: Verdicts) -> None:
    samples = [sample for it in machines for sample in it.during(range(start, start + int(run["seconds"]) + 1))]
    trip = statistics.median([it["round_trip_ms"] for it in samples if "round_trip_ms" in it] or [0])
    verdicts.aim(
        run["served"] >= CARRIED * run["offered"], f"{run['served']:.0f} a second were served, and {run['goodput']:.0f} committed"
    )
    verdicts.aim(run["abort_rate"] < MOST_ABORTS, f"{run['abort_rate']:.2%} aborts, and {run['busy_reads']} busy reads")
    for kind, limit in (("read", READ_P99_MS), ("write", WRITE_P99_MS)):
        p50, p99, longest = (run[f"{kind}_{it}_ms"] for it in ("p50", "p99", "max"))
        words = f"{kind}s: p99 {p99:.1f} ms, of {limit * max(1, trip):.0f} allowed at a round trip of {trip:.1f}"
        verdicts.aim(p99 <= limit * max(1, trip), f"{words}; p50 {p50:.1f}, longest {longest:.0f}")
    verdicts.aim(
        run["errors"] + run["unknown"] == 0, f"{run['errors']} I/O errors, and {run['unknown']} commits of unknown outcome"
    )
    count, freed = (sum(it.get(key, 0) for it in samples) for key in ("collections", "collected_mb"))
    verdicts.aim(count > 0, f"{count:.0f} collections freed {freed:.1f} MB")
    verdicts.aim(
        run["past_reads"] > 0 and not run["past_failures"],
        f"{run['past_reads']} reads of the past were right, and {run['past_failures']} failed",
    )


def show_bands(run: Any) -> None:
    """The busiest databases apart from the others. The aims are for all together."""
    print(f"  a process had {run['threads']} threads, and up to {run['threads_per_database']} for one database's writes")
    for band in run["bands"]:
        for kind in ("reads", "writes"):
            it = band[kind]
            print(
                f"  databases {band['first']} to {band['last']}, {kind}: {it['commits'] / run['seconds']:.0f} a second,"
                f" and {it['aborts'] / run['seconds']:.1f} busy errors;"
                f" p50 {it['p50_ms']:.1f} ms, p99 {it['p99_ms']:.1f}, longest {it['max_ms']:.0f}"
            )


def show_applications(pagefold: Path, records: list[Path], times: range, machines: list[pack.Machine]) -> None:
    """Each offers its share however slow it is, so one that falls behind can make the whole p99."""
    runs = {it: merge(pagefold, [it])[0] for it in records}
    behind = [it for it in records if runs[it]["read_p50_ms"] > BEHIND_MS]
    print(f"  {len(behind)} application machines fell behind, so that most of their reads took over {BEHIND_MS} ms")
    for record in behind[: spending.MOST_NAMED]:
        machine = machines[int(record.name.partition("-")[0])]
        print(f"    {machine.name}: {spending.cores_of(machine.during(times))}")
    if 0 < len(behind) < len(records):
        [run] = merge(pagefold, [it for it in records if it not in behind])
        told = (f"{kind}s {run[f'{kind}_p50_ms']:.1f} and {run[f'{kind}_p99_ms']:.1f}" for kind in ("read", "write"))
        print(f"    p50 and p99 in ms at the others: {'; '.join(told)}")


def show_causes(run: Any, start: int, machines: list[pack.Machine], storage: list[pack.Machine]) -> None:
    """All times are in seconds since counting began."""
    times = range(start, start + int(run["seconds"]) + 1)
    ended = [it["ended"] for it in run["by_second"]] + [0] * (int(run["seconds"]) - len(run["by_second"]))
    poor = [second for second, count in enumerate(ended) if count < 0.8 * run["offered"]]
    print(f"  seconds with under 80% of the load: {len(poor)}, first {poor[:MOST_LINES]}")
    returns = [
        (max(s["time"] for s in it.samples if s["time"] < back), back)
        for it in storage
        for back in it.starts[1:]
        if back in times
    ]
    if returns:
        off, on = min(it[0] for it in returns) - start, max(it[1] for it in returns) - start
        print(f"  {len(returns)} machines were off from about {off} to {on}")
    for it in run["slow_databases"]:
        print(f"{span_of(it)}: database {it['database']} had {it['count']} slow requests, of up to {it['longest_ms']} ms")
    for it in run["failures"][:MOST_LINES]:
        print(f"{span_of(it)}: {it['count']} times, first in database {it['database']}: {it['words']}")
    for role, group in (("storage", storage), ("application", [it for it in machines if it.name.startswith("app")])):
        loads = sorted(statistics.mean(s.get("cpu", 0) for s in samples) for it in group if (samples := it.during(times))) or [0]
        median, over = statistics.median(loads), sum(it > 85 for it in loads)
        print(f"  {role} machines were {median:.0f}% busy at the median, and {over} over 85%")
    # What follows a stall is mostly its effect.
    onset = range(start + poor[0] - 10, start + poor[0] + 5) if poor else times
    print(f"  the machines that stood out from {onset.start - start} to {onset.stop - start}:")
    named = [(it.name, sample) for it in machines for sample in it.during(onset)]
    for sign in SIGNS:
        worst: dict[str, dict[str, Any]] = {}
        for name, sample in sorted((it for it in named if sign in it[1]), key=lambda it: -it[1][sign]):
            worst.setdefault(name, sample)
        told = [
            f"{name} {it[sign]:g} at {it['time'] - start} (database {it.get('busiest', '-')})"
            for name, it in list(worst.items())[:3]
        ]
        print(f"    {sign}: {', '.join(told) or 'none'}")
    show_log(machines, start, times)


def span_of(incident: Any) -> str:
    return "  {:7.1f} to {:.1f}".format(*incident["seconds"])


def show_log(machines: list[pack.Machine], start: int, times: range) -> None:
    """The kinds of line that most machines logged, in the order in which they began."""
    kinds: defaultdict[str, list[tuple[int, int, str, str]]] = defaultdict(list)
    for machine in machines:
        for time, count, words in machine.log:
            if time in times and not words.startswith(("load took", "check took")):
                kinds[pack.kind_of(words)].append((time, count, machine.name, words))
    # etcd and Ceph say much as they start, which must not crowd out what the servers say.
    ranked = sorted(kinds, key=lambda it: len(kinds[it]), reverse=True)
    halves = ([it for it in ranked if it.startswith("server") == is_ours] for is_ours in (True, False))
    commonest = [kinds[it] for half in halves for it in half[:MOST_LINES]]
    for entries in sorted(commonest, key=min):
        time, _, name, words = min(entries)
        lines, where = sum(it[1] for it in entries), len({it[2] for it in entries})
        print(f"  {time - start:7}: {lines} lines on {where} machines, first {name}: {words[:200]}")
