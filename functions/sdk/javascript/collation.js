// String.prototype.localeCompare, by the Unicode Collation Algorithm in CLDR's root order, for Latin, Greek and Cyrillic text.

import { requireLocale, requireSupportedOptions, unsupported } from "./locales.js";

/** @typedef {{primary: number, secondary: number, tertiary: number, unknown?: string}} Weights */

const METHOD = "localeCompare";

// These languages use the root order as it is, but for French in Canada.
const LOCALES = /^(?!fr-CA)(en|de|fr|it|nl|pt)(-[a-z]{2})?$/i;
const OPTIONS = {
  numeric: [true, false],
  sensitivity: ["base", "accent", "case", "variant"],
  ignorePunctuation: [true, false],
  caseFirst: ["upper", "lower", "false"],
  usage: ["sort"],
};

// Each is in its order. A letter is decomposed unless it is listed as it is.
const PUNCTUATION = "\t\n\v\f\r _-‐‒–—―,;:!¡?¿.·'\"«»()[]{}§¶@*/\\&#%†‡•";
const SYMBOLS = "`´^¯¨¸°©®+±÷×<=>¬|¦~¤¢$£¥€";
const LETTERS = "0123456789abcdefghiıjklmnŋopqrstŧuvwxyzþαβγδεζηθικλμνξοπρστυφχψωабвгдђеєжзѕиійјклљмнњопрстћуфхцчџшщъыьэюя";
const LIGATURE = "\u0334";
const ACCENTS = `\u0301\u0300\u0306\u0302\u030c\u030a\u0308\u030b\u0303\u0307\u0338\u0327\u0328\u0304\u0335\u0309\u031b\u0323\u0326${LIGATURE}`;

// What Unicode does not decompose, but sorts as if it did. LIGATURE stands for the accent by which "æ" follows "ae".
const SPELLINGS = { ø: "o\u0338", ł: "l\u0335", đ: "d\u0335", ħ: "h\u0335" };
const VARIANTS = { ß: `s${LIGATURE}s`, æ: `a${LIGATURE}e`, œ: `o${LIGATURE}e`, "\u00a0": " ", "…": "..." };

const BASES = PUNCTUATION + SYMBOLS + LETTERS;
const PLAIN = 1;
const VARIANT = 2;
const CAPITAL = 4;
const FINAL = 8;
const ZERO = BASES.indexOf("0") + 1;

/** @type {Map<string, Weights[]>} */
const TABLE = new Map();

/**
 * @param {string} spelling
 * @param {number} tertiary
 * @returns {Weights[]}
 */
function weightsOfSpelling(spelling, tertiary) {
  return [...spelling].map((part) =>
    ACCENTS.includes(part)
      ? { primary: 0, secondary: ACCENTS.indexOf(part) + 2, tertiary: PLAIN }
      : { primary: BASES.indexOf(part) + 1, secondary: 1, tertiary },
  );
}

/**
 * @param {string} character
 * @param {string} spelling
 * @param {number} tertiary
 */
function define(character, spelling, tertiary) {
  TABLE.set(character, weightsOfSpelling(spelling, tertiary));
  const capital = character.toUpperCase();
  if (capital.length === 1 && !TABLE.has(capital)) TABLE.set(capital, weightsOfSpelling(spelling, tertiary + CAPITAL));
}

for (const character of BASES + ACCENTS.replace(LIGATURE, "")) define(character, character, PLAIN);
for (const [character, spelling] of Object.entries(SPELLINGS)) define(character, spelling, PLAIN);
for (const [character, spelling] of Object.entries(VARIANTS)) define(character, spelling, VARIANT);
define("ς", "σ", FINAL);
for (const [at, quote] of [..."‘’‚“”„"].entries()) {
  TABLE.set(quote, [...weightsOfSpelling(at < 3 ? "'" : '"', VARIANT), { primary: 0, secondary: 99 + at, tertiary: PLAIN }]);
}

/**
 * A character that the table lacks comes after all others, by its code point.
 * @param {string} character
 * @returns {Weights[]}
 */
