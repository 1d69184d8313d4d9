// A live map of a job's bricks. The last two dimensions make a panel, and the others a row of panels.

import { get, keep } from "./api.js";
import { div, el, refresh, span } from "./dom.js";
import { counted, number } from "./format.js";
import { legend, meter } from "./parts.js";

/** @type {Record<string, string>} */
const PHASES = {
  q: "queued",
  s: "summarising",
  x: "exchanging",
  y: "copying",
  c: "computing",
  p: "partial",
  d: "done",
  r: "reused",
  f: "failed",
};
/** The longest side of a brick, in pixels. */
const LARGEST = 26;

/** From 1, or 0 if it is not waiting. @param {number} id @param {AbortSignal} signal */
export async function placeInQueue(id, signal) {
  /** @type {Job} */
  const job = await get(`jobs/${id}`, {}, signal);
  return job.state === "running" ? job.progress.place : 0;
}

/**
 * Follows a job until it ends.
 * @param {Pick<Job, "id" | "request">} job
 * @param {AbortSignal} signal
 * @param {number} height About how many pixels the map may take.
 */
export function brickMap({ id, request }, signal, height) {
  const [head, foot] = [div("progress"), div("")];
  const canvas = el("canvas", { role: "img", ariaLabel: "The bricks by phase", height: 0 });
  const frame = div("bricks", canvas);
  let redraw = () => {};
  const resizing = new ResizeObserver(() => requestAnimationFrame(redraw));
  resizing.observe(head);
  signal.addEventListener("abort", () => resizing.disconnect());
  const say = (/** @type {string} */ text) => {
    refresh(head, span("faint", text));
    refresh(foot);
    redraw = () => (canvas.height = 0);
    redraw();
  };
  let mayBeQueued = true;
  const notice = keep(signal, async () => {
    // A job has no bricks to show until it leaves the queue.
    const place = mayBeQueued ? await placeInQueue(id, signal) : 0;
    if (place > 0) {
      say(`It is number ${number(place)} in the queue.`);
      return 1500;
    }
    /** @type {Bricks} */
    const bricks = await get(`jobs/${id}/bricks`, {}, signal);
    const { stage, stages, bricks_done, bricks_total } = bricks.progress;
    mayBeQueued = !bricks.is_stage_known;
    const count = (/** @type {string} */ letter) => bricks.phases.split(letter).length - 1;
    const isRunning = bricks.state === "running";
    // With parity, a brick stays partial until its whole stripe is done.
    const charted = (count("d") + count("r")) / bricks.phases.length;
    const done = isRunning ? bricks_done / bricks_total : charted;
    const sample = bricks.phases.length < bricks_total ? `${number(bricks.phases.length)} of ` : "";
    const grid = bricks.dims.map((dim, axis) => `${bricks.shape[axis]} ${dim}`).join(" × ");
    if (isRunning && !bricks.is_stage_known) {
      const why = ["upload", "edit"].includes(request.kind)
        ? "It is waiting for its cells."
        : "No coordinator says how far it has come.";
      say(why);
      return 700;
    }
    const isStaged = stages > 1 && bricks.is_stage_known;
    const where = isStaged ? `Stage ${stage + 1} of ${stages}, ` : stages > 1 ? "The output, " : "";
    const text = `${where}${sample}${counted(bricks_total, "brick")}: ${grid}`;
    const share = `${Math.floor(100 * done)}%${isStaged && isRunning ? " of this stage" : ""}`;
    refresh(head, span("faint", text), meter(done), span("number", share));
    const present = Object.entries(PHASES).filter(([letter]) => count(letter) > 0);
    const word = (/** @type {string} */ name) =>
      name === "queued" && !isRunning ? "unfinished" : name;
    refresh(
      foot,
      legend(present.map(([letter, name]) => [name, `${number(count(letter))} ${word(name)}`])),
    );
    redraw = () => draw(canvas, bricks, head.clientWidth, height);
    redraw();
    return isRunning ? 700 : 0;
  });
  return [notice, head, frame, foot];
}

/**
 * Where each brick goes, with the largest squares that fit.
 * @param {number[]} shape
 * @param {number} width
 * @param {number} height
 */
function arrange(shape, width, height) {
  const sides = shape.filter((length) => length > 1);
  const count = sides.reduce((product, length) => product * length, 1);
  for (let side = LARGEST; ; side--) {
    const fit = Math.max(Math.floor(width / side), 1);
    // A panel too wide or too tall for the frame is wrapped like text.
    const [long, tall] = [sides.at(-1) ?? 1, sides.at(-2) ?? 1];
    const isWrapped = long > fit || tall * side > height;
    const columns = isWrapped ? Math.min(fit, count) : long;
    const rows = isWrapped ? Math.ceil(count / columns) : tall;
    const gap = Math.max(Math.round(side * 0.6), 3);
    const across = Math.max(Math.floor((width + gap) / (columns * side + gap)), 1);
    const [stepX, stepY] = [columns * side + gap, rows * side + gap];
    const needed = Math.ceil(Math.ceil(count / (rows * columns)) / across) * stepY - gap;
    if (side > 3 && (needed > height || (isWrapped && sides.length > 1 && side > 8))) continue;
    const corner = (/** @type {number} */ place) => {
      const [panel, inner] = [Math.floor(place / (rows * columns)), place % (rows * columns)];
      const x = (panel % across) * stepX + (inner % columns) * side;
      return [x, Math.floor(panel / across) * stepY + Math.floor(inner / columns) * side];
    };
    return { side, needed, corner };
  }
}

/** @param {HTMLCanvasElement} canvas @param {Bricks} bricks @param {number} width @param {number} height */
function draw(canvas, { shape, phases }, width, height) {
  const { side, needed, corner } = arrange(shape, width, height);
  Object.assign(canvas, { width: width * devicePixelRatio, height: needed * devicePixelRatio });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  const [style, inner] = [getComputedStyle(canvas), side - (side > 12 ? 2 : 1)];
  for (const [letter, name] of Object.entries(PHASES)) {
    context.fillStyle = style.getPropertyValue(`--${name}`);
    context.beginPath();
    for (let place = 0; place < phases.length; place++) {
      const [x, y] = corner(place);
      if (phases[place] === letter) context.roundRect(x, y, inner, inner, side / 8);
    }
    context.fill();
  }
}
