// Takes in a code by camera, from a picture file or as pasted text.

import { readPicture, watchCamera } from "../common/camera.js";
import { fill, h } from "../common/dom.js";
import { icon } from "../common/icons.js";
import { field, notice } from "../common/widgets.js";
import { t } from "./language.js";
import { form } from "./parts.js";
import { explain } from "./problems.js";

const retryMs = 3000;

/** `use(text)` acts on the code. If it rejects, the reason is shown and scanning goes on. */
export function scanner({ prompt, use, signal }) {
  const video = h("video", { playsinline: true, "aria-hidden": "true" });
  const caption = h("p", { role: "status" }, prompt);
  const viewfinder = h("div.viewfinder", {}, video, icon("scan"), caption);
  const problem = h("div", { role: "alert" });
  const complain = (code, message) => fill(problem, notice("bad", explain(code, message)));

  async function onProgress({ have, of, text }) {
    const words = text ? prompt : t.scan.parts(have, of);
    if (caption.textContent !== words) caption.textContent = words; // a screen reader says it each time that it is set
    if (text) await use(text).catch(refused);
  }

  function refused({ code, message }) {
    complain(code, message);
    if (code === "unavailable") setTimeout(() => (lastSeen = undefined), retryMs); // signal may come back
  }

  // The camera sees one code many times a second; the same refusal need not be won again.
  let lastSeen;
  async function onCamera(progress) {
    if (progress.text && progress.text === lastSeen) return;
    lastSeen = progress.text ?? lastSeen;
    await onProgress(progress);
  }

  function startCamera() {
    viewfinder.classList.remove("off");
    fill(caption, prompt);
    watchCamera(video, onCamera, signal).catch(() => {
      const hadStarted = Boolean(video.srcObject);
      viewfinder.classList.add("off");
      fill(caption, hadStarted ? [t.problems.cameraStopped, " ", h("button.button", { onclick: startCamera }, t.scan.restart)] : t.problems.noCamera);
    });
  }
  startCamera();

  const picture = pictureInput({ onProgress, complain, clear: () => fill(problem), signal });
  const [pasteButton, pasteForm] = paste(use);
  const fallbacks = h("div.pair", {}, pasteButton, h("label.button", {}, picture, icon("image"), t.scan.picture));
  return [viewfinder, problem, fallbacks, pasteForm];
}

/**
 * A button that takes files, as `scanner` takes codes. One that is refused holds up no other.
 * @param {{label: string, mostBytes: number, use: (file: Blob) => Promise<unknown>, multiple?: boolean}} options no more of a file is read than shows that it is too long
 */
export function fileChooser({ label, mostBytes, use, multiple = false }) {
  const problem = h("div.stack.tight", { role: "alert" });
  /** @param {{target: HTMLInputElement}} event */
  async function onchange({ target }) {
    fill(problem);
    for (const file of target.files) {
      const refused = (/** @type {{code: string}} */ { code }) => problem.append(notice("bad", multiple && [h("bdi", {}, file.name), ": "], explain(code)));
      await use(file.slice(0, mostBytes + 1)).catch(refused);
    }
    target.value = "";
  }
  return [h("label.button", {}, h("input.unseen", { type: "file", multiple, onchange }), icon("list"), label), problem];
}

function pictureInput({ onProgress, complain, clear, signal }) {
  async function onchange({ target }) {
    clear();
    for (const file of target.files) {
      const progress = await readPicture(file).catch(() => ({ of: 0 }));
      if (signal.aborted) return;
      if (progress.of) await onProgress(progress);
      else complain("no_code");
    }
    target.value = "";
  }
  return h("input.unseen", { type: "file", accept: "image/*", multiple: true, onchange });
}

function paste(use) {
  const box = form({
    fields: field("text", t.scan.pasteLabel, { tag: "textarea.code", rows: 3, required: true, spellcheck: "false", autocapitalize: "off" }),
    label: t.next,
    submit: ({ text }) => use(text.trim()),
  });
  box.hidden = true;
  const open = () => {
    box.hidden = false;
    box.elements.text.focus();
  };
  return [h("button.button", { onclick: open }, icon("copy"), t.scan.paste), box];
}
