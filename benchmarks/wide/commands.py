"""The commands that copy or audit one database, each timed once and checked."""

import json
import time
from pathlib import Path

from release import Cluster, Release

COMMITS = 300


def measure(release: Release, file: Path) -> dict[str, float]:
    figures = {}

    def timed(cluster: Cluster, command: str, *arguments: str | Path) -> str:
        began = time.monotonic()
        printed = cluster.run(command, *arguments)
        figures[f"{command}, ms"] = round(1000 * (time.monotonic() - began), 1)
        return printed

    with release.cluster() as cluster:
        edits, exported, backup = (cluster.folder / name for name in ["edits.sql", "exported.db", "backup"])
        timed(cluster, "import", file, "shop")
        edit = "UPDATE customers SET notes = 'edit {}' WHERE id IN (1, {} * (SELECT max(id) FROM customers) / {});"
        edits.write_text("".join(edit.format(number, number + 1, COMMITS) for number in range(COMMITS)))
        cluster.run("sql", "shop", edits, "--no-transaction")
        difference = timed(cluster, "diff", "shop", "--from=1", f"--to={1 + COMMITS}", "--sql")
        assert difference.count("'edit ") == 1 + COMMITS
        assert len(json.loads(timed(cluster, "blame", "shop", "customers", "1", "--json"))) == 1 + COMMITS
        timed(cluster, "export", "shop", exported)
        timed(cluster, "backup", "--to", backup)
        with release.cluster() as other:
            timed(other, "recover", "--from", backup)
            timed(other, "verify", "shop", "--file", exported, f"--version={1 + COMMITS}")
    return figures
