"""The choice of ids, in a database's OPTIONS: `{"ids": "loose", "exact_ids": ["billing.Invoice"]}`. `migrate` applies it."""

import warnings
from collections.abc import Iterator
from typing import Any

from django.apps import apps
from django.core import checks
from django.db import connections
from django.db.models.signals import post_migrate
from django.dispatch import receiver

from pagefold import _local

from . import _testing

#: They are ours, and not for `sqlite3.connect`.
OPTIONS = ("ids", "exact_ids")

_CHOICES = ("exact", "ordered", "declared", "loose")
_HINT = (
    'Would this application be right on PostgreSQL? Then add "ids": "loose" to its OPTIONS, and list any models that are '
    'numbered for people in "exact_ids". If not, add "ids": "exact". Then run migrate.'
)


def _is_ours(connection: Any) -> bool:
    return bool(getattr(connection, "is_pagefold", False))


def _exact_tables(options: dict[str, Any]) -> list[str]:
    """Raises `ValueError` or `LookupError` if the options make no sense."""
    labels = options.get("exact_ids", [])
    if options.get("ids") not in _CHOICES:
        raise ValueError(f'"ids" must be one of {", ".join(_CHOICES)}')
    if isinstance(labels, str) or labels and options["ids"] != "loose":
        raise ValueError('"exact_ids" is a list of models, such as ["billing.Invoice"], and goes only with "ids": "loose"')
    models = [apps.get_model(label) for label in labels]
    # A child's id is its parent's.
    return sorted({it._meta.db_table for model in models for it in (model, *model._meta.get_parent_list())})


def _findings(alias: str, options: dict[str, Any]) -> Iterator[checks.CheckMessage]:
    if options.keys().isdisjoint(OPTIONS):
        yield checks.Warning(
            f"Database '{alias}' has not chosen its ids. With exact ones, which are the default, most inserts take turns.",
            hint=_HINT,
            id="pagefold.W001",
        )
        return
    try:
        _exact_tables(options)
    except (ValueError, LookupError) as error:
        yield checks.Error(f"In the OPTIONS of database '{alias}': {error}", id="pagefold.E001")


@checks.register(checks.Tags.compatibility)
def _check(**_: object) -> list[checks.CheckMessage]:
    ours = filter(_is_ours, connections.all())
    return [finding for it in ours for finding in _findings(it.alias, it.settings_dict["OPTIONS"])]


@receiver(post_migrate)
def _apply(using: str, **_: object) -> None:
    connection = connections[using]
    options = connection.settings_dict["OPTIONS"]
    if not _is_ours(connection) or options.keys().isdisjoint(OPTIONS) or _local.FOLDER:
        return
    # Tests may run on a file.
    if "vfs=pagefold" not in _testing.uri(connection):
        return
    tables = _exact_tables(options)
    # One that has yet to be renamed would lose its exact ids.
    if tables and (missing := set(tables) - set(connection.introspection.table_names())):
        warnings.warn(f"the ids of database '{using}' stay as they are, since it has no table {min(missing)}", stacklevel=1)
        return
    wanted = f"{options['ids']} --exact {','.join(tables)}" if tables else options["ids"]
    with connection.cursor() as cursor:
        # Only a change needs an admin's token.
        if cursor.execute("PRAGMA pagefold_ids").fetchone()[0].lower() != wanted.lower():
            cursor.execute("PRAGMA pagefold_ids = '{}'".format(wanted.replace("'", "''")))
