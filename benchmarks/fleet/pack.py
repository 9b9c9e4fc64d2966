"""One small file with all that a report needs of a machine, and reading that again."""

import io
import json
import re
import tarfile
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

# Lines that differ only in their numbers are one entry for each so many seconds.
BUCKET = 10
MOST_ENTRIES, LONGEST_LINE = 1000, 250
TIME = re.compile(r"(\d{4}[-/]\d\d[-/]\d\d[T ]\d\d:\d\d:\d\d)[\d.+Z]*\W*")
# Of Ceph's lines, only its errors and the cluster's events are kept.
CEPHS, NOTABLE = re.compile(r"-(osd\d*|mon|mgr|gateway)\.log"), re.compile(r"^\S+ \S+ -1 |\(cluster\) log \[(INF|WRN|ERR)\]")
NUMBER = re.compile(r"[0-9a-f]*\d[0-9a-f.]*(µs|ms|s\b)?")


def kind_of(line: str) -> str:
    return NUMBER.sub("#", line)[: LONGEST_LINE // 2]


def write(results: Path, file: Path) -> None:
    logs = sorted([*results.glob("*.log"), *results.glob("logs/*.log*")])
    digest = json.dumps([entry for log in logs for entry in digest_of(log)]).encode()
    with tarfile.open(file, "w:xz") as archive:
        for path in sorted(results.iterdir()):
            if path.is_file() and path.suffix != ".log":
                archive.add(path, path.name)
        member = tarfile.TarInfo("log")
        member.size = len(digest)
        archive.addfile(member, io.BytesIO(digest))


def digest_of(log: Path) -> list[tuple[int, int, str]]:
    """For each kind of line in each bucket: its time, its count and its words. A line with no time has the last one."""
    entries: dict[tuple[int, str], tuple[int, int, str]] = {}
    time = 0
    with log.open(errors="replace") as lines:
        for line in filter(None, map(str.strip, lines)):
            if CEPHS.search(log.name) and not NOTABLE.search(line):
                continue
            if found := TIME.search(line):
                with suppress(ValueError):
                    time = int(datetime.fromisoformat(found[1].replace("/", "-")).replace(tzinfo=UTC).timestamp())
            rest = f"{log.name.partition('.log')[0].rpartition('-')[2]}: {line[found.end() :]}" if found else line
            key = (time // BUCKET, kind_of(rest))
            first, count, words = entries.get(key, (time, 0, rest[:LONGEST_LINE]))
            entries[key] = (first, count + 1, words)
    # If there are too many, the first of each kind matters most.
    repeats: dict[str, int] = {}
    ranked = []
    for (_, kind), entry in entries.items():
        repeats[kind] = repeats.get(kind, 0) + 1
        ranked.append((repeats[kind], entry))
    return sorted(entry for _, entry in sorted(ranked)[:MOST_ENTRIES])


@dataclass
class Machine:
    name: str
    #: When each step began on it.
    starts: list[int]
    samples: list[dict[str, Any]]
    log: list[tuple[int, int, str]]
    #: What `pagefold bench` and `wait` have saved, by name.
    files: dict[str, bytes]

    def during(self, times: range) -> list[dict[str, Any]]:
        return [sample for sample in self.samples if sample["time"] in times]


def read(file: Path) -> Machine:
    with tarfile.open(file) as archive:
        files = {member.name: content.read() for member in archive if (content := archive.extractfile(member))}
    lines = []
    for line in files.pop("samples.jsonl", b"").splitlines():
        with suppress(ValueError):
            lines.append(json.loads(line))
    starts = [line for line in lines if "started" in line]
    name = starts[0]["started"] if starts else str(file)
    return Machine(
        name, [it["time"] for it in starts], [it for it in lines if "started" not in it], json.loads(files.pop("log")), files
    )
