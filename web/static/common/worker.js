// Runs a Go program and passes the page's calls to it. The other half is web/internal/bridge.

let dispatch;
const early = []; // calls made before the program was ready

async function download(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response;
}

/** Tells the page how much of a response has arrived. It reads a copy, so that the browser can still keep the compiled program. */
async function report(response) {
  const reader = (await response).clone().body.getReader();
  for (let loaded = 0, piece; (piece = (await reader.read()).value); ) postMessage({ loaded: (loaded += piece.length) });
}

async function run({ program, args, firstLoad }) {
  // Imported only now, when the service worker can tell whose worker is asking.
  const [{ onSlow }, { openDatabase, stretch }, { post }] = await Promise.all([import("./connection.js"), import("./database.js"), import("./network.js"), import("../wasm_exec.js")]);
  onSlow((slow) => postMessage({ slow }));
  const go = new Go();
  go.argv = [program, ...args];
  const code = download(`../${program}.wasm`);
  if (firstLoad) report(code).catch(() => {}); // the program then fails to start, and says so
  const [{ instance }, charter, handovers] = await Promise.all([
    WebAssembly.instantiateStreaming(code, go.importObject),
    ...["../charter.json", "../handovers.txt"].map(async (path) => (await download(path)).text()),
  ]);
  globalThis.host = { charter, handovers, openDatabase, stretch, post, serve, fail };
  await go.run(instance);
  throw new Error(`${program} has stopped`);
}

function serve(dispatcher) {
  dispatch = dispatcher;
  queueMicrotask(() => early.splice(0).forEach(pass));
}

function fail(error, message) {
  postMessage({ stopped: { error, message } });
}

function pass({ id, method, args, beside }) {
  dispatch(method, args, beside, (reply) => postMessage({ id, reply }));
}

onmessage = ({ data }) => {
  if (data.program) run(data).catch((error) => fail("stopped", String(error)));
  else if (dispatch) pass(data);
  else early.push(data);
};
