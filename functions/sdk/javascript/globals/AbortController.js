// The package is older than the reason that a signal carries.

import { AbortController, AbortSignal } from "abort-controller";

const { abort } = AbortController.prototype;

/** @type {() => Error} */
const abortError = () => Object.assign(new Error("This operation was aborted"), { name: "AbortError", code: 20 });

/** @type {(this: AbortController, reason?: unknown) => void} */
AbortController.prototype.abort = function (reason = abortError()) {
  if (!this.signal.aborted) Object.defineProperty(this.signal, "reason", { value: reason });
  abort.call(this);
};

Object.assign(AbortSignal.prototype, {
  /** @type {(this: {aborted: boolean, reason: unknown}) => void} */
  throwIfAborted() {
    if (this.aborted) throw this.reason;
  },
});

Object.assign(globalThis, { AbortController, AbortSignal });
