// Small parts that screens are made of.

import { fill, h } from "./dom.js";
import { icon } from "./icons.js";

const toneIcons = { good: "check", warn: "alert", bad: "alert", info: "info" };
let lastField = 0;

export const notice = (tone, ...text) => h(`div.notice.${tone}`, {}, icon(toneIcons[tone]), h("p", {}, text));

export const chip = (tone, picture, text) => h(`span.chip.${tone}`, {}, icon(picture), text);

export const link = (address, style, ...label) => h(`a.button${style}`, { href: `#${address}` }, label);

export const list = (rows) => h("ul.card.list", {}, rows.filter(Boolean).map((row) => h("li", {}, row)));

export const section = (title, ...body) => h("section.stack.tight", {}, h("h2", {}, title), body);

/** A list of [label, value] pairs. */
export const facts = (...pairs) =>
  h("dl.card.facts", {}, pairs.filter(Boolean).map(([label, value]) => h("div", {}, h("dt", {}, label), h("dd", {}, value))));

/**
 * One line of a list. With an address it is a link.
 * @param {{address?: string, badge: unknown, title: unknown, detail?: unknown, end?: unknown}} parts
 */
export function row({ address, badge, title, detail, end }) {
  const text = h("span.row-text", {}, h("strong", {}, title), detail && h("span.small.soft", {}, detail));
  const ending = end ? h("span.row-end", {}, end) : address && icon("next");
  return h(address ? "a.row" : "div.row", { href: address && `#${address}` }, h("span.badge", { "aria-hidden": "true" }, badge), text, ending);
}

/** @type {(name: string | number, label: unknown, options?: {tag?: string, hint?: string, [attribute: string]: unknown}) => HTMLElement} */
export function field(name, label, { tag = "input", hint, ...props } = {}) {
  const id = `field-${++lastField}`;
  return h("div.field", {},
    h("label", { for: id }, label),
    h(tag, { id, name, autocomplete: "off", "aria-describedby": hint && `${id}-hint`, ...props }),
    hint && h("p.small.soft", { id: `${id}-hint` }, hint),
  );
}

/** Boxes to tick, or with `type` radio one to choose. Each option has a label, and the props of its input. */
export const choices = (legend, type, options, hint) =>
  h("fieldset.choices", {},
    h("legend", {}, legend),
    options.filter(Boolean).map(({ label, detail, ...props }) =>
      h("label.check", {}, h("input", { type, ...props }), h("span.row-text", {}, label, detail && h("span.small.soft", {}, detail)))),
    hint && h("p.small.soft", {}, hint),
  );

/**
 * A form with one button. It cannot be sent twice at once, and shows why it failed.
 * `submit` gets the fields by name; `explain` words a refusal's code.
 */
export function form({ fields, label, style = ".primary", submit, explain }) {
  const problem = h("div", { role: "alert" });
  const button = h(`button.button${style}`, {}, label);
  async function onsubmit(event) {
    event.preventDefault();
    if (button.ariaDisabled === "true") return;
    button.ariaDisabled = "true"; // not `disabled`, which would drop the keyboard's focus
    fill(problem);
    try {
      await submit(Object.fromEntries(new FormData(event.target)));
    } catch (error) {
      fill(problem, notice("bad", explain(error.code ?? error.name, error.message)));
    } finally {
      button.ariaDisabled = "false";
    }
  }
  return h("form.stack", { onsubmit }, fields, problem, button);
}
