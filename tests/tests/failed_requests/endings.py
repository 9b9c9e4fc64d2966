"""`COMMIT`, `RELEASE` and `ROLLBACK TO` tell the truth about a transaction that has failed.

usage: endings.py EXTENSION PROXY_PORT SERVER_PORT CASE
"""

import ctypes
import itertools
import os
import random
import sqlite3
import sys
from contextlib import closing, suppress
from sqlite3 import SQLITE_BUSY, SQLITE_INTERRUPT, SQLITE_IOERR

import cases
import refusals
import scenarios
from cases import clients, every_k, failure_of
from proxy import UNAVAILABLE, VICTIM, Fault, Proxy
from refusals import ADD, LOG, OPEN_QUERY, added
from scenarios import FIRST_HALF, HALVES, SCENARIOS
from trial import load, perform

ADD_NOTE = "INSERT INTO notes VALUES ('one more')"
BUSY_HANDLER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int)


def a_savepoint_can_be_rolled_back_to_after_its_release_was_busy():
    template, failures = SCENARIOS["flushes"]().template, 0
    for k in every_k():
        with clients(template) as (db, other):
            assert failure_of(db, "BEGIN", FIRST_HALF, "SAVEPOINT outside", "SAVEPOINT inside", "SAVEPOINT last", ADD_NOTE) == 0
            cases.proxy.arm(Fault.REFUSAL, k)
            if failure_of(db, "RELEASE inside") & 0xFF == SQLITE_BUSY:
                failures += 1
                assert failure_of(db, "ROLLBACK TO inside", "ROLLBACK TO outside") == 0 and db.in_transaction
                assert failure_of(db, "COMMIT")
                assert other.execute(HALVES).fetchall() == [(0, 0)]
                assert failure_of(db, "ROLLBACK", FIRST_HALF) == 0
    assert failures


def an_unheard_commit_fails_after_a_busy_statement_has_undone_the_transaction():
    template, failures = SCENARIOS["flushes"]().template, 0
    for k in every_k():
        with clients(template) as (db, other):
            assert failure_of(db, "BEGIN", FIRST_HALF) == 0
            cases.proxy.arm(Fault.REFUSAL, k)
            if failure_of(db, cases.ADD_ORDERS):
                failures += 1
                db.set_trace_callback(len)
                assert failure_of(db, "COMMIT") and failure_of(db, "COMMIT")
                db.rollback()
                assert other.execute(HALVES).fetchall() == [(0, 0)]
                assert cases.succeeds_soon(db, "BEGIN", FIRST_HALF, "COMMIT")
    assert failures


def an_unheard_commit_fails_after_a_late_rollback_to_a_savepoint():
    with clients(LOG) as (db, other):
        assert refusals.lose_a_commit(db, other) == SQLITE_BUSY and failure_of(db, HALVES) == SQLITE_INTERRUPT
        assert failure_of(db, "ROLLBACK TO s") == 0
        db.set_trace_callback(len)
        assert failure_of(db, "ROLLBACK TO s") == 0 and failure_of(db, "COMMIT")


def no_later_savepoint_commits_after_a_late_rollback_to_one():
    item, undo = ("SAVEPOINT item", ADD, "RELEASE item"), ("ROLLBACK TO item", "RELEASE item")
    laters = item * 3, (item + undo) * 3, (ADD, HALVES, "PRAGMA user_version", "CREATE TABLE more(n)") * 2
    for kind, query, later, ending in itertools.product(
        (cases.Kind.PLAIN, cases.Kind.LOGGED), ("PRAGMA cache_spill", "PRAGMA function_list"), laters, ("commit", "rollback")
    ):
        with clients(LOG, kind) as (db, other):
            assert failure_of(db, HALVES, "BEGIN", "SAVEPOINT item") == 0
            cases.proxy.arm(Fault.OUTAGE, 0)
            assert failure_of(db, FIRST_HALF) and db.in_transaction
            cases.proxy.disarm()
            with closing(db.execute(query)):
                assert failure_of(db, "ROLLBACK TO item") == 0
                for sql in later:
                    failure_of(db, sql)
                    assert db.in_transaction and added(other) == 0, (kind, query, sql)
                assert bool(failure_of(db, ending)) == (ending == "commit") and not db.in_transaction
            assert added(other) == 0 and cases.succeeds_soon(db, *item) and added(other) == 1, (kind, query, later, ending)


