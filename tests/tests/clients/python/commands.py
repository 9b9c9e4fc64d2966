"""Django's management commands, where no middleware is made."""

import os
import sqlite3
import subprocess
import unittest
from unittest.mock import patch

from shop import PATIENT, Case, Sale, column, execute, rival

# isort: split
from django.conf import settings
from django.db import connection, transaction


class Shell(Case):
    def run_shell(self, *parameters, script=None, **changes):
        words, more = connection.client.settings_to_cmd_args_env(connection.settings_dict | changes, parameters)
        return subprocess.run(words, env=os.environ | more, input=script, capture_output=True, text=True)

    def test_it_prints_only_what_is_asked_and_goes_on_past_an_error_unless_told(self):
        script = "SELECT * FROM missing;\nSELECT n FROM stock;"
        self.assertEqual(self.run_shell("-header", script=script).stdout, "n\n100\n")
        self.assertEqual(self.run_shell("-bail", script=script).stdout, "")

    def test_it_does_nothing_if_the_database_cannot_be_opened(self):
        self.assertEqual(self.run_shell(".backup nightly.db").returncode, 0)
        self.assertNotEqual(self.run_shell(".backup nightly.db", HOST="no url").returncode, 0)
        self.assertNotEqual(self.run_shell(script="CREATE TABLE t(n);", HOST="no url").returncode, 0)
        self.assertEqual(sqlite3.connect("nightly.db").execute("SELECT n FROM stock").fetchall(), [(100,)])


class Command(Case):
    def test_a_loop_may_save_inside_an_iterator(self):
        Sale.objects.bulk_create(Sale() for _ in range(6))
        for sale in Sale.objects.iterator(chunk_size=2):
            self.assertTrue(rival("INSERT INTO log VALUES (zeroblob(9000))", PATIENT))
            sale.buyer = "ann"
            sale.save()
        self.assertEqual(column("SELECT buyer FROM sales"), ["ann"] * 6)

    def test_so_may_one_with_many_rows_or_with_values_that_no_file_can_keep(self):
        Sale.objects.bulk_create(Sale(id=it) for it in range(1, 2501))
        sqlite3.register_converter("unpicklable", lambda value: (int(value), lambda: 0))
        for name, id_of in ("id", lambda value: value), ("id [unpicklable]", lambda value: value[0]):
            seen = []
            for (value,) in iter(execute(f'SELECT id AS "{name}" FROM sales').fetchone, None):
                seen.append(id_of(value))
                if len(seen) < 4:
                    self.assertTrue(rival("UPDATE stock SET n = n + 1", PATIENT))
                    execute("UPDATE stock SET n = n + 1")
            self.assertEqual(seen, list(range(1, 2501)))
        self.assertEqual(column("SELECT n FROM stock"), [112])

    def test_with_the_middleware_listed_a_block_takes_the_lock_and_a_migration_does_not(self):
        with patch.object(settings, "MIDDLEWARE", ["pagefold.django.middleware.RetryMiddleware"]):
            connection.close()
            with transaction.atomic():
                self.sell(execute)
            self.assert_sold_once(calls=1)
            with connection.schema_editor():
                execute("SELECT * FROM log").fetchall()
                self.assertTrue(rival(wait_ms=PATIENT))


if __name__ == "__main__":
    unittest.main()
