#!/usr/bin/env python3
"""The image and the chart, as far as they can be tried with no container engine.

The rendered chart must fit Kubernetes' schemas. Its pods are then started as it describes them, from the unpacked image, in
bubblewrap: with its user, a read-only root, its volumes and its probes. Each is stopped and started in turn under the main job.
"""

import json
import os
import re
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path

from rig.etcd import etcd_at
from rig.processes import call, kids, spawn
from rig.programs import command, pf
from rig.script import BIN, TMP, need, succeeded, verdict, wait_for
from rig.stores import small_s3

REPOSITORY, TOOLS, HERE = Path(__file__).resolve().parents[3], Path(os.environ["PACKAGERS"]), Path(TMP)
DOMAIN = "shop-server.data.svc.cluster.local"
ADDRESSES = {"shop-server-0": "127.0.1.1", "shop-server-1": "127.0.1.2", "shop-server-2": "127.0.1.3", "gateway": "127.0.1.4"}
os.chdir(HERE)


def check(condition, what):
    if not condition:
        verdict(True, what + "".join(f"\n{log.name}:\n{log.read_text()[-2000:]}" for log in HERE.glob("pod-*.log")))


def unpack_image():
    succeeded(call([REPOSITORY / "scripts/build-image", "image.tar"], PAGEFOLD_BUILT=BIN))
    os.mkdir("layout")
    succeeded(call(["tar", "--extract", "--file", "image.tar", "--directory", "layout"]))
    tag = succeeded(call(["umoci", "list", "--layout", "layout"])).strip()
    succeeded(call(["umoci", "unpack", "--rootless", "--image", "layout:" + tag, "bundle"]))
    return json.loads((HERE / "bundle/config.json").read_text())["process"]["args"][0]


def helm(values):
    (HERE / "values.json").write_text(json.dumps(values))
    return call([TOOLS / "helm", "template", "shop", REPOSITORY / "deploy/chart", "--namespace=data", "--values=values.json"])


def render(values):
    """The chart's objects by kind and name."""
    (HERE / "chart.yaml").write_text(succeeded(helm(values)))
    validated = call([TOOLS / "kubernetes-validate", "--strict", "chart.yaml"])
    check(validated.returncode == 0, validated.stdout + validated.stderr)
    to_json = "import json, yaml; print(json.dumps([*yaml.safe_load_all(open('chart.yaml'))]))"
    objects = json.loads(succeeded(call([TOOLS / "python", "-c", to_json])))
    check(validated.stdout.count(" passed for resource ") == len(objects), "some were not validated: " + validated.stdout)
    return {(it["kind"], it["metadata"]["name"]): it for it in objects}


def make_secrets():
    for name in "tls", "tokens":
        os.makedirs(f"secrets/{name}")
    words = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=shop -addext basicConstraints=CA:FALSE".split()
    words += ["-addext", f"subjectAltName=DNS:*.{DOMAIN},IP:{ADDRESSES['gateway']}"]
    succeeded(call([*words, "-keyout", "secrets/tls/tls.key", "-out", "secrets/tls/tls.crt"]))
    os.link("secrets/tls/tls.crt", "secrets/tls/ca.crt")
    (HERE / "secrets/tokens/trusted.keys").write_text(succeeded(pf("token", "keygen", "signing.key")))
    return succeeded(pf("token", "--key", "signing.key", "--database", "*", "--access", "admin", "--expires", "1h")).strip()


class Pod:
    def __init__(self, name, workload):
        self.name, self.spec = name, workload["spec"]["template"]["spec"]
        [self.container] = self.spec["containers"]

    def environment(self):
        fields = {"metadata.name": self.name, "spec.nodeName": "under-" + self.name}
        given = {it["name"]: it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in self.container["env"]}
        secrets = [it["secretRef"]["name"] for it in self.container.get("envFrom", [])]
        return given | {key: value for name in secrets for key, value in VARIABLES[name]}

    def sandbox(self):
        root, volumes = HERE / "bundle/rootfs", {it["name"]: it for it in self.spec["volumes"]}
        user = str(self.spec["securityContext"]["runAsUser"])
        for folder in "proc", "dev", "sys":
            (root / folder).mkdir(exist_ok=True)
        (root / "etc/hosts").touch()
        words = ["bwrap", "--unshare-user", "--uid", user, "--gid", user, "--unshare-pid", "--as-pid-1", "--die-with-parent"]
        words += ["--unshare-uts", "--hostname", self.name, "--ro-bind", root, "/", "--proc", "/proc", "--dev", "/dev"]
        words += ["--ro-bind", "/sys", "/sys", "--ro-bind", HERE / "hosts", "/etc/hosts", "--clearenv"]
        for mount in self.container["volumeMounts"]:
            secret = volumes.get(mount["name"], {}).get("secret")
            source = HERE / "secrets" / secret["secretName"] if secret else HERE / "volumes" / self.name / mount["name"]
            for folder in source, root / mount["mountPath"][1:]:
                folder.mkdir(parents=True, exist_ok=True)
            words += ["--ro-bind" if mount.get("readOnly") else "--bind", source, mount["mountPath"]]
        return words + [word for item in self.environment().items() for word in ("--setenv", *item)]

    def start(self):
        arguments = [re.sub(r"\$\((\w+)\)", lambda it: self.environment()[it[1]], word) for word in self.container["args"]]
        log = open(f"pod-{self.name}.log", "a")
        self.process = spawn([*self.sandbox(), ENTRY_POINT, *arguments], stdout=log, stderr=log)

    def answers(self, probe):
        port = next(it["containerPort"] for it in self.container["ports"] if it["name"] == probe["port"])
        try:
            url = f"{probe.get('scheme', 'http')}://{ADDRESSES[self.name]}:{port}{probe['path']}"
            return urllib.request.urlopen(url, timeout=10, context=TRUST).status == 200
        except OSError:
            return False

    def await_probes(self):
        for probe in [it["httpGet"] for name, it in self.container.items() if name.endswith("Probe")]:
            check(wait_for(lambda probe=probe: self.answers(probe), 60), f"{self.name} does not answer {probe}")

    def stop(self):
        os.kill(kids(self.process.pid)[0], signal.SIGTERM)
        check(self.process.wait(self.spec["terminationGracePeriodSeconds"]) == 0, f"{self.name} did not stop cleanly")


