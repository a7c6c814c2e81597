// Reads QR codes from the camera and from picture files. Both report {have, of, text}: a long
// text takes several frames, and `text` is there once enough have been seen.

import { call } from "./core.js";

const busyMs = 33; // a camera has nothing new sooner
const idleMs = 100; // spares the battery of a till that waits for a customer
const cameraSide = 960;
const negativeEvery = 8; // so many of the camera's pictures, for each that is also searched for a white-on-black code
const stoppedMs = 1500; // a camera may be muted for a moment as it starts
const mostRestarts = 2; // in a row, each of which lasted less than:
const steadyMs = 5000;

/** @param {number} ms */
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * Feeds the camera to `onProgress` until `signal` aborts. A phone stops its camera for a call, another app or
 * sleep, so it is started again. Rejects if there is no camera to be had, or it keeps stopping.
 */
export async function watchCamera(video, onProgress, signal) {
  for (let restarts = 0; !signal.aborted; restarts++) {
    if (restarts > mostRestarts) throw new Error("the camera keeps stopping");
    const began = performance.now();
    await watchUntilStopped(video, onProgress, signal);
    if (performance.now() - began > steadyMs || document.hidden) restarts = 0;
    while (document.hidden && !signal.aborted) await pause(idleMs);
  }
}

/**
 * @param {HTMLVideoElement} video
 * @param {(progress: {have: number, of: number, text?: string}) => Promise<void>} onProgress
 * @param {AbortSignal} signal
 */
async function watchUntilStopped(video, onProgress, signal) {
  const wanted = { facingMode: "environment", width: { ideal: 1280 }, height: { ideal: cameraSide } };
  const stream = await navigator.mediaDevices.getUserMedia({ video: wanted });
  try {
    video.muted = true;
    video.srcObject = stream;
    await video.play();
    const read = reader();
    let lastFrameAt = -Infinity;
    let runningAt = performance.now();
    const [track] = stream.getVideoTracks();
    while (!signal.aborted && track.readyState === "live") {
      const start = performance.now();
      if (!track.muted && !video.paused) runningAt = start;
      else if (start - runningAt > stoppedMs) return;
      const progress = await read(video, cameraSide).catch(() => ({})); // the next may do better
      if (progress.of && !signal.aborted) await onProgress(progress);
      if (progress.have < progress.of) lastFrameAt = start;
      const rest = start + (start - lastFrameAt < 2000 ? busyMs : idleMs) - performance.now();
      await pause(rest);
    }
  } finally {
    stream.getTracks().forEach((track) => track.stop());
  }
}

/** Reads one picture file, at a few sizes: a photograph's grain can hide a code that a smaller copy shows. */
export async function readPicture(file) {
  const [picture, read] = [await createImageBitmap(file), reader()];
  for (const shortSide of [1200, 2000, 600]) {
    const progress = await read(picture, shortSide);
    if (progress.of) return progress;
  }
  return { have: 0, of: 0 };
}

/** Asks the browser's own detector first. Some have none, and some have one that fails or never finds anything. */
function reader() {
  const detector = Promise.resolve().then(() => new BarcodeDetector({ formats: ["qr_code"] })).catch(() => undefined);
  const pen = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  let looks = 0;
  return async (source, shortSide) => {
    const [code] = (await (await detector)?.detect(source).catch(() => {})) ?? [];
    if (code?.rawValue) return call("addFrame", { frame: code.rawValue });
    const { width, grey } = (await brightness(source).catch(() => undefined)) ?? redrawn(pen, source, shortSide);
    return call("findCode", { width, eitherWay: source instanceof ImageBitmap || ++looks % negativeEvery === 0 }, grey);
  };
}

/** A camera's picture usually begins with its brightness alone, which saves making colours of it and then grey again. */
async function brightness(source) {
  const frame = new VideoFrame(source); // throws for a picture file, which has no time
  try {
    if (frame.format !== "I420" && frame.format !== "NV12") return undefined;
    const { width, height } = frame.visibleRect;
    const planes = new Uint8Array(frame.allocationSize());
    await frame.copyTo(planes);
    return { width, grey: planes.subarray(0, width * height) };
  } finally {
    frame.close();
  }
}

function redrawn(pen, source, shortSide) {
  const sides = [source.videoWidth ?? source.width, source.videoHeight ?? source.height];
  const scale = Math.min(1, shortSide / Math.min(...sides), (4 * shortSide) / Math.max(...sides)); // a strip may be any length
  const [width, height] = sides.map((side) => Math.max(1, Math.round(side * scale)));
  Object.assign(pen.canvas, { width, height });
  pen.fillStyle = "#fff"; // behind a picture with see-through parts
  pen.fillRect(0, 0, width, height);
  pen.drawImage(source, 0, 0, width, height);
  const { data } = pen.getImageData(0, 0, width, height);
  const grey = new Uint8Array(width * height);
  for (let i = 0; i < grey.length; i++) grey[i] = data[4 * i + 1]; // green has most of the light
  return { width, grey };
}
