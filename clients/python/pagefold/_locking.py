"""Transactions that nobody runs again. They take the lock, and so can't lose.

The extension takes it. What is left for us is that no thread waits for a lock that it holds itself.
"""

import io
import logging
import math
import re
import sqlite3
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import IO

from ._load import lock_unnamed_transactions
from ._threads import joined

COMMENTS = r"(?:\s|--[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/)*"
BEGIN_BESIDE_OWN_LOCK = "BEGIN TRANSACTION concurrent"

# A mistake here costs time or a busy error, and never an answer.
_NO_WRITE = re.compile(
    COMMENTS + r"(\(\s*)*(SELECT|BEGIN|COMMIT|END|SAVEPOINT|RELEASE|ROLLBACK|EXPLAIN"
    r"|WITH(?!.*\b(INTO|UPDATE|DELETE)\b)|PRAGMA(?!.*\b(user_version|application_id)\s*[=(]))\b",
    re.IGNORECASE | re.DOTALL,
)
_UNNAMED_BEGIN = re.compile(r"\s*BEGIN(\s+(DEFERRED|IMMEDIATE))?(\s+TRANSACTION)?[\s;]*$", re.IGNORECASE)
_SPENT = re.compile("^the token |^there is no database named |open it again$")

_NOTICE = (
    "Pagefold: %s runs nothing again. Every transaction of this process takes the database's lock instead, so it can't lose a "
    "conflict, and writers take turns. For full speed, give each to pagefold.transaction, pagefold.django.transaction or "
    "pagefold.sqlalchemy.transaction, with repeatable=True if its function changes nothing but the database. "
    "See docs/frameworks.md. Call pagefold.lock_transactions() first to silence this."
)

_BODY_BYTES_IN_MEMORY = 2 << 20

# For how many seconds a connection waits at least, where all writers stand in one line.
_WAIT_IN_LINE = 30.0
# After so many the extension has given up the lock of a transaction that is named `yielding`, unless that has written.
_YIELDED = 5.0
# For so many a transaction stands back for a function that may be waiting for it in a way that we can't see.
_LONGEST_DEFERRAL = 1.0

_is_on = _is_implied = False
_default_timeout = 5.0

_is_reading = ContextVar("pagefold_is_reading", default=False)
_name = ContextVar("pagefold_name", default="")

# Tells requests apart that take turns on a pool's threads.
_owner: ContextVar[object | None] = ContextVar("pagefold_owner", default=None)


@dataclass
class _Holder:
    """A transaction that has the lock by our choice, or will have."""

    owner: tuple[object, int]
    #: One of `transaction` may lack it, as does one that has given it up. It then only keeps other greenlets waiting.
    has_lock: bool
    has_started: bool = False
    has_written: bool = False
    until: float = math.inf
    #: Greenlets share this, and differ in their owners.
    thread: int = field(default_factory=threading.get_native_id)


_holders: dict[sqlite3.Connection, _Holder] = {}


def lock_transactions() -> None:
    """From now on every transaction of this process takes the lock and can't lose, apart from repeatable ones."""
    global _is_on, _is_implied, _default_timeout
    lock_unnamed_transactions()
    _is_on, _is_implied, _default_timeout = True, False, max(_default_timeout, _WAIT_IN_LINE)


def is_on() -> bool:
    return _is_on


def is_reading() -> bool:
    return _is_reading.get()


def is_implied() -> bool:
    """Whether it is on only because the settings list a middleware that this process has not made."""
    return _is_implied


def lock_for(name: str | None, timeout: float) -> None:
    """The same, for `retry` or a middleware. It says so once. With no name it is only implied."""
    global _default_timeout, _is_implied
    _default_timeout = max(_default_timeout, timeout)
    if not _is_on or _is_implied:
        lock_transactions()
        _is_implied = name is None
        if name:
            logging.getLogger("pagefold").warning(_NOTICE, name)


def default_timeout() -> float:
    """For how many seconds a new connection waits for the lock, unless the program says. SQLite counts in 31 bits."""
    return min(_default_timeout, 2e6)


@contextmanager
def reading() -> Iterator[None]:
    """The transactions that Django or SQLAlchemy begins in here take no lock, and a write in one is an error.

    It is also a decorator. `transaction` still writes.
    """
    token = _is_reading.set(True)
    try:
        yield
    finally:
        _is_reading.reset(token)


@contextmanager
def naming(name: str) -> Iterator[None]:
    """The transactions that a framework begins in here are `locked` or `concurrent`, whatever the process has chosen."""
    token = _name.set(name)
    try:
        yield
    finally:
        _name.reset(token)


def is_write(sql: str) -> bool:
    return not _NO_WRITE.match(sql)


