"""A gateway, and callers who speak Hrana to it with no library."""

import base64
import http.client
import json

from .programs import pf, start
from .script import TMP, succeeded

CLOSE = {"type": "close"}


class Refused(Exception):
    """One of Hrana's errors, with the HTTP status if it is for the whole request."""

    def __init__(self, error, status=200):
        super().__init__(status, error)
        self.code, self.message, self.status = error["code"], error["message"], status


def gateway(*more, port=0, **options):
    return start("gateway", "--listen", f"127.0.0.1:{port}", *more, **options)


def make_keys():
    """Returns the options for whoever is to ask for tokens."""
    with open(TMP + "/trusted", "w") as trusted:
        trusted.write(succeeded(pf("token", "keygen", TMP + "/key")))
    return "--token-keys", TMP + "/trusted"


def token(scope, access="write", *more):
    return succeeded(pf("token", "--key", TMP + "/key", "--database", scope, "--access", access, *more)).strip()


def encode(value):
    if isinstance(value, bytes):
        return {"type": "blob", "base64": base64.b64encode(value).decode()}
    kind = {int: "integer", float: "float", str: "text", type(None): "null"}[type(value)]
    return {"type": kind, "value": str(value) if kind == "integer" else value}


def decode(value):
    if value["type"] == "blob":
        return base64.b64decode(value["base64"] + "==")
    return int(value["value"]) if value["type"] == "integer" else value.get("value")


def statement(sql, *arguments):
    return {"sql": sql, "args": [encode(it) for it in arguments]}


def execute(sql, *arguments):
    return {"type": "execute", "stmt": statement(sql, *arguments)}


def transaction(*statements, begin="BEGIN IMMEDIATE"):
    """A batch as libSQL's clients send it."""
    steps = [{"stmt": statement(begin)}]
    for stmt in [*statements, statement("COMMIT")]:
        steps.append({"stmt": stmt, "condition": {"type": "ok", "step": len(steps) - 1}})
    unsaved = {"type": "not", "cond": {"type": "ok", "step": len(steps) - 1}}
    return {"type": "batch", "batch": {"steps": [*steps, {"stmt": statement("ROLLBACK"), "condition": unsaved}]}}


def rows(result):
    return [tuple(map(decode, row)) for row in result["rows"]]


def refusal(call, *arguments, **options):
    try:
        answer = call(*arguments, **options)
    except Refused as refused:
        return refused
    raise AssertionError(f"{str(arguments)[:300]} was answered with {str(answer)[:300]}")


class Stream:
    """Once it has been closed, its next request opens another."""

    def __init__(self, port, name, token=None, baton=None):
        self.port, self.name, self.token, self.baton = port, name, token, baton

    def http(self, method, path="", body=None, **headers):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=120)
        headers |= {"Authorization": "Bearer " + self.token} if self.token else {}
        try:
            link.request(method, f"/db/{self.name}/{path}", body if body is None else json.dumps(body), headers)
            response = link.getresponse()
            text = response.read()
        finally:
            link.close()
        if response.status != 200:
            raise Refused(json.loads(text), response.status)
        return text

    def send(self, *requests, **headers):
        answer = json.loads(self.http("POST", "v3/pipeline", {"baton": self.baton, "requests": requests}, **headers))
        self.baton = answer["baton"]
        return answer["results"]

    def result(self, request, *more):
        first = self.send(request, *more)[0]
        if first["type"] == "error":
            raise Refused(first["error"])
        return first["response"].get("result")

    def run(self, sql, *arguments):
        return rows(self.result(execute(sql, *arguments)))

    def once(self, sql, *arguments):
        """Also closes the stream."""
        return rows(self.result(execute(sql, *arguments), CLOSE))

    def batch(self, *statements, **options):
        """The statements' results. Also closes the stream."""
        result = self.result(transaction(*statements, **options), CLOSE)
        for error in filter(None, result["step_errors"]):
            raise Refused(error)
        return result["step_results"][1:-2]
