// One database: its timeline, the chosen moment, and what can be asked there.

import { actionsCard } from "./cluster.js";
import {
  ask, badge, button, card, changed, count, failure, form, go, h, later, link, message, numeric, orDash, plural, quiet, row, run,
  size, slim, spacer, subject, td, time, title, token,
} from "./parts.js";
import { table } from "./tables.js";
import { microseconds, timeline } from "./timeline.js";
import { cell, changedCell, csv, literal } from "./values.js";

const ROWS_ON_A_PAGE = 100;
const COMMITS_ON_A_PAGE = 50;
const CHANGES = { insert: ["good", "inserted"], update: ["warn", "updated"], delete: ["bad", "deleted"], oldest: ["", "oldest kept"] };

const tabs = new Map([
  ["tables", ["Tables", tablesTab]],
  ["sql", ["SQL", sqlTab]],
  ["compare", ["Compare", compareTab]],
  ["row", ["Follow a row", rowTab]],
  ["commits", ["Commits", commitsTab]],
  ["actions", ["Admin log", ({ database }) => later(ask("actions", { database }).then(actionsCard))]],
]);

// The fields of the address that belong to one tab, and are dropped on leaving it.
const LOCAL = { table: null, key: null, offset: null, older: null, from: null, sort: null, find: null };

export async function databaseView(fields) {
  const database = fields.get("db");
  const number = (name) => (fields.has(name) ? Number(fields.get(name)) : null);
  const view = tabs.has(fields.get("view")) ? fields.get("view") : "tables";
  const [moment, bars, from] = await Promise.all([
    ask("moment", { database, id: fields.get("id"), at: fields.get("at") ?? "now" }),
    ask("timeline", { database, since: number("since"), until: number("until") }),
    view === "compare" && fields.has("from") && ask("moment", { database, at: fields.get("from") }).catch(() => null),
  ]);
  const { version } = moment.commit;
  // A link must show a colleague the same version, however much has been committed since.
  history.replaceState(null, "", changed({ id: moment.id, at: version, ...(from && { from: from.commit.version }) }));
  if (from) fields.set("from", from.commit.version);

  const marks = { at: microseconds(moment.commit.time), ...(from && { from: microseconds(from.commit.time) }) };
  const tab = ([name, [text]]) => h("a", { href: changed({ ...LOCAL, view: name }), "aria-current": name === view && "page" }, text);
  return [
    title(database, quiet(`Versions ${count(moment.oldest)} to ${count(moment.head)} · kept for ${moment.retention}`)),
    card(timeline(bars, marks, fields.has("since")), momentBar(database, moment), facts(moment.commit)),
    h("nav.tabs", null, [...tabs].map(tab)),
    tabs.get(view)[1]({ database, version, moment, fields, number }),
  ];
}

const momentInput = (name, value) => h("input", { name, value, size: 26, required: true, placeholder: "version, or 2027-01-04T09:00:00Z" });

// A version may be typed as it is shown.
const typedMoment = (text) => text.trim().replace(/^\d{1,3}(,\d{3})+$/, (version) => version.replaceAll(",", ""));

function momentBar(database, { id, commit: { version }, previous, next, head }) {
  const at = (target) => ({ at: target, older: null, offset: null });
  // A form that fails would put its answer in the page's place, so the version is asked for first.
  const trouble = h("div");
  const onsubmit = (event) => {
    event.preventDefault();
    trouble.replaceChildren();
    ask("moment", { database, id, at: String(version) }).then(() => download.submit(), (error) => trouble.append(failure(error)));
  };
  const download = h("form", { method: "post", action: "export", onsubmit }, trouble,
    Object.entries({ database, version, token: token.get() }).map(([name, value]) => h("input", { type: "hidden", name, value })),
    h("button", null, "Download this version"));
  return row(
    form((fields) => go(at(typedMoment(fields.get("at")))), h("label", null, "Version or time", momentInput("at", version)), h("button", null, "Go")),
    button(previous !== null && at(previous), "←", "Previous version"),
    button(version < head && at(next), "→", "Next version"),
    button(at("now"), "Latest"),
    version < head ? badge("warn", "in the past") : badge("good", `the latest at ${new Date().toISOString().slice(11, 19)} UTC`),
    spacer(),
    download);
}

