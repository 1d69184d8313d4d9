// Asking for a token.

import { farewell, signIn } from "./api.js";
import { div, el, fill } from "./dom.js";
import { labelled, note } from "./parts.js";

export function signInPage() {
  // With no name, the field could not go into a URL even if the form were sent.
  const token = el("input", { type: "password", required: true, autocomplete: "off" });
  const notice = div("notice", farewell || null);
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(token.value.trim()).catch((error) => fill(notice, error.message));
  };
  return el(
    "form",
    { className: "card sign-in", onsubmit },
    el("h1", {}, "Sign in"),
    labelled("Token", token),
    notice,
    el("button", { className: "primary" }, "Sign in"),
    note(
      "Your administrator makes tokens. A local cluster's is in ",
      el("code", {}, "cluster.json"),
      ". This tab forgets it on closing.",
    ),
  );
}
