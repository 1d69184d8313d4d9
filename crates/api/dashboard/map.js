// A colour map. The node has chosen its cells and their colours, as it does for `halocline plot`.

import { div, el, fill, placed, span } from "./dom.js";
import { bytes, caption, cells, frame, isThinned, position, ruler, under, value } from "./plot.js";

/** A drag of fewer pixels is a click. */
const LEAST_DRAG = 6;

/** @param {number} width @param {ArrayLike<number>} shades @param {number[][]} colours */
function image(width, shades, colours) {
  const data = new ImageData(width, shades.length / width);
  const palette = new Uint8Array(4 * 256);
  colours.forEach((colour, shade) => palette.set([...colour, 255], 4 * shade));
  const [pixels, packed] = [new Uint32Array(data.data.buffer), new Uint32Array(palette.buffer)];
  pixels.forEach((_, place) => (pixels[place] = packed[shades[place]]));
  const canvas = el("canvas", { width, height: data.height });
  canvas.getContext("2d")?.putImageData(data, 0, 0);
  return canvas;
}

/**
 * @param {ColourMap} map
 * @param {object} user
 * @param {(column: number, row: number) => void} user.pick
 * @param {(columns: number[], rows: number[]) => void} user.zoom
 */
export function colourMap(map, { pick, zoom }) {
  const { x, y, scale } = map;
  const [counts, values] = [[x.indices.length, y.indices.length], cells(map)];
  const [marker, band, readout] = [span("marker"), span("band"), div("readout")];
  const area = div("area map", image(counts[0], bytes(map.shades), scale.colours), marker, band);
  area.style.aspectRatio = String(1 / Math.min(Math.max(y.length / x.length, 0.25), 1));
  marker.hidden = band.hidden = true;
  // The scale's ends are floats, which would round large integers.
  const finite = Array.from(values).filter((cell) => Number.isFinite(Number(cell)));
  const end = (/** @type {boolean} */ isLow) =>
    value(
      map,
      finite.reduce((a, b) => (b < a === isLow ? b : a)),
    );
  const ends = finite.length > 0 ? `${end(true)} to ${end(false)}` : "No finite values";
  const range = isThinned(map) ? `${ends} among the sampled cells` : ends;
  const rest = () =>
    fill(readout, span("faint", `${range}. Click for a point's history, or drag to zoom.`));

  /** @type {PointerEvent | null} */
  let press = null;
  const spans = (/** @type {PointerEvent} */ from, /** @type {PointerEvent} */ to) => {
    const corners = [under(area, from, counts), under(area, to, counts)];
    return [0, 1].map((side) => corners.map((corner) => corner[side]).sort((a, b) => a - b));
  };
  area.onpointerdown = (event) => {
    press = event.button === 0 ? event : null;
    area.setPointerCapture(event.pointerId);
  };
  area.onpointermove = (event) => {
    const [column, row] = under(area, event, counts);
    const where = [...position(y, row), ...position(x, column)].join(", ");
    fill(readout, el("b", {}, value(map, values[row * counts[0] + column])), span("faint", where));
    if (!press) return;
    const [[left, right], [top, bottom]] = spans(press, event);
    const [width, height] = [(right - left + 1) / counts[0], (bottom - top + 1) / counts[1]];
    placed(band, { left: left / counts[0], top: top / counts[1], width, height }).hidden = false;
  };
  area.onpointerup = (event) => {
    if (!press) return;
    const [columns, rows] = spans(press, event);
    if (Math.hypot(event.x - press.x, event.y - press.y) < LEAST_DRAG) pick(columns[0], rows[0]);
    else zoom(columns, rows);
    [press, band.hidden] = [null, true];
  };
  area.onpointerleave = rest;
  rest();

  const bar = div(
    "scale",
    image(scale.colours.length, [...scale.colours.keys()], scale.colours),
    ruler("left", scale.ticks),
  );
  const mark = (/** @type {number} */ column, /** @type {number} */ row) => {
    marker.hidden = column < 0 || row < 0;
    placed(marker, { left: (column + 0.5) / counts[0], top: (row + 0.5) / counts[1] });
  };
  return {
    mark,
    element: [frame(area, x, caption(y), y.ticks, [bar, div("along", map.units)]), readout],
  };
}
