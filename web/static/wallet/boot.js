// Begins the two slow things, a handshake and the Go program, before the screens' many files are loaded.

import { start } from "../common/core.js";
import { greet } from "../common/network.js";
import { profile } from "./state.js";

const near = localStorage.getItem("near") ?? ""; // the node of the last sync
if (near) greet(near);
start("wallet", profile, near);
await import("./main.js");
