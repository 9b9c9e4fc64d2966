"""For scripts about the callers of a gateway, whose errors are part of the verdict."""

import resource

from .gateway import CLOSE, Stream
from .script import give_up_if_a_thread_fails

give_up_if_a_thread_fails()


class Caller(Stream):
    """A stream that starts anew after a request has been refused whole."""

    def __init__(self, gateway, name, token=None):
        super().__init__(gateway.port, name, token)

    def send(self, *requests):
        try:
            return super().send(*requests)
        except Exception:
            self.baton = None
            raise

    def close(self):
        self.send(CLOSE)

    def script(self, sql):
        """Also closes the stream."""
        self.result({"type": "sequence", "sql": sql}, CLOSE)


def outcome(call, *arguments):
    """Its result, or the error."""
    try:
        return call(*arguments)
    except Exception as error:
        return error


def allow_many_sockets():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
