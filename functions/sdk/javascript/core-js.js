/**
 * core-js draws a random number for its private keys as it loads, which would end the start-up.
 * @param {() => void} load
 */
export function loadCoreJs(load) {
  const { random } = Math;
  Math.random = () => 0.5;
  load();
  Math.random = random;
}
