"""Failed requests in arrangements that `trial.py` doesn't make. Each case asserts that it has met its fault.

usage: cases.py EXTENSION PROXY_PORT SERVER_PORT CASE
"""

import itertools
import sqlite3
import sys
import threading
from contextlib import ExitStack, closing, contextmanager, suppress
from sqlite3 import SQLITE_ABORT, SQLITE_BUSY, SQLITE_CONSTRAINT, SQLITE_ERROR, SQLITE_INTERRUPT
from sqlite3 import SQLITE_IOERR, SQLITE_IOERR_FSYNC

import scenarios
from proxy import COMMIT, COMMIT_LOCKED, COMMIT_ROWS, NOT_SAVED, Link, kind_of
from proxy import DENIED, DROPPED, OVERLOADED, PREDICATE_LOCK, STALE, UNAVAILABLE, VICTIM, Fault, Proxy
from scenarios import ALL_ORDERS, FIRST_HALF, HALVES, SCENARIOS, Kind, copy
from trial import SERIAL_NUMBERS, authorize, connect, load, use_extended_codes

#: What an outage may give, short of a commit.
OUTAGE_CODES = (SQLITE_BUSY, SQLITE_IOERR, SQLITE_INTERRUPT)

ZONES = "CREATE VIRTUAL TABLE zones USING rtree(id, low, high, +name); ANALYZE"
ADD_ZONE = "REPLACE INTO zones VALUES (1, 2, 3, 'one')"
NOTHING = "SELECT 1 WHERE 0"
ADD_ORDERS = "INSERT INTO orders(customer, note) VALUES (1, 'one'), (6, 'two')"


def new_database(template):
    name = f"case-{next(SERIAL_NUMBERS)}"
    with closing(connect(name, "other")) as other:
        copy(template, other)
    return name


def victim(name, kind=Kind.PLAIN):
    """A new connection of the client whose requests fail."""
    proxy.arm(None, 0)
    return connect(name, f"{VICTIM}-{name}", cache="0B", kind=kind)


@contextmanager
def clients(template, kind=Kind.PLAIN):
    """The victim and another client, on a new database."""
    name = new_database(template)
    with closing(victim(name, kind)) as db, closing(connect(name, "other")) as other:
        yield db, other


def failure_of(db, *statements):
    """The code of the first statement that fails, or 0."""
    try:
        for sql in statements:
            db.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorcode
    return 0


def succeeds_soon(db, *statements):
    """One failure may spoil one more attempt."""
    for _ in range(2):
        if failure_of(db, *statements) == 0:
            return True
        db.rollback()
    return False


def every_k():
    """Counts requests until the last that was armed was never made."""
    for k in itertools.count():
        yield k
        if not proxy.has_struck:
            assert k > 0, "no request was failed"
            return


def failed_reads_never_say_that_the_schema_has_changed():
    """Each of two tries fails, at every request, while an R-tree is being connected."""
    name = new_database(scenarios.in_memory(ZONES))

    def attempt(db, work, k):
        proxy.arm(Fault.REFUSAL, k)
        code = failure_of(db, *work)
        assert code == 0 or code & 0xFF in OUTAGE_CODES, f"{work} gave {code}, with request {k} refused"
        db.rollback()
        proxy.disarm()
        return proxy.has_struck

    for work in ([ADD_ZONE], ["BEGIN", ADD_ZONE, "COMMIT"]):
        for first in itertools.count():
            for second in itertools.count():
                with closing(victim(name)) as db:
                    met_first, met_second = (attempt(db, work, k) for k in (first, second))
                    assert succeeds_soon(db, *work)
                if not (met_first and met_second):
                    break
            if not met_first:
                assert first > 0, "no request was failed"
                break


def a_failed_read_beside_a_real_change_of_the_schema_is_only_an_outage():
    """SQLite has used its one retry to find the new table."""
    for work in ([ADD_ZONE], ["BEGIN", ADD_ZONE, "COMMIT"]):
        for k in every_k():
            with clients(scenarios.in_memory("")) as (db, other):
                db.execute(HALVES).fetchall()
                other.executescript(ZONES)
                proxy.arm(Fault.REFUSAL, k)
                code = failure_of(db, *work)
                # If SQLite can't read the cookie, it stands by its "no such table", as on a local file.
                assert code & 0xFF in (0, SQLITE_ERROR, *OUTAGE_CODES), f"{work} gave {code}"


