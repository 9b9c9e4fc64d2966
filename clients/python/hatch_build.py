"""Puts the extension and the command in the wheel. PAGEFOLD_BUILT names a folder that has them already.

With PAGEFOLD_BUILT=none, and where they can't run, the wheel has neither and installs on any platform.
"""

import os
import platform
import subprocess
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Native(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        built = os.environ.get("PAGEFOLD_BUILT")
        self.stripped = tempfile.TemporaryDirectory()
        if built == "none" or platform.libc_ver()[0] != "glibc":
            return
        if not built:
            repository = Path(self.root).parents[1]
            subprocess.run(
                ["cargo", "build", "--release", "--target-dir", "target"], cwd=repository, check=True
            )
            built = str(repository / "target/release")
        for kind, name, place in [
            ("force_include", "libpagefold.so", "pagefold/libpagefold.so"),
            ("shared_scripts", "pagefold", "pagefold"),
            # `pagefold run` looks for these beside its own folder, and knows nothing of Python's.
            ("shared_data", "libpagefold.so", "lib/pagefold/libpagefold.so"),
            ("shared_data", "libpagefold_preload.so", "lib/pagefold/libpagefold_preload.so"),
        ]:
            copy = f"{self.stripped.name}/{kind}-{name}"
            subprocess.run(["strip", "-o", copy, f"{built}/{name}"], check=True)
            build_data[kind][copy] = place
        # Nothing in it is linked to Python, so one wheel serves every version.
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_").replace(".", "_")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self.stripped.cleanup()
