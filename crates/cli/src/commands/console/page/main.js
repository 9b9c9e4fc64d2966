// Chooses the view from the address, and keeps the token and the theme.

import { actionsView, clusterView, databasesView } from "./cluster.js";
import { databaseView } from "./database.js";
import { address, card, failure, form, h, leaveView, row, token } from "./parts.js";

const main = document.querySelector("main");
const views = new Map([["databases", databasesView], ["cluster", clusterView], ["actions", actionsView]]);
let latest;

async function show() {
  leaveView();
  const fields = address();
  const name = fields.has("db") || !views.has(fields.get("view")) ? "databases" : fields.get("view");
  for (const link of document.querySelectorAll("header nav a")) {
    link.ariaCurrent = link.dataset.view === name ? "page" : null;
  }
  document.title = fields.has("db") ? `${fields.get("db")} · Pagefold` : "Pagefold";
  document.querySelector("#token").textContent = token.get() ? "Change token" : "Use a token";
  main.ariaBusy = true;
  const view = (fields.has("db") ? databaseView : views.get(name))(fields);
  latest = view;
  const content = await view.catch((error) => (error.isDenial ? tokenForm(error) : explain(error, fields)));
  if (latest === view) {
    main.replaceChildren(h("div", null, content));
    main.ariaBusy = null;
  }
}

function explain(error, fields) {
  const newest = h("a", { href: `#${new URLSearchParams({ db: fields.get("db") })}` }, "Open the latest version");
  return [failure(error), (fields.has("at") || fields.has("id")) && newest];
}

function tokenForm(error) {
  const submit = (fields) => {
    token.set(fields.get("token").replace(/[^\x21-\x7e]/g, ""));
    show();
  };
  const input = h("input.wide", { name: "token", type: "password", autocomplete: "off", "aria-label": "Token", placeholder: "Paste a token" });
  const advice = "The console shows only what your token allows. It stays in this tab, and is never put in the address. ";
  return h("div.narrow", null, card(
    row(h("h2", null, "Use a token")),
    error && token.get() !== "" && failure(error),
    h("p.quiet", null, advice, "Make one with ", h("code", null, "pagefold token"), "."),
    form(submit, input, h("button.primary", null, "Continue")),
  ));
}

document.querySelector("#token").addEventListener("click", () => {
  leaveView();
  latest = main.ariaBusy = null;
  main.replaceChildren(tokenForm());
  main.querySelector("input").focus();
});

const root = document.documentElement;
root.dataset.theme = localStorage.getItem("theme") ?? "";
document.querySelector("#theme").addEventListener("click", () => {
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  const next = (root.dataset.theme || system) === "dark" ? "light" : "dark";
  root.dataset.theme = next === system ? "" : next;
  localStorage.setItem("theme", root.dataset.theme);
});

addEventListener("hashchange", show);
show();
