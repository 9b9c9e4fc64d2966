"""Building a migration's indexes while others write their tables.

A transaction may do that only if it uses those tables for nothing else. So the indexes are held back while the migration only
adds columns and tables. If it does no more, they are built last, and Django's check of all foreign keys is left out, since it
can have broken none. Any other statement has them built at once, under their tables' locks. A write that goes straight to
sqlite3's connection shows only in its count of changed rows, and brings back the check and the locks too. A table that is
dropped or altered that way shows in the schema, and brings back the check.
"""

import os
import re
import sqlite3
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from django.db.backends.base.schema import BaseDatabaseSchemaEditor
from django.db.backends.sqlite3 import schema

from pagefold import _locking

_INDEX = re.compile(r'\s*CREATE (UNIQUE )?INDEX (?:IF NOT EXISTS )?("[^"]+"|\S+)', re.IGNORECASE)
_OF_COLUMNS = re.compile(r' ON "[^"]+" \(("[^"]+"( ASC| DESC)?(, )?)+\)$')
_ADDITION = re.compile(r'(?is)CREATE TABLE "[^"]+" \(|ALTER TABLE "[^"]+" ADD COLUMN (?!.*(DEFAULT|CHECK))')
_ALTERED = re.compile(r'ALTER TABLE "([^"]+)"')
_RECORD = 'INSERT INTO "django_migrations"'


def _is_from_program() -> bool:
    """Whether any code but Django's and ours stands between a migration and this call."""
    for frame, _ in traceback.walk_stack(None):
        module = frame.f_globals.get("__name__", "")
        if module == "django.db.migrations.migration":
            return False
        if not module.startswith(("django.", "pagefold.")):
            break
    return True


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
    #: The indexes that are held back, for as long as they may be.
    _held: list[str] | None = None
    _has_built = False

    def __enter__(self) -> Any:
        # Before the transaction, whose first statement tells Pagefold that it is a migration.
        self._untouched = self._tables()
        self._older = set(self._untouched)
        # Under the middleware's lock, nobody could write while an index is built.
        with _locking.naming("concurrent" if _locking.is_implied() and os.environ.get("PAGEFOLD_WRITERS") != "one" else ""):
            super().__enter__()
        self._watch = ExitStack()
        self._known_changes: int = self.connection.connection.total_changes
        if self.atomic_migration and not self.collect_sql and not self.connection.savepoint_ids:
            self._held = []
            self._watch.enter_context(self.connection.execute_wrapper(self._before_statement))
        return self

    def execute(self, sql: Any, params: Any = ()) -> None:
        # With any `params`, Django would first take the escapes out of the text.
        is_index = _INDEX.match(str(sql)) and (params is None or "%" not in str(sql))
        if self._held is not None and is_index and self._may_hold(str(sql)):
            self._held.append(str(sql))
        else:
            super().execute(sql, params)

    def _may_hold(self, index: str) -> bool:
        """Not one that may fail where the program could catch that."""
        (is_unique, name), *held = (_INDEX.findall(it.lower())[0] for it in (index, *(self._held or ())))
        if any(other.strip('"') == name.strip('"') for _, other in held) or is_unique and _is_from_program():
            return False
        try:
            self.connection.connection.execute(f"EXPLAIN {index}").close()
        except sqlite3.Error:
            return False
        return True

    def __exit__(self, exc_type: Any, exc_value: Any, traceback: Any) -> None:
        self._watch.close()
        held, self._held = self._held, None
        self.deferred_sql[:0] = held or []
        indexes = list(map(str, self.deferred_sql))
        only_adds = held is not None and all(map(_INDEX.match, indexes)) and (indexes or self._has_built)
        may_skip_check = only_adds and not self._has_unseen_writes()
        # An index that has failed as the migration was being recorded leaves a transaction in which nothing may be checked.
        if not (may_skip_check or self.connection.needs_rollback):
            try:
                super().__exit__(exc_type, exc_value, traceback)
            except BaseException as error:
                # Django leaves its block open if the check or a deferred statement fails, and the keys off if the commit does.
                if self.atomic_migration and self.atomic in self.connection.atomic_blocks:
                    self.atomic.__exit__(type(error), error, error.__traceback__)
                self.connection.enable_constraint_checking()
                raise
            return
        try:
            if not exc_type:
                self.deferred_sql = []
                self._build_online(indexes)
                tables = self._tables()
                if self._untouched.items() - tables.items() or self._older - tables.keys():
                    self.connection.check_constraints()
        except BaseException as error:
            exc_type, exc_value, traceback = type(error), error, error.__traceback__
            raise
        finally:
            BaseDatabaseSchemaEditor.__exit__(self, exc_type, exc_value, traceback)
            self.connection.enable_constraint_checking()

    def _before_statement(self, execute: Callable[..., Any], sql: str, *rest: Any) -> Any:
        if altered := _ALTERED.match(sql):
            self._untouched.pop(altered[1], None)
        if self._held is not None and not _ADDITION.match(sql):
            held, self._held = self._held, None
            if sql.startswith(_RECORD) and not self._has_unseen_writes():
                self._build_online(held)
                self._held = []
                self._known_changes += 1
            else:
                for index in held:
                    self.execute(index, None)
        return execute(sql, *rest)

    def _has_unseen_writes(self) -> bool:
        return bool(self.connection.connection.total_changes > self._known_changes)

    def _tables(self) -> dict[str, str]:
        self.connection.ensure_connection()
        return dict(self.connection.connection.execute("SELECT name, sql FROM sqlite_schema WHERE type = 'table'"))

    def _build_online(self, indexes: list[str]) -> None:
        for place, index in enumerate(indexes):
            # One with a function of Django's needs its table's lock, which would come too late after another had begun.
            if all(map(_OF_COLUMNS.search, indexes[place + 1 :])):
                self.connection.connection.execute("PRAGMA pagefold_online_indexes")
            self.execute(index, None)
            self._has_built = True
