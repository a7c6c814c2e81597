// Becoming a member's device: from a steward's invitation, or from the recovery sheet.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { field, link, notice } from "../../common/widgets.js";
import { explain } from "../format.js";
import { askToKeepData } from "../offline.js";
import { brand, code, form, verdict } from "../parts.js";
import { scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { change, startOver, state } from "../state.js";
import { t } from "../strings.js";
import { sync, syncSoon } from "../sync.js";

export function welcome() {
  const point = (picture, text) => h("li", {}, icon(picture), text);
  return {
    title: t.appName,
    header: brand(t.appName, state.cooperative),
    body: [
      h("section.welcome", {},
        h("h2", {}, t.welcome.headline),
        h("ul", {}, point("offline", t.welcome.offline), point("scan", t.welcome.receipts), point("shield", t.welcome.confirmed)),
      ),
      link("invited", ".primary", t.welcome.invited),
      link("restore", "", t.welcome.restore),
      h("p.small.soft.centred", {}, t.welcome.noInvitation),
    ],
  };
}

/** A link may carry the key after the #, which a browser never sends to a server. */
function joinScreen(invited) {
  const words = invited ? t.join.invited : t.join.restore;
  return (key, signal) => {
    if (key) return nameDevice({ key, invited });
    const use = async (text) => present(nameDevice, await call("readKey", { key: text, invited }));
    return { title: words.title, back: "home", body: scanner({ prompt: words.prompt, use, signal }) };
  };
}

export const invited = joinScreen(true);
export const restore = joinScreen(false);

function nameDevice({ key, invited }) {
  const submit = async ({ name }) => {
    await change("join", { key, invited, name });
    go("home");
    askToKeepData();
    syncSoon();
  };
  const fields = field("name", t.join.deviceName, { required: true, value: t.join.usualName, hint: t.join.deviceNameHint });
  return { title: t.join.nameTitle, back: "home", body: form({ fields, label: t.join.start, submit }) };
}

export function enrolling() {
  const stuck = Boolean(state.syncError);
  const progress = stuck
    ? verdict("warn", "alert", t.join.stuck, h("p", {}, state.syncError === "unavailable" ? t.join.needsSignal : explain(state.syncError)))
    : verdict("good", "sync", t.join.working, h("p.soft", {}, t.join.needsSignal));
  return {
    title: t.join.working,
    header: brand(t.appName, state.cooperative),
    watch: () => [state.syncError, state.mayStartOver],
    body: [
      h("div.card", { role: "status" }, progress),
      stuck && h("button.button.primary", { onclick: () => sync() }, t.tryAgain),
      stuck && state.mayStartOver && form({ label: t.join.startOver, style: "", submit: startOver }),
    ],
  };
}

export function recoverySheet(_, signal) {
  const key = h("p.code", { id: "recovery-key" });
  const text = call("recoveryKey");
  text.then((secret) => (key.textContent = secret));
  const kept = h("label.check", {}, h("input", { type: "checkbox", required: true }), t.sheet.kept);
  // Whoever saw the invitation could have added a device, which outlives the invitation's key.
  const others = () => (state.funds?.devices ?? []).filter((d) => !d.lost && d.device !== state.device).map((d) => `“${d.name}”`);
  return {
    title: t.sheet.title,
    watch: others,
    body: [
      others().length > 0 && notice("warn", t.sheet.others(others().join(", "))),
      h("p", {}, t.sheet.why),
      h("section.card.sheet.stack.tight", {},
        h("h2.centred", {}, t.sheet.heading(state.cooperative)),
        h("p.small.soft.centred", {}, [state.name, state.account].filter(Boolean).join(" · ")),
        code(text, t.sheet.codeLabel, signal),
        key,
        h("p.small.soft.centred", {}, t.sheet.warning),
      ),
      h("button.button", { onclick: () => print() }, icon("print"), t.sheet.print),
      form({ fields: kept, label: t.sheet.finish, submit: () => change("forgetRecoveryKey") }),
    ],
  };
}
