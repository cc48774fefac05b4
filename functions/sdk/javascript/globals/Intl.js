// Three classes of Intl, on the locale-sensitive methods of the prelude, which name whatever they lack.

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

Object.assign(globalThis, {
  Intl: {
    Collator: service("compare", {}, (locales, options) => (a, b) => String(a).localeCompare(b, locales, options)),
    NumberFormat: service("format", { numberingSystem: "latn" }, (locales, options) => (/** @type {unknown} */ value) =>
      (typeof value === "bigint" ? value : Number(value)).toLocaleString(locales, options)),
    DateTimeFormat: service("format", { calendar: "gregory", numberingSystem: "latn", timeZone: "UTC" }, (locales, options) =>
      (/** @type {Date | number} */ date = Date.now()) => new Date(date).toLocaleDateString(locales, options)),
  },
});
