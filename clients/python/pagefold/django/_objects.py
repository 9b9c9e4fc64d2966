"""Taking back what Django has put into objects, before a function is run again.

A lost attempt's new id goes to the winner. An object that kept it would be saved over the winner's row.
So would a row that the attempt has loaded into an older object, since the next attempt would not read it again.
"""

import functools
import sqlite3
import time
import weakref

from django.contrib import auth
from django.db import connections
from django.db.models import F, ForeignObjectRel, Model, query
from django.db.models.deletion import Collector
from django.db.models.expressions import BaseExpression
from django.db.models.fields.mixins import FieldCacheMixin
from django.http import HttpRequest
from django.utils.functional import LazyObject, SimpleLazyObject, empty

from pagefold import _attempt, _connection

from .base import DatabaseWrapper


class _Before:
    """An object as it was before Django changed it in an attempt."""

    def __init__(self, instance):
        self.instance = weakref.ref(_unwrapped(instance))
        self.relatives = dict(instance._state.fields_cache)
        self.prefetched = dict(getattr(instance, "_prefetched_objects_cache", {}))
        #: Its keys, whether it was new, and its database, if it has been saved or deleted since.
        self.identity = None
        #: The attributes that have been loaded since.
        self.loaded = set()
        #: The expressions and the new parents that Django has replaced since.
        self.replaced_values, self.replaced_relatives = {}, {}


def _unwrapped(instance):
    """A lazy object, such as `request.user`, passes on all but `vars`."""
    while isinstance(instance, LazyObject) and instance._wrapped is not empty:
        instance = instance._wrapped
    return instance


def _remember(instance):
    return _attempt.remember(_restore, instance._state, lambda: _Before(instance))


def _remember_keys(instance):
    fields = instance._meta.concrete_fields
    names = [it.attname for it in fields if it.primary_key or (it.remote_field and it.remote_field.parent_link)]
    keys = {name: vars(instance)[name] for name in names if name in vars(instance)}
    # An inheriting model takes its keys from a parent that was new when it was given, and then forgets that parent.
    links = [it for it in fields if it.remote_field and it.remote_field.parent_link and it.is_cached(instance)]
    parents = {it.name: it.get_cached_value(instance) for it in links if keys.get(it.attname, "deferred") is None}
    for before in _remember(instance):
        if not before.identity:
            before.identity = keys, instance._state.adding, instance._state.db
            # One that the attempt has given is not put back: the next may take another branch.
            before.replaced_relatives.update({name: it for name, it in parents.items() if before.relatives.get(name) is it})


def _remember_missing(instance, names):
    for before in _remember(instance):
        before.loaded.update(name for name in names if name not in vars(instance))


def _restore(attempt, remembered):
    alive = [(before.instance(), before) for before in list(remembered.values())]
    restored = [(it, before) for it, before in alive if it is not None and _is_rolled_back(it._state.db)]
    for instance, before in restored:
        vars(instance).update(before.replaced_values)
        instance._state.fields_cache.update(before.replaced_relatives)
        if before.identity:
            keys, instance._state.adding, instance._state.db = before.identity
            # An assignment would also forget the related objects.
            vars(instance).update(keys)
    for instance, before in restored:
        # A child has copied its new parent's id. Django copies it again only if the child has none.
        for field in instance._meta.concrete_fields:
            parent = _unwrapped(field.get_cached_value(instance, None)) if field.is_relation else None
            if parent is not None and vars(parent).get(field.target_field.attname, "deferred") is None:
                vars(instance)[field.attname] = None
        _forget_loaded(instance, before)


def _forget_loaded(instance, before):
    own = {it.name for it in instance._meta.get_fields() if not isinstance(it, ForeignObjectRel)}
    cache = instance._state.fields_cache
    for name, relative in list(cache.items()):
        if name in before.relatives and (before.relatives[name] is relative or name not in own):
            cache[name] = before.relatives[name]
        # What the program has assigned stays assigned, and an unsaved parent could not be loaded again.
        elif not (name in own and relative is not None and relative._state.adding):
            del cache[name]
    if hasattr(instance, "_prefetched_objects_cache"):
        now = instance._prefetched_objects_cache.items()
        instance._prefetched_objects_cache = {name: rows for name, rows in now if before.prefetched.get(name) is rows}
    for name in before.loaded:
        vars(instance).pop(name, None)


def _forget_rows(attempt, remembered):
    for rows in list(remembered):
        rows._result_cache, rows._prefetch_done = None, False


def _is_rolled_back(alias):
    """What has been saved in another kind of database may have been committed, and would be added twice."""
    if alias is None:
        return True
    wrapper = connections[alias]
    is_listed = lambda: isinstance(wrapper.connection, sqlite3.Connection) and _connection.is_pagefold(wrapper.connection)
    return not wrapper.in_atomic_block and (isinstance(wrapper, DatabaseWrapper) or is_listed())


