"""Django's objects remember what has been read through them. A repeat gets them as the first call did."""

import functools
import io
import weakref
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from typing import Any

from django.contrib.messages.storage.base import BaseStorage
from django.contrib.sessions.backends.base import SessionBase
from django.core.files import File
from django.core.files.uploadedfile import TemporaryUploadedFile
from django.core.paginator import Page, Paginator
from django.db.models import Model, QuerySet
from django.db.models.base import ModelState
from django.db.models.fields.mixins import FieldCacheMixin
from django.db.models.query import RawQuerySet
from django.db.models.signals import post_init, pre_init
from django.forms import BaseForm, BaseFormSet
from django.http import HttpRequest
from django.utils.functional import LazyObject
from django.views import View

from pagefold import _attempt
from pagefold._inputs import Inputs, keepers
from pagefold._reach import attributes

from ._objects import BORN_IN

_OF_MODELS = (Model, ModelState, QuerySet, RawQuerySet, Paginator, Page)
_OF_REQUESTS = (View, BaseForm, BaseFormSet, SessionBase, BaseStorage, File)

# An object has no mark of its attempt until it is made.
_is_making = ContextVar("pagefold_is_making", default=False)


@functools.cache
def watch() -> None:
    keepers.append(_keep)
    pre_init.connect(_note_making)
    post_init.connect(_note_birth)
    # These find an older object however the function has come by it, as from a thread's local variable.
    _call_first(FieldCacheMixin, "set_cached_value", lambda attempt, _, instance, *__: _note_older(attempt, instance))
    _call_first(Model, "refresh_from_db", lambda attempt, instance, *_: _note_older(attempt, instance))
    for kind in QuerySet, RawQuerySet:
        _call_first(kind, "_fetch_all", _note_query)


def _keep(inputs: Inputs, it: Any) -> Iterable[Any] | None:
    kind: type = type(it)
    if issubclass(kind, HttpRequest):
        inputs.replay(attributes(it), "_stream")
        return [it.META, *inputs.keep_whole(it, but=["META", "environ", "scope", "_upload_handlers"])]
    if issubclass(kind, TemporaryUploadedFile):
        # A storage moves such a file as it saves it.
        inputs.are_fleeting = True
    elif issubclass(kind, File) and type(file := attributes(it).get("file")) is io.BytesIO and not file.closed:
        inputs.on_loss(_reopen, it, file.getvalue(), file.tell())
        return []
    is_lazy = issubclass(kind, LazyObject) and kind.__module__ != "django.conf"
    if is_lazy or issubclass(kind, _OF_MODELS + _OF_REQUESTS) or _is_rest_frameworks(kind):
        return inputs.keep_whole(it)
    return None


def _is_rest_frameworks(kind: type) -> bool:
    return any(base.__module__ in ("rest_framework.request", "rest_framework.serializers") for base in kind.__mro__)


def _reopen(upload: Any, contents: bytes, position: int) -> None:
    if upload.file.closed:
        upload.file = io.BytesIO(contents)
    upload.file.seek(position)


def _call_first(kind: type, name: str, listener: Callable[..., None]) -> None:
    method = getattr(kind, name)

    @functools.wraps(method)
    def watched(*arguments: Any, **options: Any) -> Any:
        if attempt := _attempt.current():
            listener(attempt, *arguments, *options.values())
        return method(*arguments, **options)

    setattr(kind, name, watched)


def _note_older(attempt: _attempt.Attempt, instance: Model) -> None:
    if not _is_making.get() and vars(instance._state).get(BORN_IN) != attempt.id:
        attempt.inputs.note(instance)


def _note_query(attempt: _attempt.Attempt, query: Any) -> None:
    if query._result_cache is None:
        attempt.inputs.loaded[id(query)] = query
        attempt.inputs.on_loss(_reset, weakref.ref(query), {"_result_cache": None, "_prefetch_done": False})


def _note_making(**_: object) -> None:
    _is_making.set(True)


def _note_birth(instance: Model, **_: object) -> None:
    _is_making.set(False)
    if attempt := _attempt.current():
        if vars(instance).get(key := instance._meta.pk.attname, True) is None:
            # The id that it is given goes to the winner.
            attempt.inputs.on_loss(_reset, weakref.ref(instance), {key: None})
        else:
            attempt.inputs.loaded[id(instance)] = instance


def _reset(reference: Callable[[], object], values: dict[str, object]) -> None:
    if (it := reference()) is not None:
        vars(it).update(values)
