// A small web shop that is paid through `tallyline serve`. It needs only Node.js 18. docs/shop.md says how to run it.
//
// An order is a bill, so the shop has no database. When a bill is confirmed, it writes a packing slip.

import { createHmac, randomUUID, timingSafeEqual } from "node:crypto";
import { closeSync, fsyncSync, mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";

/** @typedef {{id: string, state: string, due: number, note: string, link: string}} Bill */
/** @typedef {{status?: number, headers?: Record<string, string>, body?: string | Buffer}} Reply */
/** @typedef {import("node:http").IncomingMessage} Incoming */

const { PORT = "3000", TALLYLINE = "http://127.0.0.1:7380" } = process.env;
const token = readFileSync("token", "utf8").trim();
const secret = Buffer.from(readFileSync("secret", "utf8").trim().replace("whsec_", ""), "base64");

const prices = new Map([["Honey", 900], ["Oats", 350]]);
const orderId = /^order-[0-9a-f-]{36}$/;
const longestBody = 1 << 20;
const oldestWebhookSeconds = 5 * 60;

/** @type {Record<string, string>} */
const progress = {
  accepted: "Your receipt is good. We will pack your order once the payment is confirmed.",
  pending: "We have your receipt, but cannot check it yet. Do not pay again.",
  confirmed: "Paid. Thank you!",
  refused: "Your payment did not arrive.",
  refunded: "We have paid you back.",
};

/**
 * Calls the service: a POST if there is a body, and otherwise a GET.
 * @param {string} path
 * @param {object} [body]
 */
async function tallyline(path, body) {
  const response = await fetch(TALLYLINE + path, { method: body ? "POST" : "GET", headers: { authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  if (!response.ok) throw Object.assign(new Error(JSON.parse(await response.text()).message), { status: response.status });
  return response;
}

/** @param {string} text */
const escaped = (text) => text.replace(/[&<>"]/g, (character) => `&#${character.charCodeAt(0)};`);

/** @param {number} minor */
const money = (minor) => (minor / 100).toFixed(2);

/** @type {(html: string, status?: number) => Reply} */
const page = (html, status) => ({
  status,
  headers: { "content-type": "text/html; charset=utf-8" },
  body: `<!doctype html><meta name="viewport" content="width=device-width"><title>The farm shop</title><h1>The farm shop</h1>${html}`,
});

/** @type {(id: string) => Reply} */
const goToOrder = (id) => ({ status: 303, headers: { location: `/orders/${id}` } });

function shelf() {
  const buttons = [...prices].map(([name, price]) => `<p><button name="item" value="${name}">Buy ${name}, for ${money(price)}</button>`);
  return page(`<form method="post" action="/orders">${buttons.join("")}</form>`);
}

/** @param {string} item */
async function order(item) {
  if (!prices.has(item)) return page("<p>We do not sell that.", 400);
  const id = `order-${randomUUID()}`;
  await tallyline("/v1/bills", { id, amount: prices.get(item), note: item });
  return goToOrder(id);
}

/** @param {Bill} bill */
function orderPage({ id, state, due, note, link }) {
  const howToPay = `<p><a href="${escaped(link)}">Pay ${money(due)} with your wallet</a>, or scan this with it.<p><img src="/pictures/${id}" width="320" alt="">
    <form method="post"><p>If your wallet has no signal, paste its receipt: <input name="receipt" required> <button>Send</button></form>`;
  return page(`<h2>${escaped(note)}</h2><p>${progress[state] ?? ""}${due > 0 ? howToPay : ""}<p><a href="">Look again</a>`);
}

/**
 * Checks a webhook's signature, as any library for Standard Webhooks would.
 * @param {Incoming} request
 * @param {Buffer} body
 */
function isGenuine({ headers }, body) {
  const [id, time, signatures] = ["id", "timestamp", "signature"].map((name) => String(headers[`webhook-${name}`]));
  const right = Buffer.from(`v1,${createHmac("sha256", secret).update(`${id}.${time}.`).update(body).digest("base64")}`);
  const given = signatures.split(" ").map((signature) => Buffer.from(signature));
  return Math.abs(Date.now() / 1000 - Number(time)) < oldestWebhookSeconds && given.some((one) => one.length === right.length && timingSafeEqual(one, right));
}

/**
 * An event may come twice. The slip is named for its order, so there is still only one.
 * @param {{type: string, data: Bill}} event
 */
function takeEvent({ type, data }) {
  if (type === "bill.confirmed" && orderId.test(data.id)) {
    const slip = openSync(`slips/${data.id}.txt`, "w");
    writeFileSync(slip, `Pack ${data.note}.\n`);
    fsyncSync(slip); // the event is not sent again once it is taken
    closeSync(slip);
  }
  return { status: 204 };
}

/** @param {Incoming} request */
async function bodyOf(request) {
  let body = Buffer.alloc(0);
  for await (const chunk of request) {
    body = Buffer.concat([body, chunk]);
    if (body.length > longestBody) throw Object.assign(new Error("That is too long."), { status: 413 });
  }
  return body;
}

/** @type {(request: Incoming) => Promise<Reply>} */
async function route(request) {
  const [, kind, id = ""] = String(request.url).split("/");
  const body = await bodyOf(request);
  const form = new URLSearchParams(body.toString());
  switch (`${request.method} /${kind}${orderId.test(id) ? "/ID" : ""}`) {
    case "GET /":
      return shelf();
    case "POST /orders":
      return order(form.get("item") ?? "");
    case "GET /orders/ID":
      return orderPage(/** @type {Bill} */ (await (await tallyline(`/v1/bills/${id}`)).json()));
    case "POST /orders/ID":
      await tallyline("/v1/receipts", { receipt: form.get("receipt"), bill: id });
      return goToOrder(id);
    case "GET /pictures/ID":
      return { headers: { "content-type": "image/png" }, body: Buffer.from(await (await tallyline(`/v1/bills/${id}/picture`)).arrayBuffer()) };
    case "POST /hooks":
      return isGenuine(request, body) ? takeEvent(JSON.parse(body.toString())) : { status: 401 };
    default:
      return page("<p>There is no such page.", 404);
  }
}

mkdirSync("slips", { recursive: true });
createServer(async (request, response) => {
  const { status = 200, headers, body } = await route(request).catch((error) => page(`<p>${escaped(error.message)}`, error.status ?? 500));
  response.writeHead(status, headers).end(body);
}).listen(Number(PORT), "127.0.0.1", () => console.log(`ready: the shop is at http://127.0.0.1:${PORT}/`));
