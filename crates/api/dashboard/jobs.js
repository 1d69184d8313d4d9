// The list of jobs. The cluster filters it, and gives one page at a time.

import { get, keep, now } from "./api.js";
import { div, link, refresh, search, span } from "./dom.js";
import { duration, summary, time } from "./format.js";
import { badge, card, clipped, finder, menu, note, table } from "./parts.js";

const PAGE = 50;
/** The most jobs that the cluster lists at a time. */
const LONGEST_LIST = 1000;

/** @param {Job} job */
export function took(job) {
  return duration(Math.max((job.ended_ms ?? now()) - job.submitted_ms, 0) / 1000);
}

/** @param {Job} job */
export function output({ output: name, result }) {
  return result ? link("array", { name, version: result.version }, clipped(name)) : clipped(name);
}

/** @param {Job[]} jobs */
export function jobTable(jobs) {
  if (jobs.length === 0) return note("No jobs.");
  const rows = jobs.map((job) => [
    link("job", { id: job.id }, job.id),
    badge(job.state),
    clipped(job.user),
    output(job),
    span("faint", clipped(summary(job.request))),
    time(job.submitted_ms),
    took(job),
  ]);
  return table(["Job", "State", "User", "Output", "Request", "Submitted ", "Took "], rows);
}

/**
 * The newest jobs that pass a filter: one more than a page, if there are so many.
 * @param {Query} filter The cluster applies all of it but `output`.
 * @param {AbortSignal} signal
 */
async function found({ output: name, before, ...filter }, signal) {
  const limit = name ? LONGEST_LIST : PAGE + 1;
  /** @type {Job[]} */
  const jobs = [];
  for (;;) {
    /** @type {Job[]} */
    const page = await get("jobs", { ...filter, before, limit }, signal);
    jobs.push(...page.filter((job) => !name || job.output === name));
    if (jobs.length > PAGE || page.length < limit) return jobs;
    before = page[limit - 1].id;
  }
}

/** @param {Visit} visit */
export function jobsPage({ params, signal }) {
  const filter = {
    state: params.get("state"),
    user: params.get("user"),
    output: params.get("output"),
  };
  const before = params.get("before");
  const go = (/** @type {Query} */ change) => {
    // A field also reports a change as Back takes it away.
    if (!signal.aborted) location.hash = `#/jobs${search({ ...filter, ...change })}`;
  };
  const states = ["any", "running", "committed", "failed", "cancelled"];
  const state = menu("State", states, filter.state ?? "any", (it) =>
    go({ state: it === "any" ? null : it }),
  );
  const user = finder("User", filter.user, null);
  user.onchange = () => go({ user: user.value });
  const name = finder("Output", filter.output, null);
  name.onchange = () => go({ output: name.value });
  const list = div("");
  const notice = keep(signal, async () => {
    const jobs = await found({ ...filter, before }, signal);
    const older =
      jobs.length > PAGE && link("jobs", { ...filter, before: jobs[PAGE - 1].id }, "Older");
    refresh(
      list,
      jobTable(jobs.slice(0, PAGE)),
      div("pager", before && link("jobs", filter, "Newest"), older),
    );
    return filter.output ? 30_000 : 3000;
  });
  return card("Jobs", [state, user, name], notice, list);
}
