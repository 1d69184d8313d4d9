// Looking around an array: a map, pickers for its other dimensions, and the history of one point.

import { arrayPath, get, keep, request } from "./api.js";
import { div, el, fill, remember, span } from "./dom.js";
import { history } from "./history.js";
import { colourMap } from "./map.js";
import { button, card, labelled, menu, note } from "./parts.js";

/**
 * Gives a function that runs some work in place of the last, and an element for its failure.
 * @param {AbortSignal} signal
 * @param {HTMLElement} target What is dimmed meanwhile.
 */
function latest(signal, target) {
  let current = new AbortController();
  const notice = div("");
  const run = (/** @type {(signal: AbortSignal) => Promise<void>} */ work) => {
    current.abort();
    current = new AbortController();
    const own = AbortSignal.any([signal, current.signal]);
    target.ariaBusy = "true";
    const done = () => own.aborted || (target.ariaBusy = null);
    fill(
      notice,
      keep(own, () => work(own).finally(done)),
    );
  };
  return { run, notice };
}

class Viewer {
  /** @param {ArrayInfo} array @param {AbortSignal} signal */
  constructor(array, signal) {
    this.array = array;
    this.signal = signal;
    /** What the node is asked for, besides the box. It chooses whatever is unset. @type {Query} */
    this.choices = { version: array.version };
    /** The index on each dimension that a picker or a click has set. @type {Map<string, number>} */
    this.point = new Map();
    /** @type {Map<string, number[]>} */
    this.zoom = new Map();
    /** The dimension of the history. @type {string | null} */
    this.along = null;
    /** @type {Map<string, {slider: HTMLInputElement, text: HTMLElement, element: HTMLElement}>} */
    this.pickers = new Map();
    this.hasPicked = false;
    this.isHistoryDue = false;
    this.parts = {
      tools: div("tools"),
      pickers: div("pickers"),
      map: div(""),
      where: div("tools"),
      history: div(""),
    };
    this.mapping = latest(signal, this.parts.map);
    this.saving = latest(signal, this.parts.tools);
    this.tracing = latest(signal, this.parts.history);
  }

  /** Takes up what `note` has put in a URL, as far as it fits. @param {URLSearchParams} params */
  restore(params) {
    const { dims, shape } = this.array;
    const [at, zoom] = ["at", "zoom"].map((name) => params.get(name)?.split(",") ?? []);
    dims.forEach((dim, axis) => {
      const [index, start, end] = [at[axis] ?? "", ...(zoom[axis] ?? "").split(":")].map((it) =>
        parseInt(it),
      );
      if (0 <= index && index < shape[axis]) this.point.set(dim, index);
      if (0 <= start && start < end && end <= shape[axis]) this.zoom.set(dim, [start, end]);
    });
    this.hasPicked = dims.length > 0 && this.point.size === dims.length;
    const [x, y, along] = ["x", "y", "along"].map((it) =>
      dims.find((dim) => dim === params.get(it)),
    );
    Object.assign(this.choices, { x, y: y === x ? undefined : y });
    for (const name of ["min", "max"]) this.choices[name] = params.get(name) ?? undefined;
    this.along = along ?? null;
  }

  note() {
    const [{ dims }, { x, y, min, max }] = [this.array, this.choices];
    const zoom =
      this.zoom.size > 0 ? dims.map((dim) => this.zoom.get(dim)?.join(":")).join() : null;
    const at = dims.map((dim) => this.point.get(dim)).join();
    remember({ x, y, min, max, at, zoom, along: this.along });
  }

  /** @param {(dim: string) => number[] | undefined} range Where the box is not whole. */
  box(range) {
    return this.array.dims
      .map((dim, axis) => (range(dim) ?? [0, this.array.shape[axis]]).join(":"))
      .join(",");
  }

  /** @param {string} dim */
  at(dim) {
    const index = this.point.get(dim);
    return index === undefined ? undefined : [index, index + 1];
  }

  query() {
    const isSide = (/** @type {string} */ dim) => dim === this.choices.x || dim === this.choices.y;
    return {
      ...this.choices,
      box: this.box((dim) => (isSide(dim) ? this.zoom.get(dim) : this.at(dim))),
    };
  }

  /** @param {boolean} hasMoved Whether the history's point may have changed too. */
  loadMap(hasMoved) {
    // A load that a later one cuts short leaves the history to that one.
    this.isHistoryDue ||= hasMoved;
    this.mapping.run(async (signal) => {
      /** @type {ColourMap} */
      const map = await get(`${arrayPath(this.array.name)}/map`, this.query(), signal);
      const { x, y, fixed } = map;
      const isTurned = x.dim !== this.choices.x || y.dim !== this.choices.y;
      Object.assign(this.choices, { x: x.dim, y: y.dim });
      fixed.forEach(({ dim, index }) => this.point.set(dim, index));
      const pick = (/** @type {number} */ column, /** @type {number} */ row) => {
        if (x.dim !== null) this.point.set(x.dim, x.indices[column]);
        if (y.dim !== null) this.point.set(y.dim, y.indices[row]);
        mark(column, row);
        this.loadHistory();
      };
      const { element, mark } = colourMap(map, {
        pick: (column, row) => {
          pick(column, row);
          this.note();
        },
        zoom: (...spans) => this.zoomTo([x, y], spans),
      });
      fill(this.parts.map, element);
      if (isTurned) this.drawTools();
      this.drawPickers(fixed);
      if (!this.hasPicked) {
        this.hasPicked = true;
        return pick(...middle(map));
      }
      this.note();
      const [column, row] = [x, y].map((axis) =>
        nearest(axis, this.point.get(axis.dim ?? "") ?? 0),
      );
      mark(column, row);
      if (this.isHistoryDue) this.loadHistory();
    });
  }

