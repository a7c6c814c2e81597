// The service worker. `go generate ./web` joins its modules into one script, since not every browser lets it import any.

import "./release.js";
import "./background.js";
