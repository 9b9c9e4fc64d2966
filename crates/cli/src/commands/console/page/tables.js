// @ts-check
// Tables that can be sorted, filtered and saved as CSV.

import { count, failure, h, message, quiet, spacer } from "./parts.js";
import { contentOf, csv, wholeText } from "./values.js";

const collator = new Intl.Collator("en", { numeric: true });

/**
 * @typedef {object} View
 * @property {number} sort The number from 1 of a column among those with headings, which is negative for descending, or 0 for none.
 * @property {string} find Only the rows that have this text are shown.
 * @property {number} most So many rows are shown.
 */

/**
 * @typedef {object} Options
 * @property {Partial<View>} [view] How it starts.
 * @property {number} [rowsAtFirst] A button shows more.
 * @property {string} [name] That of the saved file.
 * @property {(view: View) => void} [onview] Is told of each change.
 * @property {boolean} [isPart] Whether these are only some of the rows. Then `onview` must fetch the right ones.
 * @property {string | false} [rest] Where to find the other rows, if there are some that the filter can't reach.
 * @property {() => Promise<string>} [csv] Gives all the rows with their whole values. Otherwise those here are saved.
 */

/**
 * A heading that starts with # is that of a column of numbers. A cell's `data-value` counts in place of its text.
 * @param {unknown[]} headings
 * @param {HTMLTableRowElement[]} rows
 * @param {Options} [options]
 */