def a_table_that_exists_is_found_after_a_failed_read():
    """`BEGIN IMMEDIATE` checks no cookie, so the R-tree's own statement is the first to find the true one again."""
    name = new_database(scenarios.in_memory(ZONES))
    for k in every_k():
        with closing(victim(name)) as db:
            proxy.arm(Fault.REFUSAL, k)
            failure_of(db, "BEGIN IMMEDIATE", ADD_ZONE)
            proxy.disarm()
            db.rollback()
            code = failure_of(db, HALVES, "BEGIN IMMEDIATE", ADD_ZONE, "COMMIT")
            assert code == 0, f"{code}, with request {k} refused before"


def what_a_module_failed_to_read_is_never_used():
    """An R-tree that can't read the statistics as it is connected drops writes, until the schema is loaded again."""
    template = scenarios.in_memory("CREATE VIRTUAL TABLE spare USING rtree(id, low, high);" + ZONES)
    for opening in (NOTHING, "PRAGMA schema_version", "SELECT * FROM spare"):
        for k in every_k():
            with clients(template) as (db, other):
                # A busy handler would ask for the snapshot again.
                db.execute("PRAGMA busy_timeout = 0")
                proxy.arm(Fault.REFUSAL, k)
                failure_of(db, f"EXPLAIN {ADD_ZONE}")
                proxy.disarm()
                assert succeeds_soon(db, "BEGIN", opening, ADD_ZONE, "COMMIT")
                assert other.execute("SELECT id, name FROM zones").fetchall() == [(1, "one")], (opening, k)


def the_schema_version_is_true_after_a_failed_read():
    fts5, ask = SCENARIOS["fts5"](), "PRAGMA schema_version"
    for k in every_k():
        with clients(fts5.template) as (db, other):
            version = other.execute(ask).fetchall()
            proxy.arm(Fault.REFUSAL, k)
            failure_of(db, fts5.questions[0])
            proxy.disarm()
            # Another change to page 1 must not take the cookie that SQLite is shown with it.
            for sql in ("PRAGMA user_version = 1", HALVES, HALVES):
                assert db.execute(ask).fetchall() == other.execute(ask).fetchall() == version
                db.execute(sql).fetchall()


def half_of_a_statement_that_was_busy_is_never_seen():
    template, notes = scenarios.in_memory(scenarios.ORDERS), "SELECT DISTINCT note FROM orders"
    for k in every_k():
        with clients(template) as (db, other):
            assert failure_of(db, "BEGIN", FIRST_HALF) == 0
            proxy.arm(Fault.OVERLOAD, k)
            failure_of(db, "UPDATE orders SET note = 'new'")
            proxy.disarm()
            with suppress(sqlite3.OperationalError):
                assert len(db.execute(notes).fetchall()) == 1
            failure_of(db, "COMMIT")
            assert len(other.execute(notes).fetchall()) == 1


def a_commit_that_finds_the_server_overloaded_is_sent_again_and_saved_once():
    template = scenarios.in_memory(scenarios.ORDERS)
    with clients(template) as (db, other):
        assert failure_of(db, "CREATE TABLE sent(v)", "BEGIN", "INSERT INTO sent VALUES (1)") == 0
        proxy.arm(Fault.OVERLOAD, 0)
        assert failure_of(db, "COMMIT") == 0 and proxy.has_struck
        proxy.disarm()
        assert other.execute("SELECT v FROM sent").fetchall() == [(1,)]


def a_transaction_whose_only_write_has_failed_does_not_commit():
    """Beside a cursor the error is a busy one, and SQLite then has no page to save."""
    template = scenarios.in_memory(scenarios.ORDERS)
    for k in every_k():
        with clients(template) as (db, _), closing(db.execute("VALUES (1), (2), (3)")):
            assert failure_of(db, "BEGIN IMMEDIATE") == 0
            proxy.arm(Fault.REFUSAL, k)
            assert not failure_of(db, ADD_ORDERS) or failure_of(db, "COMMIT")
            proxy.disarm()


