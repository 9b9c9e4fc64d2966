"""One release's programs, and a cluster of them with TLS and tokens."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
REQUEST = "req -x509 -newkey ed25519 -nodes -subj /CN=db -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"


def output(*command: str | Path, environment: dict[str, str] | None = None) -> str:
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    if result.returncode:
        raise SystemExit(f"{command} failed: {result.stderr}")
    return result.stdout.strip()


@dataclass
class Cluster:
    program: Path
    folder: Path
    environment: dict[str, str]

    def run(self, *arguments: str | Path) -> str:
        return output(self.program, *arguments, environment=self.environment)


@dataclass
class Release:
    programs: Path
    clients: Path

    @contextmanager
    def cluster(self) -> Iterator[Cluster]:
        """Three servers on etcd, with their packs in a folder."""
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            cluster = Cluster(self.programs / "pagefold", folder, {"PAGEFOLD_LOG": "error", **os.environ})
            output("openssl", *REQUEST.split(), "-keyout", folder / "key.pem", "-out", folder / "cert.pem")
            (folder / "trusted.keys").write_text(cluster.run("token", "keygen", folder / "signing.key"))
            cluster.environment |= {
                "PAGEFOLD_TLS_CERT": f"{folder}/cert.pem",
                "PAGEFOLD_TLS_KEY": f"{folder}/key.pem",
                "PAGEFOLD_TOKEN_KEYS": f"{folder}/trusted.keys",
                "PAGEFOLD_CA": f"{folder}/cert.pem",
                "PAGEFOLD_TOKEN": cluster.run("token", f"--key={folder}/signing.key", "--database=*", "--access=admin"),
                "PAGEFOLD_STOP_WITH_PARENT": str(os.getpid()),
            }
            up = [str(cluster.program), "cluster", "up", "--port=0", f"--data={folder}/data", f"--packs={folder}/packs"]
            with subprocess.Popen(up, stdout=subprocess.PIPE, text=True, env=cluster.environment) as started:
                try:
                    ready = next(line for line in started.stdout or [] if line.startswith("PAGEFOLD_URL="))
                    cluster.environment["PAGEFOLD_URL"] = ready.strip().partition("=")[2]
                    yield cluster
                finally:
                    started.terminate()
