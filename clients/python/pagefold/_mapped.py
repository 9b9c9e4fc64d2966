"""Keeping SQLAlchemy's objects right when a function is run again on them.

After a lost flush an object has the id that the winner gets, and may look saved, so that the next attempt would not send it.
What can be put back is. Otherwise the function takes the lock, and is not repeated.
"""

import math
import sqlite3
import time
import weakref

from sqlalchemy import event, inspect
from sqlalchemy.orm import Mapper, Session, make_transient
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
    elif state.key is not None and state.modified:
        # A rollback would forget these changes, and we can't tell whether the next attempt would make them again.
        _lock_if_older(state, [it for it in _attempt.repeatable_functions() if not _has_only_new_children(state, it)])


def _has_only_new_children(state, attempt):
    """Whether its only change is that objects of this attempt have joined its collections, as by `Order(customer=customer)`."""
    for key in list(state.committed_state):
        relation = state.mapper.relationships.get(key)
        if relation is None or not relation.uselist or relation.lazy in _UNLOADED:
            return False
        if pending := state._pending_mutations.get(key):
            added, deleted = pending.added_items, pending.deleted_items
        else:
            added, _, deleted = state.attrs[key].history
        if deleted or any(_is_older(inspect(it), attempt) for it in added or ()):
            return False
    return True


@event.listens_for(Session, "before_flush")
def _before_flush(session, *_):
    if not (attempts := _attempt.repeatable_functions()):
        return
    for state in map(inspect, session.dirty):
        _attempt.remember(_expire, state, None)
    for state in map(inspect, session.new):
        values = {key: state.dict[key] for key in state.mapper.attrs.keys() if key in state.dict}
        _attempt.remember(_make_new, state, (values, dict(state.committed_state)))
        if any(it.lazy in _UNLOADED and it.key in values for it in state.mapper.relationships):
            _lock_if_older(state, attempts)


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


def _expire(attempt, remembered):
    """A rollback does this, but closing a session does not. The same change would then be taken for none."""
    for state in list(remembered):
        if state.detached:
            state._expire(state.dict, set())
