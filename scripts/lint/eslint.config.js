// Paths are relative to the checkout. scripts/lint.sh runs a copy of this file, beside the packages that it imports.
import js from "@eslint/js";
import globals from "globals";

const GUESTS = ["functions/**", "examples/site/moderate.js", "continuation/src/test/resources/scripts/*.js", "lab/src/*/resources/**/{capture,upgrade}/**"];
const PAGES = ["build/lint/console.js", "examples/site/public/**"];

export default [
  js.configs.recommended,
  { linterOptions: { reportUnusedDisableDirectives: "error" } },
  { files: GUESTS, languageOptions: { globals: { ...globals["shared-node-browser"], driftwood: "readonly", Buffer: "readonly" } } },
  { files: PAGES, languageOptions: { globals: globals.browser } },
  { ignores: [...GUESTS, ...PAGES], languageOptions: { globals: globals.node } },
];
