// Uses the console as an auditor, an operator and an attacker would. console.rs makes the data.

const assert = require("node:assert/strict");
const fs = require("node:fs");
const http = require("node:http");
const puppeteer = require("puppeteer-core");

const [url, auditor, admin, markup] = process.argv.slice(2);
const PATIENCE_MS = 120_000;

async function post(path, token, body) {
  const headers = { "content-type": "application/json", ...(token && { authorization: `Bearer ${token}` }) };
  const response = await fetch(url + path, { method: "POST", headers, body: JSON.stringify(body) });
  return { status: response.status, ...(await response.json()) };
}

async function tokensAreObeyed() {
  const theirs = { database: "theirs/shop" };
  for (const token of [null, "nonsense", auditor]) {
    for (const question of [{ ask: "status" }, { ask: "top" }, { ask: "hot", ...theirs }, { ask: "moment", at: "now", ...theirs }]) {
      assert.equal((await post("ask", token, question)).status, 403);
    }
    assert.equal((await post("run", token, { run: "query", version: 1, sql: "SELECT 1", ...theirs })).status, 403);
    const body = new URLSearchParams({ version: 1, token: token ?? "", ...theirs });
    assert.equal((await fetch(`${url}export`, { method: "POST", body })).status, 403);
  }
  const rebound = await new Promise((done) => http.get(url, { headers: { host: "evil.example" } }, done));
  assert.equal(rebound.resume().statusCode, 403);
}

async function sqlIsConfined() {
  const query = (sql) => post("run", admin, { run: "query", database: "ours/shop", version: 152, sql });
  const forever = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s)";
  const refusals = [
    ["DELETE FROM bookings RETURNING id", /only SQL that reads/],
    ["CREATE TEMP TABLE t AS SELECT 1", /only SQL that reads/],
    ["ATTACH '/etc/passwd' AS file", /only SQL that reads/],
    ["ATTACH 'file:theirs/shop?vfs=pagefold' AS other", /only SQL that reads/],
    ["VACUUM INTO './stolen'", /only SQL that reads/],
    ["PRAGMA hard_heap_limit = 0", /only SQL that reads/],
    ["SELECT * FROM pragma_database_list", /authorized|only SQL that reads/],
    ["SELECT load_extension('/lib/x.so')", /only SQL that reads/],
    ["SELECT 1; DELETE FROM bookings", /one statement/],
    ["SELECT length(randomblob(900000000))", /memory/],
    [`${forever} SELECT randomblob(100000) FROM s ORDER BY 1`, /memory|stopped/],
    [`${forever} SELECT count(*) FROM s`, /stopped/],
    // This is a single instruction of SQLite's, which nothing can interrupt.
    ["SELECT instr(zeroblob(60000000), CAST(zeroblob(30000000) || 'x' AS BLOB))", /stopped/],
  ];
  await Promise.all(refusals.map(async ([sql, words]) => assert.match((await query(sql)).error ?? "it ran", words, sql)));
  assert(!fs.existsSync("stolen"));
  assert((await query(`${forever} SELECT n FROM s`)).has_more);
  assert.deepEqual((await query("SELECT count(*) FROM reviews('harbour'), moorings WHERE west < 5")).rows, [[["number", "1"]]]);
}

