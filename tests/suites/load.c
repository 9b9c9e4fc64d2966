// Linked into a program that knows nothing of extensions, this loads ours before it starts.
#include <sqlite3.h>
#include <stdlib.h>

__attribute__((constructor)) static void load(void) {
  sqlite3 *db;
  sqlite3_open(":memory:", &db);
  sqlite3_enable_load_extension(db, 1);
  if (sqlite3_load_extension(db, getenv("PAGEFOLD_EXTENSION"), NULL, NULL) != SQLITE_OK) abort();
  sqlite3_close(db);
}
