// Makes random calls of SQLite's C interface: statements are stepped, reset and freed, also from inside an SQL function,
// while trace and profile callbacks come and go. The extension remembers the statement that is running, and must never
// use one that has been freed. So each of SQLite's blocks gets pages of its own, which fault for good once it is freed.

#include <assert.h>
#include <pthread.h>
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { HEADER = 16, SLOTS = 4, ROUNDS = 36, CALLS = 400 };

static const char *const TEXTS[] = {
    "SELECT * FROM t LIMIT 3",
    "SELECT meddle() FROM t LIMIT 2",
    "SELECT meddle()",
    "SELECT 1 UNION ALL SELECT 2",
    "UPDATE t SET a = a + 1 WHERE rowid = 1 RETURNING a",
    "BEGIN",
    "BEGIN IMMEDIATE",
    "COMMIT",
    "EXPLAIN SELECT * FROM t",
    "PRAGMA user_version",
};

static sqlite3 *db;
static sqlite3_stmt *statements[SLOTS];
static int stepping = -1, good_steps;

static int size_of(void *block) { return *(int *)((char *)block - HEADER); }

static void *allocate(int size) {
  char *pages = mmap(0, HEADER + size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  assert(pages != MAP_FAILED);
  *(int *)pages = size;
  return pages + HEADER;
}

static void release(void *block) {
  mmap((char *)block - HEADER, HEADER + size_of(block), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

static void *resize(void *block, int size) {
  void *moved = memcpy(allocate(size), block, size < size_of(block) ? size : size_of(block));
  release(block);
  return moved;
}

static int round_up(int size) { return (size + 7) & ~7; }
static int start(void *context) { return SQLITE_OK; }
static int on_event(unsigned kind, void *context, void *statement, void *detail) { return 0; }
static void on_text(void *context, const char *text) {}
static void on_time(void *context, const char *text, sqlite3_uint64 time) {}

static void finalize(int slot) {
  sqlite3_finalize(statements[slot]);
  statements[slot] = 0;
}

static void meddle(sqlite3_context *context, int count, sqlite3_value **values) {
  int slot = rand() % SLOTS;
  if (slot != stepping) finalize(slot);
  if (rand() % 2) sqlite3_exec(db, "SELECT * FROM t LIMIT 1", 0, 0, 0);
  if (rand() % 6 == 0) sqlite3_trace_v2(db, rand() % 16, on_event, 0);
}

static void step(int slot) {
  if (!statements[slot]) sqlite3_prepare_v2(db, TEXTS[rand() % (sizeof TEXTS / sizeof *TEXTS)], -1, statements + slot, 0);
  if (!statements[slot]) return;
  stepping = slot;
  good_steps += sqlite3_step(statements[slot]) >= SQLITE_ROW;
  stepping = -1;
}

static void open_blob(void) {
  sqlite3_blob *blob = 0;
  sqlite3_blob_open(db, "main", "sqlite_master", "sql", 1, 0, &blob);
  sqlite3_blob_close(blob);
}

static void *play(void *argument) {
  int round = *(int *)argument;
  srand(round);
  assert(sqlite3_open_v2("db", &db, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, "pagefold") == SQLITE_OK);
  sqlite3_create_function(db, "meddle", 0, SQLITE_UTF8, 0, meddle, 0, 0);
  sqlite3_exec(db, "CREATE TABLE t(a); INSERT INTO t VALUES (1), (2), (3)", 0, 0, 0);
  for (int call = 0; call < CALLS; call++) {
    int slot = rand() % (1 + round % SLOTS), roll = rand() % 40;
    if (roll < 20) step(slot);
    else if (roll < 30) finalize(slot);
    else if (roll < 33) sqlite3_reset(statements[slot]);
    else if (roll == 33) sqlite3_trace_v2(db, rand() % 16, on_event, 0);
    else if (roll == 34) sqlite3_trace_v2(db, 0, 0, 0);
    else if (roll == 35 && round % 3 == 0) sqlite3_trace(db, on_text, 0);
    else if (roll == 36 && round % 2) sqlite3_profile(db, rand() % 2 ? on_time : 0, 0);
    else if (roll > 36) open_blob();
  }
  for (int slot = 0; slot < SLOTS; slot++) finalize(slot);
  assert(sqlite3_close(db) == SQLITE_OK);
  return 0;
}

int main(int count, char **arguments) {
  sqlite3_mem_methods methods = {allocate, release, resize, size_of, round_up, start, 0, 0};
  assert(sqlite3_config(SQLITE_CONFIG_MALLOC, &methods) == SQLITE_OK);
  assert(sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0) == SQLITE_OK);
  sqlite3_open(":memory:", &db);
  sqlite3_enable_load_extension(db, 1);
  assert(sqlite3_load_extension(db, arguments[1], "sqlite3_pagefold_init", 0) == SQLITE_OK);
  sqlite3_close(db);
  // Each round has a thread of its own, which frees what earlier ones have allocated, and then ends.
  for (int round = 0; round < ROUNDS; round++) {
    pthread_t thread;
    assert(pthread_create(&thread, 0, play, &round) == 0 && pthread_join(thread, 0) == 0);
  }
  printf("%d", good_steps);
}
