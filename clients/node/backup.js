// A backup begins again at each commit of its own connection, which it would not on a local file. So each time that it does, it
// takes longer steps, until it gets through.

const Database = require("better-sqlite3");
const { isPagefold } = require("./driver");

const [USUAL_PAGES, GROWTH] = [100, 4];

function watchBackups() {
  const { backup } = Database.prototype;
  /**
   * @this {Database.Database}
   * @param {string} file
   * @param {Partial<Database.BackupOptions>} [options]
   */
  function gettingThrough(file, options) {
    const progress = options?.progress ?? (() => undefined);
    let [pages, least, copied] = [USUAL_PAGES, 0, 0];
    /** @param {Database.BackupMetadata} state */
    const nextStep = (state) => {
      const before = copied;
      copied = state.totalPages - state.remainingPages;
      if (pages > 0 && before > 0 && copied <= before) least = GROWTH * Math.max(least, before);
      pages = progress(state) ?? pages;
      return typeof pages === "number" && pages > 0 ? Math.max(pages, least) : pages;
    };
    const isOurs = typeof progress === "function" && typeof (options ?? {}) === "object" && isPagefold(this);
    return Reflect.apply(backup, this, [file, isOurs ? { ...options, progress: nextStep } : options]);
  }
  Object.assign(Database.prototype, { backup: gettingThrough });
}

module.exports = { watchBackups };
