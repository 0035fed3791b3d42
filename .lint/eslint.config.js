// `make lint-js` runs this from the top of the repository, to which its paths are relative.

import js from "@eslint/js";
import globals from "globals";

const node = ["examples/**", "**/compare/tracker.js", ".lint/*"];

export default [
  { ignores: ["bin/", "runs/", "**/built/", "internal/programs/web/player/lib/"] },
  js.configs.recommended,
  {
    linterOptions: { reportUnusedDisableDirectives: "error" },
    rules: {
      eqeqeq: "error",
      "no-eval": "error",
      "no-implied-eval": "error",
      "no-throw-literal": "error",
      "no-var": "error",
      "prefer-const": "error",
      "no-empty": ["error", { allowEmptyCatch: true }],
      "no-restricted-properties": ["error", ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({ property, message: "Text must stay text: build nodes." }))],
    },
  },
  { ignores: node, languageOptions: { globals: { ...globals.browser, MODULE_FILE: "readonly", MODULE_BYTES: "readonly", trustedTypes: "readonly" } } },
  { files: node, languageOptions: { globals: globals.node } },
  { files: ["**/e2e/*.js"], languageOptions: { globals: { player: "readonly", video: "readonly" } }, rules: { "no-restricted-properties": "off" } },
];
