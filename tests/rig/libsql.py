"""libSQL's own clients, which scripts/install-gateway-clients puts in target/gateway-clients."""

import importlib
import json
import os
import sys
from pathlib import Path

from .processes import call
from .script import succeeded

_CLIENTS = Path(__file__).resolve().parents[2] / "target/gateway-clients"


def python_client(port, name, **options):
    sys.path += map(str, _CLIENTS.glob("python/lib/*/site-packages"))
    os.environ["no_proxy"] = "127.0.0.1"
    return importlib.import_module("turso_serverless").connect(f"http://127.0.0.1:{port}/db/{name}/", **options)


def node_client(port, name, program, given=None):
    """Runs the body of an async function that has `db` and `given`, and returns what that does."""
    text = f"""const db = require("@libsql/client").createClient({{ url: "http://127.0.0.1:{port}/db/{name}/" }});
        const given = JSON.parse(require("fs").readFileSync(0, "utf8"));
        (async () => {{ {program} }})().then((result) => console.log(JSON.stringify(result ?? null)));"""
    done = call(["node", "-e", text], input=json.dumps(given), timeout=200, NODE_PATH=str(_CLIENTS / "node_modules"))
    return json.loads(succeeded(done))
