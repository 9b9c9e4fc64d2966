// node:sqlite. Its transactions take the lock as they write, since nothing here knows which of them can be joined. These wrappers only make
// it wait and get through as better-sqlite3 does.

const { syncBuiltinESMExports } = require("node:module");
const { WAIT_IN_LINE_MS, hasManyWriters, isLocking } = require("./naming");

// The most that a backup can be asked to copy in one step.
const ALL_PAGES = 2 ** 31 - 1;

/** @returns {any} `node:sqlite`, if this Node has it and lets it load extensions. */
function builtInSqlite() {
  // Its warning that it is experimental would reach programs that don't use it.
  const { emitWarning } = process;
  process.emitWarning = () => {};
  try {
    const sqlite = /** @type {any} */ (process.getBuiltinModule?.("node:sqlite"));
    if (!sqlite || (sqlite.DatabaseSync.prototype.loadExtension && !process.permission)) return sqlite;
    keepToMemory(sqlite.DatabaseSync.prototype);
  } finally {
    process.emitWarning = emitWarning;
  }
}

/**
 * A `node:sqlite` that can't load the extension would write the listed files locally.
 * @param {any} prototype That of its connections.
 */
function keepToMemory(prototype) {
  for (const name of ["exec", "prepare", "createTagStore", "applyChangeset"].filter((it) => it in prototype)) {
    const plain = prototype[name];
    prototype[name] = function (/** @type {unknown[]} */ ...given) {
      if (this.location?.() === null) return plain.apply(this, given);
      throw new Error("node:sqlite can't load Pagefold before Node 22.13 or under --permission, and would write a local file");
    };
  }
}

function watchBuiltIn() {
  const sqlite = builtInSqlite();
  if (!sqlite) return;
  const { prototype } = sqlite.DatabaseSync;
  const { prepare } = prototype;
  const ask = (/** @type {object} */ db, /** @type {string} */ pragma) => {
    try {
      return Object.values(prepare.call(db, `PRAGMA ${pragma}`).get() ?? {})[0];
    } catch {
      // The program's authorizer may refuse it. Its own statement will meet any other error.
    }
  };
  /** @type {WeakSet<object>} */
  const haveTheirWait = new WeakSet();
  for (const name of ["exec", "prepare"]) {
    const plain = prototype[name];
    prototype[name] = function (/** @type {unknown} */ sql, /** @type {unknown[]} */ ...rest) {
      if (typeof sql !== "string" || !(isLocking() || hasManyWriters())) return plain.call(this, sql, ...rest);
      if (!haveTheirWait.has(this) && ask(this, "pagefold_database") && !ask(this, "busy_timeout")) ask(this, `busy_timeout = ${WAIT_IN_LINE_MS}`);
      haveTheirWait.add(this);
      return plain.call(this, sql, ...rest);
    };
  }
  const { backup } = sqlite;
  if (!backup) return;
  // A backup begins again at each commit of its own connection, and this driver can't lengthen its steps on the way.
  sqlite.backup = (/** @type {any} */ db, /** @type {unknown} */ file, /** @type {any} */ options = {}) => {
    const isOurs = ask(db, "pagefold_database");
    return backup(db, file, isOurs && typeof options === "object" ? { ...options, rate: ALL_PAGES } : options);
  };
  syncBuiltinESMExports();
}

module.exports = { builtInSqlite, watchBuiltIn };
