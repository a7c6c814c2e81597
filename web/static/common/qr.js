// Shows text as a QR code, cycling through frames when one is not enough.

import { call } from "./core.js";
import { h } from "./dom.js";

const frameMs = 350;
const margin = 4; // squares of white that scanners need around a code

/** `caption(frame, of)` words the counter under a code of several frames. */
export async function qrCode(text, { label, caption, signal }) {
  const symbols = await call("drawCode", { text });
  const canvas = h("canvas", { role: "img", "aria-label": label, "data-frames": symbols.length });
  const counter = symbols.length > 1 && h("p.small.soft", { "aria-hidden": "true" });
  let next = 0;
  const show = () => {
    paint(canvas, symbols[next]);
    if (counter) counter.textContent = caption(next + 1, symbols.length);
    next = (next + 1) % symbols.length;
  };
  show();
  if (counter && !signal.aborted) {
    const timer = setInterval(show, frameMs);
    signal.addEventListener("abort", () => clearInterval(timer));
  }
  return h("div.qr", {}, canvas, counter);
}

function paint(canvas, { size, dark }) {
  const scale = 8; // so that a printed or saved copy is sharp too
  canvas.width = canvas.height = (size + 2 * margin) * scale;
  const pen = canvas.getContext("2d");
  pen.scale(scale, scale);
  pen.fillStyle = "#fff";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.fillStyle = "#000";
  [...atob(dark)].forEach((square, i) => {
    if (square !== "\0") pen.fillRect(margin + (i % size), margin + Math.floor(i / size), 1, 1);
  });
}
