// Runs a Go program, in a page's worker or in the service worker. The other half is web/internal/bridge.

import { openDatabase, stretch } from "./database.js";
import { post } from "./network.js";
import "../wasm_exec.js";

/** @typedef {(method: string, args: string, beside: any, answer: (reply: string) => void) => void} Dispatch */

/**
 * Resolves only if the program stops.
 * @param {object} how
 * @param {string[]} how.argv
 * @param {Promise<Response>} how.code
 * @param {(name: string) => Promise<Response>} how.file fetches one from the site's root
 * @param {(dispatch: Dispatch) => void} how.serve is called once the program takes calls, and again when it takes others
 * @param {(code: string, message: string) => void} how.fail is told why it cannot start
 */
export async function run({ argv, code, file, serve, fail }) {
  const go = new Go();
  go.argv = argv;
  const [{ instance }, charter, handovers] = await Promise.all([
    WebAssembly.instantiateStreaming(code, go.importObject),
    ...["charter.json", "handovers.txt"].map(async (name) => (await file(name)).text()),
  ]);
  globalThis.host = { charter, handovers, openDatabase, stretch, post, serve, fail };
  await go.run(instance);
}
