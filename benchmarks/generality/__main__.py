"""Counts how many of a real application's statements and commits are validated by rows, and says why the rest are not.

Each application fills a local file, which is imported. It is then used through its own web pages, on its own SQLite
driver, against a server that tries rows for every writer. The counts are those of `pagefold hot --statements`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

HERE = Path(__file__).parent
sys.path.append(str(HERE.parent / "orders"))

from place import REPOSITORY, servers

REDMINE = Path("/usr/share/redmine/bin/rails")
APPLICATIONS = {
    "django": [sys.executable, "-B", HERE / "django_admin.py"],
    "wagtail": [sys.executable, "-B", HERE / "wagtail_admin.py"],
    "wagtail-unindexed": [sys.executable, "-B", HERE / "wagtail_admin.py", "--unindexed"],
    "trac": [sys.executable, "-B", HERE / "trac_project.py"],
    "redmine": ["ruby", REDMINE, "runner", "--environment=production", HERE / "redmine.rb"],
}


def run(application, step, file, **settings):
    settings |= {"DATABASE": str(file), "DATABASE_URL": f"sqlite3:{file}", "RAILS_ENV": "production"}
    if application == "redmine":
        settings["RUBYOPT"] = f"-r{HERE / 'load_pagefold.rb'}"
    subprocess.run([*APPLICATIONS[application], step], env=os.environ | settings, cwd=file.parent, check=True)


def count(application, programs, folder):
    def pagefold(*arguments):
        return subprocess.run([programs / "pagefold", *arguments], check=True, stdout=subprocess.PIPE).stdout

    file = folder / application / "application.db"
    filled = file.with_name("filled.db")
    if not filled.exists():
        file.parent.mkdir(parents=True, exist_ok=True)
        file.unlink(missing_ok=True)
        run(application, "fill", file)
        pagefold("import", "--retire", file, application)
        pagefold("export", application, filled)
    else:
        pagefold("import", filled, application)
    extension = str(programs / "libpagefold.so")
    run(application, "use", file, PAGEFOLD_EXTENSION=extension, PAGEFOLD_FILES=f"{file.name}={application}",
        PAGEFOLD_WRITERS="many")
    report = json.loads(pagefold("hot", application, "--statements", "--json"))
    report["page_commits"] -= 1  # The import.
    return report


def show(application, report, is_verbose):
    def share(kind):
        good = report[f"row_{kind}"]
        total = good + report[f"page_{kind}"]
        return f"{good} of {total} {kind} ({good / max(total, 1):.1%})"

    print(f"{application}: {share('statements')} and {share('commits')} by rows", flush=True)
    reasons = Counter()
    for fallback in report["fallbacks"]:
        reasons[fallback["reason"]] += fallback["count"]
    for reason, total in reasons.most_common():
        print(f"{total:8}  {reason}")
        for fallback in report["fallbacks"]:
            if is_verbose and fallback["reason"] == reason:
                print(f"{fallback['count']:14}  {fallback['statement']}")


def main():
    parser = argparse.ArgumentParser(prog="scripts/bench-generality", description=__doc__)
    parser.add_argument("applications", nargs="*", help=f"any of {', '.join(APPLICATIONS)}; by default all")
    parser.add_argument("--programs", type=Path, default=REPOSITORY / "target/release", help="where the build is")
    parser.add_argument("--keep", type=Path, help="keep the filled files in this folder, for later runs")
    parser.add_argument("--verbose", action="store_true", help="show each statement that falls back")
    options = parser.parse_args()
    if unknown := set(options.applications) - set(APPLICATIONS):
        parser.error(f"there is no application {', '.join(unknown)}")
    programs = options.programs.resolve()
    os.environ["PAGEFOLD_FORCE_ROWS"] = "1"
    with tempfile.TemporaryDirectory() as folder, servers("server", programs, Path(folder)):
        for application in options.applications or APPLICATIONS:
            if application == "redmine" and not REDMINE.exists():
                print("redmine: not installed")
                continue
            report = count(application, programs, (options.keep or Path(folder)).resolve())
            show(application, report, options.verbose)


main()
