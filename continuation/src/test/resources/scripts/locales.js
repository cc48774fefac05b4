// Prints what the locale-sensitive methods give for arguments that the runtime supports, which must be what Node prints.

let state = 1;
const below = (limit) => (state = (state * 48271) % 2147483647) % limit;
const pick = (choices) => choices[below(choices.length)];

const ASCII = Array.from({ length: 95 }, (_, at) => String.fromCharCode(32 + at)).join("");
const ALPHABETS = [ASCII, "aAbB01 9_-", "aáÀäåAeéÉèêsSßæÆœoøØöłlđdçcñ", "'’‘\"“”„.… \u00a0–a", "αΑάσςΣωиИйЙеёЕяїі€$z"];

for (let round = 0; round < 1000; round++) {
  const alphabet = [...pick(ALPHABETS)];
  const [one, other] = [0, 1].map(() => Array.from({ length: below(4) }, () => pick(alphabet)).join(""));
  const options = {
    numeric: pick([true, undefined]),
    sensitivity: pick(["base", "accent", "case", "variant", undefined]),
    ignorePunctuation: pick([true, false]),
    caseFirst: pick(["upper", "lower", undefined]),
  };
  const locale = pick(["en", "de-DE", ["fr"], "it", "nl", "pt-BR", undefined]);
  console.log(JSON.stringify([one, other, options, one.localeCompare(other, locale, options), one.localeCompare(other)]));
}
console.log([...ASCII].sort((a, b) => a.localeCompare(b)).join(""));
console.log(["IMG_10 🐢", "IMG_2 🐢", "img_03"].sort((a, b) => a.localeCompare(b, "en", { numeric: true })).join());

const NUMBERS = [0, -0, 1.005, -0.0004, 0.5, 999.9995, 1234567.5, 1e21, 1.5e-7, 2 ** 53, NaN, -Infinity, -(10n ** 20n)];
for (const options of [
  undefined,
  { maximumFractionDigits: 2 },
  { maximumFractionDigits: 0, useGrouping: false },
  { minimumFractionDigits: 8 },
  { minimumIntegerDigits: 5 },
  { style: "percent" },
  { style: "percent", minimumFractionDigits: 1 },
]) {
  console.log(NUMBERS.toLocaleString("en-GB", options), Float64Array.of(1234.5678).toLocaleString(undefined, options));
}
for (const date of [0, 1e12, 1600000000000 - 1e6, -1e14, 8e15, NaN].map((millis) => new Date(millis))) {
  console.log(date.toLocaleString(), date.toLocaleDateString("en-US"), date.toLocaleTimeString([], { timeZone: "UTC" }));
}
console.log([null, "a", 1000].toLocaleString(), "Straße İ".toLocaleUpperCase("de"), "ÀI".toLocaleLowerCase());
