// The views that span databases: their list, the operators' view, and the log of what admins have done.

import {
  ask, badge, bytesCell, card, changed, count, failure, h, link, message, numeric, orDash, plural, quiet, row, slim,
  subject, td, time, title,
} from "./parts.js";
import { table } from "./tables.js";

const REFRESH_MS = 2000;
// Figures are taken down if the next ones are this late.
const OVERDUE_MS = 5000;
const OVERDUE = new Error("the cluster has not answered for some seconds");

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
  return card(losses, rest, table(["Time (UTC)", "Who", "Action", "Database", "Detail", "Outcome"], rows, { name: "admin-log", rest: has_more && "The command pagefold log gives them all." }));
}

export async function clusterView(fields) {
  const [health, load, busiest, hot, list] = [1, 2, 3, 4, 5].map(() => h("div"));
  health.className = load.className = "parts";
  let [nodes, first] = [await ask("status"), undefined];

  // Each question is asked by itself, so that a slow one neither delays nor outdates the answer to another.
  const keepAsking = (question, show, doubt) => {
    const refresh = async () => {
      const overdue = setTimeout(() => doubt(OVERDUE), OVERDUE_MS);
      await question().finally(() => clearTimeout(overdue)).then(show, doubt);
      setTimeout(() => list.isConnected && refresh(), REFRESH_MS);
    };
    refresh();
  };
  const showNodes = (answer) => {
    nodes = answer;
    draw(health, tile(`${count(nodes.filter((node) => node.healthy).length)} of ${count(nodes.length)}`, "nodes are well"));
    draw(list, nodesCard(nodes));
  };
  // Nothing is called well on an old answer, but what was sick stays in view.
  const doubtNodes = (error) => {
    const sick = nodes.filter((node) => !node.healthy);
    draw(health, tile("?", "health of the nodes"));
    draw(list, [failure(error), sick.length > 0 && nodesCard(sick, quiet("These were not well at the last answer."))]);
  };
  const askHot = () => {
    const database = fields.get("hot") ?? first;
    return Promise.resolve(database !== undefined && hotCard(database));
  };
  // These wait in line with visitors' queries, so a delay says nothing of the cluster.
  const doubtHot = (error) => draw(hot, error === OVERDUE ? card(message("Measuring the hot tables…")) : failure(error));
  let isHotAsked = false;
  const showLoad = (databases) => {
    draw(load, loadTiles(databases));
    draw(busiest, topCard(databases));
    first = databases[0]?.database;
    if (!isHotAsked) keepAsking(askHot, (content) => draw(hot, content), doubtHot);
    isHotAsked = true;
  };
  const doubtLoad = (error) => {
    draw(load, loadTiles());
    draw(busiest, failure(error));
  };
  showNodes(nodes);
  draw(load, loadTiles());
  keepAsking(() => ask("status"), showNodes, doubtNodes);
  keepAsking(() => ask("top"), showLoad, doubtLoad);
  return [title("Cluster", quiet("Refreshes by itself.")), h("div.tiles", null, health, load), busiest, hot, list];
}

// The focus, a filter's caret and a table's scrolling outlast it.
function draw(place, content) {
  const focused = place.querySelector(":focus");
  const identity = (it) => [it.tagName, it.name, it.href, it.textContent].join();
  const offsets = [...place.querySelectorAll(".scroll")].map((it) => it.scrollLeft);
  place.replaceChildren(...h("div", null, content).childNodes);
  place.querySelectorAll(".scroll").forEach((it, at) => (it.scrollLeft = offsets[at] ?? 0));
  const successor = focused && [...place.querySelectorAll(focused.tagName)].find((it) => identity(it) === identity(focused));
  successor?.focus({ preventScroll: true });
  successor?.setSelectionRange?.(focused.selectionStart, focused.selectionEnd);
}

const tile = (figure, words) => h("div.card", null, h("strong", null, figure), words);

function loadTiles(databases) {
  const total = (figure) => (databases ? count(databases.reduce((sum, it) => sum + figure(it), 0)) : "…");
  return [
    tile(total((it) => it.commits_per_s), "commits a second"),
    tile(total((it) => it.waits_per_s), "waits a second"),
    tile(total(() => 1), "open databases"),
  ];
}

function nodesCard(nodes, remark) {
  const sick = nodes.filter((node) => !node.healthy);
  const warnings = nodes.filter((node) => node.healthy && node.name === "warning");
  const mark = (node) => (warnings.includes(node) ? badge("warn", "warning") : badge("good", "well"));
  const rows = [...new Set([...sick, ...warnings, ...nodes])].map((node) =>
    h("tr", null, slim(node.healthy ? mark(node) : badge("bad", "not well")), td(node.name), td(node.role), h("td.prose", null, node.detail)));
  return card(row(h("h2", null, "Nodes"), remark), table(["Health", "Name", "Role", "Detail"], rows, lasting("nodes")));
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
