// The list of jobs. The cluster gives it a page at a time.

import { get, keep, now } from "./api.js";
import { div, fill, link, refresh, remember, span } from "./dom.js";
import { duration, summary, time } from "./format.js";
import { badge, card, clipped, finder, menu, note, table } from "./parts.js";

const PAGE = 50;
/** A search may read every job, so it waits this many milliseconds for the next letter. */
const TYPING = 250;
/** The most jobs that the cluster lists at a time. */
const LONGEST_LIST = 1000;

/** @param {Job} job */
export function took(job) {
  return duration(Math.max((job.ended_ms ?? now()) - job.submitted_ms, 0) / 1000);
}

/** @param {Job} job */
export function output({ output: name, result, draft }) {
  if (name.startsWith(".")) return span("faint", "unnamed");
  return result && !draft
    ? link("array", { name, version: result.version }, clipped(name))
    : clipped(name);
}

/** @param {Job[]} jobs */
export function jobTable(jobs) {
  if (jobs.length === 0) return note("No jobs.");
  const rows = jobs.map((job) => [
    link("job", { id: job.id }, job.id),
    badge(job.draft ? "draft" : job.state),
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
 * @param {Query} filter A link's `user` and `output` are whole names. Typed ones are `parts` of names.
 * @param {AbortSignal} signal
 */
async function found({ state, user, output: name, parts, before }, signal) {
  const limit = name || (user && parts) ? LONGEST_LIST : PAGE + 1;
  const fits = (/** @type {string} */ text, /** @type {Query[string]} */ wanted) =>
    !wanted || (parts ? text.toLowerCase().includes(`${wanted}`.toLowerCase()) : text === wanted);
  /** @type {Job[]} */
  const jobs = [];
  for (;;) {
    /** @type {Job[]} */
    const page = await get("jobs", { state, user: parts ? null : user, before, limit }, signal);
    jobs.push(...page.filter((job) => fits(job.user, user) && fits(job.output, name)));
    if (jobs.length > PAGE || page.length < limit) return jobs;
    before = page[limit - 1].id;
  }
}

/** @param {Visit} visit */
export function jobsPage({ params, signal }) {
  /** @type {Query} */
  const filter = Object.fromEntries(
    ["state", "user", "output", "parts", "before"].map((name) => [name, params.get(name)]),
  );
  const [list, notice] = [div(""), div("")];
  let loading = new AbortController();
  const load = () => {
    loading.abort();
    loading = new AbortController();
    const own = AbortSignal.any([signal, loading.signal]);
    const look = async () => {
      const jobs = await found(filter, own);
      const older =
        jobs.length > PAGE && link("jobs", { ...filter, before: jobs[PAGE - 1].id }, "Older");
      const newest = filter.before && link("jobs", { ...filter, before: null }, "Newest");
      refresh(list, jobTable(jobs.slice(0, PAGE)), div("pager", newest, older));
      return filter.output || filter.parts ? 30_000 : 3000;
    };
    fill(notice, keep(own, look));
  };
  const go = (/** @type {Query} */ change) => {
    // A field also reports a change as Back takes it away.
    if (signal.aborted) return;
    remember(Object.assign(filter, change, { before: null }));
    load();
  };
  const states = ["any", "running", "committed", "failed", "cancelled"];
  const state = menu("State", states, params.get("state") ?? "any", (it) =>
    go({ state: it === "any" ? null : it }),
  );
  const user = finder("User", params.get("user"), null);
  const name = finder("Output", params.get("output"), null);
  let typing = 0;
  const search = () => {
    clearTimeout(typing);
    const typed = { user: user.value.trim(), output: name.value.trim() };
    go({ ...typed, parts: typed.user || typed.output ? 1 : null });
  };
  user.onchange = name.onchange = search;
  user.oninput = name.oninput = () => {
    clearTimeout(typing);
    typing = setTimeout(search, TYPING);
  };
  load();
  return card("Jobs", [state, user, name], notice, list);
}
