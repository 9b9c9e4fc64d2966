"""Django's objects remember what has been read through them. They forget what a lost call has loaded."""

import functools
import io
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from typing import Any

from django.contrib.messages.storage.base import BaseStorage
from django.contrib.sessions.backends.base import SessionBase
from django.core.files.uploadedfile import InMemoryUploadedFile
from django.core.paginator import Page, Paginator
from django.db.models import Model, QuerySet
from django.db.models.base import ModelState
from django.db.models.fields.mixins import FieldCacheMixin
from django.db.models.query import RawQuerySet
from django.db.models.signals import post_init, pre_init
from django.forms import BaseForm, BaseFormSet
from django.http import HttpRequest
from django.utils.functional import SimpleLazyObject, empty
from django.views import View

from pagefold import _attempt
from pagefold._inputs import Inputs, keepers
from pagefold._reach import attributes

from ._objects import BORN_IN

_OF_REQUESTS = (HttpRequest, View, BaseForm, BaseFormSet, SessionBase, BaseStorage)
# The containers that the frameworks make for each of those. Any other may be shared.
_CONTAINERS = ("_queued_messages", "_loaded_data", "_session_cache", "cleaned_data", "_errors", "_validated_data", "kwargs")
_USERS = ("user", "_user", "_cached_user")
_ABSENT = object()

# An object has no mark of its attempt until it is made.
_is_making = ContextVar("pagefold_is_making", default=False)


@functools.cache
def watch() -> None:
    keepers.append(_keep)
    pre_init.connect(_note_making)
    post_init.connect(_note_birth)
    # These find an older object however the function has come by it, as from a thread's local variable.
    _wrap(FieldCacheMixin, "set_cached_value", lambda attempt, _, instance, *__: _loading(attempt, instance))
    _wrap(Model, "refresh_from_db", lambda attempt, instance, *_: _loading(attempt, instance))
    for kind in QuerySet, RawQuerySet:
        _wrap(kind, "_fetch_all", _fetching)


def _keep(inputs: Inputs, it: Any) -> Iterable[Any] | None:
    kind: type = type(it)
    state = attributes(it)
    if issubclass(kind, _OF_REQUESTS) or _is_rest_frameworks(kind):
        if id(it) in inputs.own:
            return _keep_own(inputs, it)
        inputs.are_fleeting = True
        return []
    if issubclass(kind, SimpleLazyObject):
        inputs.are_fleeting |= state.get("_wrapped") is empty
        return [state.get("_wrapped")]
    if issubclass(kind, ModelState):
        return list(state.get("fields_cache", {}).values())
    if issubclass(kind, QuerySet | RawQuerySet):
        return [state.get("_result_cache")]
    return inputs.expect_unchanged(it) if issubclass(kind, Model | Paginator | Page) else None


def _keep_own(inputs: Inputs, it: Any) -> list[Any]:
    """A request, or one of the objects that are made for a single request."""
    state, rest = attributes(it), []
    if issubclass(type(it), HttpRequest):
        inputs.replay(state, "_stream")
        for uploads in dict.values(state.get("_files", {})):
            for upload in uploads:
                if type(upload) is InMemoryUploadedFile and type(file := upload.file) is io.BytesIO and not file.closed:
                    inputs.pass_over(upload)
                    inputs.on_loss(_reopen, upload, file.getvalue(), file.tell())
        for user in map(state.get, _USERS):
            for part in user, attributes(user).get("_wrapped"):
                inputs.pass_over(part)
                rest += inputs.keep_own(part)
        inputs.pass_over(state.get("scope"), state.get("_upload_handlers"))
    inputs.own.update(map(id, state.values()))
    return rest + inputs.keep_own(it, _CONTAINERS)


def _is_rest_frameworks(kind: type) -> bool:
    return any(base.__module__ in ("rest_framework.request", "rest_framework.serializers") for base in kind.__mro__)


def _reopen(upload: Any, contents: bytes, position: int) -> None:
    if upload.file.closed:
        upload.file = io.BytesIO(contents)
    upload.file.seek(position)


def _wrap(kind: type, name: str, around: Callable[..., AbstractContextManager[None]]) -> None:
    method = getattr(kind, name)

    @functools.wraps(method)
    def watched(*arguments: Any, **options: Any) -> Any:
        if attempt := _attempt.current():
            with around(attempt, *arguments, *options.values()):
                return method(*arguments, **options)
        return method(*arguments, **options)

    setattr(kind, name, watched)


@contextmanager
def _loading(attempt: _attempt.Attempt, instance: Model) -> Iterator[None]:
    """Notes the fields and relations that the call loads into an older object."""
    is_older = not _is_making.get() and vars(instance._state).get(BORN_IN) != attempt.id
    places = [(it, it.copy()) for it in (vars(instance), instance._state.fields_cache) if is_older]
    yield
    for place, before in places:
        for name, value in place.copy().items():
            if value is not before.get(name, _ABSENT):
                attempt.inputs.undo(_unload, place, name, value, before.get(name, _ABSENT))


def _unload(place: dict[str, Any], name: str, loaded: object, before: object) -> None:
    if place.get(name, _ABSENT) is not loaded:
        return
    if before is _ABSENT:
        place.pop(name, None)
    else:
        place[name] = before


@contextmanager
def _fetching(attempt: _attempt.Attempt, query: Any) -> Iterator[None]:
    if query._result_cache is None:
        attempt.inputs.loaded[id(query)] = query
        attempt.inputs.undo(_reset, weakref.ref(query), {"_result_cache": None, "_prefetch_done": False})
    yield


def _note_making(**_: object) -> None:
    _is_making.set(True)


def _note_birth(instance: Model, **_: object) -> None:
    _is_making.set(False)
    if attempt := _attempt.current():
        if vars(instance).get(key := instance._meta.pk.attname, True) is None:
            # The id that it is given goes to the winner.
            attempt.inputs.undo(_reset, weakref.ref(instance), {key: None})
        else:
            attempt.inputs.loaded[id(instance)] = instance


def _reset(reference: Callable[[], object], values: dict[str, object]) -> None:
    if (it := reference()) is not None:
        vars(it).update(values)
