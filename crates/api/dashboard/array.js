// One version of an array, or of a dataset.

import { arrayPath, get, keep, keepDigits, request } from "./api.js";
import { div, el, fill, link, remember, span } from "./dom.js";
import { byDim, isRecord, size, summary, time } from "./format.js";
import { card, facts, note, table } from "./parts.js";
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
    // A link that is copied from here must show these cells, whatever is written later. A dataset's
    // number means what its write published, so its variables' own links have theirs.
    if (!isRecord(array) && !signal.aborted) remember({ version: array.version });
    const longName = array.attrs?.long_name;
    fill(
      title,
      `${name}@${array.version}`,
      typeof longName === "string" && span("faint", longName),
    );
    const sides = div(
      "stack",
      isRecord(array)
        ? card("Dataset", "", facts(past(array)))
        : card("Array", "", describe(array)),
      card("Attributes", "", attributes(JSON.parse(text, keepDigits))),
    );
    const show = isRecord(array) ? variables : viewer;
    fill(body, div("columns", div("stack", await show(array, { params, signal })), sides));
  });
  return [title, notice, body];
}

/** @param {ArrayInfo} record @param {Visit} visit */
async function variables({ name }, { params, signal }) {
  const path = `datasets/${encodeURIComponent(name)}`;
  /** @type {{record: number, variables: (number | null)[]}} */
  const versions = await get(path, { version: params.get("version") }, signal);
  /** @type {{coords: {dims: string[], text: string[]}[]}} */
  const { coords } = await get(`${arrayPath(name)}/labels`, { version: versions.record }, signal);
  const names = coords.find(({ dims }) => dims.length > 0)?.text ?? [];
  const rows = versions.variables.map((version, place) => [
    version === null
      ? `${names[place]} has been removed`
      : link("array", { name: `${name}.${names[place]}`, version }, `${names[place]}@${version}`),
  ]);
  return card("Variables", "", table(["Variable"], rows));
}

/** @param {ArrayInfo} array */
function describe(array) {
  const { dims } = array;
  return facts([
    ["Shape", byDim(dims, array.shape)],
    ["Chunks", dims.length > 0 && byDim(dims, array.chunks)],
    ["Type", array.dtype],
    ["Size", `${size(array.bytes)}; a stored copy is ${size(array.stored_bytes)}`],
    ["Protection", `${array.protection}; ${size(array.disk_bytes ?? 0)} on all disks`],
    ...past(array),
  ]);
}

/** @param {ArrayInfo} array @returns {[string, Child][]} */
function past(array) {
  const { name, version, made_by: origin } = array;
  const made = summary(origin);
  return [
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
  ];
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
