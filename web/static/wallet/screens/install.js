// Getting the wallet onto a phone: the first download, and installing it.

import { onDownload } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { link, notice } from "../../common/widgets.js";
import { percent } from "../format.js";
import { t } from "../language.js";
import { askToKeepData } from "../offline.js";
import { form } from "../parts.js";
import { go, present } from "../shell.js";
import { onChange, state, update } from "../state.js";

/** Only Safari has this property, and there an installed wallet starts with empty storage of its own. */
const inSafariTab = navigator.standalone === false;

let offer; // the browser's, to install the app

addEventListener("beforeinstallprompt", (event) => {
  event.preventDefault();
  offer = event;
  update({ installable: true });
});
addEventListener("appinstalled", () => update({ installable: false }));

/** Fills the bar that index.html shows until the first screen is ready. */
export function showDownload() {
  const splash = document.querySelector(".splash");
  const [bar, caption] = [splash.querySelector("progress"), splash.querySelector("p")];
  onDownload((bytes) => {
    bar.value = bytes;
    caption.textContent = t.install.downloading(percent(bytes / bar.max));
  });
}

const steps = (texts) => h("ol.card.steps", {}, texts.map((text) => h("li", {}, text)));

/** In Safari, has the member install the wallet before a screen that joins. */
export const installFirst = (screen) => (argument, signal) => {
  if (!inSafariTab) return screen(argument, signal);
  return {
    title: t.install.title,
    back: "home",
    body: [
      h("p", {}, t.install.first),
      steps([...t.install.inSafari, t.install.thenJoin]),
      h("button.button.plain", { onclick: () => present(screen, argument) }, t.install.skip),
    ],
  };
};

/** The first screen offers it until the first payment, and for as long as the browser may erase the wallet. */
export function installNotice() {
  const button = h("a", { href: "#install" }, t.install.link);
  if (state.storageAtRisk) return notice("warn", t.problems.mayBeErased, " ", button);
  return state.installable && !state.payments.length && notice("info", t.install.invite, " ", button);
}

/** Warns for as long as the wallet would not open with no signal. It comes and goes by itself, so that nothing typed is lost. */
export function notKept(signal) {
  const place = h("div", {}, notice("warn", t.problems.notKept));
  const look = () => (place.hidden = state.worksOffline !== false);
  look();
  onChange(look, signal);
  return place;
}

export function install() {
  async function submit() {
    update({ installable: false }); // an offer can be used only once
    await offer.prompt();
    await askToKeepData();
    go("home");
  }
  return {
    title: t.install.title,
    back: "home",
    watch: () => state.installable,
    body: [
      h("p", {}, t.install.why),
      state.installable && form({ label: t.install.link, submit }),
      !state.installable && steps(inSafariTab ? [...t.install.inSafari, t.install.thenRestore] : t.install.byMenu),
      link("home", ".plain", t.done),
    ],
  };
}
