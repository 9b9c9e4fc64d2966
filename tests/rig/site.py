"""Machines that each have a network namespace, with real supervisors on them.

Importing this runs the script again in network and mount namespaces of its own, so nothing is sent anywhere else.
"""

import json
import os
import ssl
import struct
import sys
import time
import urllib.request

from . import processes
from .connections import prelude
from .network import add_machine, own_network
from .processes import run, sh
from .programs import command
from .script import TMP, cleanups, give_up, give_up_if_terminated, succeeded, wait_for

own_network()
give_up_if_terminated()

PRELUDE = prelude(10)
VOTER = dict(groups=[0], monitor=True)
# These are unmounted at the end.
mounts = []

_began = time.time()


def _unmount():
    time.sleep(0.5)
    for path in reversed(mounts):
        run(["umount", "-l", path])


cleanups.append(_unmount)


def say(*words):
    print(f"[{time.time() - _began:4.0f} s]", *words, flush=True)


def within(seconds, test, pause=0.5):
    """The first true answer of test(), or None."""
    return wait_for(test, seconds, pause) or None


def need(seconds, test, what):
    return within(seconds, test) or give_up(f"waited {seconds:.0f} s for {what}")


def spawn(words, log, **options):
    out = open(log, "a")
    return processes.spawn(["setpriv", "--pdeathsig", "KILL", *words], stdout=out, stderr=out, **options)


def pf(*words, limit=30, **env):
    return run(command(*words), limit, **env)


def must(*words, **env):
    return succeeded(pf(*words, limit=60, **env))


def app(code, limit=30, **env):
    """Runs Python code in a new application process, which has connect(NAME)."""
    return run([sys.executable, "-c", PRELUDE + code], limit, **env)


def sql(name, *statements, limit=30):
    """The first value that the last statement gives, True if it gives none, or None if anything fails."""
    done = app(
        f"db = connect({name!r})\nfor s in {statements!r}: rows = db.execute(s).fetchall()\nprint(repr(rows[0][0] if rows "
        f"else True))",
        limit,
    )
    sql.error = done.stderr.strip().splitlines()[-1:] if done.returncode else None
    return None if done.returncode else eval(done.stdout)


def put(name, *values):
    """Commits each value by itself."""
    if not sql(name, "CREATE TABLE IF NOT EXISTS t(a)", *[f"INSERT INTO t VALUES ({it!r})" for it in values]):
        give_up(f"could not write to {name}: {sql.error}")


def rows(name, limit=30):
    """The values in a database's table t, as a new process reads them, or None."""
    return sql(name, "SELECT coalesce(group_concat(a), '') FROM t", limit=limit)