def a_refusal_that_waiting_cannot_cure_is_neither_damage_nor_a_page_of_zeros():
    """`integrity_check` and `sqlite3_serialize` swallow it, as they would an outage that outlasted their wait."""
    name = new_database(scenarios.in_memory(scenarios.ORDERS))
    with closing(victim(name)) as db:
        db.execute(HALVES).fetchall()
        image = db.serialize()
    for k in every_k():
        with closing(victim(name)) as db, suppress(sqlite3.Error):
            proxy.arm(DENIED, k)
            assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    for k in every_k():
        with closing(victim(name)) as db, suppress(sqlite3.Error):
            db.execute(HALVES).fetchall()
            proxy.arm(DENIED, k)
            assert db.serialize() == image or failure_of(db, HALVES)


def a_failed_flush_never_lets_the_commit_succeed():
    """A cursor on a table keeps the snapshot through SQLite's rollback, which the trials' cursor doesn't."""
    template = SCENARIOS["flushes"]().template
    queries, followers = (ALL_ORDERS, "VALUES (1), (2), (3)"), (None, HALVES, FIRST_HALF)
    for kind, query, following in itertools.product((Kind.PLAIN, Kind.LOGGED, Kind.TRACED), queries, followers):
        for k in every_k():
            with clients(template, kind) as (db, other), closing(db.execute(query)):
                assert failure_of(db, "BEGIN", FIRST_HALF) == 0
                proxy.arm(Fault.REFUSAL, k)
                code = failure_of(db, ADD_ORDERS)
                assert bool(code) == proxy.has_struck
                if code & 0xFF == SQLITE_BUSY:
                    assert db.in_transaction, "a busy error rolled the transaction back"
                    # A failure that ends the transaction is not a busy one, and a COMMIT then fails too.
                    for _ in range(2):
                        assert not following or not db.in_transaction or failure_of(db, following)
                    assert failure_of(db, "COMMIT")
                elif code:
                    assert kind is Kind.TRACED and code & 0xFF == SQLITE_ABORT, code
                assert other.execute(HALVES).fetchall() == [(0, 0)]


def a_failed_flush_at_commit_leaves_the_transaction_open():
    template, codes = SCENARIOS["flushes"]().template, set()
    for k in every_k():
        with clients(template) as (db, _):
            assert failure_of(db, "BEGIN", "INSERT INTO notes VALUES ('one more')") == 0
            proxy.arm(Fault.REFUSAL, k)
            codes.add(failure_of(db, "COMMIT"))
            assert db.in_transaction == proxy.has_struck
    assert codes == {0, SQLITE_BUSY} and k > 1, "the flush read nothing"


def a_failed_flush_at_a_savepoint_leaves_the_transaction_open():
    template, codes = SCENARIOS["flushes"]().template, set()
    for kind in (Kind.PLAIN, Kind.TRACED):
        for k in every_k():
            with clients(template, kind) as (db, _):
                assert failure_of(db, "BEGIN", "INSERT INTO notes VALUES ('one more')") == 0
                proxy.arm(Fault.REFUSAL, k)
                codes.add(failure_of(db, "SAVEPOINT s") & 0xFF)
                assert db.in_transaction
    assert codes == {0, SQLITE_BUSY}, codes


def a_commit_after_a_failed_flush_is_never_busy_and_rolled_back():
    """A newer FTS5 keeps the code of a flush that has failed, and gives it again at the commit with no call to the file."""
    template, failures = SCENARIOS["flushes"]().template, 0
    ends = (("BEGIN", "COMMIT"), ("SAVEPOINT outer", "RELEASE outer"))
    for kind, (begin, commit), flush in itertools.product((Kind.PLAIN, Kind.TRACED), ends, ("SAVEPOINT s", ADD_ORDERS)):
        for k in every_k():
            with clients(template, kind) as (db, other):
                use_extended_codes(db)
                assert failure_of(db, begin, "INSERT INTO notes VALUES ('unsaved')") == 0
                proxy.arm(Fault.REFUSAL, k)
                has_failed = failure_of(db, flush)
                proxy.disarm()
                if has_failed and db.in_transaction:
                    failures += 1
                    code, case = failure_of(db, commit), (kind, commit, flush, k)
                    assert code, case
                    if code & 0xFF == SQLITE_BUSY:
                        assert db.in_transaction, case
                        assert failure_of(db, ADD_ORDERS), case
                    assert failure_of(db, commit), case
                    db.rollback()
                    assert succeeds_soon(db, "BEGIN", ADD_ORDERS, "COMMIT"), case
                    assert not other.execute("SELECT * FROM notes('unsaved')").fetchall(), case
    assert failures > 0, "no flush failed"


