"""Keeping SQLAlchemy's objects right when a function is run again on them.

After a lost flush an object has the id that the winner gets, and may look saved, so that the next attempt would not send it.
What can be put back is. Otherwise the function takes the lock, and is not repeated.
"""

import functools
import math
import sqlite3
import time
import weakref
from collections.abc import Hashable

from sqlalchemy import event, inspect
from sqlalchemy.orm import InstanceState, Mapper, Session, make_transient
from sqlalchemy.orm.attributes import set_committed_value
from sqlalchemy.orm.collections import collection_adapter

from . import _attempt, _connection

# The kinds of relationship that keep no collection.
_UNLOADED = ("dynamic", "write_only")

# When each object was made or loaded, by its state.
_made = weakref.WeakKeyDictionary()


@event.listens_for(Mapper, "init", raw=True)
def _note_made(state, *_):
    _made[state] = time.monotonic()


@event.listens_for(Session, "loaded_as_persistent", raw=True)
def _note_loaded(session, state):
    if _attempt.repeatable_functions():
        _note_made(state)


@event.listens_for(Session, "before_attach", raw=True)
def _before_attach(session, state):
    if state.key is None and not state.modified:
        # `merge` makes one without `__init__`.
        _made.setdefault(state, time.monotonic())
    elif state.key is not None:
        attempts = _attempt.repeatable_functions()
        # A rollback would forget its changes, and the next attempt makes only its own again.
        _lock_if_older(state, [it for it in attempts if not _has_only_own_changes(state, it)])
        for attempt in attempts:
            if unchanged := _unchanged(state, attempt):
                attempt.remembered.setdefault(_make_detached, weakref.WeakKeyDictionary()).setdefault(state, unchanged)
        _attempt.remember(_make_detached, state, lambda: (state.key, *_loaded(state)))


def _watch_changes(plain):
    """It comes before each change to an object, also by a backref, and has no event."""

    @functools.wraps(plain)
    def _modified_event(state, *arguments, **options):
        if state.detached:
            _attempt.remember(_forget_unadded_children, state, lambda: None if state.modified else (state.key, *_loaded(state)))
        return plain(state, *arguments, **options)

    return _modified_event


InstanceState._modified_event = _watch_changes(InstanceState._modified_event)


def _unchanged(state, attempt):
    """A detached object as it was before its first change, if it came to the attempt with none."""
    return attempt.remembered.get(_forget_unadded_children, {}).get(state)


def _forget_unadded_children(attempt, remembered):
    """`Order(customer=customer)` has joined the customer's collection, even if neither has reached a session."""
    is_unadded = lambda it: inspect(it).transient and not _is_older(inspect(it), attempt)
    for state in list(remembered):
        if not state.detached or state in attempt.remembered.get(_make_detached, ()):
            continue
        for relation in state.mapper.relationships:
            if pending := _pending(state, relation):
                for child in list(filter(is_unadded, pending.added_items)):
                    pending.added_items.remove(child)
            elif relation.uselist and relation.lazy not in _UNLOADED and relation.key in state.dict:
                members = collection_adapter(state.dict[relation.key])
                for child in list(filter(is_unadded, members)):
                    members.remove_without_event(child)


def _pending(state, relation):
    """The changes to a collection that is not loaded."""
    return (state.committed_state if relation.lazy in _UNLOADED else state._pending_mutations).get(relation.key)


def _loaded(state):
    """Its columns and its relatives. A value that could be changed in place is left out, and will be read again."""
    has = lambda key: key in state.dict and key not in state.committed_state
    columns = {key: state.dict[key] for key in state.mapper.column_attrs.keys() if has(key) and isinstance(state.dict[key], Hashable)}
    relatives = {}
    for relation in state.mapper.relationships:
        if relation.key in state.dict and relation.lazy not in _UNLOADED:
            value = state.dict[relation.key]
            if relation.uselist or has(relation.key):
                relatives[relation.key] = list(collection_adapter(value)) if relation.uselist else value
    return columns, relatives


def _has_only_own_changes(state, attempt):
    """Whether the attempt has made all of its changes, and none of them concerns an older object.

    That objects of this attempt have joined its collections, as by `Order(customer=customer)`, shows even if it came with a change.
    """
    for key in list(state.committed_state):
        relation = state.mapper.relationships.get(key)
        if not (_unchanged(state, attempt) or (relation is not None and relation.uselist)):
            return False
        if relation is None:
            continue
        if pending := _pending(state, relation):
            added, deleted = pending.added_items, pending.deleted_items
        else:
            added, _, deleted = state.attrs[key].history
        if any(it is not None for it in deleted or ()) or any(it is None or _is_older(inspect(it), attempt) for it in added or ()):
            return False
    return True


