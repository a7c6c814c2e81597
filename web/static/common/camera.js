// Reads QR codes from the camera and from picture files. Both report {have, of, text}: a long
// text takes several frames, and `text` is there once enough have been seen.

import { call } from "./core.js";

const pictureMs = 33; // a camera has nothing new sooner
const cameraSide = 960;

/** Feeds the camera to `onProgress` until `signal` aborts. Rejects if there is no camera to be had. */
export async function watchCamera(video, onProgress, signal) {
  const wanted = { facingMode: "environment", width: { ideal: 1280 }, height: { ideal: cameraSide } };
  const stream = await navigator.mediaDevices.getUserMedia({ video: wanted });
  try {
    video.muted = true;
    video.srcObject = stream;
    await video.play();
    const read = reader();
    while (!signal.aborted) {
      const nextPicture = new Promise((resolve) => setTimeout(resolve, pictureMs));
      const progress = await read(video, video.videoWidth, video.videoHeight, cameraSide).catch(() => ({})); // the next may do better
      if (progress.of && !signal.aborted) await onProgress(progress);
      await nextPicture;
    }
  } finally {
    stream.getTracks().forEach((track) => track.stop());
  }
}

/** Reads one picture file, at a few sizes: a photograph's grain can hide a code that a smaller copy shows. */
export async function readPicture(file) {
  const [picture, read] = [await createImageBitmap(file), reader()];
  for (const shortSide of [1200, 2000, 600]) {
    const progress = await read(picture, picture.width, picture.height, shortSide);
    if (progress.of) return progress;
  }
  return { have: 0, of: 0 };
}

/** Asks the browser's own detector first. Some have none, and some have one that fails or never finds anything. */
function reader() {
  const detector = Promise.resolve().then(() => new BarcodeDetector({ formats: ["qr_code"] })).catch(() => {});
  const pen = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  return async (source, sourceWidth, sourceHeight, shortSide) => {
    const [code] = (await (await detector)?.detect(source).catch(() => {})) ?? [];
    if (code?.rawValue) return call("addFrame", { frame: code.rawValue });
    const scale = Math.min(1, shortSide / Math.min(sourceWidth, sourceHeight));
    const [width, height] = [sourceWidth, sourceHeight].map((side) => Math.max(1, Math.round(side * scale)));
    return call("findCode", { width }, inGrey(pen, source, width, height));
  };
}

function inGrey(pen, source, width, height) {
  Object.assign(pen.canvas, { width, height });
  pen.fillStyle = "#fff"; // behind a picture with see-through parts
  pen.fillRect(0, 0, width, height);
  pen.drawImage(source, 0, 0, width, height);
  const { data } = pen.getImageData(0, 0, width, height);
  const grey = new Uint8Array(width * height);
  for (let i = 0; i < grey.length; i++) grey[i] = data[4 * i + 1]; // green has most of the light
  return grey;
}
