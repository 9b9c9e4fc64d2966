"""The databases of a run of tests, which reaches no others.

Django renames only those of its settings. Any other name that the backend is then given, as a tenant's, leads to a stand-in: a
temporary file that begins as a copy of its alias's test database.
"""

import atexit
import hashlib
import os
import shutil
import sqlite3
import sys
import tempfile
import threading
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db import connections
from django.db.backends.base.creation import BaseDatabaseCreation

from pagefold import _attempt

# Django hands the settings on to the processes of a parallel run.
_KEY = "PAGEFOLD_RUN"


@dataclass(frozen=True)
class _TestDatabase:
    name: str
    uri: str
    #: For the files of this run.
    folder: str


_by_alias: dict[str, _TestDatabase] = {}
_copying = threading.Lock()


@cache
def _scratch() -> str:
    folder = tempfile.mkdtemp(prefix="pagefold-tests-")
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    return folder


def _file(folder: str, *names: str) -> Path:
    return Path(folder, hashlib.sha256(repr(names).encode()).hexdigest())


def _open(uri: str) -> closing[sqlite3.Connection]:
    return closing(sqlite3.connect(uri, uri=True))


def _copy(source: str, target: str) -> None:
    with _open(source) as original, _open(target) as copy:
        original.backup(copy)


@cache
def first_names() -> set[tuple[str, str]]:
    """The settings' aliases and names as the first connection is made, before a program has added its tenants."""
    return {(alias, str(it.get("NAME"))) for alias, it in connections.settings.items()}


def is_real(connection: Any) -> bool:
    """Whether its name leads to the database of that name."""
    if _by_alias:
        return False
    # Tests that ask for no database get none. Django then keeps them only from the connections of its settings.
    is_testing = hasattr(getattr(sys.modules.get("django.test.utils"), "_TestState", None), "saved_data")
    is_first = (connection.alias, str(connection.settings_dict["NAME"])) in first_names()
    return not is_testing or is_first and connection.settings_dict is connections.settings.get(connection.alias)


def uri(connection: Any) -> str:
    """What a connection of Django's is to open."""
    name = str(connection.settings_dict["NAME"])
    if is_real(connection):
        return str(connection.uri(name))
    known = [it for it in (_by_alias.get(connection.alias), *_by_alias.values()) if it]
    if own := next((it for it in known if it.name == name), None):
        return own.uri
    model = _by_alias.get(connection.alias) or _by_alias.get("default")
    file = _file(known[0].folder if known else _scratch(), known[0].name if known else "", name)
    with _copying:
        if model and not file.exists():
            _copy(model.uri, file.with_suffix(".part").as_uri())
            file.with_suffix(".part").rename(file)
    return file.as_uri()


class DatabaseCreation(BaseDatabaseCreation):
    """Tests run on the database `test_NAME`, as with Django's other servers, and leave it empty.

    If the token does not allow that, they run on a temporary file, much as with Django's own SQLite backend.
    """

    connection: Any
    _get_test_db_name: Callable[[], str]
    _created: _TestDatabase | None = None

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        name, settings = self._get_test_db_name(), self.connection.settings_dict["TEST"]
        is_file = not self._may_open(name)
        if is_file and settings.get("NAME"):
            raise ImproperlyConfigured(f"the token does not cover {name}, which the settings name as the database for tests")
        if is_file and verbosity:
            self.log(f"The token does not cover {name}, so the tests run on a temporary file.")
        settings[_KEY] = tempfile.mkdtemp(dir=_scratch()), is_file
        if not keepdb:
            if not (autoclobber or self._is_empty(name) or input(f"Type 'yes' to empty {name}: ") == "yes"):
                raise SystemExit("Tests cancelled.")
            _copy(":memory:", self._find(name).uri)
        self._created = _by_alias[self.connection.alias] = self._find(name)
        return name

    def _clone_test_db(self, suffix: str, verbosity: int, keepdb: bool = False) -> None:
        source, clone = self.connection.settings_dict["NAME"], self.get_test_db_clone_settings(suffix)["NAME"]
        _copy(self._find(source).uri, self._find(clone).uri)

    def setup_worker_connection(self, _worker_id: int) -> None:
        super().setup_worker_connection(_worker_id)
        # A mirror has no database of its own.
        if _KEY in self.connection.settings_dict["TEST"]:
            _by_alias[self.connection.alias] = self._find(self.connection.settings_dict["NAME"])

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        _copy(":memory:", self._find(test_database_name).uri)

    def destroy_test_db(
        self, old_database_name: str | None = None, verbosity: int = 1, keepdb: bool = False, suffix: str | None = None
    ) -> None:
        super().destroy_test_db(old_database_name, verbosity, keepdb, suffix)
        # A copy of the connection has its alias too, and must not end the run for it.
        if suffix is None and _by_alias.get(self.connection.alias) is self._created:
            _by_alias.pop(self.connection.alias, None)

    def _find(self, name: str) -> _TestDatabase:
        folder, is_file = self.connection.settings_dict["TEST"].get(_KEY, (os.devnull, False))
        return _TestDatabase(name, _file(folder, name).as_uri() if is_file else self.connection.uri(name), folder)

    def _may_open(self, name: str) -> bool:
        try:
            with _open(self.connection.uri(name)) as db:
                db.execute("SELECT 1 FROM sqlite_schema").fetchall()
        except sqlite3.Error as error:
            if _attempt.code_of(error) == sqlite3.SQLITE_AUTH:
                return False
            raise
        return True

    def _is_empty(self, name: str) -> bool:
        with _open(self._find(name).uri) as db:
            return db.execute("SELECT 1 FROM sqlite_schema").fetchall() == []
