"""Fails the k-th request of a scenario, for every k, every fault, and every habit that an application may have.

usage: trial.py EXTENSION PROXY_PORT SERVER_PORT SCENARIO

The server must advertise the proxy's port. Every step that succeeds is repeated on a local database, the *mirror*,
and must give the same answer there. A step that fails is left out, and if the application can then see that its
transaction has ended, the mirror rolls back. So the mirror has exactly what was acknowledged.

To be quick, it tries every habit only on a plain connection, and for an outage or an overload only where that leaves
a commit in doubt. Elsewhere the habits take turns. With PAGEFOLD_TEST_EXHAUSTIVE set it tries every fault with every
habit on every kind of connection, and tells every story. With PAGEFOLD_TEST_EXTENDED_CODES set, its connections use those.
"""

import ctypes
import enum
import itertools
import os
import sqlite3
import sys
from contextlib import closing

from proxy import CONFIRM_RESERVATION, VICTIM, Fault, Proxy
from scenarios import FIRST_HALF, HALVES, SCENARIOS, Elsewhere, Kind, Stuck, copy, transaction

#: In place of a failed request, another client really commits before the k-th step.
RIVAL = "RIVAL"

#: One failure may spoil the attempt in which it happens, and one more.
ATTEMPTS = 3

#: These would say something untrue about the data, which is as bad as a wrong answer.
FALSE_CODES = {sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CONSTRAINT, sqlite3.SQLITE_SCHEMA}

IS_EXHAUSTIVE = "PAGEFOLD_TEST_EXHAUSTIVE" in os.environ

SERIAL_NUMBERS = itertools.count()


class Habit(enum.Enum):
    """What the application does about an error."""

    RETRIES = "rolls back, and runs the transaction again on the same connection"
    CARRIES_ON = "goes on to the next statement, and commits"
    REPEATS = "runs the same statement again, and goes on"
    NESTS = "puts each statement in a savepoint, rolls back to that, and goes on"
    NEVER_ROLLS_BACK = "goes on to its next transaction"
    CLOSES = "closes the connection, and runs the transaction again on a new one"


class Broken(Exception):
    """A promise was not kept."""


class Retraced(sqlite3.Connection):
    """Neither the start of a statement is heard, nor the reset of one that it leaves open."""

    def execute(self, *arguments):
        self.set_trace_callback(len)
        try:
            return super().execute(*arguments)
        finally:
            self.set_trace_callback(len)


def connect(name, token, cache="16MB", kind=Kind.PLAIN):
    """Each token has a cache and a socket of its own, as a new process would."""
    os.environ["PAGEFOLD_CACHE"] = cache
    uri = f"file:{name}?vfs=pagefold&token={token}"
    factory = Retraced if kind is Kind.TRACED else sqlite3.Connection
    db = sqlite3.connect(":memory:" if kind is Kind.ATTACHED else uri, uri=True, isolation_level=None, timeout=5, factory=factory)
    if "PAGEFOLD_TEST_EXTENDED_CODES" in os.environ:
        use_extended_codes(db)
    if kind is Kind.ATTACHED:
        db.execute("ATTACH ? AS attached", [uri])
    if kind in (Kind.TRACED, Kind.LOGGED):
        db.set_trace_callback(len)
    if kind is Kind.GUARDED:
        db.set_authorizer(authorize)
    return db


def use_extended_codes(db):
    """As better-sqlite3 and rusqlite do. SQLite's modules then see those too. The handle is the object's first field."""
    handle = ctypes.c_void_p.from_address(id(db) + object.__basicsize__)
    assert ctypes.CDLL("libsqlite3.so.0").sqlite3_extended_result_codes(handle, 1) == 0


def authorize(action, name, *_):
    # SQLite's modules and `serialize` use these.
    is_allowed = action != sqlite3.SQLITE_PRAGMA or name in ("page_size", "page_count", "data_version")
    return sqlite3.SQLITE_OK if is_allowed else sqlite3.SQLITE_DENY


def perform(db, step):
    return db.execute(step).fetchall() if isinstance(step, str) else step(db)


