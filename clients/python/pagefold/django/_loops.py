"""An object from `iterator()` is not saved over what another connection has committed since the loop's query.

On a local file that open query keeps other writers out. Ours is ended at the loop's first write, and its rows are put aside.
See journal/stale-reads-are-errors.md.
"""

import copy
import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

from django.db import OperationalError, connections
from django.db.models import F, Func, Model, TextField
from django.db.models.query import ModelIterable

from pagefold import _locking


@dataclass
class _Loop:
    alias: str
    db: Any
    data_version: str | None
    is_over: bool = False

    def has_had_rivals(self) -> bool:
        return _data_version(self.db) != self.data_version


def _data_version(db: Any) -> str | None:
    return _locking.ask(db, "PRAGMA data_version")


# By an object's `_state`, which no copy of it shares: its loop, and its values as they came.
_loaded: WeakKeyDictionary[object, tuple[_Loop, dict[str, Any]]] = WeakKeyDictionary()


@functools.cache
def guard() -> None:
    """Django has no hook for any of these."""
    ModelIterable.__iter__ = _noting(ModelIterable.__iter__)  # type: ignore[method-assign]
    Model._do_update = _checking(Model._do_update)  # type: ignore[method-assign]
    Model.refresh_from_db = _forgetting(Model.refresh_from_db)  # type: ignore[method-assign]


def _noting(plain: Callable[[Any], Iterator[Model]]) -> Callable[[Any], Iterator[Any]]:
    def noted(iterable: Any) -> Iterator[Model]:
        connection: Any = connections[iterable.queryset.db]
        # A transaction's commit is validated against its queries.
        if not getattr(connection, "is_pagefold", False) or connection.in_atomic_block:
            yield from plain(iterable)
            return
        loop = None
        try:
            for instance in plain(iterable):
                loop = loop or _Loop(connection.alias, connection.connection, _data_version(connection.connection))
                _note(instance, loop)
                yield instance
        finally:
            if loop:
                loop.is_over = True

    @functools.wraps(plain)
    def iterate(iterable: Any) -> Iterator[Model]:
        return noted(iterable) if iterable.chunked_fetch else plain(iterable)

    return iterate


def _note(instance: Model, loop: _Loop) -> None:
    values = vars(instance).copy()
    for name, value in values.items():
        if type(value) in (dict, list):
            values[name] = copy.deepcopy(value)
    # It would keep its own entry alive.
    _loaded[values.pop("_state")] = loop, values
    for related in instance._state.fields_cache.values():
        if related is not None and related._state not in _loaded:
            _note(related, loop)


def _forgetting(plain: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(plain)
    def refresh(instance: Model, using: str | None = None, fields: Any = None, *more: Any, **options: Any) -> None:
        names = None if fields is None else list(fields)
        plain(instance, using, names, *more, **options)
        if entry := _loaded.get(instance._state):
            for field in instance._meta.concrete_fields:
                if names is None or field.name in names or field.attname in names:
                    entry[1].pop(field.attname, None)

    return refresh


def _checking(plain: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(plain)
    def update(instance: Model, rows: Any, using: str, key: Any, values: Any, *more: Any, **options: Any) -> Any:
        loop, loaded = _loaded.get(instance._state, (None, {}))
        # An expression such as `F("n") + 1` goes by the newest row.
        names = [it.attname for it, _, value in values if it.attname in loaded and not hasattr(value, "resolve_expression")]
        if not (loop and names) or loop.is_over or loop.alias != using or loaded.get(rows.model._meta.pk.attname, key) != key:
            return plain(instance, rows, using, key, values, *more, **options)
        # What the row holds now, also as text that needs no conversion, so that the update can ask for just that.
        texts = {f"pagefold_{name}": Func(F(name), function="quote", output_field=TextField()) for name in names}
        tried = outcome = None
        while True:
            present = next(iter(rows.filter(pk=key).select_related(None).defer(None).annotate(**texts)), None)
            is_same = present is not None and all(vars(present).get(name) == loaded[name] for name in names)
            if not is_same and loop.has_had_rivals():
                reason = f"another writer has changed this {type(instance).__name__} since iterator() read it; load it again"
                raise OperationalError(f"database is locked: {reason}") from _locking.busy(reason)
            held = present and {it: getattr(present, it) for it in texts}
            # A view or a trigger may report no row, whoever else writes.
            if held == tried and held:
                return outcome
            tried, unchanged = held, rows.alias(**texts).filter(**held) if held else rows
            if (outcome := plain(instance, unchanged, using, key, values, *more, **options)) or not held:
                break
        for name in names:
            del loaded[name]
        return outcome

    return update