def a_failed_flush_is_made_up_for_in_a_statement_that_is_prepared_again():
    """SQLite tells the trace callback of no second start."""
    template = SCENARIOS["flushes"]().template
    for k in every_k():
        with clients(template) as (db, other):
            assert failure_of(db, "BEGIN", ADD_ORDERS, "ROLLBACK") == 0
            other.execute("CREATE TABLE late(a)")
            db.execute("BEGIN")
            proxy.arm(Fault.REFUSAL, k)
            code = failure_of(db, ADD_ORDERS) & 0xFF
            assert code in (0, *OUTAGE_CODES), code
            assert db.in_transaction or code != SQLITE_BUSY, "a busy error rolled the transaction back"


def a_failed_flush_at_a_reset_never_lets_the_commit_succeed():
    """Python ignores the reset's error, and its `commit()` succeeds if it finds no transaction."""
    template = SCENARIOS["flushes"]().template
    for kind, fault in itertools.product((Kind.PLAIN, Kind.TRACED), (Fault.REFUSAL, Fault.OVERLOAD)):
        for k in every_k():
            with clients(template, kind) as (db, other):
                assert failure_of(db, "BEGIN", FIRST_HALF) == 0
                cursor = db.execute(f"{ADD_ORDERS} RETURNING id")
                proxy.arm(fault, k)
                cursor.close()
                with suppress(sqlite3.OperationalError):
                    db.commit()
                    assert other.execute(HALVES).fetchall() == [(1, 0)], f"{kind}, {fault}: nothing was saved"


def commit_after_a_refused_reset(kind):
    """No wait cures this refusal, as none cures damage. Asserts that `commit()` fails unless all is saved."""
    template, has_failed = SCENARIOS["flushes"]().template, False
    for query, following in itertools.product((NOTHING, ALL_ORDERS), ([], [HALVES], [FIRST_HALF])):
        for k in every_k() if sqlite3.sqlite_version_info < (3, 41) else [0]:
            with clients(template, kind) as (db, other):
                with closing(db.execute(query)):
                    assert failure_of(db, "BEGIN", FIRST_HALF) == 0
                    cursor = db.execute(f"{ADD_ORDERS} RETURNING id")
                    proxy.arm(DENIED, k)
                    cursor.close()
                    proxy.disarm()
                    has_failed |= proxy.has_struck
                    if not failure_of(db, *following):
                        with suppress(sqlite3.Error):
                            db.commit()
                            assert other.execute(HALVES).fetchall() != [(0, 0)], "nothing was saved"
                    assert not proxy.has_struck or other.execute(HALVES).fetchall() == [(0, 0)]
                db.rollback()
                assert succeeds_soon(db, "BEGIN", FIRST_HALF, "COMMIT"), (query, following, k)
    assert has_failed or sqlite3.sqlite_version_info >= (3, 41), "the flush read nothing"


def a_flush_at_a_reset_that_fails_for_good_fails_the_commit():
    commit_after_a_refused_reset(Kind.PLAIN)


def a_flush_at_a_reset_waits_if_the_application_has_taken_the_trace_callback():
    commit_after_a_refused_reset(Kind.TRACED)


def reset_with_fault(kind, fault, check):
    """Fails each request of a flush at a reset in turn. Later releases than 3.40 make none."""
    template = SCENARIOS["flushes"]().template
    for k in every_k() if sqlite3.sqlite_version_info < (3, 41) else []:
        with clients(template, kind) as (db, other):
            assert failure_of(db, "BEGIN", FIRST_HALF) == 0
            cursor = db.execute(f"{ADD_ORDERS} RETURNING id")
            proxy.arm(fault(db), k)
            cursor.close()
            proxy.disarm()
            if proxy.has_struck:
                check(db, other)


