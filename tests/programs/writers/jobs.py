import sys
import uuid

from huey import SqliteHuey
from huey.bin.huey_consumer import consumer_main

from common import write

huey = SqliteHuey(filename="app.db")


@huey.task()
def shout(name):
    huey.put(f"ran {name} {uuid.uuid4()}", True)
    return name.upper()


def ask(name):
    assert shout(name).get(blocking=True, timeout=30, max_delay=0.2) == name.upper()


if sys.argv[1] == "consume":
    sys.argv[1] = "__main__.huey"
    consumer_main()
elif sys.argv[1] != "make":
    write(ask)