@event.listens_for(Session, "before_flush")
def _before_flush(session, *_):
    if not (attempts := _attempt.repeatable_functions()):
        return
    for state in map(inspect, (*session.dirty, *session.deleted)):
        _attempt.remember(_make_detached, state, (state.key, {}, {}))
    for state in map(inspect, session.new):
        _remember_new(state, attempts)


def _remember_new(state, attempts):
    values = {key: state.dict[key] for key in state.mapper.attrs.keys() if key in state.dict}
    _attempt.remember(_make_new, state, (values, dict(state.committed_state)))
    if any(it.lazy in _UNLOADED and it.key in values for it in state.mapper.relationships):
        _lock_if_older(state, attempts)


def _watch_bulk(plain):
    """It gives objects their ids with no flush, and no event."""

    @functools.wraps(plain)
    def bulk_save_objects(session, objects, return_defaults=False, *arguments, **options):
        if return_defaults and (attempts := _attempt.repeatable_functions()):
            objects = list(objects)
            for state in map(inspect, objects):
                if state.key is None and _is_pagefold(session.connection(bind_arguments={"mapper": state.mapper})):
                    _remember_new(state, attempts)
        return plain(session, objects, return_defaults, *arguments, **options)

    return bulk_save_objects


Session.bulk_save_objects = _watch_bulk(Session.bulk_save_objects)


@event.listens_for(Mapper, "before_insert", raw=True)
def _before_insert(mapper, connection, state):
    """What goes to another kind of database may be committed unseen, and would be added twice."""
    if (attempts := _attempt.repeatable_functions()) and not _is_pagefold(connection):
        for attempt in attempts:
            attempt.remembered.get(_make_new, {}).pop(state, None)


def _is_older(state, attempt):
    return _made.get(state, -math.inf) < attempt.began


def _lock_if_older(state, attempts):
    if attempts := [it for it in attempts if _is_older(state, it)]:
        _attempt.lock_instead(attempts)


def _is_pagefold(connection):
    if "is_pagefold" not in connection.info:
        db = connection.connection.dbapi_connection
        connection.info["is_pagefold"] = isinstance(db, sqlite3.Connection) and _connection.is_pagefold(db)
    return connection.info["is_pagefold"]


def _make_new(attempt, remembered):
    for state, (values, history) in list(remembered.items()):
        _undelete(state)
        # One that is still in a session has not been rolled back.
        if (instance := state.obj()) is not None and state.session is None:
            make_transient(instance)
            for key in state.mapper.attrs.keys():
                state.dict.pop(key, None)
            # Assignments would run the program's validators again.
            state.dict.update(values)
            state.committed_state.clear()
            state.committed_state.update(history)
            state.modified = True
            if _is_older(state, attempt):
                _forget_newer_relatives(state, attempt)


def _forget_newer_relatives(state, attempt):
    """The next attempt makes or loads its own, and these would be saved beside them."""
    is_newer = lambda it: it is not None and not _is_older(inspect(it), attempt)
    for relation in state.mapper.relationships:
        if (value := state.dict.get(relation.key)) is None:
            continue
        if relation.uselist:
            members = collection_adapter(value)
            for member in list(filter(is_newer, members)):
                members.remove_without_event(member)
        elif is_newer(value):
            del state.dict[relation.key]
            state.committed_state.pop(relation.key, None)


def _make_detached(attempt, remembered):
    """A rollback leaves it with no values, and closing a session leaves it with the lost ones. It gets those that it came with."""
    for state, (key, columns, relatives) in list(remembered.items()):
        _undelete(state)
        if (instance := state.obj()) is None or not state.detached or state in attempt.remembered.get(_make_new, ()):
            continue
        state.key = key
        state._expire(state.dict, set())
        if not _is_older(state, attempt):
            continue
        for name, value in {**columns, **relatives}.items():
            if name in relatives and isinstance(value, list):
                value = [it for it in value if _is_older(inspect(it), attempt)]
            set_committed_value(instance, name, value)


def _undelete(state):
    """A session that is closed with no rollback keeps the objects that it has deleted."""
    if state._deleted and state.session_id and not (state.session and state.session.in_transaction()):
        del state._deleted
        state.session_id = None
