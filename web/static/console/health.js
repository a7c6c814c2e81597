// Watches the nodes for as long as the page is open, and draws what it has seen.

import { call } from "../common/core.js";
import { fill, h } from "../common/dom.js";
import { notice } from "../common/widgets.js";
import { count, time } from "./format.js";
import { t } from "./strings.js";

const beatMs = 3000;
const shownBeats = 60;
const beats = new EventTarget();
let health;

export const tones = { ready: "good", catching_up: "warn", no_quorum: "bad", recovering: "warn", rolled_back: "bad", behind: "warn", unreachable: "bad", untrue: "bad" };

export async function watchNodes() {
  for (;;) {
    const due = new Promise((resolve) => setTimeout(resolve, beatMs));
    health = await call("health").catch(() => undefined); // the screens tell of a program that has stopped
    if (!health) return;
    beats.dispatchEvent(new Event("beat"));
    await due;
  }
}

/** An element that `draw(health)` fills again at every beat. */
export function live(signal, draw) {
  const place = h("div.stack");
  const redraw = () => health && fill(place, draw(health));
  beats.addEventListener("beat", redraw, { signal });
  redraw();
  return place;
}

/** The newest beats, after as many blanks as make the charts' time scale fixed. */
export const lately = ({ beats }) => [...Array(Math.max(0, shownBeats - beats.length)), ...beats.slice(-shownBeats)];

export function verdict({ beats, quorum }) {
  const { nodes } = beats.at(-1);
  const ready = nodes.filter((node) => node.state === "ready").length;
  const working = t.nodes.working(ready, nodes.length, quorum);
  // Liars may say anything, so it takes more nodes than can lie.
  const many = (state) => nodes.filter((node) => node.state === state).length > nodes.length - quorum;
  if (many("rolled_back")) return notice("bad", working, " ", t.nodes.rolledBack);
  if (ready < quorum) return notice("bad", working, " ", many("recovering") ? t.nodes.recovering : t.nodes.stopped);
  if (ready === quorum) return notice("warn", working, " ", t.nodes.atRisk);
  return notice(ready === nodes.length ? "good" : "warn", working);
}

/** The least of 2, 4, 10, 20, 40, ... that is not below `value`. */
export function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [2, 4, 10].map((step) => step * power).find((top) => top >= value);
}

export function syncChart(health) {
  const shown = lately(health);
  const most = Math.max(...shown.map((beat) => beat?.syncs ?? 0));
  const top = roundUp(most);
  const rate = (syncs) => (typeof syncs === "number" ? count(Math.round(syncs)) : t.none);
  function bar(beat) {
    if (typeof beat?.syncs !== "number") return h("span");
    const element = h("span.known", { title: t.nodes.syncsAt(time(beat.at), rate(beat.syncs)) });
    element.style.height = `${(100 * beat.syncs) / top}%`;
    return element;
  }
  const summary = t.nodes.syncsNow(rate(shown.at(-1).syncs), rate(most));
  const labels = (style, texts) => h(`div.${style}`, { "aria-hidden": "true" }, texts.map((text) => h("span", {}, text)));
  return h("section.card.stack", {},
    h("div.spread", {}, h("h2", {}, t.nodes.syncs), h("p.small.soft", {}, summary)),
    h("div.chart", {},
      labels("scale", [top, top / 2, 0].map(count)),
      h("div.bars", { role: "img", "aria-label": summary }, shown.map(bar)),
      labels("span", [t.nodes.ago((shownBeats * beatMs) / 60_000), t.nodes.now]),
    ),
  );
}
