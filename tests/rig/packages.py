"""The packages in clients/, with the drivers that scripts/install-clients has installed.

PAGEFOLD_CLIENTS and CLIENT_PACKAGES name other folders than this repository's clients/ and target/clients.
"""

import glob
import os
import shutil
import sys
import textwrap
from pathlib import Path

from .processes import call
from .script import BIN, TMP, need, succeeded

_ROOT = Path(__file__).resolve().parents[2]
CLIENTS = os.path.abspath(os.environ.get("PAGEFOLD_CLIENTS", _ROOT / "clients"))
PACKAGES = os.path.abspath(os.environ.get("CLIENT_PACKAGES", _ROOT / "target/clients"))


def must(done):
    """What a program has printed. Gives up unless it has ended well."""
    return succeeded(done).strip()


def _install(source, place):
    need(os.path.isdir(PACKAGES), "run scripts/install-clients, or set CLIENT_PACKAGES")
    if not os.path.exists(place):
        shutil.copytree(f"{CLIENTS}/{source}", place, ignore=shutil.ignore_patterns("*.so", "__pycache__", "node_modules"))
        os.symlink(BIN + "/libpagefold.so", place + "/libpagefold.so")


def _write(name, code):
    Path(TMP, name).write_text(textwrap.dedent(code))
    return f"{TMP}/{name}"


def package():
    """Makes `import pagefold` work in this process, with the drivers."""
    _install("python/pagefold", TMP + "/py/pagefold")
    sys.path[:0] = [TMP + "/py", *glob.glob(PACKAGES + "/python/lib/*/site-packages")]


def with_python_package(code, *arguments, **options):
    """Runs a program that can import pagefold, Django and SQLAlchemy."""
    _install("python/pagefold", TMP + "/site/pagefold")
    words = [PACKAGES + "/python/bin/python", _write("program.py", code), *arguments]
    return call(words, cwd=TMP, PYTHONPATH=TMP + "/site", **options)


def node(code, *arguments):
    """The command line of a program that can require pagefold and better-sqlite3."""
    _install("node", TMP + "/node_modules/pagefold")
    os.environ["NODE_PATH"] = PACKAGES + "/node_modules"
    return ["node", _write("program.js", code), *map(str, arguments)]


def with_node_package(code, *arguments, before=(), **options):
    """Runs such a program."""
    return call([*before, *node(code, *arguments)], cwd=TMP, **options)
