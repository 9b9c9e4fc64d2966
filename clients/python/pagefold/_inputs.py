"""A repeat starts from the same inputs as the first call, and from nothing that a lost call has read.

Before the first call this notes the state of what the function can reach. After a loss it puts that back. What can't be put
back, such as a generator, has the function run under the lock instead. The program's own counters and flags are left alone.
"""

import functools
import gc
import io
import itertools
import operator
import sqlite3
import sys
import tempfile
from collections import OrderedDict
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import CellType, FunctionType, GeneratorType
from typing import Any
from weakref import WeakValueDictionary

from ._reach import MOST_ITEMS, attributes, container_kind, is_opaque, named_globals, parts, walk
from ._streams import Replay, extent

_ENDLESS = (itertools.count, itertools.cycle, itertools.repeat)
_MEMOIZED = type(functools.cache(int))
_ABSENT = object()

#: Each looks after one framework's objects. It returns the parts to go on with, or `None` for an object that is not its own.
keepers: list[Callable[["Inputs", Any], Iterable[Any] | None]] = []


class UsedUp(Exception):
    """An input can't be put back, so there is no repeat."""


class Inputs:
    """Those of one function, over all of its calls."""

    def __init__(self) -> None:
        #: One of them can be read only once.
        self.are_fleeting = False
        #: The objects that the present call has loaded from the database, by their `id`.
        self.loaded: WeakValueDictionary[int, Any] = WeakValueDictionary()
        self._seen: dict[int, Any] = {}
        self._whole: dict[int, Any] = {}
        self._steps: list[Callable[[], object]] = []
        self._replays: list[Replay] = []

    def note_function(self, work: Any) -> None:
        given = work
        while type(work) is functools.partial:
            arguments = (*work.args, *work.keywords.values())
            for argument in (it for it in arguments if container_kind(it) is dict):
                self.on_loss(_refill, argument, _copy(argument))
            self._note_lengths(arguments)
            work = work.func
        if type(work) is FunctionType:
            # A global dictionary is most often a cache, from which other threads remove things.
            self._note_lengths(it for it in named_globals(work) if container_kind(it) is not dict)
        self.note(given, *_ambient())

    def _note_lengths(self, variables: Iterable[Any]) -> None:
        for it in filter(container_kind, variables):
            self.on_loss(_check_length, it, len(it))

    def note(self, *roots: Any) -> None:
        """Notes these, and all that they lead to, unless that has been done."""
        walk(roots, self._visit, self._seen)

    def on_loss(self, step: Callable[..., object], *arguments: Any) -> None:
        self._steps.append(functools.partial(step, *arguments))

    def keep_whole(self, it: Any, but: Iterable[str] = ()) -> list[Any]:
        """Has all of an object's attributes put back, and the containers among them. It returns them, `but` for some."""
        state = attributes(it)
        self.on_loss(_put_back, state, state.copy())
        values = [value for name, value in state.copy().items() if name not in but]
        self.keep_contents(*values)
        return values

    def keep_contents(self, *containers: Any) -> None:
        def visit(it: Any) -> list[Any]:
            if not container_kind(it):
                return parts(it) if issubclass(type(it), tuple) else []
            self.on_loss(_put_back, it, _copy(it))
            return parts(it)

        for container in containers:
            walk([container], visit, self._whole)

    def replay(self, place: dict[str, Any], name: str) -> None:
        """Has a request's stream give its bytes again."""
        if place.get(name) is not None:
            stream = place[name] = place[name] if type(place[name]) is Replay else Replay(place[name])
            self.note(stream)

    def restore(self) -> None:
        """Comes between a lost call and the next."""
        for step in self._steps:
            step()
        self.loaded.clear()

    def release(self) -> None:
        for stream in self._replays:
            stream.keepers -= 1
        for held in self._replays, self._steps, self._seen, self._whole:
            held.clear()

    def _visit(self, it: Any) -> Iterable[Any]:
        kind: type = type(it)
        for keeper in keepers:
            if (rest := keeper(self, it)) is not None:
                return rest
        if kind is Replay:
            it.keepers += 1
            self._replays.append(it)
            self.on_loss(it.kept.seek, it.kept.tell())
        elif issubclass(kind, io.IOBase | tempfile.SpooledTemporaryFile):
            self._note_stream(it)
            return []
        elif issubclass(kind, sqlite3.Cursor):
            self.are_fleeting |= _has_rows_left(it)
            self.on_loss(_end_query, it)
        elif hasattr(kind, "__next__") and not _is_proxy(kind):
            self.are_fleeting |= kind not in _ENDLESS and not (kind is GeneratorType and it.gi_frame is None)
        elif kind is _MEMOIZED:
            self.on_loss(lambda misses: it.cache_info().misses == misses or it.cache_clear(), it.cache_info().misses)
        elif kind is CellType:
            self.on_loss(self._clean_cell, it, parts(it))
            self._note_lengths(parts(it))
        elif container_kind(it):
            self._note_container(it)
        elif kind is FunctionType:
            names = [name for name in it.__code__.co_names if name in it.__globals__]
            self.on_loss(self._clean_entries, it.__globals__, {name: it.__globals__[name] for name in names}, names)
        elif not is_opaque(kind):
            self.on_loss(self._clean_object, it, attributes(it).copy())
        return parts(it)

    def _note_stream(self, stream: Any) -> None:
        with suppress(AttributeError, ValueError):
            if stream.closed or not stream.readable():
                return
            try:
                self.on_loss(_rewind, stream, *(extent(stream) if stream.writable() else (stream.tell(), None)))
                self.are_fleeting |= not stream.seekable()
            except OSError:
                self.are_fleeting = True

    def _note_container(self, it: Any) -> None:
        if container_kind(it).__len__(it) > MOST_ITEMS:
            return
        if container_kind(it) is dict:
            self.on_loss(self._clean_entries, it, _copy(it))
        else:
            self.on_loss(self._clean_items, it, _copy(it))

    def _is_tainted(self, value: Any) -> bool:
        """Whether it holds an object that the lost call has loaded."""
        found: dict[int, Any] = {}
        walk([value], lambda it: () if id(it) in self._seen else parts(it), found)
        return any(key in self.loaded and key not in self._seen for key in found)

    def _clean_cell(self, cell: CellType, before: list[Any]) -> None:
        if before and self._is_tainted(parts(cell)):
            [cell.cell_contents] = before

    def _clean_items(self, it: Any, before: list[Any]) -> None:
        older = set(map(id, before))
        # One at a time, since other threads may be adding theirs.
        for place, item in reversed(list(enumerate(_copy(it)))):
            if id(item) not in older and self._is_tainted(item):
                if container_kind(it) is set:
                    it.discard(item)
                else:
                    container_kind(it).__delitem__(it, place)

    def _clean_entries(self, it: dict[Any, Any], before: dict[Any, Any], keys: list[str] | None = None) -> None:
        for key in list(it) if keys is None else keys:
            if (value := dict.get(it, key)) is not before.get(key) and self._is_tainted(value):
                if key in before:
                    it[key] = before[key]
                else:
                    it.pop(key, None)

    def _clean_object(self, it: Any, before: dict[str, Any]) -> None:
        state = attributes(it)
        for name in state.keys() - before.keys():
            # Only a caching property leaves an attribute under the name of a descriptor.
            described = next((vars(kind)[name] for kind in type(it).__mro__ if name in vars(kind)), None)
            if hasattr(type(described), "__get__") and not hasattr(type(described), "__set__") and not callable(described):
                state.pop(name, None)
        self._clean_entries(state, before)


