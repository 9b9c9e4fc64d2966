#!/usr/bin/python3
"""`cluster plan` silently misreads three slips in a list of machines, and two of them put two of the three voters in one rack.

`east` and `East` are two racks, an empty cell shifts the columns, and `10.0.0.010` becomes 10.0.0.8. A refusal or a warning
counts as right.

Cause: cluster/src/layout.rs splits at any white space and takes the rack as typed, and cluster/src/hosts.rs reads an address by
the rules for URLs, with octal.

Control: the list has none of the slips.
"""

import tomllib

from rig.programs import pf
from rig.projects import program
from rig.script import CONTROL, verdict

LIST = "a\t10.0.0.1\teast\t16\t4\nb\t10.0.0.2\teast\t16\t4\nc\t10.0.0.3\twest\t8\t4\nd\t10.0.0.10\tnorth\t4\t4\n"
TRUE = {line.split()[0]: line.split()[1:3] for line in LIST.splitlines()}
misread = []
for slip, right, typed in (
    ("case", "2\teast", "2\tEast"),
    ("an empty cell", "2\teast", "2\t"),
    ("a padded address", "0.10\t", "0.010\t"),
):
    done = pf("cluster", "plan", program("machines", LIST if CONTROL else LIST.replace(right, typed)))
    if done.returncode or done.stderr:
        print(slip, "is told:", done.stderr)
        continue
    machines = tomllib.loads(done.stdout)["machine"]
    racks = sorted(TRUE[it["name"]][1] for it in machines if it.get("groups"))
    hosts = [it["host"] for it in machines if it["host"] != TRUE[it["name"]][0]]
    print(slip, "- the voters stand in", racks, "- wrong addresses:", hosts)
    if len(set(racks)) < 3 or hosts:
        misread.append(slip)
verdict(misread, "silently misread: %s" % (", ".join(misread) or "nothing"))
