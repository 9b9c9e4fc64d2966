"""The examples whose languages CI does not have, and a tool that loads the extension too late."""

import os
import sqlite3
import subprocess
from contextlib import closing

from places import REPOSITORY, output

EXAMPLES = REPOSITORY / "examples"


def run(pagefold, folder):
    extension = pagefold.programs / "libpagefold.so"
    with pagefold.holding(folder / "shop.sqlite3") as contents:
        files = os.environ | pagefold.environment
        plain = files | {"PAGEFOLD_FILES": ""}
        rails = [pagefold.command, "run", "--", "ruby", EXAMPLES / "shop_rails.rb"]
        output(*rails, cwd=folder, env=files | {"PAGEFOLD_WRITERS": "many"})
        go = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "GOCACHE": str(folder / "go")}
        output("go", "run", "-tags", "libsqlite3", EXAMPLES / "shop.go", extension, cwd=folder, env=plain | go)
        java = ["java", "-cp", "/usr/share/java/sqlite-jdbc.jar", "-Djava.library.path=" + jni_folder()]
        output(*java, EXAMPLES / "Shop.java", extension, cwd=folder, env=plain)

        insert = ["sqlite-utils", "shop.sqlite3", "INSERT INTO visits VALUES ('sqlite-utils')"]
        output(pagefold.command, "run", "--", *insert, cwd=folder, env=files)
        late = subprocess.run([*insert, "--load-extension", extension], cwd=folder, env=files, capture_output=True)
        with closing(sqlite3.connect(contents())) as db:
            [(visits,)] = db.execute("SELECT group_concat(client) FROM visits")
    print(f"{'examples':17} {pagefold.name:9} {visits}")
    return visits == "rails,go,java,sqlite-utils" and b"open as a local file already" in late.stderr


def jni_folder():
    return f"/usr/lib/{output('dpkg-architecture', '--query', 'DEB_HOST_MULTIARCH').strip()}/jni"
