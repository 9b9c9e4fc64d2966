#!/usr/bin/python3
"""After a jump out of a callback, a thread saves part of a failed transaction on a connection that another thread has opened.

Cause: that has the address of the connection which was left, so the thread's statements passed for the extension's own.
The program has an allocator that is sure to give that address again. The control makes no jump.
"""

from rig.connections import SERIES
from rig.lone import elsewhere
from rig.processes import call, sh
from rig.programs import extension, serve
from rig.script import CONTROL, TMP, succeeded, verdict

PROGRAM = r"""
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static sqlite3_mem_methods usual, ours;
static sqlite3 *db;
static void *spare;
static jmp_buf outside;
static void put(void *p) { if (p == db) spare = p; else usual.xFree(p); }
static void *get(int n) {
    void *p = spare;
    return p && usual.xRoundup(n) == usual.xSize(p) ? (spare = 0, p) : usual.xMalloc(n);
}
static int run(const char *sql) { return sqlite3_exec(db, sql, 0, 0, 0); }
static int leave(void *unused) {
    const char *newest = sqlite3_sql(sqlite3_next_stmt(db, 0));
    if (newest && !strncmp(newest, "PRAGMA", 6)) longjmp(outside, 1);
    return 0;
}
static void *reopen(void *unused) {
    for (sqlite3_stmt *it; db && (it = sqlite3_next_stmt(db, 0));) sqlite3_finalize(it);
    sqlite3_close(db);
    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX;
    sqlite3_open_v2("file:shop?vfs=pagefold", &db, flags, 0);
    sqlite3_busy_timeout(db, 20000);
    return 0;
}
int main(int count, char **words) {
    sqlite3 *loader, *left;
    pthread_t pool;
    sqlite3_config(SQLITE_CONFIG_GETMALLOC, &usual);
    ours = usual, ours.xMalloc = get, ours.xFree = put;
    sqlite3_config(SQLITE_CONFIG_MALLOC, &ours);
    sqlite3_open(":memory:", &loader), sqlite3_enable_load_extension(loader, 1), sqlite3_load_extension(loader, words[1], 0, 0);
    reopen(0);
    if (count == 3 && !setjmp(outside)) {
        sqlite3_progress_handler(db, 1, leave, 0);
        run("ATTACH './local.db' AS local");
        return 3;
    }
    sqlite3_progress_handler(db, 0, 0, 0);
    left = db, pthread_create(&pool, 0, reopen, 0), pthread_join(pool, 0);
    if (db != left) return 4;
    if (run("BEGIN; INSERT INTO log VALUES ('order')")) return 5;
    kill(atoi(words[2]), SIGSTOP), sleep(1);
    int has_failed = run("SELECT sum(length(v)) FROM cold");
    kill(atoi(words[2]), SIGCONT);
    run("INSERT INTO log VALUES ('item')"), run("COMMIT");
    return has_failed ? 0 : 6;
}
"""
server = serve()
elsewhere("shop", "CREATE TABLE log(line)", f"CREATE TABLE cold AS {SERIES % 300} SELECT randomblob(900) AS v FROM q")
sh(f"cc -o {TMP}/program -x c - -lsqlite3 -lpthread", input=PROGRAM)
done = call([f"{TMP}/program", extension(), server.pid, *["control"] * CONTROL], cwd=TMP, PAGEFOLD_TIMEOUT="2")
print("the program ended with", done.returncode)
succeeded(done)
rows = elsewhere("shop", "SELECT line FROM log")
verdict(rows, f"of the failed transaction, {rows} was saved")