def a_reset_waits_out_an_outage_or_an_overload_and_is_not_rolled_back():
    def check(db, other):
        assert db.execute(HALVES).fetchall() == [(1, 0)] and db.in_transaction
        # Any request that has failed may cost the commit.
        outcome = (failure_of(db, "COMMIT"), other.execute(HALVES).fetchall())
        assert outcome in ((0, [(1, 0)]), (SQLITE_BUSY, [(0, 0)])), outcome

    for kind, fault in itertools.product((Kind.PLAIN, Kind.TRACED), (Fault.REFUSAL, Fault.OVERLOAD)):
        reset_with_fault(kind, lambda _: fault, check)


def give_up_at_a_reset(answer, may_interrupt):
    """Every request gets `answer`, until the reset has ended or has been patient for too long."""

    def fault(db):
        refusals = itertools.count()

        def refuse():
            count = next(refusals)
            if count == 3 and may_interrupt:
                db.interrupt()
            # The test then fails, where it would otherwise hang.
            if count == 20:
                overruns.append(answer)
                proxy.disarm()
            return answer

        return refuse

    def check(db, other):
        assert not overruns, "the reset went on waiting"
        assert failure_of(db, HALVES), "nobody was told of the rollback"
        assert other.execute(HALVES).fetchall() == [(0, 0)]
        db.rollback()
        assert succeeds_soon(db, "BEGIN", FIRST_HALF, "COMMIT")

    overruns = []
    for kind in (Kind.PLAIN, Kind.TRACED):
        reset_with_fault(kind, fault, check)


def a_reset_that_waits_for_a_page_can_be_interrupted_and_the_next_use_fails():
    for answer in (DENIED, UNAVAILABLE, OVERLOADED):
        give_up_at_a_reset(answer, may_interrupt=True)


def a_reset_does_not_wait_for_a_database_that_has_been_dropped():
    give_up_at_a_reset(DROPPED, may_interrupt=False)


def a_release_that_has_failed_cannot_be_repeated():
    """SQLite rolls back, but keeps the savepoint and an empty transaction."""
    template = scenarios.in_memory(scenarios.ORDERS)
    followers = (["RELEASE outermost"], [FIRST_HALF], ["COMMIT", HALVES], ["ROLLBACK"])
    for kind, query, following in itertools.product((Kind.PLAIN, Kind.TRACED), (NOTHING, ALL_ORDERS), followers):
        was_in_doubt = False
        for k in every_k():
            with clients(template, kind) as (db, _):
                with closing(db.execute(query)):
                    assert failure_of(db, "SAVEPOINT outermost", FIRST_HALF) == 0
                    proxy.arm(Fault.OUTAGE, k)
                    code = failure_of(db, "RELEASE outermost")
                    proxy.disarm()
                    was_in_doubt |= code == SQLITE_IOERR_FSYNC
                    if code:
                        assert failure_of(db, *following) or following == ["ROLLBACK"], (kind, query, following)
                db.rollback()
                assert succeeds_soon(db, "BEGIN", FIRST_HALF, "COMMIT"), (kind, query, following)
        assert was_in_doubt


def nothing_is_lost_after_a_release_that_fails_before_its_commit():
    """It fails with nothing to save, or in the flush of a full-text index, after a read that was busy."""
    schema = """CREATE TABLE t(a); CREATE VIRTUAL TABLE notes USING fts5(a);
        INSERT INTO notes SELECT printf('%.300c', 'w') FROM numbers LIMIT 5"""
    template, failures = scenarios.in_memory(schema), 0
    writes, followers = ("DELETE FROM t", "INSERT INTO notes VALUES ('three')"), ("RELEASE s", "INSERT INTO t VALUES (1)")
    for kind, write, following in itertools.product((Kind.PLAIN, Kind.TRACED), writes, followers):
        for k in every_k():
            with clients(template, kind) as (db, other):
                assert failure_of(db, "SAVEPOINT s", write) == 0
                proxy.arm(Fault.REFUSAL, k)
                failure_of(db, "SELECT * FROM notes")
                proxy.disarm()
                if failure_of(db, "RELEASE s"):
                    failures += 1
                    is_acknowledged = not failure_of(db, following)
                    assert not is_acknowledged or other.execute("SELECT * FROM t").fetchall(), (kind, write, following)
    assert failures > 0, "no RELEASE failed"


