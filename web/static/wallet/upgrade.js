// Says why the first start of a new release is slow. A busy till's upgrade takes minutes.

import { onUpgrade } from "../common/core.js";
import { h } from "../common/dom.js";
import { notice } from "../common/widgets.js";
import { t } from "./language.js";
import { onChange } from "./state.js";

export function explainUpgrade() {
  const bar = h("progress", { "aria-labelledby": "upgrading" });
  const advice = h("div.held-up", { role: "status" }, notice("info", h("span", { id: "upgrading" }, t.problems.upgrading), bar));
  onUpgrade((done) => {
    bar.setAttribute("value", String(done));
    if (!advice.isConnected) document.body.append(advice);
  });
  onChange(() => advice.remove());
}