def remove_record(path, key):
    """Takes a key out of the list of each of bbolt's leaves that has it, and returns how many did."""
    PAGE, LEAF = 4096, 2
    store, found = bytearray(open(path, "rb").read()), 0
    for start in range(0, len(store), PAGE):
        number, flags, count = struct.unpack_from("<QHH", store, start)
        if (number, flags) != (start // PAGE, LEAF):
            continue
        entries = [
            (kind, at + offset, *sizes)
            for at in range(start + 16, start + 16 + 16 * count, 16)
            for kind, offset, *sizes in [struct.unpack_from("<4I", store, at)]
        ]
        kept = [it for it in entries if not store.startswith(b"\n" + bytes([len(key)]) + key.encode(), it[1] + it[2])]
        for n, (kind, place, *sizes) in enumerate(kept, 1):
            struct.pack_into("<4I", store, start + 16 * n, kind, place - start - 16 * n, *sizes)
        struct.pack_into("<H", store, start + 10, len(kept))
        found += count - len(kept)
    open(path, "r+b").write(store)
    return found


class Site:
    """Machine n is named mN. Each is a dict of its settings. With packs=True they go to a folder, and there is no Ceph."""

    def __init__(self, machines, packs=False):
        self.machines, self.packs = machines, packs
        self.hosts = [f"10.9.0.{n + 1}" for n in range(len(machines))]
        self.supervisors = {}
        sh("ip link add site type bridge; ip address add 10.9.0.254/24 dev site; ip link set site up")
        self._entrances = [add_machine(f"m{n}", host) for n, host in enumerate(self.hosts)]
        open(TMP + "/secret", "w").write("a secret that is long enough for this script")
        self.configure()

    def configure(self):
        text = 'name = "bug"\nsecret = "secret"\n' + (f'packs = "{TMP}/packs"\n' if self.packs else "")
        for n, machine in enumerate(self.machines):
            settings = dict(machine, name=f"m{n}", host=self.hosts[n], data=self.path(n))
            if self.packs:
                settings.pop("monitor", None)
            text += "[[machine]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        open(TMP + "/cluster.toml", "w").write(text)
        servers = [self.hosts[n] + ":7433" for n, it in enumerate(self.machines) if it.get("server")]
        os.environ["PAGEFOLD_URL"] = "pagefold://" + ",".join(servers)

    def path(self, n, *rest):
        return os.path.join(TMP, f"m{n}", *rest)

    def enter(self, n):
        return self._entrances[n].split()

    def on(self, n, script):
        return succeeded(processes.call([*self.enter(n), "sh", "-ec", script]))

    def power_on(self, *machines, prefix=(), bin=None, **env):
        for n in machines or range(len(self.machines)):
            sh(f"ip link set m{n} master site")
            node = command("node", "--insecure", "--name", f"m{n}", "--config", TMP + "/cluster.toml", bin=bin)
            self.supervisors[n] = spawn([*self.enter(n), *prefix, *node], f"{TMP}/m{n}.log", env=dict(os.environ, **env))

    def power_off(self, *machines):
        """Their peers hear nothing more, not even that connections have closed."""
        machines = machines or list(self.supervisors)
        sh(";".join(f"ip link set m{n} nomaster" for n in machines))
        processes.kill(*map(self.supervisors.pop, machines))
        time.sleep(1)

    def stop(self, *machines):
        """As `systemctl stop` does."""
        for n in machines:
            self.supervisors[n].terminate()
        for n in machines:
            self.supervisors.pop(n).wait(60)

    def log(self, n):
        return open(f"{TMP}/m{n}.log").read()

    def node(self, n, role):
        return next(it for it in json.load(open(self.path(n, "nodes.json"))) if it["role"] == role)

    def signal(self, n, role, number):
        os.kill(self.node(n, role)["pid"], number)

    def troubles(self, asked=0):
        """What `status` finds wrong, by node."""
        done = pf("status", "--json", "--supervisor", self.hosts[asked] + ":7434")
        try:
            return {it["name"]: it["detail"] for it in json.loads(done.stdout) if not it["healthy"]}
        except ValueError:
            return {"status": done.stderr.strip()}

    def only_troubled(self, machines, asked=0):
        return {name.split("-")[0] for name in self.troubles(asked)} <= {f"m{n}" for n in machines}

    def until_well(self, seconds=150, asked=0):
        if not within(seconds, lambda: not self.troubles(asked), 1):
            give_up(f"the cluster is not well: {self.troubles(asked)}")

    def leads(self, n):
        """Whether a machine's member of etcd group 0 is the leader."""
        tls = ssl.create_default_context(cafile=self.path(n, "keys/authority.pem"))
        tls.load_cert_chain(self.path(n, "keys/machine.pem"), self.path(n, "keys/machine-key.pem"))
        metrics = urllib.request.urlopen(f"https://{self.hosts[n]}:7643/metrics", context=tls, timeout=10).read()
        return b"\netcd_server_is_leader 1" in metrics

    def ceph(self, *words, on=0):
        done = run(["ceph", "--conf", self.path(on, "ceph.conf"), "--format=json", *words], 15)
        return json.loads(done.stdout) if done.returncode == 0 and done.stdout.strip() else None
