// The optional PIN.

import { h } from "../../common/dom.js";
import { field, link } from "../../common/widgets.js";
import { brand, form, verdict } from "../parts.js";
import { scanner } from "../scanner.js";
import { go } from "../shell.js";
import { change, state } from "../state.js";
import { t } from "../language.js";

const lockAfterMs = 2 * 60 * 1000;

const pinField = (name, label, props) =>
  field(name, label, { type: "password", inputmode: "numeric", autofocus: true, ...props });

/** Locks the wallet when the member comes back to it after a while. */
export function lockWhenLeft() {
  let left = Date.now();
  document.addEventListener("visibilitychange", () => {
    if (document.hidden) left = Date.now();
    else if (Math.abs(Date.now() - left) > lockAfterMs) change("lock");
  });
}

export function locked() {
  return {
    title: t.pin.locked,
    header: brand(t.appName, state.cooperative),
    body: [
      h("div.card", {}, verdict("good", "lock", t.pin.locked)),
      form({ fields: pinField("pin", t.pin.yours, { required: true }), label: t.pin.unlock, submit: (typed) => change("unlock", typed) }),
      link("forgotPin", ".plain", t.pin.forgot),
    ],
  };
}

export function forgotPin(_, signal) {
  const use = async (key) => {
    await change("resetPin", { key });
    go("home");
  };
  return { title: t.pin.forgot, back: "home", body: scanner({ prompt: t.join.restore.prompt, use, signal }) };
}

export function changePin() {
  const submit = async (typed) => {
    await change("setPin", typed);
    go("settings");
  };
  const fields = [
    state.hasPin && pinField("old", t.pin.current, { required: true }),
    pinField("new", t.pin.new, { required: !state.hasPin, hint: state.hasPin ? t.pin.removeHint : t.pin.hint }),
    pinField("again", t.pin.again),
  ];
  return { title: t.pin.title, back: "settings", body: [h("p", {}, t.pin.why), form({ fields, label: t.save, submit })] };
}
