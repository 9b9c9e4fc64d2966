import sys

from diskcache import Cache

from common import write

cache = Cache(".")


def add(name):
    with cache.transact():
        cache.set(cache.incr("count"), name)


if sys.argv[1] != "make":
    write(add)
