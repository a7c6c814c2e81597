// Runs a Go program and passes the page's calls to it. The other half is web/internal/bridge.

let dispatch;
const early = []; // calls made before the program was ready

async function download(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response;
}

async function run({ program, args }) {
  // Imported only now, when the service worker can tell whose worker is asking.
  const [{ openDatabase, stretch }, { post }] = await Promise.all([import("./database.js"), import("./network.js"), import("../wasm_exec.js")]);
  const go = new Go();
  go.argv = [program, ...args];
  const [{ instance }, charter, handovers] = await Promise.all([
    WebAssembly.instantiateStreaming(download(`../${program}.wasm`), go.importObject),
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

function pass({ id, method, args, bytes }) {
  dispatch(method, args, bytes, (reply) => postMessage({ id, reply }));
}

onmessage = ({ data }) => {
  if (data.program) run(data).catch((error) => fail("stopped", String(error)));
  else if (dispatch) pass(data);
  else early.push(data);
};
