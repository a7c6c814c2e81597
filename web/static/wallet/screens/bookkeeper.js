// Making and withdrawing the key with which a bookkeeper reads the account.

import { download, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { link, notice, row } from "../../common/widgets.js";
import { t } from "../language.js";
import { form } from "../parts.js";
import { scanner } from "../scanner.js";
import { present } from "../shell.js";
import { change, state } from "../state.js";
import { sync } from "../sync.js";

export const bookkeeperRow = () =>
  state.rules >= 2 && !state.receiveOnly &&
  row({ address: "bookkeeper", badge: icon("list"), title: t.bookkeeper.title, detail: state.funds?.bookkeeper ? t.bookkeeper.on : t.bookkeeper.off });

/** @param {unknown} body */
const page = (body) => ({ title: t.bookkeeper.title, back: "settings", body });

const readAccount = () => sync({ read: true }).catch(() => {}); // the failure is in state.syncError

export function bookkeeper() {
  const [words, appointed] = [t.bookkeeper, state.funds?.bookkeeper];
  async function withdraw() {
    await change("dismissBookkeeper");
    present(() => page([notice("good", words.withdrawn), link("settings", ".primary", t.done)]));
    readAccount();
  }
  return {
    watch: () => state.funds?.bookkeeper,
    ...page([
      h("p", {}, words.what),
      appointed && [notice("info", words.inUse), form({ label: words.withdraw, style: ".danger", submit: withdraw })],
      h(`button.button${appointed ? "" : ".primary"}`, { onclick: () => present(appoint) }, appointed ? words.replace : words.make),
    ]),
  };
}

/**
 * @param {unknown} _
 * @param {AbortSignal} signal
 */
function appoint(_, signal) {
  /** @param {string} key */
  async function use(key) {
    const file = await change("appointBookkeeper", { key });
    if (!signal.aborted) present(handOver, file); // the wallet may have locked meanwhile
    readAccount();
  }
  return page(scanner({ prompt: t.join.restore.prompt, use, signal }));
}

/** @param {string} file */
const handOver = (file) => page([
  notice("good", t.bookkeeper.made),
  h("p", {}, t.bookkeeper.where),
  h("p.code", {}, new URL("console/", location.href).href),
  h("button.button.primary", { onclick: () => download(`bookkeeper-${state.account}.key`, "application/octet-stream", file) }, t.bookkeeper.save),
  link("settings", "", t.done),
]);
