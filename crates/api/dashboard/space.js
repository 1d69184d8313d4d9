// Space by user, the largest first. Sizes are of one copy.

import { get, keep } from "./api.js";
import { div, link, refresh, span } from "./dom.js";
import { size } from "./format.js";
import { card, clipped, fullness, meter, note } from "./parts.js";

/** @param {AbortSignal} signal */
export function spaceCard(signal) {
  const [list, total] = [div("space"), span("faint")];
  const notice = keep(signal, async () => {
    /** @type {Usage} */
    const { users, room_bytes } = await get("usage", {}, signal);
    const rows = users.map(({ user, bytes, quota_bytes: quota }) => [
      link("arrays", { owner: user }, clipped(user)),
      meter(bytes / users[0].bytes, quota === null ? "" : fullness(bytes / quota)),
      span("number", size(bytes), quota !== null && span("faint", ` of ${size(quota)}`)),
    ]);
    refresh(list, rows.length > 0 ? rows : note("Nothing is stored."));
    refresh(total, `room for ${size(room_bytes)}`);
    return 10_000;
  });
  return card("Space by user", total, notice, list);
}
