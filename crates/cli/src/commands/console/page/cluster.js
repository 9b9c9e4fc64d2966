// The views that span databases: their list, the operators' view, and the log of what admins have done.

import {
  ask, badge, card, changed, count, failure, h, link, message, numeric, orDash, plural, quiet, row, size, slim,
  spacer, subject, table, td, time, title,
} from "./parts.js";

const PAGE = 100;
const BUSIEST = 20;
const REFRESH_MS = 2000;

const databaseLink = (name) => h("a", { href: `#${new URLSearchParams({ db: name })}` }, name);

export async function databasesView(fields) {
  const all = await ask("databases");
  const list = h("div");
  const draw = (text, most) => {
    const matches = all.filter(({ name }) => name.toLowerCase().includes(text.toLowerCase()));
    const rows = matches.slice(0, most).map((it) => h("tr", null, td(databaseLink(it.name)), slim(quiet(time(it.created)))));
    const more = h("button", { onclick: () => draw(text, most * 4) }, "Show more");
    list.replaceChildren(
      rows.length ? table(["Name", "Created (UTC)"], rows) : message(all.length ? "No name matches." : "There are no databases here yet."),
      matches.length > most ? h("div.row.padded", null, quiet(`${count(most)} of ${count(matches.length)}`), spacer(), more) : "",
    );
  };
  const oninput = ({ target }) => {
    history.replaceState(null, "", changed({ find: target.value || null }));
    draw(target.value, PAGE);
  };
  draw(fields.get("find") ?? "", PAGE);
  const search = h("input.wide", { type: "search", placeholder: "Find a database", "aria-label": "Find a database", value: fields.get("find"), oninput });
  return [title("Databases", quiet(count(all.length))), card(row(search), list)];
}

export async function actionsView() {
  return [title("Admin log", quiet("No token can erase it.")), actionsCard(await ask("actions"))];
}

export function actionsCard({ entries, damaged }) {
  const tone = (outcome) => ({ done: "good", requested: "" })[outcome] ?? "bad";
  const rows = entries.map((it) =>
    h("tr", null, slim(time(it.time)), td(subject(it)), td(h("strong", null, it.action)), td(databaseLink(it.database)),
      td(it.detail), td(badge(tone(it.outcome), it.outcome))));
  const losses = damaged.map((name) => h("p.error", null, `${name} is damaged, so its entries are missing here.`));
  if (!rows.length && !losses.length) return card(message("No admin has dropped, restored, forked, held or set anything."));
  return card(losses, table(["Time (UTC)", "Who", "Action", "Database", "Detail", "Outcome"], rows));
}

export async function clusterView(fields) {
  const nodes = await ask("status");
  const live = h("div", null, overview(nodes));
  const refresh = async () => {
    const content = await measure(fields.get("hot")).catch(failure);
    live.replaceChildren(content);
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
  const nodeRows = [...sick, ...nodes.filter((node) => node.healthy)].map((node) =>
    h("tr", null, slim(node.healthy ? badge("good", "well") : badge("bad", "not well")), td(node.name), td(node.role), h("td.prose", null, node.detail)));
  return h("div", null,
    h("div.tiles", null,
      h("div.card", null, h("strong", null, `${count(nodes.length - sick.length)} of ${count(nodes.length)}`), "nodes are well"),
      tile(() => count(total("commits_per_s")), "commits a second"),
      tile(() => count(total("waits_per_s")), "waits a second"),
      tile(() => count(databases.length), "open databases")),
    databases && topCard(databases),
    hot,
    card(row(h("h2", null, "Nodes")), table(["", "Name", "Role", "Detail"], nodeRows)));
}

function topCard(databases) {
  const rows = databases.slice(0, BUSIEST).map((it) =>
    h("tr", null, td(databaseLink(it.database)), numeric(it.commits_per_s), numeric(`${it.abort_percent.toFixed(1)}%`), numeric(it.waits_per_s),
      numeric(`${it.mean_wait_ms.toFixed(1)} ms`), td(orDash(it.hottest)), numeric(size(it.size)), td(it.owner), slim(link({ hot: it.database }, "Hot tables"))));
  const headings = ["Database", "#Commits/s", "#Aborts", "#Waits/s", "#Mean wait", "Hottest", "#Size", "Owner", ""];
  return card(
    row(h("h2", null, "Busiest databases"), quiet(`${count(rows.length)} of ${plural(databases.length, "open database")}`)),
    rows.length ? table(headings, rows) : message("No database is open."),
  );
}

async function hotCard(database) {
  const rows = (await ask("hot", { database })).map((it) =>
    h("tr", null, td(it.tree), numeric(it.waits), numeric(`${count(it.waited_ms)} ms`), numeric(it.conflicts), h("td.prose", null, it.advice)));
  return card(
    row(h("h2", null, `Hot tables of ${database}`), quiet("since it last changed owners")),
    rows.length ? table(["Table or index", "#Waits", "#Waited", "#Conflicts", "What would help"], rows) : message("No writer has waited for a page or lost a conflict."),
  );
}
