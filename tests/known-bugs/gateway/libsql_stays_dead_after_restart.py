#!/usr/bin/python3
"""After a restart of the gateway, a connection of npm's `libsql` that has only run queries fails every statement for good.

Cause: that client keeps its stream after a query, and keeps its baton after an HTTP error. `Streams::take`
(gateway/src/streams.rs) refuses every baton that it does not know, even one of a stream with no state to lose.

Control: there is no restart.
"""

import subprocess
from pathlib import Path

from rig.applications import shop
from rig.gateway import gateway
from rig.processes import spawn, stop
from rig.script import CONTROL, need, verdict

PROGRAM = """
const db = new (require(process.argv[1]))(process.argv[2]);
require("readline").createInterface({ input: process.stdin }).on("line", (sql) => {
  try { console.log(db.prepare(sql).all().length); } catch (error) { console.log(error.message); }
});
"""


def count() -> str:
    print("SELECT * FROM stock", file=program.stdin, flush=True)
    return program.stdout.readline().strip()


client = Path(__file__).resolve().parents[3] / "target/gateway-clients/node_modules/libsql"
need(client.exists(), "run scripts/install-gateway-clients")
shop()
first = gateway()
program = spawn(["node", "-e", PROGRAM, client, first.url + "/db/shop"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(count() == "1", "the first query failed")
if not CONTROL:
    stop(first)
    gateway(port=first.port)
answers = [count() for _ in range(20)]
verdict(answers[-1] != "1", f"{20 - answers.count('1')} of 20 later queries failed; the last gave {answers[-1][:150]}")
