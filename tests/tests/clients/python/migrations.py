"""A Django migration builds its indexes while their table is written, unless it does more than add to the schema."""

import json

import django
import pagefold
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django", "NAME": "shop"}})
django.setup()

from django.db import IntegrityError, connection, migrations, models  # noqa: E402
from django.db.migrations.executor import MigrationExecutor  # noqa: E402
from django.db.migrations.state import ProjectState  # noqa: E402

state, other = ProjectState(), pagefold.connect("shop", isolation_level=None)


def online_indexes():
    return json.loads(connection.cursor().execute("PRAGMA pagefold_stats").fetchone()[0])["online_indexes"]


def migrate(name, *operations, beside=None):
    """Returns how many indexes it has built online. Another connection runs `beside` after each."""
    global state

    def interfere(execute, sql, *rest):
        assert not (beside and "foreign_key_check" in sql)
        result = execute(sql, *rest)
        if beside and "INDEX" in sql:
            other.execute(beside)
        return result

    migration, before = migrations.Migration(name, "shop"), online_indexes()
    migration.operations = operations
    executor = MigrationExecutor(connection)
    executor.recorder.ensure_schema()
    with connection.execute_wrapper(interfere):
        state = executor.apply_migration(state.clone(), migration)
    return online_indexes() - before


def key():
    return "id", models.AutoField(primary_key=True)


def guest(**options):
    return models.ForeignKey("shop.Guest", models.CASCADE, related_name="+", **options)


def index(name, *fields):
    return migrations.AddIndex("Visit", models.Index(fields=fields, name=name))


def unique(field):
    return migrations.AddConstraint("Visit", models.UniqueConstraint(fields=[field], condition=models.Q(id__gt=0), name=field))


def unseen(method, sql):
    return migrations.RunPython(lambda _, editor: getattr(editor.connection.connection, method)(sql))


def assert_fails(*operations):
    try:
        migrate("6", *operations)
        raise AssertionError("it was applied")
    except IntegrityError:
        connection.close()
        del django.db.connections["default"]


ORPHAN = "UPDATE shop_visit SET guest_id = 2 WHERE id = 1"
VISIT = "INSERT INTO shop_visit(guest_id, n) VALUES (1, random())"
migrate(
    "1",
    migrations.CreateModel("Guest", [key()]),
    migrations.CreateModel("Visit", [key(), ("guest", guest()), ("n", models.IntegerField())]),
)
other.executescript(f"INSERT INTO shop_guest VALUES (1); {VISIT}")

assert migrate("2", index("by_n", "-n"), index("by_both", "guest", "n"), beside=VISIT) == 2
assert migrate("3", migrations.AddField("Visit", "host", guest(null=True)), beside=VISIT) == 1
assert migrate("4", unique("n"), beside=VISIT) == 1
assert migrate("5", index("used", "n"), migrations.RunSQL("UPDATE shop_visit INDEXED BY used SET n = id WHERE n > 0")) == 0

assert_fails(unique("guest"))
assert_fails(index("vain", "n"), migrations.RunSQL("UPDATE shop_visit SET guest_id = 2"))
assert_fails(index("vain", "n"), unseen("execute", ORPHAN))
assert_fails(index("vain", "n"), unseen("execute", "DROP TABLE shop_guest"))
# Django defers this one's index, and so records the migration only afterwards.
assert_fails(unseen("execute", ORPHAN), migrations.AddField("Visit", "payer", guest(null=True)))

assert other.execute("SELECT group_concat(name) FROM django_migrations").fetchall() == [("1,2,3,4,5",)]
assert other.execute("SELECT count(*) FROM shop_visit").fetchall() == [(5,)]
assert other.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
assert other.execute("PRAGMA foreign_key_check").fetchall() == []

# A script commits as it goes, so the check can only tell of the harm, as with a local file.
assert_fails(index("late", "n"), unseen("executescript", ORPHAN))