function facts(commit) {
  const fact = (name, content) => h("div", null, h("dt", null, name), h("dd", null, content));
  return h("dl.facts", null,
    fact("Committed", commit.time),
    fact("By", subject(commit)),
    fact("Note", orDash(commit.note)),
    fact("Size", size(commit.size)),
    fact("Digest", commit.digest ? h("code", null, commit.digest) : orDash(null)));
}

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;
const keyPart = ([kind, text, whole]) => (kind === "text" ? literal(whole ?? text) : (whole ?? text).replace(/inf$/, "1e999"));
const columnHeadings = (names) => names.map((name) => h("th", null, name));
const followLink = (table, key) => link({ ...LOCAL, view: "row", table, key }, "History");
const changeBadge = (change) => badge(...CHANGES[change]);

// A cell before and after, marked if an update changed it.
function comparedCell({ differs, old: before, new: after }, change) {
  if (change !== "update" || !differs) return (after ?? before) ? cell(after ?? before) : td();
  return changedCell(before, after);
}

function tablesTab({ database, version, moment: { id }, fields, number }) {
  const query = (sql, job = "query") => run(job, { database, id, version, sql });
  const view = { sort: Math.trunc(number("sort")) || 0, find: fields.get("find") ?? "" };
  const listing = `SELECT name FROM pragma_table_list WHERE name NOT IN ('sqlite_schema', 'sqlite_temp_schema')
    ORDER BY type = 'shadow' OR name GLOB 'sqlite_*', name`;
  return later(query(listing).then(({ rows, has_more }) => {
    const names = rows.map(([[, name, whole]]) => whole ?? name);
    if (!names.length) return card(message("There were no tables at this version."));
    const chosen = fields.get("table") ?? names[0];
    const entry = (name) => h("a", { href: changed({ ...LOCAL, table: name }), "aria-current": name === chosen && "page", title: name }, name);
    const sidebar = h("nav.sidebar", null, names.map(entry), has_more && quiet("SQL reaches the rest."));
    return h("div.split", null, sidebar, later(rowsCard(query, chosen, view, Math.max(0, Math.floor(number("offset")) || 0))));
  }));
}

async function rowsCard(query, name, view, offset) {
  const layout = await query(
    `SELECT list.type, info.name, list.wr FROM pragma_table_list(${literal(name)}) list
     LEFT JOIN pragma_table_info(list.name) info ON pk > 0 ORDER BY pk`);
  const isStored = ["table", "shadow"].includes(layout.rows[0]?.[0][1]);
  const { columns } = await query(`SELECT * FROM ${quoted(name)} LIMIT 0`);
  const declared = layout.rows.flatMap(([, [kind, column, whole]]) => (kind === "null" ? [] : [quoted(whole ?? column)]));
  const isFree = (alias) => layout.rows[0]?.[2][1] === "0" && !columns.some((it) => it.toLowerCase() === alias);
  const key = isStored ? [...declared, ...["_rowid_", "rowid", "oid"].filter(isFree).slice(0, 1)] : [];
  // Only its rowid tells a row with a null in its key from others. Nor can an address hold text that is not UTF-8.
  const historyLink = (cells) => {
    const parts = cells.slice(0, declared.length || key.length);
    if (parts.length && parts.every(([kind, , whole]) => kind !== "null" && kind !== "invalid" && whole !== null)) return followLink(name, parts.map(keyPart));
    return key.length > parts.length && followLink(name, [`rowid=${cells[parts.length][1]}`]);
  };
  const values = columns.map((it) => `(+stored.${quoted(it)})`).join(", ");
  const where = view.find ? `AS stored WHERE EXISTS (SELECT 1 FROM (VALUES ${values}) AS cells WHERE pagefold_shows(cells.column1, ${literal(view.find)}))` : "";
  const sorted = columns[Math.abs(view.sort) - 1];
  const source = `FROM ${quoted(name)} ${where} ${sorted === undefined ? "" : `ORDER BY ${quoted(sorted)} ${view.sort < 0 ? "DESC" : ""}`}`;
  const options = {
    name, view, isPart: true,
    onview: ({ sort, find }) => go({ sort: sort || null, find: find || null, offset: null }),
    csv: () => query(`SELECT * ${source}`, "all_rows").then(csv),
  };
  const page = await query(`SELECT ${[...key, "*"].join(", ")} ${source} LIMIT ${ROWS_ON_A_PAGE + 1} OFFSET ${offset}`);
  if (offset > 0 && !page.rows.length) return rowsCard(query, name, view, 0);
  const shown = page.rows.slice(0, ROWS_ON_A_PAGE);
  const rows = shown.map((cells) =>
    h("tr", null, isStored && slim(historyLink(cells)), cells.slice(key.length).map(cell)));
  const hasMore = page.has_more || page.rows.length > shown.length;
  return card(
    row(h("h2", null, name), rows.length > 0 && quiet(`rows ${count(offset + 1)} to ${count(offset + rows.length)}`), spacer(),
      button(offset > 0 && { offset: Math.max(0, offset - Math.min(ROWS_ON_A_PAGE, page.most)) }, "Previous"),
      button(hasMore && { offset: offset + rows.length }, "Next")),
    rows.length || view.find ? table([isStored && "", columnHeadings(columns)], rows, options) : message("There are no rows."));
}