class Trial:
    """One run of a scenario on a new database, with one fault."""

    def __init__(self, scenario, proxy, fault, kind, k, habit):
        self.scenario, self.proxy = scenario, proxy
        self.fault, self.kind, self.k, self.habit = fault, kind, k, habit
        self.name = f"trial-{os.getpid()}-{next(SERIAL_NUMBERS)}"
        self.mirror = sqlite3.connect(":memory:", isolation_level=None)
        self.other = connect(self.name, "other")
        for db in (self.mirror, self.other):
            copy(scenario.template, db)
        self.db = self.unfinished = None
        self.story = []
        self.steps_before_rival = k if fault is RIVAL else -1
        self.has_heard = self.was_in_doubt = False
        #: Whether the open transaction has read anything.
        self.has_snapshot = False
        self.has_written = False
        #: Whether the rival has changed what the open transaction read. The mirror gets that change afterwards.
        self.is_overtaken = False
        #: Whether the open transaction's commit has failed.
        self.is_doomed = False
        #: Whether any of its steps has, so that a BEGIN may end it.
        self.has_failed = False

    def run(self):
        """Returns whether the scenario was long enough to meet its fault."""
        self.proxy.arm(None if self.fault is RIVAL else self.fault, self.k)
        self.reconnect()
        for unit in self.scenario.work:
            self.work(unit)
        if not self.has_met_fault():
            return False
        self.go_on_living()
        # A busy handler, or running the statement again, may rightly hide the other faults.
        is_tried_again = self.fault is Fault.REFUSAL and self.has_asked_to_go_on()
        if self.fault in (Fault.REFUSAL, Fault.LASTING_REFUSAL) and not self.has_heard and not is_tried_again:
            raise Broken("the application never heard of the failure")
        self.disconnect()
        self.check_what_was_saved()
        return True

    def has_asked_to_go_on(self):
        """A commit whose rows are out is tried again if its owner confirms the reservation."""
        return CONFIRM_RESERVATION in self.proxy.kinds

    def has_met_fault(self):
        return self.steps_before_rival < 0 if self.fault is RIVAL else self.proxy.has_struck

    def close(self):
        for db in (self.db, self.other, self.mirror):
            if db:
                db.close()

    def disconnect(self):
        self.unfinished = None
        if self.db:
            self.db.close()
        self.leave_transaction()

    def reconnect(self):
        self.disconnect()
        had_struck = self.proxy.has_struck
        for _ in range(ATTEMPTS):
            try:
                self.db = connect(self.name, f"{VICTIM}-{self.name}", cache="0B", kind=self.kind)
                if self.kind is Kind.READING:
                    self.unfinished = self.db.execute("VALUES (1), (2), (3)")
                # No transaction is open yet, and what could not be read will be asked for again.
                self.has_heard |= self.proxy.has_struck and not had_struck
                return
            except sqlite3.Error as error:
                self.hear("open", error)
            finally:
                self.proxy.end_outage()
        raise Broken("the database does not open")

    def work(self, unit):
        if isinstance(unit, Elsewhere):
            for db in () if self.db.in_transaction else (self.other, self.mirror):
                db.execute(unit.sql)
        elif self.habit is Habit.NEVER_ROLLS_BACK:
            all(self.attempt(step) for step in unit)
        elif self.habit in (Habit.RETRIES, Habit.CLOSES):
            self.insist(unit)
        else:
            for step in unit:
                self.press_on(step)
            self.roll_back()

    def press_on(self, step):
        if self.habit is Habit.NESTS and self.db.in_transaction and not is_commit(step):
            if self.attempt("SAVEPOINT nested") and (self.attempt(step) or self.attempt("ROLLBACK TO nested")):
                self.attempt("RELEASE nested")
        elif not self.attempt(step) and self.habit is Habit.REPEATS:
            self.attempt(step)

    def insist(self, unit):
        for _ in range(ATTEMPTS):
            if all(self.attempt(step) for step in unit):
                return
            if self.habit is Habit.CLOSES:
                self.reconnect()
            self.roll_back()
        raise Broken("the fault is over, but the work keeps failing")

    def roll_back(self):
        if self.db.in_transaction and not self.attempt("ROLLBACK") and self.db.in_transaction:
            raise Broken("the transaction cannot be rolled back")
        self.leave_transaction()

    def go_on_living(self):
        """Modules keep state in memory, so the connection writes and reads again, before and after another does."""
        scenario = self.scenario
        do = self.work if self.habit is Habit.NEVER_ROLLS_BACK else self.insist
        do(scenario.questions)
        do([scenario.rival])
        if not self.db.in_transaction:
            self.let_rival_commit()
        # `rtreecheck` looks only in the main database.
        do([HALVES, *scenario.questions, *(() if self.kind is Kind.ATTACHED else scenario.checks)])

    def attempt(self, step):
        """Runs a step, keeps the mirror level with it, and returns whether it succeeded."""
        self.steps_before_rival -= 1
        if self.steps_before_rival == -1:
            self.let_rival_commit()
        had_struck, changes = self.proxy.has_struck, self.db.total_changes
        had_written = self.db.in_transaction and self.has_written
        version = self.latest_version() if self.may_end_in_doubt(step) else None
        try:
            answer = perform(self.db, step)
        except sqlite3.Error as error:
            self.hear(step, error)
            is_in_doubt = hasattr(step, "commits_quietly") or code_of(error) == sqlite3.SQLITE_IOERR_FSYNC
            self.was_in_doubt |= is_in_doubt
            if is_in_doubt and version is not None and self.latest_version() != version:
                self.tell(step, "was saved all the same")
                perform(self.mirror, step)
                if self.db.in_transaction:
                    self.mirror.execute("BEGIN")
            self.is_doomed |= is_commit(step)
            self.has_failed = True
            is_busy = code_of(error) & 0xFF == sqlite3.SQLITE_BUSY
            if is_busy and had_written and not self.db.in_transaction:
                # It invites a retry of one step, and Python's `commit()` succeeds where there is no transaction.
                raise Broken("a busy error rolled the transaction back")
            if not self.db.in_transaction:
                self.leave_transaction()
            return False
        finally:
            self.proxy.end_outage()

        has_struck = self.proxy.has_struck and not had_struck
        self.tell(step, "succeeded, although a request failed" if has_struck else "succeeded")
        if self.has_failed and describe(step).startswith("BEGIN"):
            self.leave_transaction()
        # A change that succeeds shows that the transaction is sound.
        self.has_failed &= self.db.total_changes == changes
        # There is nothing to tell if the step started over, and its transaction had no earlier snapshot to lose.
        started_over = self.proxy.has_begun_again and not self.has_snapshot
        self.has_heard |= has_struck and (started_over or hasattr(step, "retries"))
        if self.is_doomed and self.db.in_transaction and self.db.total_changes != changes:
            raise Broken("a write succeeded in a transaction whose commit had failed")
        ends_savepoint = step == "ROLLBACK TO nested" or step == "RELEASE nested" and self.is_doomed
        if ends_savepoint and not self.mirror.in_transaction:
            # The error had ended the transaction. An empty one has taken its place, in which nothing else may succeed.
            if not self.db.in_transaction:
                raise Broken(f"{step} succeeded, and what follows would commit by itself")
            self.is_doomed = True
            return True
        self.compare(step, answer)
        self.has_snapshot |= step in (FIRST_HALF, HALVES)
        self.has_written |= step == FIRST_HALF
        if not self.mirror.in_transaction:
            self.leave_transaction()
        return True

    def may_end_in_doubt(self, step):
        may_commit = is_commit(step) or not self.db.in_transaction
        may_lose_answer = self.fault is Fault.OUTAGE and not self.proxy.has_struck
        return hasattr(step, "commits_quietly") or may_commit and may_lose_answer

    def latest_version(self):
        self.other.execute("PRAGMA schema_version").fetchall()
        return self.other.execute("PRAGMA pagefold_version").fetchall()

    def compare(self, step, answer):
        try:
            expected = perform(self.mirror, step)
        except sqlite3.Error as error:
            raise Broken(f"on a local file {describe(step)} fails: {error}") from None
        if answer != expected:
            raise Broken(f"{describe(step)} gave {answer!r:.300}, and on a local file {expected!r:.300}")

    def hear(self, step, error):
        self.has_heard = True
        self.tell(step, f"failed with {getattr(error, 'sqlite_errorname', 'no code')}: {error}")
        if code_of(error) & 0xFF in FALSE_CODES:
            raise Broken("that error is not true")

    def tell(self, step, outcome):
        self.story.append(f"{describe(step)} -> {outcome}")

    def leave_transaction(self):
        self.mirror.rollback()
        if self.is_overtaken:
            self.rival_commits(self.mirror)
        self.has_snapshot = self.has_written = self.is_overtaken = self.is_doomed = self.has_failed = False

    def let_rival_commit(self):
        if self.db.in_transaction and not self.has_snapshot:
            # Either order would be right, and the mirror cannot tell which it was.
            return
        self.rival_commits(self.other)
        self.tell("a rival", "committed")
        self.is_overtaken = True
        if not self.db.in_transaction:
            self.leave_transaction()

    def rival_commits(self, db):
        for _ in range(ATTEMPTS):
            try:
                for step in transaction(self.scenario.rival):
                    db.execute(step)
                return
            except sqlite3.OperationalError as error:
                db.rollback()
                failure = error
        raise Broken(f"another client cannot commit: {failure}")

    def check_what_was_saved(self):
        scenario = self.scenario
        with closing(sqlite3.connect(":memory:", isolation_level=None)) as saved:
            with closing(connect(self.name, f"checker-{self.name}")) as checker:
                copy(checker, saved)
            self.tell("a new process", "copied the database")
            for question in (HALVES, *scenario.questions, *scenario.checks, "PRAGMA integrity_check"):
                self.compare(question, perform(saved, question))


