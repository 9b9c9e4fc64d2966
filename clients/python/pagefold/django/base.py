import functools
import os
import sqlite3
import sys
from contextlib import closing

from django.db.backends.base.client import BaseDatabaseClient
from django.db.backends.base.creation import BaseDatabaseCreation
from django.db.backends.sqlite3 import base

import pagefold
from pagefold import _attempt, _connection
from pagefold._load import set_reporting


class DatabaseClient(BaseDatabaseClient):
    """`manage.py dbshell`. SQLite's own would make a local file of the database's name."""

    executable_name = "sqlite3"

    @classmethod
    def settings_to_cmd_args_env(cls, settings_dict, parameters):
        load, database = f".load '{pagefold.EXTENSION}'", f".open {pagefold.uri(settings_dict['NAME'])}"
        # Others can read a command line, so the token stays out of it.
        given = {"PAGEFOLD_URL": settings_dict["HOST"], "PAGEFOLD_TOKEN": settings_dict["PASSWORD"]}
        environment = {name: value for name, value in given.items() if value}
        return [cls.executable_name, "-cmd", load, "-cmd", database, ":memory:", *parameters], environment


class DatabaseCreation(BaseDatabaseCreation):
    """Tests run on the database `test_NAME`, as with Django's other servers, and leave it empty."""

    def _create_test_db(self, verbosity, autoclobber, keepdb=False):
        name = self._get_test_db_name()
        if not keepdb:
            if not (autoclobber or self._is_empty(name) or input(f"Type 'yes' to empty {name}: ") == "yes"):
                raise SystemExit("Tests cancelled.")
            self._destroy_test_db(name, verbosity)
        return name

    def _clone_test_db(self, suffix, verbosity, keepdb=False):
        with self._open(self.connection.settings_dict["NAME"]) as source:
            with self._open(self.get_test_db_clone_settings(suffix)["NAME"]) as clone:
                source.backup(clone)

    def _destroy_test_db(self, test_database_name, verbosity):
        with closing(sqlite3.connect(":memory:")) as empty, self._open(test_database_name) as db:
            empty.backup(db)

    def _is_empty(self, name):
        with self._open(name) as db:
            return db.execute("SELECT 1 FROM sqlite_schema").fetchall() == []

    def _open(self, name):
        return closing(sqlite3.connect(self.connection.uri(name), uri=True))


def _may_end_write(method):
    """A write with RETURNING commits as its rows are fetched. `execute` has reported that, so it is not counted again."""

    @functools.wraps(method)
    def call(cursor, *arguments, **options):
        if not cursor.has_reported_commit:
            return method(cursor, *arguments, **options)
        was_reporting = set_reporting(True)
        try:
            return method(cursor, *arguments, **options)
        finally:
            set_reporting(was_reporting)

    return call


class Cursor(base.SQLiteCursorWrapper, _connection.Cursor):
    has_reported_commit = False

    fetchone = _may_end_write(_connection.Cursor.fetchone)
    fetchmany = _may_end_write(_connection.Cursor.fetchmany)
    fetchall = _may_end_write(_connection.Cursor.fetchall)
    __next__ = _may_end_write(_connection.Cursor.__next__)
    close = _may_end_write(_connection.Cursor.close)

    def execute(self, query, params=None):
        self._note(query)
        self.has_reported_commit = not self.connection.in_transaction and _attempt.is_write(query)
        with _attempt.watch_statement(self.connection, query):
            if self.has_reported_commit and not getattr(self.connection, "has_own_functions", True):
                return _attempt.run_lone_write(self.connection, functools.partial(super().execute, query, params))
            return super().execute(query, params)

    def executemany(self, query, param_list):
        self._note(query)
        with _attempt.watch_batch(self.connection):
            return super().executemany(query, param_list)

    def executescript(self, script):
        self._note(script)
        _attempt.note_write(self.connection)
        return super().executescript(script)

    def _note(self, query):
        if "django_content_type" in query and _attempt.is_write(query):
            self.wrapper.has_written_types = True
        if self.wrapper.open_transaction:
            self.wrapper.open_transaction.note_statement(query)


class DatabaseWrapper(base.DatabaseWrapper):
    """HOST stands for PAGEFOLD_URL and PASSWORD for PAGEFOLD_TOKEN. OPTIONS are those of SQLite's backend."""

    client_class = DatabaseClient
    creation_class = DatabaseCreation
    open_transaction = None
    has_written_types = False

    def uri(self, name):
        settings = self.settings_dict
        # The extension keeps the environment's token from a server that only a URI names.
        token = settings["PASSWORD"] or (settings["HOST"] and os.environ.get("PAGEFOLD_TOKEN"))
        return pagefold.uri(name, url=settings["HOST"] or None, token=token or None)

    def get_connection_params(self):
        given = super().get_connection_params()
        return {"factory": _connection.Connection} | given | {"database": self.uri(self.settings_dict["NAME"])}

    def get_new_connection(self, conn_params):
        db = super().get_new_connection(conn_params)
        if isinstance(db, _connection.Connection):
            # Django's have no effects, and can be called twice.
            db.has_own_functions = False
        return db

    def is_in_memory_db(self):
        return False

    def create_cursor(self, name=None):
        cursor = self.connection.cursor(factory=Cursor)
        cursor.wrapper = self
        return cursor

    def _start_transaction_under_autocommit(self):
        if must_lock := _attempt.must_lock(self.connection):
            self.cursor().execute("BEGIN EXCLUSIVE")
        else:
            super()._start_transaction_under_autocommit()
        self._end_transaction()
        is_asked_for = getattr(self, "transaction_mode", None) == "EXCLUSIVE"
        self.open_transaction = _attempt.Transaction(
            self.connection, is_locked=is_asked_for, ends_with_view=self.settings_dict["ATOMIC_REQUESTS"]
        )
        if must_lock and not is_asked_for:
            self.open_transaction.note_lock()

    def _commit(self):
        own = self.open_transaction
        has_written = own is None or own.has_written()

        def matters(other):
            # Once the view has returned, a transaction round it that has only read will not write.
            return other.has_written() or not (own and own.ends_with_view and other.ends_with_view)

        try:
            # Even one that wrote nothing counts, if its `on_commit` hooks are about to run.
            has_hooks = bool(self.run_on_commit)
            with self.wrap_database_errors, _attempt.watch_commit(self.connection, has_written, has_hooks, matters):
                super()._commit()
        except _attempt.Restart:
            # Django rolls back only after a database's error, and would commit as it returns to autocommit.
            self.rollback()
            raise
        self.has_written_types = False
        self._end_transaction()

    def _rollback(self):
        self._end_transaction()
        self._forget_types()
        return super()._rollback()

    def _close(self):
        self._end_transaction()
        self._forget_types()
        return super()._close()

    def _forget_types(self):
        """Django keeps content types for the whole process, and the id of one that was not saved goes to the winner."""
        if self.has_written_types and (models := sys.modules.get("django.contrib.contenttypes.models")):
            models.ContentType.objects.clear_cache()
        self.has_written_types = False

    def _end_transaction(self):
        if self.open_transaction:
            self.open_transaction.end()
        self.open_transaction = None
