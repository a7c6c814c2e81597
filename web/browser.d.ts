// What the JavaScript uses that TypeScript's own libraries do not describe.

// Some browsers lack these.
declare const BarcodeDetector: new (options: { formats: string[] }) => { detect(source: ImageBitmapSource): Promise<{ rawValue: string }[]> };
interface Navigator {
  audioSession?: { type: string };
  standalone?: boolean;
  userAgentData?: { getHighEntropyValues(hints: string[]): Promise<{ model?: string }> };
}

interface ServiceWorkerRegistration {
  sync?: { register(tag: string): Promise<void> };
}

// The service worker has these. web.New puts the release in front of its script.
declare const release: { id: string; files: Record<string, string>; program: import("./static/common/download.js").Program };
declare const registration: ServiceWorkerRegistration;
declare const clients: Clients;
declare function skipWaiting(): Promise<void>;
interface WindowEventMap {
  install: ExtendableEvent;
  activate: ExtendableEvent;
  fetch: FetchEvent;
  sync: ExtendableEvent & { tag: string };
}

// Go's loader, which `go generate ./web` copies in, defines this.
declare module "*/wasm_exec.js";
declare class Go {
  argv: string[];
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** A table of words with these keys and no others. TypeScript lets any key be read from an object that is written in JavaScript. */
type Words<T> = { [K in keyof T]: T[K] extends string | Function | unknown[] ? T[K] : Words<T[K]> };
