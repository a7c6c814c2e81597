// Package bridge joins a Go program compiled to WebAssembly to the browser: the page's calls, IndexedDB and fetch.
//
// The program runs in a worker; web/static/common/worker.js is the other half.
package bridge
