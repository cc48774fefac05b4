// Node's module timers.

export const { setTimeout, clearTimeout, setInterval, clearInterval } = globalThis;
export const clearImmediate = clearTimeout;

/** @type {(callback: (...values: unknown[]) => void, ...values: unknown[]) => unknown} */
export const setImmediate = (callback, ...values) => setTimeout(callback, 0, ...values);
