// `make lint` runs ESLint's recommended rules on all the JavaScript.

import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["built"] },
  js.configs.recommended,
  { rules: { "no-unused-vars": ["error", { argsIgnorePattern: "^_" }] } },
  { ignores: ["examples/**"], languageOptions: { globals: { ...globals.browser, ...globals.serviceworker, Go: "readonly" } } },
  { files: ["service/**"], languageOptions: { globals: { release: "readonly" } } },
  { files: ["examples/**/*.mjs"], languageOptions: { globals: globals.nodeBuiltin } },
];
