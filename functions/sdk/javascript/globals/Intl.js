// Three classes of Intl, on the locale-sensitive methods of the prelude, which name whatever they lack.

import { formatNumber } from "../formats.js";

/** @typedef {import("../locales.js").Locales} Locales */

/**
 * As in Intl, the result may be called with or without `new`, and its method needs no `this`.
 * @param {string} method
 * @param {object} defaults
 * @param {(locales: Locales, options: object) => (...values: never[]) => string | number} bind
 * @returns {(locales?: Locales, options?: object) => object}
 */
function service(method, defaults, bind) {
  return function (locales, options) {
    const locale = [locales].flat()[0] ?? "en-US";
    return { [method]: bind(locales, options), resolvedOptions: () => ({ locale, ...defaults, ...options }) };
  };
}

/** @type {(value: unknown) => number | bigint | string} A string keeps the digits that a number has no room for. */
function exactly(value) {
  if (typeof value === "bigint") return value;
  const nearest = Number(value);
  if (typeof value !== "string" || nearest === 0 || !Number.isFinite(nearest)) return nearest;
  return /^\s*0[box]/i.test(value) ? BigInt(value) : value.trim();
}

Object.assign(globalThis, {
  Intl: {
    Collator: service("compare", {}, (locales, options) => (a, b) => String(a).localeCompare(b, locales, options)),
    NumberFormat: service("format", { numberingSystem: "latn" }, (locales, options) => (/** @type {unknown} */ value) =>
      formatNumber(exactly(value), locales, options)),
    DateTimeFormat: service("format", { calendar: "gregory", numberingSystem: "latn", timeZone: "UTC" }, (locales, options) =>
      (/** @type {Date | number} */ date = Date.now()) => new Date(date).toLocaleDateString(locales, options)),
  },
});
