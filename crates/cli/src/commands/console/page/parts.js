// What every view is made of: elements, the address bar, requests, and words for numbers.

// Makes an element. Strings become text, so no stored value can ever become markup.
export function h(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  const isSvg = ["svg", "g", "rect", "line"].includes(name);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", name) : document.createElement(name);
  element.classList.add(...classes.filter(Boolean));
  for (const [key, value] of Object.entries(attributes ?? {})) {
    if (key.startsWith("on")) element.addEventListener(key.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(key, value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => [children].flat(Infinity).filter((child) => child !== false && child != null);

// The view is wholly in the address, after the #. The token never is.
export const address = () => new URLSearchParams(location.hash.slice(1));

// The present address with some fields changed. A null removes one.
export function changed(fields) {
  const next = address();
  for (const [name, value] of Object.entries(fields)) {
    next.delete(name);
    present(value).forEach((part) => next.append(name, part));
  }
  return `#${next}`;
}

export function go(fields) {
  const next = changed(fields);
  if (next === location.hash) dispatchEvent(new Event("hashchange"));
  else location.hash = next;
}

export const token = {
  get: () => sessionStorage.getItem("token") ?? "",
  set: (text) => sessionStorage.setItem("token", text),
};

let requests = new AbortController();

// Ends the requests of the view that is being left, which also stops their queries.
export function leaveView() {
  requests.abort();
  requests = new AbortController();
}

async function post(path, body) {
  const headers = { "content-type": "application/json" };
  if (token.get()) headers.authorization = `Bearer ${token.get()}`;
  const response = await fetch(path, { method: "POST", headers, body: JSON.stringify(body), signal: requests.signal });
  if (response.ok) return response.json();
  const isJson = response.headers.get("content-type") === "application/json";
  const why = isJson ? (await response.json()).error : "that address is not one of the console's";
  throw Object.assign(new Error(why), { isDenial: response.status === 403 });
}

export const ask = (question, fields) => post("ask", { ask: question, ...fields });
export const run = (job, fields) => post("run", { run: job, ...fields });

const retry = () => h("button", { onclick: () => dispatchEvent(new Event("hashchange")) }, "Try again");
export const failure = (error) => h("p.error", { role: "alert" }, error.message, " ", retry());
export const message = (text) => h("p.message", null, text);

// A place that is filled in when its content arrives.
export function later(content) {
  const place = h("div", { "aria-busy": true }, message("Loading…"));
  content.catch(failure).then((children) => {
    place.replaceChildren(...present(children));
    place.removeAttribute("aria-busy");
  });
  return place;
}

export const card = (...children) => h("section.card", null, children);
export const row = (...children) => h("div.row", null, children);
export const spacer = () => h("span.spacer");
export const quiet = (...children) => h("span.quiet", null, children);
export const badge = (tone, text) => h(`span.badge.${tone}`, null, text);
export const link = (fields, ...children) => h("a", { href: changed(fields) }, children);
export const title = (text, ...rest) => h("div.row.title", null, h("h1", null, text), rest);

// A link that looks like a button, and is disabled without fields.
export const button = (fields, text, label) =>
  fields ? h("a.button", { href: changed(fields), "aria-label": label }, text) : h("span.button", null, text);

export function form(submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(new FormData(event.target));
  };
  return h("form.row", { onsubmit }, children);
}

/**
 * Characters that would show as nothing, pass for a space or reorder the line become their codes, in a box. Those that
 * ordinary writing needs, such as an emoji's joiners, do so only in a value that has changed.
 * @param {string} text
 * @param {boolean} isChanged
 */
export function revealed(text, isChanged) {
  const hidden = isChanged ? /((?![ \n])[\p{Cc}\p{Z}\p{DI}])/u : /((?![\t\r\n])[\p{Cc}\p{Bidi_C}\u200b\ufeff])/u;
  const code = (/** @type {string} */ part) => `U+${part.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0")}`;
  return text.split(hidden).map((part, at) => (at % 2 ? h("span.invisible", { "data-character": part }, code(part)) : part));
}

export const td = (...children) => h("td", null, children);
export const slim = (...children) => h("td.slim", null, children);
// It is sorted and saved as `value`.
export const numeric = (content, value = content) => h("td.number", { "data-value": value }, typeof content === "number" ? count(content) : content);
export const bytesCell = (bytes) => numeric(size(bytes), bytes);
export const orDash = (text) => (text == null ? h("span.quiet.absent", null, "–") : h("bdi", null, revealed(String(text), false)));
// Who made a commit or an entry of the log. Nothing else may show a subject.
export const subject = (it) => [orDash(it.subject), it.recovered === true && [" ", h("span.badge.warn", { title: "Only whoever ran the recovery vouches for this." }, "recovered")]];

export const count = (number) => number.toLocaleString("en-US");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

// A time in UTC. It is whole, since a part of it would name an earlier version.
export const time = (exact) => h("time", { datetime: exact, title: exact }, exact.replace("T", " ").replace("Z", ""));
