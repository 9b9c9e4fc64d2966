"""An object from `iterator()` is not saved over what another connection has committed since the loop's query.

On a local file that open query keeps other writers out. Ours is ended at the loop's first write, and its rows are put aside.
See journal/stale-reads-are-errors.md.
"""

import copy
import functools
import json
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import nullcontext, suppress
from contextvars import ContextVar
from datetime import date, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID
from weakref import WeakKeyDictionary, WeakSet, WeakValueDictionary

from django.db import OperationalError, connections, transaction
from django.db.models import F, Func, Model, QuerySet, TextField
from django.db.models.fields.files import FieldFile
from django.db.models.lookups import Exact
from django.db.models.query import ModelIterable

from pagefold import _locking

_UNCHANGING = (str, int, float, bytes, type(None), Decimal, date, time, timedelta, UUID)
# A loop knows what it has written to so many of the latest rows.
_ROWS_REMEMBERED = 10_000
# Begins the names of our own queries' annotations.
_OURS = "pagefold_"
# Marks the `_state` of a loop's object, and so of its copies.
_IS_OLD = "pagefold_is_old"
_BULK_OPTIONS = "batch_size", "ignore_conflicts", "update_conflicts", "update_fields", "unique_fields"


class _Value:
    """What a column held when others had made so many commits."""

    __slots__ = ("_stored", "_value", "rivals")

    def __init__(self, field: Any, value: Any, connection: Any, rivals: object) -> None:
        # A file refers to its object, which would keep its own entry alive.
        value = value.name if isinstance(value, FieldFile) else value
        self._value, self.rivals = copy.deepcopy(value) if type(value) in (dict, list) else value, rivals
        # The program may change such a value in place, and it may have no `__eq__`.
        is_kept = isinstance(value, _UNCHANGING) or type(value) in (dict, list)
        self._stored = None if is_kept else _stored(field, value, connection)

    def matches(self, field: Any, value: Any, connection: Any) -> bool:
        with suppress(Exception):
            if value == self._value:
                return True
        return (self._stored or _stored(field, self._value, connection)) == _stored(field, value, connection)


def _stored(field: Any, value: Any, connection: Any) -> object:
    with suppress(Exception):
        return (field.get_db_prep_save(value, connection),)
    return object()


class _Row(dict[str, _Value]):
    """An object's values as they came."""

    #: Those of all the loop's objects for that row.
    shared: "_Row"


class _Loop:
    def __init__(self, connection: Any) -> None:
        self.connection, self._db = connection, connection.connection
        self.first_rivals = self.rivals()
        #: Those that still hand its objects out. A prefetch does after the query has ended.
        self.readers = 1
        #: By `_name`, what its objects came with, while the program has one. An `update()` may be computed from any of them,
        #: even if another query has loaded the row since.
        self.rows: WeakValueDictionary[tuple[object, object], _Row] = WeakValueDictionary()
        #: By row and column, what its own writes may have left. That is one value once they have committed. None is the query's.
        self._written: OrderedDict[tuple[object, object], dict[str, list[_Value | None]]] = OrderedDict()

    def rivals(self) -> object:
        """Changes with each commit of another connection's. On a cluster `data_version` changes with its own too."""
        version, stats = (_locking.ask(self._db, f"PRAGMA pagefold_{it}") for it in ("version", "stats"))
        if version and stats:
            return int(version) - json.loads(stats)["commits"]
        return _locking.ask(self._db, "PRAGMA data_version") or object()

    def has_rival_changed(self, loaded: _Row, key: object, fields: Iterable[Any], present: Model | None, rivals: object) -> bool:
        for field in fields:
            written = self._written.get((field.model, key), {}).get(field.attname, [None])
            known = [it or loaded[field.attname] for it in written]
            is_same = present and any(it.matches(field, vars(present).get(field.attname), self.connection) for it in known)
            if not is_same and all(it.rivals != rivals for it in known):
                return True
        return False

    def note_write(self, field: Any, key: object, new: _Value) -> None:
        columns = self._written[field.model, key] = self._written.pop((field.model, key), {})
        committed, *unsure = columns.get(field.attname, [None])
        columns[field.attname] = [committed, *unsure[-8:], new]
        if self.connection.autocommit or self.connection.in_atomic_block and self.connection.commit_on_exit:
            self.connection.on_commit(lambda: columns.update({field.attname: [new]}))
        if len(self._written) > _ROWS_REMEMBERED:
            self._written.popitem(last=False)


