// Commits over time. A click picks a moment, and a drag zooms in. Times here are microseconds since 1970.

import { count, go, h, link, plural, quiet, row, spacer } from "./parts.js";

const HEIGHT = 100;

export const microseconds = (exact) => Date.parse(`${exact.slice(0, 23)}Z`) * 1000 + Number(exact.slice(23, 26));

// `marks` maps a class of line to the time that it stands at.
export function timeline(bars, marks, isZoomed) {
  const [start, end] = [bars[0].start, bars.at(-1).end];
  const most = Math.max(1, ...bars.map((bar) => bar.commits));
  const total = bars.reduce((sum, bar) => sum + bar.commits, 0);
  const label = labeller(end - start);
  const summary = `${plural(total, "commit")}, up to ${count(most)} in each ${span(bars[0].end - start)}`;
  const readout = h("span", null, summary);
  const percent = (index) => `${(100 * index) / bars.length}%`;

  const columns = bars.map((bar, index) => {
    const height = bar.commits && Math.max(3, (HEIGHT * bar.commits) / most);
    const known = plural(bar.commits, "commit");
    const what = !bar.lost ? known : bar.commits ? `${known}, and lost history,` : "Lost history";
    const onpointerenter = () => (readout.textContent = `${what} from ${label(bar.start)} to ${label(bar.end)}`);
    return h("g", { onpointerenter },
      h(bar.lost ? "rect.lost" : "rect.column", { x: percent(index), width: percent(1), height: "100%" }),
      h("rect.bar", { x: percent(index + 0.1), width: percent(0.8), y: `${HEIGHT - height}%`, height: `${height}%`, rx: 1 }));
  });
  const lines = Object.entries(marks).map(([name, time]) => {
    const x = `${Math.min(99.9, Math.max(0.1, (100 * (time - start)) / (end - start)))}%`;
    return start <= time && time <= end && h(`line.${name}`, { x1: x, x2: x, y1: 0, y2: "100%" });
  });

  const selection = h("rect.selection", { height: "100%", width: 0 });
  let anchor = null;
  const indexAt = (event) => {
    const box = chart.getBoundingClientRect();
    return Math.min(bars.length - 1, Math.max(0, Math.floor((bars.length * (event.clientX - box.left)) / box.width)));
  };
  const dragged = (event) => [Math.min(anchor, indexAt(event)), Math.max(anchor, indexAt(event))];
  const chart = h("svg", {
    role: "img",
    "aria-label": summary,
    onpointerleave: () => (readout.textContent = summary),
    onpointerdown: (event) => {
      anchor = indexAt(event);
      chart.setPointerCapture(event.pointerId);
    },
    onpointermove: (event) => {
      if (anchor === null) return;
      const [first, last] = dragged(event);
      selection.setAttribute("x", percent(first));
      selection.setAttribute("width", percent(last - first + 1));
    },
    onpointerup: (event) => {
      if (anchor === null) return;
      const [first, last] = dragged(event);
      anchor = null;
      if (first !== last) go({ since: bars[first].start, until: bars[last].end });
      else if (bars[first].version !== null) go(event.shiftKey ? { view: "compare", from: bars[first].version } : { at: bars[first].version, older: null, offset: null });
    },
  }, columns, selection, lines);

  const hint = quiet("Click to pick a moment, shift-click to compare with it, drag to zoom.");
  const ticks = [0, 1, 2, 3, 4].map((quarter) => h("span", null, label(start + ((end - start) * quarter) / 4), quarter === 4 && " UTC"));
  return h("div.timeline", null,
    row(readout, spacer(), hint, isZoomed && link({ since: null, until: null }, "Show all")),
    chart,
    h("div.axis", null, ticks));
}

// Shows as much of a time as tells the parts of this span apart.
function labeller(length) {
  const [from, to] = length > 86400e6 ? [0, 16] : length > 120e6 ? [0, 19] : [11, 23];
  return (time) => new Date(time / 1000).toISOString().slice(from, to).replace("T", " ");
}

function span(length) {
  const units = [["days", 86400e6], ["h", 3600e6], ["min", 60e6], ["s", 1e6], ["ms", 1e3], ["µs", 1]];
  const [unit, size] = units.find(([, size]) => length >= size);
  return `${Number((length / size).toPrecision(2))} ${unit}`;
}
