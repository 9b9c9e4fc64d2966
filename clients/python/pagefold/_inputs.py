"""A repeat starts from the same inputs as the first call, and from nothing that a lost call has read.

Other threads may be using whatever the function can reach. So a loss puts back only the request that it was handed, and takes
away only what that very call has loaded. The rest is just looked at: what a call would use up, such as a file or a cache, has
it run under the lock, and what is found changed stops the repeat. The program's own counters and flags are left alone.
"""

import functools
import gc
import io
import itertools
import mmap
import operator
import queue
import sqlite3
import sys
import tempfile
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import CellType, FunctionType, GeneratorType
from typing import Any
from weakref import WeakValueDictionary

from ._reach import MOST_ITEMS, attributes, container_kind, handed, is_machinery, is_opaque, named_globals, names_in, parts, walk
from ._streams import Replay

_ENDLESS = (itertools.count, itertools.cycle, itertools.repeat)
_MEMOIZED = type(functools.cache(int))
_ABSENT = object()
_TAKING = frozenset({"pop", "popleft", "heappop", "remove", "discard", "clear"})
_STALE = "it has stored objects that it loaded among other things"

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
        #: The `id` of each object that the function was handed, or that is a part of a request which it was handed.
        self.own: set[int] = set()
        self._takes_items = False
        self._undoing: list[Callable[[], object]] = []
        self._seen: dict[int, Any] = {}
        self._whole: dict[int, Any] = {}
        self._steps: list[Callable[[], object]] = []
        self._replays: list[Replay] = []

    def note_function(self, work: Any) -> None:
        given, ambient = work, _ambient()
        near: dict[int, Any] = {}
        walk([work, *ambient], handed, near)
        self.own.update(near)
        while type(work) is functools.partial:
            self._note_lengths((*work.args, *work.keywords.values()))
            work = work.func
        if type(work) is FunctionType:
            # A global dictionary is most often a cache, from which other threads remove things.
            self._note_lengths(it for it in named_globals(work) if container_kind(it) is not dict)
        self.note(given, *near.values())

    def _note_lengths(self, variables: Iterable[Any]) -> None:
        for it in filter(container_kind, variables):
            self.on_loss(_check_length, it, len(it))

    def note(self, *roots: Any) -> None:
        """Notes these, and all that they lead to, unless that has been done."""
        walk(roots, self._visit, self._seen)

    def on_loss(self, step: Callable[..., object], *arguments: Any) -> None:
        self._steps.append(functools.partial(step, *arguments))

    def undo(self, step: Callable[..., object], *arguments: Any) -> None:
        """Takes back something that the present call has done, if that loses."""
        self._undoing.append(functools.partial(step, *arguments))

    def keep_own(self, it: Any, containers: Iterable[str] = ()) -> list[Any]:
        """Has the attributes of one of the call's own objects put back, and the contents of some. It returns the others."""
        state = attributes(it)
        self.on_loss(_put_back, state, state.copy())
        self.keep_contents(*map(state.get, containers))
        return [value for name, value in state.copy().items() if name not in containers]

    def pass_over(self, *objects: Any) -> None:
        self._seen.update((id(it), it) for it in objects)

    def keep_upload(self, file: Any) -> None:
        self.pass_over(file)
        if not file.closed:
            self.on_loss(_rewind, file, file.tell())

    def expect_unchanged(self, owner: Any) -> list[Any]:
        """Stops the repeat if its attributes change, or the containers among them. It returns them."""

        def visit(it: Any) -> list[Any]:
            if container_kind(it):
                self.on_loss(_check_same, it, _copy(it), type(owner).__name__)
            return parts(it) if container_kind(it) or issubclass(type(it), tuple) else []

        self.are_fleeting |= _may_cache(owner)
        walk([attributes(owner)], visit, {})
        return list(attributes(owner).values())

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
        while self._undoing:
            self._undoing.pop()()
        for step in self._steps:
            step()
        self.loaded.clear()

    def release(self) -> None:
        for stream in self._replays:
            stream.keepers -= 1
        for held in self._replays, self._steps, self._undoing, self._seen, self._whole:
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
            with suppress(AttributeError, ValueError):
                self.are_fleeting |= not it.closed and it.readable()
            return []
        elif issubclass(kind, mmap.mmap):
            self.are_fleeting = True
        elif kind in (queue.Queue, queue.LifoQueue, queue.PriorityQueue, queue.SimpleQueue):
            self.are_fleeting |= not it.empty()
        elif issubclass(kind, sqlite3.Cursor):
            self.are_fleeting |= _has_rows_left(it)
            self.on_loss(_end_query, it)
        elif hasattr(kind, "__next__") and not _is_proxy(kind):
            self.are_fleeting |= kind not in _ENDLESS and not (kind is GeneratorType and it.gi_frame is None)
        elif kind is _MEMOIZED:
            self.are_fleeting |= not is_machinery(attributes(it).get("__module__"))
        elif kind is CellType:
            self.on_loss(self._clean_cell, it, parts(it))
            self._note_lengths(parts(it))
        elif container_kind(it):
            self._note_container(it)
        elif kind is FunctionType:
            if not is_machinery(it.__globals__.get("__name__")):
                self._takes_items |= not _TAKING.isdisjoint(names_in(it.__code__))
            names = [name for name in it.__code__.co_names if name in it.__globals__]
            self.on_loss(self._clean_entries, it.__globals__, {name: it.__globals__[name] for name in names}, names)
        elif not is_opaque(kind):
            self.are_fleeting |= _may_cache(it)
            self.on_loss(self._clean_entries, attributes(it), attributes(it).copy())
        return parts(it)

    def _note_container(self, it: Any) -> None:
        self.are_fleeting |= type(it) is deque and bool(it)
        if container_kind(it) is not dict:
            self.on_loss(lambda length: _check_length(it, length) if self._takes_items else None, container_kind(it).__len__(it))
        if container_kind(it).__len__(it) > MOST_ITEMS:
            return
        if container_kind(it) is dict:
            self.on_loss(self._clean_entries, it, _copy(it))
        else:
            self.on_loss(self._check_items, it, _copy(it))

    def _is_tainted(self, value: Any) -> bool:
        """Whether it holds an object that the lost call has loaded."""
        found: dict[int, Any] = {}
        walk([value], lambda it: () if id(it) in self._seen else parts(it), found)
        return any(key in self.loaded and key not in self._seen for key in found)

    def _clean_cell(self, cell: CellType, before: list[Any]) -> None:
        if before and self._is_tainted(parts(cell)):
            [cell.cell_contents] = before

    def _check_items(self, it: Any, before: list[Any]) -> None:
        older = set(map(id, before))
        if any(id(item) not in older and self._is_tainted(item) for item in _copy(it)):
            raise UsedUp(_STALE)

    def _clean_entries(self, it: dict[Any, Any], before: dict[Any, Any], keys: list[str] | None = None) -> None:
        for key in list(it) if keys is None else keys:
            if (value := dict.get(it, key)) is not before.get(key) and self._is_tainted(value):
                if id(value) not in self.loaded:
                    raise UsedUp(_STALE)
                if key in before:
                    it[key] = before[key]
                else:
                    it.pop(key, None)


