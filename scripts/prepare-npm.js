// npm runs this as it installs from a git URL. It builds the extension, unless PAGEFOLD_BUILT names a folder that has it.
// With PAGEFOLD_BUILT=none, and where the extension can't run, the package goes without.

const { execFileSync } = require("node:child_process");
const { writeFileSync } = require("node:fs");

const built = process.env.PAGEFOLD_BUILT;
const { header } = /** @type {{ header: { glibcVersionRuntime?: string } }} */ (process.report.getReport());

/** @param {[string, ...string[]]} command */
const run = (...[program, ...args]) => execFileSync(program, args, { stdio: "inherit" });

if (built !== "none" && header.glibcVersionRuntime) {
  if (!built) run("cargo", "build", "--release", "--locked", "--target-dir", "target", "-p", "pagefold-extension");
  run("install", "-s", "-m644", "-t", "clients/node", `${built || "target/release"}/libpagefold.so`);
}
writeFileSync("register.js", 'require("./clients/node/register");\n');
