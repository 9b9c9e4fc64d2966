"""One process of the application, in Python: `shop.py DRIVER REQUESTS`. drivers.py says how it is spoken to."""

import importlib
import json
import sys
import time
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path


@dataclass
class Request:
    kind: str
    resource: int
    customer: int
    day: int
    nights: int
    note: str

    @property
    def writes(self) -> bool:
        return self.kind not in ("search", "history")


def main(driver: str, plan: str) -> None:
    """A module's `connect` gives a function that serves a request, and returns how many bookings it has added, if any."""
    serve = importlib.import_module("shop_in_sql" if driver in ("python", "run") else f"shop_in_{driver}").connect(driver)
    requests = cycle(json.loads(Path(plan).read_text()))
    print("ready", flush=True)
    balance = 0
    for end in json.loads(input()):
        latencies, cpu = [], time.process_time()
        while (began := time.time()) < end:
            balance += serve(Request(**next(requests))) or 0
            latencies.append(time.time() - began)
    print(json.dumps({"cpu": time.process_time() - cpu, "balance": balance, "latencies": latencies}))


if __name__ == "__main__":
    main(*sys.argv[1:])
