"""One application process: it places orders back to back, retries busy errors, and counts."""

import random
import time
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

import pagefold

from work import Declined, Receipt, Request, WrongAnswer

FIRST_BACKOFF, LAST_BACKOFF = 0.001, 0.064


class Commit(NamedTuple):
    """The times are on the monotonic clock, which all processes share."""

    receipt: Receipt
    asked: float
    acknowledged: float


@dataclass
class Tally:
    #: Attempts in the measured time, by how they ended.
    endings: Counter = field(default_factory=Counter)
    latencies: list[float] = field(default_factory=list)
    cpu_seconds: float = 0.0
    #: Those of the warm-up too.
    commits: list[Commit] = field(default_factory=list)
    #: The references of orders that met another error than a busy one, which may or may not be saved, with its text.
    in_doubt: dict[str, str] = field(default_factory=dict)
    complaints: list[str] = field(default_factory=list)


class Writer:
    def __init__(self, place, products, start, end):
        self.place, self.products, self.start, self.end = place, products, start, end
        self.tally = Tally()

    def run(self):
        self.place_until(self.start)
        cpu_before = time.process_time()
        self.place_until(self.end)
        self.tally.cpu_seconds = time.process_time() - cpu_before
        return self.tally

    def place_until(self, moment):
        while time.monotonic() < moment:
            self.serve(Request.draw(self.products))

    def serve(self, request):
        began, backoff = time.monotonic(), FIRST_BACKOFF
        while True:
            ending, now = self.attempt(request), time.monotonic()
            self.tally.endings[ending] += self.start <= now < self.end
            if ending != "busy" or now >= self.end:
                break
            time.sleep(random.uniform(0, backoff))
            backoff = min(2 * backoff, LAST_BACKOFF)
        # A request that outlasts the run still shows in the latency, or starvation would look good.
        if now >= self.start:
            self.tally.latencies.append(now - began)

    def attempt(self, request):
        asked = None

        def before_commit():
            nonlocal asked
            # `transaction` calls its function again after a busy commit.
            self.tally.endings["busy"] += asked is not None and self.start <= time.monotonic() < self.end
            if request.is_abandoned:
                raise Declined
            asked = time.monotonic()

        try:
            receipt = self.place(request, before_commit)
        except Declined:
            return "abandoned"
        except WrongAnswer as complaint:
            self.tally.complaints.append(str(complaint))
            return "wrong"
        except Exception as error:
            if pagefold.is_busy(error):
                return "busy"
            self.tally.in_doubt[request.reference] = repr(error)[:200]
            return "error"
        self.tally.commits.append(Commit(receipt, asked, time.monotonic()))
        return "committed"
