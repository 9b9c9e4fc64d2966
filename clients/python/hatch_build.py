"""Puts the extension and the command in the wheel. PAGEFOLD_BUILT names a folder that has them already."""

import os
import subprocess
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Native(BuildHookInterface):
    def initialize(self, version, build_data):
        built = os.environ.get("PAGEFOLD_BUILT")
        if not built:
            repository = Path(self.root).parents[1]
            subprocess.run(
                ["cargo", "build", "--release", "--target-dir", "target"], cwd=repository, check=True
            )
            built = repository / "target/release"
        build_data["force_include"][f"{built}/libpagefold.so"] = "pagefold/libpagefold.so"
        build_data["shared_scripts"][f"{built}/pagefold"] = "pagefold"
        # Nothing in it is linked to Python, so one wheel serves every version.
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_").replace(".", "_")
