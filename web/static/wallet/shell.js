// The frame around every screen: its heading, the way back, the tabs, and keyboard focus.
//
// A screen is a function (argument, signal) that returns a page; the signal aborts when the
// page goes. A page is {title, body} and optionally:
//   back    the address that its back arrow leads to
//   stepBack  what the arrow does instead, if the step before has no address of its own
//   tab     which tab it belongs to, if it shows the tabs
//   header  something to show instead of the plain heading
//   aside   something to show beside the heading
//   lists   its own address, if it lists payments and is no tab
//   place   {top, link}: how far it starts scrolled, and the address of the link that has the focus
//   watch   returns the facts that it shows; the page is drawn again when they change

import { fill, h } from "../common/dom.js";
import { icon } from "../common/icons.js";
import { t } from "./language.js";

const app = document.getElementById("app");
const announcer = document.body.appendChild(h("p.unseen", { role: "status" }));
const focusable = () => /** @type {HTMLElement[]} */ ([...app.querySelectorAll("h1, a, button, input, textarea")]);

let shown;

/** Shows a screen, and starts a keyboard or screen reader at its top. */
export function present(screen, argument) {
  const { place } = draw(screen, argument);
  if (shown.lists) lastList = shown.lists;
  announce("");
  scrollTo(0, place?.top ?? 0);
  /** @type {HTMLElement} */
  const first = focusable().find((element) => identity(element) === place?.link) ?? app.querySelector("[autofocus]") ?? app.querySelector("h1");
  first.focus({ preventScroll: true });
}

export function redrawIfChanged() {
  if (!shown.watch || JSON.stringify(shown.watch()) === shown.facts) return;
  const before = document.activeElement;
  draw(shown.screen, shown.argument);
  const twin = (element) => element.tagName === before.tagName && identity(element) === identity(before);
  focusable().find(twin)?.focus({ preventScroll: true });
}

/** Goes to an address. The one it leaves is forgotten, so that "back" cannot repeat a payment. */
export function go(address) {
  history.replaceState(null, "", `#${address}`);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** The last screen that listed payments, to which the screen of one payment leads back. */
export let lastList = "home";

/** Tells a screen reader something that happened away from its focus. */
export function announce(text) {
  announcer.textContent = text;
}

const identity = (element) => element.id || element.getAttribute("href") || element.textContent;

function draw(screen, argument) {
  shown?.leaving.abort();
  const leaving = new AbortController();
  const page = screen(argument, leaving.signal);
  shown = { screen, argument, leaving, lists: page.lists ?? page.tab, watch: page.watch, facts: JSON.stringify(page.watch?.()) };
  document.title = t.windowTitle(page.title);
  fill(app, h("header", {}, page.header ?? heading(page)), h("main.stack", {}, page.body), page.tab && tabs(page.tab));
  return page;
}

function heading({ title, back, stepBack, aside }) {
  // A step that has no address of its own may be shown at the very one that it leads back to.
  const onclick = () => location.hash === `#${back}` && go(back);
  const arrow = stepBack
    ? h("button.button.plain", { "aria-label": t.back, onclick: stepBack }, icon("back"))
    : back && h("a.button.plain", { href: `#${back}`, "aria-label": t.back, onclick }, icon("back"));
  return [arrow, h("h1", { tabindex: -1 }, title), aside];
}

function tabs(current) {
  const tab = (name, picture) =>
    h("a", { href: `#${name}`, "aria-current": name === current && "page" }, icon(picture), t.tabs[name]);
  return h("nav.tabs", { "aria-label": t.tabs.label }, tab("home", "home"), tab("history", "list"), tab("settings", "settings"));
}
