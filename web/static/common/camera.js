// Reads QR codes from the camera and from picture files. Both report {have, of, text}: a long
// text takes several frames, and `text` is there once all have been seen.

import { call } from "./core.js";

const restMs = 30;

/** Feeds the camera to `onProgress` until `signal` aborts. Rejects if there is no camera to be had. */
export async function watchCamera(video, onProgress, signal) {
  const wanted = { facingMode: "environment", width: { ideal: 1280 }, height: { ideal: 960 } };
  const stream = await navigator.mediaDevices.getUserMedia({ video: wanted });
  try {
    video.muted = true;
    video.srcObject = stream;
    await video.play();
    while (!signal.aborted) {
      const progress = await read(video, video.videoWidth, video.videoHeight, 1000);
      if (progress.of && !signal.aborted) await onProgress(progress);
      await new Promise((resolve) => setTimeout(resolve, restMs));
    }
  } finally {
    stream.getTracks().forEach((track) => track.stop());
  }
}

/** Reads one picture file, at a few sizes: a photograph's grain can hide a code that a smaller copy shows. */
export async function readPicture(file) {
  const picture = await createImageBitmap(file);
  for (const longestSide of [1000, 2000, 600]) {
    const progress = await read(picture, picture.width, picture.height, longestSide);
    if (progress.of) return progress;
  }
  return { have: 0, of: 0 };
}

function read(source, sourceWidth, sourceHeight, longestSide) {
  const scale = Math.min(1, longestSide / Math.max(sourceWidth, sourceHeight));
  const [width, height] = [sourceWidth, sourceHeight].map((side) => Math.max(1, Math.round(side * scale)));
  const pen = new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true });
  pen.fillStyle = "#fff"; // behind a picture with see-through parts
  pen.fillRect(0, 0, width, height);
  pen.drawImage(source, 0, 0, width, height);
  const { data } = pen.getImageData(0, 0, width, height);
  const grey = new Uint8Array(width * height);
  for (let i = 0; i < grey.length; i++) grey[i] = (data[4 * i] + 2 * data[4 * i + 1] + data[4 * i + 2]) >> 2;
  return call("findCode", { width }, grey);
}