def a_predicate_locked_row_that_is_lost_after_the_trace_callback_was_taken_fails_the_next_use():
    """One refusal is made up for by converting the lock, so the row is lost only if that is refused too."""
    assert lose_predicate_locked_rows(Fault.CONFLICT) == 0
    assert lose_predicate_locked_rows(lambda: STALE) > 0, "no row was lost"


def lose_predicate_locked_rows(fault):
    add, predicate_locks, losses = f"{ADD_ORDERS} RETURNING id", 0, 0
    for k in every_k():
        with clients(scenarios.in_memory(scenarios.ORDERS)) as (db, other):
            for _ in range(20):
                # Writers that overlap go as rows, and a statement earns a predicate lock by being finished at once.
                for sql, client in itertools.product(("BEGIN IMMEDIATE", "ROLLBACK"), (db, other)):
                    client.execute(sql)
                db.execute(add).fetchall()
            proxy.arm(None, 0)
            cursor = db.execute(add)
            predicate_locks += PREDICATE_LOCK in proxy.kinds
            (given,) = cursor.fetchone()
            db.set_trace_callback(len)
            proxy.arm(fault, k)
            cursor.close()
            proxy.disarm()
            is_saved = other.execute("SELECT 1 FROM orders WHERE id = ?", [given]).fetchall()
            assert is_saved or failure_of(db, HALVES), "the row is lost, and nobody was told"
            losses += not is_saved
    assert predicate_locks > 0, "the statement never had a predicate lock"
    return losses


LEFTOVERS = """
    CREATE VIRTUAL TABLE zones USING rtree(id, low, high);
    INSERT INTO zones VALUES (1, 1, 2);
    CREATE TABLE counter(n);
    INSERT INTO counter VALUES (0), (0), (0);
    CREATE TABLE places(id INTEGER PRIMARY KEY, parent REFERENCES places DEFERRABLE INITIALLY DEFERRED);
    CREATE TRIGGER placed AFTER INSERT ON places BEGIN INSERT INTO zones VALUES (NULL, 1, 2); END;
"""
COUNT, COUNT_IN_PAGE_1 = "SELECT max(n) FROM counter", "PRAGMA user_version"


def break_zone(db, opening=(), table="zones"):
    conflict = "OR ROLLBACK" if opening else ""
    code = failure_of(db, *opening, f"UPDATE {conflict} {table} SET low = 9 + ({COUNT})")
    assert code & 0xFF == SQLITE_CONSTRAINT and not db.in_transaction, code


def check_nothing_is_left(fail, kind=Kind.PLAIN, questions=(COUNT, COUNT_IN_PAGE_1), may_be_busy=False):
    """After `fail`, the next transaction sees another's commit. One that `may_be_busy` does at its second attempt."""
    for question, opening in itertools.product(questions, ([], ["BEGIN"], ["BEGIN IMMEDIATE"])):
        with clients(scenarios.in_memory(LEFTOVERS), kind) as (db, other), ExitStack() as cursors:
            db.execute(question).fetchall()
            fail(db, cursors)
            other.executescript("UPDATE counter SET n = 1; PRAGMA user_version = 1")
            for is_last in (not may_be_busy, True):
                try:
                    for sql in opening:
                        db.execute(sql)
                    assert db.execute(question).fetchall() == [(1,)], f"a stale answer to {opening} {question}"
                    break
                except sqlite3.OperationalError as error:
                    assert error.sqlite_errorcode & 0xFF == SQLITE_BUSY and not is_last, (opening, question, error)
                    db.rollback()


def a_failed_write_leaves_no_stale_answer_if_the_application_has_taken_the_trace_callback():
    def fail(db, cursors, opening, query, is_guarded):
        db.set_authorizer(authorize if is_guarded else None)
        cursors.enter_context(closing(db.execute(query)))
        break_zone(db, opening)

    for ways in itertools.product(([], ["BEGIN"]), (NOTHING, "VALUES (1), (2), (3)"), (False, True)):
        check_nothing_is_left(lambda *it: fail(*it, *ways), Kind.TRACED, [COUNT], may_be_busy=True)
    # With no cursor, not even one attempt is lost.
    check_nothing_is_left(lambda db, _: break_zone(db), Kind.TRACED, [COUNT])
    with clients(scenarios.in_memory(LEFTOVERS), Kind.TRACED) as (db, _):
        break_zone(db)
        assert failure_of(db, "BEGIN IMMEDIATE") == 0


