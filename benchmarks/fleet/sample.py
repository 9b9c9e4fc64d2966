"""A line of JSON every two seconds on what one machine does. It has to cost a one-core machine next to nothing."""

import json
import os
import random
import socket
import time
from collections import Counter
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

EVERY = 2
METRICS_PORT = 9433
# A merge of layers frees a little too. Only collection frees this part of a database's packs at once.
COLLECTED = 0.1
PROGRAMS = {"pagefold", "pagefold-bench", "exe", "etcd", "ceph-osd", "ceph-mon", "ceph-mgr", "radosgw"}
GAUGES = ("databases", "standbys", "requests_per_second", "lag_seconds", "read_backlog", "commit_backlog")
COUNTERS = {"overloaded_total": "refused", "log_write_seconds_count": "log_writes", "log_write_seconds_sum": "log_seconds"}

Figures = dict[str, float]


def record(file: Path, parent: int, name: str, disk: Path, server: str | None, url: str | None) -> None:
    """Goes on for as long as `parent` is this process's parent."""
    metrics = Metrics(server) if server else None
    with file.open("a", buffering=1) as lines:
        # A loss of power may have torn the last line.
        print("\n" + json.dumps({"time": int(time.time()), "started": name}), file=lines)
        before, then = totals(), time.time()
        while os.getppid() == parent:
            time.sleep(EVERY)
            after, now = totals(), time.time()
            # A program that has ended takes its total with it.
            figures = {key: max(value - before.get(key, value), 0) / (now - then) for key, value in after.items()}
            figures |= levels(disk) | (metrics.read() if metrics else {}) | (round_trip(url) if url else {})
            brief = {key: float(f"{value:.2g}") for key, value in figures.items() if value or key == "round_trip_ms"}
            print(
                json.dumps({"time": int(now), **brief, **(metrics.busiest if metrics else {})}, separators=(",", ":")), file=lines
            )
            before, then = after, now


def totals() -> Figures:
    """The machine's counters. Processor time comes to percent: of all cores, or for a program, of one."""
    user, nice, system, _, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    cores = os.cpu_count() or 1
    figures = {"cpu": (user + nice + system + irq + softirq) / cores, "iowait": iowait / cores, "steal": steal / cores}
    devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if line.split()[0] != "lo:"]
    # A tunnel's traffic shows on two devices.
    for key, column, unit in (("mb_in", 1, 1e6), ("mb_out", 9, 1e6), ("packets_in", 2, 1)):
        figures[key] = max((int(device[column]) for device in devices), default=0) / unit
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    for key, counter in (("resent", "RetransSegs"), ("dials", "ActiveOpens"), ("accepted", "PassiveOpens")):
        figures[key] = int(values[names.index(counter)])
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError), open(f"/proc/{pid}/stat", "rb", buffering=0) as stat:
            program, _, rest = stat.read().decode(errors="replace").partition("(")[2].rpartition(")")
            if program in PROGRAMS:
                key = "pagefold" if program in ("exe", "pagefold-bench") else program
                figures[key] = figures.get(key, 0) + sum(map(int, rest.split()[11:13]))
    return figures


def levels(folder: Path) -> Figures:
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    figures = {"cores": os.cpu_count() or 1, "memory": 100 - 100 * int(memory["MemAvailable:"]) / int(memory["MemTotal:"])}
    with suppress(OSError):
        disk = os.statvfs(folder)
        figures["disk"] = 100 - 100 * disk.f_bavail / disk.f_blocks
    return figures


def round_trip(url: str) -> Figures:
    """The time that one of the URL's servers takes to accept a connection, which its kernel does."""
    host, _, port = random.choice(url.partition("//")[2].split(",")).rpartition(":")
    with suppress(OSError):
        family, kind, _, _, address = socket.getaddrinfo(host.strip("[]"), int(port), type=socket.SOCK_STREAM)[0]
        with socket.socket(family, kind) as probe:
            probe.settimeout(1)
            began = time.perf_counter()
            probe.connect(address)
            return {"round_trip_ms": 1000 * (time.perf_counter() - began)}
    return {}


class Metrics:
    """What the machine's page server says of itself."""

    def __init__(self, host: str) -> None:
        self.host = host
        self.last: Figures = {}
        self.read_at = 0.0
        self.busiest: dict[str, str] = {}

    def read(self) -> Figures:
        connection, self.busiest = HTTPConnection(self.host, METRICS_PORT, timeout=1), {}
        try:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        except (OSError, HTTPException):
            return {"no_metrics": 1}
        finally:
            connection.close()
        pairs = (
            line.removeprefix("pagefold_").rsplit(" ", 1)
            for line in lines
            if line.startswith("pagefold_") and "_bucket{" not in line
        )
        last, now = self.last, {key: float(value) for key, value in pairs}
        elapsed = time.monotonic() - self.read_at
        self.last, self.read_at = now, time.monotonic()
        figures = {key: now.get(key, 0) for key in GAUGES}
        figures |= {short: max(now.get(key, 0) - last.get(key, 0), 0) / elapsed for key, short in COUNTERS.items()}
        figures["log_write_ms"] = 1000 * figures.pop("log_seconds") / (figures["log_writes"] or 1)
        commits: Counter[str] = Counter()
        for key in now.keys() & last.keys():
            if key.startswith(("stage_seconds_sum{", "request_seconds_count{")):
                # Such as `commit.write`, in seconds a second, and `commit`, in requests a second.
                figures[".".join(key.split('"')[1::2])] = max(now[key] - last[key], 0) / elapsed
            elif key.startswith("commits_total{"):
                commits[key.split('"')[1]] = int(now[key] - last[key])
            elif key.startswith("stored_bytes{") and now[key] < min((1 - COLLECTED) * last[key], last[key] - 1e5):
                figures["collections"] = figures.get("collections", 0) + 1
                figures["collected_mb"] = figures.get("collected_mb", 0) + (last[key] - now[key]) / 1e6
        self.busiest = {"busiest": commits.most_common(1)[0][0].rpartition("-")[2]} if commits.total() else {}
        unfolded = sum(value for key, value in now.items() if key.startswith("unfolded_commits{"))
        return figures | {"commits": commits.total() / elapsed, "unfolded": unfolded}
