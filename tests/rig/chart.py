"""For scripts about programs that run as the Helm chart starts them."""

import os
from pathlib import Path

from .gateway import make_keys
from .processes import sh
from .script import TMP


def chart_file(name):
    return (Path(__file__).resolve().parents[2] / "deploy/chart" / name).read_text()


def chart_secrets():
    """Makes a certificate and keys, as docs/deploy.md does, and returns the options of a server or a gateway."""
    sh(
        "openssl req -x509 -newkey rsa:2048 -nodes -days 365 -keyout tls.key -out tls.crt -subj /CN=shop"
        " -addext subjectAltName=IP:127.0.0.1,IP:127.0.0.2,IP:127.0.0.3",
        cwd=TMP,
    )
    os.environ["PAGEFOLD_CA"] = TMP + "/tls.crt"
    return [f"--tls-cert={TMP}/tls.crt", f"--tls-key={TMP}/tls.key", *make_keys()]
