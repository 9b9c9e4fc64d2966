"""Cursors that can put the rest of their rows aside, which ends their statements.

A write with rows left has not been saved yet. Django's `iterator()` leaves a query open, which would keep the connection on an
old snapshot, where its writes can be busy.
"""

import itertools
import pickle
import re
import sqlite3
import tempfile
from collections import deque
from typing import IO, Any, Self

from . import _attempt, _ended, _locking

_ROWS_IN_A_BATCH = 1000
_BYTES_IN_MEMORY = 2 << 20
_RETURNING = re.compile(r"\bRETURNING\b", re.IGNORECASE)


class _File(tempfile.SpooledTemporaryFile[bytes]):
    def __del__(self) -> None:
        """A cursor need not be closed, so this is worth no warning."""
        self.close()


class SpoolingCursor(sqlite3.Cursor):
    #: Batches of rows, each as a list or as its place in the file, and any error that has followed them.
    _rest: deque[deque[Any] | int | Exception] | None = None
    _file: IO[bytes] | None = None

    def put_rest_aside(self) -> None:
        """Ends its query. The rows are still there to be fetched."""
        rest = self._rest = self._rest or deque()
        try:
            while rows := self._take(_ROWS_IN_A_BATCH):
                try:
                    batch = pickle.dumps(rows)
                except Exception:  # A converter may make any kind of value.
                    rest.append(rows)
                    continue
                if not (file := self._file):
                    file = self._file = _File(_BYTES_IN_MEMORY)
                place = file.seek(0, 2)
                file.write(batch)
                rest.append(place)
        except Exception as error:
            rest.append(error)
            raise

    def forget_rest(self) -> None:
        if self._file:
            self._file.close()
        self._rest = self._file = None

    def _take(self, count: int | None) -> deque[Any]:
        """Rows as SQLite gives them. What a `row_factory` makes of them may not be fit for a file."""
        factory, self.row_factory = self.row_factory, None
        try:
            return deque(super().fetchall() if count is None else super().fetchmany(count))
        finally:
            self.row_factory = factory

    def __next__(self) -> Any:
        if not (rest := self._rest):
            return super().__next__()
        if isinstance(rows := rest[0], Exception):
            self.forget_rest()
            raise rows
        if isinstance(rows, int):
            assert self._file
            self._file.seek(rows)
            rows = rest[0] = deque(pickle.load(self._file))
        row = rows.popleft()
        if not rows:
            rest.popleft()
        if not rest:
            self.forget_rest()
        return self.row_factory(self, row) if self.row_factory else row

    def fetchone(self) -> Any:
        return next(self) if self._rest else super().fetchone()

    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        return list(itertools.islice(self, size if size > 0 else None)) if self._rest else super().fetchmany(size)

    def fetchall(self) -> list[Any]:
        return list(self) if self._rest else super().fetchall()


class _Cursor(SpoolingCursor, _ended.Cursor):
    def execute(self, sql: str, parameters: Any = (), /) -> Self:
        db = self.connection
        self.forget_rest()
        _attempt.note_use(db)
        super().execute(sql, parameters)
        _attempt.check_read(db, sql)
        if self.description and not db.in_transaction and _RETURNING.search(sql) and _locking.is_write(sql):
            # SQLite gives the rows first, and would not commit until the last had been fetched.
            self._rest = deque(filter(None, [self._take(None)]))
        return self

    def executemany(self, sql: str, parameters: Any, /) -> Self:
        self.forget_rest()
        return super().executemany(sql, parameters)

    def close(self) -> None:
        super().close()
        self.forget_rest()


class Connection(_ended.Connection):
    """Saves a lone write before it gives any of its rows."""

    def cursor(self, factory: Any = _Cursor) -> Any:
        return super().cursor(factory)

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> Any:
        return self.cursor().executemany(sql, parameters)

    def executescript(self, script: str, /) -> Any:
        return self.cursor().executescript(script)
