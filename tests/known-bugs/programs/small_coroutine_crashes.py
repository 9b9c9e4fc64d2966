#!/usr/bin/python3
"""A coroutine with a stack of its own of 16 KB, which is enough for a local file, dies with SIGSEGV as it opens a database.

Cause: nothing tells where such a stack ends, so the extension lends it none. The control has 256 KB.
"""

import sys

from rig.applications import serve, under_run
from rig.packages import must
from rig.processes import call
from rig.script import TMP, verdict

PROGRAM = """
    #include <stdlib.h>
    #include <sys/mman.h>
    #include <ucontext.h>
    int sqlite3_open(const char *, void **), sqlite3_exec(void *, const char *, void *, void *, void *), code = 1;
    char *name;
    void work(void) {
        void *db;
        code = sqlite3_open(name, &db) || sqlite3_exec(db, "CREATE TABLE t(n); INSERT INTO t VALUES (1)", 0, 0, 0);
    }
    int main(int count, char **words) {
        static ucontext_t caller, coroutine;
        size_t size = atoi(words[2]) * 1024, guard = 1 << 20;
        char *stack = (char *)mmap(0, guard + size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + guard;
        if (mprotect(stack, size, PROT_READ | PROT_WRITE) || getcontext(&coroutine)) return 1;
        name = words[1], coroutine.uc_stack.ss_sp = stack, coroutine.uc_stack.ss_size = size, coroutine.uc_link = &caller;
        makecontext(&coroutine, work, 0);
        return swapcontext(&caller, &coroutine) || code;
    }
"""
serve(None)
with open(TMP + "/program.c", "w") as source:
    source.write(PROGRAM)
must(call(["cc", "program.c", "-o", "program", "-l:libsqlite3.so.0"], cwd=TMP))
must(call(["./program", "local.db", "16"], cwd=TMP))
code = call([*under_run("app.db=shop"), "./program", "app.db", "256" if "control" in sys.argv[2:] else "16"], cwd=TMP).returncode
verdict(code != 0, f"the program ended with {code}")
