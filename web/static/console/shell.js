// The frame around every screen: signing in, the menu, the heading, and waiting for the committee.
//
// A screen is a function (argument, signal) that returns {title, tab, tools, body}, where `tab` is
// its place in the menu and `body` a promise of what it shows. The signal aborts when it goes.

import { call } from "../common/core.js";
import { fill, h } from "../common/dom.js";
import { icon } from "../common/icons.js";
import { notice } from "../common/widgets.js";
import { explain } from "./format.js";
import { fileButton } from "./parts.js";
import { proofButton } from "./screens/payment.js";
import { t } from "./strings.js";

const app = document.getElementById("app");
const tabs = { overview: "home", members: "people", orders: "pen", reports: "list", cooperative: "in", reserve: "clock", cheating: "shield", nodes: "pulse", bylaws: "key" };
const clerkTabs = { members: "people", orders: "pen" };

/** Who has signed in, and to which ledger. */
export const session = {};

/** Brings the session up to date with the bylaws. */
export const refreshSession = async () => Object.assign(session, await call("session"));

let leaving;

const brand = (detail) =>
  h("p.brand", {}, h("img", { src: "../icon.svg", alt: "" }), h("span", {}, t.appName, detail && h("small", {}, detail)));

/** Asks for a steward's key, and resolves once it has one. */
export function signIn() {
  document.title = t.windowTitle(t.door.title);
  return new Promise((resolve) => {
    const take = async (text) => resolve(Object.assign(session, await call("signIn", { text })));
    fill(app, h("main.door.stack", {},
      brand(),
      h("h1", {}, t.door.title),
      h("p", {}, t.door.about),
      fileButton(t.door.choose, "key", take, ".primary"),
      h("p.small.soft", {}, t.door.privacy),
      proofButton(),
    ));
  });
}

/** Shows a screen, and starts a keyboard or screen reader at its top. */
export async function present(screen, argument) {
  leaving?.abort();
  leaving = new AbortController();
  const { title, tab, tools, body } = screen(argument, leaving.signal);
  const heading = h("h1", { tabindex: -1 }, title);
  const content = h("div.stack", {}, h("p.soft", { role: "status" }, t.loading));
  document.title = t.windowTitle(title);
  fill(app, menu(tab), h("main.stack", {}, h("header.spread", {}, heading, tools && h("div.buttons", {}, tools)), content));
  scrollTo(0, 0);
  heading.focus({ preventScroll: true });
  try {
    fill(content, await body);
  } catch (error) {
    const again = h("button", { onclick: () => present(screen, argument) }, t.tryAgain);
    fill(content, h("div", { role: "alert" }, notice("bad", explain(error.code ?? error.name), " ", again)));
  }
}

function menu(current) {
  const item = ([name, picture]) => h("a", { href: `#${name}`, "aria-current": name === current && "page" }, icon(picture), t.menu[name]);
  return h("aside.menu", {}, h("div", {},
    brand(session.ledger),
    h("nav", { "aria-label": t.menu.label }, Object.entries(session.books ? { books: "list" } : session.clerk ? clerkTabs : tabs).map(item)),
    h("footer", {},
      h("p.small", {}, t.menu.signedIn(session.books ? t.books.keeperOf(session.steward) : session.steward)),
      h("button", { onclick: () => location.reload() }, icon("lock"), t.menu.signOut), // the key is only in memory
    ),
  ));
}
