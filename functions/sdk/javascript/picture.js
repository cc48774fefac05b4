// The module "driftwood/picture". Importing it makes `driftwood build` choose the runtime that holds the codecs.

import { bytesOf, host, requireInteger, requireName, requireNumber, requireOptions, requireString } from "./host.js";

const MAX_SIDE = 65535;
const BOX_OPTIONS = ["width", "height", "fit", "gravity", "focus", "dpr", "enlarge"];
const COLOURS = { black: "#000", white: "#fff", red: "#f00", yellow: "#ff0", transparent: "#0000" };
const ALIGNMENTS = { left: 0, centre: 0.5, center: 0.5, right: 1 };
const GRAVITIES = {
  northwest: [-1, -1],
  north: [0, -1],
  northeast: [1, -1],
  west: [-1, 0],
  centre: [0, 0],
  center: [0, 0],
  east: [1, 0],
  southwest: [-1, 1],
  south: [0, 1],
  southeast: [1, 1],
};

function choose(choices, name, what) {
  if (!Object.hasOwn(choices, name)) throw new RangeError(`${what} must be one of ${Object.keys(choices).join(", ")}`);
  return choices[name];
}

// Sizes and positions are often computed, so fractions are rounded.
function pixels(value, what, least) {
  return Math.round(requireNumber(value, what, least, MAX_SIDE));
}

function boxOf(options) {
  const { width, height, fit = "contain", gravity, focus, dpr = 1, enlarge = false } = requireOptions(options, ...BOX_OPTIONS);
  const [gravityX, gravityY] = choose({ ...GRAVITIES, smart: [0, 0] }, gravity ?? "center", "the gravity");
  if (focus !== undefined && (!Array.isArray(focus) || focus.length !== 2 || gravity !== undefined)) {
    throw new TypeError("the focus must be two fractions, [x, y], and takes the place of the gravity");
  }
  const [focusX, focusY] = (focus ?? [0, 0]).map((fraction) => requireNumber(fraction, "the focus", 0, 1));
  const cover = choose({ contain: false, cover: true }, fit, "the fit");
  if (cover && (width === undefined || height === undefined)) throw new TypeError("to cover a box takes both its sides");
  return {
    width: width === undefined ? 0 : pixels(width, "the width", 1),
    height: height === undefined ? 0 : pixels(height, "the height", 1),
    cover,
    gravityX,
    gravityY,
    smart: gravity === "smart",
    hasFocus: focus !== undefined,
    focusX,
    focusY,
    dpr: requireNumber(dpr, "the dpr", 0.1, 8),
    enlarge: Boolean(enlarge),
  };
}

// Zero stands for the format's usual quality.
function qualityOf(quality) {
  return quality === undefined ? 0 : requireInteger(quality, "the quality", 1, 100);
}

// Red, green, blue and alpha.
function colourOf(colour) {
  const hex = /^#([0-9a-f]{3,4}|[0-9a-f]{6}|[0-9a-f]{8})$/i.exec(COLOURS[colour] ?? colour)?.[1];
  if (!hex) throw new RangeError(`a colour must be #RGB, #RRGGBB, #RRGGBBAA or one of ${Object.keys(COLOURS).join(", ")}`);
  const digits = (hex.length <= 4 ? hex.replace(/./g, "$&$&") : hex).padEnd(8, "f");
  return Uint8Array.from(digits.match(/../g), (pair) => parseInt(pair, 16));
}

// A script may change a picture's members, and C must not be told of more pixels than there are.
function checked({ width, height, channels, pixels }) {
  const size = requireInteger(width, "the width", 1) * requireInteger(height, "the height", 1) * channels;
  if (![1, 3, 4].includes(channels) || !(pixels instanceof Uint8Array) || pixels.length !== size) {
    throw new TypeError("a picture needs 1, 3 or 4 channels, and a Uint8Array of pixels that is as long as its size says");
  }
  return { width, height, channels, pixels };
}

// Upright and in sRGB. It has 1 channel for grey, 3 for RGB, or 4 for RGBA whose colours are multiplied by their alpha.
export class Picture {
  // From any object with a width, a height, channels and pixels, such as a picture that a task of a fork returned.
  /** @type {number} */ width;
  /** @type {number} */ height;
  /** @type {number} */ channels;
  /** @type {Uint8Array} */ pixels;

  constructor(parts) {
    Object.assign(this, checked(parts));
  }

  static open(name, box) {
    return new Picture(host.openPicture(requireName(name), boxOf(box)));
  }

  static convert(source, output, options) {
    const { quality, ...box } = requireOptions(options, ...BOX_OPTIONS, "quality");
    host.convertPicture(requireName(source), requireName(output), boxOf(box), qualityOf(quality));
  }

