// Lists the demo's members. Each link opens a wallet of its own, in a phone-sized window.

import { fill, h } from "../common/dom.js";
import { row } from "../common/widgets.js";

const { ledger, members } = await (await fetch("members.json")).json();

// A demo that was made afresh is another ledger, which the wallet kept from the last one cannot join.
if (localStorage.demoLedger !== ledger) {
  await (await navigator.serviceWorker.getRegistration("../"))?.unregister();
  localStorage.demoLedger = ledger;
}

function memberRow({ name, account, key }, place) {
  const href = `../?wallet=${account}#restore/${key}`;
  function onclick(event) {
    const shape = `popup,width=400,height=840,top=40,left=${40 + 420 * place}`;
    if (open(href, account, shape)) event.preventDefault();
  }
  const end = h("a.button.primary", { href, target: account, onclick, "aria-label": `Open wallet: ${name}` }, "Open wallet");
  return h("li", {}, row({ badge: name[0], title: name, detail: account, end }));
}

fill(document.getElementById("members"), members.map(memberRow));
