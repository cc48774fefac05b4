// Node's module buffer.

export const { Buffer, atob, btoa } = globalThis;
export const kMaxLength = 2 ** 31 - 1;
export const INSPECT_MAX_BYTES = 50;

/**
 * @param {number} size
 * @returns {Buffer}
 */
export function SlowBuffer(size) {
  return Buffer.alloc(size);
}

export default { Buffer, SlowBuffer, atob, btoa, kMaxLength, INSPECT_MAX_BYTES };
