"""Django's suites for its database layer, on the backend in our wheel."""

import os
import re
import subprocess
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor

from common import BUILT, HERE, JOBS, REPOSITORY, WORK, are_explained, commits, output

VERSION = "5.2.20"

# Every application of Django's tests that defines models counts as a database suite, and so do these.
WITHOUT_MODELS = ["db_utils", "migrations", "schema"]

# These race the clock or start servers, so a busy machine can fail them. The word `steady` stands for all the others.
UNSTEADY = set(
    """admin_changelist admin_filters admin_inlines admin_views admin_widgets auth_tests cache file_storage forms_tests
    generic_views i18n serializers servers sessions_tests sitemaps_tests test_runner test_utils timezones utils_tests
    view_tests""".split()
)


def install():
    folder = WORK / "django"
    python, source = folder / "python/bin/python", folder / f"django-{VERSION}"
    pip = python, "-m", "pip", "--quiet"
    if not source.exists():
        output("/usr/bin/python3", "-m", "venv", folder / "python")
        output(*pip, "install", f"django=={VERSION}", "hatchling")
        output(*pip, "download", "--no-deps", "--no-binary", "django", "--dest", folder, f"django=={VERSION}")
        with tarfile.open(folder / f"django-{VERSION}.tar.gz") as archive:
            archive.extractall(folder)
    wheel = "--force-reinstall", "--no-build-isolation", REPOSITORY / "clients/python"
    output(*pip, "install", *wheel, env=os.environ | {"PAGEFOLD_BUILT": str(BUILT)})
    return python, source / "tests"


def run_application(python, tests, application, engine):
    """Returns the number of tests, the number skipped, and the names of those that failed."""
    log = WORK / "django" / f"{application}.{engine}.log"
    settings = {"PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1", "ENGINE": engine}
    # --keepdb leaves the databases, whose versions prove that they were used.
    options = "--settings", "django_settings", "--noinput", "--keepdb", "--parallel", "1"
    with tempfile.TemporaryDirectory(dir=WORK) as folder, open(log, "w") as out:
        environment = os.environ | settings | {"APPLICATION": application}
        command = "timeout", "900", python, tests / "runtests.py", *options, application
        subprocess.run(command, cwd=folder, env=environment, stdout=out, stderr=out)
    text = log.read_text()
    if not (summary := re.search(r"(?m)^Ran (\d+) test.*\n\n(?:.*skipped=(\d+))?", text)):
        return 0, 0, {f"{application}.unfinished"}
    return (
        int(summary[1]),
        int(summary[2] or 0),
        set(re.findall(r"(?m)^(?:FAIL|ERROR): \w+ \(([\w.]+)\)", text)),
    )


def run(*applications):
    python, tests = install()
    with_models = {
        path.parent.name for pattern in ("*/models.py", "*/models/") for path in tests.glob(pattern)
    }
    every = (with_models | set(WITHOUT_MODELS)) - {"gis_tests", "postgres_tests"}
    applications = sorted(every - UNSTEADY if applications == ("steady",) else applications or every)

    def compare(application):
        ran, skipped, failed = run_application(python, tests, application, "pagefold.django.sqlite3")
        on_a_file = failed and run_application(python, tests, application, "django.db.backends.sqlite3")[2]
        # A broken installation finishes nowhere, which is no excuse.
        on_a_file = on_a_file - {f"{application}.unfinished"}
        return ran, skipped, sorted(failed & on_a_file), sorted(failed - on_a_file)

    with ThreadPoolExecutor(JOBS) as pool:
        ran, skipped, also_on_a_file, differ = zip(*pool.map(compare, applications))
    also_on_a_file, differ = sum(also_on_a_file, []), sum(differ, [])
    print(
        f"{len(applications)} applications, {sum(ran)} tests, {sum(skipped)} skipped, {commits('test_')} commits"
    )
    print(f"{len(also_on_a_file)} fail on a local file too, and {len(differ)} only here")
    return are_explained(differ, "django_differences.txt", logs=WORK / "django")