  /** @param {Axis[]} axes @param {number[][]} spans The first and last sample on each. */
  zoomTo(axes, spans) {
    axes.forEach(({ dim, indices }, side) => {
      const ends = spans[side].map((place) => indices[place]);
      if (dim !== null) this.zoom.set(dim, [Math.min(...ends), Math.max(...ends) + 1]);
    });
    this.drawTools();
    this.loadMap(false);
  }

  loadHistory() {
    this.isHistoryDue = false;
    const { name, dims, version } = this.array;
    if (dims.length === 0) return fill(this.parts.history, note("One value has no history."));
    this.along ??= dims.find((dim) => /time/i.test(dim)) ?? dims[0];
    const along = this.along;
    this.tracing.run(async (signal) => {
      const box = this.box((dim) => (dim === along ? undefined : this.at(dim)));
      /** @type {Sample} */
      const sample = await get(`${arrayPath(name)}/history`, { version, box, along }, signal);
      const where = sample.fixed.map(({ dim, label }) => `${dim} ${label}`).join(", ");
      const turn = (/** @type {string} */ dim) => {
        this.along = dim;
        this.note();
        this.loadHistory();
      };
      fill(this.parts.where, span("faint", where), menu("Along", dims, along, turn));
      fill(
        this.parts.history,
        history(sample, (index) => this.move(along, index)),
      );
    });
  }

  /** @param {string} dim @param {number} index */
  move(dim, index) {
    this.point.set(dim, index);
    this.loadMap(dim !== this.along);
  }

  drawTools() {
    const { choices } = this;
    const side = (
      /** @type {string} */ name,
      /** @type {string} */ own,
      /** @type {string} */ other,
    ) =>
      choices[own] &&
      menu(name, this.array.dims, String(choices[own]), (dim) => {
        if (choices[other] === dim) choices[other] = choices[own];
        choices[own] = dim;
        this.drawTools();
        this.loadMap(true);
      });
    const end = (/** @type {string} */ name) => {
      const field = el("input", {
        type: "number",
        step: "any",
        placeholder: "auto",
        value: String(choices[name] ?? ""),
      });
      field.onchange = () => {
        choices[name] = field.value;
        this.note();
        this.loadMap(false);
      };
      return labelled(name === "min" ? "Min" : "Max", field);
    };
    const whole = () => {
      this.zoom.clear();
      this.drawTools();
      this.loadMap(false);
    };
    const buttons = [
      button("Zoom out", whole, this.zoom.size === 0),
      button("PNG", () => this.save()),
    ];
    fill(
      this.parts.tools,
      side("Across", "x", "y"),
      side("Up", "y", "x"),
      end("min"),
      end("max"),
      buttons,
    );
  }

  /** Sliders are kept, so that one does not lose the keyboard as its map arrives. @param {Sample["fixed"]} fixed */
  drawPickers(fixed) {
    const elements = fixed.map(({ dim, index, label }) => {
      const picker = this.pickers.get(dim) ?? this.newPicker(dim);
      // A map that comes late must not undo a drag.
      if (picker.slider.matches(":active")) return picker.element;
      picker.slider.value = String(index);
      fill(picker.text, label, label !== String(index) && span("faint", ` [${index}]`));
      return picker.element;
    });
    const { children } = this.parts.pickers;
    if (children.length !== elements.length || elements.some((it, i) => it !== children[i])) {
      fill(this.parts.pickers, elements);
    }
  }

  /** @param {string} dim */
  newPicker(dim) {
    const max = String(this.array.shape[this.array.dims.indexOf(dim)] - 1);
    const [slider, text] = [
      el("input", { type: "range", min: "0", max, ariaLabel: dim }),
      span("number"),
    ];
    slider.oninput = () => fill(text, span("faint", `[${slider.value}]`));
    slider.onchange = () => this.move(dim, Number(slider.value));
    const picker = { slider, text, element: div("", el("b", {}, dim), slider, text) };
    this.pickers.set(dim, picker);
    return picker;
  }

  save() {
    this.saving.run(async (signal) => {
      const response = await request(`${arrayPath(this.array.name)}/map.png`, this.query(), signal);
      const href = URL.createObjectURL(await response.blob());
      el("a", { href, download: `${this.array.name}.png` }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
    });
  }
}

/** The first cell from the middle on that is not missing. @param {ColourMap} map @returns {[number, number]} */
function middle({ x, y, shades }) {
  const [columns, text] = [x.indices.length, atob(shades)];
  const centre = Math.floor(y.indices.length / 2) * columns + Math.floor(columns / 2);
  const place = centre + Math.max(text.slice(centre).search(/[^\xff]/), 0);
  return [place % columns, Math.floor(place / columns)];
}

/** The sample nearest to an index, or -1 if that is off the map. @param {Axis} axis @param {number} index */
function nearest({ indices, length }, index) {
  const gaps = indices.map((other) => Math.abs(other - index));
  const least = Math.min(...gaps);
  return least < length / indices.length ? gaps.indexOf(least) : -1;
}

/** @param {ArrayInfo} array @param {Visit} visit */
export function viewer(array, { params, signal }) {
  const view = new Viewer(array, signal);
  view.restore(params);
  view.drawTools();
  view.loadMap(true);
  const { tools, pickers, map, where, history: line } = view.parts;
  return [
    card("Map", tools, view.mapping.notice, view.saving.notice, map, pickers),
    card("History", where, view.tracing.notice, line),
  ];
}