async function thePageWorks(browser) {
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  await page.setViewport({ width: 1280, height: 860 });
  const troubles = [];
  page.on("pageerror", (error) => troubles.push(error.message));
  page.on("console", (entry) => /Content Security|Trusted/.test(entry.text()) && troubles.push(entry.text()));
  page.on("request", (request) => request.url().startsWith(url) || troubles.push(request.url()));

  const texts = (selector) => page.$$eval(selector, (all) => all.map((element) => element.textContent));
  const see = async (text, name) => {
    const isShown = (text) => !document.querySelector("[aria-busy=true]") && document.querySelector("main").textContent.includes(text);
    await page.waitForFunction(isShown, {}, text).catch(async () => assert.fail(`no ${text} in ${await texts("main")} ${troubles}`));
    assert.equal(await page.$("main img"), null, "a stored value became markup");
    for (const value of name && process.env.SCREENSHOTS ? ["dark", "light"] : []) {
      await page.emulateMediaFeatures([{ name: "prefers-color-scheme", value }]);
      await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}-${value}.png` });
    }
  };
  // A search of all of the page would also look in hidden fields, and a token can hold any few letters.
  const click = (text) => page.locator(`main :is(a, button)::-p-text(${JSON.stringify(text)})`).click();
  const signIn = async (token) => {
    await page.locator("input[type=password]").fill(token);
    await click("Continue");
  };

  await page.goto(url);
  await see("Use a token", "token");
  await signIn(auditor);
  await see("The load is that of one second", "databases");
  assert.match((await texts("tbody td"))[5], /^[\d.]+ kB$/);
  assert.deepEqual(await texts("td a"), ["ours/shop"]);
  await click("ours/shop");
  await see("rows 1 to 100", "tables");
  assert(page.url().includes("at=152") && !page.url().includes(auditor));
  await click("Next");
  await see("9007199254740993");
  await page.locator(".sidebar a[title^=z]").click();
  await see("rows 1 to 1");
  assert.deepEqual([await texts("th:last-child"), await texts("td:last-child")], [[markup], [markup]]);

  await click("Compare");
  await see("1 deleted", "compare");
  assert.deepEqual(await texts("td.changed"), ["120.0 → 1.0", "NULL → 9007199254740993"]);
  await page.locator("tr.update a").click();
  await see("2 changes", "row");
  assert.deepEqual(await texts("tbody bdi"), ["mallory", markup, "ada", "order 123"]);
  await page.reload();
  await see("2 changes");

  await page.locator("[aria-label='Previous version']").click();
  await see("in the past");
  await click("SQL");
  await see("Read-only, at version 151");
  await page.locator("textarea").fill("SELECT sum(price) AS total FROM bookings WHERE id IN (123, 124)");
  await click("Run");
  await see("250.0", "sql");
  const session = await browser.target().createCDPSession();
  await session.send("Browser.setDownloadBehavior", { behavior: "allow", downloadPath: process.cwd(), eventsEnabled: true });
  const downloaded = new Promise((done) => session.on("Browser.downloadProgress", ({ state }) => state !== "inProgress" && done()));
  await click("Download this version");
  await downloaded;

  const saved = async (file) => {
    const done = new Promise((end) => session.on("Browser.downloadProgress", ({ state }) => state !== "inProgress" && end()));
    await click("Save as CSV");
    return done.then(() => fs.readFileSync(file, "utf8").slice(1).split("\r\n").slice(0, -1));
  };
  const long = "x".repeat(999);
  await page.goto(`${url}#db=ours/shop&at=151&view=sql&sql=${encodeURIComponent(`VALUES (9, '=1+1'), (-10, 'a"b'), (10, '${long}')`)}`);
  await see("3 rows");
  await click("column1");
  assert.deepEqual(await texts("td:first-child"), ["-10", "9", "10"]);
  assert.deepEqual(await saved("rows.csv"), ['"column1","column2"', `9,"'=1+1"`, '-10,"a""b"', `10,"${long}"`]);
  await page.locator("[type=search]").fill("XX");
  assert.deepEqual(await texts("td:first-child"), ["10"]);

  // A table is sorted and filtered as a whole, and not only the page of it that is shown.
  await click("Tables");
  await see("rows 1 to 100");
  assert.equal((await saved("bookings.csv")).length, 151);
  for (const order of ["ascending", "descending"]) {
    await page.locator("th button").click();
    await page.waitForSelector(`th[aria-sort=${order}]`);
  }
  assert.equal((await texts("td .value"))[0], "150");
  await page.locator("[type=search]").fill("149");
  await page.keyboard.press("Enter");
  await page.waitForFunction(() => document.querySelectorAll("tbody tr").length === 1);
  await see("149", "filtered");

  await click("Commits");
  await see("order 150", "commits");
  const box = await (await page.$(".timeline svg")).boundingBox();
  await page.mouse.click(box.x + 2, box.y + 50);
  await page.waitForFunction(() => !location.hash.includes("at=151"));
  await see("in the past");
  await page.mouse.move(box.x + box.width * 0.5, box.y + 50);
  await page.mouse.down();
  await page.mouse.move(box.x + box.width * 0.9, box.y + 50);
  await page.mouse.up();
  await see("Show all");
  await page.goto(`${url}#db=ours/shop&at=999`);
  await see("in the future");

  await page.goto(`${url}#view=actions`);
  await see("from 30d to 90d", "actions");
  await page.goto(`${url}#view=cluster`);
  await see("needs a token for all databases");
  await signIn(admin);
  await see("Hot tables of", "cluster");

  const marks = (selector) => page.$$eval(selector, (all) => all.map((it) => it.querySelector(".badge[title]")?.textContent ?? null));
  await page.goto(`${url}#db=theirs/old&view=commits`);
  await see("Choose one");
  assert.deepEqual([await marks(".facts"), await marks("tbody tr")], [[null], [null, null, null, "recovered", "recovered"]]);
  assert.match(await page.$eval("tbody tr:nth-child(3)", (row) => row.textContent), /^Any commits from .* were lost$/);
  await page.goto(`${url}#db=theirs/old&view=row&table=t&key=1`);
  await see("2 changes");
  assert.deepEqual(await marks("tbody tr"), [null, "recovered"]);
  await page.goto(`${url}#db=theirs/old&at=2`);
  await see("in the past");
  assert.deepEqual(await marks(".facts"), ["recovered"]);
  await page.goto(`${url}#view=actions`);
  await see("entries of another log");
  assert.deepEqual(await texts("tr:has(.badge[title]) strong"), ["gc"]);
  assert.deepEqual(troubles, []);
}

async function main() {
  await tokensAreObeyed();
  await sqlIsConfined();
  const options = ["--no-sandbox", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  const browser = await puppeteer.launch({ executablePath: "/usr/bin/chromium", args: options, pipe: true, timeout: PATIENCE_MS });
  await thePageWorks(browser).finally(() => browser.close());
}

main();
