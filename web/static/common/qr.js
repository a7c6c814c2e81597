// Shows text as a QR code, cycling through frames when one is not enough.

import { call } from "./core.js";
import { h } from "./dom.js";

const frameMs = 350;
const margin = 4; // squares of white that scanners need around a code

/** `caption(frame, of)` words the counter under a code of several frames. */
export async function qrCode(text, { label, caption, signal }) {
  const symbols = [];
  const symbol = (frame) => (symbols[frame] ??= call("drawCode", { text, frame }));
  const { frames } = await symbol(0);
  const canvas = h("canvas", { role: "img", "aria-label": label, "data-frames": frames });
  const counter = frames > 1 && h("p.small.soft", { "aria-hidden": "true" });
  async function show(frame) {
    paint(canvas, await symbol(frame));
    if (frames === 1 || signal.aborted) return;
    counter.textContent = caption(frame + 1, frames);
    const next = (frame + 1) % frames;
    symbol(next);
    setTimeout(show, frameMs, next);
  }
  await show(0);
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
