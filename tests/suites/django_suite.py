"""Django's suites for its database layer, on the backend in our wheel."""

import os
import re
import subprocess
import tarfile
from fnmatch import fnmatchcase

from common import BUILT, HERE, JOBS, REPOSITORY, WORK, commits, differences, output

VERSION = "5.2.20"

# Every application of Django's tests that defines models counts as a database suite, and so do these.
WITHOUT_MODELS = ["db_utils", "migrations", "schema"]


def install():
    folder = WORK / "django"
    python, source = folder / "python/bin/python", folder / f"django-{VERSION}"
    pip = python, "-m", "pip", "--quiet"
    if not source.exists():
        output("/usr/bin/python3", "-m", "venv", folder / "python")
        output(*pip, "install", f"django=={VERSION}", "hatchling", "tblib")
        output(*pip, "download", "--no-deps", "--no-binary", "django", "--dest", folder, f"django=={VERSION}")
        with tarfile.open(folder / f"django-{VERSION}.tar.gz") as archive:
            archive.extractall(folder)
    wheel = "--force-reinstall", "--no-build-isolation", REPOSITORY / "clients/python"
    output(*pip, "install", *wheel, env=os.environ | {"PAGEFOLD_BUILT": str(BUILT)})
    return python, source / "tests"


def run(*applications):
    python, tests = install()
    with_models = {path.parent.name for pattern in ("*/models.py", "*/models/") for path in tests.glob(pattern)}
    applications = applications or sorted((with_models | set(WITHOUT_MODELS)) - {"gis_tests", "postgres_tests"})
    # --keepdb leaves the databases, whose versions prove that they were used.
    options = "--settings", "django_settings", "--noinput", "--keepdb", "--parallel", str(JOBS)
    with open(WORK / "django.log", "w") as log:
        environment = os.environ | {"PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1"}
        subprocess.run([python, "runtests.py", *options, *applications], cwd=tests, env=environment, stdout=log, stderr=log)
    text = (WORK / "django.log").read_text()
    summary = re.search(r"(?m)^(Ran \d+ tests.*)\n\n(.*)", text)
    failures = sorted(set(re.findall(r"(?m)^(?:FAIL|ERROR): \w+ \(([\w.]+)\)", text))) if summary else ["unfinished"]
    expected = differences("django_differences.txt")
    unexplained = [name for name in failures if not any(fnmatchcase(name, pattern) for pattern in expected)]
    print(f"{len(applications)} applications, {commits('test_django')} commits", *(summary.groups() if summary else ()), sep="\n")
    print(f"{len(unexplained)} failures unexplained; the log is {WORK / 'django.log'}", *unexplained, sep="\n")
    return not unexplained
