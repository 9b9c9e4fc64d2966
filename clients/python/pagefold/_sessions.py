"""A transaction's function may refer to SQLAlchemy's older objects, but saves only those that it has made or loaded itself.

An older one has values from before the transaction, or the id of a lost attempt, and would be saved over another's commit.
"""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any, NoReturn

from sqlalchemy import event, inspect
from sqlalchemy.exc import InvalidRequestError
from sqlalchemy.orm import Mapper, PassiveFlag, Session
from sqlalchemy.orm.attributes import get_history

from . import _attempt

_MADE_BY = "pagefold_attempt"


@event.listens_for(Mapper, "init", raw=True)
def _note_birth(state: Any, *_: object) -> None:
    attempt = _attempt.current()
    state.info[_MADE_BY] = attempt and attempt.id


def _refuse(instance: object) -> NoReturn:
    raise InvalidRequestError(
        f"make or load this {type(instance).__name__} inside the transaction's function, since it may be out of date"
    )


def _database(session: Session, mapper: Mapper[Any]) -> str | None:
    return session.get_bind(mapper).engine.url.database


class _Guard:
    """Its methods are named for the session's events that they hear, and for the methods that they stand in for."""

    EVENTS = ("transient_to_pending", "detached_to_persistent", "before_flush")
    # No event tells the first from a cascade, and the others have none.
    METHODS = ("add", "bulk_save_objects", "bulk_insert_mappings", "merge", "merge_all")

    def __init__(self, session: Session, attempt: _attempt.Attempt) -> None:
        self._session, self._attempt = session, attempt
        self._plain = {name: getattr(session, name) for name in self.METHODS if hasattr(session, name)}
        self._referred_to: list[Any] = []

    def transient_to_pending(self, _: Session, instance: Any) -> None:
        """The copy that `merge` makes has no mark."""
        if inspect(instance).info.setdefault(_MADE_BY, self._attempt.id) != self._attempt.id:
            _refuse(instance)

    def detached_to_persistent(self, session: Session, instance: Any) -> None:
        """A query would now answer with this object, so what it holds must be read in this transaction."""
        self._refuse_if_changed(instance)
        state = inspect(instance)
        columns, added = state.mapper.column_attrs.keys(), []
        # `merge(load=False)` attaches a blank object, and then fills it with old values.
        # A lost call's rollback would leave it empty, and with that call's objects in its collections.
        if self._attempt.is_repeatable or not (state.expired_attributes or state.dict.keys() & columns):
            _refuse(instance)
        for relation in state.mapper.relationships:
            history = get_history(
                instance, relation.key, PassiveFlag.PASSIVE_NO_INITIALIZE | PassiveFlag.INCLUDE_PENDING_MUTATIONS
            )
            # Expiring it would lose a change that no new object records too.
            if history.deleted or any(it is None or inspect(it).detached or not relation.back_populates for it in history.added):
                _refuse(instance)
            added += list(history.added) if relation.cascade.save_update else []
        self._referred_to.append(instance)
        if relations := state.mapper.relationships.keys():
            session.expire(instance, relations)
        with session.no_autoflush:
            session.refresh(instance, columns)
        session.add_all([it for it in added if it not in session])

    def before_flush(self, *_: object) -> None:
        deleted = self._session.deleted
        for instance in self._referred_to:
            self._refuse_if_changed(instance)
            if instance in deleted:
                _refuse(instance)

    def add(self, instance: Any, *arguments: Any, **options: Any) -> None:
        if (state := inspect(instance, raiseerr=False)) and getattr(state, "detached", False):
            _refuse(instance)
        self._plain["add"](instance, *arguments, **options)

    def bulk_save_objects(self, objects: Iterable[Any], *arguments: Any, **options: Any) -> None:
        for instance in (objects := list(objects)):
            if instance not in self._session and inspect(instance).info.get(_MADE_BY) != self._attempt.id:
                _refuse(instance)
        self._plain["bulk_save_objects"](objects, *arguments, **options)

    def bulk_insert_mappings(self, mapper: Any, mappings: Any, return_defaults: bool = False, *more: Any, **options: Any) -> None:
        if return_defaults and self._attempt.is_repeatable:
            # The mappings would keep the ids of a lost call.
            _attempt.note_effects()
        self._plain["bulk_insert_mappings"](mapper, mappings, return_defaults, *more, **options)

    def merge(self, instance: Any, **options: Any) -> Any:
        self._refuse_if_stored(instance)
        return self._plain["merge"](instance, **options)

    def merge_all(self, instances: Iterable[Any], **options: Any) -> Any:
        for instance in (instances := list(instances)):
            self._refuse_if_stored(instance)
        return self._plain["merge_all"](instances, **options)

    def _refuse_if_stored(self, instance: Any) -> None:
        """`merge` copies all its values over the row's, and those of its relations. Another database's are meant for that."""
        if (state := inspect(instance, raiseerr=False)) is None:
            return
        for it in [state, *(related for _, _, related, _ in state.mapper.cascade_iterator("merge", state))]:
            if not it.has_identity or it.session is self._session:
                continue
            if not it.session or _database(it.session, it.mapper) == _database(self._session, it.mapper):
                _refuse(it.object)

    def _refuse_if_changed(self, instance: object) -> None:
        if self._session.is_modified(instance, include_collections=False):
            _refuse(instance)


@contextmanager
def refusing_older(session: Session, attempt: _attempt.Attempt) -> Iterator[None]:
    guard = _Guard(session, attempt)
    with ExitStack() as stack:
        for name in guard.EVENTS:
            event.listen(session, name, listener := getattr(guard, name))
            stack.callback(event.remove, session, name, listener)
        for name in filter(lambda it: hasattr(session, it), guard.METHODS):
            setattr(session, name, getattr(guard, name))
            stack.callback(delattr, session, name)
        yield