# By an object's `_state`, which no copy of it shares: its loop, and its values as they came.
_loaded: WeakKeyDictionary[object, tuple[_Loop, _Row]] = WeakKeyDictionary()
_by_connection: WeakKeyDictionary[object, WeakSet[_Loop]] = WeakKeyDictionary()
_is_upsert = ContextVar("is_upsert", default=False)


@functools.cache
def guard() -> None:
    """Django has no hook for any of these."""
    hooks: list[tuple[type, str, Callable[[Any], object]]] = [
        (ModelIterable, "__iter__", _noting),
        (QuerySet, "_iterator", _prolonging),
        (QuerySet, "aiterator", _prolonging_async),
        (QuerySet, "update", _following),
        (QuerySet, "bulk_update", _checking_many),
        (QuerySet, "bulk_create", _checking_upserts),
        (QuerySet, "update_or_create", _upserting),
        (Model, "_do_update", _checking),
        (Model, "refresh_from_db", _forgetting),
    ]
    for owner, name, wrap in hooks:
        setattr(owner, name, wrap(getattr(owner, name)))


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
                if not loop:
                    _by_connection.setdefault(connection, WeakSet()).add(loop := _Loop(connection))
                _note(instance, loop)
                yield instance
        finally:
            _leave(loop)

    @functools.wraps(plain)
    def iterate(iterable: Any) -> Iterator[Model]:
        return noted(iterable) if iterable.chunked_fetch else plain(iterable)

    return iterate


def _join(row: object) -> _Loop | None:
    if not (isinstance(row, Model) and (entry := _loaded.get(row._state))):
        return None
    entry[0].readers += 1
    return entry[0]


def _leave(loop: _Loop | None) -> None:
    if loop:
        loop.readers -= 1


def _prolonging(plain: Callable[..., Iterator[Any]]) -> Callable[..., Iterator[Any]]:
    @functools.wraps(plain)
    def iterate(*arguments: Any, **options: Any) -> Iterator[Any]:
        loop = None
        try:
            for row in plain(*arguments, **options):
                loop = loop or _join(row)
                yield row
        finally:
            _leave(loop)

    return iterate


def _prolonging_async(plain: Callable[..., AsyncIterator[Any]]) -> Callable[..., AsyncIterator[Any]]:
    @functools.wraps(plain)
    async def iterate(*arguments: Any, **options: Any) -> AsyncIterator[Any]:
        loop = None
        try:
            async for row in plain(*arguments, **options):
                loop = loop or _join(row)
                yield row
        finally:
            _leave(loop)

    return iterate


def _name(meta: Any, key: object) -> tuple[object, object]:
    """A row has one name, through whichever proxy, parent or child it is reached."""
    while meta.pk.remote_field and meta.pk.remote_field.parent_link:
        meta = meta.pk.related_model._meta
    return meta.concrete_model, key


def _note(instance: Model, loop: _Loop) -> None:
    given = [(it, vars(instance)[it.attname]) for it in instance._meta.concrete_fields if it.attname in vars(instance)]
    row = _Row({it.attname: _Value(it, value, loop.connection, loop.first_rivals) for it, value in given})
    _loaded[instance._state] = loop, row
    setattr(instance._state, _IS_OLD, True)
    row.shared = loop.rows.setdefault(_name(instance._meta, instance.pk), _Row())
    row.shared.update(row)
    for related in instance._state.fields_cache.values():
        if related is not None and related._state not in _loaded:
            _note(related, loop)


