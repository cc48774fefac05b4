// The toLocale... methods of numbers, dates, arrays and strings, in American English.

import { requireLocale, requireSupportedOptions } from "./locales.js";

/** @typedef {import("./locales.js").Locales} Locales */
/** @typedef {import("./locales.js").Options} Options */

const UP_TO_20 = Array.from({ length: 21 }, (_, count) => count);
const NUMBER_OPTIONS = {
  style: ["decimal", "percent"],
  useGrouping: [true, false],
  minimumIntegerDigits: UP_TO_20.slice(1),
  minimumFractionDigits: UP_TO_20,
  maximumFractionDigits: UP_TO_20,
};

/**
 * ICU rounds the shortest decimal form, so 1.005 becomes 1.01, where toFixed gives 1.00.
 * @param {number | bigint | string} value
 * @param {number} power
 * @returns {bigint} its magnitude times ten to that power, with a half rounded up
 */
function scaled(value, power) {
  const [, whole, fraction = "", exponent = 0] = String(value).match(/^[-+]?(\d*)(?:\.(\d*))?(?:e(.+))?$/i);
  const shift = power + Number(exponent) - fraction.length;
  const unit = 10n ** BigInt(Math.abs(shift));
  return shift >= 0 ? BigInt(whole + fraction) * unit : (BigInt(whole + fraction) + unit / 2n) / unit;
}

/**
 * @param {number | bigint | string} value if a string, a decimal within the range of a number
 * @param {Locales} locales
 * @param {Options} [options]
 * @returns {string}
 */
export function formatNumber(value, locales, options) {
  requireLocale("toLocaleString", locales, /^en(-US|-GB)?$/i, "It has en-US and en-GB");
  const chosen = /** @type {Intl.NumberFormatOptions} */ (requireSupportedOptions("toLocaleString", options, NUMBER_OPTIONS));
  const isPercent = chosen.style === "percent";
  const least = chosen.minimumFractionDigits ?? 0;
  const most = chosen.maximumFractionDigits ?? Math.max(least, isPercent ? 0 : 3);
  if (most < least) throw new RangeError("maximumFractionDigits is less than minimumFractionDigits");
  const [sign, suffix] = [Number(value) < 0 || Object.is(value, -0) ? "-" : "", isPercent ? "%" : ""];
  if (typeof value === "number" && !Number.isFinite(value)) return sign + (Number.isNaN(value) ? "NaN" : "∞") + suffix;

  const rounded = scaled(value, most + (isPercent ? 2 : 0));
  const digits = String(rounded).padStart(most + (chosen.minimumIntegerDigits ?? 1), "0");
  const whole = digits.slice(0, digits.length - most);
  const fraction = digits.slice(whole.length).replace(/0+$/, "").padEnd(least, "0");
  const grouped = chosen.useGrouping === false ? whole : whole.replace(/\B(?=(\d{3})+$)/g, ",");
  return sign + grouped + (fraction && `.${fraction}`) + suffix;
}

/** @type {(date: Date) => string} */
function dayOf(date) {
  const year = date.getUTCFullYear();
  return `${date.getUTCMonth() + 1}/${date.getUTCDate()}/${year > 0 ? year : 1 - year}`;
}

/** @type {(date: Date) => string} */
function timeOf(date) {
  const hours = date.getUTCHours();
  return `${hours % 12 || 12}${date.toISOString().slice(-11, -5)} ${hours < 12 ? "AM" : "PM"}`;
}

/**
 * @param {string} method
 * @param {((date: Date) => string)[]} parts
 * @returns {(this: Date, locales?: Locales, options?: Options) => string}
 */
function dateMethod(method, ...parts) {
  return function (locales, options) {
    requireLocale(method, locales, /^en(-US)?$/i, "It has en-US");
    requireSupportedOptions(method, options, { timeZone: ["UTC"] });
    return Number.isNaN(this.getTime()) ? "Invalid Date" : parts.map((part) => part(this)).join(", ");
  };
}

/**
 * These languages have rules of their own for case.
 * @param {string} method
 * @param {() => string} convert
 * @returns {(this: string, locales?: Locales) => string}
 */
function caseMethod(method, convert) {
  return function (locales) {
    requireLocale(method, locales, /^(?!(az|el|lt|tr)\b)[a-z]{2,3}(-[a-z\d]+)*$/i, "It has all but az, el, lt and tr");
    return convert.call(this);
  };
}

export const numberMethods = {
  /** @type {(this: number | bigint, locales?: Locales, options?: Options) => string} */
  toLocaleString(locales, options) {
    return formatNumber(this.valueOf(), locales, options);
  },
};

export const arrayMethods = {
  /** @type {(this: ArrayLike<object>, locales?: Locales, options?: Options) => string} */
  toLocaleString(locales, options) {
    return Array.from(this, (element) => element?.toLocaleString(locales, options) ?? "").join();
  },
};

export const dateMethods = {
  toLocaleString: dateMethod("toLocaleString", dayOf, timeOf),
  toLocaleDateString: dateMethod("toLocaleDateString", dayOf),
  toLocaleTimeString: dateMethod("toLocaleTimeString", timeOf),
};

export const stringMethods = {
  toLocaleLowerCase: caseMethod("toLocaleLowerCase", String.prototype.toLowerCase),
  toLocaleUpperCase: caseMethod("toLocaleUpperCase", String.prototype.toUpperCase),
};
