// @ts-check
// Stored values, on the screen and in CSV. Two that differ must never look alike.

import { h, quiet, revealed } from "./parts.js";

/** @typedef {[string, string, (string | null)?]} Content A kind and a text. If that is cut, the whole follows, or a null if it was not sent. */

// A changed value is shown whole up to this length, since it may differ in several places.
const LONGEST_UNFOLDED = 20_000;

/** @type {WeakMap<Element, Content>} */
const contents = new WeakMap();

/** @param {Element | undefined} cell */
export const contentOf = (cell) => cell && contents.get(cell);

/** @param {Element | undefined} cell */
export const wholeText = (cell) => contentOf(cell)?.[2] ?? contentOf(cell)?.[1];

/** @param {string} text */
export const literal = (text) => `'${text.replaceAll("'", "''")}'`;

/**
 * Text is in quotes if it could be taken for another kind of value, or has a space at an end.
 * @param {string} kind
 * @param {string} text
 */
const shown = (kind, text) => (kind === "text" && /^(|NULL|-?inf|-?[\d.]+(e-?\d+)?|x?'.*')$|^\s|\s$/s.test(text) ? literal(text) : text);

/**
 * @param {Content} content
 * @param {boolean} isChanged
 */
function value([kind, text, whole], isChanged = false) {
  const isUnfolded = isChanged && typeof whole === "string" && whole.length <= LONGEST_UNFOLDED;
  const element = h(`span.value.${kind}`, null, revealed(shown(kind, isUnfolded ? whole : text), isChanged));
  if (whole === undefined || isUnfolded) return element;
  if (whole === null) return [quiet("(too long to show whole) "), element];
  const onclick = () => {
    element.replaceChildren(...revealed(shown(kind, whole), isChanged));
    element.classList.add("unfolded");
    unfolder.remove();
  };
  const unfolder = h("button.unfold", { onclick }, "Show all");
  return [unfolder, element];
}

/** @param {Content} content */
export function cell(content) {
  const element = h("td", null, value(content));
  contents.set(element, content);
  return element;
}

/**
 * Either is absent if its column is.
 * @param {Content | undefined} before
 * @param {Content | undefined} after
 */
export function changedCell(before, after) {
  const element = h("td.changed", null, before && h("del", null, value(before, true)), before && after && quiet(" → "), after && h("ins", null, value(after, true)));
  const text = [before, after].map((it) => (it ? shown(it[0], it[2] ?? it[1]) : "(no such column)")).join(" → ");
  contents.set(element, before?.[2] === null || after?.[2] === null ? ["text", text, null] : ["text", text]);
  return element;
}

/**
 * Text, and nothing else, is in quotes. It gets an apostrophe in front if a spreadsheet would run it as a formula.
 * @param {Content[][]} lines
 */
export function csv(lines) {
  /** @param {Content} content */
  const field = ([kind, text, whole = text]) => {
    if (whole === null) throw new Error("some values are too long to save here; use the command line");
    return kind === "null" ? "" : kind !== "text" ? whole : `"${whole.replace(/^(\s*[=+\-@]|[\t\r'])/, "'$&").replaceAll('"', '""')}"`;
  };
  // Readers pass over an empty line, so a lone null is written as `pagefold query --csv` writes it.
  return lines.map((line) => `${line.map(field).join(",") || '""'}\r\n`).join("");
}
