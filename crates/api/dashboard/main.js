// Shows the page that the URL's fragment names, such as `#/job?id=7`.

import { isSignedIn, signOut, useKey } from "./api.js";
import { arrayPage } from "./array.js";
import { arraysPage } from "./arrays.js";
import { fill } from "./dom.js";
import { jobPage } from "./job.js";
import { jobsPage } from "./jobs.js";
import { nodesPage } from "./nodes.js";
import { overviewPage } from "./overview.js";
import { note } from "./parts.js";
import { signInPage } from "./sign-in.js";

/** @type {Map<string, (visit: Visit) => Child>} */
const PAGES = new Map(
  Object.entries({
    overview: overviewPage,
    nodes: nodesPage,
    jobs: jobsPage,
    job: jobPage,
    arrays: arraysPage,
    array: arrayPage,
  }),
);

const SIGN_IN = "#key=";

const [nav, main, leave] = ["nav", "main", "#sign-out"].map(
  (selector) => /** @type {HTMLElement} */ (document.querySelector(selector)),
);
let visit = new AbortController();
/** The last page that was asked for, which a link that signs in comes back to. */
let place = "#/";

function show() {
  if (location.hash.startsWith(SIGN_IN)) {
    useKey(location.hash.slice(SIGN_IN.length));
    history.replaceState(null, "", place);
  }
  place = location.hash || "#/";
  visit.abort();
  visit = new AbortController();
  const [path, query] = location.hash.slice(2).split("?");
  const name = path || "overview";
  nav.hidden = !isSignedIn();
  for (const tab of nav.querySelectorAll("a")) {
    tab.ariaCurrent = tab.dataset.pages?.split(" ").includes(name) ? "page" : null;
  }
  const page = isSignedIn() ? (PAGES.get(name) ?? (() => note("No such page."))) : signInPage;
  fill(main, page({ params: new URLSearchParams(query), signal: visit.signal }));
  main.querySelector("form")?.querySelector("input")?.focus();
}

leave.onclick = () => signOut();
addEventListener("hashchange", show);
show();
