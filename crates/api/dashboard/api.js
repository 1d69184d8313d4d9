// Calls to the node that served this page. The token lasts as long as the tab, and goes only into a header.

import { div, fill, search } from "./dom.js";

const TOKEN = "halocline-token";
/** What is shown counts as out of date this many milliseconds after it came, or after a long pause. */
const LATE = 5000;
/** A node that has not answered in this many milliseconds is asked again. */
const PATIENCE = 120_000;

/** Why the last session ended, unless the user ended it. */
export let farewell = "";
/** How far the node's clock is ahead of the browser's. */
let skew = 0;

/** The time by the cluster's clock, which job records use. */
export function now() {
  return Date.now() + skew;
}

/** A failure that asking again would not cure. */
class Refusal extends Error {}

export function isSignedIn() {
  return sessionStorage.getItem(TOKEN) !== null;
}

/** Whether the node accepts a token from this page. If not, the page must not send one. */
export async function takesTokens() {
  if (location.protocol === "https:") return true;
  return (await (await send("GET", "sign-in", {}, null, null)).json()).takes_tokens === true;
}

/** Signs in with the key in a link from `halocline dashboard`. @param {string} key */
export function useKey(key) {
  if (/^hcs_[\w-]+$/.test(key)) sessionStorage.setItem(TOKEN, key);
}

/**
 * Signs in, if the cluster knows the token. Without TLS, any program may take the node's port once
 * it stops, so the tab then keeps only a key that ends with the node's process.
 * @param {string} token
 */
export async function signIn(token) {
  if (!/^[!-~]+$/.test(token)) throw new Error("that is not a token; copy it again");
  const { key } = await (await send("POST", "sessions", {}, token, null)).json();
  sessionStorage.setItem(TOKEN, location.protocol === "https:" ? token : key);
  dispatchEvent(new Event("hashchange"));
}

export function signOut(reason = "") {
  farewell = reason;
  sessionStorage.removeItem(TOKEN);
  dispatchEvent(new Event("hashchange"));
}

/**
 * @param {string} method
 * @param {string} path
 * @param {Query} query
 * @param {string | null} token
 * @param {AbortSignal | null} signal
 */
async function send(method, path, query, token, signal) {
  const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
  const asking = fetch(`/v1/${path}${search(query)}`, {
    method,
    headers,
    signal: AbortSignal.any([AbortSignal.timeout(PATIENCE), ...(signal ? [signal] : [])]),
    cache: "no-store",
  });
  const response = await asking.catch(() => {
    throw new Error("this node does not answer; any other node serves the same dashboard");
  });
  // The header has whole seconds, so a small difference says nothing.
  const ahead = Date.parse(response.headers.get("Date") ?? "") + 500 - Date.now();
  skew = Math.abs(ahead) > 2000 ? ahead : 0;
  if (response.ok) return response;
  if (response.status === 401 && isSignedIn()) {
    signOut("Your session has ended, because its token was revoked or the node has restarted.");
  }
  const { message } = await response.json();
  throw response.status < 500 && response.status !== 429
    ? new Refusal(message)
    : new Error(message);
}

/** @param {string} path @param {Query} query @param {AbortSignal} signal */
export function request(path, query, signal) {
  return send("GET", path, query, sessionStorage.getItem(TOKEN), signal);
}

/**
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<any>}
 */
export async function get(path, query, signal) {
  return (await request(path, query, signal)).json();
}

/**
 * For `JSON.parse`. An integer that a number would round keeps its digits for `JSON.stringify`.
 * @param {string} _
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
export function keepDigits(_, value, context) {
  const digits = context?.source ?? "";
  const isRounded = /^-?\d+$/.test(digits) && !Number.isSafeInteger(value);
  return isRounded ? /** @type {any} */ (JSON).rawJSON(digits) : value;
}

/** @param {string} name */
export function arrayPath(name) {
  return `arrays/${encodeURIComponent(name)}`;
}

/**
 * Runs some work, and gives an element that says why if it fails. If the work gives a number of
 * milliseconds, it runs again after those. It rests while the tab is hidden.
 * @param {AbortSignal} signal
 * @param {() => Promise<number | void>} work
 * @param {() => void} outdate Called when what the work last showed can no longer be trusted.
 */
export function keep(signal, work, outdate = () => {}) {
  const notice = div("notice");
  notice.role = "alert";
  let pause = 0;
  const turn = async () => {
    if (signal.aborted) return;
    if (document.hidden) {
      outdate();
      return document.addEventListener("visibilitychange", turn, { once: true });
    }
    const start = performance.now();
    const complain = () => {
      fill(
        notice,
        "The cluster is slow to answer",
        pause > 0 && ", so this may be out of date",
        ".",
      );
      outdate();
    };
    const late = setTimeout(complain, pause <= LATE / 2 ? LATE - pause : LATE);
    try {
      pause = (await work()) ?? 0;
      fill(notice);
    } catch (error) {
      if (!signal.aborted) fill(notice, error instanceof Error ? error.message : String(error));
      pause = error instanceof Refusal ? 0 : Math.max(pause, 5000);
      outdate();
    }
    clearTimeout(late);
    // A cluster that answers slowly is asked less often, but a second stall must still show soon.
    if (pause > 0) setTimeout(turn, pause + Math.min(2 * (performance.now() - start), LATE / 2));
  };
  turn();
  return notice;
}
