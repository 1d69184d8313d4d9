// Asking for a token, or saying how to sign in where a token would travel in the clear.

import { farewell, signIn, takesTokens } from "./api.js";
import { div, el, fill } from "./dom.js";
import { labelled, note } from "./parts.js";

export function signInPage() {
  // With no name, the field could not go into a URL even if the form were sent.
  const token = el("input", { type: "password", required: true, autocomplete: "off" });
  const [title, notice] = [el("h1", {}, "Sign in"), div("notice", farewell || null)];
  const complain = (/** @type {Error} */ error) => fill(notice, error.message);
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(token.value.trim()).catch(complain);
  };
  const form = el("form", { className: "card sign-in", onsubmit }, title, notice);
  takesTokens().then((isTaken) => {
    fill(form, title, ...(isTaken ? byToken(token, notice) : [notice, ...byLink()]));
    token.focus();
  }, complain);
  return form;
}

/** @param {HTMLElement} token @param {HTMLElement} notice */
function byToken(token, notice) {
  return [
    labelled("Token", token),
    notice,
    el("button", { className: "primary" }, "Sign in"),
    note(
      "Your administrator makes tokens. A local cluster's is in ",
      el("code", {}, "cluster.json"),
      ". This tab forgets it on closing.",
    ),
  ];
}

function byLink() {
  const href = `https://${location.host}/${location.hash}`;
  return [
    el(
      "p",
      {},
      "Run ",
      el("code", {}, "halocline dashboard"),
      ", and open the link that it prints.",
    ),
    location.hash.length > "#/".length &&
      note(
        "To come back to this page, put your token in HALOCLINE_TOKEN, run ",
        el("code", {}, `halocline dashboard --cluster ${location.origin}`),
        ", and open its link in this tab.",
      ),
    note(
      "A token is accepted only ",
      el("a", { href }, "over https"),
      ", for which the browser must trust the output of ",
      el("code", {}, "halocline ca"),
      ".",
    ),
  ];
}
