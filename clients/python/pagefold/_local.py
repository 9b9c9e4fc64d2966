"""Ordinary files in place of databases, for a developer's machine that has no extension or no server."""

import logging
import os
from pathlib import Path
from urllib.parse import quote, urlencode

_ONLY_ON_A_CLUSTER = ("at", "version", "url")


def _folder() -> Path | None:
    setting = os.environ.get("PAGEFOLD_LOCAL")
    if not setting:
        return None
    if os.environ.get("PAGEFOLD_URL"):
        raise ImportError("PAGEFOLD_LOCAL asks for local files, but PAGEFOLD_URL names a cluster; unset one of them")
    if not os.path.isdir(setting):
        raise ImportError(f"PAGEFOLD_LOCAL must name the folder for local files, and {setting!r} is no folder")
    folder = Path(setting).resolve()
    logging.getLogger("pagefold").warning("Pagefold: PAGEFOLD_LOCAL is set, so databases are local files in %s", folder)
    return folder


# Gains a way to run a program where the extension can't load. It is off because what is written there reaches no other machine.
# Set it on a developer's machine only. See journal/packages-everywhere.md.
FOLDER = _folder()


def uri(folder: Path, name: str, parameters: dict[str, object]) -> str:
    """The URI of the file that stands in for a database."""
    if refused := [key for key in _ONLY_ON_A_CLUSTER if key in parameters]:
        raise ValueError(f"`{refused[0]}` needs a cluster, but PAGEFOLD_LOCAL asks for local files")
    # Names that differ only in case are two databases, also where they would be one file.
    file = "".join(f"%{ord(it):02X}" if "A" <= it <= "Z" else quote(it, safe="") for it in name) + ".db"
    return f"{(folder / file).as_uri()}?{urlencode({'mode': parameters.get('mode', 'rwc')})}"
