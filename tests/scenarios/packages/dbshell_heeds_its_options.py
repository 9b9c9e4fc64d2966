"""`manage.py dbshell` runs its start-up file on the database, and `-readonly` refuses writes, as with Django's own backend."""

from pathlib import Path

from rig.connections import connect
from rig.packages import must, with_python_package
from rig.programs import serve
from rig.script import TMP, verdict

PROGRAM = """
    import sys, django
    from django.conf import settings
    from django.core.management import execute_from_command_line
    settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django.sqlite3", "NAME": "shop", "OPTIONS": {"ids": "exact"}}})
    execute_from_command_line(["manage.py", "dbshell", "--", *sys.argv[1:]])
"""

serve()
db = connect("shop")
db.executescript("CREATE TABLE invoices(id INTEGER PRIMARY KEY); CREATE TABLE lines(of REFERENCES invoices)")
odd = Path(TMP, "Ann's \"rates\" \\ 1.sql")
odd.write_text("INSERT INTO invoices VALUES (1);\nINSERT INTO lines VALUES (1);\n")
must(with_python_package(PROGRAM, "-init", odd, ".quit"))
Path(TMP, ".sqliterc").write_text("PRAGMA foreign_keys = ON;\n")
statuses = [
    with_python_package(PROGRAM, "DELETE FROM invoices", HOME=TMP).returncode,
    with_python_package(PROGRAM, "-readonly", "DELETE FROM lines").returncode,
]
rows = db.execute("SELECT * FROM invoices, lines").fetchall()
verdict(rows != [(1, 1)] or not all(statuses), f"the two deletions ended with {statuses}, and left {rows}")
