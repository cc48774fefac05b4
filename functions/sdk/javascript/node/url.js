// The standard part of Node's module url.

export const { URL, URLSearchParams } = globalThis;
export default { URL, URLSearchParams };