def a_failed_write_leaves_no_snapshot_if_an_authorizer_denies_pragmas():
    def fail(db, _):
        db.set_authorizer(authorize)
        break_zone(db)
        db.set_authorizer(None)

    check_nothing_is_left(fail)


def a_failed_write_leaves_no_snapshot_beside_a_query_that_reads_no_table():
    def fail(db, cursors):
        cursors.enter_context(closing(db.execute("VALUES (1), (2), (3)")))
        break_zone(db)

    check_nothing_is_left(fail)


def a_write_that_fails_at_its_reset_leaves_no_snapshot():
    def fail(db, _):
        db.execute("PRAGMA foreign_keys = ON")
        db.execute("INSERT INTO places VALUES (1, 7), (2, 7), (3, 7) RETURNING id").close()

    check_nothing_is_left(fail)
    check_nothing_is_left(fail, Kind.TRACED, [COUNT], may_be_busy=True)


def a_failed_write_to_another_database_leaves_no_snapshot():
    def fail(db, _):
        db.executescript("CREATE VIRTUAL TABLE temp.own USING rtree(id, low, high); INSERT INTO own VALUES (1, 1, 2)")
        break_zone(db, table="own")

    check_nothing_is_left(fail)


def a_cursor_reads_on_beside_a_failed_write_to_an_r_tree():
    """Without the trace callback, only the cursor that took the snapshot is known to hold it."""
    for kind, earlier in ((Kind.PLAIN, "SELECT 1 FROM counter"), (Kind.TRACED, NOTHING)):
        with clients(scenarios.in_memory(LEFTOVERS), kind) as (db, _):
            with closing(db.execute(earlier)):
                rows = db.execute("SELECT n FROM counter")
            break_zone(db)
            assert failure_of(db, COUNT, "UPDATE zones SET low = 0") == 0
            assert rows.fetchall() == [(0,)] * 3


def a_blob_reads_on_after_a_write_that_has_not_failed():
    template = scenarios.in_memory(LEFTOVERS + "UPDATE counter SET n = 'text'")
    for work in (["DELETE FROM places WHERE id = 1"], ["BEGIN", "INSERT INTO places VALUES (1, 1)", "ROLLBACK"]):
        with clients(template, Kind.TRACED) as (db, _), db.blobopen("counter", "n", 1, readonly=True) as blob:
            assert failure_of(db, *work) == 0
            assert blob.read() == b"text"


def an_upload_that_is_repeated_for_a_new_owner_does_not_use_up_the_time_for_retries():
    """Each new owner takes 2 s to say that it is one, as after a long upload. That is more than the timeout in all."""
    # The last epoch is the server's own.
    epochs, send_answer, decide = [*range(2, 15), 1], Link.answer, proxy.decide

    def answer_slowly(link, request, body):
        if body.startswith(NOT_SAVED) and epochs:
            return threading.Timer(2, send_answer, [link, request, body]).start()
        send_answer(link, request, body)

    def move_at_commit(body):
        is_commit = kind_of(body) in (COMMIT, COMMIT_ROWS, COMMIT_LOCKED)
        return (False, NOT_SAVED + bytes([epochs.pop(0)])) if is_commit and epochs else decide(body)

    with clients(scenarios.in_memory("CREATE TABLE t(x)")) as (db, other):
        db.execute("PRAGMA busy_timeout = 600000")
        Link.answer, proxy.decide = answer_slowly, move_at_commit
        db.execute("INSERT INTO t VALUES (randomblob(3000000))")
        assert not epochs and other.execute("SELECT length(x) FROM t").fetchall() == [(3000000,)]


if __name__ == "__main__":
    extension, proxy_port, server_port, case = sys.argv[1:]
    load(extension)
    proxy = Proxy(int(proxy_port), int(server_port))
    globals()[case]()
