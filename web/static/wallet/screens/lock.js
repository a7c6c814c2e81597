// The optional lock: a passkey, or else a passphrase or PIN. web/internal/vault does the sealing.

import { h } from "../../common/dom.js";
import { choices, field, link, notice, section } from "../../common/widgets.js";
import { t } from "../language.js";
import { brand, form, verdict } from "../parts.js";
import { askPasskey, makePasskey, mayHavePasskeys } from "../passkey.js";
import { problemOf } from "../problems.js";
import { scanner } from "../scanner.js";
import { go } from "../shell.js";
import { change, startOver, state } from "../state.js";
import { syncSoon } from "../sync.js";

const secretField = (name, label, props) => field(name, label, { type: "password", required: true, ...props });

async function unlock(secret) {
  await change("unlock", secret);
  syncSoon();
}

export function locked(_, signal) {
  const { kind, passkey } = state.lock;
  if (kind === "sheet") return { title: t.lock.locked, header: brand(t.appName, state.cooperative), body: [notice("warn", t.lock.keyLost), bySheet(signal)] };
  const fields = !passkey && secretField("passphrase", t.lock.kinds[kind], { autofocus: true, inputmode: kind === "pin" && "numeric" });
  const submit = async (typed) => unlock(passkey ? await askPasskey(passkey) : typed);
  return {
    title: t.lock.locked,
    header: brand(t.appName, state.cooperative),
    body: [
      h("div.card", {}, verdict("good", "lock", t.lock.locked)),
      form({ fields, label: t.lock.unlock, submit }),
      link("forgotLock", ".plain", t.lock.forgot),
    ],
  };
}

function bySheet(signal) {
  const use = async (sheet) => {
    await unlock({ sheet }).catch((error) => Promise.reject(problemOf(error.code) === "oldPaper" ? { code: "wrong_sheet" } : error));
    go("lock/new");
  };
  return [scanner({ prompt: t.join.restore.prompt, use, signal }), link("abandon", ".plain", t.lock.noSheet)];
}

export function abandon() {
  const fields = choices(t.lock.sure, "checkbox", [{ name: "sure", required: true, label: t.lock.understood }]);
  return {
    title: t.lock.noSheet,
    back: "forgotLock",
    body: [h("p", {}, t.lock.wayOn), notice("warn", t.lock.erasing), form({ fields, label: t.lock.erase, style: ".danger", submit: startOver })],
  };
}

export const forgotLock = (_, signal) => ({ title: t.lock.forgot, back: "home", body: bySheet(signal) });

/** @param {string} [step] "new" after the recovery sheet has opened the wallet */
export function lock(step) {
  const set = async (secret) => {
    await change("setLock", secret);
    go("settings");
  };
  const setTyped = ({ passphrase, again }) => (passphrase === again ? set({ passphrase }) : Promise.reject({ code: "secrets_differ" }));
  const withPasskey = form({ label: t.lock.usePasskey, submit: async () => set(await makePasskey(state.name || state.account)) });
  withPasskey.hidden = true;
  mayHavePasskeys().then((may) => (withPasskey.hidden = !may));
  const fields = [secretField("passphrase", t.lock.new, { minlength: 4 }), secretField("again", t.lock.again)];
  return {
    title: step ? t.lock.chooseNew : t.lock.title,
    back: step ? "home" : "settings",
    body: [
      step ? notice("warn", t.lock.stillLocked) : h("p", {}, t.lock.why),
      withPasskey,
      section(t.lock.typed, notice("info", t.lock.worth), form({ fields, label: t.save, style: "", submit: setTyped })),
      state.lock.kind && form({ label: t.lock.remove, style: ".plain", submit: () => set({}) }),
    ],
  };
}
