// A stall's terms: what it takes on a receipt alone.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { field, notice } from "../../common/widgets.js";
import { typed } from "../format.js";
import { t } from "../language.js";
import { amountField, form } from "../parts.js";
import { go } from "../shell.js";
import { change } from "../state.js";

const dayMs = 24 * 60 * 60 * 1000;

export function terms() {
  const submit = async ({ amount, days }) => {
    await change("setTerms", { most: amount, days });
    go("settings");
  };
  const fields = ({ most, age, nothing }) => [
    amountField(t.terms.most, { value: nothing ? typed(0) : most && typed(most), placeholder: undefined, hint: t.terms.mostHint }),
    field("days", t.terms.days, { type: "number", min: 1, max: 999, value: age && Math.ceil(age / dayMs), hint: t.terms.daysHint }),
  ];
  const place = h("div");
  call("terms").then((present) => fill(place, form({ fields: fields(present), label: t.save, submit })));
  return { title: t.terms.title, back: "settings", body: [h("p", {}, t.terms.why), notice("info", t.terms.onlyHere), place] };
}
