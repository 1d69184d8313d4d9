// One job.

import { get, keep } from "./api.js";
import { brickMap } from "./bricks.js";
import { div, el, fill, link, refresh, span } from "./dom.js";
import { explanation } from "./explain.js";
import { counted, host, number, size, summary, time } from "./format.js";
import { output, took } from "./jobs.js";
import { badge, card, facts, note, table } from "./parts.js";

const MOST_BOXES = 200;

/** @param {Visit} visit */
export function jobPage({ params, signal }) {
  if (!/^\d+$/.test(params.get("id") ?? "")) return note("A job's id is a number.");
  const id = Number(params.get("id"));
  const [title, failure, record, times] = [el("h1", {}, `Job ${id}`), div(""), div(""), div("")];
  const [bricks, details] = [div(""), div("stack")];
  const notice = keep(signal, async () => {
    /** @type {Job} */
    const job = await get(`jobs/${id}`, {}, signal);
    refresh(
      title,
      `Job ${id}`,
      badge(job.draft ? "draft" : job.state),
      span("faint", summary(job.request)),
    );
    if (!details.hasChildNodes()) {
      const request = el("pre", {}, JSON.stringify(job.request, null, 1));
      const asked = el("details", {}, el("summary", {}, "The request"), request);
      fill(bricks, brickMap(job, signal, 300));
      details.append(
        div(
          "columns",
          div("stack", failure, card("Bricks", "", bricks)),
          card("Record", "", record, asked),
        ),
        card("Where the time went", "", times),
      );
    }
    refresh(
      failure,
      job.error &&
        card("Failure", job.error.kind, div("notice", job.error.message), unfinished(job)),
    );
    refresh(record, describe(job));
    refresh(times, explanation(await get(`jobs/${id}/explain`, {}, signal)));
    return job.state === "running" ? 1500 : 0;
  });
  return [title, notice, details];
}

/** @param {Job} job */
function describe(job) {
  const { request, stats } = job;
  const bytes = (/** @type {string} */ name) => stats[name] > 0 && size(stats[name]);
  const opened =
    request.kind === "derive" ? [request, ...request.steps.filter(({ op }) => op === "open")] : [];
  const sources = new Map(opened.map((it) => [`${it.source}@${it.version}`, it]));
  const links = [...sources].map(([text, { source: name, version }], place) => [
    place > 0 && ", ",
    link("array", { name, version }, text),
  ]);
  return facts([
    ["User", link("jobs", { user: job.user }, job.user)],
    [links.length > 1 ? "Sources" : "Source", links.length > 0 && links],
    ["Output", output(job)],
    ["Submitted", time(job.submitted_ms)],
    [job.ended_ms ? "Took" : "Running for", took(job)],
    ["Coordinator", job.coordinator && host(job.coordinator)],
    [
      "Chunks",
      "chunks_total" in stats &&
        `${number(stats.chunks_total)}, with ${number(stats.chunks_reused)} reused`,
    ],
    ["Read", bytes("bytes_read")],
    ["Written", bytes("bytes_written")],
    ["Sent", bytes("bytes_sent")],
    ["Substitutes", stats.stand_ins > 0 && number(stats.stand_ins)],
  ]);
}

/** @param {Job} job */
function unfinished({ id, unfinished: boxes, stats }) {
  const chunks = (/** @type {Ranges} */ box) =>
    box.reduce((product, [start, stop]) => product * (stop - start), 1);
  const total = boxes.reduce((sum, box) => sum + chunks(box), 0);
  const rows = boxes
    .slice(0, MOST_BOXES)
    .map((box) => [
      span("code", `[${box.map((range) => range.join(":")).join(", ")}]`),
      number(chunks(box)),
    ]);
  const whole = "chunks_total" in stats ? ` of ${number(stats.chunks_total)}` : "";
  return [
    note(`${counted(total, "unfinished chunk")}${whole}, as half-open ranges of chunk indices.`),
    div("short", table(["Box", "Chunks "], rows)),
    boxes.length > MOST_BOXES &&
      note(
        el("code", {}, `halocline job ${id} --json`),
        ` lists all ${number(boxes.length)} boxes.`,
      ),
  ];
}