def _comes_before(owner, name):
    def watch(note):
        plain = getattr(owner, name)

        @functools.wraps(plain)
        def watched(*arguments, **options):
            if _attempt.repeatable_functions():
                note(*arguments, **options)
            return plain(*arguments, **options)

        setattr(owner, name, watched)
        return note

    return watch


# `bulk_create` sends no signal, and a receiver of `pre_delete` would make Django fetch every row that it deletes.
@_comes_before(Model, "_prepare_related_fields_for_save")
@_comes_before(Model, "save_base")
def _before_save(instance, *_, **__):
    _remember_keys(instance)


@_comes_before(Collector, "delete")
def _before_delete(collector):
    for instances in collector.data.values():
        for instance in instances:
            _remember_keys(instance)


@_comes_before(FieldCacheMixin, "set_cached_value")
def _before_relative(field, instance, value):
    if isinstance(instance, Model):
        _remember(instance)


@_comes_before(BaseExpression, "__init__")
@_comes_before(F, "__init__")
def _before_expression(expression, /, *_, **__):
    expression._pagefold_made = time.monotonic()


def _is_made_in(attempt, value):
    return isinstance(value, (BaseExpression, F)) and getattr(value, "_pagefold_made", -1) >= attempt.began


def _is_added_in(attempt, instance):
    if instance is None:
        return False
    before = dict(zip(_attempt.repeatable_functions(), _remember(instance)))[attempt]
    return bool(before.identity and before.identity[1])


@_comes_before(Model, "refresh_from_db")
def _before_refresh(instance, using=None, fields=None, *_, **__):
    is_all = not isinstance(fields, (list, tuple, set, frozenset))
    refreshed = [it for it in instance._meta.concrete_fields if is_all or it.name in fields or it.attname in fields]
    if not is_all:
        _remember_missing(instance, [it.attname for it in refreshed])
    for attempt, before in zip(_attempt.repeatable_functions(), _remember(instance)):
        for field in refreshed:
            if field.attname not in vars(instance) or field.attname in before.replaced_values:
                continue
            if _is_made_in(attempt, vars(instance)[field.attname]):
                # The next attempt assigns its own. Until then the field is read again, unless the row is new.
                if not (before.identity and before.identity[1]):
                    before.loaded.add(field.attname)
            # No other value is put back: the attempt may have assigned it, and refreshed to take that back.
            elif isinstance(vars(instance)[field.attname], (BaseExpression, F)):
                before.replaced_values[field.attname] = vars(instance)[field.attname]
            elif field.is_relation and _is_added_in(attempt, parent := field.get_cached_value(instance, None)):
                before.replaced_values[field.attname] = vars(instance)[field.attname]
                before.replaced_relatives[field.name] = parent


@_comes_before(query, "prefetch_one_level")
def _before_prefetch(instances, prefetcher, lookup, level):
    name, is_attribute = lookup.get_current_to_attr(level)
    for instance in instances:
        if isinstance(instance, Model):
            _remember_missing(instance, [name] if is_attribute else [])


@_comes_before(query.QuerySet, "_fetch_all")
@_comes_before(query.RawQuerySet, "_fetch_all")
def _before_fetch(rows):
    if rows._result_cache is None:
        _attempt.remember(_forget_rows, rows, None)


def _watch_user(plain):
    """`request.user` is loaded at its first use, which may be in the attempt."""

    @functools.wraps(plain)
    def get_user(request):
        user = plain(request)
        if _attempt.repeatable_functions() and isinstance(request, HttpRequest) and "_cached_user" not in vars(request):
            lazy = vars(request).get("user")
            if type(lazy) is SimpleLazyObject and lazy._wrapped is empty:
                values = dict(request.session.items())
                _attempt.remember(_forget_user, request, (lazy, getattr(request.session, "session_key", None), values, _contents(values)))
        return user

    return get_user


auth.get_user = _watch_user(auth.get_user)


def _contents(values):
    """Each list and dictionary in `values`, with a copy. The program may hold one, so it is put back in place."""
    found, left = {}, list(values.values())
    while left:
        it = left.pop()
        if type(it) in (dict, list) and id(it) not in found:
            found[id(it)] = it, it.copy()
            left.extend(it.values() if type(it) is dict else it)
    return list(found.values())


def _forget_user(attempt, remembered):
    for request, (lazy, session_key, values, contents) in list(remembered.items()):
        vars(request).pop("_cached_user", None)
        request.user, lazy._wrapped = lazy, empty
        # A logout has wiped more than the login, such as its time limit. The old key must not come back: the repeat might not change it again.
        # A login that has no key is one that was put back, and a second logout leaves it none.
        if getattr(request.session, "session_key", None) != session_key or (not session_key and auth.SESSION_KEY in values):
            for it, before in contents:
                it.clear()
                (it.update if type(it) is dict else it.extend)(before)
            request.session.clear()
            request.session.update(values)
        # The hash of a password that was not saved would log the user out.
        for key in auth.SESSION_KEY, auth.BACKEND_SESSION_KEY, auth.HASH_SESSION_KEY:
            if key not in values:
                request.session.pop(key, None)
            elif request.session.get(key) != values[key]:
                request.session[key] = values[key]
