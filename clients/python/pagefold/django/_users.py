"""A view reads its user inside its transaction, as under `ATOMIC_REQUESTS`, though a decorator has loaded that before."""

import copy
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

from django.apps import apps
from django.core.exceptions import ObjectDoesNotExist
from django.db.models import Model
from django.db.models.signals import class_prepared, post_init, post_save
from django.dispatch import receiver

from ._objects import BORN_IN

# The values of a user's fields as they were loaded, apart from those that have been saved since.
_LOADED = "pagefold_loaded"


def _copy(values: dict[str, Any]) -> dict[str, Any]:
    return {name: copy.deepcopy(it) if type(it) in (dict, list) else it for name, it in values.items() if name != "_state"}


def _note_loaded(instance: Model, **_: object) -> None:
    vars(instance._state)[_LOADED] = _copy(vars(instance))


def _note_saved(instance: Model, update_fields: Collection[str] | None = None, **_: object) -> None:
    if loaded := getattr(getattr(instance, "_state", None), _LOADED, None):
        fields = instance._meta.concrete_fields
        unsaved = [it.attname for it in fields if update_fields and {it.name, it.attname}.isdisjoint(update_fields)]
        vars(instance._state)[_LOADED] = {name: loaded[name] for name in unsaved if name in loaded}


def listen_to_saves() -> None:
    post_save.connect(_note_saved)


@receiver(class_prepared)
def _listen_if_user(sender: type[Model], **_: object) -> None:
    """A listener for all models would make each take half as long again to load."""
    if hasattr(sender, "USERNAME_FIELD"):
        post_init.connect(_note_loaded, sender)


for _models in list(apps.all_models.values()):
    for _model in list(_models.values()):
        _listen_if_user(_model)


def _unwrapped(instance: Any) -> Model | None:
    return getattr(instance, "_wrapped", instance) if isinstance(instance, Model) else None


def stored_user(request: object) -> Model | None:
    user = _unwrapped(getattr(request, "user", None))
    return user if user is not None and not user._state.adding else None


def keep(instance: Model, seen: set[int]) -> Callable[[], None]:
    """Returns a function that undoes what a lost call has since done to an object and its loaded relations."""
    seen.add(id(instance))
    state, others = instance._state, vars(instance).copy()
    fields = _copy({it.attname: others[it.attname] for it in instance._meta.concrete_fields if it.attname in others})
    relations, loaded = state.fields_cache.copy(), vars(state).get(_LOADED, {}).copy()
    of_relations = [keep(it, seen) for it in map(_unwrapped, relations.values()) if it is not None and id(it) not in seen]

    def put_back() -> None:
        vars(instance).clear()
        vars(instance).update(others | _copy(fields))
        vars(state).update({"fields_cache": relations.copy(), _LOADED: loaded.copy()})
        for put_relation_back in of_relations:
            put_relation_back()

    return put_back


def refresh(instance: Any, seen: set[int]) -> None:
    """Brings an object and its loaded relations up to date. What the program has set on it stays, unless the row has changed."""
    seen.add(id(instance))
    state, relations = vars(instance), instance._state.fields_cache
    loaded = vars(instance._state).get(_LOADED, {})
    fields = [it for it in instance._meta.concrete_fields if it.attname in state]
    rows = type(instance)._base_manager.db_manager(instance._state.db).filter(pk=instance.pk)
    row = rows.values(*(it.attname for it in fields)).order_by("pk").first()
    # A user who has just been deleted stays as loaded, as under `ATOMIC_REQUESTS`.
    for field in fields if row else ():
        if field.attname not in loaded or loaded[field.attname] != row[field.attname]:
            loaded.pop(field.attname, None)
            setattr(instance, field.attname, row[field.attname])
    state.pop("_prefetched_objects_cache", None)
    for name, related in relations.copy().items():
        if related is not None and (id(related) in seen or related._state.adding):
            continue
        del relations[name]
        with suppress(ObjectDoesNotExist):
            if related is not None and BORN_IN not in vars(related._state) and getattr(instance, name, None) == related:
                relations[name] = related
                refresh(related, seen)
