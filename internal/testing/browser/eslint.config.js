import js from "@eslint/js";

// The type checker finds undefined names, and knows those of the browser.
export default [js.configs.recommended, { rules: { eqeqeq: "error", "prefer-const": "error", "no-undef": "off" } }];
