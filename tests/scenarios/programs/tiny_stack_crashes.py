#!/usr/bin/python3
"""A thread with a stack of 20 KB, which is enough for a local file, dies with SIGSEGV as it opens a database.

The controls are the same on a local file, and with 256 KB under `run`.
"""
from rig.applications import serve, under_run
from rig.packages import must
from rig.processes import call
from rig.script import TMP, verdict

serve(None)
open(TMP + '/program.c', 'w').write('''
    #include <pthread.h>
    #include <stdlib.h>
    int sqlite3_open(const char *, void **), sqlite3_exec(void *, const char *, void *, void *, void *), code = 1;
    void *work(void *name) {
        void *db;
        code = sqlite3_open(name, &db) || sqlite3_exec(db, "CREATE TABLE IF NOT EXISTS t(n); INSERT INTO t VALUES (1)", 0, 0, 0);
        return 0;
    }
    int main(int count, char **words) {
        pthread_attr_t attributes;
        pthread_t thread;
        pthread_attr_init(&attributes);
        return pthread_attr_setstacksize(&attributes, atoi(words[2]) * 1024)
            || pthread_create(&thread, &attributes, work, words[1]) || pthread_join(thread, 0) || code;
    }
''')
must(call('cc program.c -o program -pthread -l:libsqlite3.so.0'.split(), cwd=TMP))
must(call(['./program', 'local.db', '20'], cwd=TMP))
must(call(under_run('app.db=shop') + ['./program', 'app.db', '256'], cwd=TMP))
code = call(under_run('app.db=shop') + ['./program', 'app.db', '20'], cwd=TMP).returncode
verdict(code < 0, 'the program ended with %d' % code)
