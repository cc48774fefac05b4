// Node's module buffer.

export const { Buffer, atob, btoa } = globalThis;
export const kMaxLength = 2 ** 31 - 1;
export default { Buffer, atob, btoa, kMaxLength };
