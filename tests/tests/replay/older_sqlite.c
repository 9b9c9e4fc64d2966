/* What rusqlite asks of SQLite that version 3.40 lacks, so that the replay can be linked with Debian's library. */

/* rusqlite uses this only to have its callbacks freed. They are leaked instead. */
int sqlite3_set_clientdata(void *db, const char *name, void *data, void (*destroy)(void *)) { return 0; }

/* The replay calls neither. */
int sqlite3_is_interrupted(void *db) { return 0; }
int sqlite3_set_errmsg(void *db, int code, const char *message) { return 0; }