def no_later_savepoint_commits_after_a_busy_one_was_rolled_back_to():
    template, failures = SCENARIOS["flushes"]().template, 0
    for k in every_k():
        with clients(template) as (db, other):
            assert failure_of(db, "BEGIN", "SAVEPOINT item") == 0
            cases.proxy.arm(Fault.REFUSAL, k)
            code = failure_of(db, ADD_NOTE)
            cases.proxy.disarm()
            if code:
                failures += code & 0xFF == SQLITE_BUSY
                assert failure_of(db, "ROLLBACK TO item") == 0
                failure_of(db, "RELEASE item")
                saved = [failure_of(db, "SAVEPOINT item", FIRST_HALF, "RELEASE item") for _ in range(3)].count(0)
                assert other.execute(HALVES).fetchall() == [(0, 0)] and db.in_transaction, k
                assert saved or failure_of(db, "commit"), k
    assert failures


def a_program_that_begins_with_a_savepoint_needs_no_rollback_after_a_late_one():
    with clients(LOG) as (db, other):
        assert failure_of(db, "SAVEPOINT s", FIRST_HALF) == failure_of(other, FIRST_HALF) == 0
        assert failure_of(db, "RELEASE s") == SQLITE_BUSY and failure_of(db, HALVES) == SQLITE_INTERRUPT
        assert failure_of(db, "ROLLBACK TO s") == 0 and failure_of(db, "RELEASE s")
        assert failure_of(db, "SAVEPOINT s", ADD, "RELEASE s") == 0 and added(other) == 1


def an_unheard_rollback_ends_what_a_late_rollback_to_has_left():
    with clients(LOG) as (db, other):
        assert failure_of(db, HALVES, "BEGIN", "SAVEPOINT item") == 0
        cases.proxy.arm(Fault.OUTAGE, 0)
        assert failure_of(db, FIRST_HALF)
        cases.proxy.disarm()
        assert failure_of(db, "ROLLBACK TO item") == 0
        db.set_trace_callback(len)
        assert failure_of(db, "ROLLBACK") == 0 and not db.in_transaction
        assert cases.succeeds_soon(db, ADD) and added(other) == 1


def an_unheard_commit_fails_in_plain_mode_too():
    in_plain_mode("an_unheard_commit_fails_after_a_late_rollback_to_a_savepoint")


def an_unheard_rollback_by_a_temporary_r_tree_leaves_no_stale_row():
    def fail(db, _):
        db.executescript("CREATE VIRTUAL TABLE temp.own USING rtree(id, low, high); INSERT INTO own VALUES (1, 1, 2)")
        assert failure_of(db, "BEGIN", cases.COUNT) == 0
        db.set_trace_callback(len)
        assert failure_of(db, "UPDATE OR ROLLBACK own SET low = 9") and not db.in_transaction

    cases.check_nothing_is_left(fail, questions=[cases.COUNT], may_be_busy=True)


def an_interrupted_commit_does_not_fail_the_next_query():
    template = scenarios.in_memory("CREATE VIRTUAL TABLE notes USING fts5(body)")
    for deadline in range(1, 40):
        with clients(template) as (db, _):
            assert failure_of(db, "BEGIN IMMEDIATE", ADD_NOTE) == 0
            db.set_progress_handler((step == deadline for step in itertools.count(1)).__next__, 1)
            assert failure_of(db, "COMMIT")
            db.set_progress_handler(None, 1)
            db.rollback()
            assert failure_of(db, HALVES) == 0, deadline


def interrupt_a_commit_that_loses():
    with clients(LOG) as (db, other):
        db.execute("BEGIN")
        cursor = db.execute(OPEN_QUERY)
        assert failure_of(db, "UPDATE log SET n = 0 WHERE n = 1") == failure_of(other, ADD) == 0
        waits = itertools.count()
        handler = BUSY_HANDLER(lambda _, count: next(waits) < 100 and count < 3)
        refusals.SQLITE.sqlite3_busy_handler(handle_of(db), handler, None)
        cases.proxy.arm(lambda: db.interrupt() or UNAVAILABLE, 0)
        assert failure_of(db, "COMMIT") == SQLITE_INTERRUPT and next(waits) < 10
        cases.proxy.disarm()
        cursor.close(), db.rollback()
        assert added(db) == 1


