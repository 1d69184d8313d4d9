// One point's cells along a dimension, as a line that breaks where they, or their dates, are missing.

import { div, el, fill, placed, span } from "./dom.js";
import { counted } from "./format.js";
import { note } from "./parts.js";
import { cells, frame, isThinned, position, under, value } from "./plot.js";

/** @param {string} tag @param {Record<string, string>} attributes */
function svg(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, text] of Object.entries(attributes)) element.setAttribute(name, text);
  return element;
}

/** The places that follow their neighbours by far more than the usual time. @param {Axis} axis */
function jumps({ labels }) {
  const times = labels.map((it) => (/^\d{4}-\d\d-\d\d/.test(it) ? Date.parse(it) : NaN));
  const steps = times.map((time, i) => Math.abs(time - times[i - 1]));
  const known = steps.filter((step) => step > 0).sort((a, b) => a - b);
  const usual = known[Math.floor((known.length - 1) / 2)];
  return new Set(steps.flatMap((step, i) => (step > 4 * usual ? [i] : [])));
}

/** A number in full, or with an exponent if it is long and that is no longer. @param {number} level */
function briefest(level) {
  const [plain, raised] = [String(level), level.toExponential()].map((it) => it.replace("+", ""));
  return plain.length > 7 && raised.length <= plain.length ? raised : plain;
}

/** @param {Sample} sample @param {(index: number) => void} pick */
export function history(sample, pick) {
  const [exact, { x }] = [cells(sample), sample];
  const values = Array.from(exact, Number);
  const finite = values.filter(Number.isFinite);
  if (finite.length === 0) return note("This point has no finite values.");
  const [low, high] = [Math.min(...finite), Math.max(...finite)];
  const depth = (/** @type {number} */ cell) =>
    high > low ? 0.95 - (0.9 * (cell / 2 - low / 2)) / (high / 2 - low / 2) : 0.5;
  const gaps = jumps(x);
  // A step of no length draws a dot, so a cell between two gaps still shows.
  const steps = values.map((cell, i) => {
    const point = `${i + 0.5} ${depth(cell).toFixed(4)}`;
    return !Number.isFinite(cell)
      ? ""
      : Number.isFinite(values[i - 1]) && !gaps.has(i)
        ? `L${point}`
        : `M${point}h0`;
  });
  const chart = svg("svg", { viewBox: `0 0 ${values.length} 1`, preserveAspectRatio: "none" });
  chart.append(svg("path", { d: steps.join("") }));

  const [cursor, readout] = [span("cursor"), div("readout")];
  const area = div("area history", chart, cursor);
  const rest = () => {
    cursor.hidden = true;
    const missing = values.filter(Number.isNaN).length;
    const thinned = isThinned(sample) ? "This is a sample, which may miss peaks. " : "";
    const [first] = gaps;
    const skipped = first
      ? ` The axis skips ${counted(gaps.size, "gap")} in time, first after ${x.labels[first - 1]}.`
      : "";
    const text = `${thinned}${missing} of ${values.length} are missing.${skipped}`;
    fill(readout, span("faint", `${text} Click to show the map there.`));
  };
  area.onpointermove = (event) => {
    const [place] = under(area, event, [values.length]);
    placed(cursor, { left: (place + 0.5) / values.length }).hidden = false;
    fill(readout, el("b", {}, value(sample, exact[place])), span("faint", position(x, place)));
  };
  area.onclick = (event) => pick(x.indices[under(area, event, [values.length])[0]]);
  area.onpointerleave = rest;
  rest();
  // Enough digits to tell the levels apart.
  const spare = Math.log10(Math.max(-low, high) / (high - low || Infinity));
  const digits = Math.min(3 + Math.ceil(Math.max(spare, 0) || 0), 17);
  const levels = high > low ? [low, low / 2 + high / 2, high] : [low];
  const ticks = levels.map((cell) => ({
    at: depth(cell),
    label: briefest(Number(cell.toPrecision(digits))),
  }));
  const figure = frame(area, x, sample.units, ticks);
  // A number that is cut short is another number, so the margin makes room.
  const letters = Math.max(...ticks.map(({ label }) => label.length));
  figure.style.setProperty("--margin", `max(64px, ${letters + 2}ch)`);
  return [figure, readout];
}
