// Draws the wallet, which boot.js has started, and decides which screen an address shows.

import { lockWhenLeft } from "./away.js";
import { keepOffline } from "./offline.js";
import { billElsewhere, bills, newBill, sent } from "./screens/bills.js";
import { bookkeeper } from "./screens/bookkeeper.js";
import { carry, funds } from "./screens/funds.js";
import { history } from "./screens/history.js";
import { home } from "./screens/home.js";
import { install, showDownload } from "./screens/install.js";
import { enrolling, invited, recoverySheet, restore, welcome } from "./screens/join.js";
import { abandon, forgotLock, lock, locked } from "./screens/lock.js";
import { carried, openReply, parcels, sendParcel, takeParcel } from "./screens/parcels.js";
import { openBill, pay, payTo, refund } from "./screens/pay.js";
import { payment, rename } from "./screens/payment.js";
import { checkProof, prove } from "./screens/proof.js";
import { scanReceipt } from "./screens/receive.js";
import { newRegular, regular } from "./screens/regular.js";
import { addDevice, newSheet, pause, rejoin, reportLost, retire, retired } from "./screens/safety.js";
import { broken, device, pickLanguage, settings, signal } from "./screens/settings.js";
import { statement } from "./screens/statement.js";
import { terms } from "./screens/terms.js";
import { getPaid, standing, takings } from "./screens/till.js";
import { present, redrawIfChanged } from "./shell.js";
import { onChange, refresh, state } from "./state.js";
import { syncByItself } from "./sync.js";
import { clearWayWhenHeldUp } from "./tabs.js";
import { explainUpgrade } from "./upgrade.js";

const routes = {
  addDevice, bookkeeper, carry, device, funds, getPaid, history, install, invited: newSheet, language: pickLanguage, lock, pause, pay, payment, payTo,
  refund, rejoin, rename, reportLost, retire, scanReceipt, settings, signal, standing, takings, terms,
  bill: openBill, bills, newBill, sent, regular, newRegular, checkProof, prove, statement,
  parcels, sendParcel, openReply, takeParcel, carried,
};

const pick = (screens, name) => (Object.hasOwn(screens, name) ? screens[name] : undefined);

/** Until the wallet is ready, its phase decides the screen, whatever the address says. */
const phases = {
  new: (name) => pick({ bill: billElsewhere, checkProof, invited, language: pickLanguage, restore }, name) ?? welcome,
  enrolling: () => enrolling,
  sheet: () => recoverySheet,
  locked: (name) => pick({ abandon, forgotLock }, name) ?? locked,
  retired: () => retired,
  ready: (name) => pick(routes, name || (state.receiveOnly && "getPaid")) ?? home,
};

let shownPhase;

function route() {
  const [name, ...rest] = location.hash.slice(1).split("/");
  // A recovery key must not linger in the address bar. An invitation works only once, and stays so that it survives a reload.
  if (name === "restore") window.history.replaceState(null, "", `#${name}`);
  shownPhase = state.phase;
  present(phases[state.phase](name), rest.join("/"));
}

showDownload();
clearWayWhenHeldUp();
explainUpgrade();
try {
  await refresh();
  route();
  addEventListener("hashchange", route);
  onChange(() => (state.phase === shownPhase ? redrawIfChanged() : route()));
  lockWhenLeft(); // first, so that coming back starts no sync in a wallet that must lock
  syncByItself();
} catch (error) {
  present(broken, error);
}
keepOffline(); // even when broken: a new release may be the cure
