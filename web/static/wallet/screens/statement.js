// Saving the confirmed history of any dates, for a spreadsheet or an accounting program.

import { call } from "../../common/core.js";
import { download, fill, h } from "../../common/dom.js";
import { choices, field, notice } from "../../common/widgets.js";
import { t } from "../language.js";
import { form } from "../parts.js";
import { state } from "../state.js";

const types = { csv: "text/csv", ofx: "application/x-ofx" };

/**
 * @param {unknown} _
 * @param {AbortSignal} signal
 */
export function statement(_, signal) {
  const words = t.statement;
  const progress = h("div", { role: "status" });
  /** @param {{from: string, to: string, format?: "csv" | "ofx"}} wish */
  async function submit({ from, to, format = "csv" }) {
    const run = String(Math.random());
    let file = new Blob(); // a browser can keep a Blob on its disk
    fill(progress, h("p.soft", {}, words.fetching));
    try {
      for (let more = true; more; ) {
        const part = await call("statement", { from, to, format, run });
        if (signal.aborted) return;
        [file, more] = [new Blob([file, part.text]), part.more];
      }
    } finally {
      fill(progress);
    }
    download(`${["statement", state.account, from, to].filter(Boolean).join("-")}.${format}`, types[format], file);
    fill(progress, notice("good", words.saved));
  }
  const fields = [
    field("from", words.from, { type: "date" }),
    field("to", words.to, { type: "date", hint: words.dates }),
    !state.receiveOnly && choices(words.format, "radio", [{ name: "format", value: "csv", checked: true, ...words.csv }, { name: "format", value: "ofx", ...words.ofx }]),
  ];
  return { title: words.title, back: "history", body: [h("p", {}, words.what), form({ fields, label: words.save, submit }), progress] };
}