def an_interrupted_commit_that_loses_in_plain_mode_does_not_outwait_its_busy_handler():
    in_plain_mode("interrupt_a_commit_that_loses")


def fail_a_read(db):
    cases.proxy.arm(Fault.OUTAGE, 0)
    code = failure_of(db, HALVES)
    assert code & 0xFF in (SQLITE_IOERR, SQLITE_BUSY), code
    cases.proxy.disarm()


def nothing_is_saved_of_a_transaction_that_catches_its_errors_and_goes_on():
    def write_blob(db):
        with db.blobopen("bytes", "b", 1) as blob:
            blob.write(b"x")

    template = scenarios.in_memory("CREATE TABLE log(n); CREATE TABLE bytes AS SELECT zeroblob(1) AS b")
    steps = ADD, OPEN_QUERY, "CREATE TABLE more(n)", "SAVEPOINT s", "RELEASE s", "PRAGMA user_version = 7", write_blob
    kinds, levels = (cases.Kind.PLAIN, cases.Kind.LOGGED, cases.Kind.TRACED), (None, "", "IMMEDIATE")
    for kind, level in itertools.product(kinds, levels):
        with clients(template, kind) as (db, other):
            db.isolation_level, chance = level, random.Random(69)
            for count in [*range(6)] * 4:
                later, before = chance.choices(steps, k=count), list(other.iterdump())
                assert failure_of(db, *["BEGIN"] * (level is None), ADD) == 0
                fail_a_read(db)
                for step in later:
                    with suppress(sqlite3.Error):
                        perform(db, step)
                    assert db.in_transaction, (kind, level, later)
                with suppress(sqlite3.Error):
                    db.commit()
                    raise AssertionError(f"the commit has succeeded: {kind, level, later}")
                db.rollback()
                assert list(other.iterdump()) == before, (kind, level, later)
                assert other.execute("PRAGMA user_version").fetchall() == [(0,)]


def a_program_that_never_rolls_back_gets_over_a_failed_transaction():
    def job(db, *statements):
        with suppress(sqlite3.Error):
            return failure_of(db, *statements) == 0 and db.commit() is None
        return False

    kinds = cases.Kind.PLAIN, cases.Kind.LOGGED, cases.Kind.TRACED, cases.Kind.GUARDED, cases.Kind.ATTACHED
    for kind, level, first in itertools.product(kinds, (None, "", "IMMEDIATE"), ((), (HALVES,), (OPEN_QUERY,))):
        with clients(LOG, kind) as (db, other):
            db.isolation_level, begin = level, ["BEGIN"] * (level is None)
            assert failure_of(db, *begin, ADD) == 0
            fail_a_read(db)
            if not begin and (first == (OPEN_QUERY,) or first and kind is cases.Kind.ATTACHED):
                # That query might miss the row which has been lost. Only a job without it gets to its commit.
                assert not any(job(db, *first, ADD, ADD) for _ in range(3)) and not job(db, ADD), (kind, level)
            saved = [job(db, *begin, *first, ADD, ADD) for _ in range(5)]
            assert saved[2:] == [True] * 3 and added(other) == 2 * sum(saved), (kind, level, first, saved)


def no_lone_write_is_confirmed_in_a_failed_transaction_that_the_program_has_begun():
    """Its `BEGIN` is no longer prepared by the time of the failure, and yet was not the driver's."""
    ways = (0, "execute"), (1, "execute"), (4, "execute"), (128, "executescript")
    for (kept, call), begin in itertools.product(ways, ("BEGIN", "BEGIN IMMEDIATE")):
        name = cases.new_database(LOG)
        cases.proxy.arm(None, 0)
        os.environ["PAGEFOLD_CACHE"] = "0B"
        uri = f"file:{name}?vfs=pagefold&token={VICTIM}-{name}"
        with closing(sqlite3.connect(uri, uri=True, isolation_level=None, cached_statements=kept)) as db:
            # Nothing tells a script's `BEGIN IMMEDIATE` from the driver's once the write that follows it is prepared.
            assert failure_of(db, *[ADD] * (call == "execute" or begin == "BEGIN")) == 0
            getattr(db, call)(begin)
            assert failure_of(db, ADD, *(f"SELECT {n}" for n in range(5))) == 0
            fail_a_read(db)
            assert all(failure_of(db, ADD) for _ in range(4)), (kept, call, begin)
            db.rollback()
            assert failure_of(db, ADD) == 0


