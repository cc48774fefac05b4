// Node's module path, with / as the working folder. The package would ask `process` for that.

import path from "path/index.js";

const resolveAlone = path.resolve;

/** @type {(...names: string[]) => string} */
path.resolve = (...names) => resolveAlone("/", ...names);

export const { basename, delimiter, dirname, extname, format, isAbsolute, join, normalize, parse, posix, relative, resolve, sep } = path;
export default path;