def prepare(db: sqlite3.Connection, sql: str, may_only_read: bool = False) -> str:
    """Comes before each statement of a framework's, and returns what to send in its place.

    `may_only_read` is for a `BEGIN` that no code of the program's has asked for.
    """
    if not db.in_transaction and _UNNAMED_BEGIN.match(sql):
        forget(db)
        if _is_reading.get():
            return "BEGIN TRANSACTION readonly"
        if _name.get() == "concurrent":
            return _UNNAMED_BEGIN.sub(r"BEGIN\1 TRANSACTION concurrent", sql)
        if _name.get() == "locked" and not (_is_on or may_only_read):
            note_holder(db)
            make_way(db)
            return _UNNAMED_BEGIN.sub(r"BEGIN\1 TRANSACTION locked", sql)
        if _is_on and may_only_read and (_own_holders(db) or _is_helping_holder(db)):
            return BEGIN_BESIDE_OWN_LOCK
        if _is_on:
            note_holder(db)
        if _is_on and may_only_read:
            _holders[db].until = time.monotonic() + _YIELDED
            return "BEGIN TRANSACTION yielding"
        if _is_on and "IMMEDIATE" in sql.upper():
            make_way(db)
    elif _holders:
        holder, writes = _holders.get(db) if db.in_transaction else None, is_write(sql)
        if writes and db.in_transaction and not holder:
            holder = _inherit_lock(db)
        if writes or holder and holder.has_lock and not holder.has_started or sql.upper().startswith("BEGIN EXCLUSIVE"):
            make_way(db)
        if holder:
            # A savepoint reads nothing, so the lock is still to be asked for.
            holder.has_started |= not sql.startswith("SAVEPOINT")
            holder.until = math.inf if writes else holder.until
            holder.has_written |= writes
    return sql


def begin(db: sqlite3.Connection, may_only_read: bool) -> None:
    """Begins a transaction that the driver would begin only at its first write."""
    sql = prepare(db, "BEGIN", may_only_read)
    sqlite3.Cursor(db).execute(sql)
    if sql == BEGIN_BESIDE_OWN_LOCK:
        # A first query that has usually led to a write would wait its turn, behind that lock. This never waits.
        ask(db, "PRAGMA schema_version")


def note_holder(db: sqlite3.Connection, has_lock: bool = True) -> None:
    wait_for_greenlets(db)
    if _owner.get() is None:
        _owner.set(object())
    _holders[db] = _Holder((_owner.get(), threading.get_ident()), has_lock)


def take_lock(db: sqlite3.Connection) -> None:
    """Comes before the first write of a transaction that has read without it."""
    if db.in_transaction and db not in _holders and not _is_helping_holder(db):
        note_holder(db)
        _holders[db].has_started = _holders[db].has_written = True
        sqlite3.Cursor(db).execute("PRAGMA pagefold_take_lock").close()


def has_lock(db: sqlite3.Connection) -> bool:
    return db in _holders and _holders[db].has_lock


def keeps_writers_out(db: sqlite3.Connection) -> bool:
    """Whether it has the lock, and has not let that go for having only read."""
    return has_lock(db) and time.monotonic() < _holders[db].until


def busy(reason: str) -> sqlite3.OperationalError:
    error = sqlite3.OperationalError("database is locked")
    error.sqlite_errorcode, error.sqlite_errorname = sqlite3.SQLITE_BUSY, "SQLITE_BUSY"
    error.add_note(reason)
    return error


def keep_locks() -> None:
    """None of this code's transactions is to give its lock up for having only read."""
    for db, holder in _holders.copy().items():
        if holder.owner == (_owner.get(), threading.get_ident()) and time.monotonic() < holder.until < math.inf:
            if not holder.has_lock and _own_holders(db):
                continue
            holder.has_lock, holder.until = True, math.inf
            ask(db, "PRAGMA pagefold_take_lock")


def forget(db: sqlite3.Connection) -> None:
    """Comes as a transaction ends."""
    _holders.pop(db, None)


def before_commit(db: sqlite3.Connection) -> None:
    """One that has written, and then given its lock up, would wait for whichever of this code's has it now."""
    if (holder := _holders.get(db)) and holder.has_written:
        make_way(db)


def _inherit_lock(db: sqlite3.Connection) -> _Holder | None:
    """Moves this code's lock to a transaction that has read beside it. Nobody gets in between, so its reads stay true."""
    for other in _own_holders(db):
        successor = time.monotonic() < _holders[other].until and ask(db, "PRAGMA pagefold_successor")
        if successor and ask(other, f"PRAGMA pagefold_pass_lock = '{successor}'"):
            _holders[other].has_lock = False
            _holders[db] = _Holder(_holders[other].owner, has_lock=True)
            ask(db, "PRAGMA pagefold_take_lock")
            break
    return _holders.get(db)


