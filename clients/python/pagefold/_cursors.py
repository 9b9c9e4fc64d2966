"""A query that a lost call leaves open keeps its connection on the snapshot that has lost, so no repeat could win."""

import gc
import sqlite3
from contextlib import suppress
from typing import Any

# Python lists a connection's cursors only by a search of the whole heap. A loser has priority, so few lose this often otherwise.
_FIRST_LOOK = 3
_LOOKS = 3


class Leftovers:
    """The cursors of one function's connection, from call to call."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db, self._losses = db, 0
        self._looks: list[dict[sqlite3.Cursor, Any]] = []

    def note_loss(self) -> None:
        """Ends the queries that each call begins anew. Any other may be that of a loop round the function, and must go on."""
        self._losses += 1
        if _FIRST_LOOK <= self._losses < _FIRST_LOOK + _LOOKS:
            cursors = [it for it in gc.get_referrers(self._db) if issubclass(type(it), sqlite3.Cursor)]
            self._looks.append({it: it.description for it in cursors if it.description})
        for cursor in self._looks[0] if self._looks else ():
            # Each query has a description of its own.
            if len({id(look[cursor]) for look in self._looks if cursor in look}) == _LOOKS:
                with suppress(sqlite3.ProgrammingError):  # It is closed.
                    sqlite3.Cursor.execute(cursor, "")
