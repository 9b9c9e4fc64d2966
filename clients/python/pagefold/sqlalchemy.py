"""SQLAlchemy's `sqlite+pagefold:///NAME`. Its query takes `timeout`, and what `pagefold.uri` does."""

from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.pool import QueuePool

from . import uri


class Dialect(SQLiteDialect_pysqlite):
    driver = "pagefold"
    supports_statement_cache = True

    @classmethod
    def get_pool_class(cls, url):
        return QueuePool

    def create_connect_args(self, url):
        if not url.database or url.host:
            raise ValueError("name the database after three slashes, as in sqlite+pagefold:///shop")
        query = dict(url.query)
        options = {"uri": True, "check_same_thread": False, "timeout": float(query.pop("timeout", 5))}
        return [uri(url.database, **query)], options

    def do_begin(self, connection):
        # Python begins only at the first write, so what was read before it would never be validated.
        if connection.isolation_level is not None and not connection.in_transaction:
            connection.execute("BEGIN")

    def do_commit(self, connection):
        # SQLite keeps a refused transaction open, but SQLAlchemy takes it for ended and pools it.
        try:
            connection.commit()
        except self.loaded_dbapi.Error:
            connection.rollback()
            raise
