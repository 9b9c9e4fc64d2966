"""What the benchmark runs on."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def provide_package(programs, folder):
    """Lets `import pagefold` find this checkout's package, with the extension that is among `programs`."""
    package = shutil.copytree(REPOSITORY / "clients/python/pagefold", folder / "site/pagefold")
    (package / "libpagefold.so").symlink_to(programs / "libpagefold.so")
    sys.path.insert(0, str(package.parent))


@contextmanager
def servers(on, programs, folder):
    """Starts what `--on` asks for, points the environment at it, and gives the ids of its processes."""
    commands = {
        "cluster": ["cluster", "up", "--port=0", "--packs", folder / "packs"],
        "server": ["serve", "--listen=127.0.0.1:0"],
    }
    if on not in commands:
        if on != "file":
            os.environ["PAGEFOLD_URL"] = on
        yield []
        return
    environment = {"PAGEFOLD_LOG": "warn", **os.environ, "PAGEFOLD_STOP_WITH_PARENT": str(os.getpid())}
    command = [programs / "pagefold", *commands[on], "--data", folder / "data"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as started:
        try:
            ready = next((line for line in started.stdout if line.startswith("PAGEFOLD_URL=")), None)
            if ready is None:
                sys.exit("the servers did not start; the lines above say why")
            os.environ["PAGEFOLD_URL"] = ready.strip().partition("=")[2]
            nodes = folder / "data/nodes.json"
            yield [node["pid"] for node in json.loads(nodes.read_text())] if nodes.exists() else [started.pid]
        finally:
            started.terminate()


def cpu_seconds(pids):
    after_names = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(fields[11]) + int(fields[12]) for fields in after_names) / os.sysconf("SC_CLK_TCK")
