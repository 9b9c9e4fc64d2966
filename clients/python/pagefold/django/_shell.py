"""`manage.py dbshell`. The shell can open a database only once it has loaded the extension, so it starts on one in memory."""

import os
from collections.abc import Iterable
from itertools import pairwise
from typing import Any

from django.db.backends.base.client import BaseDatabaseClient

import pagefold
from pagefold import _local

# The shell goes on in memory if `.open` fails. This is an error there, and prints nothing elsewhere.
_FAIL_IN_MEMORY = "SELECT json_extract(0, file || 'no database is open') FROM pragma_database_list WHERE seq = 0 AND file = ''"


def _quoted(path: str) -> str:
    return '"' + os.path.abspath(path).replace("\\", "\\\\").replace('"', '\\"') + '"'


def _start_up_files(parameters: list[str]) -> list[str]:
    """The first is the one that the shell would run."""
    given = [file for option, file in pairwise(parameters) if option in ("-init", "--init")]
    configuration = os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")
    usual = [f"{configuration}/sqlite3/sqliterc", os.path.expanduser("~/.sqliterc")]
    return [*reversed(given), *filter(os.path.exists, usual)]


class DatabaseClient(BaseDatabaseClient):
    """SQLite's own would make a local file of the database's name."""

    executable_name = "sqlite3"

    @classmethod
    def settings_to_cmd_args_env(
        cls, settings_dict: dict[str, Any], parameters: Iterable[str]
    ) -> tuple[list[str], dict[str, str]]:
        if _local.FOLDER:
            return ["sqlite3", pagefold.uri(settings_dict["NAME"], url=settings_dict["HOST"] or None), *parameters], {}
        parameters = list(parameters)
        mode = "ro" if {"-readonly", "--readonly"} & set(parameters) else None
        load, database = f".load {_quoted(pagefold.EXTENSION)}", f".open {pagefold.uri(settings_dict['NAME'], mode=mode)}"
        # Others can read a command line, so the token stays out of it.
        given = {"PAGEFOLD_URL": settings_dict["HOST"], "PAGEFOLD_TOKEN": settings_dict["PASSWORD"]}
        environment = {name: value for name, value in given.items() if value}
        bail = ".bail on" if {"-bail", "--bail"} & set(parameters) else ".bail off"
        # The shell would run its start-up file before these, on the database in memory.
        start_up = [f".read {_quoted(it)}" for it in _start_up_files(parameters)[:1]]
        commands = [word for it in (".bail on", load, database, _FAIL_IN_MEMORY, bail, *start_up) for word in ("-cmd", it)]
        return ["sqlite3", *commands, ":memory:", *parameters, "-init", os.devnull], environment
