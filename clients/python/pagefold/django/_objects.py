"""A transaction's function may save only the objects that it has made or loaded itself.

An older one has values from before the transaction, or the id of a lost attempt, and would be saved over another's commit.
"""

import functools
from collections.abc import Callable
from typing import Any

from django.db.models import Model
from django.db.models.signals import post_init, pre_save
from django.db.transaction import TransactionManagementError

from pagefold import _attempt

BORN_IN = "pagefold_attempt"
SESSION = "change the session, or log in or out, outside the transaction's function: that may be called again"


@functools.cache
def refuse_older() -> None:
    post_init.connect(_note_birth)
    pre_save.connect(check)
    # A listener for `pre_delete` would make every `QuerySet.delete` of the process load its rows.
    Model.delete = _checking(Model.delete)  # type: ignore[method-assign]


def _note_birth(instance: Model, **_: object) -> None:
    if attempt := _attempt.current():
        vars(instance._state)[BORN_IN] = attempt.id


def check(instance: Model, **_: object) -> None:
    if not (attempt := _attempt.current()) or attempt.is_bare:
        return
    if attempt.is_repeatable and any(kind.__name__ == "AbstractBaseSession" for kind in type(instance).__mro__):
        raise TransactionManagementError(SESSION)
    if vars(instance._state).get(BORN_IN) != attempt.id:
        raise TransactionManagementError(
            f"make or load this {type(instance).__name__} inside the transaction's function, since it may be out of date"
        )


def _checking(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def checked(instance: Model, *arguments: object, **options: object) -> Any:
        check(instance)
        return method(instance, *arguments, **options)

    return checked
