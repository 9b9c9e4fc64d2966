"""Where the time went: when machines finished each phase, what their cores did, and in which stages requests waited."""

import statistics
from collections import defaultdict
from typing import Any

import pack

Sample = dict[str, Any]

PROGRAMS = {"pagefold": ("pagefold",), "etcd": ("etcd",), "Ceph": ("ceph-osd", "ceph-mon", "ceph-mgr", "radosgw")}
STAGES = ("admit", "prepare", "queue", "order", "pages", "batch", "write", "apply", "answer")
MOST_NAMED = 3


def show_phases(machines: list[pack.Machine], storage: list[pack.Machine]) -> None:
    """A phase counts from each machine's own start of it."""
    phases: defaultdict[str, list[tuple[range, pack.Machine]]] = defaultdict(list)
    for machine in storage:
        if serving := next((it["time"] for it in machine.samples if "no_metrics" not in it), None):
            phases["start"].append((range(machine.starts[0], serving), machine))
    for machine in machines:
        for _, _, words in machine.log:
            if words.startswith(("load took", "check took")):
                step, _, seconds, _ = words.split()
                began = machine.starts[0 if step == "load" else -1]
                phases[step].append((range(began, began + int(seconds)), machine))
    for step, spans in phases.items():
        spans.sort(key=lambda it: len(it[0]))
        half, most, last = (len(spans[int(share * (len(spans) - 1))][0]) for share in (0.5, 0.9, 1))
        print(f"\nthe {step}, on {len(spans)} machines: half had finished after {half} s, 90% after {most}, and all after {last}")
        began = int(statistics.median(times.start for times, _ in spans))
        show_roles(range(began, began + most + 1), machines, storage)
        for times, machine in spans[: -MOST_NAMED - 1 : -1]:
            print(f"  {machine.name} took {len(times)} s: {cores_of(machine.during(times))}")


def show_run(times: range, machines: list[pack.Machine], storage: list[pack.Machine]) -> None:
    show_roles(times, machines, storage)
    show_stages("all servers", [sample for it in storage for sample in it.during(times)])
    for machine in sorted(storage, key=lambda it: -total(it.during(times), "commit"))[:MOST_NAMED]:
        print(f"  {machine.name}, among those with most commits: {cores_of(machine.during(times))}")
        show_stages(machine.name, machine.during(times))


def show_roles(times: range, machines: list[pack.Machine], storage: list[pack.Machine]) -> None:
    for role, group in (("storage", storage), ("application", [it for it in machines if it.name.startswith("app")])):
        print(f"  {role} machines: {cores_of([sample for it in group for sample in it.during(times)])}")


def total(samples: list[Sample], *keys: str) -> float:
    return sum(sample.get(key, 0) for sample in samples for key in keys)


def cores_of(samples: list[Sample]) -> str:
    """Shares of the cores' time. What is busy outside our programs is chiefly the network's work."""
    if not (cores := total(samples, "cores")):
        return "no figures"
    busy, disk, stolen = (sum(it.get(key, 0) * it["cores"] for it in samples) / cores for key in ("cpu", "iowait", "steal"))
    shares = {name: total(samples, *keys) / cores for name, keys in PROGRAMS.items()}
    shares |= {"network and other": busy - sum(shares.values()), "disk": disk, "stolen": stolen}
    shares["idle"] = 100 - sum(shares.values())
    told = ", ".join(f"{name} {share:.1f}%" for name, share in shares.items() if share >= 0.05)
    return f"{told}; each sent {total(samples, 'mb_out') / len(samples):.2f} MB a second"


def show_stages(whose: str, samples: list[Sample]) -> None:
    for request in ("read", "turn", "commit"):
        if count := total(samples, request):
            means = {stage: 1000 * total(samples, f"{request}.{stage}") / count for stage in STAGES}
            print(f"    a {request}'s mean ms at {whose}: " + ", ".join(f"{it} {ms:.2f}" for it, ms in means.items() if ms))
