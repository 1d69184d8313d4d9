// One version of an array.

import { arrayPath, keep, keepDigits, request } from "./api.js";
import { div, el, fill, link, span } from "./dom.js";
import { byDim, size, summary, time } from "./format.js";
import { card, facts, note } from "./parts.js";
import { viewer } from "./viewer.js";

/** An attribute may hold megabytes. */
const MOST_LETTERS = 2000;

/** @param {Visit} visit */
export function arrayPage({ params, signal }) {
  const name = params.get("name") ?? "";
  const [title, body] = [el("h1", {}, name), div("")];
  const notice = keep(signal, async () => {
    const response = await request(arrayPath(name), { version: params.get("version") }, signal);
    const text = await response.text();
    /** @type {ArrayInfo} */
    const array = JSON.parse(text);
    const longName = array.attrs?.long_name;
    fill(
      title,
      `${name}@${array.version}`,
      typeof longName === "string" && span("faint", longName),
    );
    const sides = div(
      "stack",
      card("Array", "", describe(array)),
      card("Attributes", "", attributes(JSON.parse(text, keepDigits))),
    );
    fill(body, div("columns", div("stack", viewer(array, { params, signal })), sides));
  });
  return [title, notice, body];
}

/** @param {ArrayInfo} array */
function describe(array) {
  const { name, version, dims, made_by: origin } = array;
  const made = summary(origin);
  return facts([
    ["Shape", byDim(dims, array.shape)],
    ["Chunks", dims.length > 0 && byDim(dims, array.chunks)],
    ["Type", array.dtype],
    ["Size", `${size(array.bytes)}; a stored copy is ${size(array.stored_bytes)}`],
    ["Protection", `${array.protection}; ${size(array.disk_bytes ?? 0)} on all disks`],
    ["Committed", `${time(array.created_ms)} by ${array.user}`],
    [
      "Made by",
      origin.kind === "derive"
        ? link("array", { name: origin.source, version: origin.version }, made)
        : made,
    ],
    ["Jobs", link("jobs", { output: name }, "those that wrote to this name")],
    [
      "Before",
      version > 1 && link("array", { name, version: version - 1 }, `version ${version - 1}`),
    ],
  ]);
}

/** @param {ArrayInfo} array */
function attributes({ attrs = {} }) {
  const text = (/** @type {unknown} */ value) => {
    const whole = typeof value === "string" ? value : JSON.stringify(value);
    return whole.length > MOST_LETTERS ? `${whole.slice(0, MOST_LETTERS)}…` : whole;
  };
  const pairs = Object.entries(attrs);
  return pairs.length > 0
    ? facts(pairs.map(([name, value]) => [name, text(value)]))
    : note("None.");
}
