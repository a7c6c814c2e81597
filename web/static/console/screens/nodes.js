// The committee's health, node by node and over time.

import { h } from "../../common/dom.js";
import { chip } from "../../common/widgets.js";
import { count } from "../format.js";
import { lately, live, syncChart, tones, verdict } from "../health.js";
import { table } from "../parts.js";
import { t } from "../strings.js";

const words = t.nodes;

export const nodes = (_, signal) => ({
  title: t.menu.nodes, tab: "nodes",
  body: [live(signal, (health) => [verdict(health), nodesTable(health), syncChart(health)]), h("p.small.soft", {}, words.source)],
});

const nodesTable = (health) =>
  table([
    [words.node, (node) => h("strong", {}, node.name)],
    [t.state, ({ state }) => chip(tones[state], state === "ready" ? "check" : "alert", words.states[state])],
    [words.block, ({ height }) => (height > 0 ? count(height) : t.none), ".number"],
    [words.build, ({ build }) => build || t.none],
    [words.rules, ({ rules }) => rules || t.none, ".number"],
    [words.answer, ({ state, millis }) => (state === "unreachable" ? t.none : words.millis(count(millis))), ".number"],
    [words.lately, (node) => strip(health, node.name), ".wide"],
  ], health.beats.at(-1).nodes);

function strip(health, name) {
  const states = lately(health).map((beat) => beat?.nodes.find((node) => node.name === name)?.state);
  const label = words.uptime(states.filter((state) => state === "ready").length, states.filter(Boolean).length);
  return h("div.strip", { role: "img", "aria-label": label, title: label }, states.map((state) => h(state ? `span.${tones[state]}` : "span")));
}