def as_application(*words):
    """It runs on this machine's files, and knows the pods' names."""
    variables = {"PAGEFOLD_URL": URL, "PAGEFOLD_TOKEN": TOKEN, "PAGEFOLD_CA": HERE / "secrets/tls/ca.crt"}
    settings = [word for item in variables.items() for word in ("--setenv", *item)]
    return ["bwrap", "--dev-bind", "/", "/", "--ro-bind", HERE / "hosts", "/etc/hosts", *settings, *command(*words)]


def bookings():
    request = {"requests": [{"type": "execute", "stmt": {"sql": "SELECT count(*) FROM bookings"}}, {"type": "close"}]}
    url = f"https://{ADDRESSES['gateway']}:8443/db/{urllib.parse.quote(DATABASE, safe='')}/v2/pipeline"
    headers = {"Authorization": "Bearer " + TOKEN, "Content-Type": "application/json"}
    answer = json.load(urllib.request.urlopen(urllib.request.Request(url, json.dumps(request).encode(), headers), context=TRUST))
    return int(answer["results"][0]["response"]["result"]["rows"][0][0]["value"])


ENTRY_POINT, TOKEN = unpack_image(), make_secrets()
TRUST = ssl.create_default_context(cafile="secrets/tls/ca.crt")
VARIABLES = {"keys": [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b"), ("AWS_ENDPOINT_URL", "http://127.0.0.1:9000")]}
(HERE / "hosts").write_text("".join(f"{address} {name}.{DOMAIN} {name}\n" for name, address in ADDRESSES.items()))
small_s3(9000)
_, etcd = etcd_at(2379)

values = {"image": "pagefold:0", "etcd": [etcd], "packs": "s3://bucket", "tlsSecret": "tls", "tokenKeysSecret": "tokens"}
for name in values:
    refusal = helm({key: value for key, value in values.items() if key != name})
    check(refusal.returncode != 0 and name in refusal.stderr, f"the chart renders without {name}")
render(values | {"etcdSecret": "etcd", "gateway": {"replicas": 0}, "server": {"storageClassName": "fast", "env": {"A": 1}}})
objects = render(values | {"packsSecret": "keys"})

servers = [Pod(f"shop-server-{number}", objects["StatefulSet", "shop-server"]) for number in range(3)]
gateway = Pod("gateway", objects["Deployment", "shop-gateway"])
URL, pods = gateway.environment()["PAGEFOLD_URL"], [*servers, gateway]
for step in Pod.start, Pod.await_probes:
    for pod in pods:
        step(pod)

extension = HERE / "bundle/rootfs/usr/lib/pagefold/libpagefold.so"
workload = ["bench", "peak", "--on", URL, "--extension", extension, "--mb=2", "--processes=2", "--rate=100", "--warmup=0"]
succeeded(call(as_application(*workload, "--steps=load", "--save=load.json")))
DATABASE = json.loads(succeeded(call(as_application("list", "--json"))))[0]["name"]
loaded = bookings()
job = spawn(as_application(*workload, "--seconds=10", "--json"), stdout=subprocess.PIPE, text=True)
need(wait_for(lambda: bookings() != loaded, 60), "the job did not begin")
for pod in pods:
    pod.stop()
    pod.start()
    pod.await_probes()
report = job.communicate(timeout=120)[0]
check(job.returncode == 0, "an answer was wrong: " + report)
check(not any("left without saying so" in log.read_text() for log in HERE.glob("pod-*.log")), "a server did not hand over")

for words in ["gc", DATABASE], ["verify", DATABASE], ["sql", DATABASE, "-"]:
    settings = ["--setenv", "PAGEFOLD_TOKEN", TOKEN]
    done = call([*gateway.sandbox(), *settings, ENTRY_POINT, *words], input="DELETE FROM bookings")
    check(done.returncode == 0, f"the image's command failed: {done.stderr}")
verdict(bookings() != 0, "the chart's pods carried the main job through a restart of each")