function weightsOfCharacter(character) {
  const known = TABLE.get(character);
  if (known) return known;
  const parts = [...character.normalize("NFD")];
  if (parts.length > 1) return parts.flatMap(weightsOfCharacter);
  return [{ primary: BASES.length + 1 + character.codePointAt(0), secondary: 1, tertiary: PLAIN, unknown: character }];
}

/**
 * A number with more digits is greater. Its length is put between the weights of "0" and "1", so it sorts where digits do.
 * @param {string} digits
 * @returns {Weights[]}
 */
function weightsOfNumber(digits) {
  const significant = digits.replace(/^0+(?=.)/, "");
  const length = { primary: ZERO + significant.length / (significant.length + 1), secondary: 1, tertiary: PLAIN };
  return [length, ...weightsOfSpelling(significant, PLAIN)];
}

/**
 * @param {string} text
 * @param {{numeric?: boolean, ignorePunctuation?: boolean}} options
 * @returns {Weights[]}
 */
function weightsOf(text, { numeric, ignorePunctuation }) {
  const all = [];
  let isIgnoring = false;
  for (const piece of numeric ? (text.normalize().match(/[0-9]+|[^]/gu) ?? []) : text.normalize()) {
    const isNumber = numeric && piece[0] >= "0" && piece[0] <= "9";
    for (const weights of isNumber ? weightsOfNumber(piece) : weightsOfCharacter(piece)) {
      // An accent goes with the character before it.
      if (weights.primary > 0) isIgnoring = ignorePunctuation && weights.primary <= PUNCTUATION.length;
      if (!isIgnoring) all.push(weights);
    }
  }
  return all;
}

/**
 * The first pair that differs at one level, of which one may be missing.
 * @param {Weights[]} left
 * @param {Weights[]} right
 * @param {(weights: Weights) => number} level gives 0 for what does not count
 * @returns {{order: number, unknown?: string} | undefined}
 */
function firstDifference(left, right, level) {
  for (let i = 0, j = 0; ; i++, j++) {
    while (i < left.length && level(left[i]) === 0) i++;
    while (j < right.length && level(right[j]) === 0) j++;
    const [one, other] = [left[i], right[j]];
    if (!one && !other) return undefined;
    const order = Math.sign((one ? level(one) : 0) - (other ? level(other) : 0));
    if (order !== 0) return { order, unknown: one?.unknown ?? other?.unknown };
  }
}

/**
 * @param {{sensitivity?: string, caseFirst?: string}} options
 * @returns {((weights: Weights) => number)[]}
 */
function levelsOf({ sensitivity = "variant", caseFirst }) {
  const primary = (weights) => weights.primary;
  const secondary = (weights) => weights.secondary;
  const letterCase = (weights) => weights.primary && ((weights.tertiary & CAPITAL) > 0 === (caseFirst === "upper") ? 1 : 2);
  const isCaseFirst = caseFirst === "upper" || caseFirst === "lower";
  const tertiary = (weights) => weights.tertiary + (isCaseFirst ? 2 * FINAL * letterCase(weights) : 0);
  return {
    base: [primary],
    accent: [primary, secondary],
    case: [primary, letterCase],
    variant: [primary, secondary, tertiary],
  }[sensitivity];
}

/**
 * A caller that names no locale has left the order to the runtime, so only one that does is refused for an unknown character.
 * @this {string}
 * @param {unknown} other
 * @param {import("./locales.js").Locales} [locales]
 * @param {import("./locales.js").Options} [options]
 * @returns {number}
 */
export function localeCompare(other, locales, options) {
  requireLocale(METHOD, locales, LOCALES, "It has en, de, fr, it, nl and pt");
  const chosen = requireSupportedOptions(METHOD, options, OPTIONS);
  const [left, right] = [weightsOf(String(this), chosen), weightsOf(String(other), chosen)];
  for (const level of levelsOf(chosen)) {
    const difference = firstDifference(left, right, level);
    if (difference?.unknown && (locales !== undefined || options !== undefined)) {
      const code = difference.unknown.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
      throw unsupported(METHOD, `the character U+${code}`, "It orders the common Latin, Greek and Cyrillic ones");
    }
    if (difference) return difference.order;
  }
  return 0;
}