def a_scripts_begin_never_passes_for_the_drivers():
    """The write that follows it is in the cache, and the driver has begun with the same words before."""
    kinds = cases.Kind.PLAIN, cases.Kind.LOGGED, cases.Kind.GUARDED
    for kind, level in itertools.product(kinds, ("", "DEFERRED", "IMMEDIATE", "EXCLUSIVE")):
        with clients(LOG, kind) as (db, other):
            db.isolation_level = level
            assert cases.succeeds_soon(db, ADD, "COMMIT")
            db.isolation_level = None
            db.executescript(f"BEGIN {level}")
            assert failure_of(db, ADD) == 0
            fail_a_read(db)
            assert all(failure_of(db, ADD) for _ in range(4)), (kind, level)
            db.rollback()
            assert failure_of(db, ADD) == 0 and added(other) == 2


def a_scripts_begin_does_not_pass_for_the_drivers_in_plain_mode_either():
    in_plain_mode("a_scripts_begin_never_passes_for_the_drivers")


def an_applications_authorizer_is_obeyed_beside_ours_and_after_a_detach():
    with closing(sqlite3.connect(":memory:", uri=True, isolation_level=None)) as db:
        db.execute("ATTACH ? AS attached", [f"file:{cases.new_database(LOG)}?vfs=pagefold&token=other"])
        db.execute("CREATE TABLE secret(n)")
        db.set_authorizer(lambda _, table, *rest: sqlite3.SQLITE_DENY if table == "secret" else sqlite3.SQLITE_OK)
        for step, sql in enumerate((ADD, "BEGIN", ADD, "COMMIT", "DETACH attached")):
            assert failure_of(db, sql) == 0 and failure_of(db, f"SELECT n + {step} FROM secret") == sqlite3.SQLITE_AUTH


def a_program_that_never_rolls_back_recovers_though_each_job_has_a_definition():
    def job(db, *statements):
        with suppress(sqlite3.Error):
            return failure_of(db, *statements) == 0 and db.commit() is None
        return False

    ensure, add_with = "CREATE TABLE IF NOT EXISTS log(n)", "WITH one(n) AS (SELECT 1) INSERT INTO log(n) SELECT n FROM one"
    jobs = (ensure, ADD, ADD), (ADD, add_with), (ADD, "CREATE TABLE more(n)", "DROP TABLE more", ADD)
    for kind, statements in itertools.product((cases.Kind.PLAIN, cases.Kind.LOGGED, cases.Kind.ATTACHED), jobs):
        with clients(LOG, kind) as (db, other):
            db.isolation_level = ""
            if kind is cases.Kind.ATTACHED:
                statements = [sql.replace("EXISTS log", "EXISTS attached.log") for sql in statements]
            assert failure_of(db, ADD) == 0
            fail_a_read(db)
            # This one would be saved by itself, so it must not seem to be.
            assert all(failure_of(db, "CREATE TABLE IF NOT EXISTS lone(n)") for _ in range(3)), kind
            saved = [job(db, *statements) for _ in range(5)]
            assert saved[2:] == [True] * 3 and added(other) == 2 * sum(saved), (kind, statements, saved)


def queries_do_not_grow_stale_in_a_failed_transaction_that_is_never_rolled_back():
    with clients(LOG) as (db, other):
        db.isolation_level = ""
        assert failure_of(db, "CREATE TABLE notes(n)", "INSERT INTO notes VALUES (1)") == 0
        fail_a_read(db)
        assert failure_of(db, OPEN_QUERY) == SQLITE_INTERRUPT
        for count in 1, 2, 3:
            assert failure_of(other, ADD) == 0 and added(db) == count
        assert failure_of(db, "COMMIT") and not db.in_transaction


