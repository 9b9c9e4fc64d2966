// The views that span databases: their list, the operators' view, and the log of what admins have done.

import {
  ask, badge, bytesCell, card, changed, count, failure, h, link, message, numeric, orDash, plural, quiet, row, slim,
  subject, td, time, title,
} from "./parts.js";
import { table } from "./tables.js";

const REFRESH_MS = 2000;
// Figures are taken down if the next ones are this late.
const OVERDUE_MS = 5000;

const databaseLink = (name) => h("a", { href: `#${new URLSearchParams({ db: name })}` }, name);

// Tables that refresh keep their order and their filter.
const views = {};
const lasting = (name) => ({ name, view: views[name], onview: (view) => (views[name] = view) });

const LOAD = ["#Reads/s", "#Commits/s", "#Bytes/s", "#Server ms/s", "#Size", "#Stored"];
const loadCells = (it) => [
  numeric(it.reads_per_s ?? 0), numeric(it.commits_per_s), bytesCell(it.bytes_per_s ?? 0), numeric(it.server_ms_per_s ?? 0),
  bytesCell(it.size), bytesCell(it.stored),
];

export async function databasesView(fields) {
  const all = await ask("databases");
  const figures = (it) => (it ? loadCells(it) : LOAD.map(() => numeric(quiet("–"), "")));
  const cells = (it, load) => [td(databaseLink(it.name)), ...figures(load), slim(quiet(time(it.created)))];
  const rows = all.map((it) => h("tr", null, cells(it)));
  // Measuring takes a second, or long if an owner is down, so the names don't wait for it.
  const remark = quiet("Measuring the load…");
  ask("load").then((loads) => {
    const byName = new Map(loads.map((it) => [it.database, it]));
    all.forEach((it, at) => figures(byName.get(it.name)).forEach((cell, column) => rows[at].cells[column + 1].replaceWith(cell)));
    remark.replaceChildren("The load is that of one second.");
  }, (error) => remark.replaceChildren(error.message));
  const onview = ({ find }) => history.replaceState(null, "", changed({ find: find || null }));
  const list = table(["Name", LOAD, "Created (UTC)"], rows, { name: "databases", view: { find: fields.get("find") ?? "" }, onview });
  return [title("Databases", quiet(count(all.length)), remark), card(all.length ? list : message("There are no databases here yet."))];
}

export async function actionsView() {
  return [title("Admin log", quiet("No token can erase it.")), actionsCard(await ask("actions"))];
}

export function actionsCard({ entries, damaged, has_more }) {
  const tone = (outcome) => ({ done: "good", requested: "" })[outcome] ?? "bad";
  const rows = entries.map((it) =>
    h("tr", null, slim(time(it.time)), td(subject(it)), td(h("strong", null, it.action)), td(databaseLink(it.database)),
      td(it.detail), td(badge(tone(it.outcome), it.outcome))));
  const losses = damaged.map((name) => h("p.error", null, `${name} is damaged, so its entries are missing here.`));
  if (!rows.length && !losses.length) return card(message("No admin has dropped, restored, forked, held or set anything."));
  const rest = has_more && h("p.quiet", null, `These are the newest ${count(rows.length)} entries. `, h("code", null, "pagefold log"), " gives them all.");
  return card(losses, rest, table(["Time (UTC)", "Who", "Action", "Database", "Detail", "Outcome"], rows, { name: "admin-log" }));
}

export async function clusterView(fields) {
  const nodes = await ask("status");
  const live = h("div", null, overview(nodes));
  // A filter that is being typed in keeps the focus and its caret.
  const draw = (content) => {
    const typing = live.querySelector("input:focus");
    live.replaceChildren(content);
    const successor = typing && [...live.querySelectorAll("input")].find((it) => it.name === typing.name);
    successor?.focus({ preventScroll: true });
    successor?.setSelectionRange(typing.selectionStart, typing.selectionEnd);
  };
  const refresh = async () => {
    const overdue = setTimeout(() => draw(failure(new Error("the cluster has not answered for some seconds"))), OVERDUE_MS);
    const content = await measure(fields.get("hot")).catch(failure);
    clearTimeout(overdue);
    draw(content);
    setTimeout(() => live.isConnected && refresh(), REFRESH_MS);
  };
  refresh();
  return [title("Cluster", quiet("Refreshes by itself.")), live];
}

async function measure(chosen) {
  const [nodes, databases] = await Promise.all([ask("status"), ask("top")]);
  const database = chosen ?? databases[0]?.database;
  return overview(nodes, databases, database && (await hotCard(database).catch(failure)));
}

function overview(nodes, databases, hot) {
  const sick = nodes.filter((node) => !node.healthy);
  const total = (field) => databases?.reduce((sum, it) => sum + it[field], 0);
  const tile = (figure, words) => h("div.card", null, h("strong", null, databases ? figure() : "…"), words);
  const warnings = nodes.filter((node) => node.healthy && node.name === "warning");
  const mark = (node) => (warnings.includes(node) ? badge("warn", "warning") : badge("good", "well"));
  const nodeRows = [...new Set([...sick, ...warnings, ...nodes])].map((node) =>
    h("tr", null, slim(node.healthy ? mark(node) : badge("bad", "not well")), td(node.name), td(node.role), h("td.prose", null, node.detail)));
  return h("div", null,
    h("div.tiles", null,
      h("div.card", null, h("strong", null, `${count(nodes.length - sick.length)} of ${count(nodes.length)}`), "nodes are well"),
      tile(() => count(total("commits_per_s")), "commits a second"),
      tile(() => count(total("waits_per_s")), "waits a second"),
      tile(() => count(databases.length), "open databases")),
    databases && topCard(databases),
    hot,
    card(row(h("h2", null, "Nodes")), table(["", "Name", "Role", "Detail"], nodeRows, lasting("nodes"))));
}

function topCard(databases) {
  const rows = databases.map((it) =>
    h("tr", null, td(databaseLink(it.database)), loadCells(it).slice(0, 4), numeric(`${it.abort_percent.toFixed(1)}%`, it.abort_percent), numeric(it.waits_per_s),
      numeric(`${it.mean_wait_ms.toFixed(1)} ms`, it.mean_wait_ms), td(orDash(it.hottest)), td(it.owner, it.overloaded ? [" ", badge("warn", "overloaded")] : ""),
      h("td.prose", null, orDash(it.placed)), slim(link({ hot: it.database }, "Hot tables"))));
  const headings = ["Database", LOAD.slice(0, 4), "#Aborts", "#Waits/s", "#Mean wait", "Hottest", "Owner", "Placed", ""];
  return card(
    row(h("h2", null, "Busiest databases"), quiet(plural(databases.length, "open database"))),
    rows.length ? table(headings, rows, { ...lasting("load"), rowsAtFirst: 20 }) : message("No database is open."),
  );
}

async function hotCard(database) {
  const rows = (await ask("hot", { database })).map((it) =>
    h("tr", null, td(it.tree), numeric(it.waits), numeric(`${count(it.waited_ms)} ms`, it.waited_ms), numeric(it.conflicts), h("td.prose", null, it.advice)));
  return card(
    row(h("h2", null, `Hot tables of ${database}`), quiet("since it last changed owners")),
    rows.length ? table(["Table or index", "#Waits", "#Waited", "#Conflicts", "What would help"], rows, lasting("hot-tables")) : message("No writer has waited for a page or lost a conflict."),
  );
}
