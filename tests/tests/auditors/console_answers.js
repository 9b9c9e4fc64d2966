// Holds what the console shows and saves against the data that console.rs has made.

const assert = require("node:assert/strict");
const fs = require("node:fs");
const puppeteer = require("puppeteer-core");

const [url, paused, ...chosen] = process.argv.slice(2);
const PATIENCE_MS = 60_000;

function stepsOn(page, session) {
  const texts = (selector) => page.$$eval(selector, (all) => all.map((element) => element.innerText));
  const see = async (text) => {
    const isShown = `!document.querySelector("[aria-busy=true]") && document.querySelector("main").textContent.includes(${JSON.stringify(text)})`;
    await page.waitForFunction(isShown).catch(async () => assert.fail(`no ${text} in ${await texts("body")}`));
  };
  const open = async (view, text) => {
    await page.goto("about:blank");
    await page.goto(`${url}#${view}`);
    await see(text);
  };
  const click = (text) => page.locator(`main :is(a, button)::-p-text(${JSON.stringify(text)})`).click();
  const saved = async (file, button = `main button::-p-text("Save as CSV")`) => {
    fs.rmSync(file, { force: true });
    const done = new Promise((end) => session.on("Browser.downloadProgress", ({ state }) => state !== "inProgress" && end()));
    await page.locator(button).click();
    return done.then(() => fs.readFileSync(file, "utf8").slice(1).split("\r\n").slice(0, -1));
  };
  const whilePaused = (work) => {
    const signal = (name) => paused.split(",").forEach((pid) => process.kill(Number(pid), name));
    signal("SIGSTOP");
    return work().finally(() => signal("SIGCONT"));
  };
  const long = (end) => end + "-".repeat(900) + end;

  return {
    async compare() {
      await open("db=shop&view=compare", "1 deleted");
      assert.deepEqual(await texts("td.changed"), ["1 → '1'", `${long("A")} → ${long("B")}`]);
      assert.deepEqual((await saved("pagefold.csv")).sort(), [
        '"Change","k","v"', `"deleted","gone","' =1"`, `"updated","NULL","1 → '1'"`, `"updated","long","${long("A")} → ${long("B")}"`,
      ]);
    },
    async shorterPast() {
      await open("db=shop&table=t&offset=200", "rows 201 to 300");
      await page.locator("a[aria-label='Previous version']").click();
      await see("rows 1 to 100");
      await open("db=shop&table=t&at=2&offset=200", "rows 1 to 100");
    },
    async turnedNote() {
      await open("db=shop&view=commits", "refund");
      assert.ok((await texts("td")).includes("refund U+202E0001"));
      assert.ok((await saved("pagefold.csv")).some((line) => line.includes("refund \u202e0001")));
    },
    async datedBadge() {
      await open("db=shop", "the latest");
      assert.match((await texts(".badge.good")).join(), /the latest at \d\d:\d\d:\d\d UTC/);
    },
    async keys() {
      for (const [table, values] of [["t", ["Émile", "1", "1e21", "x'00ff'"]], ["odd", ["1", "2"]]]) {
        await open(`db=shop&table=${table}`, "rows 1 to");
        const links = await page.$$eval("td a", (all) => all.map((link) => link.hash.slice(1)));
        for (const [at, value] of values.entries()) {
          await open(links[at], "Follow");
          assert.equal((await texts("td")).at(-1), value);
        }
      }
    },
    async invalidKeys() {
      for (const [view, count] of [["table=t", 6], ["table=w", 1], ["view=compare", 7]]) {
        await open(`db=shop&${view}`, "History");
        const rows = await page.$$eval("tr:has(td a)", (all) =>
          all.map((row) => [row.querySelector("a").hash.slice(1), [...row.querySelectorAll(".value")].at(-1).innerText]));
        for (const [link, value] of rows) {
          await open(link, "Follow");
          assert.equal((await texts("td")).at(-1), value, link);
        }
        assert.equal(rows.length, count, view);
      }
    },
    async sorting() {
      const sorted = ["-inf", "-9007199254740993", "-9007199254740992", "-5", "0.5", "9007199254740992.0", "9007199254740993", "1e21", "inf"];
      const values = [4, 2, 8, 6, 3, 0, 7, 1, 5].map((at) => `(${sorted[at].replace("inf", "9e999")})`);
      await open(`db=shop&view=sql&sql=${encodeURIComponent(`VALUES ${values}`)}`, "9 rows");
      for (const [order, expected] of [["ascending", sorted], ["descending", sorted.toReversed()]]) {
        await page.locator("th button").click();
        await page.waitForSelector(`th[aria-sort=${order}]`);
        assert.deepEqual(await texts("td"), expected);
      }
    },
    async kinds() {
      const lines = ["'a' || x'80',1", '"a\\x80",2', "x'00',3", `"x'00'",4`, "x'80' || '',5", "'=''' || x'2c2280',6"];
      await open("db=shop&table=t", "rows 1 to");
      assert.deepEqual((await saved("t.csv")).slice(1), lines);
      await open("db=shop&view=compare&table=t", "6 inserted");
      assert.deepEqual((await saved("pagefold.csv")).slice(1).sort(), lines.map((line) => `"inserted",${line}`).sort());
    },
    async filter() {
      for (const [sought, count] of [["émile", 1], ["null", 2], ["1e21", 1], ["00FF", 1], ["nothing", 0]]) {
        await open(`db=shop&table=t&find=${sought}`, "Save as CSV");
        assert.equal((await texts("tbody tr")).length, count, sought);
      }
    },
    async commits() {
      await open("db=shop&view=commits", "Choose one");
      assert.match((await saved("pagefold.csv"))[1], /^2,"[^"]+Z",,,\d+,"[0-9a-f]{64}"$/);
      await open(`db=shop&at=${(await texts("td time"))[0]}`, "");
      assert.match(page.url(), /at=2$/);
    },
    async values() {
      await open("db=shop&table=t", "rows 1 to");
      const lines = await saved("t.csv");
      assert.deepEqual([lines[1], ...lines.slice(-2)], [',"Émile"', '"empty",""', '"code","007"']);
      await click("Show all");
      assert((await texts("td")).includes("k".repeat(500)));
    },
    async paging() {
      await open("db=shop&table=wide&offset=132", "rows 133 to 198");
      await click("Previous");
      await see("rows 67 to 132");
      await open("db=shop&table=odd", "rows 1 to 2");
      await page.locator("th:last-child button").click();
      await page.waitForSelector("th[aria-sort]");
      assert.deepEqual(await texts("td:last-child"), ["1", "2"]);
    },
    async expired() {
      do await open("db=old&view=compare", "Versions");
      while (!(await texts(".title"))[0].includes("Versions 2 to 2"));
      assert.match((await texts("main"))[0], /expired/);
    },
    async rekeyed() {
      await open("db=shop&view=row&table=users&key=ann", "Versions up to 3 were not searched");
      await click("Open the table as it was");
      await see("bob");
    },
    async bookmark() {
      await open("db=shop", "rows 1 to 1");
      fs.writeFileSync("link", new URL(page.url()).hash.slice(1));
    },
    same: () => open(fs.readFileSync("link", "utf8"), "guest"),
    async remade() {
      await open(fs.readFileSync("link", "utf8"), "another database");
      await click("Open the latest version");
      await see("stranger");
    },
    async health() {
      await open("view=cluster", "Busiest databases");
      await page.$eval("[type=search]", (filter) => filter.focus());
      await whilePaused(() => page.waitForSelector(".error"));
      await see("nodes are well");
    },
    async invisible() {
      await open("db=shop&view=compare", "3 updated");
      assert.deepEqual(await texts("td.changed"), ["a\nb → aU+000D\nb", "ab → aU+200Bb", "ab → aU+202Eb"]);
    },
    async loneNulls() {
      await open("db=shop&table=lone", "rows 1 to 3");
      assert.deepEqual(await saved("lone.csv"), ['"a"', '""', "1", '""']);
    },
    async digitsAsName() {
      await open("view=databases", "The load is that of one second");
      assert.match((await saved("databases.csv"))[1], /^"007",\d/);
    },
    async part() {
      await open("db=shop&view=commits", "Choose one");
      assert.equal((await saved("pagefold-part.csv")).length, 51);
      await see("only the rows that are here");
      await page.locator("[type=search]").fill("the first");
      await see("Only these 50 rows were searched");
      await open("db=shop&view=row&table=t&key=1", "200 changes");
      assert.equal((await saved("pagefold-part.csv")).filter((line) => line.startsWith('"updated"')).length, 200);
    },
    async cleared() {
      await open("db=shop&table=t&find=nothing", "No row matches");
      await page.focus("[type=search]");
      await page.keyboard.press("Escape");
      await see("rows 1 to 3");
    },
    async cutCells() {
      await page.setViewport({ width: 700, height: 600 });
      for (const view of ["table=long", "view=commits"]) {
        await open(`db=shop&${view}`, "a long story");
        const cell = await page.waitForSelector("tbody td::-p-text(a long story)").then((it) => it.evaluateHandle((it) => it.closest("td")));
        const width = () => cell.evaluate((it) => it.clientWidth);
        const before = await width();
        await cell.hover();
        await page.waitForFunction((it) => it.matches(":hover") && it.scrollWidth <= it.clientWidth, {}, cell);
        assert.equal(await width(), before, view);
      }
    },
    async typedVersion() {
      await open("db=shop", "the latest");
      await page.locator("[name=at]").fill("1,001");
      await click("Go");
      await see("in the past");
      assert.match(page.url(), /at=1001\b/);
    },
    async relativeLink() {
      await open("db=shop&view=compare&from=now", "Nothing differs");
      assert.match(page.url(), /from=\d+\b/);
    },
    dropped: () => open("db=gone", "gone was dropped at"),
    async refreshed() {
      await page.setViewport({ width: 700, height: 600 });
      await open("view=cluster", "20 of 2");
      await click("Show more");
      const look = () => page.$eval(".scroll", (it) => [it.querySelectorAll("tbody tr").length > 20, it.scrollLeft, it.ownerDocument.activeElement.textContent]);
      await page.$eval(".scroll", (it) => (it.querySelector("th button").focus(), (it.scrollLeft = 50), (it.dataset.old = true)));
      await page.waitForSelector("[data-old]", { hidden: true });
      assert.deepEqual(await look(), [true, 50, "Database"]);
    },
    tokenForLog: () => open("view=actions", "Use a token"),
    async acrossLoss() {
      await open("db=old&at=2", "in the past");
      await page.locator("[aria-label='Next version']").click();
      await page.waitForFunction(`!location.hash.includes("at=2&") && !location.hash.endsWith("at=2")`);
      await see("rows 1 to 1");
    },
    async slowQueries() {
      await open("view=cluster", "Hot tables of");
      // As if other visitors' queries had taken every place.
      await page.setRequestInterception(true);
      page.on("request", (request) => request.postData()?.includes('"hot"') || request.continue());
      await see("Measuring the hot tables");
      await see("nodes are well");
    },
    async lostMajority() {
      const allWell = () => page.waitForFunction(String.raw`/\b(\d+) of \1\s+nodes are well/.test(document.body.innerText)`);
      await open("view=cluster", "Hot tables of");
      await allWell();
      await whilePaused(async () => {
        await page.waitForSelector(".badge.bad");
        assert.match((await saved("nodes.csv", "[name=nodes] + button")).slice(0, 2).join(), /^"Health",.*,"not well",/);
        // Longer than any question waits, so that each has been answered late at least once.
        for (const end = Date.now() + 25_000; Date.now() < end; await new Promise((done) => setTimeout(done, 100))) {
          const [shown] = await texts("main");
          assert.match(shown, /not well/);
          assert.doesNotMatch(shown, /\b(\d+) of \1\s+nodes are well/);
        }
      });
      await allWell();
    },
    async outage() {
      await open("db=shop", "There are no rows");
      await whilePaused(async () => {
        await click("Download this version");
        await page.waitForSelector("main .error");
        await open("db=shop", "Try again");
      });
      do await click("Try again").then(() => see(""));
      while (await page.$(".error"));
      await see("There are no rows");
    },
  };
}

async function main() {
  const options = ["--no-sandbox", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  const browser = await puppeteer.launch({ executablePath: "/usr/bin/chromium", args: options, pipe: true, timeout: PATIENCE_MS });
  const [page, session] = [await browser.newPage(), await browser.target().createCDPSession()];
  page.setDefaultTimeout(PATIENCE_MS);
  await session.send("Browser.setDownloadBehavior", { behavior: "allow", downloadPath: process.cwd(), eventsEnabled: true });
  for (const name of chosen) {
    await stepsOn(page, session)[name]().catch((error) => {
      console.error(`step ${name} failed: ${error.message}`);
      process.exitCode = 1;
    });
  }
  await browser.close();
}

main();
