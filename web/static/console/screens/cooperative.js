// The cooperative's own money: the dues that bring it in, and the orders that pay it out.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { field, form, section } from "../../common/widgets.js";
import { explain, money, reserveNumber } from "../format.js";
import { draft, statement, tiles } from "../parts.js";
import { t } from "../strings.js";

const words = t.cooperative;

export const cooperative = () => ({ title: t.menu.cooperative, tab: "cooperative", body: body() });

const amount = (name, label, props = {}) => field(name, label, { inputmode: "decimal", required: true, ...props });
const payee = (label) => field("to", label, { inputmode: "numeric", required: true });

const orderForm = (title, about, wish, label, ...fields) =>
  section(title, h("div.card.stack", {},
    h("p.small.soft", {}, about),
    form({ fields, label, style: "", explain, submit: (filled) => draft({ ...wish, ...filled }) }),
  ));

/** A form that pays from the cooperative's account, or from a closed one. */
export const payOut = (account) =>
  orderForm(words.pay, account === reserveNumber ? words.aboutPay : words.aboutLeftOver, { kind: "pay_out", account }, words.reviewPay,
    payee(words.payee), amount("amount", words.amount), field("ref", words.ref, { required: true }));

async function body() {
  const [{ levy, funds, dues_owed }, own] = await Promise.all([call("overview"), call("member", { account: reserveNumber })]);
  const [monthly, percent] = [levy.monthly / 100, levy.basis_points / 100];
  return [
    tiles([words.funds, money(funds)], [t.duesOwed, money(dues_owed)], [words.monthly, money(levy.monthly)], [words.percent, `${percent}%`]),
    h("div.columns", {},
      section(t.member.history, statement(own)),
      h("div.stack", {},
        orderForm(words.dues, words.aboutDues, { kind: "set_levy" }, words.reviewDues,
          amount("monthly", words.monthly, { value: monthly.toFixed(2) }),
          amount("percent", words.percent, { value: percent })),
        orderForm(words.charge, words.aboutCharge, { kind: "charge_dues" }, words.reviewCharge,
          amount("amount", words.eachMember), field("ref", words.chargeRef)),
        payOut(reserveNumber),
        orderForm(words.makeGood, words.aboutMakeGood, { kind: "make_good" }, words.reviewMakeGood,
          payee(words.claimant), amount("amount", words.unpaid), field("spend", words.spend, { required: true, placeholder: "3:17" }),
          field("payer", words.chargePayer, { inputmode: "numeric" })),
      ),
    ),
  ];
}
