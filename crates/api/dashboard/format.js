// Numbers, times and requests as text.

/** @param {number} count */
export function number(count) {
  return count.toLocaleString("en");
}

/** `1 node`, `5 nodes`. @param {number} count @param {string} noun */
export function counted(count, noun) {
  return `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} bytes */
export function size(bytes) {
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 6);
  const scaled = bytes / 1024 ** power;
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][power];
  return `${scaled.toFixed(power === 0 || scaled >= 100 ? 0 : 1)} ${unit}`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 2 : 1)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

/** In the browser's time zone, with the date unless that is today's. @param {number} ms */
export function time(ms) {
  const moment = new Date(ms);
  const isToday = moment.toDateString() === new Date().toDateString();
  return moment.toLocaleString([], {
    dateStyle: isToday ? undefined : "medium",
    timeStyle: isToday ? "medium" : "short",
    hourCycle: "h23",
  });
}

/** @param {string} url */
export function host(url) {
  return url.replace(/^\w+:\/\//, "");
}

/** `time 365 × lat 180`. @param {string[]} dims @param {number[]} lengths */
export function byDim(dims, lengths) {
  return dims.map((dim, axis) => `${dim}\u00a0${number(lengths[axis])}`).join(" × ") || "one value";
}

/** Whether an array is a dataset's record, whose cells mean nothing. @param {ArrayInfo} array */
export function isRecord({ dims }) {
  return dims.length === 1 && dims[0] === "halocline:variables";
}

/** How an array is made, in a few words. @param {Origin} origin */
export function summary(origin) {
  switch (origin.kind) {
    case "derive": {
      const steps = origin.steps.map(({ op, dim }) =>
        typeof dim === "string" ? `${op}(${dim})` : op,
      );
      return [
        `${origin.source}@${origin.version}`,
        ...steps,
        ...(origin.steps_left_out ? ["…"] : []),
      ].join(" → ");
    }
    case "import":
      return `import of ${counted(origin.files, "file")}`;
    case "edit":
      return `edit of version ${origin.version}`;
    default:
      return origin.kind;
  }
}
