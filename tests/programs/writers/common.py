import sys


def write(operation):
    """Does what ../workers.py asks of a writer."""
    writer, rounds = sys.argv[-2:]
    print("ready", flush=True)
    sys.stdin.read()
    for round in range(int(rounds)):
        try:
            operation(name := f"new-{writer}-{round}")
            print("done", name, flush=True)
        except Exception as error:
            print("failed", repr(error), flush=True)