function sqlTab({ database, version, moment: { id }, fields }) {
  const sql = fields.get("sql");
  const onkeydown = (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && event.target.form.requestSubmit();
  const editor = h("textarea", { name: "sql", rows: 4, spellcheck: "false", required: true, "aria-label": "SQL", placeholder: "SELECT * FROM sqlite_schema", onkeydown }, sql);
  const result = ({ columns, rows, has_more }) => card(
    row(quiet(has_more ? `The first ${plural(rows.length, "row")}. Only these are sorted and filtered here; use ORDER BY and WHERE for all.` : plural(rows.length, "row"))),
    table(columnHeadings(columns), rows.map((cells) => h("tr", null, cells.map(cell))), { name: "rows", rest: has_more && "WHERE reaches them all.", csv: () => run("all_rows", { database, id, version, sql }).then(csv) }));
  return [
    card(form((fields) => go({ sql: fields.get("sql") }), editor, h("button.primary", null, "Run"), quiet(`Read-only, at version ${count(version)}. Ctrl+Enter runs it too.`))),
    sql && later(run("query", { database, version, sql }).then(result)),
  ];
}

function compareTab({ database, version, moment, fields }) {
  const from = fields.get("from") ?? String(moment.previous ?? Math.max(0, version - 1));
  const only = fields.get("table");
  const submit = (fields) => go({ from: typedMoment(fields.get("from")), at: typedMoment(fields.get("to")), table: fields.get("table") || null });
  const result = (diff) => {
    const parts = [diff.schema.length > 0 && schemaCard(diff.schema), ...diff.tables.map((it) => changesCard(it, only))].filter(Boolean);
    const [first, second] = [diff.from, diff.to].map((side) => [`version ${count(side.version)} (`, time(side.time), " UTC)"]);
    return [h("p.quiet", null, "From ", first, " to ", second), parts.length ? parts : card(message("Nothing differs."))];
  };
  return [
    card(form(submit,
      h("label", null, "From", momentInput("from", from)),
      h("label", null, "to", momentInput("to", version)),
      h("label", null, "Table", h("input", { name: "table", value: only, placeholder: "all" })),
      h("button.primary", null, "Compare"))),
    later(run("diff", { database, from, to: version, table: only }).then(result)),
  ];
}

function schemaCard(changes) {
  const sql = (change, sign, text) => text !== null && h(`pre.${change}`, null, `${sign} ${text}`);
  return card(row(h("h2", null, "Schema")), changes.map((it) => h("div", null, sql("delete", "−", it.before), sql("insert", "+", it.after))));
}

const refuseToSave = () => Promise.reject(new Error("more rows differ than are here; `pagefold diff` gives them all"));

function changesCard({ name, remark, is_keyless, columns, rows, has_more }, only) {
  const tally = ["insert", "update", "delete"].map((change) => {
    const number = rows.filter((it) => it.change === change).length;
    return number > 0 && badge(CHANGES[change][0], `${count(number)} ${CHANGES[change][1]}`);
  });
  const line = ({ change, key, cells }) =>
    h(`tr.${change}`, null, slim(changeBadge(change)), is_keyless && cell(["number", key[0]]), cells.map((it) => comparedCell(it, change)), slim(key !== null && followLink(name, key)));
  const rest = only ? ["More rows differ. ", h("code", null, "pagefold diff"), " gives them all."] : ["More rows differ. ", link({ table: name }, "Show more of this table")];
  return card(
    row(h("h2", null, name), tally, has_more && quiet("and more"), remark && quiet(remark)),
    table(["Change", is_keyless && "rowid", columnHeadings(columns), ""], rows.map(line), { csv: has_more && refuseToSave, rest: has_more && "The command pagefold diff gives them all." }),
    has_more && h("p.quiet", null, rest));
}

function rowTab({ database, fields, number }) {
  const [name, key] = [fields.get("table"), fields.getAll("key")];
  const submit = (fields) => go({ table: fields.get("table"), key: fields.getAll("key").filter((part, index) => part || !index), older: null });
  const keyInput = (part) => h("input", { name: "key", value: part, size: 16, "aria-label": "Part of the key" });
  const keyInputs = h("label", null, "Key", (key.length ? key : [""]).map(keyInput));
  const line = (it) =>
    h(`tr.${it.change}`, null, slim(changeBadge(it.change), it.follows_gap && quiet(" in or just after a lost interval")), commitCell(it.version), slim(time(it.time)), td(subject(it)), td(orDash(it.note)),
      it.cells.map((pair) => comparedCell(pair, it.change)));
  const result = ({ columns, entries, next, unsearched, has_text_twin }) => card(
    row(h("h2", null, `${name} ${key.join(", ")}`), quiet(`${plural(entries.length, "change")}, newest first`), spacer(),
      fields.has("older") && button({ older: null }, "Newest"), next !== null && button({ older: next }, "Older")),
    has_text_twin && message(`${name} also has a row with that key as text. Name it in quotes, as in '7'.`),
    unsearched && h("p.message", null,
      `Versions up to ${count(unsearched.version)} were not searched, since the key of ${name} was (${unsearched.key}). `,
      link({ ...LOCAL, view: "tables", table: name, at: unsearched.version }, "Open the table as it was")),
    table(["Change", "Version", "Time (UTC)", "Who", "Note", columnHeadings(columns)], entries.map(line),
      { rest: (next !== null || fields.has("older") || Boolean(unsearched)) && "The command pagefold blame gives every change." }));
  return [
    card(form(submit,
      h("label", null, "Table", h("input", { name: "table", value: name, required: true })),
      keyInputs,
      h("button", { type: "button", title: "For a key of several columns", onclick: () => keyInputs.append(keyInput("")) }, "+"),
      h("button.primary", null, "Follow"))),
    name && key.length
      ? later(run("blame", { database, table: name, key, until: number("older") }).then(result))
      : card(message("Give a table and a primary key, or choose History beside any row.")),
  ];
}

const commitCell = (version) => h("td.slim.version", { "data-value": version }, link({ ...LOCAL, view: "compare", at: version }, count(version)));

function commitsTab({ database, version, moment: { head }, fields, number }) {
  const line = (it) =>
    h("tr", null, commitCell(it.version), slim(time(it.time)), td(subject(it)), td(orDash(it.note)), numeric(it.pages_changed),
      h("td.slim", { "data-value": it.digest }, it.digest ? h("code", { title: it.digest }, `${it.digest.slice(0, 16)}…`) : orDash(null)));
  const lost = ({ from, to }) => h("tr", null, h("td", { colspan: 6 }, h("span.badge.bad", null, `Any commits from ${from} to ${to} were lost`)));
  const lines = (it) => (it.lost ? [line(it), lost(it.lost)] : [line(it)]);
  const result = (commits) => card(
    row(h("h2", null, "Commits"), quiet("Choose one to see what it changed."), spacer(),
      fields.has("older") && button({ older: null }, "Newest"),
      button(commits.length > COMMITS_ON_A_PAGE && { older: commits.at(-1).version }, "Older")),
    commits.length
      ? table(["Version", "Time (UTC)", "Who", "Note", "#Pages", "Digest"], commits.slice(0, COMMITS_ON_A_PAGE).flatMap(lines),
        { rest: (commits.length > COMMITS_ON_A_PAGE || commits[0].version < head) && "The command pagefold log gives every commit." })
      : message("Nothing has been committed yet."));
  return later(ask("commits", { database, newest: number("older") ?? version }).then(result));
}
