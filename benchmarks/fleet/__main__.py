"""The parts of scripts/fleet that record what machines did, and report on it."""

import argparse
import sys
import tempfile
from pathlib import Path

import pack
import report
import sample

parser = argparse.ArgumentParser(description=__doc__)
steps = parser.add_subparsers(dest="step", required=True)
sampling, packing, reporting = (steps.add_parser(name) for name in ("sample", "pack", "report"))
sampling.add_argument("file", type=Path)
sampling.add_argument("parent", type=int)
sampling.add_argument("--disk", type=Path, default=Path(tempfile.gettempdir()))
for option in ("--name", "--server", "--url"):
    sampling.add_argument(option)
for path in ("results", "file"):
    packing.add_argument(path, type=Path)
for path in ("folder", "pagefold", "machines"):
    reporting.add_argument(path, type=Path)

asked = parser.parse_args()
if asked.step == "sample":
    sample.record(asked.file, asked.parent, asked.name, asked.disk, asked.server, asked.url)
elif asked.step == "pack":
    pack.write(asked.results, asked.file)
else:
    sys.exit(0 if report.show(asked.folder, asked.pagefold, asked.machines) else 1)
