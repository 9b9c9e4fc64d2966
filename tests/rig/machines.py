"""A cluster as in production: each machine has a network namespace, a date and a supervisor, with TLS and tokens."""

import json
import os
import shutil

from .clocks import wrong_clock
from .network import add_machine, firewall, own_network
from .processes import kids, run, send, sh, spawn
from .programs import command
from .script import BIN, TMP, give_up, give_up_if_terminated, wait_for


def isolate():
    """Goes on in the scratch folder, and in a network with no way out."""
    own_network()
    os.chdir(TMP)
    give_up_if_terminated()


def pf(*words, limit=60, **env):
    return run(command(*words), limit, **env)


def token(scope, access, expires, subject="x"):
    claims = "--database", scope, "--access", access, "--expires", expires, "--subject", subject
    return pf("token", "--key", "signing.key", *claims).stdout.strip()


class Machine:
    def __init__(self, name, n):
        self.name, self.ip, self.process = name, f"10.9.7.{n}", None
        self.address = self.ip + ":7433"
        self.enter = add_machine("v" + name, self.ip)
        sh(f"ip link set v{name} master br0")
        # `shift` sets by how many seconds the machine's date is wrong.
        self.clock, self.shift = wrong_clock()

    def start(self):
        log = open(self.name + ".log", "a")
        env = dict(
            os.environ,
            LD_PRELOAD=self.clock,
            PAGEFOLD_TLS_CERT=f"{TMP}/cert-{self.name}.pem",
            PAGEFOLD_TLS_KEY=TMP + "/cert.key",
            PAGEFOLD_TOKEN_KEYS=TMP + "/trusted.keys",
        )
        node = command("node", "--config", TMP + "/cluster.toml", "--name", self.name)
        self.process = spawn(self.enter.split() + node, env=env, stdout=log, stderr=log)

    def pid(self, what="server"):
        try:
            nodes = json.load(open(f"data-{self.name}/nodes.json"))
            return next(it["pid"] for it in nodes if what in it["name"] and it.get("pid") in kids(self.process.pid))
        except (StopIteration, OSError, ValueError):
            return None

    def signal_all(self, number):
        for pid in [self.process.pid, *kids(self.process.pid)]:
            send(pid, number)

    def filter(self, into=(), out=()):
        sh(self.enter + "nft -f -", input=firewall(into, out))

    def mend(self):
        sh(self.enter + "nft flush ruleset")


class Cluster:
    """`groups` gives each machine's name and etcd groups, and `shifts` the seconds by which some dates start wrong."""

    def __init__(self, groups=None, shifts=None):
        groups = groups or dict(a=[0], b=[0, 1], c=[0, 1], d=[1])
        isolate()
        sh("ip link add br0 type bridge; ip link set br0 address 02:00:00:00:00:01")
        sh("ip address add 10.9.7.100/24 dev br0; ip link set br0 up")
        self.machines = [Machine(name, n + 1) for n, name in enumerate(groups)]
        sh(
            "openssl req -x509 -newkey rsa:2048 -nodes -days 3650 -keyout cert.key -out cert.pem -subj /CN=db -addext "
            "subjectAltName=" + ",".join("IP:" + m.ip for m in self.machines)
        )
        sh(f"umask 077; openssl rand -hex 32 > secret; {BIN}/pagefold token keygen signing.key > trusted.keys; mkdir packs")
        open("cluster.toml", "w").write(
            f'name = "t"\nsecret = "secret"\nport = 7433\ndata = "{TMP}/data"\npacks = "{TMP}/packs"\n'
            + "".join(
                f'[[machine]]\nname = "{m.name}"\nhost = "{m.ip}"\nrack = "r{m.name}"\nserver = true\n'
                f'groups = {groups[m.name]}\ndata = "{TMP}/data-{m.name}"\n'
                for m in self.machines
            )
        )
        os.environ.update(
            PAGEFOLD_URL="pagefolds://" + ",".join(m.address for m in self.machines),
            PAGEFOLD_CA=TMP + "/cert.pem",
            PAGEFOLD_TOKEN=token("*", "admin", "3000d", "op"),
        )
        for m in self.machines:
            shutil.copy("cert.pem", f"cert-{m.name}.pem")
            m.shift((shifts or {}).get(m.name, 0))
            m.start()
        if not self.healthy(90):
            give_up(f"no cluster: {pf('status')}")

    def healthy(self, limit):
        return wait_for(lambda: pf("status", limit=20).returncode == 0, limit, 0.5)

    def owner(self, database):
        said = pf("info", database, "--json", limit=5).stdout
        said = said and str(json.loads(said).get("owner", said))
        return next((m for m in self.machines if m.address in said), None)
