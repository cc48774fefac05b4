// Runs a module that RandomPrograms made on V8, once for each number of arguments from 1 to COUNT.
// Prints a line for each run: what the module wrote, and then "ended" or "trapped".
//
//   node v8.js COUNT < MODULE.wasm
if (parseInt(process.versions.node) < 21) require('v8').setFlagsFromString('--experimental-wasm-extended-const');
const compiled = new WebAssembly.Module(require('fs').readFileSync(0));
const NO_ENTRY = 44;

for (let argumentCount = 1; argumentCount <= Number(process.argv[2]); argumentCount++) {
  let written = '';
  const memory = () => Buffer.from(instance.exports.memory.buffer);
  const instance = new WebAssembly.Instance(compiled, {
    wasi_snapshot_preview1: {
      args_sizes_get: (count) => (memory().writeUInt32LE(argumentCount, count), 0),
      path_filestat_get: () => NO_ENTRY,
      fd_write: (_, piece) => {
        const start = memory().readUInt32LE(piece);
        written += memory().toString('latin1', start, start + memory().readUInt32LE(piece + 4));
        return 0;
      },
    },
  });
  try {
    instance.exports._start();
    console.log(written + 'ended');
  } catch (error) {
    if (!(error instanceof WebAssembly.RuntimeError || error instanceof WebAssembly.Exception)) throw error;
    console.log(written + 'trapped');
  }
}
