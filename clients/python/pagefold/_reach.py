"""The objects that a function can reach by its arguments, its closure and the globals that it names.

Looking runs none of the program's code, so a lazy object stays lazy. That is why this asks `type`, and never `isinstance`.
"""

import functools
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import islice
from types import BuiltinMethodType, CellType, CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any

CONTAINERS = (dict, list, set, deque)

# The nearest come first, and a long container does not crowd out its neighbours.
_MOST_OBJECTS, MOST_ITEMS = 5000, 1000
_ATOMS = frozenset({str, bytes, int, float, bool, type(None)})
# Their objects are machinery, such as connections and loggers, apart from the few that carry a program's data.
_MACHINERY = sys.stdlib_module_names | {"asgiref", "django", "flask", "gevent", "pagefold", "sqlalchemy", "werkzeug"}
_CARRIERS = (
    *("argparse", "codecs", "tempfile", "types"),
    *("django.core.files", "django.db.backends.utils", "flask.ctx", "werkzeug.datastructures"),
)


def walk(roots: Iterable[Any], visit: Callable[[Any], Iterable[Any]], seen: dict[int, Any]) -> None:
    """Gives `visit` each object that is not yet in `seen`, and goes on to those that it returns."""
    waiting, most = deque(roots), len(seen) + _MOST_OBJECTS
    while waiting and len(seen) < most:
        it = waiting.popleft()
        if type(it) not in _ATOMS and id(it) not in seen:
            seen[id(it)] = it
            waiting.extend(visit(it))


def attributes(it: Any) -> dict[str, Any]:
    try:
        found = object.__getattribute__(it, "__dict__")
    except (AttributeError, RuntimeError, TypeError):
        return {}
    return found if type(found) is dict else {}


def container_kind(it: Any) -> Any:
    """The built-in container from which it derives, if any."""
    return next((kind for kind in CONTAINERS if issubclass(type(it), kind)), None)


def parts(it: Any) -> list[Any]:
    """What can be reached from it in one step."""
    kind: type = type(it)
    if kind is FunctionType:
        return [*(it.__closure__ or ()), *(it.__defaults__ or ()), it.__kwdefaults__, *named_globals(it)]
    if kind is CellType:
        with suppress(ValueError):
            return [it.cell_contents]
    if kind is MethodType:
        return [it.__self__, it.__func__]
    if kind is BuiltinMethodType:
        return [it.__self__]
    if issubclass(kind, functools.partial):
        return [it.func, *it.args, *it.keywords.values()]
    if base := tuple if issubclass(kind, tuple) else container_kind(it):
        # Another thread may be changing it.
        with suppress(RuntimeError):
            return list(islice(dict.values(it) if base is dict else base.__iter__(it), MOST_ITEMS))
    return [] if is_opaque(kind) else [*attributes(it).values(), *_slots(it)]


def handed(it: Any) -> list[Any]:
    """Of those, the ones that a function has as its arguments or in its closure."""
    if type(it) is FunctionType:
        return [*(it.__closure__ or ()), *(it.__defaults__ or ())]
    return parts(it) if type(it) in (CellType, MethodType, functools.partial, tuple) else []


def is_opaque(kind: type) -> bool:
    return issubclass(kind, type | ModuleType) or is_machinery(kind.__module__)


def named_globals(function: Any) -> list[Any]:
    """Those of its own module, and of the modules that it names."""
    if is_machinery(function.__globals__.get("__name__")):
        return []
    names = names_in(function.__code__)
    found = [function.__globals__.get(name) for name in names]
    return found + [vars(module).get(name) for module in found if type(module) is ModuleType for name in names]


@functools.lru_cache(maxsize=4096)
def names_in(code: CodeType) -> frozenset[str]:
    return frozenset(code.co_names).union(*(names_in(it) for it in code.co_consts if type(it) is CodeType))


def is_machinery(module: object) -> bool:
    return str(module).partition(".")[0] in _MACHINERY and not str(module).startswith(_CARRIERS)


def _slots(it: Any) -> Iterator[Any]:
    for kind in type(it).__mro__:
        for slot in list(vars(kind).values()) if "__slots__" in vars(kind) else ():
            if type(slot) is MemberDescriptorType:
                with suppress(AttributeError):
                    yield slot.__get__(it)
