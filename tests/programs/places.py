"""Where a program's database is, and how the program is started there."""

import os
import shutil
import signal
import subprocess
from collections import Counter
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
#: No step takes nearly so many seconds unless it hangs.
LONGEST = 180


class Hung(Exception):
    pass


@dataclass
class Outcome:
    #: The name of each operation that the program said had succeeded.
    acknowledged: list = field(default_factory=list)
    #: How many failed, for each reason.
    failures: Counter = field(default_factory=Counter)
    seconds: float = 0.0


def output(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=LONGEST, **options)
    if result.returncode:
        raise RuntimeError(f"{command} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


@contextmanager
def running(command, folder, environment, **options):
    """A process that logs to the folder's `log`, and is killed in the end with all that it has started."""
    with open(folder / "log", "a") as log:
        options = {"stdout": log, "stderr": log, "text": True, "start_new_session": True, **options}
        with subprocess.Popen(command, cwd=folder, env=os.environ | environment, **options) as process:
            try:
                yield process
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)


class LocalFile:
    name = "file"
    #: Whether `import pagefold` works in what is started.
    has_package = False

    @contextmanager
    def holding(self, file):
        """Gives a function that returns a local file with the database's present contents."""
        yield lambda: file

    def start(self, command, folder, environment={}, *, has_own_sqlite=False, **options):
        return running(command, folder, environment, **options)


class Pagefold:
    name = "pagefold"
    has_package = True

    def __init__(self, programs):
        self.programs = programs.resolve()
        self.launcher = self.command = self.programs / "pagefold"

    @contextmanager
    def holding(self, file):
        folder = file.parent
        serve = [self.command, "serve", "--listen=127.0.0.1:0", "--data=server"]
        with running(serve, folder, {"PAGEFOLD_LOG": "warn"}, stdout=subprocess.PIPE) as server:
            self.environment = {
                "PAGEFOLD_URL": server.stdout.readline().strip().removeprefix("PAGEFOLD_URL="),
                "PAGEFOLD_FILES": f"{file.name}=shop",
            }
            if file.exists():
                self.ask("import", "--retire", file, "shop")
            self.install(folder / "packages")
            yield lambda: self.export(file)

    def install(self, packages):
        """This checkout's packages for Python and Node, around the extension that is being tested."""
        for language, source in ("python", "clients/python/pagefold"), ("node", "clients/node"):
            package = shutil.copytree(REPOSITORY / source, packages / language / "pagefold")
            (package / "libpagefold.so").symlink_to(self.programs / "libpagefold.so")
        self.environment["PYTHONPATH"] = str(packages / "python")
        self.environment["NODE_PATH"] = f"{packages / 'node'}:{os.environ['NODE_PATH']}"

    def export(self, file):
        left = file.read_bytes() if file.exists() else b""
        assert not left or left.startswith(b"This SQLite database has moved to Pagefold"), f"the program wrote {file}"
        self.ask("export", "shop", exported := file.with_name("exported"))
        return exported

    def ask(self, *arguments):
        return output(self.command, *arguments, env=os.environ | self.environment)

    def start(self, command, folder, environment={}, *, has_own_sqlite=False, **options):
        if has_own_sqlite:
            environment = environment | {"NODE_OPTIONS": "--require pagefold/register"}
        return running([self.launcher, "run", "--", *command], folder, self.environment | environment, **options)


class Earlier(Pagefold):
    """An earlier release's server and extension. It has no `pagefold run`, so it borrows this one's."""

    name = "earlier"
    has_package = False

    def __init__(self, programs, earlier):
        super().__init__(earlier)
        self.lender = programs.resolve()

    def install(self, packages):
        super().install(packages)
        for name in "pagefold", "libpagefold_preload.so":
            shutil.copy(self.lender / name, packages)
        (packages / "libpagefold.so").symlink_to(self.programs / "libpagefold.so")
        self.launcher = packages / "pagefold"