export function table(headings, rows, { name = "pagefold", isPart = false, rest = false, rowsAtFirst = 200, ...options } = {}) {
  /** @type {View} */
  const view = { sort: 0, find: "", most: rowsAtFirst, ...options.view };
  const labels = headings.flat(2).filter((it) => it !== false);
  const heads = labels.map(heading);
  const named = labels.flatMap((label, at) => (label === "" ? [] : [at]));
  const [body, foot, trouble] = ["tbody", "div", "div"].map((tag) => h(tag, null));
  body.addEventListener("pointerover", markIfCut);
  const savesPart = rest && !options.csv;

  const draw = () => {
    const { most } = view;
    const shown = isPart ? rows : arrange(rows, named, view);
    body.replaceChildren(...shown.slice(0, most));
    named.forEach((column, at) => (heads[column].ariaSort = view.sort === at + 1 ? "ascending" : view.sort === -at - 1 ? "descending" : null));
    const more = h("button", { onclick: () => show({ most: most * 4 }) }, "Show more");
    if (shown.length > most) foot.replaceChildren(h("div.row.padded", null, quiet(`${count(most)} of ${count(shown.length)}`), spacer(), more));
    else foot.replaceChildren(shown.length || !view.find ? "" : message(rest ? "None of these rows matches." : "No row matches."));
    if (rest && view.find) foot.append(message(`Only these ${count(rows.length)} rows were searched. ${rest}`));
  };
  /** @param {Partial<View>} change */
  const show = (change) => {
    options.onview?.({ ...view, ...change });
    if (isPart) return;
    Object.assign(view, change);
    draw();
  };
  named.map((column) => heads[column]).forEach((head, at) => {
    const first = head.classList.contains("number") ? -at - 1 : at + 1;
    const onclick = () => show({ sort: view.sort === first ? -first : view.sort === -first ? 0 : first });
    head.replaceChildren(h("button", { onclick, title: "Sort" }, [...head.childNodes]));
  });
  const save = async () => {
    const text = options.csv ? await options.csv() : asCsv(heads, named, arrange(rows, named, view));
    // The mark has spreadsheets read it as UTF-8.
    const href = URL.createObjectURL(new Blob(["\ufeff", text], { type: "text/csv" }));
    h("a", { href, download: `${name}${savesPart ? "-part" : ""}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
    trouble.replaceChildren(savesPart ? message(`The file has only the rows that are here. ${rest}`) : "");
  };

  const placeholder = isPart ? "Filter all rows, and press Enter" : "Filter";
  const filter = h("input.wide", { type: "search", name, placeholder, "aria-label": "Filter", value: view.find });
  filter.addEventListener(isPart ? "change" : "input", () => show({ find: filter.value }));
  // The button that clears the field is no "change".
  filter.addEventListener("search", () => isPart && !filter.value && view.find && show({ find: "" }));
  const saver = h("button", { onclick: () => save().catch((error) => trouble.replaceChildren(failure(error))) }, "Save as CSV");
  draw();
  return h("div", null, h("div.row.tools", null, filter, saver), trouble, h("div.scroll", null, h("table", null, h("thead", null, h("tr", null, heads)), body)), foot);
}

/**
 * Such a cell shows its whole text under the pointer.
 * @param {Event} event
 */
function markIfCut({ target }) {
  const cell = /** @type {Element} */ (target).closest("td");
  if (cell && cell.scrollWidth > cell.clientWidth) cell.classList.add("cut");
}

/**
 * @param {unknown} text
 * @returns {HTMLElement}
 */
function heading(text) {
  if (text instanceof HTMLElement) return text;
  return h(String(text).startsWith("#") ? "th.number" : "th", null, String(text).replace(/^#/, ""));
}

/** @type {(node: Node) => string} A hidden character is itself here, and not the code that shows it. */
const textOf = (node) => (node instanceof HTMLElement ? (node.dataset.character ?? [...node.childNodes].map(textOf).join("")) : (node.textContent ?? ""));

/** @param {HTMLTableCellElement | undefined} cell */
const valueOf = (cell) => wholeText(cell) ?? cell?.dataset.value ?? cell?.querySelector("time")?.dateTime ?? (cell ? textOf(cell) : "");

/** @param {string} text */
const isNumber = (text) => /^-?\d+(\.\d+)?(e[-+]?\d+)?$/.test(text);

/**
 * @param {HTMLTableRowElement[]} rows
 * @param {number[]} named The columns that have headings.
 * @param {View} view
 */
function arrange(rows, named, { sort, find }) {
  const kept = rows.filter((row) => [...row.cells].some((cell) => (wholeText(cell) ?? cell.textContent)?.toUpperCase().includes(find.toUpperCase())));
  return kept.sort((...pair) => {
    const [a, b] = pair.map((row) => place(row.cells[named[Math.abs(sort) - 1]]));
    const byNumber = Number(a.number > b.number) - Number(a.number < b.number);
    return Math.sign(sort) * (a.side - b.side || byNumber || collator.compare(a.text, b.text));
  });
}

/**
 * Where a cell is sorted to. Numbers stay together and keep every digit, and any other text is on one side of them.
 * @param {HTMLTableCellElement | undefined} cell
 */
function place(cell) {
  const text = valueOf(cell);
  if (/^-?\d{1,19}$/.test(text)) return { side: 0, number: BigInt(text), text };
  if (isNumber(text) || contentOf(cell)?.[0] === "number") return { side: 0, number: Number(text.replace("inf", "Infinity")), text };
  return { side: collator.compare(text, "0") < 0 ? -1 : 1, number: 0, text };
}

/**
 * @param {HTMLElement[]} heads
 * @param {number[]} named
 * @param {HTMLTableRowElement[]} rows
 */
function asCsv(heads, named, rows) {
  /**
   * @param {HTMLTableCellElement | undefined} cell
   * @returns {import("./values.js").Content}
   */
  const saved = (cell) => {
    const text = cell?.querySelector(":scope > .absent:only-child") ? "" : valueOf(cell);
    return contentOf(cell) ?? [!text ? "null" : isNumber(text) && cell?.matches(".number, .version") ? "number" : "text", text];
  };
  /** @type {import("./values.js").Content[]} */
  const header = named.map((at) => ["text", heads[at].textContent ?? ""]);
  return csv([header, ...rows.map((row) => named.map((at) => saved(row.cells[at])))]);
}
