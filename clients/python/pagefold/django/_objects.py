"""Giving model objects their keys back before a function is run again.

A lost attempt's new id goes to the winner. An object that kept it would be saved over the winner's row.
"""

import functools
import sqlite3
import weakref

from django.db import connections
from django.db.models import Model
from django.db.models.deletion import Collector

from pagefold import _attempt, _connection

from .base import DatabaseWrapper


def _remember(instance):
    fields = instance._meta.concrete_fields
    names = [it.attname for it in fields if it.primary_key or (it.remote_field and it.remote_field.parent_link)]
    keys = {name: vars(instance)[name] for name in names if name in vars(instance)}
    state = instance._state
    _attempt.remember(_restore, state, (weakref.ref(instance), keys, state.adding, state.db))


def _restore(attempt, remembered):
    restored = []
    for reference, keys, adding, alias in remembered.values():
        if (instance := reference()) is not None and _is_rolled_back(instance._state.db):
            # An assignment would also forget the related objects.
            vars(instance).update(keys)
            instance._state.adding, instance._state.db = adding, alias
            restored.append(instance)
    # A child has copied its new parent's id. Django copies it again only if the child has none.
    for instance in restored:
        for field in instance._meta.concrete_fields:
            parent = field.get_cached_value(instance, None) if field.is_relation else None
            if parent is not None and vars(parent).get(field.target_field.attname, "deferred") is None:
                vars(instance)[field.attname] = None


def _is_rolled_back(alias):
    """What has been saved in another kind of database may have been committed, and would be added twice."""
    if alias is None:
        return True
    wrapper = connections[alias]
    is_listed = lambda: isinstance(wrapper.connection, sqlite3.Connection) and _connection.is_pagefold(wrapper.connection)
    return not wrapper.in_atomic_block and (isinstance(wrapper, DatabaseWrapper) or is_listed())


def _watch(owner, name, instances_of):
    plain = getattr(owner, name)

    @functools.wraps(plain)
    def watched(it, *arguments, **options):
        if _attempt.repeatable_functions():
            for instance in instances_of(it):
                _remember(instance)
        return plain(it, *arguments, **options)

    setattr(owner, name, watched)


# `bulk_create` sends no signal, and a receiver of `pre_delete` would make Django fetch every row that it deletes.
_watch(Model, "_prepare_related_fields_for_save", lambda it: [it])
_watch(Model, "save_base", lambda it: [it])
_watch(Collector, "delete", lambda it: [instance for instances in it.data.values() for instance in instances])
