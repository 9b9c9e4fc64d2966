// A VFS that keeps Pagefold's file behind one of its own, and passes on the calls that a query makes.

#include <sqlite3.h>

static sqlite3_vfs *inner_vfs, outer_vfs;

static int on_close(sqlite3_file *file) { return file[1].pMethods->xClose(&file[1]); }
static int on_lock(sqlite3_file *file, int level) { return file[1].pMethods->xLock(&file[1], level); }
static int on_unlock(sqlite3_file *file, int level) { return file[1].pMethods->xUnlock(&file[1], level); }
static int on_size(sqlite3_file *file, sqlite3_int64 *size) { return file[1].pMethods->xFileSize(&file[1], size); }
static int nothing_special(sqlite3_file *file) { return 0; }

static int on_read(sqlite3_file *file, void *bytes, int length, sqlite3_int64 offset) {
  return file[1].pMethods->xRead(&file[1], bytes, length, offset);
}

static int on_control(sqlite3_file *file, int operation, void *argument) {
  return file[1].pMethods->xFileControl(&file[1], operation, argument);
}

static const sqlite3_io_methods methods = {
  .iVersion = 1, .xClose = on_close, .xRead = on_read, .xFileSize = on_size, .xLock = on_lock, .xUnlock = on_unlock,
  .xFileControl = on_control, .xSectorSize = nothing_special, .xDeviceCharacteristics = nothing_special,
};

static int on_open(sqlite3_vfs *vfs, const char *name, sqlite3_file *file, int flags, int *granted) {
  int code = inner_vfs->xOpen(inner_vfs, name, &file[1], flags, granted);
  file->pMethods = code == SQLITE_OK ? &methods : 0;
  return code;
}

static int on_access(sqlite3_vfs *vfs, const char *name, int kind, int *exists) {
  return inner_vfs->xAccess(inner_vfs, name, kind, exists);
}

static int on_full_name(sqlite3_vfs *vfs, const char *name, int room, char *full) {
  return inner_vfs->xFullPathname(inner_vfs, name, room, full);
}

int register_shim(void) {
  inner_vfs = sqlite3_vfs_find("pagefold");
  outer_vfs = (sqlite3_vfs){
    .iVersion = 1, .szOsFile = sizeof(sqlite3_file) + inner_vfs->szOsFile, .mxPathname = inner_vfs->mxPathname,
    .zName = "shim", .xOpen = on_open, .xAccess = on_access, .xFullPathname = on_full_name,
  };
  return sqlite3_vfs_register(&outer_vfs, 0);
}