def _may_cache(it: Any) -> bool:
    """Whether it has a cached property that a call could fill."""
    kind: type = type(it)
    return bool(_cached_properties(kind) - attributes(it).keys())


@functools.lru_cache(maxsize=4096)
def _cached_properties(kind: type) -> frozenset[str]:
    kinds = (
        (name, type(it).__name__.lower()) for base in kind.__mro__ for name, it in vars(base).copy().items() if _is_getter(it)
    )
    return frozenset(name for name, its in kinds if any(word in its for word in ("cache", "memo", "lazy", "reify")))


def _is_getter(it: Any) -> bool:
    return hasattr(type(it), "__get__")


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


def _check_same(container: Any, before: Any, owner: str) -> None:
    now = _copy(container)
    if type(now) is dict:
        now, before = [*now, *now.values()], [*before, *before.values()]
    if len(now) != len(before) or not all(map(_is_same, now, before)):
        raise UsedUp(f"an older {owner} has been changed")


def _is_same(now: Any, before: Any) -> bool:
    # Django wraps a file's name as it is first read.
    if now is before or attributes(now).get("name", _ABSENT) is before:
        return True
    return type(now) is type(before) and type(now) in (str, bytes, int, float) and bool(now == before)


def _check_length(container: Any, length: int) -> None:
    if len(container) < length:
        raise UsedUp(f"it has taken items from a {type(container).__name__}")


def _rewind(stream: Any, position: int) -> None:
    try:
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
    is_environ = type(it) is dict and "wsgi.input" in it
    is_request = (module := sys.modules.get("werkzeug.wrappers")) and issubclass(type(it), module.Request)
    if (is_environ or is_request) and id(it) not in inputs.own:
        inputs.are_fleeting = True
        return []
    if is_environ:
        inputs.replay(it, "wsgi.input")
        return []
    if is_request:
        inputs.replay(attributes(it), "stream")
        inputs.own.add(id(it.environ))
        for uploads in dict.values(attributes(it).get("files", {})):
            for upload in uploads:
                inputs.keep_upload(upload.stream)
        return inputs.keep_own(it)
    return None


keepers.append(_keep_wsgi)
