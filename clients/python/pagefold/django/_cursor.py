"""A cursor that can put the rest of its rows aside.

A query with rows left keeps its connection on an old snapshot, where a write is busy once anybody else has committed. So a loop
that saves inside `iterator()` would be left half done.
"""

import itertools
import pickle
import tempfile
from collections.abc import Iterator
from typing import IO, Any

from django.db.backends.sqlite3.base import SQLiteCursorWrapper

_ROWS_IN_A_BATCH = 1000
_BYTES_IN_MEMORY = 2 << 20


class SpoolingCursor(SQLiteCursorWrapper):
    _rest: Iterator[Any] | None = None

    def put_rest_aside(self) -> None:
        """Ends its query. The rows are still there to be fetched."""
        if self._rest is None:
            file, batches = tempfile.SpooledTemporaryFile(_BYTES_IN_MEMORY), 0
            while rows := super().fetchmany(_ROWS_IN_A_BATCH):
                pickle.dump(rows, file)
                batches += 1
            self._rest = _read_back(file, batches) if batches else iter(())
            if not batches:
                file.close()

    def forget_rest(self) -> None:
        self._rest = None

    def __next__(self) -> Any:
        return super().__next__() if self._rest is None else next(self._rest)

    def fetchone(self) -> Any:
        return next(self, None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        return super().fetchmany(size) if self._rest is None else list(itertools.islice(self._rest, size))

    def fetchall(self) -> list[Any]:
        return super().fetchall() if self._rest is None else list(self._rest)


def _read_back(file: IO[bytes], batches: int) -> Iterator[Any]:
    with file:
        file.seek(0)
        for _ in range(batches):
            yield from pickle.load(file)
