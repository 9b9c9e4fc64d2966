// cc examples/shop.c -lsqlite3 -o shop && ./shop target/release/libpagefold.so
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>

static void check(sqlite3 *db, int code) {
  if (code == SQLITE_OK) return;
  fprintf(stderr, "%s\n", sqlite3_errmsg(db));
  exit(1);
}

int main(int count, char **arguments) {
  // Any connection can load the extension, which then stays for the whole process.
  sqlite3 *db;
  char *why = NULL;
  sqlite3_open(":memory:", &db);
  sqlite3_enable_load_extension(db, 1);
  if (count != 2 || sqlite3_load_extension(db, arguments[1], NULL, &why) != SQLITE_OK) {
    fprintf(stderr, "%s\n", why ? why : "give the path of libpagefold.so");
    return 1;
  }
  sqlite3_close(db);

  int code = sqlite3_open_v2("shop", &db, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, "pagefold");
  check(db, code);
  sqlite3_busy_timeout(db, 5000);

  // SQLITE_BUSY means that nothing was saved: roll back, and run the whole transaction again.
  for (int attempt = 0; attempt < 100; attempt++) {
    if (!sqlite3_get_autocommit(db)) check(db, sqlite3_exec(db, "ROLLBACK", NULL, NULL, NULL));
    code = sqlite3_exec(db,
                        "BEGIN IMMEDIATE;"
                        "CREATE TABLE IF NOT EXISTS visits(client TEXT);"
                        "INSERT INTO visits VALUES ('c');"
                        "COMMIT",
                        NULL, NULL, NULL);
    if (code != SQLITE_BUSY) break;
  }
  check(db, code);
  return sqlite3_close(db);
}
