"""Stands between the clients and a server, and fails the k-th request of the client under test."""

import enum
import socket
import struct
import threading

#: The client under test has this in its token, which it sends after its greeting and its introduction.
VICTIM = "victim"

# The little of the protocol that is needed here. postcard numbers the variants in crates/protocol in order.
GREETING_BYTES = 9
HEADER = struct.Struct("<II")
ONE_WAY = 0
TRANSACTION, NAMED = 0, 10
BEGIN, PREFETCH, LOOK_UP, ADVISORY_LOCK, COMMIT = 0, 2, 3, 5, 7
BEGIN_WRITING, ACQUIRE, COMMIT_ROWS, PREDICATE_LOCK = 12, 13, 14, 15
LOCK, COMMIT_LOCKED, CONFIRM_RESERVATION = 17, 18, 20
#: Each counts as a `COMMIT`.
COMMIT_FROM, COMMIT_BY, COMMIT_DATED = 33, 35, 36
#: A thread sends this by the clock while a lock is held, and again if it fails. It is no step of the transaction.
#: The first form is for a server whose version is not known yet.
RECLAIMS = (22, 23)
CAN_LOSE = (ADVISORY_LOCK, COMMIT, ACQUIRE, COMMIT_ROWS, PREDICATE_LOCK, LOCK, COMMIT_LOCKED)
NO_PAGES = bytes([0, 1, 2, 0])
STALE = bytes([0, 1, 7, 0, 2])
#: An epoch follows.
NOT_SAVED = bytes([0, 1, 8])
ABANDONED = bytes([1, 3])
UNAVAILABLE = bytes([1, 4, 6]) + b"outage"
DROPPED = bytes([1, 5])
DENIED = bytes([1, 8, 6]) + b"denied"
#: Too many requests, and no time to stay away for.
OVERLOADED = bytes([1, 13, 0, 0, 0])

#: An outage ends after this many refusals, even if the application has not yet been told of any.
LONGEST_OUTAGE = 5


class Fault(enum.Enum):
    """A client takes `UNAVAILABLE` exactly as it takes a timeout, so nobody has to wait for one."""

    REFUSAL = "one request is refused"
    LASTING_REFUSAL = "one request is refused, and so is the question whether it is worth trying again"
    OUTAGE = "a request is carried out, its answer is lost, and the next ones are refused"
    OVERLOAD = "one request finds the server overloaded"
    CONFLICT = "one advisory lock or commit is told that it has lost"


class Proxy:
    def __init__(self, port, server_port):
        self.server = ("127.0.0.1", server_port)
        self.arm(None, 0)
        start(self.accept, socket.create_server(("127.0.0.1", port)))

    def arm(self, fault, k):
        """Fails the victim's request number `k`, counting from 0, with a `Fault` or with these bytes for an answer.

        A function gives the answer to that request and to every later one.
        """
        self.fault, self.countdown = fault, k
        self.has_struck, self.refusals_left = False, 0
        #: Whether the victim has asked for a new snapshot since the fault.
        self.has_begun_again = False
        #: The kinds of request that the victim has made since.
        self.kinds = set()
        #: What each of `RECLAIMS` gets in place of the server's answer.
        self.answer_to_reclaims = None

    def disarm(self):
        self.fault, self.refusals_left, self.answer_to_reclaims = None, 0, None

    def end_outage(self):
        self.refusals_left = 0

    def accept(self, listener):
        while True:
            client, _ = listener.accept()
            Link(self, client, socket.create_connection(self.server))

    def decide(self, body):
        """Returns whether the server should get a request, and the answer to give in place of its own, if any."""
        kind = kind_of(body)
        if kind in RECLAIMS:
            return self.answer_to_reclaims is None, self.answer_to_reclaims
        self.kinds.add(kind)
        self.has_begun_again |= self.has_struck and takes_snapshot(body)
        if self.refusals_left:
            self.refusals_left -= 1
            return False, UNAVAILABLE
        if kind == CONFIRM_RESERVATION and self.fault is Fault.LASTING_REFUSAL and self.has_struck:
            # A commit whose rows are out is tried again for as long as its owner answers this. It is to fail here.
            return False, UNAVAILABLE
        if callable(self.fault) and self.countdown <= 0:
            self.has_struck = True
            return False, self.fault()
        if self.fault is None or self.has_struck or self.fault is Fault.CONFLICT and kind not in CAN_LOSE:
            return True, None
        self.countdown -= 1
        if self.countdown >= 0:
            # A server may leave out any page that is asked for ahead of time. Then each takes its own request.
            return (False, NO_PAGES) if kind in (PREFETCH, LOOK_UP) else (True, None)
        self.has_struck = True
        if self.fault is Fault.OUTAGE:
            self.refusals_left = LONGEST_OUTAGE
            return True, ABANDONED
        answers = {Fault.REFUSAL: UNAVAILABLE, Fault.LASTING_REFUSAL: UNAVAILABLE}
        answers |= {Fault.OVERLOAD: OVERLOADED, Fault.CONFLICT: STALE}
        return False, answers.get(self.fault, self.fault)


class Link:
    """One client's socket, and the one that stands for it at the server."""

    def __init__(self, proxy, client, server):
        self.proxy, self.client, self.server = proxy, client, server
        self.replacements, self.answering = {}, threading.Lock()
        for end in (client, server):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        start(self.pass_requests)
        start(self.pass_answers)

    def pass_requests(self):
        is_victim = False
        for number, (request, body) in enumerate(frames(self.client, self.server)):
            is_victim |= number < 3 and VICTIM.encode() in body
            is_step = is_victim and request != ONE_WAY and body[0] in (TRANSACTION, NAMED)
            is_passed, answer = self.proxy.decide(without_hold(body)) if is_step else (True, None)
            if is_passed:
                self.replacements[request] = answer
                send(self.server, request, body)
            else:
                self.answer(request, answer)

    def pass_answers(self):
        for request, body in frames(self.server, self.client):
            self.answer(request, self.replacements.pop(request, None) or body)

    def answer(self, request, body):
        with self.answering:
            send(self.client, request, body)


def without_hold(body):
    """The plain form of a step. One that names a hold has that number after its handle, and then a zero for no note."""
    ends = [at for at, byte in enumerate(body[:48]) if byte < 0x80]
    return bytes([TRANSACTION]) + body[1 : ends[2] + 1] + body[ends[4] + 1 :] if body[0] == NAMED else body


def kind_of(body):
    """The variant of a transaction's request, which follows three numbers: its own, a database and a handle."""
    ends = [at for at, byte in enumerate(body[:32]) if byte < 0x80]
    return COMMIT if body[ends[3]] in (COMMIT_FROM, COMMIT_BY, COMMIT_DATED) else body[ends[3]]


def takes_snapshot(body):
    """A request for the lock does, if it has no position. That follows its variant and an optional version."""
    if kind_of(body) != LOCK:
        return kind_of(body) in (BEGIN, BEGIN_WRITING)
    numbers = [byte for byte in body[:48] if byte < 0x80][4:]
    return numbers[1 + numbers[0]] == 0


def frames(source, destination):
    """Passes the greeting on, and yields each request id and body. When one socket ends, so does the other."""
    with source, source.makefile("rb") as stream:
        try:
            destination.sendall(stream.read(GREETING_BYTES))
            while header := stream.read(HEADER.size):
                length, request = HEADER.unpack(header)
                yield request, stream.read(length)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def send(destination, request, body):
    try:
        destination.sendall(HEADER.pack(len(body), request) + body)
    except OSError:
        pass  # Its reader finds that the socket has closed.


def start(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
