// The nodes, as a grid of squares and as a table.

import { get, keep } from "./api.js";
import { div, el, link, refresh, remember, span } from "./dom.js";
import { counted, host, number, size } from "./format.js";
import { badge, card, finder, fullness, legend, meter, note, table } from "./parts.js";

const MOST_ROWS = 100;
/** The worst first. */
const CONDITIONS = [
  "silent",
  "suspect",
  "disk-failed",
  "full",
  "leaving",
  "draining",
  "drained",
  "joining",
  "serving",
];

/**
 * @param {AbortSignal} signal
 * @param {(status: Status | null) => void} show It gets null once the last status is out of date.
 */
export function watchStatus(signal, show) {
  const look = async () => {
    /** @type {Status} */
    const status = await get("status", {}, signal);
    const order = new Intl.Collator("en", { numeric: true });
    status.nodes.sort((a, b) => order.compare(a.url, b.url));
    show(status);
    // The answer grows with the nodes, so the pause does too.
    return 2000 + 8 * status.nodes.length;
  };
  return keep(signal, look, () => show(null));
}

/** @param {Member} node */
function used(node) {
  return node.total_bytes > 0 ? 1 - node.free_bytes / node.total_bytes : 0;
}

/** @param {Member} node */
function condition(node) {
  if (!node.alive) return "silent";
  if (node.suspicion) return "suspect";
  if (node.failed_disks?.length) return "disk-failed";
  if (node.phase !== "serving") return node.phase;
  return fullness(used(node)) === "bad" ? "full" : "serving";
}

/** @param {Member[] | undefined} nodes */
export function nodeGrid(nodes) {
  if (!nodes) return note("How the nodes stand is not known.");
  const squares = nodes.map((node) =>
    Object.assign(link("nodes", { find: node.id }), {
      className: `${condition(node)} ${node.voter ? "voter" : ""}`,
      title: `${host(node.url)}: ${condition(node)}, ${size(node.stored_bytes)}`,
      tabIndex: -1,
    }),
  );
  const counts = CONDITIONS.map((name) => ({
    name,
    count: nodes.filter((node) => condition(node) === name).length,
  }));
  const present = counts.filter(({ count }) => count > 0).reverse();
  return [
    div(`grid ${nodes.length > 240 ? "fine" : nodes.length > 40 ? "medium" : ""}`, squares),
    legend([
      ...present.map(
        ({ name, count }) => /** @type {[string, string]} */ ([name, `${number(count)} ${name}`]),
      ),
      ["voter", "keeps the catalog"],
    ]),
  ];
}

/** @param {Member} node */
function row(node) {
  return [
    el("b", {}, host(node.url)),
    badge(condition(node)),
    node.leader ? "leader" : node.voter ? "voter" : "",
    size(node.stored_bytes),
    size(node.free_bytes),
    meter(used(node), fullness(used(node))),
    span("faint code", node.id),
  ];
}

/** @param {Status["dead_nodes"][number]} node */
function deadNote({ url, trouble, has_last_copy }) {
  const why = trouble ? `: ${trouble}` : "";
  const warning = has_last_copy ? " It may have the last copy of some data." : "";
  return note(`${host(url)} is dead${why}.${warning}`);
}

/** @param {Member} node */
function diskNotes({ url, failed_disks = [] }) {
  return failed_disks.map(({ dir, fault }) =>
    note(`${host(url)} goes on without its disk ${dir}: ${fault}.`),
  );
}

/** @param {Visit} visit */
export function nodesPage({ params, signal }) {
  const [grid, list, troubles] = [div(""), div(""), div("")];
  /** @type {Member[]} */
  let nodes = [];
  const draw = () => {
    const wanted = find.value.trim();
    const found = nodes.filter((node) =>
      `${node.url} ${node.id} ${condition(node)}`.includes(wanted),
    );
    found.sort((a, b) => CONDITIONS.indexOf(condition(a)) - CONDITIONS.indexOf(condition(b)));
    const headings = ["Node", "State", "Catalog", "Stored ", "Free ", "Disk", "Id"];
    refresh(
      list,
      table(headings, found.slice(0, MOST_ROWS).map(row)),
      found.length > MOST_ROWS &&
        note(`The first ${MOST_ROWS} of ${counted(found.length, "node")}, the worst first.`),
    );
  };
  const find = finder("Address, id or state", params.get("find"), () => {
    remember({ find: find.value });
    draw();
  });
  const notice = watchStatus(signal, (status) => {
    nodes = status?.nodes ?? [];
    refresh(grid, nodeGrid(status?.nodes));
    const notes = [...(status?.dead_nodes ?? []).map(deadNote), ...nodes.flatMap(diskNotes)];
    refresh(troubles, notes.slice(0, MOST_ROWS));
    draw();
  });
  return [notice, card("Nodes", find, grid, troubles, list)];
}