def _is_proxy(kind: type) -> bool:
    """One such as Flask's `request` has every special method, whatever it stands for."""
    return any("__class__" in vars(base) for base in kind.__mro__[:-1])


def _copy(container: Any) -> Any:
    kind = container_kind(container)
    return dict(dict.items(container)) if kind is dict else list(kind.__iter__(container))


def _put_back(container: Any, before: Any) -> None:
    """It goes past the methods of a subclass, which may refuse a change or report it."""
    kind, now = container_kind(container), _copy(container)
    if kind is dict:
        kind = OrderedDict if issubclass(type(container), OrderedDict) else dict
        for key in now.keys() - before.keys():
            kind.__delitem__(container, key)
        for key, value in before.items():
            if now.get(key, _ABSENT) is not value:
                kind.__setitem__(container, key, value)
    elif len(now) != len(before) or not all(map(operator.is_, now, before)):
        kind.clear(container)
        (set.update if kind is set else kind.extend)(container, before)


def _refill(argument: Any, before: dict[Any, Any]) -> None:
    if before.keys() - argument.keys():
        _put_back(argument, before)


def _check_length(container: Any, length: int) -> None:
    if len(container) < length:
        raise UsedUp(f"it has taken items from a {type(container).__name__}")


def _rewind(stream: Any, position: int, end: int | None) -> None:
    try:
        # One that has grown is an output.
        if end is None or extent(stream)[1] == end:
            stream.seek(position)
    except (OSError, ValueError) as error:
        raise UsedUp(f"a file that it reads can't be rewound: {error}") from None


def _has_rows_left(cursor: sqlite3.Cursor) -> bool:
    """A cursor lets go of its statement with the last row, and shows that in no other way."""
    return cursor.description is not None and any(type(it).__name__ == "Statement" for it in gc.get_referents(cursor))


def _end_query(cursor: sqlite3.Cursor) -> None:
    """It would keep its connection on the snapshot that has lost."""
    if _has_rows_left(cursor):
        with suppress(sqlite3.Error):
            sqlite3.Cursor.execute(cursor, "")


def _ambient() -> list[Any]:
    """Flask's request and `g`, which any code can reach."""
    flask = sys.modules.get("flask")
    return [it._get_current_object() for it in (flask.request, flask.g)] if flask and flask.has_request_context() else []


def _keep_wsgi(inputs: Inputs, it: Any) -> Iterable[Any] | None:
    if type(it) is dict and "wsgi.input" in it:
        inputs.replay(it, "wsgi.input")
        return []
    if (module := sys.modules.get("werkzeug.wrappers")) and issubclass(type(it), module.Request):
        inputs.replay(attributes(it), "stream")
        return [it.environ, *inputs.keep_whole(it, but=["environ"])]
    return None


keepers.append(_keep_wsgi)