def a_transaction_that_may_have_gone_unheard_is_busy_once():
    work = "BEGIN", "SAVEPOINT item", ADD, "RELEASE item", HALVES, ADD, "COMMIT"
    for at, is_set_each_time in itertools.product(range(len(work) - 2), (False, True)):
        with clients(LOG) as (db, other):
            db.set_progress_handler(int, 1000), db.set_authorizer(lambda *_: 0)
            codes = []
            for attempt in range(3):
                assert failure_of(db, *work[:at]) == 0
                if is_set_each_time or attempt == 0:
                    db.set_trace_callback(len)
                codes.append(failure_of(db, *work[at:]) & 0xFF)
                db.rollback()
            assert codes == [SQLITE_BUSY, 0, 0] and added(other) == 4, (at, is_set_each_time, codes)


def a_transaction_that_may_have_gone_unheard_is_busy_once_in_plain_mode_too():
    in_plain_mode("a_transaction_that_may_have_gone_unheard_is_busy_once")


def nothing_is_saved_after_the_release_of_an_unheard_savepoint_in_a_failed_transaction():
    def go_on(db, other, end):
        for sql in "RELEASE item", ADD, "SAVEPOINT item", ADD, ADD:
            failure_of(db, sql)
        assert failure_of(db, end) and added(other) == 0, end

    for begin, end in ("BEGIN", "COMMIT"), ("SAVEPOINT top", "RELEASE top"):
        with clients(LOG) as (db, other):
            assert failure_of(db, OPEN_QUERY) == 0
            db.set_progress_handler(int, 1000), db.set_authorizer(lambda *_: 0), db.set_trace_callback(len)
            assert failure_of(db, begin, "SAVEPOINT item", ADD) & 0xFF == SQLITE_BUSY
            go_on(db, other, end)
        with clients(LOG) as (db, other):
            assert failure_of(db, begin, ADD) == 0
            fail_a_read(db)
            db.set_trace_callback(len)
            assert failure_of(db, "SAVEPOINT item") == 0
            go_on(db, other, end)


def only_its_own_end_lets_a_program_out_of_a_failed_transaction_whatever_went_unheard():
    """The program catches every error. Its callback is set before any of its statements, and the outage comes after any write."""
    shapes = (
        ("BEGIN", "SAVEPOINT item", ADD, "RELEASE item", ADD, "SAVEPOINT item", ADD, "RELEASE item", ADD, "COMMIT"),
        ("SAVEPOINT top", "SAVEPOINT [a b]", ADD, 'RELEASE "A B"', ADD, "SAVEPOINT b", ADD, "RELEASE b", ADD, "RELEASE top"),
        ("SAVEPOINT s", "SAVEPOINT s", "SAVEPOINT b", ADD, "ROLLBACK TO b", ADD, "RELEASE s", ADD, "RELEASE s"),
    )
    for work, is_excused in itertools.product(shapes, (False, True)):
        failing = [at for at, sql in enumerate(work) if sql == ADD]
        for traced_at, fails_at in itertools.product((0, 1, 2, 3, 5, None), failing[:2]):
            with clients(LOG) as (db, other):
                assert failure_of(db, OPEN_QUERY) == 0
                db.set_progress_handler(int, 1000), db.set_authorizer(lambda *_: 0)
                if is_excused:
                    # Only the first transaction that may have gone unheard is busy for that.
                    db.set_trace_callback(len)
                    assert failure_of(db, "BEGIN", ADD) & 0xFF == SQLITE_BUSY
                    db.rollback()
                story = work, is_excused, traced_at, fails_at
                for at, sql in enumerate(work):
                    if at == traced_at:
                        db.set_trace_callback(len)
                    code = failure_of(db, sql)
                    if at == fails_at:
                        cases.proxy.arm(Fault.OUTAGE, 0)
                        assert failure_of(db, FIRST_HALF), story
                        cases.proxy.disarm()
                    assert added(other) == 0, (story, at)
                assert code, story
                # It needs no rollback.
                assert any(failure_of(db, work[0], ADD, work[-1]) == 0 for _ in range(3)), story
                assert added(other) == 1, story


def only_its_own_end_lets_a_program_out_in_plain_mode_too():
    in_plain_mode("only_its_own_end_lets_a_program_out_of_a_failed_transaction_whatever_went_unheard")


