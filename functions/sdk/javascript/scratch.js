// The names under /tmp/, which are each invocation's own. They are kept in the script's memory, so they travel with it,
// count against its limit and are never stored. Each function here behaves as the host's native of the same name.

const files = new Map();
let lastVersion = 0;

const describe = ({ bytes, version }) => ({ size: bytes.length, version });
const meets = (name, condition) => condition === undefined || condition === (files.get(name)?.version ?? 0);

// A version's bytes never change, so a file that is open keeps them.
function save(name, bytes) {
  files.set(name, { bytes, version: ++lastVersion });
  return describe(files.get(name));
}

// The buffer doubles when it is full, so that many small appends take linear time. Older versions see only their own part of it.
function lengthened(bytes, length) {
  if (length <= bytes.buffer.byteLength) return new Uint8Array(bytes.buffer, 0, length);
  const larger = new Uint8Array(Math.max(length, 2 * bytes.length));
  larger.set(bytes);
  return larger.subarray(0, length);
}

export const scratch = {
  open: (name) => files.get(name) ?? null,
  describe,
  read: (file, offset, length) => file.bytes.slice(offset, offset + length),
  close() {},
  stat: (name) => (files.has(name) ? describe(files.get(name)) : null),
  list: (prefix, after, limit) =>
    [...files.keys()]
      .filter((name) => name.startsWith(prefix) && name > after)
      .sort()
      .slice(0, limit)
      .map((name) => ({ ...describe(files.get(name)), name })),
  write(name, bytes, attributes, condition) {
    const written = meets(name, condition) ? save(name, new Uint8Array(bytes)) : null;
    return condition === undefined ? undefined : written;
  },
  append(name, bytes) {
    const before = files.get(name)?.bytes ?? new Uint8Array();
    const joined = lengthened(before, before.length + bytes.length);
    joined.set(bytes, before.length);
    return save(name, joined);
  },
  appendBlind(name, bytes) {
    scratch.append(name, bytes);
  },
  delete(name, condition) {
    if (!meets(name, condition)) return false;
    files.delete(name);
    return true;
  },
};
