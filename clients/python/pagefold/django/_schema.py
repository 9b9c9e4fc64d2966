"""Building a migration's indexes while others write their tables.

A transaction may do that only if it uses those tables for nothing else. So the indexes are held back while the migration only adds
columns and tables. If it does no more, they are built last, and Django's check of all foreign keys is left out, since it can have
broken none. Any other statement has them built at once, under their tables' locks.
"""

import re
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from django.db.backends.base.schema import BaseDatabaseSchemaEditor
from django.db.backends.sqlite3 import schema

_INDEX = re.compile(r"\s*CREATE (UNIQUE )?INDEX ", re.IGNORECASE)
_OF_COLUMNS = re.compile(r' ON "[^"]+" \(("[^"]+"( ASC| DESC)?(, )?)+\)$')
_ADDITION = re.compile(r'CREATE TABLE "[^"]+" \(|ALTER TABLE "[^"]+" ADD COLUMN (?!.*(DEFAULT|CHECK))', re.DOTALL | re.IGNORECASE)
_RECORD = 'INSERT INTO "django_migrations"'


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
    #: The indexes that are held back, for as long as they may be.
    _held: list[str] | None = None
    _has_built = False

    def __enter__(self) -> Any:
        super().__enter__()
        self._watch = ExitStack()
        if self.atomic_migration and not self.collect_sql and not self.connection.savepoint_ids:
            self._held = []
            self._watch.enter_context(self.connection.execute_wrapper(self._before_statement))
        return self

    def execute(self, sql: Any, params: Any = ()) -> None:
        # With any `params`, Django would first take the escapes out of the text.
        if self._held is not None and _INDEX.match(str(sql)) and (params is None or "%" not in str(sql)):
            self._held.append(str(sql))
        else:
            super().execute(sql, params)

    def __exit__(self, exc_type: Any, exc_value: Any, traceback: Any) -> None:
        self._watch.close()
        held, self._held = self._held, None
        if exc_type or held is None:
            return super().__exit__(exc_type, exc_value, traceback)
        self.deferred_sql[:0] = held
        are_indexes = all(_INDEX.match(str(sql)) for sql in self.deferred_sql)
        if not are_indexes or not (self.deferred_sql or self._has_built):
            return super().__exit__(None, None, None)
        with ExitStack() as stack:
            stack.callback(self.connection.enable_constraint_checking)
            stack.push(lambda *outcome: BaseDatabaseSchemaEditor.__exit__(self, *outcome))
            indexes, self.deferred_sql = list(map(str, self.deferred_sql)), []
            self._build_online(indexes)
        return None

    def _before_statement(self, execute: Callable[..., Any], sql: str, *rest: Any) -> Any:
        if self._held is not None and not _ADDITION.match(sql):
            held, self._held = self._held, None
            if sql.startswith(_RECORD):
                self._build_online(held)
                self._held = []
            else:
                for index in held:
                    self.execute(index, None)
        return execute(sql, *rest)

    def _build_online(self, indexes: list[str]) -> None:
        for place, index in enumerate(indexes):
            # One with a function of Django's needs its table's lock, which would come too late after another had begun.
            if all(map(_OF_COLUMNS.search, indexes[place + 1 :])):
                self.connection.connection.execute("PRAGMA pagefold_online_indexes")
            self.execute(index, None)
            self._has_built = True
