// The checks that every locale-sensitive method makes of its arguments. The runtime has no ICU, so a method either gives
// what Node gives, or throws an error that names what it lacks.

/** @typedef {string | string[] | undefined} Locales */
/** @typedef {Record<string, unknown>} Options */

/**
 * @param {string} method
 * @param {string} what
 * @param {string} instead
 * @returns {RangeError}
 */
export function unsupported(method, what, instead) {
  return new RangeError(`${method} does not support ${what}, because this runtime has no Intl. ${instead}`);
}

/**
 * Node has every locale, so the first of a list is the one that counts.
 * @param {string} method
 * @param {Locales} locales
 * @param {RegExp} supported
 * @param {string} instead
 */
export function requireLocale(method, locales, supported, instead) {
  const locale = Array.isArray(locales) ? locales[0] : locales;
  if (locale !== undefined && !(typeof locale === "string" && supported.test(locale))) {
    throw unsupported(method, `the locale "${locale}"`, instead);
  }
}

/**
 * @param {string} method
 * @param {Options | undefined} options
 * @param {Record<string, unknown[]>} supported the values that each option may have
 * @returns {Options}
 */
export function requireSupportedOptions(method, options = {}, supported) {
  for (const name in options) {
    const value = options[name];
    if (value === undefined || name === "localeMatcher") continue;
    if (!Object.hasOwn(supported, name)) {
      throw unsupported(method, `the option "${name}"`, `It has ${Object.keys(supported).join(", ")}`);
    }
    if (!supported[name].includes(value)) {
      throw unsupported(method, `${name}: ${JSON.stringify(value)}`, `It has ${supported[name].join(", ")}`);
    }
  }
  return options;
}
