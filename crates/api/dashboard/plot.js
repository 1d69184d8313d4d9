// What maps and histories share: their cells, and a frame with axes.

import { div, el, placed, span } from "./dom.js";
import { number } from "./format.js";

/** @type {Record<string, new (buffer: ArrayBuffer) => ArrayLike<number | bigint>>} */
const TYPES = {
  bool: Uint8Array,
  int8: Int8Array,
  int16: Int16Array,
  int32: Int32Array,
  int64: BigInt64Array,
  uint8: Uint8Array,
  uint16: Uint16Array,
  uint32: Uint32Array,
  uint64: BigUint64Array,
  float32: Float32Array,
  float64: Float64Array,
};

/** Any float64 fits in so many. */
const MOST_LETTERS = 24;

/** @param {string} base64 */
export function bytes(base64) {
  const text = atob(base64);
  return new Uint8Array(text.length).map((_, i) => text.charCodeAt(i));
}

/** @param {Sample} sample */
export function cells(sample) {
  return new TYPES[sample.dtype](bytes(sample.cells).buffer);
}

/** A cell with its units. @param {Sample} sample @param {number | bigint} cell */
export function value({ dtype, units }, cell) {
  if (Number.isNaN(cell)) return "missing";
  if (dtype === "bool") return String(cell !== 0);
  const shown = dtype === "float32" ? shortest(Number(cell)) : cell;
  return `${shown} ${units === "1" ? "" : units}`.trim();
}

/** The number with the fewest digits that stands for a float32. @param {number} cell */
function shortest(cell) {
  const near = [1, 2, 3, 4, 5, 6, 7, 8, 9].map((digits) => Number(cell.toPrecision(digits)));
  return near.find((it) => Math.fround(it) === cell) ?? cell;
}

/** Whether some cells were left out of it. @param {Sample} sample */
export function isThinned({ x, y }) {
  return [x, y].some(({ indices, length }) => indices.length < length);
}

/** Where a sample lies on an axis. @param {Axis} axis @param {number} place */
export function position({ dim, labels }, place) {
  return dim === null ? [] : [`${dim} ${labels[place]}`];
}

/** @param {Axis} axis */
export function caption({ dim, units, indices, length }) {
  const sampled =
    indices.length < length ? `, ${number(indices.length)} of ${number(length)} cells` : "";
  return `${dim ?? ""}${units && ` (${units})`}${sampled}`;
}

/** @param {"left" | "top"} edge @param {Tick[]} ticks */
export function ruler(edge, ticks) {
  const marks = ticks.map(({ at, label }) =>
    placed(span("", label.slice(0, MOST_LETTERS)), { [edge]: at }),
  );
  return div(edge === "left" ? "across" : "down", marks);
}

/** @param {HTMLElement} area @param {Axis} x @param {string} title @param {Tick[]} ticks @param {Child} below */
export function frame(area, x, title, ticks, below = null) {
  const parts = [
    div("up", title),
    ruler("top", ticks),
    area,
    ruler("left", x.ticks),
    div("along", caption(x)),
  ];
  return el("figure", {}, parts, below);
}

/**
 * Which of `count` samples is under the pointer.
 * @param {HTMLElement} area
 * @param {MouseEvent} event
 * @param {number[]} counts Across, and down.
 */
export function under(area, event, counts) {
  const { left, top, width, height } = area.getBoundingClientRect();
  const parts = [(event.clientX - left) / width, (event.clientY - top) / height];
  return counts.map((count, i) => Math.min(Math.max(Math.floor(parts[i] * count), 0), count - 1));
}