def is_commit(step):
    return step in ("COMMIT", "RELEASE outermost")


def code_of(error):
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)


def describe(step):
    return step if isinstance(step, str) else f"{step.__name__}()"


def try_every_k(scenario, proxy, fault, kind):
    """Yields the story of each trial that broke a promise, and `None` for each that kept them."""
    tries_all = IS_EXHAUSTIVE or kind is Kind.PLAIN and fault not in (Fault.OUTAGE, Fault.OVERLOAD)
    habits, has_hurt = list(Habit), False
    for k in itertools.count():
        turn = k % len(habits)
        for habit in habits[turn:] + habits[:turn]:
            trial = yield from try_once(scenario, proxy, fault, kind, k, habit)
            if not trial.has_met_fault():
                if not has_hurt:
                    yield f"BROKEN: {fault}, {kind}: no trial came to what that fault is meant to test"
                return
            has_hurt |= trial.was_in_doubt if fault is Fault.OUTAGE else trial.has_heard
            if fault is Fault.REFUSAL and trial.has_asked_to_go_on():
                yield from try_once(scenario, proxy, Fault.LASTING_REFUSAL, kind, k, habit)
            if not (tries_all or trial.was_in_doubt):
                break


def try_once(scenario, proxy, fault, kind, k, habit):
    """Yields the same for one trial if it meets its fault, and returns the trial."""
    with closing(Trial(scenario, proxy, fault, kind, k, habit)) as trial:
        try:
            if trial.run():
                yield None
        except (Broken, Stuck, sqlite3.Error) as error:
            yield "\n    ".join([f"BROKEN: {fault}, {kind}, k = {k}, {habit}", *trial.story, f"=> {error}"])
    return trial


def load(extension):
    with closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(extension)


def main(extension, proxy_port, server_port, name):
    load(extension)
    scenario, proxy, is_broken = SCENARIOS[name](), Proxy(int(proxy_port), int(server_port)), False
    for kind, fault in itertools.product(Kind, [*Fault, RIVAL]):
        is_wanted = IS_EXHAUSTIVE or kind is Kind.PLAIN or fault in (Fault.REFUSAL, Fault.CONFLICT)
        # A lasting refusal is tried wherever it differs from a single one.
        if not is_wanted or kind in scenario.impossible or fault is Fault.LASTING_REFUSAL:
            continue
        trials = list(try_every_k(scenario, proxy, fault, kind))
        stories = [story for story in trials if story]
        print(f"SQLite {sqlite3.sqlite_version}, {name}, {kind}, {fault}: {len(trials)} trials, {len(stories)} broken")
        for story in stories if IS_EXHAUSTIVE else stories[:1]:
            print(story)
        is_broken |= bool(stories) or not trials
    sys.exit(is_broken)


if __name__ == "__main__":
    main(*sys.argv[1:])