  static blank(width, height, colour = "white") {
    const [red, green, blue, alpha] = colourOf(colour);
    const first = alpha === 255 ? [red, green, blue] : [red, green, blue, 255].map((value) => Math.round((value * alpha) / 255));
    const size = { width: pixels(width, "the width", 1), height: pixels(height, "the height", 1) };
    const all = new Uint8Array(size.width * size.height * first.length);
    all.set(first);
    for (let filled = first.length; filled < all.length; filled *= 2) all.copyWithin(filled, 0, filled);
    return new Picture({ ...size, channels: first.length, pixels: all });
  }

  static text(text, options) {
    const known = ["size", "color", "outline", "outlineWidth", "maxWidth", "align", "font"];
    const { size = 32, color = "black", outline, outlineWidth, maxWidth, align = "center", font } = requireOptions(options, ...known);
    if (outlineWidth !== undefined && outline === undefined) throw new TypeError("outlineWidth needs a colour in outline");
    const style = {
      size: requireNumber(size, "the size", 1, 4096),
      fill: colourOf(color),
      outline: colourOf(outline ?? "transparent"),
      outlineWidth: outline === undefined ? 0 : requireNumber(outlineWidth ?? size / 16, "outlineWidth", 0, 4096),
      maxWidth: maxWidth === undefined ? Infinity : pixels(maxWidth, "maxWidth", 1),
      alignment: choose(ALIGNMENTS, align, "align"),
      font: font === undefined ? host.resource("font") : bytesOf(font),
    };
    return new Picture(host.pictureOfText(bytesOf(requireString(text, "the text")), style));
  }

  resize(box) {
    return new Picture(host.resizePicture(checked(this), boxOf(box)));
  }

  crop(left, top, width, height) {
    const x = Math.round(requireNumber(left, "the left edge", 0, this.width - 1));
    const y = Math.round(requireNumber(top, "the top edge", 0, this.height - 1));
    const across = Math.round(requireNumber(width, "the width", 1, this.width - left));
    const down = Math.round(requireNumber(height, "the height", 1, this.height - top));
    return new Picture(host.cropPicture(checked(this), x, y, Math.min(across, this.width - x), Math.min(down, this.height - y)));
  }

  /** @param {number} degrees clockwise, a multiple of 90 */
  rotate(degrees) {
    if (requireInteger(degrees, "the angle", -360, 360) % 90 !== 0) throw new RangeError("the angle must be a multiple of 90");
    return new Picture(host.rotatePicture(checked(this), degrees));
  }

  /** @param {number} sigma */
  blur(sigma) {
    return new Picture(host.filterPicture(checked(this), requireNumber(sigma, "sigma", 0, 1000), 0));
  }

  /** @param {number} sigma */
  sharpen(sigma) {
    return new Picture(host.filterPicture(checked(this), 0, requireNumber(sigma, "sigma", 0, 10)));
  }

  /**
   * @param {number | number[]} padding for every side, or as [left, top, right, bottom]
   * @param {string} colour of the ground, which also shows where the picture is transparent
   */
  pad(padding, colour = "transparent") {
    const sides = Array.isArray(padding) && padding.length === 4 ? padding : [padding, padding, padding, padding];
    const [left, top, right, bottom] = sides.map((side) => Math.round(requireNumber(side, "the padding", 0, 4096)));
    const rgba = colourOf(colour);
    if (rgba[3] % 255 !== 0) throw new RangeError("the ground must be opaque or transparent");
    return new Picture(host.padPicture(checked(this), { left, top, right, bottom }, rgba.slice(0, rgba[3] === 0 ? 0 : 3)));
  }

  /** @param {"blurhash" | "thumbhash"} kind */
  placeholder(kind) {
    return host.hashPicture(checked(this), choose({ blurhash: false, thumbhash: true }, kind, "the placeholder"));
  }

  // Lays another picture over this one, and returns this one. The margin keeps it from the edges that it is drawn to.
  draw(other, options) {
    const { left, top, gravity = "center", margin = 0, opacity = 1 } = requireOptions(options, "left", "top", "gravity", "margin", "opacity");
    const source = checked(other);
    const [towardsX, towardsY] = choose(GRAVITIES, gravity, "the gravity");
    const place = (room, towards) => (room + towards * (room - 2 * requireNumber(margin, "the margin", 0, MAX_SIDE))) / 2;
    const x = pixels(left ?? place(this.width - source.width, towardsX), "the left edge", -MAX_SIDE);
    const y = pixels(top ?? place(this.height - source.height, towardsY), "the top edge", -MAX_SIDE);
    if (source.pixels.buffer === this.pixels.buffer) source.pixels = new Uint8Array(source.pixels);
    if (this.channels === 1) {
      const coloured = Picture.blank(this.width, this.height);
      host.drawPicture(coloured, checked(this), 0, 0, 1);
      Object.assign(this, coloured);
    }
    host.drawPicture(checked(this), source, x, y, requireNumber(opacity, "the opacity", 0, 1));
    return this;
  }

  save(name, options) {
    const { quality } = requireOptions(options, "quality");
    host.savePicture(checked(this), requireName(name), qualityOf(quality));
  }
}
