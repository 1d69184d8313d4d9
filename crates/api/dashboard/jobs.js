// The list of jobs. The cluster filters it, and gives one page at a time.

import { get, keep, now } from "./api.js";
import { div, link, refresh, search, span } from "./dom.js";
import { duration, summary, time } from "./format.js";
import { badge, card, clipped, finder, menu, note, table } from "./parts.js";

const PAGE = 50;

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

/** @param {Visit} visit */
export function jobsPage({ params, signal }) {
  const filter = { state: params.get("state"), user: params.get("user") };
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
  const list = div("");
  const notice = keep(signal, async () => {
    /** @type {Job[]} */
    const jobs = await get("jobs", { ...filter, before, limit: PAGE + 1 }, signal);
    const older =
      jobs.length > PAGE && link("jobs", { ...filter, before: jobs[PAGE - 1].id }, "Older");
    refresh(
      list,
      jobTable(jobs.slice(0, PAGE)),
      div("pager", before && link("jobs", filter, "Newest"), older),
    );
    return 3000;
  });
  return card("Jobs", [state, user], notice, list);
}