def the_outermost_release_fails_though_an_inner_one_of_its_name_went_unheard():
    for is_failed_first in False, True:
        with clients(LOG) as (db, other):
            assert failure_of(db, OPEN_QUERY) == 0
            db.set_progress_handler(int, 1000), db.set_authorizer(lambda *_: 0)
            assert failure_of(db, "SAVEPOINT s", ADD, "SAVEPOINT s") == 0
            if is_failed_first:
                fail_a_read(db)
                assert failure_of(db, ADD)
            db.set_trace_callback(len)
            failure_of(db, "RELEASE s"), failure_of(db, ADD)
            cases.proxy.arm(Fault.OUTAGE, 0)
            assert failure_of(db, FIRST_HALF)
            cases.proxy.disarm()
            failure_of(db, ADD)
            assert failure_of(db, "RELEASE s") and added(other) == 0, is_failed_first
            db.rollback()
            assert cases.succeeds_soon(db, "SAVEPOINT s", ADD, "RELEASE s") and added(other) == 1


def the_outermost_release_fails_in_plain_mode_too():
    in_plain_mode("the_outermost_release_fails_though_an_inner_one_of_its_name_went_unheard")


def an_outage_is_never_taken_for_a_missing_table_or_column():
    changes = "CREATE TABLE orders(a)", "ALTER TABLE log ADD COLUMN more", "DROP TABLE halves"
    uses = "SELECT * FROM orders", "INSERT INTO orders VALUES (1)", "SELECT more FROM log", "CREATE TABLE halves(a)"
    for sql, begin, kind in itertools.product(uses, ((), ("BEGIN",)), (cases.Kind.PLAIN, cases.Kind.GUARDED)):
        for k in every_k():
            with clients(LOG, kind) as (db, other):
                assert failure_of(db, OPEN_QUERY) == failure_of(other, *changes) == failure_of(db, *begin) == 0
                cases.proxy.arm(Fault.OUTAGE, k)
                try:
                    db.execute(sql).fetchall()
                except sqlite3.Error as error:
                    assert error.sqlite_errorcode & 0xFF in cases.OUTAGE_CODES, (sql, k, error)
                    assert "no such" not in str(error) and "exists" not in str(error), (sql, k, error)
                cases.proxy.disarm()
                db.rollback()
                assert failure_of(db, "SELECT * FROM absent") == sqlite3.SQLITE_ERROR


def an_outage_is_never_taken_for_a_missing_table_inside_a_function():
    for k in every_k():
        with clients(LOG) as (db, other):
            db.create_function("look", 0, lambda db=db: failure_of(db, "SELECT * FROM orders"))
            assert failure_of(db, OPEN_QUERY) == failure_of(other, "CREATE TABLE orders(a)") == 0
            cases.proxy.arm(Fault.OUTAGE, k)
            [(code,)] = db.execute("SELECT look()")
            assert code & 0xFF in (0, *cases.OUTAGE_CODES), (k, code)
            cases.proxy.disarm()


def an_outage_is_never_taken_for_a_missing_table_in_plain_mode_either():
    in_plain_mode("an_outage_is_never_taken_for_a_missing_table_or_column")


def a_write_whose_reset_could_not_be_heard_is_refused_before_its_first_row():
    profile = ctypes.CFUNCTYPE(None)(int)
    with clients(SCENARIOS["flushes"]().template) as (db, other):
        refusals.SQLITE.sqlite3_profile(handle_of(db), profile, None)
        assert failure_of(db, "BEGIN", FIRST_HALF, cases.ADD_ORDERS) == 0
        is_refused = sqlite3.sqlite_version_info < (3, 44)
        assert failure_of(db, cases.ADD_ORDERS + " RETURNING id") == (SQLITE_INTERRUPT if is_refused else 0)
        assert bool(failure_of(db, "commit")) == is_refused
        assert other.execute(HALVES).fetchall() == [(not is_refused, 0)]


def in_plain_mode(case):
    """Becomes a process that runs that case."""
    arguments = [sys.executable, "-B", *sys.argv[:-1], case]
    os.execve(sys.executable, arguments, dict(os.environ, PAGEFOLD_SQLITE_INTERNALS="off"))


def handle_of(db):
    return ctypes.c_void_p.from_address(id(db) + object.__basicsize__)


if __name__ == "__main__":
    extension, proxy_port, server_port, case = sys.argv[1:]
    load(extension)
    cases.proxy = Proxy(int(proxy_port), int(server_port))
    globals()[case]()
