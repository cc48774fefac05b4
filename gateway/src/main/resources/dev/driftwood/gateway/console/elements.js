const SVG = "http://www.w3.org/2000/svg";
const $ = selector => document.querySelector(selector);

// Text from the cluster only ever becomes text nodes, so a key cannot carry markup.
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => fill(document.createElementNS(SVG, tag), attributes, children);
const row = (left, right) => html("div", {class: "row"}, html("span", {}, left), html("span", {}, right));
const bar = (share, kind = "") =>
  html("div", {class: "track"}, html("div", {class: kind, style: `width: ${100 * Math.min(share || 0, 1)}%`}));
const millis = micros => `${(micros / 1000).toFixed(1)} ms`;

function size(bytes) {
  const power = Math.max(0, Math.floor(Math.log2(bytes) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

const count = number => number.toLocaleString("en");
const duration = ms => ms < 1000 ? `${Math.round(ms)} ms` : ms < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60_000)} min`;
const faint = text => html("div", {class: "faint"}, text);
const badIfAny = number => html("span", {class: number ? "bad" : "faint"}, count(number));
const someNames = names => names.slice(0, 8).join(", ") + (names.length > 8 ? ` and ${names.length - 8} more` : "");

const missingShards = number => number ? html("p", {class: "bad"}, `${number} shards did not answer, and what they hold is missing here.`) : "";

// Redraws a panel. A link or a button that had the keyboard's focus keeps it.
function show(selector, ...children) {
  const panel = $(selector), target = control => control?.hash ?? control?.dataset.path;
  const focused = target(panel.querySelector("a:focus, button:focus"));
  panel.replaceChildren(...children);
  [...panel.querySelectorAll("a, button")].find(control => target(control) === focused)?.focus({preventScroll: true});
}

function table(headings, rows, whenEmpty) {
  const cells = (tag, contents) => html("tr", {}, ...contents.map(content => html(tag, {}, content)));
  return rows.length ? html("table", {}, cells("th", headings), ...rows.map(contents => cells("td", contents))) : faint(whenEmpty);
}