def make_way(db: sqlite3.Connection) -> None:
    """Has this code's other transactions on the database give up the lock. They go on, and are validated like any other."""
    if db not in _holders:
        wait_for_greenlets(db)
    for other in _own_holders(db):
        if ask(other, "PRAGMA pagefold_release_lock = concurrent"):
            _holders[other].has_lock = False


def wait_for_greenlets(db: sqlite3.Connection, at_least_until: float = 0) -> None:
    """SQLite's own wait would stop the one that has the lock. Where there are greenlets, `time.sleep` lets them run."""
    thread, me = threading.get_native_id(), threading.get_ident()
    deadline = max(time.monotonic() + default_timeout(), at_least_until)

    def is_in_the_way(holder: _Holder) -> bool:
        return holder.thread == thread and holder.owner[1] != me and time.monotonic() < min(holder.until, deadline)

    while set(_holders_beside(db, is_in_the_way)) - {it.connection for it in joined() if it.offer and it.is_awaited}:
        time.sleep(0.002)


def wait_for_lockless_greenlets(at_most_until: float) -> None:
    """One without a lock may wait inside SQLite in any statement, and would then stop this one while that has its own."""
    thread, me = threading.get_native_id(), threading.get_ident()
    deadline = 0 if joined() else min(time.monotonic() + _LONGEST_DEFERRAL, at_most_until)
    while time.monotonic() < deadline and any(
        not it.has_lock and it.thread == thread and it.owner[1] != me for it in _holders.copy().values()
    ):
        time.sleep(0.002)


def has_greenlet_a_lock() -> bool:
    """Whether another on this thread has that of any database."""
    thread, me = threading.get_native_id(), threading.get_ident()
    return any(it.has_lock and it.thread == thread and it.owner[1] != me for it in _holders.copy().values())


def _is_helping_holder(db: sqlite3.Connection) -> bool:
    """Whether the function that has the lock needs this code's work. If it is not seen to wait, it gets a moment to end."""
    deadline = time.monotonic() + _LONGEST_DEFERRAL
    while holders := [it for it in joined() if it.database and it.database == ask(db, "PRAGMA pagefold_database")]:
        if any(it.is_awaited for it in holders) or time.monotonic() > deadline:
            return True
        time.sleep(0.002)
    return False


def _own_holders(db: sqlite3.Connection) -> list[sqlite3.Connection]:
    owner = (_owner.get(), threading.get_ident())
    return _holders_beside(db, lambda holder: holder.has_lock and holder.owner == owner)


def _holders_beside(db: sqlite3.Connection, is_wanted: Callable[[_Holder], bool]) -> list[sqlite3.Connection]:
    others = [other for other, holder in _holders.copy().items() if other is not db and is_wanted(holder)]
    database = others and ask(db, "PRAGMA pagefold_database")
    return [other for other in others if database and ask(other, "PRAGMA pagefold_database") == database and other.in_transaction]


def share_database(one: sqlite3.Connection, other: sqlite3.Connection) -> bool:
    database = ask(one, "PRAGMA pagefold_database")
    return bool(database) and database == ask(other, "PRAGMA pagefold_database")


def ask(db: sqlite3.Connection, pragma: str) -> str | None:
    """A pragma's answer, whatever the connection makes of rows and texts. It never fails, since it only assists."""
    with suppress(Exception), closing(sqlite3.Cursor(db) if isinstance(db, sqlite3.Connection) else db.cursor()) as cursor:
        cursor.row_factory = None
        [(answer,)] = cursor.execute(pragma).fetchall()
        return str(answer) if isinstance(answer, str | int) else str(answer, "utf-8")
    return None


def is_spent(db: sqlite3.Connection) -> bool:
    """Whether the connection's last failure would stay with it, where a new one may work.

    It keeps the database that it was opened on, whichever has the name now, and its token, unless that is in a file.
    """
    return bool(_SPENT.search(ask(db, "PRAGMA pagefold_error") or ""))


def was_ended(db: sqlite3.Connection) -> bool:
    """Whether its last failure was the end of its hold, by an operator or by `idle-lock`."""
    return "hold on the lock was ended" in (ask(db, "PRAGMA pagefold_error") or "")


def spool(read: Callable[[int], bytes], length: float = math.inf) -> IO[bytes]:
    """Copies a request's body, so that nobody waits for a slow client while it has the lock."""
    copy: IO[bytes] = io.BytesIO() if length <= _BODY_BYTES_IN_MEMORY else tempfile.SpooledTemporaryFile(_BODY_BYTES_IN_MEMORY)
    while chunk := read(int(min(length - copy.tell(), 1 << 16))):
        copy.write(chunk)
    return copy
