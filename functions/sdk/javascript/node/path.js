// Node's module path, with / as the working folder. The package would ask `process` for that.

import path from "path/index.js";

const { resolve: resolveAlone, format: formatAsGiven } = path;

/** @type {(...names: string[]) => string} */
path.resolve = (...names) => resolveAlone("/", ...names);

/** @type {(parts: {ext?: string}) => string} The package is older than the dot that Node adds. */
path.format = (parts) => formatAsGiven(parts?.ext && !parts.ext.startsWith(".") ? { ...parts, ext: `.${parts.ext}` } : parts);

export const { basename, delimiter, dirname, extname, format, isAbsolute, join, normalize, parse, posix, relative, resolve, sep } = path;
export default path;
