// The list of arrays.

import { get, keep } from "./api.js";
import { div, link, refresh, remember, span } from "./dom.js";
import { byDim, counted, isRecord, number, size, time } from "./format.js";
import { button, card, clipped, finder, menu, note, table } from "./parts.js";

const MOST_ROWS = 100;

/** @type {Record<string, (a: ArrayInfo, b: ArrayInfo) => number>} */
const ORDERS = {
  newest: (a, b) => b.created_ms - a.created_ms,
  largest: (a, b) => b.stored_bytes - a.stored_bytes,
  name: (a, b) => (a.name < b.name ? -1 : 1),
};

/** @param {ArrayInfo} array */
function row(array) {
  const { dtype, dims, shape, bytes, stored_bytes } = array;
  const cells = isRecord(array)
    ? ["dataset", span("faint", counted(shape[0], "variable")), "", ""]
    : [dtype, span("faint", clipped(byDim(dims, shape))), size(bytes), size(stored_bytes)];
  return [
    link(
      "array",
      { name: array.name, version: isRecord(array) ? null : array.version },
      clipped(array.name),
    ),
    array.version,
    ...cells,
    clipped(array.user),
    time(array.created_ms),
  ];
}

/** @param {Visit} visit */
export function arraysPage({ params, signal }) {
  /** @type {ArrayInfo[]} */
  let arrays = [];
  const owner = params.get("owner");
  const [list, gone] = [div(""), div("")];
  let order = Object.keys(ORDERS).find((it) => it === params.get("order")) ?? "newest";
  let [isWhole, most] = [false, MOST_ROWS];
  const draw = () => {
    const wanted = find.value.trim().toLowerCase();
    const found = arrays.filter(({ name, user }) =>
      `${name} ${user}`.toLowerCase().includes(wanted),
    );
    const rows = found.sort(ORDERS[order]).slice(0, most).map(row);
    const headings = [
      "Name",
      "Version ",
      "Type",
      "Shape",
      "Size ",
      "One copy ",
      "Written by",
      "Committed ",
    ];
    const shown = rows.length < found.length ? `${number(rows.length)} of ` : "";
    const count = note(shown, counted(found.length, "array"), !isWhole && " so far", ".");
    const more = () => {
      most += MOST_ROWS;
      draw();
    };
    refresh(
      list,
      rows.length > 0 && table(headings, rows),
      count,
      shown && button("Show more", more),
    );
  };
  const find = finder("Name or user", params.get("find"), () => {
    remember({ find: find.value });
    draw();
  });
  const sort = menu("Order", Object.keys(ORDERS), order, (choice) => {
    order = choice;
    remember({ order });
    draw();
  });
  const notice = keep(signal, async () => {
    const owned = new Set();
    if (owner !== null) {
      /** @type {string[]} */
      const removed = [];
      for await (const page of pages("usage/arrays", { user: owner }, signal)) {
        page.forEach(({ name }) => owned.add(name));
        const unnamed = page.filter(({ version }) => version === null);
        removed.push(...unnamed.map(({ name, bytes }) => `${name} (${size(bytes)})`));
      }
      const [count, names] = [
        counted(removed.length, "removed array"),
        removed.slice(0, MOST_ROWS),
      ];
      refresh(
        gone,
        names.length > 0 && note(`Space is still held by ${count}: ${names.join(", ")}.`),
      );
    }
    /** @type {ArrayInfo[]} */
    const fresh = [];
    for await (const page of pages("arrays", {}, signal)) {
      fresh.push(...page.filter(({ name }) => owner === null || owned.has(name)));
      // The first list grows as it comes. A later one takes its place once it is whole.
      if (isWhole) continue;
      arrays = fresh;
      draw();
    }
    [arrays, isWhole] = [fresh, true];
    draw();
    return 5000 + 2 * fresh.length;
  });
  return card(
    owner === null ? "Arrays" : `Arrays that ${owner} owns`,
    [sort, find],
    notice,
    list,
    gone,
  );
}

/** @param {string} path @param {Query} query @param {AbortSignal} signal */
async function* pages(path, query, signal) {
  for (let after = /** @type {string | null} */ (""); after !== null;) {
    /** @type {ArrayPage} */
    const page = await get(path, { ...query, after }, signal);
    yield page.arrays;
    after = page.next;
  }
}
