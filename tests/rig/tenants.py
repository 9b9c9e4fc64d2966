"""For scripts about the commands for many databases: their files, and tokens."""

import os

from .by_url import must, serve
from .script import TMP


def put(path, text):
    path = os.path.join(TMP, path)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    open(path, "w").write(text)
    return path


def guarded(folder="server"):
    """Starts a server that asks for tokens, and takes an operator's."""
    put("trusted", must("", "token", "keygen", TMP + "/key"))
    server = serve(folder, "127.0.0.1:0", "--token-keys", TMP + "/trusted")
    become("*", "admin")
    return server


def become(scope, access, *more):
    os.environ["PAGEFOLD_TOKEN"] = must(
        "", "token", "--key", TMP + "/key", "--database", scope, "--access", access, *more
    ).strip()
