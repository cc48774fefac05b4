// The package is older than the reason that a signal carries, and than AbortSignal's own methods.

import { AbortController, AbortSignal } from "abort-controller";

// As on Node, a signal's timer does not keep the script alive.
const UNREF = Symbol.for("driftwood.unref");

const { abort } = AbortController.prototype;

/** @type {() => Error} */
const abortError = () => Object.assign(new Error("This operation was aborted"), { name: "AbortError", code: 20 });

/** @type {() => Error} */
const timeoutError = () => Object.assign(new Error("The operation was aborted due to timeout"), { name: "TimeoutError", code: 23 });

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

/** @type {(arrange: (abortFor: (reason: unknown) => void) => unknown) => AbortSignal} */
function newSignal(arrange) {
  const controller = new AbortController();
  arrange((reason) => Reflect.apply(controller.abort, controller, [reason]));
  return controller.signal;
}

Object.assign(AbortSignal, {
  /** @type {(reason?: unknown) => AbortSignal} */
  abort: (reason) => newSignal((abortFor) => abortFor(reason)),
  /** @type {(millis: number) => AbortSignal} */
  timeout: (millis) => newSignal((abortFor) => setTimeout(Object.assign(() => abortFor(timeoutError()), { [UNREF]: true }), millis)),
  /** @type {(signals: (AbortSignal & {reason: unknown})[]) => AbortSignal} */
  any: (signals) => newSignal((abortFor) => {
    for (const signal of signals) {
      if (signal.aborted) abortFor(signal.reason);
      signal.addEventListener("abort", () => abortFor(signal.reason));
    }
  }),
});

Object.assign(globalThis, { AbortController, AbortSignal });
