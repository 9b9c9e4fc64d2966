"""For scripts about a project whose files and commands are in the scratch folder. Importing this goes there."""

import os
import textwrap
from pathlib import Path

from .packages import PACKAGES, must, package
from .processes import call
from .script import TMP

os.chdir(TMP)

_SETTINGS = """
    SECRET_KEY = "x"
    INSTALLED_APPS = ["billing"]
    DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
"""
_MODELS = """
    from django.db import models
    class Invoice(models.Model):
        total = models.IntegerField(default=0)
"""


def program(name, code):
    """Writes a file, and returns its path."""
    path = Path(TMP, name)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(textwrap.dedent(code).lstrip())
    return str(path)


def said(done):
    """All that a program has printed, on one line."""
    return " ".join((done.stdout + done.stderr).split())


def python_with_package():
    """A Python that can import pagefold, Django and SQLAlchemy."""
    package()
    os.environ.update(PYTHONPATH=TMP + "/py", PYTHONDONTWRITEBYTECODE="1")
    return PACKAGES + "/python/bin/python"


def django_site(database):
    """Writes and migrates a site with the model `billing.Invoice` and this database. Returns the words that run manage.py."""
    for name in "billing/__init__.py", "billing/migrations/__init__.py":
        program(name, "")
    program("billing/models.py", _MODELS)
    program("settings.py", _SETTINGS + f"    DATABASES = dict(default={database!r})\n")
    os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
    manage = [python_with_package(), "-m", "django"]
    must(call([*manage, "makemigrations", "billing"]))
    must(call([*manage, "migrate"]))
    return manage