def _forgetting(plain: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(plain)
    def refresh(instance: Model, using: str | None = None, fields: Any = None, *more: Any, **options: Any) -> None:
        names = None if fields is None else list(fields)
        plain(instance, using, names, *more, **options)
        if names is None:
            vars(instance._state).pop(_IS_OLD, None)
        if entry := _loaded.get(instance._state):
            for field in instance._meta.concrete_fields:
                if names is None or field.name in names or field.attname in names:
                    entry[1].pop(field.attname, None)
                    entry[1].shared.pop(field.attname, None)

    return refresh


def _is_expression(value: object) -> bool:
    """One such as `F("n") + 1` goes by the newest row."""
    return hasattr(value, "resolve_expression")


def _only_key(rows: Any) -> object:
    """The key that a query asks for, as by `filter(pk=1)`."""
    where = rows.query.where
    for it in where.children if where.connector == "AND" and not where.negated else ():
        is_key = isinstance(it, Exact) and getattr(it.lhs, "target", None) is rows.model._meta.pk
        if is_key and it.lhs.alias == rows.model._meta.db_table and isinstance(it.rhs, _UNCHANGING):
            return it.rhs
    return None


def _loops_on(alias: str) -> list[_Loop]:
    return [it for it in _by_connection.get(connections[alias], ()) if it.readers] if _by_connection else []


def _guards(instance: Model, meta: Any, key: object, alias: str) -> Iterator[tuple[_Loop, _Row, bool]]:
    """Each loop that has this row, with what it gave, and whether the object is fresh: the program has loaded it since."""
    own, loaded = _loaded.get(instance._state, (None, _Row()))
    first_key = loaded.get((pk := meta.pk).attname)
    is_open = own and own.readers and own.connection.alias == alias
    if own and is_open and (not first_key or first_key.matches(pk, key, own.connection)):
        yield own, loaded, False
    else:
        own = None
    is_copy = not own and hasattr(instance._state, _IS_OLD)
    for loop in _loops_on(alias):
        if loop is not own and (shared := loop.rows.get(_name(meta, key))):
            yield loop, shared, not (is_copy or instance._state.adding or _is_upsert.get())


def _texts(fields: Iterable[Any]) -> dict[str, Func]:
    """What a row holds, as text that needs no conversion, so that an update can ask for just that."""
    return {_OURS + it.attname: Func(F(it.attname), function="quote", output_field=TextField()) for it in fields}


def _changed(model: type[Model]) -> OperationalError:
    reason = f"another writer has changed this {model.__name__} since iterator() read it; load it again with refresh_from_db()"
    error = OperationalError(f"database is locked: {reason}")
    error.__cause__ = _locking.busy(reason)
    return error


def _write_unless_changed(
    loop: _Loop,
    loaded: _Row,
    rows: Any,
    key: object,
    checked: dict[Any, Any],
    write: Callable[[Any], Any],
    table: Any,
    *,
    is_fresh: bool = False,
) -> Any:
    """Calls `write` with `rows`, narrowed to what was compared. One that `rows` leaves out of its `table` is no conflict.

    A fresh object is always written. The loop takes that for its own change only if it hides no other writer's.
    """
    texts = _texts(checked)
    tried = outcome = None
    while True:
        present = next(iter(table.filter(pk=key).select_related(None).defer(None).annotate(**texts)), None)
        rivals = loop.rivals()
        if loop.has_rival_changed(loaded, key, checked, present, rivals):
            if is_fresh:
                return write(rows)
            if rows is not table and not rows.exists():
                return 0
            raise _changed(rows.model)
        held = present and {it: getattr(present, it) for it in texts}
        # A view or a trigger may report no row, whoever else writes.
        if held == tried and held:
            return outcome
        tried = held
        if (outcome := write(rows.alias(**texts).filter(**held) if held else rows)) or not held:
            break
    for field, value in checked.items():
        loop.note_write(field, key, _Value(field, value, loop.connection, rivals))
    return outcome


def _following(plain: Callable[..., int]) -> Callable[..., int]:
    @functools.wraps(plain)
    def update(rows: Any, /, **values: Any) -> int:
        rows._for_write = True
        loops = _loops_on(rows.db)
        if not loops or (key := _only_key(rows)) is None or rows.query.is_sliced or rows.query.combinator:
            return plain(rows, **values)
        meta = rows.model._meta
        given = {
            meta.get_field(name): it.pk if isinstance(it, Model) else it
            for name, it in values.items()
            if not _is_expression(it)
        }
        table, rows._result_cache = rows.model._base_manager.using(rows.db), None
        write: Callable[[Any], int] = functools.partial(plain, **values)
        checked: dict[_Loop, dict[Any, Any]] = {}
        for loop in loops:
            loaded = loop.rows.get(_name(meta, key), _Row())
            if old := {it: value for it, value in given.items() if getattr(it, "attname", None) in loaded}:
                checked[loop] = old
                write = functools.partial(_write_unless_changed, loop, loaded, key=key, checked=old, write=write, table=table)
        # Django finds a child's row in one statement, and writes its parent's in another.
        with transaction.atomic(using=rows.db) if checked and meta.concrete_model._meta.parents else nullcontext():
            count = write(rows)
        for loop in loops if count else ():
            for field, value in given.items():
                if field not in checked.get(loop, ()):
                    loop.note_write(field, key, _Value(field, value, loop.connection, loop.first_rivals))
        return count

    return update


def _write_many(rows: Any, objs: Any, fields: Any, write: Callable[[Any, Any], Any]) -> Any:
    rows._for_write = True
    if not (loops := _loops_on(rows.db)) or not fields:
        return write(objs, fields)
    objects, names, meta = tuple(objs), list(fields), rows.model._meta
    written = [it for it in map(meta.get_field, names) if it.concrete]
    guarded = [(it, *entry) for it in objects for entry in _guards(it, meta, it.pk, rows.db) if entry[0] in loops]
    if not guarded:
        return write(objects, names)
    # Its commit is validated against the rows that are compared.
    with transaction.atomic(using=rows.db):
        table = rows.model._base_manager.using(rows.db)
        present = table.in_bulk([it.pk for it, *_ in guarded])
        rivals = {it: it.rivals() for it in loops}
        writes = []
        for instance, loop, loaded, is_fresh in guarded:
            values = ((it, getattr(instance, it.attname)) for it in written if it.attname in loaded)
            checked = {it: value for it, value in values if not _is_expression(value)}
            # A row that has gone is not written.
            row = present.get(instance.pk)
            if row and loop.has_rival_changed(loaded, instance.pk, checked, row, rivals[loop]):
                if is_fresh:
                    continue
                raise _changed(rows.model)
            writes += [(loop, field, instance.pk, value) for field, value in checked.items()]
        outcome = write(objects, names)
        for loop, field, key, value in writes:
            loop.note_write(field, key, _Value(field, value, loop.connection, rivals[loop]))
    return outcome


def _checking_many(plain: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(plain)
    def bulk_update(rows: Any, objs: Any, fields: Any, *more: Any, **options: Any) -> Any:
        return _write_many(rows, objs, fields, lambda objects, names: plain(rows, objects, names, *more, **options))

    return bulk_update


def _checking_upserts(plain: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(plain)
    def bulk_create(rows: Any, objs: Any, *more: Any, **options: Any) -> Any:
        given = options | dict(zip(_BULK_OPTIONS, more, strict=False))
        if not given.get("update_conflicts"):
            return plain(rows, objs, *more, **options)
        fields = given.pop("update_fields", None)
        return _write_many(rows, objs, fields, lambda objects, names: plain(rows, objects, update_fields=names, **given))

    return bulk_create


def _upserting(plain: Callable[..., Any]) -> Callable[..., Any]:
    """Its object is new to the program, which has computed the values beforehand."""

    @functools.wraps(plain)
    def update_or_create(*arguments: Any, **options: Any) -> Any:
        before = _is_upsert.set(True)
        try:
            return plain(*arguments, **options)
        finally:
            _is_upsert.reset(before)

    return update_or_create


def _checking(plain: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(plain)
    def update(instance: Model, rows: Any, using: str, key: Any, values: Any, *more: Any, **options: Any) -> Any:
        def unchecked(chosen: Any) -> Any:
            return plain(instance, chosen, using, key, values, *more, **options)

        write: Callable[[Any], Any] = unchecked
        for loop, loaded, is_fresh in _guards(instance, rows.model._meta, key, using):
            if old := {it: value for it, _, value in values if it.attname in loaded and not _is_expression(value)}:
                write = functools.partial(
                    _write_unless_changed, loop, loaded, key=key, checked=old, write=write, table=rows, is_fresh=is_fresh
                )
        return write(rows)

    return update
