// The first page: how safe the data is, and what the cluster is doing.

import { get, keep } from "./api.js";
import { brickMap, placeInQueue } from "./bricks.js";
import { div, el, link, refresh, span } from "./dom.js";
import { counted, number, size, summary } from "./format.js";
import { jobTable } from "./jobs.js";
import { nodeGrid, watchStatus } from "./nodes.js";
import { card, clipped, fullness, meter, note } from "./parts.js";
import { spaceCard } from "./space.js";

/** Each map costs its job a little, so only the newest few are followed. */
const MOST_MAPS = 3;
/** The most jobs that the cluster lists at a time. */
const LONGEST_LIST = 1000;
/** If jobs are queued, so many of the oldest are asked whether they have started. */
const MOST_ASKED = 12;

/** @param {Visit} visit */
export function overviewPage({ signal }) {
  const [tiles, grid, running, recent] = [div("tiles"), div(""), div("running"), div("")];
  const show = (/** @type {Status | null} */ status) => {
    const unknown = tile("Cluster", "bad", "Unknown", "No fresh answer has come");
    refresh(tiles, status ? [health, safety, repair, disks].map((it) => it(status)) : unknown);
    refresh(grid, nodeGrid(status?.nodes));
  };
  const follow = follower(running, signal);
  const listing = keep(signal, async () => {
    const [live, latest] = await Promise.all([toFollow(signal), get("jobs", { limit: 8 }, signal)]);
    follow(live);
    refresh(recent, jobTable(latest));
    return 2000;
  });
  return [
    watchStatus(signal, show),
    tiles,
    div(
      "columns",
      div(
        "stack",
        card("Running", link("jobs", { state: "running" }, "All running"), running),
        card("Recent jobs", link("jobs", {}, "All jobs"), listing, recent),
      ),
      div("stack", card("Nodes", link("nodes", {}, "All nodes"), grid), spaceCard(signal)),
    ),
  ];
}

/** The newest running jobs. Any that are queued give way to older ones that have started. @param {AbortSignal} signal */
async function toFollow(signal) {
  /** @returns {Promise<Job[]>} */
  const list = (/** @type {number} */ limit) => get("jobs", { state: "running", limit }, signal);
  const started = async (/** @type {Job[]} */ jobs) => {
    const places = await Promise.all(jobs.map(({ id }) => placeInQueue(id, signal)));
    return jobs.filter((_, nth) => places[nth] === 0);
  };
  const newest = await list(MOST_MAPS);
  const working = newest.length < MOST_MAPS ? newest : await started(newest);
  if (working.length === newest.length) return newest;
  const older = (await list(LONGEST_LIST)).filter(({ id }) => id < newest[MOST_MAPS - 1].id);
  const ranked = [...working, ...(await started(older.slice(-MOST_ASKED))), ...newest];
  return [...new Set(ranked)].slice(0, MOST_MAPS);
}

/**
 * Gives a function that keeps one map in `parent` for each of some jobs.
 * @param {HTMLElement} parent
 * @param {AbortSignal} signal
 */
function follower(parent, signal) {
  /** @type {Map<number, {element: HTMLElement, stop: AbortController}>} */
  const shown = new Map();
  const idle = note("No job is running.");
  return (/** @type {Job[]} */ jobs) => {
    for (const [id, { element, stop }] of shown) {
      if (jobs.some((job) => job.id === id)) continue;
      stop.abort();
      element.remove();
      shown.delete(id);
    }
    for (const { id, output, user, request } of jobs.filter((job) => !shown.has(job.id))) {
      const stop = new AbortController();
      const title = link("job", { id }, `Job ${id}`);
      const what = div(
        "line",
        title,
        el("b", {}, clipped(output)),
        span("faint", clipped(`${user}: ${summary(request)}`)),
      );
      const element = div(
        "",
        what,
        brickMap({ id, request }, AbortSignal.any([signal, stop.signal]), 220),
      );
      shown.set(id, { element, stop });
      parent.append(element);
    }
    if (shown.size === 0) parent.append(idle);
    else idle.remove();
  };
}

/** @param {string} name @param {string} tone @param {Child} value @param {Child[]} detail */
function tile(name, tone, value, ...detail) {
  return div(`tile ${tone}`, el("h2", {}, name), div("value", value), div("faint", detail));
}

/** @param {Status} status */
function health({ healthy, ready, nodes, dead_nodes, groups_unavailable, jobs_running }) {
  const alive = nodes.filter((node) => node.alive).length;
  const all = nodes.length + dead_nodes.length;
  const detail = `${number(alive)} of ${counted(all, "node")} up, ${counted(jobs_running, "job")} running`;
  if (groups_unavailable > 0) return tile("Cluster", "bad", "Data unavailable", detail);
  if (!ready) return tile("Cluster", "bad", "Not ready", detail);
  if (!healthy || alive < nodes.length) return tile("Cluster", "warn", "Degraded", detail);
  if (dead_nodes.length > 0) {
    const lost = link("nodes", {}, `${counted(dead_nodes.length, "node")} dead`);
    return tile("Cluster", "warn", lost, detail);
  }
  const failed = nodes.flatMap((node) => node.failed_disks ?? []).length;
  if (failed > 0) {
    return tile("Cluster", "warn", link("nodes", {}, counted(failed, "failed disk")), detail);
  }
  return tile("Cluster", "good", "Healthy", detail);
}

/** @param {Status} status */
function safety({ losses_tolerable: losses, copies, ...each }) {
  const tone = losses === 0 ? "bad" : losses < copies - 1 ? "warn" : "good";
  const detail = `${each.data_losses_tolerable} for the data, ${each.catalog_losses_tolerable} for the catalog`;
  return tile("Losses tolerable", tone, counted(losses, "node"), detail);
}

/** @param {Status} status */
function repair({ settled, repair_bytes, move_bytes, groups_filling }) {
  if (settled) return tile("Repair", "good", "Settled", "Every copy is on a live node");
  const sets = counted(groups_filling, "replica set");
  const detail = `${sets} under repair, ${size(move_bytes)} to move`;
  if (repair_bytes > 0) return tile("Repair", "warn", `${size(repair_bytes)} to mend`, detail);
  return tile("Repair", "busy", groups_filling > 0 ? "Checking" : "Moving", detail);
}

/** @param {Status} status */
function disks({ nodes, arrays }) {
  const live = nodes.filter((node) => node.alive && node.total_bytes > 0);
  const stored = nodes.reduce((sum, node) => sum + node.stored_bytes, 0);
  // Nodes may share a disk, and a job stops at the first full one, so free space is not added up.
  const fullest = Math.max(0, ...live.map((node) => 1 - node.free_bytes / node.total_bytes));
  const detail = `${counted(arrays, "array")}; the fullest disk is ${Math.round(100 * fullest)}% full`;
  return tile(
    "Stored, with copies",
    fullness(fullest) || "good",
    size(stored),
    detail,
    meter(fullest, fullness(fullest)),
  );
}
