"""What an order asks for, and what placing it gave. Each ORM's `Shop.place` turns the one into the other."""

import random
from typing import NamedTuple

OPENING_STOCK = 1_000_000
CUSTOMERS = 10_000


class Line(NamedTuple):
    product: int
    quantity: int
    #: It is written under a savepoint like the others, and then rolled back.
    is_declined: bool


class Request(NamedTuple):
    #: Tells its order from every other, whatever id that gets.
    reference: str
    customer: int
    lines: list[Line]
    #: All of it is written, and then the transaction is rolled back.
    is_abandoned: bool

    @classmethod
    def draw(cls, products):
        chosen = random.sample(range(1, products + 1), random.randint(1, 5))
        lines = [Line(it, random.randint(1, 3), it != chosen[0] and random.random() < 0.1) for it in chosen]
        return cls(random.randbytes(12).hex(), random.randint(1, CUSTOMERS), lines, random.random() < 0.02)


class Receipt(NamedTuple):
    """An order as the application saw it."""

    id: int
    reference: str
    cents: int
    #: The id, product and quantity of each.
    items: list[tuple[int, int, int]]


class Declined(Exception):
    """Rolls back a savepoint or a transaction."""


class WrongAnswer(Exception):
    pass


def price_of(product):
    return 100 + product * 7919 % 9900


def expect(holds, complaint):
    if not holds:
        raise WrongAnswer(complaint)
