// Shows text as a QR code. A long text flows through frames, of which any few are enough.

import { call } from "./core.js";
import { h } from "./dom.js";

const margin = 4; // squares of white that scanners need around a code

/** The frames stop when `signal` aborts. A `still` code is one symbol however dense, for paper. `ifShort` goes under a receipt that had to be shortened. */
export async function qrCode(text, { label, signal = undefined, still = false, ifShort = undefined }) {
  const symbol = (frame) => call("drawCode", { text, frame, still });
  const first = await symbol(0);
  text = first.short ?? text;
  const canvas = h("canvas", { role: "img", "aria-label": label, "data-frames": first.needed });
  paint(canvas, first);
  async function flow() {
    let due = performance.now();
    for (let frame = 1; !signal.aborted; frame++) {
      const next = await symbol(frame);
      due = Math.max(due + first.shownMs, performance.now());
      await new Promise((resolve) => setTimeout(resolve, due - performance.now()));
      paint(canvas, next);
    }
  }
  if (first.needed > 1) flow();
  const picture = h("div.qr", {}, canvas);
  return first.short ? h("div.stack.tight", {}, picture, ifShort) : picture;
}

function paint(canvas, { size, dark, needed }) {
  const scale = needed > 1 ? 1 : 8; // the style sheet enlarges it sharply, but a printer or a saved copy would not
  const side = size + 2 * margin;
  const squares = new ImageData(side, side);
  squares.data.fill(255);
  [...atob(dark)].forEach((square, i) => {
    const at = 4 * ((margin + Math.floor(i / size)) * side + margin + (i % size));
    if (square !== "\0") squares.data.fill(0, at, at + 3);
  });
  canvas.width = canvas.height = side * scale;
  const pen = canvas.getContext("2d");
  pen.putImageData(squares, 0, 0);
  pen.imageSmoothingEnabled = false;
  pen.drawImage(canvas, 0, 0, side, side, 0, 0, side * scale, side * scale);
}
